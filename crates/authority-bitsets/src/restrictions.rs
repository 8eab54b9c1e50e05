//! Restrictions as sparse bitsets, whose unions are the closed, stopped and limited planes.

use crate::mask::{build_prefix, has_bit, iter_bits};
use crate::planes::{Plane, Planes, locate_block};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use vumara_authority::{
    BlockId, ChangeConflict, Creation, DispatcherId, MAX_INHERITED_BLOCK_COUNT,
    MAX_STORED_RESTRICTION_BLOCK_COUNT, Recovery, Restriction, RestrictionId, RestrictionKind,
    RestrictionRecord, Succession, TrainId,
};

const ALL_IDS: (RestrictionId, RestrictionId) = (RestrictionId(0), RestrictionId(u32::MAX));

/// The non-zero words of a set of blocks, by ascending index.
type SparseWords = Arc<[(usize, u64)]>;

pub(crate) fn count_blocks(words: &[(usize, u64)]) -> usize {
    words.iter().map(|it| it.1.count_ones() as usize).sum()
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub(crate) owner: DispatcherId,
    pub(crate) kind: RestrictionKind,
    pub(crate) creation: Creation,
    pub(crate) words: SparseWords,
}

impl Entry {
    pub(crate) fn expand_restriction(&self) -> Restriction {
        let blocks = (self.words.iter())
            .flat_map(|&(index, word)| {
                iter_bits(word).map(move |bit| BlockId((index * 64 + bit) as u32))
            })
            .collect();
        match self.kind {
            RestrictionKind::Closure => Restriction::Closure { blocks },
            RestrictionKind::StopBlocks => Restriction::StopBlocks { blocks },
            RestrictionKind::StopTrain { train } => Restriction::StopTrain { train },
            RestrictionKind::StopAll => Restriction::StopAll,
            RestrictionKind::SpeedLimit { speed_kmh } => {
                Restriction::SpeedLimit { blocks, speed_kmh }
            }
        }
    }

    /// The key of a stop order: `None` for all trains.
    fn get_stop_target(&self) -> Option<Option<TrainId>> {
        match self.kind {
            RestrictionKind::StopTrain { train } => Some(Some(train)),
            RestrictionKind::StopAll => Some(None),
            _ => None,
        }
    }
}

/// Returns the non-zero words of the ascending `blocks`.
fn pack_words(blocks: &[BlockId]) -> SparseWords {
    let pack_run = |run: &[BlockId]| {
        let word = run.iter().map(|block| 1u64 << locate_block(*block).1).sum();
        (locate_block(run[0]).0, word)
    };
    let is_same_word =
        |first: &BlockId, second: &BlockId| locate_block(*first).0 == locate_block(*second).0;
    blocks.chunk_by(is_same_word).map(pack_run).collect()
}

fn lower_limits(limits_kmh: &mut [u16; 64], word: u64, speed_kmh: u16) {
    iter_bits(word).for_each(|bit| limits_kmh[bit] = limits_kmh[bit].min(speed_kmh));
}

fn lower_ids(ids: &mut [Option<RestrictionId>; 64], word: u64, id: RestrictionId) {
    iter_bits(word).for_each(|bit| ids[bit] = Some(ids[bit].map_or(id, |it| it.min(id))));
}

/// Returns `words` after `successions`, whose retired blocks they all cover.
fn inherit_successors(words: &[(usize, u64)], successions: &[&Succession]) -> SparseWords {
    let mut words = BTreeMap::from_iter(words.iter().copied());
    for succession in successions {
        let (index, bit) = locate_block(succession.retired);
        *words.entry(index).or_default() &= !(u64::from(succession.is_complete) << bit);
        for (index, bit) in succession.successors.iter().copied().map(locate_block) {
            *words.entry(index).or_default() |= 1 << bit;
        }
    }
    words.into_iter().filter(|(_, word)| *word != 0).collect()
}

/// Splits `restriction` into its kind and its block list, if it has one.
pub(crate) fn split_restriction(
    restriction: &Restriction,
) -> (RestrictionKind, Option<&[BlockId]>) {
    match *restriction {
        Restriction::Closure { ref blocks } => (RestrictionKind::Closure, Some(blocks)),
        Restriction::StopBlocks { ref blocks } => (RestrictionKind::StopBlocks, Some(blocks)),
        Restriction::StopTrain { train } => (RestrictionKind::StopTrain { train }, None),
        Restriction::StopAll => (RestrictionKind::StopAll, None),
        Restriction::SpeedLimit {
            ref blocks,
            speed_kmh,
        } => (RestrictionKind::SpeedLimit { speed_kmh }, Some(blocks)),
    }
}

/// What each restriction covers of one word.
type WordsById = BTreeMap<RestrictionId, (RestrictionKind, u64)>;

#[derive(Clone, Default)]
pub(crate) struct Restrictions {
    pub(crate) entries: BTreeMap<RestrictionId, Entry>,
    /// Per word, shared with clones until it changes.
    by_word: BTreeMap<usize, Arc<WordsById>>,
    /// Per word, the lowest limit of each block. Meaningful where `Plane::Limited` is set.
    speed_limits_kmh: BTreeMap<usize, [u16; 64]>,
    /// Per word with a closure, the lowest closure of each block.
    lowest_closures: BTreeMap<usize, [Option<RestrictionId>; 64]>,
    /// Per word with a `StopBlocks`, the lowest one of each block.
    lowest_stops: BTreeMap<usize, [Option<RestrictionId>; 64]>,
    stop_orders: BTreeSet<(Option<TrainId>, RestrictionId)>,
    owned_counts: BTreeMap<DispatcherId, u32>,
}

impl Restrictions {
    /// Whether the `StopAll` of a recovery exists.
    pub(crate) fn has_recovery_stop(&self) -> bool {
        (self.stop_orders.iter().take_while(|it| it.0.is_none()))
            .any(|it| self.entries[&it.1].owner == Recovery::OWNER)
    }

    pub(crate) fn count_owned(&self, owner: DispatcherId) -> u32 {
        self.owned_counts.get(&owner).copied().unwrap_or(0)
    }

    /// Builds `by_word` once from all `records`, which is cheaper than an insertion per word.
    pub(crate) fn from_records(records: &[RestrictionRecord], planes: &mut Planes) -> Self {
        let (mut restrictions, mut columns) = (Self::default(), Vec::<Vec<_>>::new());
        for record in records {
            let (kind, words) = restrictions.insert_entry(record, planes);
            let word_count = words.last().map_or(0, |it| it.0 + 1);
            columns.resize_with(columns.len().max(word_count), Vec::new);
            for &(index, word) in words.iter() {
                columns[index].push((record.id, (kind, word)));
            }
        }
        restrictions.by_word = (columns.into_iter().enumerate())
            .filter(|(_, column)| !column.is_empty())
            .map(|(index, column)| (index, Arc::new(WordsById::from_iter(column))))
            .collect();
        restrictions
    }

    pub(crate) fn insert(&mut self, record: &RestrictionRecord, planes: &mut Planes) {
        let (kind, words) = self.insert_entry(record, planes);
        for &(index, word) in words.iter() {
            self.get_writable_words(index)
                .insert(record.id, (kind, word));
        }
    }

    /// Inserts `record` everywhere but in `by_word`, and returns its kind and words.
    fn insert_entry(
        &mut self,
        record: &RestrictionRecord,
        planes: &mut Planes,
    ) -> (RestrictionKind, SparseWords) {
        let (kind, blocks) = split_restriction(&record.restriction);
        let words = pack_words(blocks.unwrap_or_default());
        let entry = Entry {
            owner: record.owner,
            kind,
            creation: record.creation,
            words: words.clone(),
        };
        for &(index, word) in words.iter() {
            let plane = match kind {
                RestrictionKind::Closure => {
                    let closures = self.lowest_closures.entry(index).or_insert([None; 64]);
                    lower_ids(closures, word, record.id);
                    Plane::Closed
                }
                RestrictionKind::SpeedLimit { speed_kmh } => {
                    let limits_kmh = self.speed_limits_kmh.entry(index).or_insert([u16::MAX; 64]);
                    lower_limits(limits_kmh, word, speed_kmh);
                    Plane::Limited
                }
                _ => {
                    let stops = self.lowest_stops.entry(index).or_insert([None; 64]);
                    lower_ids(stops, word, record.id);
                    Plane::Stopped
                }
            };
            planes.set_word(plane, index, planes.get_word(plane, index) | word);
        }
        self.stop_orders
            .extend(entry.get_stop_target().map(|target| (target, record.id)));
        *self.owned_counts.entry(record.owner).or_default() += 1;
        self.entries.insert(record.id, entry);
        (kind, words)
    }

    pub(crate) fn remove(&mut self, id: RestrictionId, planes: &mut Planes) {
        let Some(entry) = self.entries.remove(&id) else {
            return;
        };
        for &(index, _) in entry.words.iter() {
            self.get_writable_words(index).remove(&id);
            self.rebuild_word(index, planes);
        }
        if let Some(target) = entry.get_stop_target() {
            self.stop_orders.remove(&(target, id));
        }
        self.owned_counts
            .entry(entry.owner)
            .and_modify(|count| *count -= 1);
    }

    /// Returns the new words of each restriction that inherits from `successions` (rule 27).
    pub(crate) fn plan_inheritance(
        &self,
        successions: &[Succession],
    ) -> Result<Vec<(RestrictionId, SparseWords)>, ChangeConflict> {
        let locate = |succession: &Succession| locate_block(succession.retired);
        let mut inherited = BTreeMap::<_, Vec<_>>::new();
        let mut inherited_count = 0;
        for run in successions.chunk_by(|left, right| locate(left).0 == locate(right).0) {
            let retired: u64 = run.iter().map(|it| 1 << locate(it).1).sum();
            for (id, _, word) in self.iter_word(locate(&run[0]).0) {
                for bit in iter_bits(word & retired) {
                    let succession = &run[(retired & build_prefix(bit)).count_ones() as usize];
                    inherited.entry(id).or_default().push(succession);
                    inherited_count += 1 + succession.successors.len();
                }
                if inherited_count > MAX_INHERITED_BLOCK_COUNT {
                    return Err(ChangeConflict::TooManyInheritedBlocks);
                }
            }
        }
        let plans = inherited.into_iter().map(|(id, successions)| {
            let words = inherit_successors(&self.entries[&id].words, &successions);
            (count_blocks(&words) <= MAX_STORED_RESTRICTION_BLOCK_COUNT)
                .then_some((id, words))
                .ok_or(ChangeConflict::RestrictionTooLarge { id })
        });
        plans.collect()
    }

    /// Applies the result of [`Self::plan_inheritance`], and rebuilds only the words that differ.
    pub(crate) fn replace_words(
        &mut self,
        inheritance: Vec<(RestrictionId, SparseWords)>,
        planes: &mut Planes,
    ) {
        let mut changed_indexes = BTreeSet::new();
        for (id, words) in inheritance {
            let entry = (self.entries.get_mut(&id)).expect("a change keeps every restriction");
            let kind = entry.kind;
            let previous = std::mem::replace(&mut entry.words, words.clone());
            for &(index, _) in (previous.iter()).filter(|it| words.binary_search(it).is_err()) {
                self.get_writable_words(index).remove(&id);
                changed_indexes.insert(index);
            }
            for &(index, word) in (words.iter()).filter(|it| previous.binary_search(it).is_err()) {
                self.get_writable_words(index).insert(id, (kind, word));
                changed_indexes.insert(index);
            }
        }
        for index in changed_indexes {
            self.rebuild_word(index, planes);
        }
    }

    fn get_writable_words(&mut self, index: usize) -> &mut WordsById {
        Arc::make_mut(self.by_word.entry(index).or_default())
    }

    fn iter_word(
        &self,
        index: usize,
    ) -> impl Iterator<Item = (RestrictionId, RestrictionKind, u64)> {
        (self
            .by_word
            .get(&index)
            .into_iter()
            .flat_map(|words| words.iter()))
        .map(|(&id, &(kind, word))| (id, kind, word))
    }

    fn rebuild_word(&mut self, index: usize, planes: &mut Planes) {
        let (mut closed, mut stopped, mut limited) = (0, 0, 0);
        let mut limits_kmh = [u16::MAX; 64];
        let (mut closures, mut stops) = ([None; 64], [None; 64]);
        for (id, kind, word) in self.iter_word(index) {
            match kind {
                RestrictionKind::Closure => {
                    // The identifiers ascend, so only a newly closed block gets this one.
                    lower_ids(&mut closures, word & !closed, id);
                    closed |= word;
                }
                RestrictionKind::SpeedLimit { speed_kmh } => {
                    limited |= word;
                    lower_limits(&mut limits_kmh, word, speed_kmh);
                }
                _ => {
                    lower_ids(&mut stops, word & !stopped, id);
                    stopped |= word;
                }
            }
        }
        match limited {
            0 => self.speed_limits_kmh.remove(&index),
            _ => self.speed_limits_kmh.insert(index, limits_kmh),
        };
        match closed {
            0 => self.lowest_closures.remove(&index),
            _ => self.lowest_closures.insert(index, closures),
        };
        match stopped {
            0 => self.lowest_stops.remove(&index),
            _ => self.lowest_stops.insert(index, stops),
        };
        planes.set_word(Plane::Closed, index, closed);
        planes.set_word(Plane::Stopped, index, stopped);
        planes.set_word(Plane::Limited, index, limited);
    }

    fn iter_covering(
        &self,
        block: BlockId,
    ) -> impl Iterator<Item = (RestrictionId, RestrictionKind)> {
        let (index, bit) = locate_block(block);
        (self.iter_word(index))
            .filter_map(move |(id, kind, word)| has_bit(word, bit).then_some((id, kind)))
    }

    /// The lowest closure of `block` other than `exempt_id`.
    pub(crate) fn find_closure(
        &self,
        block: BlockId,
        exempt_id: Option<RestrictionId>,
    ) -> Option<RestrictionId> {
        let (index, bit) = locate_block(block);
        let lowest_id = self.lowest_closures.get(&index)?[bit]?;
        if Some(lowest_id) != exempt_id {
            return Some(lowest_id);
        }
        (self.iter_covering(block)).find_map(|(id, kind)| {
            (kind == RestrictionKind::Closure && Some(id) != exempt_id).then_some(id)
        })
    }

    /// The lowest `StopBlocks` that covers `block`.
    pub(crate) fn find_block_stop(&self, block: BlockId) -> Option<RestrictionId> {
        let (index, bit) = locate_block(block);
        self.lowest_stops.get(&index)?[bit]
    }

    /// `block` must be in `Plane::Limited`.
    pub(crate) fn find_speed_limit(&self, block: BlockId) -> Option<u16> {
        let (index, bit) = locate_block(block);
        Some(self.speed_limits_kmh.get(&index)?[bit])
    }

    pub(crate) fn find_stop_order(&self, train: TrainId) -> Option<RestrictionId> {
        let find_lowest = |target| {
            self.stop_orders
                .range((target, ALL_IDS.0)..=(target, ALL_IDS.1))
                .next()
        };
        [None, Some(train)]
            .into_iter()
            .filter_map(find_lowest)
            .map(|(_, id)| *id)
            .min()
    }
}
