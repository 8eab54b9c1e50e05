//! Restriction records, and the ordered indexes derived from them (rules 13 to 15).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::replay::authority::{
    BlockId, Configuration, DispatcherId, RECOVERY_OWNER, Restriction, RestrictionId,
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

impl Effect {
    /// Returns `None` for a stop order, which covers no block.
    fn from_kind(kind: RestrictionKind) -> Option<Self> {
        match kind {
            RestrictionKind::Closure => Some(Self::Closure),
            RestrictionKind::StopBlocks => Some(Self::Stop),
            RestrictionKind::SpeedLimit { speed_kmh } => Some(Self::SpeedLimit(speed_kmh)),
            RestrictionKind::StopTrain { .. } | RestrictionKind::StopAll => None,
        }
    }
}

type Shard = BTreeSet<(BlockId, Effect, RestrictionId)>;

/// Builds a shard from each restriction's blocks in it, by a counting sort on the block.
fn build_shard(mut parts: Vec<(Effect, RestrictionId, &[BlockId])>) -> Shard {
    parts.sort_unstable_by_key(|&(effect, id, _)| (effect, id));
    let mut offsets = [0; SHARD_LENGTH + 1];
    for block in parts.iter().flat_map(|part| part.2) {
        offsets[block.index() % SHARD_LENGTH + 1] += 1;
    }
    for index in 1..=SHARD_LENGTH {
        offsets[index] += offsets[index - 1];
    }
    let mut entries = vec![(BlockId(0), Effect::Closure, MIN_ID); offsets[SHARD_LENGTH]];
    for (effect, id, blocks) in parts {
        for &block in blocks {
            let offset = &mut offsets[block.index() % SHARD_LENGTH];
            entries[*offset] = (block, effect, id);
            *offset += 1;
        }
    }
    Shard::from_iter(entries)
}

/// How a change alters the blocks of one restriction (rule 27). Both lists ascend.
#[derive(Default)]
pub struct Inheritance {
    /// New blocks, which exceed all earlier ones.
    pub added_blocks: Vec<BlockId>,
    pub removed_blocks: Vec<BlockId>,
}

#[derive(Clone)]
pub struct RestrictionStore {
    records: BTreeMap<RestrictionId, Arc<RestrictionRecord>>,
    block_index: Vec<Arc<Shard>>,
    /// Stop orders by train. `None` addresses all trains.
    stop_index: BTreeSet<(Option<TrainId>, RestrictionId)>,
    owned_counts: Vec<u32>,
}

impl RestrictionStore {
    pub fn import(configuration: &Configuration, snapshot: &Snapshot) -> Self {
        let mut store = Self {
            records: BTreeMap::new(),
            block_index: Vec::new(),
            stop_index: BTreeSet::new(),
            owned_counts: Vec::new(),
        };
        store.reconfigure(configuration);
        let mut shard_parts = vec![Vec::new(); store.block_index.len()];
        for record in &snapshot.restrictions {
            let (kind, mut blocks) = split_restriction(&record.restriction);
            store.update_indexes(record.id, kind, &[], true);
            store.adopt_record(record.clone());
            while let (Some(effect), Some(first)) = (Effect::from_kind(kind), blocks.first()) {
                let shard_index = first.index() / SHARD_LENGTH;
                let length = blocks.partition_point(|it| it.index() / SHARD_LENGTH == shard_index);
                shard_parts[shard_index].push((effect, record.id, &blocks[..length]));
                blocks = &blocks[length..];
            }
        }
        for (shard, parts) in store.block_index.iter_mut().zip(shard_parts) {
            if !parts.is_empty() {
                *shard = Arc::new(build_shard(parts));
            }
        }
        store
    }

    pub fn reconfigure(&mut self, next: &Configuration) {
        let shard_count = (next.layout.block_count() as usize).div_ceil(SHARD_LENGTH);
        self.block_index.resize(shard_count, Arc::default());
        self.owned_counts.resize(next.dispatcher_count as usize, 0);
    }

    /// Whether the `StopAll` of a recovery exists.
    pub fn has_recovery_stop(&self) -> bool {
        let mut general_stops = self
            .stop_index
            .iter()
            .take_while(|(train, _)| train.is_none());
        general_stops.any(|(_, id)| self.records[id].owner == RECOVERY_OWNER)
    }

    pub fn export_records(&self) -> Vec<RestrictionRecord> {
        self.iter_records(MIN_ID).cloned().collect()
    }

    pub fn find_record(&self, id: RestrictionId) -> Option<&RestrictionRecord> {
        self.records.get(&id).map(Arc::as_ref)
    }

    /// Returns the records from `first_id` on, by ascending identifier.
    pub fn iter_records(
        &self,
        first_id: RestrictionId,
    ) -> impl Iterator<Item = &RestrictionRecord> {
        self.records.range(first_id..).map(|(_, record)| &**record)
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
        self.iter_effects(block, Effect::Closure)
            .take_while(|&(effect, _)| effect == Effect::Closure)
            .map(|(_, id)| id)
            .find(|&id| Some(id) != exemption)
    }

    /// Returns the lowest identifier among the `StopBlocks` restrictions that cover `block`.
    pub fn find_block_stop(&self, block: BlockId) -> Option<RestrictionId> {
        let (effect, id) = self.iter_effects(block, Effect::Stop).next()?;
        (effect == Effect::Stop).then_some(id)
    }

    /// Returns the restrictions of any kind that cover `block`.
    pub fn iter_covering(&self, block: BlockId) -> impl Iterator<Item = RestrictionId> {
        self.iter_effects(block, Effect::Closure).map(|(_, id)| id)
    }

    /// Returns the lowest speed limit of `block`.
    pub fn find_speed_limit(&self, block: BlockId) -> Option<u16> {
        match self.iter_effects(block, Effect::SpeedLimit(0)).next()? {
            (Effect::SpeedLimit(speed_kmh), _) => Some(speed_kmh),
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

    /// Returns the effects on `block` from `minimum` on, ascending, each with its restriction.
    fn iter_effects(
        &self,
        block: BlockId,
        minimum: Effect,
    ) -> impl Iterator<Item = (Effect, RestrictionId)> {
        self.block_index[block.index() / SHARD_LENGTH]
            .range((block, minimum, MIN_ID)..)
            .take_while(move |&&(found_block, ..)| found_block == block)
            .map(|&(_, effect, id)| (effect, id))
    }

    /// Stores `record`, whose identifier must be unused.
    pub fn insert_record(&mut self, record: RestrictionRecord) {
        let (kind, blocks) = split_restriction(&record.restriction);
        self.update_indexes(record.id, kind, blocks, true);
        self.adopt_record(record);
    }

    /// Stores and counts `record`, without indexing it.
    fn adopt_record(&mut self, record: RestrictionRecord) {
        if record.owner != RECOVERY_OWNER {
            self.owned_counts[record.owner.0 as usize] += 1;
        }
        self.records.insert(record.id, Arc::new(record));
    }

    pub fn remove_record(&mut self, id: RestrictionId) {
        if let Some(record) = self.records.remove(&id) {
            if record.owner != RECOVERY_OWNER {
                self.owned_counts[record.owner.0 as usize] -= 1;
            }
            let (kind, blocks) = split_restriction(&record.restriction);
            self.update_indexes(id, kind, blocks, false);
        }
    }

    /// Alters the blocks of restriction `id`, and only the index entries that differ.
    pub fn apply_inheritance(&mut self, id: RestrictionId, inheritance: &Inheritance) {
        let Some(record) = self.records.get_mut(&id) else {
            return;
        };
        let (kind, _) = split_restriction(&record.restriction);
        if let Restriction::Closure { blocks }
        | Restriction::StopBlocks { blocks }
        | Restriction::SpeedLimit { blocks, .. } = &mut Arc::make_mut(record).restriction
        {
            let mut removed_blocks = inheritance.removed_blocks.iter().peekable();
            blocks.retain(|block| {
                removed_blocks
                    .next_if(|&removed| removed == block)
                    .is_none()
            });
            blocks.extend(&inheritance.added_blocks);
        }
        self.update_indexes(id, kind, &inheritance.removed_blocks, false);
        self.update_indexes(id, kind, &inheritance.added_blocks, true);
    }

    fn update_indexes(
        &mut self,
        id: RestrictionId,
        kind: RestrictionKind,
        blocks: &[BlockId],
        is_present: bool,
    ) {
        let Some(effect) = Effect::from_kind(kind) else {
            let target = match kind {
                RestrictionKind::StopTrain { train } => Some(train),
                _ => None,
            };
            return set_membership(&mut self.stop_index, (target, id), is_present);
        };
        for &block in blocks {
            let shard = Arc::make_mut(&mut self.block_index[block.index() / SHARD_LENGTH]);
            set_membership(shard, (block, effect, id), is_present);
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
