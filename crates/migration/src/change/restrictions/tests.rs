use super::*;
use crate::authority::{DispatcherId, RestrictionId};
use crate::geometry::BlockDefinition;
use RulesVersion::{V2, V3};
use std::time::Duration;
use vumara_layout::{LayoutBuilder, Point};

/// Returns a line of blocks of 100 m. Block `i` links the boundaries `i` and `i + 1`.
fn create_line(block_count: u32) -> Layout {
    let mut builder = LayoutBuilder::default();
    for index in 0..=block_count {
        let x_m = f64::from(100 * index);
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
    }
    for index in 0..block_count {
        builder
            .add_block(&format!("B{index}"), 100, &[(index, index + 1)])
            .unwrap();
    }
    builder.build().unwrap()
}

fn define_block(length_m: u32, link: (u32, u32)) -> BlockDefinition {
    BlockDefinition {
        name: format!("added-{}", link.0),
        length_m,
        links: vec![link],
        labels: Default::default(),
    }
}

fn create_stops(blocks: impl IntoIterator<Item = u32>) -> Vec<RestrictionRecord> {
    let create_stop = |(id, block)| RestrictionRecord {
        id: RestrictionId(id),
        owner: DispatcherId(0),
        restriction: Restriction::StopBlocks {
            blocks: vec![BlockId(block)],
        },
    };
    (0..).zip(blocks).map(create_stop).collect()
}

#[test]
fn version_3_refuses_a_new_link_on_restricted_or_held_track() {
    let layout = create_line(1);
    for (ends_dm, is_duplicate) in [
        ([[0, 0], [1_100, 0]], true),
        ([[-9_000, 0], [9_000, 0]], true),
        ([[9_000, 0], [900, 0]], true),
        ([[1_000, 0], [9_000, 0]], false),
        ([[500, -500], [500, 500]], false),
        ([[0, 40], [1_000, 40]], false),
    ] {
        let change = LayoutChange {
            added_boundaries_dm: ends_dm.into(),
            added_blocks: vec![define_block(500, (2, 3))],
            ..LayoutChange::default()
        };
        for (version, is_held) in [(V2, false), (V2, true), (V3, false), (V3, true)] {
            let mut records = create_stops((!is_held).then_some(0));
            let held_block = is_held.then_some(BlockId(0));
            let result =
                transform_restrictions(&mut records, (&layout, &change), held_block, version);
            let expected = (is_duplicate && version == V3)
                .then_some(ChangeRefusal::DuplicateTrack { block: BlockId(0) });
            assert_eq!(
                result.err(),
                expected,
                "{ends_dm:?} {version:?} is_held={is_held}"
            );
        }
    }
}

#[test]
fn version_3_refuses_a_copy_of_an_unrestricted_line() {
    let layout = create_line(2);
    for (y_dm, version, is_refused) in [(0, V3, true), (40, V3, false), (0, V2, false)] {
        let change = LayoutChange {
            added_boundaries_dm: vec![[0, y_dm], [2_000, y_dm]],
            added_blocks: vec![define_block(200, (3, 4))],
            ..LayoutChange::default()
        };
        let error = transform_restrictions(&mut [], (&layout, &change), None, version).err();
        assert_eq!(
            matches!(error, Some(ChangeRefusal::DuplicateTrack { .. })),
            is_refused
        );
        assert_eq!(error.is_some(), is_refused, "y_dm={y_dm} {version:?}");
    }
}

/// Returns the third of `records` after `change`, which must take under `timeout_s`.
fn transform_within(
    timeout_s: u64,
    mut records: Vec<RestrictionRecord>,
    layout: Layout,
    change: LayoutChange,
) -> Restriction {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        transform_restrictions(&mut records, (&layout, &change), None, V3).unwrap();
        sender.send(records.swap_remove(2).restriction)
    });
    receiver
        .recv_timeout(Duration::from_secs(timeout_s))
        .unwrap()
}

/// Comparing each restriction with each retired block would take 20 billion steps.
#[test]
fn a_restriction_is_compared_only_with_its_own_retired_blocks() {
    let change = LayoutChange {
        retired_blocks: (0..10_000).map(BlockId).collect(),
        added_blocks: vec![define_block(1_000_000, (0, 10_000))],
        ..LayoutChange::default()
    };
    let records = create_stops(std::iter::repeat_n(0, 2_000_000));
    let blocks = vec![BlockId(10_000)];
    assert_eq!(
        transform_within(60, records, create_line(10_000), change),
        Restriction::StopBlocks { blocks }
    );
}

/// Comparing each restriction with each replacement would take 18 billion steps.
#[test]
fn a_restriction_is_compared_only_with_its_own_replacements() {
    let indexes = (0..60_000).step_by(2);
    let change = LayoutChange {
        retired_blocks: indexes.clone().map(BlockId).collect(),
        added_blocks: indexes.map(|it| define_block(100, (it, it + 1))).collect(),
        ..LayoutChange::default()
    };
    let records = create_stops((0..600_000).map(|index| index % 60_000));
    let blocks = vec![BlockId(60_001)];
    assert_eq!(
        transform_within(30, records, create_line(60_000), change),
        Restriction::StopBlocks { blocks }
    );
}
