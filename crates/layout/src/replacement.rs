//! Which added blocks can be the track of which retired ones.
//!
//! Shared boundaries and names connect them in groups. Track can also pass from a group that ends
//! earlier than before to one that ends later, as when a whole line is renamed.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::hash::Hash;
use std::ops::RangeInclusive;

use crate::{BlockDefinition, BlockId, Layout, LayoutChange};

/// Retired blocks, and the added blocks that take over their restrictions.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Replacement {
    /// In ascending order.
    pub retired_blocks: Vec<BlockId>,
    /// In ascending order.
    pub added_blocks: Vec<BlockId>,
    /// Whether the added blocks are as long as the retired ones, and connect all their ends and
    /// remaining neighbours. Otherwise track may be removed, and a later change may add it again.
    pub is_complete: bool,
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
struct Group {
    retired: Side,
    added: Side,
}

/// The lowest and the highest position on each axis.
type Extent = [RangeInclusive<i32>; 2];

fn is_overlapping(first: &Extent, second: &Extent) -> bool {
    (first.iter().zip(second)).all(|(a, b)| a.start() <= b.end() && b.start() <= a.end())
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

    fn to_replacement(&self) -> Option<Replacement> {
        let Self { retired, added } = self;
        // Each length is rounded to a metre.
        let tolerance_m = (retired.blocks.len() + added.blocks.len()) as u64 / 2;
        (!retired.blocks.is_empty() && !added.blocks.is_empty()).then(|| Replacement {
            retired_blocks: retired.blocks.iter().copied().collect(),
            added_blocks: added.blocks.iter().copied().collect(),
            is_complete: added.length_m + tolerance_m >= retired.length_m
                && added.reaches_ends_of(retired),
        })
    }
}

/// Pairs the groups that lose an end with the other groups that gain one at the same positions.
fn find_transferred_track(groups: &[Group]) -> Option<Replacement> {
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
            let paired = own.iter().filter(|(index, extent, _)| {
                (others.iter()).any(|other| other.0 != *index && is_overlapping(extent, &other.1))
            });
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

fn list_boundaries(block: &BlockDefinition) -> impl Iterator<Item = u32> {
    block.links.iter().flat_map(|&(from, to)| [from, to])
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

impl Layout {
    /// Lists which added blocks of a valid `change` can be the track of which retired ones. A block
    /// can be in two entries.
    pub fn list_replacements(&self, change: &LayoutChange) -> Vec<Replacement> {
        let groups = self.list_groups(change);
        let replacements = groups.iter().filter_map(Group::to_replacement);
        replacements
            .chain(find_transferred_track(&groups))
            .collect()
    }

    /// Like [`Self::list_replacements`], but only by shared boundaries and names. Stored batches of
    /// earlier rules replay with it.
    pub fn list_connected_replacements(&self, change: &LayoutChange) -> Vec<Replacement> {
        let groups = self.list_groups(change);
        groups.iter().filter_map(Group::to_replacement).collect()
    }

    fn list_groups(&self, change: &LayoutChange) -> Vec<Group> {
        let retired =
            (change.retired_blocks.iter()).map(|&block| (block, self.define_block(block)));
        let added = (self.block_count()..)
            .map(BlockId)
            .zip(change.added_blocks.iter().cloned());
        let definitions: BTreeMap<BlockId, BlockDefinition> = retired.chain(added).collect();
        let kept_boundaries = self.list_kept_boundaries(change, definitions.values());
        let get_position = |number: usize| match number.checked_sub(self.positions_dm.len()) {
            Some(index) => change.added_boundaries_dm[index],
            None => self.positions_dm[number],
        };
        let list_numbers = |block: BlockId| list_boundaries(&definitions[&block]);
        let create_side = |blocks: BTreeSet<BlockId>| {
            let mut side = Side {
                is_connected: list_components(&blocks, list_numbers).len() == 1,
                ..Side::default()
            };
            for &block in &blocks {
                side.length_m += u64::from(definitions[&block].length_m);
                for number in BTreeSet::from_iter(list_numbers(block)) {
                    let position = get_position(number as usize);
                    side.boundaries.entry(number).or_insert((position, 0)).1 += 1;
                    side.kept_boundaries.extend(kept_boundaries.get(&number));
                }
            }
            Side { blocks, ..side }
        };
        let list_joints = |block: BlockId| {
            let name = Joint::Name(&definitions[&block].name);
            list_numbers(block).map(Joint::Boundary).chain([name])
        };
        let create_group = |mut blocks: BTreeSet<BlockId>| Group {
            added: create_side(blocks.split_off(&BlockId(self.block_count()))),
            retired: create_side(blocks),
        };
        let components = list_components(&definitions.keys().copied().collect(), list_joints);
        components.into_iter().map(create_group).collect()
    }

    /// Returns the boundaries that `changed_blocks` share with blocks that `change` keeps.
    fn list_kept_boundaries<'a>(
        &self,
        change: &LayoutChange,
        changed_blocks: impl Iterator<Item = &'a BlockDefinition>,
    ) -> BTreeSet<u32> {
        let mut is_changed = vec![false; self.boundary_count() as usize];
        for number in changed_blocks.flat_map(list_boundaries) {
            if let Some(flag) = is_changed.get_mut(number as usize) {
                *flag = true;
            }
        }
        (self.blocks())
            .filter(|block| !change.retired_blocks.contains(block))
            .flat_map(|block| self.block_links(block).flat_map(|(from, to)| [from, to]))
            .filter(|&number| is_changed[number as usize])
            .collect()
    }
}
