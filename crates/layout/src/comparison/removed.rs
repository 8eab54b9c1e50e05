//! Finds the track that earlier changes have removed, when a change restores it.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::{
    Ambiguity, Group, MAX_CANDIDATE_COUNT, NewTrack, Shapes, Survey, iter_former_curves,
    list_groups,
};
use crate::change::Draft;
use crate::drawing::{Drawing, Shape};
use crate::{BlockId, Layout, LayoutChange, LayoutError, Succession};

/// By retired block: its successors in all changes.
#[derive(Clone, Default)]
struct Successors(HashMap<BlockId, Vec<BlockId>>);

impl Successors {
    fn add_successions<'a>(&mut self, successions: impl IntoIterator<Item = &'a Succession>) {
        for succession in successions {
            (self.0.entry(succession.retired).or_default()).extend(&succession.successors);
        }
    }

    /// Like [`crate::list_successors`], but reads only the successions that follow `block`.
    fn list_live_blocks(&self, block: BlockId, live: &Shapes) -> BTreeSet<BlockId> {
        let (mut blocks, mut pending) = (BTreeSet::new(), vec![block]);
        while let Some(block) = pending.pop() {
            if blocks.insert(block) {
                pending.extend(self.0.get(&block).into_iter().flatten());
            }
        }
        blocks.retain(|it| live.contains_key(it));
        blocks
    }
}

/// The retired blocks of a cluster that lack complete successors. Their track can return.
#[derive(Default)]
pub struct RemovedTrack {
    pub(super) shapes: Shapes,
    successors: Successors,
    /// By boundary number: the retired blocks that had it, also those with complete successors.
    former_blocks: HashMap<u32, Vec<BlockId>>,
    /// The shapes that blocks had before a change replaced their curves.
    pub(super) former_curves: Vec<(BlockId, Shape)>,
    /// By name: the boundary positions of the last retired block that had it.
    former_positions: HashMap<String, BTreeSet<[i32; 2]>>,
}

impl RemovedTrack {
    /// Follows `changes` from the cluster's `initial` layout. It builds none of the layouts between them.
    pub fn new(initial: &Layout, changes: &[LayoutChange]) -> Result<Self, LayoutError> {
        let (mut draft, mut removed) = (Draft::new(initial), Self::default());
        for change in changes {
            for &block in &change.retired_blocks {
                if let Some(definition) = draft.blocks.get(block.index()) {
                    let shape = Shape::new(definition, &draft);
                    let positions = shape.boundaries.values().copied().collect();
                    removed
                        .former_positions
                        .insert(shape.name.clone(), positions);
                    for &number in shape.boundaries.keys() {
                        removed.former_blocks.entry(number).or_default().push(block);
                    }
                    removed.shapes.insert(block, shape);
                }
            }
            removed
                .former_curves
                .extend(iter_former_curves(&draft, change));
            draft.apply_change(change)?;
            for succession in change.successions.iter().filter(|it| it.is_complete) {
                removed.shapes.remove(&succession.retired);
            }
            removed.successors.add_successions(&change.successions);
        }
        Ok(removed)
    }

    /// Iterates over the blocks in ascending order.
    pub fn iter_blocks(&self) -> impl Iterator<Item = BlockId> {
        self.shapes.keys().copied()
    }

    /// Returns whether the name of `block` in `layout` was last that of a retired block elsewhere.
    pub fn is_name_reused(&self, layout: &Layout, block: BlockId) -> bool {
        (self.former_positions.get(layout.block_name(block)))
            .is_some_and(|positions| positions.is_disjoint(&layout.list_positions([block])))
    }

    /// Returns the name that `block` had, if it is one of the blocks.
    pub fn find_name(&self, block: BlockId) -> Option<&str> {
        self.shapes.get(&block).map(|shape| shape.name.as_str())
    }
}

/// The new blocks that no removed block's positions explain.
#[derive(Default)]
struct UnexplainedTrack {
    blocks: BTreeSet<BlockId>,
    /// By boundary number: up to 8 that new track connects to it.
    connected_blocks: HashMap<u32, Vec<BlockId>>,
    /// Up to 8 that are connected only to new track.
    isolated_blocks: Vec<BlockId>,
    /// The boundary numbers of the live blocks that are no new track.
    existing_boundaries: BTreeSet<u32>,
}

impl UnexplainedTrack {
    fn new(new_blocks: &Group, removed: &RemovedTrack, live: &Shapes) -> Self {
        let (mut track, drawing) = (Self::default(), Drawing::new(&removed.shapes));
        for (block, shape) in live {
            if !new_blocks.contains_key(block) {
                track.existing_boundaries.extend(shape.boundaries.keys());
            } else if !drawing.compute_overlap(&shape.lines).is_total {
                track.blocks.insert(*block);
            }
        }
        for group in list_groups(new_blocks.clone().into_iter()) {
            let blocks = group.keys().filter_map(|&it| track.blocks.get(it).copied());
            let blocks = Vec::from_iter(blocks.take(MAX_CANDIDATE_COUNT));
            let mut numbers = group.values().flat_map(|it| it.boundaries.keys());
            (track.connected_blocks).extend(numbers.clone().map(|&it| (it, blocks.clone())));
            if !numbers.any(|it| track.existing_boundaries.contains(it)) {
                track.isolated_blocks.extend(blocks);
            }
        }
        track.isolated_blocks.truncate(MAX_CANDIDATE_COUNT);
        track
    }

    /// Returns blocks that can be the removed `group` at other positions, by their connections.
    fn list_candidates(
        &self,
        group: &Group,
        removed: &RemovedTrack,
        successors: &Successors,
        live: &Shapes,
    ) -> BTreeSet<BlockId> {
        let (mut numbers, mut was_isolated) = (BTreeSet::<u32>::new(), true);
        for shape in group.values() {
            numbers.extend(shape.boundaries.keys());
            for (number, position) in &shape.boundaries {
                for block in &removed.former_blocks[number] {
                    was_isolated &= group.contains_key(block);
                    // A successor has a new number for the boundary. If it has moved, any can be it.
                    let blocks = successors.list_live_blocks(*block, live);
                    let boundaries = blocks.iter().flat_map(|it| &live[it].boundaries);
                    let is_found = boundaries.clone().any(|it| it.1 == position);
                    numbers.extend(
                        boundaries
                            .filter(|it| !is_found || it.1 == position)
                            .map(|it| it.0),
                    );
                }
            }
        }
        let connected = numbers
            .iter()
            .filter_map(|it| self.connected_blocks.get(it));
        let mut blocks = Vec::from_iter(connected.flatten());
        if numbers.is_disjoint(&self.existing_boundaries) {
            match was_isolated {
                true => blocks.extend(&self.isolated_blocks),
                false => blocks.extend(self.blocks.iter().take(MAX_CANDIDATE_COUNT)),
            }
        }
        blocks
            .into_iter()
            .take(MAX_CANDIDATE_COUNT)
            .copied()
            .collect()
    }
}

impl<'a> Survey<'a> {
    /// Returns the successors up to and including `change`, whose statements override the proposals.
    /// A proposed successor that a statement omits becomes new track.
    fn apply_statements(
        &mut self,
        removed: &RemovedTrack,
        change: &LayoutChange,
        live: &'a Shapes,
    ) -> Successors {
        let proposals = self.successions.values().flatten();
        let mut successions = BTreeMap::from_iter(proposals.map(|it| (it.retired, it)));
        for stated in
            (change.successions.iter()).filter(|it| change.retired_blocks.contains(&it.retired))
        {
            if let Some(proposal) = successions.insert(stated.retired, stated) {
                let omitted = (proposal.successors.iter())
                    .filter(|it| stated.successors.binary_search(it).is_err());
                self.added
                    .extend(omitted.filter_map(|it| live.get_key_value(it)));
            }
        }
        let mut successors = removed.successors.clone();
        successors.add_successions(successions.into_values());
        successors
    }

    /// Adds an entry for each removed block whose track may return in `change`.
    pub(super) fn follow_removed_track(
        &mut self,
        removed: &RemovedTrack,
        change: &LayoutChange,
        live: &'a Shapes,
    ) {
        if removed.shapes.is_empty() || change.added_blocks.is_empty() {
            return;
        }
        let successors = self.apply_statements(removed, change, live);
        let unexplained = UnexplainedTrack::new(&self.added, removed, live);
        let new_track = NewTrack::new(
            &unexplained
                .blocks
                .iter()
                .map(|it| (it, &live[it]))
                .collect(),
        );
        for group in list_groups(removed.shapes.iter()) {
            let distant_blocks = unexplained.list_candidates(&group, removed, &successors, live);
            for (&block, shape) in group {
                let known_blocks = successors.list_live_blocks(block, live);
                let drawn_blocks = self.added_drawing.compute_overlap(&shape.lines).blocks;
                // These lie on the removed track, but also on a retired block that is other track.
                let contested = (drawn_blocks.difference(&known_blocks))
                    .filter(|it| !self.added.contains_key(it));
                let contested = Vec::from_iter(contested.copied().take(MAX_CANDIDATE_COUNT));
                let candidates = new_track.list_candidates(shape);
                let has_returned = drawn_blocks.iter().any(|it| self.added.contains_key(it));
                if !contested.is_empty() {
                    self.successions
                        .insert(block, Err(Ambiguity::Moved(contested)));
                    continue;
                } else if !has_returned && candidates.is_empty() && distant_blocks.is_empty() {
                    continue;
                }
                let drawing =
                    Drawing::new(drawn_blocks.union(&known_blocks).map(|it| (it, &live[it])));
                let is_complete = has_returned && drawing.compute_overlap(&shape.lines).is_total;
                let result = self.trace_shape(block, shape, live, || match is_complete {
                    true => BTreeSet::new(),
                    false if candidates.is_empty() => distant_blocks.clone(),
                    false => candidates,
                });
                if !result.as_ref().is_ok_and(|it| it.successors.is_empty()) {
                    (self.successions)
                        .insert(block, result.map(|it| Succession { is_complete, ..it }));
                }
            }
        }
        // A block that lies wholly on the removed track which it succeeds is no new track.
        let mut successions = BTreeMap::from_iter(
            self.successions
                .values()
                .flatten()
                .map(|it| (it.retired, it)),
        );
        successions.extend(change.successions.iter().map(|it| (it.retired, it)));
        successions.retain(|block, _| removed.shapes.contains_key(block));
        for block in successions.values().flat_map(|it| &it.successors) {
            if !unexplained.blocks.contains(block) {
                self.added.remove(block);
            }
        }
    }
}
