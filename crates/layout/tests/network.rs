//! Partitions, and the networks that they form.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde_json::{Value, json};
use vumara_layout::{
    Area, AreaBlocks, AreaId, Assignment, BlockId, GeneratorConfig, Layout, LayoutChange, Network,
    NetworkSegment, Partition, SegmentId, generate_layout, generate_through_layout,
};

fn create_config(sensor_count: u32) -> GeneratorConfig {
    GeneratorConfig {
        train_count: 0,
        sensor_count,
        ..GeneratorConfig::default()
    }
}

fn assign_lists(layout: &Layout, lists: &[(&str, &[&str])]) -> Result<Assignment, String> {
    let areas = Vec::from_iter(lists.iter().map(|(name, blocks)| AreaBlocks {
        name: name.to_string(),
        blocks: blocks.iter().map(ToString::to_string).collect(),
    }));
    Assignment::from_lists(layout, &areas).map_err(|error| error.to_string())
}

fn partition_by_weights(layout: &Layout, weights: &[u32]) -> Partition {
    (layout.partition(&Assignment::from_weights(layout, weights).unwrap())).unwrap()
}

fn list_block_counts(network: &Network) -> Vec<u32> {
    Vec::from_iter(network.areas().iter().map(|it| it.layout.block_count()))
}

fn create_segment(area: u32, segment: u32) -> NetworkSegment {
    (AreaId(area), SegmentId(segment)).into()
}

/// B0, B1 and B4 are in `outer`, and B2 and B3 in `inner`.
fn create_returning_line() -> Network {
    let layout = Layout::straight_line(5);
    let assignment = assign_lists(&layout, &[("outer", &["*"]), ("inner", &["B2", "B3"])]);
    layout.partition(&assignment.unwrap()).unwrap().network
}

/// An area on the x axis. A border is its boundary's `x_m`, its name and the neighbour's number.
fn create_area(number: u8, blocks: &[(&str, i32, i32)], borders: &[(i32, &str, u8)]) -> Area {
    let positions = BTreeSet::from_iter(blocks.iter().flat_map(|it| [it.1, it.2]));
    let boundaries = Value::from_iter(positions.into_iter().map(|x_m| {
        let mut boundary = json!({"name": x_m.to_string(), "x_m": x_m, "y_m": 0});
        if let Some((_, name, other)) = borders.iter().find(|it| it.0 == x_m) {
            boundary["border"] = json!({"name": name, "cluster_id": hex::encode([*other; 16])});
        }
        boundary
    }));
    let blocks = Value::from_iter(blocks.iter().map(|(name, from, to)| {
        json!({"name": name, "length_m": to - from, "links": [[from.to_string(), to.to_string()]]})
    }));
    let file = json!({"format": "vumara-layout", "version": 4, "boundaries": boundaries, "blocks": blocks});
    Area {
        name: format!("a{number}"),
        cluster_id: [number; 16],
        layout: Arc::new(Layout::from_bytes(file.to_string().as_bytes()).unwrap()),
    }
}

/// Asserts that the areas, and their merge, have the blocks, connections and routes of `layout`.
fn assert_track_is_kept(layout: &Layout, partition: &Partition) {
    let network = &partition.network;
    network.check().unwrap();
    let merged = network.merge(&partition.crossing_routes).unwrap();
    let whole = merged.layout();
    assert_eq!(
        (whole.block_count(), whole.origin()),
        (layout.block_count(), layout.origin())
    );
    let mut segments = Vec::new();
    for block in layout.blocks() {
        let found = network.find_block(layout.block_name(block)).unwrap();
        let copy = merged.to_merged_block(found);
        assert_eq!(merged.to_network_block(copy), found);
        let describe_block = |layout: &Layout, block| {
            let polylines = Vec::from_iter(
                layout
                    .block_segments(block)
                    .map(|it| layout.segment_polyline(it)),
            );
            let station = layout.block_station(block).map(String::from);
            (
                layout.block_length_m(block),
                layout.is_platform(block),
                station,
                layout.block_details(block),
                polylines,
            )
        };
        assert_eq!(describe_block(whole, copy), describe_block(layout, block));
        segments.extend(whole.block_segments(copy));
    }
    for (segment, &copy) in layout.segments().zip(&segments) {
        let expected = Vec::from_iter(layout.successors(segment).map(|it| segments[it.index()]));
        assert_eq!(Vec::from_iter(whole.successors(copy)), expected);
        let successors = network.successors(merged.to_network_segment(copy));
        assert_eq!(
            Vec::from_iter(successors.map(|it| merged.to_merged_segment(it))),
            expected
        );
    }
    let expected = (layout.routes().iter()).map(|route| {
        (
            &route.name,
            Vec::from_iter(route.segments.iter().map(|it| segments[it.index()])),
        )
    });
    let routes = (whole.routes().iter()).map(|route| (&route.name, route.segments.clone()));
    assert_eq!(BTreeSet::from_iter(routes), BTreeSet::from_iter(expected));
}

#[test]
fn partition_and_merge_keep_the_track_and_crossing_routes() {
    let layout = generate_through_layout(&create_config(1500)).unwrap();
    let partition = partition_by_weights(&layout, &[1; 5]);
    assert!(!partition.crossing_routes.is_empty());
    assert_track_is_kept(&layout, &partition);
}

#[test]
fn partition_keeps_curves_switches_speeds_and_the_origin() {
    let boundaries = [
        ("a", 0, 0),
        ("b", 400, 0),
        ("c", 460, 0),
        ("d", 460, 12),
        ("e", 900, 12),
    ]
    .map(|(name, x_m, y_m)| json!({"name": name, "x_m": x_m, "y_m": y_m, "nominal": name == "e"}));
    let file = json!({
        "format": "vumara-layout", "version": 4, "origin": {"longitude": 7, "latitude": 51},
        "boundaries": boundaries,
        "blocks": [
            {"name": "West", "length_m": 400, "platform": true, "station": "Weston", "links": [["a", "b"]]},
            {"name": "Junction", "length_m": 62, "links": [["b", "c"], ["d", "b"]],
             "switches": [{"name": "S1", "positions": ["normal", "reverse"]}],
             "link_details": [
                {"switch_positions": [{"switch": "S1", "position": "normal"}]},
                {"switch_positions": [{"switch": "S1", "position": "reverse"}], "line_speeds_kmh": [40, 60], "curve": [[430, 3]]}]},
            {"name": "Branch", "length_m": 440, "links": [["e", "d"]]}]
    });
    let layout = Layout::from_bytes(file.to_string().as_bytes()).unwrap();
    let partition = partition_by_weights(&layout, &[1; 3]);
    assert_track_is_kept(&layout, &partition);
    let merged = partition.network.merge(&[]).unwrap();
    let whole = merged.layout();
    let mut segments = whole.block_segments(whole.find_block("Branch").unwrap());
    assert!(whole.is_nominal(whole.segment_entry(segments.next().unwrap())));
}

#[test]
fn weighted_areas_are_balanced_connected_and_reproducible() {
    let layout = generate_through_layout(&create_config(60_000)).unwrap();
    let weights = [10, 40, 20, 30];
    let assignment = Assignment::from_weights(&layout, &weights).unwrap();
    assert!(assignment == Assignment::from_weights(&layout, &weights).unwrap());
    let network = layout.partition(&assignment).unwrap().network;
    for (area, weight) in network.areas().iter().zip(weights) {
        let summary = area.layout.summarize();
        assert!(
            summary.block_count.abs_diff(600 * weight) <= 60 * weight,
            "{summary:?}"
        );
        assert_eq!(summary.component_count, 1);
    }
    let single_track_count = network.list_single_track_borders().unwrap().len();
    assert!(
        (10..=45).contains(&network.borders().len()),
        "{}",
        network.borders().len()
    );
    assert!((1..network.borders().len() / 2).contains(&single_track_count));
}

#[test]
fn every_area_gets_a_block_with_any_weights() {
    for block_count in 1..12 {
        let layout = Layout::straight_line(block_count);
        for area_count in 1..=block_count as usize {
            for first_weight in [1, u32::MAX] {
                let mut weights = vec![1; area_count];
                weights[0] = first_weight;
                assert_track_is_kept(&layout, &partition_by_weights(&layout, &weights));
            }
        }
    }
    let error = Assignment::from_weights(&Layout::straight_line(2), &[1; 3]).unwrap_err();
    assert_eq!(
        error.to_string(),
        "area_count=3: must be at most block_count=2"
    );
}

#[test]
fn separate_components_need_no_border() {
    let layout = Layout::from_links(&[&[(0, 1)], &[(3, 4)], &[(1, 2)], &[(4, 5)]]).unwrap();
    let network = partition_by_weights(&layout, &[1, 1]).network;
    assert_eq!(
        (list_block_counts(&network), network.borders().len()),
        (vec![2, 2], 0)
    );
}

#[test]
fn borders_avoid_single_track_and_junctions() {
    // 5 blocks of single track lie in the middle of a double track. Its tracks use the even and the
    // odd boundaries.
    let mut blocks: Vec<Vec<(u32, u32)>> = (0..400).map(|it| vec![(it, it + 2)]).collect();
    blocks.push(vec![(400, 402), (401, 402)]);
    blocks.extend((402..407).map(|it| vec![(it, it + 1)]));
    blocks.push(vec![(407, 408), (407, 409)]);
    blocks.extend((408..808).map(|it| vec![(it, it + 2)]));
    let layout = Layout::from_links(&Vec::from_iter(blocks.iter().map(Vec::as_slice))).unwrap();
    let network = partition_by_weights(&layout, &[1, 1]).network;
    assert_eq!(network.borders().len(), 2);
    for (area, entry) in network.borders().iter().flat_map(|it| it.entries) {
        let layout = network.area_layout(area);
        assert_eq!(
            layout
                .block_links(layout.entered_block(entry).unwrap())
                .len(),
            1
        );
    }
    let assignment = assign_lists(&layout, &[("a", &["*"]), ("b", &["B403"])]).unwrap();
    let network = layout.partition(&assignment).unwrap().network;
    assert_eq!(network.list_single_track_borders().unwrap().len(), 2);
}

#[test]
fn assignment_prefers_names_and_longer_prefixes() {
    let layout = Layout::straight_line(25);
    let lists: [(&str, &[&str]); 3] = [
        ("a", &["B1*", " B20 "]),
        ("b", &["*", "B11"]),
        ("Köln", &["B2*"]),
    ];
    let network = (layout.partition(&assign_lists(&layout, &lists).unwrap()))
        .unwrap()
        .network;
    assert_eq!(list_block_counts(&network), [11, 9, 5]);
}

#[test]
fn invalid_assignments_are_refused_with_names() {
    let layout = Layout::straight_line(3);
    let cases: [(&str, &[&str], &str); 6] = [
        (
            "b",
            &["B1"],
            r#"unassigned_block_count=1: no area has ["B2"]"#,
        ),
        (
            "b",
            &["*", "B0"],
            r#"blocks[1]="B0": is in areas "a" and "b""#,
        ),
        ("b", &["*", "C*"], r#"blocks[1]="C*": matches no block"#),
        ("b", &["*", "b1"], r#"blocks[1]="b1": matches no block"#),
        ("A", &["*"], r#"areas[1].name="A": is listed twice"#),
        ("../b", &["*"], r#"areas[1].name="../b": must have"#),
    ];
    for (name, blocks, expected) in cases {
        let message = assign_lists(&layout, &[("a", &["B0"]), (name, blocks)]).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
    let message = assign_lists(&layout, &[("a", &["B*"]), ("b", &["*"])]).unwrap_err();
    assert_eq!(message, r#"areas[1].name="b": has no block"#);
}

#[test]
fn path_that_returns_to_an_area_has_two_runs_there() {
    let network = create_returning_line();
    let path = [(0, 0), (0, 2), (1, 0), (1, 2), (0, 4)].map(|it| create_segment(it.0, it.1));
    let runs = network.split_path(&path).unwrap();
    let runs = Vec::from_iter(
        runs.iter()
            .map(|it| (it.area.0, it.start_index, it.segments.len())),
    );
    assert_eq!(runs, [(0, 0, 2), (1, 2, 2), (0, 4, 1)]);
    let reverse = Vec::from_iter(path.iter().rev().map(|&it| network.segment_reverse(it)));
    assert_eq!(
        network.split_path(&reverse).unwrap()[1].segments,
        [3, 1].map(SegmentId)
    );
    for (second, expected) in [
        ((1, 2), "does not follow"),
        ((1, 4), "no such"),
        ((2, 0), "no such"),
    ] {
        let error = network
            .split_path(&[path[1], create_segment(second.0, second.1)])
            .unwrap_err();
        assert!(
            error.field == "path[1]" && error.reason.contains(expected),
            "{error}"
        );
    }
}

#[test]
fn network_segments_survive_changes_of_the_areas() {
    let layout = generate_layout(&create_config(200)).unwrap();
    let Partition {
        mut network,
        crossing_routes,
    } = partition_by_weights(&layout, &[1, 1]);
    let count_routes = |network: &Network| {
        network
            .merge(&crossing_routes)
            .unwrap()
            .layout()
            .routes()
            .len()
    };
    assert_eq!(count_routes(&network), layout.routes().len());
    // Both areas get a block with the name `#retired-N`.
    for area in network.area_ids() {
        let own = network.area_layout(area);
        let change = LayoutChange {
            retired_blocks: [BlockId(0)].into(),
            removed_routes: (0..own.routes().len() as u32).collect(),
            borders: own.borders().map(|(number, _)| (number, None)).collect(),
            ..LayoutChange::default()
        };
        network = network.with_layout(area, Arc::new(own.apply_changes([&change]).unwrap()));
    }
    let merged = network.merge(&crossing_routes).unwrap();
    assert_eq!(merged.layout().iter_live_blocks().count(), 198);
    assert_eq!(count_routes(&network), 0);
    let segment = create_segment(1, 20);
    assert_eq!(
        merged.to_network_segment(merged.to_merged_segment(segment)),
        segment
    );
}

#[test]
fn change_retires_the_block_of_a_removed_or_altered_border_and_not_of_a_new_one() {
    let blocks = [("B0", 0, 500), ("B1", 500, 1000)];
    let [plain, first, renamed, moved] = [
        &[][..],
        &[(1000, "Rhine", 2)],
        &[(1000, "Main", 2)],
        &[(1000, "Rhine", 3)],
    ]
    .map(|borders| create_area(1, &blocks, borders).layout);
    assert!(plain.compute_change(&first).retired_blocks.is_empty());
    for target in [plain, renamed, moved] {
        let change = first.compute_change(&target);
        assert_eq!(change.retired_blocks, [BlockId(1)].into());
        let next = first.apply_changes([&change]).unwrap();
        assert!(
            next.borders()
                .map(|it| it.1)
                .eq(target.borders().map(|it| it.1))
        );
    }
}

#[test]
fn new_cluster_identifiers_keep_the_borders_paired() {
    let network = create_returning_line();
    let old_digest = network.area_layout(AreaId(0)).digest();
    let renamed = network.with_cluster_ids(&[[7; 16], [8; 16]]).unwrap();
    assert_eq!(renamed.borders(), network.borders());
    assert_ne!(renamed.area_layout(AreaId(0)).digest(), old_digest);
    assert!(network.with_cluster_ids(&[[7; 16]; 2]).is_err());
}

#[test]
fn defects_are_refused_with_their_names() {
    let west = create_area(
        1,
        &[("W1", 0, 500), ("W2", 500, 1000)],
        &[(1000, "Rhine", 2)],
    );
    let east_blocks = [("E1", 1000, 1500)];
    let cases = [
        (create_area(2, &east_blocks, &[(1000, "Rhine", 1)]), None),
        (
            create_area(2, &east_blocks, &[]),
            Some(r#"border "Rhine" of area "a1" does not pair up: area "a2" has no"#),
        ),
        (
            create_area(2, &east_blocks, &[(1000, "Main", 1)]),
            Some(r#"border "Main" of area "a2" does not"#),
        ),
        (
            create_area(2, &east_blocks, &[(1000, "Rhine", 3)]),
            Some("no area has cluster_id=0303"),
        ),
        (
            create_area(2, &east_blocks, &[(1000, "Rhine", 2)]),
            Some("the area's own cluster_id"),
        ),
        (
            create_area(2, &[("W1", 1000, 1500)], &[(1000, "Rhine", 1)]),
            Some(r#"block "W1" is in areas "a1" and "a2""#),
        ),
        (
            create_area(2, &[("E1", 800, 1500)], &[(800, "Rhine", 1)]),
            Some(r#"border "Rhine" has positions that are distance_m=200.0 apart"#),
        ),
        (
            create_area(
                2,
                &[east_blocks[0], ("Copy", 300, 700)],
                &[(1000, "Rhine", 1)],
            ),
            Some(r#"block "Copy" of area "a2" lies on ["W1", "W2"] of area "a1""#),
        ),
        (
            create_area(
                2,
                &[east_blocks[0], ("Spur", -400, 10)],
                &[(1000, "Rhine", 1)],
            ),
            Some(r#"block "Spur" of area "a2" lies on ["W1"] of area "a1""#),
        ),
    ];
    for (east, expected) in cases {
        let network = Network::new(vec![west.clone(), east]).unwrap();
        let message = network.check().err().map(|error| error.to_string());
        match (&message, expected) {
            (Some(message), Some(expected)) => assert!(message.contains(expected), "{message}"),
            _ => assert_eq!(message.as_deref(), expected),
        }
        let is_joined = network.successors(create_segment(0, 2)).next().is_some();
        assert_eq!(
            is_joined,
            !message.is_some_and(|it| it.contains("does not pair up"))
        );
    }
}

/// Checks a straight block of 1,000 m against one of another area, between `points`.
fn check_against_straight_block(points: [[f64; 2]; 2]) -> bool {
    let boundaries = Value::from_iter(
        (points.iter().enumerate())
            .map(|(index, [x_m, y_m])| json!({"name": index.to_string(), "x_m": x_m, "y_m": y_m})),
    );
    let blocks = json!([{"name": "E", "length_m": 200, "links": [["0", "1"]]}]);
    let file = json!({"format": "vumara-layout", "version": 4, "boundaries": boundaries, "blocks": blocks});
    let east = Area {
        layout: Arc::new(Layout::from_bytes(file.to_string().as_bytes()).unwrap()),
        ..create_area(2, &[("E", 0, 1)], &[])
    };
    let areas = vec![create_area(1, &[("W", 0, 1000)], &[]), east];
    Network::new(areas).unwrap().check().is_ok()
}

#[test]
fn shallow_flyover_is_no_shared_track_but_an_imprecise_copy_is() {
    assert!(check_against_straight_block([[982.0, -0.9], [1100.0, 5.0]]));
    assert!(!check_against_straight_block([
        [920.0, -0.8],
        [1100.0, 2.8]
    ]));
}

#[test]
fn lines_that_continue_beyond_a_shared_stretch_count_only_in_imports() {
    for (origin, expected) in [
        (Value::Null, true),
        (json!({"longitude": 7, "latitude": 51}), false),
    ] {
        let create_line = |number: u8, points: [[i32; 2]; 4]| {
            let boundaries = Value::from_iter((0..).zip(points).map(
                |(index, [x_m, y_m])| json!({"name": format!("{index}"), "x_m": x_m, "y_m": y_m}),
            ));
            let blocks = Value::from_iter((0..3).map(|it| {
                let link = [it, it + 1].map(|it| it.to_string());
                json!({"name": format!("{number}-{it}"), "length_m": 500, "links": [link]})
            }));
            let file = json!({"format": "vumara-layout", "version": 4, "origin": origin, "boundaries": boundaries, "blocks": blocks});
            Area {
                layout: Arc::new(Layout::from_bytes(file.to_string().as_bytes()).unwrap()),
                ..create_area(number, &[("B", 0, 1)], &[])
            }
        };
        let areas = vec![
            create_line(1, [[0, 400], [0, 0], [400, 0], [400, 400]]),
            create_line(2, [[200, -400], [200, 0], [600, 0], [600, -400]]),
        ];
        assert_eq!(Network::new(areas).unwrap().check().is_ok(), expected);
    }
}

#[test]
fn through_lines_give_paths_across_three_areas_without_reversing() {
    for sensor_count in (1400..6000).step_by(97) {
        let layout = generate_through_layout(&create_config(sensor_count)).unwrap();
        assert_eq!(
            (layout.block_count(), layout.summarize().component_count),
            (sensor_count, 1)
        );
    }
    let layout = generate_through_layout(&create_config(20_000)).unwrap();
    let network = partition_by_weights(&layout, &[1; 6]).network;
    let count_reached_areas = |(area, entry)| {
        let segments = network.area_layout(area).entered_segments(entry);
        let mut stack = Vec::from_iter(segments.map(|it| NetworkSegment::from((area, it))));
        let mut reached = BTreeSet::new();
        while let Some(segment) = stack.pop() {
            stack.extend(network.successors(segment).filter(|&it| reached.insert(it)));
        }
        BTreeSet::from_iter(reached.iter().map(|it| it.area)).len()
    };
    let entries = network.borders().iter().flat_map(|it| it.entries);
    assert!(entries.map(count_reached_areas).max() >= Some(3));
}
