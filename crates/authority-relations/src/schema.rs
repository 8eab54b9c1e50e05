//! The relations, and the inserts and deletes that keep their secondary indexes consistent.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use vumara_authority::{
    BlockId, Configuration, Creation, DispatcherId, Recovery, Restriction, RestrictionId,
    RestrictionRecord, SegmentId, Serial, Succession, Texts, TrainId, TrainStatus,
};

use crate::{
    fences::Fences,
    passages::Passages,
    proposals::Proposes,
    relation::{GroupedRelation, Key, UniqueRelation},
    switches::{SwitchLayout, Switches},
    tickets::Tickets,
    withholdings::Withholdings,
    yields::Yields,
};

macro_rules! implement_key {
    ($($name:ty),+) => {$(
        impl Key for $name {
            fn to_index(self) -> usize {
                self.0 as usize
            }
        }
    )+};
}

implement_key!(BlockId, SegmentId, TrainId, DispatcherId);

/// Milliseconds with an alignment of 1, so that an optional tuple takes 9 bytes instead of 16.
#[derive(Clone, Copy)]
pub struct PackedTime([u8; 8]);

impl From<u64> for PackedTime {
    fn from(time_ms: u64) -> Self {
        Self(time_ms.to_ne_bytes())
    }
}

impl PackedTime {
    pub fn to_ms(self) -> u64 {
        u64::from_ne_bytes(self.0)
    }
}

/// The newest report of a block. A clear report has a date.
#[derive(Clone, Copy)]
pub enum Observation {
    Clear(PackedTime),
    Occupied,
    Disturbed,
}

/// One element of a held or requested path.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PathTuple {
    pub index: u8,
    pub segment: SegmentId,
    pub block: BlockId,
}

/// The variant of a request, without its fields.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RequestKind {
    Register,
    Move,
    Enter,
    Claim,
    Wait,
    Release,
    Deregister,
}

/// What a restriction does to a block that it covers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Effect {
    Closed,
    Stopped,
    Limited { speed_kmh: u16 },
}

/// The whole state.
#[derive(Clone)]
pub struct Database {
    pub configuration: Configuration,
    pub time_ms: u64,
    pub counted_time_ms: u64,
    pub min_command_ms: u64,
    pub next_serial: Serial,
    pub ticket_count: u64,
    /// Every batch writes keys from the whole range. Large pages amortize the atomic
    /// copy-on-write check, which would otherwise serialize the cache misses of the writes.
    pub observed: UniqueRelation<BlockId, Observation, 16_384>,
    pub fences: Fences,
    pub released: UniqueRelation<BlockId, PackedTime>,
    pub holds: GroupedRelation<TrainId, PathTuple>,
    /// The index of `holds` by block.
    pub held_by: UniqueRelation<BlockId, TrainId>,
    pub permits: GroupedRelation<TrainId, BlockId>,
    pub passages: Passages,
    /// The tuples of `holds` whose permit and passage a `Release` can keep (rule 29).
    pub restorable: GroupedRelation<TrainId, BlockId>,
    /// The trains without an accepted request since a recovery that may have lost answers.
    pub unconfirmed: UniqueRelation<TrainId, ()>,
    pub withholdings: Withholdings,
    pub tickets: Tickets,
    pub yields: Yields,
    pub texts: Texts,
    /// The status of each train that is not active.
    pub statuses: UniqueRelation<TrainId, TrainStatus>,
    /// The creation of each train's last removal.
    pub removals: UniqueRelation<TrainId, Creation>,
    /// The base relation of `owns`, `covers`, `stops_train` and `stops_all`.
    pub restrictions: Arc<BTreeMap<RestrictionId, Arc<RestrictionRecord>>>,
    pub lifted_buckets: Arc<BTreeSet<u16>>,
    /// Omits the restrictions of a recovery, whose owner is not a dense key.
    pub owns: GroupedRelation<DispatcherId, RestrictionId>,
    pub covers: GroupedRelation<BlockId, (Effect, RestrictionId)>,
    pub stops_train: GroupedRelation<TrainId, RestrictionId>,
    pub stops_all: BTreeSet<RestrictionId>,
    pub proposes: Proposes,
    pub successions: UniqueRelation<BlockId, Arc<Succession>>,
    /// A projection of `configuration.layout`.
    pub switch_layout: Arc<SwitchLayout>,
    pub switches: Switches,
}

/// Returns the blocks that `restriction` covers with its effect, unless it has no block list.
pub fn project_coverage(restriction: &Restriction) -> Option<(&[BlockId], Effect)> {
    match *restriction {
        Restriction::Closure { ref blocks } => Some((blocks, Effect::Closed)),
        Restriction::StopBlocks { ref blocks } => Some((blocks, Effect::Stopped)),
        Restriction::SpeedLimit {
            ref blocks,
            speed_kmh,
        } => Some((blocks, Effect::Limited { speed_kmh })),
        Restriction::StopTrain { .. } | Restriction::StopAll => None,
    }
}

/// Returns the tuples of `left` whose block is in no tuple of `right`.
fn anti_join_on_block<'a>(
    left: &'a [PathTuple],
    right: &'a [PathTuple],
) -> impl Iterator<Item = &'a PathTuple> {
    (left.iter()).filter(|tuple| right.iter().all(|other| other.block != tuple.block))
}

impl Database {
    /// Makes `path` the path of `train`, and releases every other block that it holds (rule 6).
    /// The join of `unused` and `restorable` keeps its permit and passages.
    pub fn replace_holds(&mut self, train: TrainId, path: &[PathTuple], unused: &[SegmentId]) {
        let held = self.holds.select(train);
        if held == path {
            return;
        }
        for deleted in anti_join_on_block(held, path) {
            self.held_by.delete(deleted.block);
            self.released.upsert(deleted.block, self.time_ms.into());
            self.switches.clear_command_positions(deleted.block);
            if !(unused.contains(&deleted.segment)
                && self.restorable.contains(train, &deleted.block))
            {
                self.permits.delete(train, &deleted.block);
                self.passages.delete(train, deleted.block);
            }
            self.restorable.delete(train, &deleted.block);
        }
        for inserted in anti_join_on_block(path, held) {
            self.held_by.upsert(inserted.block, train);
            self.passages.clear_handover(train, inserted.block);
        }
        self.holds.replace_group(train, path);
    }

    /// Updates the tickets and yield orders after `block` has entered the path of `train` with `rank`.
    pub fn record_grant(&mut self, train: TrainId, block: BlockId, rank: u64) {
        self.tickets
            .record_grant(block, rank, &self.configuration.layout);
        self.yields.delete_fulfilled(train, block);
    }

    /// Deletes the ticket of `train`, and every yield order that names it.
    pub fn dequeue_train(&mut self, train: TrainId) {
        self.tickets.delete(train, &self.configuration.layout);
        self.yields.delete_references(train);
    }

    pub fn set_status(&mut self, train: TrainId, status: TrainStatus) {
        match status {
            TrainStatus::Active => drop(self.statuses.delete(train)),
            _ => self.statuses.upsert(train, status),
        }
    }

    pub fn insert_restriction(&mut self, record: RestrictionRecord) {
        if let Some((blocks, effect)) = project_coverage(&record.restriction) {
            for &block in blocks {
                self.covers.insert(block, (effect, record.id));
            }
        }
        self.insert_restriction_without_covers(record);
    }

    /// Inserts `records` into a database without restrictions, with one write per group of `covers`.
    pub fn load_restrictions(&mut self, records: &[RestrictionRecord]) {
        let mut coverages = Vec::from_iter(records.iter().filter_map(|record| {
            project_coverage(&record.restriction)
                .map(|(blocks, effect)| ((effect, record.id), blocks))
        }));
        coverages.sort_unstable_by_key(|&(value, _)| value);
        let blocks = || coverages.iter().flat_map(|&(_, blocks)| blocks);
        let mut counts = vec![0_u32; blocks().max().map_or(0, |block| block.to_index() + 1)];
        blocks().for_each(|block| counts[block.to_index()] += 1);
        let mut groups = Vec::from_iter(counts.iter().map(|&it| Vec::with_capacity(it as usize)));
        for &(value, blocks) in &coverages {
            blocks
                .iter()
                .for_each(|block| groups[block.to_index()].push(value));
        }
        for (block, group) in (0..).map(BlockId).zip(groups) {
            if !group.is_empty() {
                self.covers.replace_group(block, &group);
            }
        }
        for record in records {
            self.insert_restriction_without_covers(record.clone());
        }
    }

    fn insert_restriction_without_covers(&mut self, record: RestrictionRecord) {
        let id = record.id;
        if record.owner != Recovery::OWNER {
            self.owns.insert(record.owner, id);
        }
        match record.restriction {
            Restriction::StopTrain { train } => self.stops_train.insert(train, id),
            Restriction::StopAll => drop(self.stops_all.insert(id)),
            _ => {}
        }
        Arc::make_mut(&mut self.restrictions).insert(id, Arc::new(record));
    }

    pub fn delete_restriction(&mut self, id: RestrictionId) {
        let Some(record) = Arc::make_mut(&mut self.restrictions).remove(&id) else {
            return;
        };
        self.texts.set_reason(id, "");
        Arc::make_mut(&mut self.lifted_buckets).insert(id.0 as u16);
        self.owns.delete(record.owner, &id);
        self.stops_all.remove(&id);
        if let Restriction::StopTrain { train } = record.restriction {
            self.stops_train.delete(train, &id);
        }
        if let Some((blocks, effect)) = project_coverage(&record.restriction) {
            for &block in blocks {
                self.covers.delete(block, &(effect, id));
            }
        }
    }

    /// Deletes the passages of `train` on blocks outside its path (rule 20).
    pub fn withdraw_passages(&mut self, train: TrainId) {
        self.restorable.delete_group(train);
        (self.passages).delete_where(train, |block| self.held_by.get(block) != Some(&train));
    }
}
