//! The indexes derived from the passages in the train records (rules 20 and 21).

use std::collections::{BTreeMap, BTreeSet};

use crate::replay::authority::{BlockId, Passage, RestrictionId, TrainId};

#[derive(Clone, Default)]
pub struct PassageIndex {
    /// The train whose passage on each block has `is_handover`.
    receivers: BTreeMap<BlockId, TrainId>,
    /// Per closure, the trains that have a passage with that `closure`.
    exemptions: BTreeSet<(RestrictionId, TrainId)>,
}

impl PassageIndex {
    pub fn find_receiver(&self, block: BlockId) -> Option<TrainId> {
        self.receivers.get(&block).copied()
    }

    /// Returns the trains that have a passage whose `closure` is `id`.
    pub fn iter_exempt_trains(&self, id: RestrictionId) -> impl Iterator<Item = TrainId> {
        self.exemptions
            .range((id, TrainId(u32::MIN))..=(id, TrainId(u32::MAX)))
            .map(|&(_, train)| train)
    }

    /// Replaces the entries of one train. `before` and `after` each list all of its passages.
    pub fn replace_passages(&mut self, before: &[Passage], after: &[Passage]) {
        for passage in before {
            if passage.is_handover {
                self.receivers.remove(&passage.block);
            }
            if let Some(id) = passage.closure {
                self.exemptions.remove(&(id, passage.train));
            }
        }
        for passage in after {
            if passage.is_handover {
                self.receivers.insert(passage.block, passage.train);
            }
            if let Some(id) = passage.closure {
                self.exemptions.insert((id, passage.train));
            }
        }
    }
}
