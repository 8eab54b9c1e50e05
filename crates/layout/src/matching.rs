//! Finds the blocks that a new layout shares with a cluster's, whatever the order of either.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;

use crate::{BlockId, BoundaryId, Layout, SegmentId};

/// A block's length, and the positions of its boundaries in ascending order.
type Footprint = (u32, Vec<[i32; 2]>);

/// One-to-one maps from the identifiers of `target` to those of `current`.
pub(crate) struct Matching<'a> {
    current: &'a Layout,
    target: &'a Layout,
    pub(crate) blocks: BTreeMap<BlockId, BlockId>,
    pub(crate) segments: HashMap<SegmentId, SegmentId>,
    pub(crate) boundaries: HashMap<u32, u32>,
    /// The values of `boundaries`.
    matched_boundaries: BTreeSet<u32>,
    /// The live blocks of `current` that are no value of `blocks`.
    pub(crate) unmatched_blocks: BTreeSet<BlockId>,
}

impl<'a> Matching<'a> {
    /// Matches blocks of equal length, links and boundary positions, except `excluded_blocks` of
    /// `current`. Their names must be equal too, unless `target` is an import: the importer derives
    /// a name from the block's surroundings, and earlier versions also from the order of the source.
    pub(crate) fn new(
        current: &'a Layout,
        target: &'a Layout,
        excluded_blocks: &BTreeSet<BlockId>,
    ) -> Self {
        let mut matching = Self {
            current,
            target,
            blocks: BTreeMap::new(),
            segments: HashMap::new(),
            boundaries: HashMap::new(),
            matched_boundaries: BTreeSet::new(),
            unmatched_blocks: &BTreeSet::from_iter(current.iter_live_blocks()) - excluded_blocks,
        };
        for block in target.iter_live_blocks() {
            if let Some(own) = current.find_block(target.block_name(block)) {
                matching.match_block(block, own);
            }
        }
        if target.is_import() {
            matching.match_renamed_blocks();
        }
        matching.unmatched_blocks.extend(excluded_blocks);
        matching
    }

    fn match_renamed_blocks(&mut self) {
        let (current, target) = (self.current, self.target);
        let new_blocks = (target.iter_live_blocks()).filter(|it| !self.blocks.contains_key(it));
        let mut pairs = pair_unique_keys(
            new_blocks.map(|it| (target.compute_footprint(it), it)),
            (self.unmatched_blocks.iter()).map(|&it| (current.compute_footprint(it), it)),
        );
        let mut pending_blocks = Vec::from_iter(pairs.keys().copied());
        while let Some(block) = pending_blocks.pop() {
            let numbers = target.list_boundaries(block);
            // Nominal positions can be equal by chance.
            let is_located = (numbers.iter()).any(|number| {
                self.boundaries.contains_key(number) || !target.nominal_boundaries.contains(number)
            });
            if is_located && let Some(own) = pairs.remove(&block) {
                self.match_block(block, own);
                pending_blocks.extend(
                    numbers
                        .iter()
                        .filter_map(|&it| target.find_neighbor(block, it)),
                );
            }
        }
    }

    /// Maps `block` of the target to `own`, if that is consistent with the blocks matched so far.
    fn match_block(&mut self, block: BlockId, own: BlockId) {
        let (current, target) = (self.current, self.target);
        if !self.unmatched_blocks.contains(&own)
            || target.compute_footprint(block) != current.compute_footprint(own)
        {
            return;
        }
        // Only the order of the links distinguishes the boundaries of a layout without positions.
        for is_sorted in [target.is_import(), !target.is_import()] {
            let numbers = target.order_boundaries(block, is_sorted).into_iter();
            let boundaries =
                BTreeMap::from_iter(numbers.zip(current.order_boundaries(own, is_sorted)));
            let is_consistent =
                |(number, own_number): (&u32, &u32)| match self.boundaries.get(number) {
                    Some(matched_number) => matched_number == own_number,
                    None => {
                        !self.matched_boundaries.contains(own_number)
                            && target.positions_dm[*number as usize]
                                == current.positions_dm[*own_number as usize]
                    }
                };
            let segments = target.sort_segments(block, |number| boundaries[&number]);
            let own_segments = current.sort_segments(own, |number| number);
            if boundaries.iter().all(is_consistent)
                && (segments.iter().map(|it| it.0)).eq(own_segments.iter().map(|it| it.0))
            {
                self.matched_boundaries.extend(boundaries.values());
                self.boundaries.extend(boundaries);
                (self.segments).extend(segments.iter().zip(own_segments).map(|(a, b)| (a.1, b.1)));
                self.blocks.insert(block, own);
                self.unmatched_blocks.remove(&own);
                return;
            }
        }
    }
}

/// Maps each block of `first` to the one of `second` with its key, if no other block has that key.
pub(crate) fn pair_unique_keys<K: Eq + Hash>(
    first: impl Iterator<Item = (K, BlockId)>,
    second: impl Iterator<Item = (K, BlockId)>,
) -> BTreeMap<BlockId, BlockId> {
    let mut blocks = HashMap::<K, [Vec<BlockId>; 2]>::new();
    first.for_each(|(key, block)| blocks.entry(key).or_default()[0].push(block));
    second.for_each(|(key, block)| blocks.entry(key).or_default()[1].push(block));
    let pairs = (blocks.into_values()).filter(|sides| sides.iter().all(|side| side.len() == 1));
    pairs.map(|[first, second]| (first[0], second[0])).collect()
}

impl Layout {
    pub(crate) fn is_import(&self) -> bool {
        self.origin.is_some() || !self.nominal_boundaries.is_empty()
    }

    fn compute_footprint(&self, block: BlockId) -> Footprint {
        let numbers = self.list_boundaries(block).into_iter();
        let mut positions_dm = Vec::from_iter(numbers.map(|it| self.positions_dm[it as usize]));
        positions_dm.sort_unstable();
        (self.block_length_m(block), positions_dm)
    }

    fn find_neighbor(&self, block: BlockId, number: u32) -> Option<BlockId> {
        let directions = [2 * number, 2 * number + 1].map(BoundaryId).into_iter();
        (directions.filter_map(|it| self.entered_block(it))).find(|&it| it != block)
    }

    /// Lists the boundaries of `block` in the order of its links, or else by position and neighbour.
    fn order_boundaries(&self, block: BlockId, is_sorted: bool) -> Vec<u32> {
        let mut seen_numbers = BTreeSet::new();
        let numbers = self.block_links(block).flat_map(|(from, to)| [from, to]);
        let mut numbers = Vec::from_iter(numbers.filter(|&it| seen_numbers.insert(it)));
        if is_sorted {
            numbers.sort_by_cached_key(|&number| {
                let neighbor = self.find_neighbor(block, number);
                let neighbor = neighbor.map(|it| (self.compute_footprint(it), self.block_name(it)));
                (self.positions_dm[number as usize], neighbor)
            });
        }
        numbers
    }

    /// Lists the segments of `block` by the converted numbers of their entries and exits.
    fn sort_segments(
        &self,
        block: BlockId,
        convert_number: impl Fn(u32) -> u32,
    ) -> Vec<([u32; 2], SegmentId)> {
        let mut segments = Vec::from_iter(self.block_segments(block).map(|segment| {
            let ends = [self.segment_entry(segment), self.segment_exit(segment)];
            (ends.map(|it| convert_number(it.number())), segment)
        }));
        segments.sort_unstable();
        segments
    }
}
