//! The relation `passages(train, block, speed_kmh, closure, is_handover)` of rules 20 and 21.

use std::{collections::BTreeSet, sync::Arc};

use vumara_authority::{BlockId, Passage, RestrictionId, TrainId};

use crate::relation::{GroupedRelation, UniqueRelation};

/// The columns of a passage other than `train` and `is_handover`, ordered by block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PassageTuple {
    pub block: BlockId,
    pub speed_kmh: u16,
    pub closure: Option<RestrictionId>,
}

/// Passages, with at most one tuple per train and block.
#[derive(Clone, Default)]
pub struct Passages {
    by_train: GroupedRelation<TrainId, PassageTuple>,
    /// The passages with `is_handover`. Check 9 of rule 20 allows at most one per block.
    handed_to: UniqueRelation<BlockId, TrainId>,
    /// The index of `by_train` by `closure`.
    exempts: Arc<BTreeSet<(RestrictionId, TrainId, BlockId)>>,
}

/// Returns the tuple on `block` among `tuples`, which are in ascending block order.
pub fn find_passage(tuples: &[PassageTuple], block: BlockId) -> Option<PassageTuple> {
    let index = tuples.binary_search_by_key(&block, |tuple| tuple.block);
    Some(tuples[index.ok()?])
}

impl Passages {
    /// Returns the tuples of `train` by ascending block.
    pub fn select(&self, train: TrainId) -> &[PassageTuple] {
        self.by_train.select(train)
    }

    pub fn get(&self, train: TrainId, block: BlockId) -> Option<PassageTuple> {
        find_passage(self.select(train), block)
    }

    /// Returns the train whose passage on `block` has `is_handover`.
    pub fn get_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.handed_to.get(block).copied()
    }

    /// Joins the tuples of `train` with `handed_to`.
    pub fn select_records(&self, train: TrainId) -> impl Iterator<Item = Passage> {
        self.select(train).iter().map(move |tuple| Passage {
            train,
            block: tuple.block,
            speed_kmh: tuple.speed_kmh,
            closure: tuple.closure,
            is_handover: self.get_receiver(tuple.block) == Some(train),
        })
    }

    pub fn upsert(&mut self, passage: Passage) {
        let Passage {
            train,
            block,
            speed_kmh,
            closure,
            is_handover,
        } = passage;
        self.delete(train, block);
        let tuple = PassageTuple {
            block,
            speed_kmh,
            closure,
        };
        self.by_train.insert(train, tuple);
        if is_handover {
            self.handed_to.upsert(block, train);
        }
        if let Some(id) = closure {
            Arc::make_mut(&mut self.exempts).insert((id, train, block));
        }
    }

    pub fn delete(&mut self, train: TrainId, block: BlockId) {
        let Some(tuple) = self.get(train, block) else {
            return;
        };
        self.by_train.delete(train, &tuple);
        self.clear_handover(train, block);
        if let Some(id) = tuple.closure {
            Arc::make_mut(&mut self.exempts).remove(&(id, train, block));
        }
    }

    /// Deletes the passages of `train` whose block satisfies `predicate`.
    pub fn delete_where(&mut self, train: TrainId, predicate: impl Fn(BlockId) -> bool) {
        let blocks: Vec<_> = (self.select(train).iter())
            .map(|tuple| tuple.block)
            .filter(|&block| predicate(block))
            .collect();
        for block in blocks {
            self.delete(train, block);
        }
    }

    /// Sets `is_handover` to false in the passage of `train` on `block`, if there is one.
    pub fn clear_handover(&mut self, train: TrainId, block: BlockId) {
        if self.get_receiver(block) == Some(train) {
            self.handed_to.delete(block);
        }
    }

    /// Returns the block of each passage whose `closure` is `id`.
    pub fn select_exempt_blocks(&self, id: RestrictionId) -> impl Iterator<Item = BlockId> {
        let keys = (id, TrainId(0), BlockId(0))..=(id, TrainId(u32::MAX), BlockId(u32::MAX));
        self.exempts.range(keys).map(|&(_, _, block)| block)
    }

    /// Sets `closure` to none in every passage in which it is `id`.
    pub fn clear_closure(&mut self, id: RestrictionId) {
        let keys = (id, TrainId(0), BlockId(0))..=(id, TrainId(u32::MAX), BlockId(u32::MAX));
        let updated: Vec<_> = (self.exempts.range(keys))
            .filter_map(|&(_, train, block)| {
                (self.select_records(train)).find(|passage| passage.block == block)
            })
            .map(|passage| Passage {
                closure: None,
                ..passage
            })
            .collect();
        for passage in updated {
            self.upsert(passage);
        }
    }
}
