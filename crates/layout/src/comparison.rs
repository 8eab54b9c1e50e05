//! Proposes the successions of a change from the positions of its blocks, and finds duplicated track.
//!
//! It runs offline. Where the evidence is ambiguous it proposes nothing, and the user states the fact.
//!
//! No distance proves that new track is not the missing track. So a change that adds new track
//! anywhere needs a statement about each block that it removes or only partly restores. Track of an
//! earlier change may have returned as new track that is connected in its place or within 10 m of
//! it.

mod removed;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use crate::change::Draft;
use crate::drawing::{Drawing, Shape, Vicinity};
use crate::matching::pair_unique_keys;
use crate::{BlockId, Layout, LayoutChange, LayoutError, Succession};

pub use removed::RemovedTrack;

type Shapes = BTreeMap<BlockId, Shape>;

/// Why the positions do not determine the successors of a block. Each names added blocks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ambiguity {
    /// Track of the block is missing, and these blocks have new track. At most 8 are listed, near ones
    /// if there are any.
    Moved(Vec<BlockId>),
    /// These blocks are drawn on it, but also on each other, or their lengths or connections disagree,
    /// or the drawing is too small to compare them.
    Inconsistent(Vec<BlockId>),
    /// This block has its name, but none of its track.
    NameReused(BlockId),
}

const MAX_CANDIDATE_COUNT: usize = 8;

/// What the positions show about a change.
#[derive(Debug, Default)]
pub struct TrackComparison {
    /// An entry for each block that the change retires, and each removed one whose track may return.
    pub successions: BTreeMap<BlockId, Result<Succession, Ambiguity>>,
    /// Pairs of an added block and a lower, live one, where new track is drawn on other track.
    pub duplicates: BTreeSet<(BlockId, BlockId)>,
}

impl TrackComparison {
    /// Compares the blocks of `change` with those of `current`. The change's successions affect
    /// only the search for removed track.
    pub fn new(
        current: &Layout,
        change: &LayoutChange,
        removed: &RemovedTrack,
    ) -> Result<Self, LayoutError> {
        let mut comparison = Self::default();
        if change.retired_blocks.is_empty() && change.added_blocks.is_empty() {
            return Ok(comparison);
        }
        let next = current.apply_changes([change])?;
        let draft = Draft::new(&next);
        let draw_block = |it: BlockId| (it, Shape::new(&draft.blocks[it.index()], &draft));
        let live = Shapes::from_iter(next.iter_live_blocks().map(draw_block));
        let retired = (change.retired_blocks.iter())
            .map(|&it| (it, Shape::new(&current.define_block(it), &draft)));
        let retired = Shapes::from_iter(retired);
        let first_added = BlockId(current.block_count());
        let added = live.range(first_added..);
        let mut survey = Survey {
            added_drawing: Drawing::new(added.clone()),
            retired: BTreeMap::from_iter(&retired),
            added: BTreeMap::from_iter(added.clone()),
            successions: BTreeMap::new(),
        };
        survey.pair_equal_blocks();
        survey.pair_splits_and_merges();

        let retired_drawing = Drawing::new(survey.retired.clone());
        (survey.added).retain(|_, shape| !retired_drawing.compute_overlap(&shape.lines).is_total);
        if !survey.added.is_empty() {
            let former_curves = Vec::from_iter(iter_former_curves(&Draft::new(current), change));
            let former_curves = (former_curves.iter().chain(&removed.former_curves))
                .filter(|it| live.contains_key(&it.0))
                .map(|(block, shape)| (block, shape));
            let live_drawing = Drawing::new(live.iter().chain(former_curves));
            for (&&block, shape) in &survey.added {
                let new_lines = (shape.lines.iter())
                    .filter(|&it| !retired_drawing.compute_overlap([it]).is_total);
                let mut others = live_drawing.compute_overlap(new_lines.clone()).blocks;
                if !shape.is_reduced() {
                    others.extend(live_drawing.list_adjacent_blocks(new_lines));
                }
                let pairs = (others.into_iter().filter(|&it| it != block))
                    .map(|it| (it.max(block), it.min(block)));
                comparison.duplicates.extend(pairs);
            }
        }

        let new_track = NewTrack::new(&survey.added);
        let groups = list_groups(retired.iter().chain(added.clone()));
        survey.follow_retired_track(&groups, &new_track, &live);
        survey.follow_removed_track(removed, change, &live);
        survey.reject_incomplete_proposals();

        comparison.successions = survey.successions;
        let mut added_names =
            HashMap::<_, _>::from_iter(added.map(|(&it, shape)| (&shape.name, it)));
        for (&block, shape) in retired.iter().chain(removed.shapes.iter().rev()) {
            let result = comparison.successions.get(&block);
            let namesake = added_names.remove(&shape.name);
            let ambiguity = match result {
                Some(Err(_)) => None,
                Some(Ok(succession)) => (namesake.filter(|it| !succession.successors.contains(it)))
                    .map(Ambiguity::NameReused)
                    .or_else(|| {
                        let omitted = current.find_omitted_successor(succession, &next)?;
                        Some(Ambiguity::Inconsistent(
                            [&succession.successors[..], &[omitted]].concat(),
                        ))
                    }),
                None => namesake.map(Ambiguity::NameReused),
            };
            (comparison.successions).extend(ambiguity.map(|it| (block, Err(it))));
        }
        Ok(comparison)
    }
}

/// Iterates over the blocks with a curve that `change` relabels, with their shapes in `draft`.
fn iter_former_curves(
    draft: &Draft,
    change: &LayoutChange,
) -> impl Iterator<Item = (BlockId, Shape)> {
    (change.relabeled_blocks.keys())
        .filter_map(|&it| Some((it, Shape::new(draft.blocks.get(it.index())?, draft))))
        .filter(|it| it.1.has_curve)
}

/// Blocks that are connected through shared boundaries.
type Group<'a> = BTreeMap<&'a BlockId, &'a Shape>;

fn list_groups<'a>(shapes: impl Iterator<Item = (&'a BlockId, &'a Shape)>) -> Vec<Group<'a>> {
    let mut unvisited = Group::from_iter(shapes);
    let mut members = HashMap::<u32, Vec<&BlockId>>::new();
    for (&block, shape) in &unvisited {
        (shape.boundaries.keys()).for_each(|&it| members.entry(it).or_default().push(block));
    }
    let mut groups = Vec::new();
    while let Some((&first, _)) = unvisited.first_key_value() {
        let (mut group, mut pending) = (Group::new(), vec![first]);
        while let Some(block) = pending.pop() {
            if let Some(shape) = unvisited.remove(block) {
                group.insert(block, shape);
                pending.extend(
                    shape
                        .boundaries
                        .keys()
                        .filter_map(|it| members.remove(it))
                        .flatten(),
                );
            }
        }
        groups.push(group);
    }
    groups
}

/// Returns the positions of the boundaries that belong to only one block of `group`, in ascending order.
fn list_ends(group: &Group) -> Vec<[i32; 2]> {
    let mut ends = BTreeMap::new();
    for (number, &position) in group.values().flat_map(|shape| &shape.boundaries) {
        if ends.insert(number, position).is_some() {
            ends.remove(number);
        }
    }
    let mut positions = Vec::from_iter(ends.into_values());
    positions.sort_unstable();
    positions
}

/// The added blocks with track that no block had before the change.
struct NewTrack {
    vicinity: Vicinity,
    by_boundary: HashMap<u32, BlockId>,
}

impl NewTrack {
    fn new(blocks: &Group) -> Self {
        let boundaries = (blocks.iter())
            .flat_map(|(&&block, shape)| shape.boundaries.keys().map(move |&it| (it, block)));
        Self {
            vicinity: Vicinity::new(blocks.clone()),
            by_boundary: boundaries.collect(),
        }
    }

    /// Returns up to 8 blocks that can be near `shape`, and those that have one of its boundaries.
    fn list_candidates(&self, shape: &Shape) -> BTreeSet<BlockId> {
        let mut blocks = BTreeSet::new();
        let mut near_blocks = self.vicinity.iter_near_blocks(shape);
        while blocks.len() < MAX_CANDIDATE_COUNT
            && let Some(block) = near_blocks.next()
        {
            blocks.insert(block);
        }
        blocks.extend(
            shape
                .boundaries
                .keys()
                .filter_map(|it| self.by_boundary.get(it)),
        );
        blocks
    }
}

/// A comparison in progress. Each step takes the blocks that it explains out of `retired` and `added`.
struct Survey<'a> {
    added_drawing: Drawing,
    retired: Group<'a>,
    added: Group<'a>,
    successions: BTreeMap<BlockId, Result<Succession, Ambiguity>>,
}

impl Survey<'_> {
    fn record_succession(&mut self, retired: BlockId, successors: Vec<BlockId>, is_complete: bool) {
        self.retired.remove(&retired);
        successors.iter().for_each(|it| _ = self.added.remove(it));
        let succession = Succession {
            retired,
            successors,
            is_complete,
        };
        self.successions.insert(retired, Ok(succession));
    }

    /// Returns whether the blocks of `added` can take the course of those of `retired`.
    fn has_equal_course(retired: &Group, added: &Group) -> bool {
        let drawing = Drawing::new(added.clone());
        let has_curve = |side: &Group| side.values().any(|it| it.has_curve);
        // Without curves a layout records no course, but a block is never shorter than its chord.
        let is_possible = |it: &&Shape| it.drawn_length_m <= 1.01 * f64::from(it.length_m) + 1.0;
        (retired.values()).all(|it| drawing.compute_overlap(&it.lines).is_total)
            || (!(has_curve(retired) && has_curve(added))
                && Self::has_equal_length(retired, added)
                && retired.values().chain(added.values()).all(is_possible))
    }

    fn has_equal_length(retired: &Group, added: &Group) -> bool {
        let [first_m, second_m]: [u64; 2] =
            [retired, added].map(|side| side.values().map(|it| u64::from(it.length_m)).sum());
        // Each length is rounded to a metre.
        first_m.abs_diff(second_m) <= (retired.len() + added.len()) as u64 / 2
    }

    /// Pairs blocks that differ only in name or links.
    fn pair_equal_blocks(&mut self) {
        let create_key = |(&&block, shape): (&&BlockId, &&Shape)| {
            let positions = BTreeSet::from_iter(shape.boundaries.values().copied());
            let name = shape.lines.is_empty().then(|| shape.name.clone());
            ((shape.length_m, positions, name), block)
        };
        let pairs = pair_unique_keys(
            self.retired.iter().map(create_key),
            self.added.iter().map(create_key),
        );
        for (retired, added) in pairs {
            let sides = [
                (&retired, self.retired[&retired]),
                (&added, self.added[&added]),
            ];
            if Self::has_equal_course(&[sides[0]].into(), &[sides[1]].into()) {
                self.record_succession(retired, vec![added], true);
            }
        }
    }

    /// Pairs one block with the connected blocks that take its place between the same ends, or vice versa.
    fn pair_splits_and_merges(&mut self) {
        for group in list_groups(self.retired.clone().into_iter().chain(self.added.clone())) {
            let (retired, added): (Group, Group) =
                (group.into_iter()).partition(|it| self.retired.contains_key(it.0));
            let is_connected = |side: &Group| list_groups(side.clone().into_iter()).len() == 1;
            if retired.len().min(added.len()) == 1
                && is_connected(&retired)
                && is_connected(&added)
                && list_ends(&retired) == list_ends(&added)
                && Self::has_equal_course(&retired, &added)
            {
                // Another length between the same ends can be a diversion.
                let is_complete = Self::has_equal_length(&retired, &added)
                    || retired
                        .values()
                        .all(|old| added.values().all(|it| it.has_scale_of(old)));
                for &&block in retired.keys() {
                    self.record_succession(
                        block,
                        added.keys().map(|&&it| it).collect(),
                        is_complete,
                    );
                }
            }
        }
    }

    /// Returns the added blocks that are drawn on `shape`. If they do not cover it, the rest counts as
    /// removed only if `list_candidates` finds no new track to which it can have moved.
    fn trace_shape(
        &self,
        retired: BlockId,
        shape: &Shape,
        live: &Shapes,
        list_candidates: impl FnOnce() -> BTreeSet<BlockId>,
    ) -> Result<Succession, Ambiguity> {
        let overlap = self.added_drawing.compute_overlap(&shape.lines);
        let successors = Vec::from_iter(overlap.blocks);
        if !overlap.is_total {
            let candidates =
                Vec::from_iter(list_candidates().into_iter().take(MAX_CANDIDATE_COUNT));
            if !candidates.is_empty() {
                return Err(Ambiguity::Moved(candidates));
            }
        }
        let is_comparable = |it| live[it].has_scale_of(shape) && !shape.is_reduced();
        if overlap.is_multiple || !successors.iter().all(is_comparable) {
            return Err(Ambiguity::Inconsistent(successors));
        }
        Ok(Succession {
            retired,
            successors,
            is_complete: overlap.is_total,
        })
    }

    /// `groups` have all retired and added blocks. Missing track has most likely moved to new track
    /// nearby, or else in its group.
    fn follow_retired_track(&mut self, groups: &[Group], new_track: &NewTrack, live: &Shapes) {
        for group in groups {
            let new_blocks = group.keys().filter(|&it| self.added.contains_key(it));
            let new_blocks =
                BTreeSet::from_iter(new_blocks.take(MAX_CANDIDATE_COUNT).map(|&&it| it));
            for (&&block, shape) in group.iter().filter(|it| self.retired.contains_key(it.0)) {
                let result = self.trace_shape(block, shape, live, || {
                    let near_blocks =
                        Some(new_track.list_candidates(shape)).filter(|it| !it.is_empty());
                    near_blocks.unwrap_or_else(|| new_blocks.clone())
                });
                self.successions.insert(block, result);
            }
        }
    }

    /// No distance proves that new track is not the missing track. So an incomplete succession is
    /// proposed only if its restrictions pass to all new track.
    fn reject_incomplete_proposals(&mut self) {
        for result in self.successions.values_mut() {
            let Some(succession) = result.as_ref().ok().filter(|it| !it.is_complete) else {
                continue;
            };
            let other_blocks = (self.added.keys().map(|&&it| it))
                .filter(|it| succession.successors.binary_search(it).is_err());
            let other_blocks = Vec::from_iter(other_blocks.take(MAX_CANDIDATE_COUNT));
            if !other_blocks.is_empty() {
                *result = Err(Ambiguity::Moved(other_blocks));
            }
        }
    }
}
