use std::collections::BTreeSet;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_layout::Layout;

use super::reader::{Map, Node, NodeKind};
use super::topology::build_network;
use crate::blocks::derive_layout;
use crate::network::Coordinate;
use crate::{Import, ImportOptions, SourceFormat};

/// Node `i` has id `i` and a position in units of 111 m.
fn import_map(nodes: &[(f64, f64, NodeKind)], ways: &[&[i64]]) -> Import {
    let create_node = |&(x, y, kind): &(f64, f64, NodeKind)| Node {
        coordinate: Coordinate {
            longitude: x / 1000.0,
            latitude: y / 1000.0,
        },
        kind,
        ..Node::default()
    };
    let map = Map {
        ways: (0..).zip(ways.iter().map(|way| way.to_vec())).collect(),
        way_tags: (0..).zip(ways.iter().map(|_| Default::default())).collect(),
        nodes: (0..).zip(nodes.iter().map(create_node)).collect(),
        has_node_tags: true,
    };
    let options = ImportOptions::default();
    derive_layout(
        build_network(&map, &options, u64::MAX).unwrap(),
        SourceFormat::OpenStreetMap,
        &options,
    )
    .unwrap()
}

fn list_lengths_m(layout: &Layout) -> Vec<u32> {
    layout
        .blocks()
        .map(|block| layout.block_length_m(block))
        .collect()
}

const PLAIN: NodeKind = NodeKind::Plain;

#[test]
fn junction_kind_determines_its_links() {
    for (kind, expected_link_count) in [
        (PLAIN, 2),
        (NodeKind::Crossing, 2),
        // Both ways turn, so they do not show which slip exists.
        (NodeKind::SingleSlip, 2),
        (NodeKind::DoubleSlip, 4),
        (NodeKind::Switch, 4),
    ] {
        let nodes = [
            (0.0, 0.0, kind),
            (-2.0, 0.1, PLAIN),
            (2.0, -0.1, PLAIN),
            (-2.0, -0.1, PLAIN),
            (2.0, 0.1, PLAIN),
        ];
        let layout = import_map(&nodes, &[&[1, 0, 4], &[3, 0, 2]]).layout;
        let junction = layout.find_block("node/0").unwrap();
        assert_eq!(
            (layout.block_count(), layout.block_links(junction).len()),
            (5, expected_link_count)
        );
        // The links of a crossing are straight, although the ways turn at the node.
        for segment in layout
            .block_segments(junction)
            .filter(|_| expected_link_count == 2)
        {
            let centre = layout.block_position(junction);
            let [entry, exit] = [layout.segment_entry(segment), layout.segment_exit(segment)]
                .map(|id| layout.boundary_position(id));
            assert!((entry.y_m - centre.y_m) * (exit.y_m - centre.y_m) < 0.0);
        }
    }
}

#[test]
fn branches_of_a_switch_do_not_connect() {
    let nodes = [
        (0.0, 0.0, PLAIN),
        (-2.0, 0.0, PLAIN),
        (2.0, 0.0, PLAIN),
        (2.0, 0.3, PLAIN),
    ];
    let layout = import_map(&nodes, &[&[1, 0, 2], &[0, 3]]).layout;
    assert_eq!(
        layout
            .block_links(layout.find_block("node/0").unwrap())
            .len(),
        2
    );
    let without_toe = import_map(&nodes, &[&[0, 2], &[0, 3]]).layout;
    assert_eq!(without_toe.summarize().track_end_count, 4);
}

#[test]
fn detectors_follow_signals_spacing_and_buffer_stops() {
    let nodes = [
        (0.0, 0.0, PLAIN),
        (2.0, 0.0, NodeKind::Detector),
        (3.0, 0.0, NodeKind::Station),
        (9.0, 0.0, NodeKind::BufferStop),
        (10.0, 0.0, PLAIN),
    ];
    let import = import_map(&nodes, &[&[0, 1, 2], &[4, 3, 2], &[1, 2], &[4, 99]]);
    assert_eq!(list_lengths_m(&import.layout), [222, 445, 334]);
    assert_eq!(import.layout.summarize().platform_count, 1);
    assert!(
        import.warnings[0].contains("way/3"),
        "{:?}",
        import.warnings
    );
}

#[test]
fn any_map_gives_a_valid_layout() {
    let kinds = [
        PLAIN,
        PLAIN,
        PLAIN,
        NodeKind::Switch,
        NodeKind::SingleSlip,
        NodeKind::DoubleSlip,
        NodeKind::Crossing,
        NodeKind::BufferStop,
        NodeKind::Detector,
    ];
    for seed in 0..3000 {
        println!("seed={seed}");
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let scale = [0.01, 0.3, 5.0][seed as usize % 3];
        let mut create_node = |_| {
            (
                scale * f64::from(random.random_range(0..4)),
                scale * f64::from(random.random_range(0..4)),
                kinds[random.random_range(0..kinds.len())],
            )
        };
        let nodes: Vec<_> = (0..12).map(&mut create_node).collect();
        let mut ways = vec![vec![0, 1, 2, 3, 4, 0]];
        for _ in 0..random.random_range(0..5) {
            ways.push(
                (0..random.random_range(0..6))
                    .map(|_| random.random_range(0..13))
                    .collect(),
            );
        }
        let ways: Vec<&[i64]> = ways.iter().map(Vec::as_slice).collect();
        assert!(
            list_lengths_m(&import_map(&nodes, &ways).layout)
                .iter()
                .all(|&length_m| length_m <= 500)
        );
    }
}

#[test]
fn a_second_node_at_a_switch_does_not_change_its_links() {
    let leg_lists: [[&[i64]; 3]; 3] = [
        [&[1, 4, 0], &[0, 2], &[0, 3]],
        [&[1, 0], &[0, 4, 2], &[0, 3]],
        [&[1, 0], &[0, 2], &[0, 4, 3]],
    ];
    for (cosine, sine) in [(1.0, 0.0), (0.0, 1.0), (-1.0, 0.0), (0.0, -1.0)] {
        let nodes = [(0.0, 0.0), (-3.0, 0.0), (3.0, 0.0), (3.0, 0.4), (0.0, 0.0)]
            .map(|(x, y)| (x * cosine - y * sine, x * sine + y * cosine, PLAIN));
        let expected = import_map(&nodes, &[&[1, 0], &[0, 2], &[0, 3]]).layout;
        for ways in leg_lists {
            let layout = import_map(&nodes, &ways).layout;
            assert_eq!(layout.digest(), expected.digest(), "ways={ways:?}");
        }
    }
}

#[test]
fn a_switch_that_is_mapped_as_two_nodes_at_one_position_has_its_links() {
    for (cosine, sine) in [(1.0, 0.0), (0.0, 1.0), (-1.0, 0.0), (0.0, -1.0)] {
        let positions = [(0.0, 0.0), (-3.0, 0.0), (3.0, 0.0), (3.0, 0.4), (0.0, 0.0)];
        let nodes = Vec::from_iter(
            (positions.into_iter().chain([(-3.0, -0.4)]))
                .map(|(x, y)| (x * cosine - y * sine, x * sine + y * cosine, PLAIN)),
        );
        let expected = import_map(&nodes, &[&[1, 0], &[5, 0], &[0, 2], &[0, 3]]).layout;
        let layout = import_map(&nodes, &[&[1, 0, 4], &[5, 0], &[4, 2], &[4, 3]]).layout;
        assert_eq!(layout.digest(), expected.digest());
    }
}

/// Returns the least distance between two boundaries of the block `node/0`.
fn measure_boundary_spacing_m(layout: &Layout) -> f64 {
    let segments = layout.block_segments(layout.find_block("node/0").unwrap());
    let entries = BTreeSet::from_iter(segments.map(|it| layout.segment_entry(it)));
    let points = Vec::from_iter(entries.iter().map(|&it| layout.boundary_position(it)));
    let pairs = (0..points.len()).flat_map(|second| (0..second).map(move |first| [first, second]));
    let pairs = pairs.map(|pair| pair.map(|index| points[index]));
    (pairs.map(|[a, b]| (a.x_m - b.x_m).hypot(a.y_m - b.y_m))).fold(f64::MAX, f64::min)
}

#[test]
fn boundaries_lie_6_m_beyond_the_clearance_point_of_every_junction() {
    for ratio in [7.0, 9.0, 18.5, 42.0] {
        for (kind, ways) in [
            (NodeKind::Switch, &[&[1, 0, 2][..], &[0, 3]]),
            (NodeKind::Crossing, &[&[1, 0, 2], &[4, 0, 3]]),
            (NodeKind::DoubleSlip, &[&[1, 0, 2], &[4, 0, 3]]),
        ] {
            let y = 4.0 / ratio;
            let nodes = [
                (0.0, 0.0, kind),
                (-4.0, 0.0, PLAIN),
                (4.0, 0.0, PLAIN),
                (4.0, y, PLAIN),
                (-4.0, -y, PLAIN),
            ];
            let spacing_m = measure_boundary_spacing_m(&import_map(&nodes, ways).layout);
            // Positions are rounded to 0.1 m, and detectors to the next metre along the track.
            let expected = 3.4 + 6.0 / ratio..3.7 + 7.0 / ratio;
            assert!(
                expected.contains(&spacing_m),
                "ratio={ratio}, spacing_m={spacing_m}"
            );
        }
    }
}

#[test]
fn a_crossover_is_one_block_unless_a_boundary_clears_both_tracks() {
    for (spacing_m, expected_link_count) in [(4.5, 3), (9.0, 2)] {
        let (x, y) = (9.0 * spacing_m / 111.0, spacing_m / 111.0);
        let positions = [
            (0.0, 0.0),
            (-3.0, 0.0),
            (3.0, 0.0),
            (x, y),
            (-3.0, y),
            (3.0, y),
        ];
        let import = import_map(
            &positions.map(|(x, y)| (x, y, PLAIN)),
            &[&[1, 0, 2], &[4, 3, 5], &[0, 3]],
        );
        let block = import.layout.find_block("node/0").unwrap();
        assert_eq!(import.layout.block_links(block).len(), expected_link_count);
        assert!(measure_boundary_spacing_m(&import.layout) > 3.5);
        assert!(!import.warnings.concat().contains("inside their clearance"));
    }
}

#[test]
fn a_stub_within_the_clearance_belongs_to_its_turnout() {
    let positions = [(0.0, 0.0), (-3.0, 0.0), (3.0, 0.0), (0.2, 0.02)];
    let layout = import_map(
        &positions.map(|(x, y)| (x, y, PLAIN)),
        &[&[1, 0, 2], &[0, 3]],
    )
    .layout;
    assert_eq!(layout.block_count(), 3);
}

#[test]
fn legs_that_stay_too_close_are_reported() {
    let positions = [
        (0.0, 0.0),
        (-3.0, 0.0),
        (9.0, 0.0),
        (0.3, 0.02),
        (9.0, 0.02),
    ];
    let import = import_map(
        &positions.map(|(x, y)| (x, y, PLAIN)),
        &[&[1, 0, 2], &[0, 3, 4]],
    );
    let is_expected = |it: &String| it.contains("inside their clearance") && it.contains("node/0");
    assert!(
        import.warnings.iter().any(is_expected),
        "{:?}",
        import.warnings
    );
}
