//! The inheritance of restrictions, and its limits, as the batches of earlier releases replay it.

use super::*;
use crate::authority::{DispatcherId, RestrictionId};
use crate::conversion::apply_layout_changes;
use crate::geometry::BlockDefinition;
use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use std::collections::BTreeMap;
use std::ops::Range;
use vumara_layout::{BoundaryId, LayoutBuilder, Point};

/// The real track is a row of sections of this length. A layout has some of them.
const SECTION_LENGTH_M: u32 = 100;
const SECTION_COUNT: u32 = 12;

/// The sections of each block, by its name.
type Track = BTreeMap<String, Range<u32>>;

fn create_track(blocks: &[(&str, Range<u32>)]) -> Track {
    (blocks
        .iter()
        .map(|(name, sections)| (name.to_string(), sections.clone())))
    .collect()
}

fn create_layout(track: &Track, y_m: f64) -> Layout {
    let (mut builder, mut numbers) = (LayoutBuilder::default(), BTreeMap::new());
    for (name, sections) in track {
        let [from, to] = [sections.start, sections.end].map(|index| {
            let x_m = f64::from(index * SECTION_LENGTH_M);
            *(numbers.entry(index))
                .or_insert_with(|| builder.add_boundary(Point { x_m, y_m }).unwrap())
        });
        let length_m = sections.len() as u32 * SECTION_LENGTH_M;
        builder.add_block(name, length_m, &[(from, to)]).unwrap();
    }
    builder.build().unwrap()
}

/// Returns the change that those releases prepared: a block stays only if it has the same name,
/// length, links and boundary positions in `target`.
fn compute_change(layout: &Layout, target: &Layout) -> LayoutChange {
    let list_numbers = |layout: &Layout, block| {
        Vec::from_iter(layout.block_links(block).flat_map(|(from, to)| [from, to]))
    };
    let get_position_dm = |layout: &Layout, number: u32| {
        let point = layout.boundary_position(BoundaryId(2 * number));
        [point.x_m, point.y_m].map(|value_m| (10.0 * value_m).round() as i32)
    };
    let mut change = LayoutChange {
        retired_blocks: (layout.blocks().filter(|&it| !layout.is_retired(it))).collect(),
        ..LayoutChange::default()
    };
    // The boundary numbers of `layout` by those of `target`, and the inverse map.
    let (mut own_numbers, mut target_numbers) = (BTreeMap::new(), BTreeMap::new());
    let mut added_blocks = Vec::new();
    for block in target.blocks().filter(|&it| !target.is_retired(it)) {
        let numbers = list_numbers(target, block);
        let is_match = |(own, other): (u32, &u32)| match own_numbers.get(other) {
            Some(&mapped) => mapped == own,
            None => {
                !target_numbers.contains_key(&own)
                    && get_position_dm(layout, own) == get_position_dm(target, *other)
            }
        };
        let kept_block = layout.find_block(target.block_name(block)).filter(|&own| {
            let candidates = list_numbers(layout, own);
            layout.block_length_m(own) == target.block_length_m(block)
                && candidates.len() == numbers.len()
                && candidates.into_iter().zip(&numbers).all(is_match)
        });
        let Some(kept_block) = kept_block else {
            added_blocks.push(block);
            continue;
        };
        change.retired_blocks.remove(&kept_block);
        for (own, other) in list_numbers(layout, kept_block).into_iter().zip(numbers) {
            own_numbers.insert(other, own);
            target_numbers.insert(own, other);
        }
    }
    for block in added_blocks {
        let mut convert_number = |number| {
            *own_numbers.entry(number).or_insert_with(|| {
                let added = &mut change.added_boundaries_dm;
                added.push(get_position_dm(target, number));
                layout.boundary_count() + added.len() as u32 - 1
            })
        };
        let links = (target.block_links(block))
            .map(|(from, to)| (convert_number(from), convert_number(to)))
            .collect();
        change.added_blocks.push(BlockDefinition {
            name: target.block_name(block).into(),
            length_m: target.block_length_m(block),
            links,
            labels: Default::default(),
        });
    }
    change
}

/// A layout with one stop order.
struct Network {
    layout: Layout,
    record: RestrictionRecord,
    held_block: Option<BlockId>,
    rules_version: RulesVersion,
}

impl Network {
    fn new(track: &Track, stopped_name: &str) -> Self {
        Self::from_layout(create_layout(track, 0.0), stopped_name)
    }

    fn from_layout(layout: Layout, stopped_name: &str) -> Self {
        let blocks = vec![layout.find_block(stopped_name).unwrap()];
        Self {
            layout,
            record: RestrictionRecord {
                id: RestrictionId(1),
                owner: DispatcherId(0),
                restriction: Restriction::StopBlocks { blocks },
            },
            held_block: None,
            rules_version: RulesVersion::V3,
        }
    }

    fn change_layout(&mut self, target: &Layout) -> Result<(), ChangeRefusal> {
        let change = compute_change(&self.layout, target);
        let mut records = [self.record.clone()];
        transform_restrictions(
            &mut records,
            (&self.layout, &change),
            self.held_block,
            self.rules_version,
        )?;
        [self.record] = records;
        self.layout = apply_layout_changes(&self.layout, [&change]).unwrap();
        Ok(())
    }

    fn change_track(&mut self, blocks: &[(&str, Range<u32>)]) -> Result<(), ChangeRefusal> {
        self.change_layout(&create_layout(&create_track(blocks), 0.0))
    }

    fn list_stopped_names(&self) -> Vec<&str> {
        let Restriction::StopBlocks { blocks } = &self.record.restriction else {
            unreachable!("`new` creates a stop order");
        };
        Vec::from_iter(blocks.iter().map(|&block| self.layout.block_name(block)))
    }
}

#[test]
fn a_renamed_line_keeps_its_restrictions() {
    let track = create_track(&[("A", 0..2), ("B1", 4..5), ("B2", 5..6)]);
    let renamed = [("A", 0..2), ("C1", 4..5), ("C2", 5..6)];
    let mut network = Network::new(&track, "B1");
    network.change_track(&renamed).unwrap();
    assert_eq!(network.list_stopped_names(), ["#retired-1", "C1", "C2"]);

    let mut network = Network::new(&track, "B1");
    network.rules_version = RulesVersion::V2;
    network.change_track(&renamed).unwrap();
    assert_eq!(network.list_stopped_names(), ["#retired-1"]);
}

#[test]
fn a_change_that_moves_too_many_overlapping_links_is_refused() {
    // A line that runs back and forth between two positions.
    let create_overlapping_layout = |block_count: u32, end_m: f64| {
        let mut builder = LayoutBuilder::default();
        let boundaries = Vec::from_iter((0..=block_count).map(|index| {
            let x_m = f64::from(index % 2) * end_m;
            builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap()
        }));
        for (index, ends) in boundaries.windows(2).enumerate() {
            let links = [(ends[0], ends[1])];
            builder
                .add_block(&format!("B{index}"), 100, &links)
                .unwrap();
        }
        builder.build().unwrap()
    };
    // The checks compare 3 x `block_count`^2 pairs.
    for (block_count, rules_version, expected) in [
        (800, RulesVersion::V3, Ok(())),
        (
            900,
            RulesVersion::V3,
            Err(ChangeRefusal::TooManyOverlappingLinks),
        ),
        (1_100, RulesVersion::V2, Ok(())),
    ] {
        let mut network = Network::from_layout(create_overlapping_layout(block_count, 100.0), "B0");
        network.rules_version = rules_version;
        let target = create_overlapping_layout(block_count, 101.0);
        assert_eq!(network.change_layout(&target), expected);
    }
}

/// Each track is a row of blocks between the given positions, in metres.
fn create_tracks<const N: usize>(tracks: impl Iterator<Item = [[i32; 2]; N]>) -> Layout {
    let mut builder = LayoutBuilder::default();
    for positions in tracks {
        let numbers = positions.map(|position| {
            let [x_m, y_m] = position.map(f64::from);
            builder.add_boundary(Point { x_m, y_m }).unwrap()
        });
        for ends in numbers.windows(2) {
            let name = format!("B{}", builder.block_count());
            (builder.add_block(&name, 100, &[(ends[0], ends[1])])).unwrap();
        }
    }
    builder.build().unwrap()
}

/// Changes `layout` to `target` under `restriction_count` stop orders of `blocks`.
fn change_restricted_layout(
    [layout, target]: &[Layout; 2],
    blocks: &[BlockId],
    restriction_count: u32,
    rules_version: RulesVersion,
) -> Result<(), ChangeRefusal> {
    let mut records = Vec::from_iter((0..restriction_count).map(|index| RestrictionRecord {
        id: RestrictionId(index),
        owner: DispatcherId(0),
        restriction: Restriction::StopBlocks {
            blocks: blocks.to_vec(),
        },
    }));
    let change = compute_change(layout, target);
    transform_restrictions(&mut records, (layout, &change), None, rules_version).map(drop)
}

#[test]
fn a_change_that_reroutes_too_many_pairs_for_its_restrictions_is_refused() {
    // The bounding boxes of all these diagonal tracks overlap.
    let layouts = [0, 1].map(|shift_m| {
        create_tracks((0..100).map(|it| {
            [
                [0, 5 * it],
                [900, 900 + 5 * it + shift_m],
                [1_800, 1_800 + 5 * it],
            ]
        }))
    });
    let blocks = Vec::from_iter(layouts[0].blocks());
    for (count, expected) in [
        (20, Ok(())),
        (200, Err(ChangeRefusal::TooManyInheritedBlocks)),
    ] {
        let result = change_restricted_layout(&layouts, &blocks, count, RulesVersion::V3);
        assert_eq!(result, expected, "restriction_count={count}");
    }
}

/// Returns a line of one block, and the same line of `block_count` blocks.
fn create_split_line(block_count: u32) -> [Layout; 2] {
    let parts = (0..block_count).map(|index| (format!("B{index}"), index..index + 1));
    [create_track(&[("B0", 0..block_count)]), parts.collect()].map(|it| create_layout(&it, 0.0))
}

#[test]
fn a_change_that_extends_too_many_restrictions_is_refused() {
    let layouts = create_split_line(4_097);
    let refusal = Err(ChangeRefusal::TooManyInheritedBlocks);
    for (count, expected) in [(256, Ok(())), (257, refusal)] {
        let result = change_restricted_layout(&layouts, &[BlockId(0)], count, RulesVersion::V3);
        assert_eq!(result, expected, "restriction_count={count}");
    }
    let layouts = create_split_line(4_000);
    let result = change_restricted_layout(&layouts, &[BlockId(0)], 300, RulesVersion::V2);
    assert_eq!(result, Ok(()));
}

#[test]
fn a_change_that_replaces_too_many_blocks_of_large_restrictions_is_refused() {
    // Divides the 2,049 sections between two blocks that stay.
    let create_line = |prefix: &str, section_count: u32| {
        let mut track = create_track(&[("West", 0..1), ("East", 2_050..2_051)]);
        let starts = (1..2_050).step_by(section_count as usize);
        track.extend(starts.map(|it| (format!("{prefix}{it}"), it..it + section_count)));
        create_layout(&track, 0.0)
    };
    let refusal = Err(ChangeRefusal::TooManyInheritedBlocks);
    for (section_count, max_count) in [(1, 256), (2_049, 512)] {
        let layouts = [create_line("A", 1), create_line("B", section_count)];
        let blocks = Vec::from_iter(layouts[0].blocks());
        for (count, expected) in [(max_count, &Ok(())), (max_count + 1, &refusal)] {
            let result = change_restricted_layout(&layouts, &blocks, count, RulesVersion::V3);
            assert_eq!(&result, expected, "restriction_count={count}");
        }
    }
}

#[test]
fn a_change_whose_searches_visit_too_many_branches_is_refused() {
    // Short links become the sides of nested corners around their old positions. No side overlaps
    // those positions, but the bounds of any two perpendicular sides do.
    let create_links = |is_short: bool| {
        create_tracks((0..10_000).map(move |index| {
            let offset_m = 2 * (index / 2);
            let mut track = match is_short {
                true => [[20_000 + offset_m, 50_000], [20_001 + offset_m, 50_000]],
                false => [[offset_m, offset_m], [100_000, offset_m]],
            };
            track
                .iter_mut()
                .for_each(|it| it.rotate_left(index as usize % 2));
            track
        }))
    };
    let layouts = [true, false].map(create_links);
    let result = change_restricted_layout(&layouts, &[], 0, RulesVersion::V3);
    assert_eq!(result, Err(ChangeRefusal::TooManyOverlappingLinks));
}

#[test]
fn no_block_is_added_while_removed_track_is_restricted() {
    let blocks = [("A", 0..1), ("B", 1..2), ("C", 2..3)];
    let mut network = Network::new(&create_track(&blocks), "B");
    network.change_track(&[("A", 0..1), ("C", 2..3)]).unwrap();
    let (id, block) = (RestrictionId(1), BlockId(1));
    let refusal = ChangeRefusal::RemovedTrackRestricted { id, block };
    assert_eq!(network.change_track(&blocks), Err(refusal));
    assert_eq!(network.change_track(&[("A", 0..1)]), Ok(()));
}

#[test]
fn track_that_a_longer_diversion_replaces_stays_restricted() {
    let blocks = [("A", 0..1), ("B", 1..2), ("C", 2..3)];
    let mut network = Network::new(&create_track(&blocks), "B");
    let renamed = create_track(&[("A", 0..1), ("D", 1..2), ("C", 2..3)]);
    let mut change = compute_change(&network.layout, &create_layout(&renamed, 0.0));
    change.added_blocks[0].length_m += 50;
    let diverted = apply_layout_changes(&network.layout, [&change]).unwrap();
    network.change_layout(&diverted).unwrap();
    assert_eq!(network.list_stopped_names(), ["#retired-1", "D"]);
    let (id, block) = (RestrictionId(1), BlockId(1));
    let refusal = ChangeRefusal::RemovedTrackRestricted { id, block };
    assert_eq!(network.change_track(&blocks), Err(refusal));
}

/// Each block has a name, a length in metres and the names of its boundaries.
fn create_network(blocks: &[(&str, u32, &[[&str; 2]])]) -> Layout {
    let (mut builder, mut numbers) = (LayoutBuilder::default(), BTreeMap::new());
    for (name, length_m, links) in blocks {
        // A name is `X,Y`, and a further field distinguishes boundaries at one position.
        let mut get_number = |name: &str| {
            let mut values = name.split(',').map(|it| it.parse().unwrap());
            let [x_m, y_m] = [(); 2].map(|()| values.next().unwrap());
            *(numbers.entry(name.to_owned()))
                .or_insert_with(|| builder.add_boundary(Point { x_m, y_m }).unwrap())
        };
        let links = Vec::from_iter((links.iter()).map(|it| (get_number(it[0]), get_number(it[1]))));
        builder.add_block(name, *length_m, &links).unwrap();
    }
    builder.build().unwrap()
}

#[test]
fn track_that_a_diversion_of_equal_length_replaces_stays_restricted() {
    let (id, block) = (RestrictionId(1), BlockId(1));
    let removed = ChangeRefusal::RemovedTrackRestricted { id, block };
    let duplicate = ChangeRefusal::DuplicateTrack { block: BlockId(3) };
    let curved: &[(_, _, &[_])] = &[
        ("D1", 50, &[["100,0", "150,20"]]),
        ("D2", 50, &[["150,20", "200,0"]]),
    ];
    // As far as a layout tells, this only renames the block.
    let straight: &[(_, _, &[_])] = &[("D", 100, &[["100,0", "200,0"]])];
    for (diversion, expected) in [(curved, removed), (straight, duplicate)] {
        let track = create_track(&[("A", 0..1), ("B", 1..2), ("C", 2..3)]);
        let mut network = Network::new(&track, "B");
        let plain: &[(_, _, &[_])] = &[
            ("A", 100, &[["0,0", "100,0"]]),
            ("C", 100, &[["200,0", "300,0"]]),
        ];
        let switches: &[(_, _, &[_])] = &[
            ("A", 100, &[["0,0", "100,0"], ["0,0", "100,0,1"]]),
            ("C", 100, &[["200,0", "300,0"], ["200,0,1", "300,0"]]),
            ("X", 100, &[["100,0,1", "200,0,1"]]),
        ];
        let [diverted, restored] =
            [plain, switches].map(|blocks| create_network(&[blocks, diversion].concat()));
        network.change_layout(&diverted).unwrap();
        assert_eq!(network.change_layout(&restored), Err(expected));
        network.record.restriction = Restriction::StopAll;
        if expected == duplicate {
            network.held_block = network.layout.find_block("D");
            assert_eq!(network.change_layout(&restored), Err(duplicate));
            network.held_block = None;
        }
        // Track without a restriction and a holder may be drawn twice.
        assert_eq!(network.change_layout(&restored), Ok(()));
    }
}

#[test]
fn track_that_passes_between_a_rerouted_line_and_a_branch_keeps_its_restrictions() {
    let kept: &[(_, _, &[_])] = &[
        ("A", 400, &[["-400,0", "0,0"]]),
        ("C", 400, &[["400,0", "800,0"]]),
        ("S", 400, &[["-800,400", "-400,400"]]),
    ];
    let detour: &[(_, _, &[_])] = &[
        ("P1", 400, &[["0,0", "0,400"]]),
        ("P2", 400, &[["0,400", "400,400"]]),
        ("P3", 400, &[["400,400", "400,0"]]),
    ];
    let branch: &[(_, _, &[_])] = &[
        ("N", 400, &[["0,0", "400,0"]]),
        ("L", 400, &[["-400,400", "0,400,1"]]),
        ("X", 400, &[["0,400,1", "400,400,1"]]),
    ];
    for (before, after, names) in [(detour, branch, ["P2", "X"]), (branch, detour, ["X", "P2"])] {
        let [before, after] =
            [before, after].map(|blocks| create_network(&[kept, blocks].concat()));
        let mut network = Network::from_layout(before, names[0]);
        network.change_layout(&after).unwrap();
        let stopped_names = network.list_stopped_names();
        assert!(stopped_names.contains(&names[1]), "{stopped_names:?}");
    }
}

#[test]
fn a_part_of_a_block_that_passes_to_or_from_a_branch_keeps_its_restrictions() {
    let kept: &[(_, _, &[_])] = &[
        ("A", 400, &[["-400,0", "0,0"]]),
        ("C", 400, &[["2000,0", "2400,0"]]),
        ("S", 400, &[["-600,-100", "-200,-100"]]),
    ];
    let straight: &[(_, _, &[_])] = &[("P", 2000, &[["0,0", "2000,0"]])];
    let diverted: &[(_, _, &[_])] = &[
        ("P1", 100, &[["0,0", "100,0"]]),
        ("D1", 360, &[["100,0", "400,200"]]),
        ("D2", 360, &[["400,200", "700,0"]]),
        ("P2", 1300, &[["700,0", "2000,0"]]),
        ("Q", 412, &[["-200,-100", "200,0"]]),
        ("X", 400, &[["200,0", "600,0"]]),
    ];
    for (before, after, names) in [
        (straight, diverted, ["P", "X"]),
        (diverted, straight, ["X", "P"]),
    ] {
        let [before, after] =
            [before, after].map(|blocks| create_network(&[kept, blocks].concat()));
        let mut network = Network::from_layout(before, names[0]);
        network.change_layout(&after).unwrap();
        let stopped_names = network.list_stopped_names();
        assert!(stopped_names.contains(&names[1]), "{stopped_names:?}");
    }
}

#[test]
fn a_replaced_block_leaves_the_restriction_and_does_not_restrict_its_neighbor() {
    let mut network = Network::new(&create_track(&[("A", 0..1), ("B", 1..3), ("C", 3..4)]), "B");
    (network.change_track(&[("A", 0..1), ("B1", 1..2), ("B2", 2..3), ("C", 3..4)])).unwrap();
    (network.change_track(&[("A", 0..1), ("B1", 1..2), ("B2", 2..3), ("D", 3..4)])).unwrap();
    assert_eq!(network.list_stopped_names(), ["B1", "B2"]);
}

#[test]
fn track_that_passes_between_two_line_ends_keeps_its_restrictions_and_no_other_track_gets_them() {
    let track = create_track(&[("A", 0..1), ("B", 1..3), ("C", 4..5)]);
    let mut network = Network::new(&track, "B");
    (network.change_track(&[("A", 0..1), ("D", 2..4), ("C", 4..5), ("E", 5..6)])).unwrap();
    assert_eq!(network.list_stopped_names(), ["#retired-1", "D"]);
}

#[test]
fn a_line_cannot_be_added_under_new_names_before_it_is_removed() {
    let track = create_track(&[("A", 0..1), ("B", 1..2)]);
    let add_line = |y_m| {
        let mut builder = LayoutBuilder::default();
        let mut add_boundary = |x_m, y_m| builder.add_boundary(Point { x_m, y_m }).unwrap();
        let old = [0.0, 100.0, 200.0].map(|x_m| add_boundary(x_m, 0.0));
        let new = [0.0, 200.0].map(|x_m| add_boundary(x_m, y_m));
        builder.add_block("A", 100, &[(old[0], old[1])]).unwrap();
        builder.add_block("B", 100, &[(old[1], old[2])]).unwrap();
        builder.add_block("C", 200, &[(new[0], new[1])]).unwrap();
        builder.build().unwrap()
    };
    let mut network = Network::new(&track, "B");
    let refusal = ChangeRefusal::DuplicateTrack { block: BlockId(1) };
    assert_eq!(network.change_layout(&add_line(0.0)), Err(refusal));
    assert_eq!(network.change_layout(&add_line(4.0)), Ok(()));

    let mut network = Network::new(&track, "B");
    network.rules_version = RulesVersion::V2;
    network.change_layout(&add_line(0.0)).unwrap();
    network.change_track(&[("C", 0..2)]).unwrap();
    assert_eq!(network.list_stopped_names(), ["#retired-1"]);
}

#[test]
fn a_restriction_grows_to_its_stored_limit() {
    let create_line = |split_count| {
        let blocks = (0..MAX_RESTRICTION_BLOCK_COUNT as u32).flat_map(|index| {
            let length = if index < split_count { 1 } else { 2 };
            let starts = (2 * index..2 * index + 2).step_by(length as usize);
            starts.map(move |start| (format!("B{start}"), start..start + length))
        });
        Track::from_iter(blocks)
    };
    let refusal = Err(ChangeRefusal::RestrictionTooLarge {
        id: RestrictionId(1),
    });
    for (rules_version, split_count, expected) in [
        (RulesVersion::V3, 896, Ok(())),
        (RulesVersion::V3, 897, refusal),
        (RulesVersion::V2, 1, refusal),
    ] {
        let mut network = Network::new(&create_line(0), "B0");
        let blocks = network.layout.blocks().collect();
        network.record.restriction = Restriction::StopBlocks { blocks };
        network.rules_version = rules_version;
        let target = create_layout(&create_line(split_count), 0.0);
        assert_eq!(network.change_layout(&target), expected);
    }
}

/// Keeps a random share of the blocks of `track`, and divides or omits the other sections at random.
/// Names are reused for other sections.
fn draw_track(track: &Track, random: &mut ChaCha8Rng) -> Track {
    let mut track = track.clone();
    let kept_share = [0.0, 0.5, 0.9][random.random_range(0..3)];
    track.retain(|_, _| random.random_bool(kept_share));
    let mut names = Vec::from_iter((0..2 * SECTION_COUNT).map(|index| format!("B{index}")));
    names.retain(|name| !track.contains_key(name));
    names.shuffle(random);
    let mut start = 0;
    while start < SECTION_COUNT {
        let is_free = |index: &u32| !track.values().any(|it| it.contains(index));
        let free_count = (start..SECTION_COUNT).take_while(is_free).count() as u32;
        let end = start + random.random_range(1..=3).min(free_count.max(1));
        if free_count > 0 && (track.is_empty() || random.random_bool(0.8)) {
            track.insert(names.pop().unwrap(), start..end);
        }
        start = end;
    }
    track
}

#[test]
fn no_sequence_of_changes_takes_a_restriction_from_its_track() {
    let mut checked_count = 0;
    for seed in 0..3_000 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut track, mut y_m) = (draw_track(&Track::new(), &mut random), 0.0);
        let index = random.random_range(0..track.len());
        let (name, stopped) = track.clone().into_iter().nth(index).unwrap();
        let mut network = Network::new(&track, &name);
        for _ in 0..6 {
            let target = draw_track(&track, &mut random);
            let target_y_m = y_m + f64::from(random.random_bool(0.1));
            let target_layout = create_layout(&target, target_y_m);
            if network.change_layout(&target_layout).is_err() {
                continue;
            }
            (track, y_m) = (target, target_y_m);
            let stopped_names = network.list_stopped_names();
            for (name, sections) in &track {
                if sections.start < stopped.end && stopped.start < sections.end {
                    assert!(
                        stopped_names.contains(&name.as_str()),
                        "seed={seed} name={name}"
                    );
                    checked_count += 1;
                }
            }
        }
    }
    assert!(checked_count > 5_000, "checked_count={checked_count}");
}
