//! Restriction records, and the ordered indexes derived from them (rules 13 to 15).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::authority::{
    BlockId, Configuration, DispatcherId, ReasonRecord, Restriction, RestrictionId,
    RestrictionKind, RestrictionRecord, Snapshot, TrainId,
};

/// The number of consecutive blocks that share a copy-on-write index shard.
const SHARD_LENGTH: usize = 128;
const MIN_ID: RestrictionId = RestrictionId(u32::MIN);
const MAX_ID: RestrictionId = RestrictionId(u32::MAX);

/// What a restriction does to a block. Lower speeds sort first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Effect {
    Closure,
    Stop,
    SpeedLimit(u16),
}

type Shard = BTreeSet<(BlockId, Effect, RestrictionId)>;

struct Entry {
    record: RestrictionRecord,
    reason: String,
}

#[derive(Clone)]
pub struct RestrictionStore {
    entries: BTreeMap<RestrictionId, Arc<Entry>>,
    block_index: Vec<Arc<Shard>>,
    /// Stop orders by train. `None` addresses all trains.
    stop_index: BTreeSet<(Option<TrainId>, RestrictionId)>,
    owned_counts: Vec<u32>,
}

impl RestrictionStore {
    pub fn import(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let shard_count = (configuration.layout.block_count() as usize).div_ceil(SHARD_LENGTH);
        let empty_shard = Arc::new(Shard::new());
        let mut store = Self {
            entries: BTreeMap::new(),
            block_index: vec![empty_shard; shard_count],
            stop_index: BTreeSet::new(),
            owned_counts: vec![0; configuration.dispatcher_count as usize],
        };
        let mut reasons = snapshot.reasons.iter().peekable();
        for record in &snapshot.restrictions {
            let reason = reasons.next_if(|reason| reason.id == record.id);
            let reason = reason.map_or_else(String::new, |reason| reason.reason.clone());
            store.insert_record(record.clone(), reason);
        }
        store
    }

    pub fn export_records(&self) -> Vec<RestrictionRecord> {
        self.iter_records(MIN_ID).cloned().collect()
    }

    pub fn export_reasons(&self) -> Vec<ReasonRecord> {
        self.entries
            .iter()
            .filter(|(_, entry)| !entry.reason.is_empty())
            .map(|(&id, entry)| ReasonRecord {
                id,
                reason: entry.reason.clone(),
            })
            .collect()
    }

    /// Returns the reason of the restriction `id`, which must exist.
    pub fn get_reason(&self, id: RestrictionId) -> &str {
        &self.entries[&id].reason
    }

    pub fn find_record(&self, id: RestrictionId) -> Option<&RestrictionRecord> {
        self.entries.get(&id).map(|entry| &entry.record)
    }

    /// Returns the records from `first_id` on, by ascending identifier.
    pub fn iter_records(
        &self,
        first_id: RestrictionId,
    ) -> impl Iterator<Item = &RestrictionRecord> {
        self.entries
            .range(first_id..)
            .map(|(_, entry)| &entry.record)
    }

    pub fn count_owned(&self, owner: DispatcherId) -> u32 {
        self.owned_counts[owner.0 as usize]
    }

    /// Returns the lowest identifier among the closures of `block` other than `exemption`.
    pub fn find_closure(
        &self,
        block: BlockId,
        exemption: Option<RestrictionId>,
    ) -> Option<RestrictionId> {
        self.block_index[block.index() / SHARD_LENGTH]
            .range((block, Effect::Closure, MIN_ID)..)
            .take_while(|&&(found_block, effect, _)| {
                (found_block, effect) == (block, Effect::Closure)
            })
            .map(|&(_, _, id)| id)
            .find(|&id| Some(id) != exemption)
    }

    pub fn is_stopped(&self, block: BlockId) -> bool {
        matches!(
            self.find_first_effect(block, Effect::Stop),
            Some(Effect::Stop)
        )
    }

    /// Returns the lowest speed limit of `block`.
    pub fn find_speed_limit(&self, block: BlockId) -> Option<u16> {
        match self.find_first_effect(block, Effect::SpeedLimit(0))? {
            Effect::SpeedLimit(speed_kmh) => Some(speed_kmh),
            _ => None,
        }
    }

    /// Returns the lowest identifier among the stop orders that address `train`.
    pub fn find_stop_order(&self, train: TrainId) -> Option<RestrictionId> {
        [None, Some(train)]
            .into_iter()
            .filter_map(|target| {
                self.stop_index
                    .range((target, MIN_ID)..=(target, MAX_ID))
                    .next()
            })
            .map(|&(_, id)| id)
            .min()
    }

    /// Returns the lowest effect on `block` that is at least `minimum`.
    fn find_first_effect(&self, block: BlockId, minimum: Effect) -> Option<Effect> {
        let shard = &self.block_index[block.index() / SHARD_LENGTH];
        let &(found_block, effect, _) = shard.range((block, minimum, MIN_ID)..).next()?;
        (found_block == block).then_some(effect)
    }

    /// Stores `record`, whose identifier must be unused.
    pub fn insert_record(&mut self, record: RestrictionRecord, reason: String) {
        self.owned_counts[record.owner.0 as usize] += 1;
        self.update_indexes(&record, true);
        self.entries
            .insert(record.id, Arc::new(Entry { record, reason }));
    }

    pub fn remove_record(&mut self, id: RestrictionId) {
        if let Some(entry) = self.entries.remove(&id) {
            self.owned_counts[entry.record.owner.0 as usize] -= 1;
            self.update_indexes(&entry.record, false);
        }
    }

    fn update_indexes(&mut self, record: &RestrictionRecord, is_present: bool) {
        let (kind, blocks) = split_restriction(&record.restriction);
        let effect = match kind {
            RestrictionKind::Closure => Effect::Closure,
            RestrictionKind::StopBlocks => Effect::Stop,
            RestrictionKind::SpeedLimit { speed_kmh } => Effect::SpeedLimit(speed_kmh),
            RestrictionKind::StopTrain { train } => {
                return set_membership(&mut self.stop_index, (Some(train), record.id), is_present);
            }
            RestrictionKind::StopAll => {
                return set_membership(&mut self.stop_index, (None, record.id), is_present);
            }
        };
        for &block in blocks {
            let shard = Arc::make_mut(&mut self.block_index[block.index() / SHARD_LENGTH]);
            set_membership(shard, (block, effect, record.id), is_present);
        }
    }
}

fn set_membership<T: Ord>(set: &mut BTreeSet<T>, entry: T, is_present: bool) {
    if is_present {
        set.insert(entry);
    } else {
        set.remove(&entry);
    }
}

/// Returns the kind of `restriction` and the blocks that it covers.
pub fn split_restriction(restriction: &Restriction) -> (RestrictionKind, &[BlockId]) {
    match *restriction {
        Restriction::Closure { ref blocks } => (RestrictionKind::Closure, blocks),
        Restriction::StopBlocks { ref blocks } => (RestrictionKind::StopBlocks, blocks),
        Restriction::StopTrain { train } => (RestrictionKind::StopTrain { train }, &[]),
        Restriction::StopAll => (RestrictionKind::StopAll, &[]),
        Restriction::SpeedLimit {
            ref blocks,
            speed_kmh,
        } => (RestrictionKind::SpeedLimit { speed_kmh }, blocks),
    }
}
