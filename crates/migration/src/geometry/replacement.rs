//! Which added blocks can be the track of which retired ones.
//!
//! Shared boundaries and names connect them in groups. Track can also pass from a group that ends
//! earlier than before to one that ends later, as when a whole line is renamed, and from a group that
//! takes another course to one that takes its old course.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::Hash;

use super::drawing::{ComparisonBudget, Drawing, Line, subtract_lines};
use super::extent::{Extent, ExtentTree};
use super::{BlockDefinition, LayoutChange, Track};
use vumara_layout::BlockId;

/// Beyond this many near pairs of a lost and a gained line, all lost lines are paired with all gained ones.
const MAX_LINE_COMPARISON_COUNT: usize = 1 << 20;

/// Retired blocks, and the added blocks that take over their restrictions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replacement {
    /// In ascending order.
    pub retired_blocks: Vec<BlockId>,
    /// In ascending order.
    pub added_blocks: Vec<BlockId>,
    /// Whether the added blocks have the length and the lines of the retired ones, and connect all
    /// their ends and remaining neighbours. Otherwise track may be removed, and a later change may
    /// add it again.
    pub is_complete: bool,
}

/// Returns the blocks that have taken over the restrictions of `blocks` and are not retired, in
/// ascending order. `replacements` are those of all changes, oldest first.
pub fn list_successors(
    blocks: &[BlockId],
    replacements: &[Replacement],
    is_retired: impl Fn(BlockId) -> bool,
) -> Vec<BlockId> {
    let mut covered = BTreeSet::from_iter(blocks.iter().copied());
    for replacement in replacements {
        if (replacement.retired_blocks.iter()).any(|block| covered.contains(block)) {
            covered.extend(&replacement.added_blocks);
        }
    }
    Vec::from_iter(covered.into_iter().filter(|&block| !is_retired(block)))
}

/// Returns those of `blocks` whose track may be missing from their [successors](list_successors).
pub fn list_removed_blocks(
    blocks: &[BlockId],
    replacements: &[Replacement],
    is_retired: impl Fn(BlockId) -> bool,
) -> Vec<BlockId> {
    let is_removed = |block: &BlockId, replaced: &BTreeSet<BlockId>| {
        is_retired(*block) && !replaced.contains(block)
    };
    let mut replaced = BTreeSet::new();
    for replacement in replacements.iter().rev().filter(|it| it.is_complete) {
        if !(replacement.added_blocks.iter()).any(|block| is_removed(block, &replaced)) {
            replaced.extend(&replacement.retired_blocks);
        }
    }
    Vec::from_iter((blocks.iter().copied()).filter(|block| is_removed(block, &replaced)))
}

/// What two blocks of one [`Group`] can have in common.
#[derive(PartialEq, Eq, Hash)]
enum Joint<'a> {
    Boundary(u32),
    Name(&'a str),
}

/// The retired or the added blocks of a [`Group`].
#[derive(Default)]
struct Side {
    blocks: BTreeSet<BlockId>,
    length_m: u64,
    is_connected: bool,
    /// Their boundaries with blocks that stay.
    kept_boundaries: BTreeSet<u32>,
    /// By boundary: its position, and how many of the blocks it belongs to.
    boundaries: BTreeMap<u32, ([i32; 2], u8)>,
    /// Their lines that the other side of the group does not have.
    unmatched_lines: Vec<(BlockId, Line)>,
}

impl Side {
    /// Returns whether these blocks connect all ends of `other` without a gap.
    fn reaches_ends_of(&self, other: &Self) -> bool {
        let positions: HashSet<_> = self.boundaries.values().map(|it| it.0).collect();
        let mut ends = other.boundaries.values().filter(|it| it.1 == 1);
        (self.is_connected || other.blocks.is_empty())
            && other.kept_boundaries.is_subset(&self.kept_boundaries)
            && ends.all(|(position, _)| positions.contains(position))
    }
}

/// Changed blocks that are connected through shared boundaries or names.
#[derive(Default)]
pub struct Group {
    retired: Side,
    added: Side,
}

impl Group {
    /// Returns where the track of `side` can be. Without a remaining neighbour that is anywhere,
    /// because a change can move all positions.
    fn compute_extent(&self, side: &Side) -> Extent {
        let is_fixed = [&self.retired, &self.added].map(|it| !it.kept_boundaries.is_empty());
        [0, 1].map(|axis| {
            let values = side.boundaries.values().map(|it| it.0[axis]);
            match (values.clone().min(), values.max()) {
                (Some(min), Some(max)) if is_fixed.contains(&true) => min..=max,
                _ => i32::MIN..=i32::MAX,
            }
        })
    }

    pub fn iter_retired(&self) -> impl Iterator<Item = BlockId> {
        self.retired.blocks.iter().copied()
    }

    fn has_equal_ends_and_length(&self) -> bool {
        let Self { retired, added } = self;
        // Each length is rounded to a metre.
        let tolerance_m = (retired.blocks.len() + added.blocks.len()) as u64 / 2;
        added.length_m.abs_diff(retired.length_m) <= tolerance_m && added.reaches_ends_of(retired)
    }

    fn has_equal_lines(&self) -> bool {
        self.retired.unmatched_lines.is_empty() && self.added.unmatched_lines.is_empty()
    }

    /// Other lines or another length between the same ends can be a diversion.
    pub fn is_complete(&self) -> bool {
        self.has_equal_ends_and_length() && self.has_equal_lines()
    }

    fn to_replacement(&self) -> Option<Replacement> {
        let Self { retired, added } = self;
        (!retired.blocks.is_empty() && !added.blocks.is_empty()).then(|| Replacement {
            retired_blocks: self.iter_retired().collect(),
            added_blocks: added.blocks.iter().copied().collect(),
            is_complete: self.is_complete(),
        })
    }
}

/// Pairs the groups that lose an end with the other groups that gain one at the same positions.
fn find_transferred_track(groups: &[Group], budget: &ComparisonBudget) -> Option<Replacement> {
    let list_candidates = |get_sides: fn(&Group) -> (&Side, &Side)| {
        Vec::from_iter(groups.iter().enumerate().filter_map(|(index, group)| {
            let (side, other) = get_sides(group);
            (!other.reaches_ends_of(side)).then(|| (index, group.compute_extent(side), side))
        }))
    };
    let losses = list_candidates(|group| (&group.retired, &group.added));
    let gains = list_candidates(|group| (&group.added, &group.retired));
    let [retired_blocks, added_blocks] =
        [(&losses, &gains), (&gains, &losses)].map(|(own, others)| {
            let tree = ExtentTree::new(&mut Vec::from_iter(
                others.iter().map(|it| (it.0, it.1.clone())),
            ));
            let paired =
                (own.iter()).filter(|(index, extent, _)| tree.has_overlap(extent, *index, budget));
            Vec::from_iter(BTreeSet::from_iter(
                paired.flat_map(|it| it.2.blocks.iter().copied()),
            ))
        });
    (!retired_blocks.is_empty()).then_some(Replacement {
        retired_blocks,
        added_blocks,
        is_complete: false,
    })
}

/// Pairs each block whose line its group loses with the blocks of other groups that gain a line
/// there. It omits the pairs of `transfer`.
fn list_rerouted_track(
    groups: &[Group],
    transfer: Option<&Replacement>,
    budget: &ComparisonBudget,
) -> Vec<Replacement> {
    let list_lines = |get_side: fn(&Group) -> &Side| {
        Vec::from_iter(groups.iter().enumerate().flat_map(|(index, group)| {
            (get_side(group).unmatched_lines.iter()).map(move |&line| (index, line))
        }))
    };
    let losses = list_lines(|group| &group.retired);
    if losses.is_empty() {
        return Vec::new();
    }
    let gains = list_lines(|group| &group.added);
    let drawing = Drawing::new(Vec::from_iter(gains.iter().map(|it| it.1)));
    let create_replacement = |retired_blocks, added_blocks: BTreeSet<BlockId>| Replacement {
        retired_blocks,
        added_blocks: Vec::from_iter(added_blocks),
        is_complete: false,
    };
    let (mut pairs, mut comparison_count) = (BTreeMap::<_, BTreeSet<_>>::new(), 0);
    for &(loss_index, (retired, line)) in &losses {
        for index in drawing.list_near_lines(line, budget) {
            let (gain_index, (added, _)) = gains[index];
            let is_transferred = transfer.is_some_and(|it| {
                it.retired_blocks.binary_search(&retired).is_ok()
                    && it.added_blocks.binary_search(&added).is_ok()
            });
            if gain_index != loss_index && !is_transferred {
                pairs.entry(retired).or_default().insert(added);
            }
            comparison_count += 1;
        }
        if comparison_count > MAX_LINE_COMPARISON_COUNT {
            let [retired, added] =
                [&losses, &gains].map(|lines| BTreeSet::from_iter(lines.iter().map(|it| it.1.0)));
            return vec![create_replacement(Vec::from_iter(retired), added)];
        }
    }
    Vec::from_iter(
        (pairs.into_iter()).map(|(retired, added)| create_replacement(vec![retired], added)),
    )
}

fn list_boundaries(block: &BlockDefinition) -> impl Iterator<Item = u32> {
    block.links.iter().flat_map(|&(from, to)| [from, to])
}

/// `positions_dm` are those before `change`.
fn get_position(number: u32, positions_dm: &[[i32; 2]], change: &LayoutChange) -> [i32; 2] {
    match (number as usize).checked_sub(positions_dm.len()) {
        Some(index) => change.added_boundaries_dm[index],
        None => positions_dm[number as usize],
    }
}

fn iter_lines(
    block: &BlockDefinition,
    positions_dm: &[[i32; 2]],
    change: &LayoutChange,
) -> impl Iterator<Item = Line> {
    (block.links.iter())
        .map(|&(from, to)| [from, to].map(|it| get_position(it, positions_dm, change)))
}

/// Divides `blocks` into the parts that are connected through equal joints.
fn list_components<J: Eq + Hash, I: Iterator<Item = J>>(
    blocks: &BTreeSet<BlockId>,
    list_joints: impl Fn(BlockId) -> I,
) -> Vec<BTreeSet<BlockId>> {
    let mut members = HashMap::<J, Vec<BlockId>>::new();
    for &block in blocks {
        list_joints(block).for_each(|joint| members.entry(joint).or_default().push(block));
    }
    let (mut components, mut unvisited) = (Vec::new(), blocks.clone());
    while let Some(&first) = unvisited.first() {
        let (mut component, mut pending) = (BTreeSet::new(), vec![first]);
        while let Some(block) = pending.pop() {
            if unvisited.remove(&block) {
                component.insert(block);
                let neighbors = list_joints(block).filter_map(|joint| members.remove(&joint));
                pending.extend(neighbors.flatten());
            }
        }
        components.push(component);
    }
    components
}

/// The groups of one valid change, which take most of the time that its checks need.
pub struct ChangeGroups(Vec<Group>);

impl ChangeGroups {
    /// `change` must be valid for `layout`.
    pub fn new(layout: &Track, change: &LayoutChange, budget: &ComparisonBudget) -> Self {
        Self(layout.list_groups(change, budget))
    }

    /// Lists which added blocks can be the track of which retired ones. A block can be in several entries.
    pub fn list_replacements(&self, budget: &ComparisonBudget) -> Vec<Replacement> {
        pair_groups(&self.0, budget)
    }

    /// Like [`Self::list_replacements`], but only by shared boundaries and names. Stored batches of
    /// earlier rules replay with it.
    pub fn list_connected_replacements(&self) -> Vec<Replacement> {
        self.0.iter().filter_map(Group::to_replacement).collect()
    }
}

impl Track {
    /// Returns the replacements of each of the valid, successive `changes`.
    pub fn list_successive_replacements<'a>(
        mut self,
        changes: impl IntoIterator<Item = &'a LayoutChange>,
    ) -> Vec<Vec<Replacement>> {
        let mut replacements = Vec::new();
        // By boundary number: the links that end there.
        let mut link_counts = vec![0_u32; self.positions_dm.len()];
        (self.blocks.iter().flat_map(list_boundaries)).for_each(|it| link_counts[it as usize] += 1);
        let budget = ComparisonBudget::unlimited();
        for change in changes {
            let retired = || change.retired_blocks.iter().map(|block| block.index());
            for number in retired().flat_map(|index| list_boundaries(&self.blocks[index])) {
                link_counts[number as usize] -= 1;
            }
            let block_count = self.blocks.len();
            let groups = list_groups(
                change,
                (block_count as u32, &self.positions_dm),
                |block| self.blocks[block.index()].clone(),
                |number| link_counts.get(number as usize) > Some(&0),
                &budget,
            );
            replacements.push(pair_groups(&groups, &budget));
            self.apply_change(change);
            link_counts.resize(self.positions_dm.len(), 0);
            let written = retired().chain(block_count..self.blocks.len());
            for number in written.flat_map(|index| list_boundaries(&self.blocks[index])) {
                link_counts[number as usize] += 1;
            }
        }
        replacements
    }

    /// Returns a block that a valid `change` keeps, and on whose track it seems to add a line: one
    /// that touches no other block, and has two positions of boundaries that stay.
    pub fn find_duplicated_block(
        &self,
        change: &LayoutChange,
        ChangeGroups(groups): &ChangeGroups,
    ) -> Option<BlockId> {
        let mut lines = (groups.iter())
            .filter(|it| it.retired.blocks.is_empty() && it.added.kept_boundaries.is_empty())
            .peekable();
        lines.peek()?;
        let is_kept =
            |block: &BlockId| !self.is_retired(*block) && !change.retired_blocks.contains(block);
        let mut kept_blocks = HashMap::new();
        for block in self.blocks().filter(is_kept) {
            let numbers = self.block_links(block).flat_map(|(from, to)| [from, to]);
            kept_blocks.extend(numbers.map(|it| (self.positions_dm[it as usize], block)));
        }
        // The line may replace track that was already drawn at the positions of other track.
        for (position, _) in groups.iter().flat_map(|it| it.retired.boundaries.values()) {
            kept_blocks.remove(position);
        }
        lines.find_map(|line| {
            let positions = BTreeSet::from_iter(line.added.boundaries.values().map(|it| it.0));
            positions
                .iter()
                .filter_map(|it| kept_blocks.get(it))
                .nth(1)
                .copied()
        })
    }

    /// Returns one of `blocks` that a valid `change` keeps, and on whose lines it adds a link that
    /// replaces no retired one.
    pub fn find_overlaid_block(
        &self,
        change: &LayoutChange,
        blocks: impl IntoIterator<Item = BlockId>,
        budget: &ComparisonBudget,
    ) -> Option<BlockId> {
        let retired = Drawing::from_blocks(self, change.retired_blocks.iter().copied());
        let mut lines = (change.added_blocks.iter())
            .flat_map(|block| iter_lines(block, &self.positions_dm, change))
            .filter(|&line| line[0] != line[1] && !retired.covers_line(line, budget))
            .peekable();
        lines.peek()?;
        let mut is_kept = vec![false; self.block_count() as usize];
        (blocks.into_iter()).for_each(|block| is_kept[block.index()] = true);
        (change.retired_blocks.iter()).for_each(|block| is_kept[block.index()] = false);
        let kept = Drawing::from_blocks(self, self.blocks().filter(|it| is_kept[it.index()]));
        lines.find_map(|line| kept.find_overlapping_block(line, budget))
    }

    pub fn list_groups(&self, change: &LayoutChange, budget: &ComparisonBudget) -> Vec<Group> {
        let mut is_kept = vec![false; self.positions_dm.len()];
        for block in (self.blocks()).filter(|block| !change.retired_blocks.contains(block)) {
            for number in self.block_links(block).flat_map(|(from, to)| [from, to]) {
                is_kept[number as usize] = true;
            }
        }
        list_groups(
            change,
            (self.block_count(), &self.positions_dm),
            |block| self.blocks[block.index()].clone(),
            |number| is_kept.get(number as usize) == Some(&true),
            budget,
        )
    }
}

pub fn pair_groups(groups: &[Group], budget: &ComparisonBudget) -> Vec<Replacement> {
    let replacements = groups.iter().filter_map(Group::to_replacement);
    let transfer = find_transferred_track(groups, budget);
    let rerouted = list_rerouted_track(groups, transfer.as_ref(), budget);
    replacements.chain(transfer).chain(rerouted).collect()
}

/// The arguments describe the layout before `change`. `is_kept` tells whether a boundary number
/// belongs to a block that stays.
fn list_groups(
    change: &LayoutChange,
    (block_count, positions_dm): (u32, &[[i32; 2]]),
    define_block: impl Fn(BlockId) -> BlockDefinition,
    is_kept: impl Fn(u32) -> bool,
    budget: &ComparisonBudget,
) -> Vec<Group> {
    let retired = (change.retired_blocks.iter()).map(|&block| (block, define_block(block)));
    let added = (block_count..)
        .map(BlockId)
        .zip(change.added_blocks.iter().cloned());
    let definitions: BTreeMap<BlockId, BlockDefinition> = retired.chain(added).collect();
    let list_numbers = |block: BlockId| list_boundaries(&definitions[&block]);
    let list_lines = |blocks: &BTreeSet<BlockId>| {
        Vec::from_iter(blocks.iter().flat_map(|&block| {
            iter_lines(&definitions[&block], positions_dm, change).map(move |line| (block, line))
        }))
    };
    let create_side = |blocks: BTreeSet<BlockId>, unmatched_lines| {
        let mut side = Side {
            is_connected: blocks.len() == 1 || list_components(&blocks, list_numbers).len() == 1,
            unmatched_lines,
            ..Side::default()
        };
        for &block in &blocks {
            side.length_m += u64::from(definitions[&block].length_m);
            for number in BTreeSet::from_iter(list_numbers(block)) {
                let position = get_position(number, positions_dm, change);
                side.boundaries.entry(number).or_insert((position, 0)).1 += 1;
                side.kept_boundaries
                    .extend(is_kept(number).then_some(number));
            }
        }
        Side { blocks, ..side }
    };
    let list_joints = |block: BlockId| {
        let name = Joint::Name(&definitions[&block].name);
        list_numbers(block).map(Joint::Boundary).chain([name])
    };
    let create_group = |mut retired: BTreeSet<BlockId>| {
        let added = retired.split_off(&BlockId(block_count));
        let [retired_lines, added_lines] = [&retired, &added].map(list_lines);
        Group {
            retired: create_side(
                retired,
                subtract_lines(&retired_lines, &added_lines, budget),
            ),
            added: create_side(added, subtract_lines(&added_lines, &retired_lines, budget)),
        }
    };
    let components = list_components(&definitions.keys().copied().collect(), list_joints);
    components.into_iter().map(create_group).collect()
}
