//! Layout changes keep the meaning of identifiers.

use serde_json::json;
use vumara_layout::{
    BlockDefinition, BlockId, GeneratorConfig, Layout, LayoutBuilder, LayoutChange, Point,
    RemovedTrack, Route, SegmentId, Succession, TrackComparison, generate_layout,
};

/// A line of named blocks, each from the previous block's end to its own `end_m`.
fn create_line(blocks: &[(&str, u32)], has_route: bool) -> Layout {
    let mut builder = LayoutBuilder::default();
    builder.add_boundary(Point::default()).unwrap();
    let mut start_m = 0;
    for (number, &(name, end_m)) in (0..).zip(blocks) {
        let x_m = end_m.into();
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
        (builder.add_block(name, end_m - start_m, &[(number, number + 1)])).unwrap();
        start_m = end_m;
    }
    if has_route {
        let forward = (0..blocks.len() as u32).map(|index| 2 * index);
        let backward = forward.clone().rev().map(|segment| segment + 1);
        let segments = forward.chain(backward).map(SegmentId).collect();
        let name = "shuttle".into();
        builder.add_route(Route { name, segments }).unwrap();
    }
    builder.build().unwrap()
}

fn list_names_from(layout: &Layout, first: SegmentId) -> Vec<&str> {
    std::iter::successors(Some(first), |&segment| layout.successors(segment).next())
        .map(|segment| layout.block_name(layout.segment_block(segment)))
        .collect()
}

fn propose_successions(layout: &Layout, change: &LayoutChange) -> Vec<Succession> {
    let comparison = TrackComparison::new(layout, change, &RemovedTrack::default()).unwrap();
    Vec::from_iter(comparison.successions.into_values().map(Result::unwrap))
}

#[test]
fn a_split_retires_one_block_and_keeps_the_other_identifiers() {
    let before = create_line(&[("W", 100), ("X", 300), ("Y", 400)], true);
    let blocks = [("W", 100), ("X1", 200), ("X2", 300), ("Y", 400), ("Z", 500)];
    let target = create_line(&blocks, true);
    let change = before.compute_change(&target);
    let after = before.apply_changes([&change]).unwrap();

    assert_eq!(
        list_names_from(&after, SegmentId(0)),
        ["W", "X1", "X2", "Y", "Z"]
    );
    assert_eq!(after.find_block("Y"), Some(BlockId(2)));
    assert_eq!(after.segment_block(SegmentId(4)), BlockId(2));
    assert!(after.is_retired(BlockId(1)) && after.successors(SegmentId(2)).next().is_none());
    assert_eq!(
        after.routes()[0].segments[..5],
        [0, 6, 8, 4, 10].map(SegmentId)
    );
    let expected = Succession {
        retired: BlockId(1),
        successors: vec![BlockId(3), BlockId(4)],
        is_complete: true,
    };
    assert_eq!(propose_successions(&before, &change), [expected]);
    assert_eq!(after.compute_change(&target), Default::default());
    assert_eq!(after.compute_change(&after), Default::default());
    let [mut summary, expected] = [after, target].map(|it| it.summarize());
    summary.digest.clone_from(&expected.digest);
    assert_eq!(summary, expected);
}

#[test]
fn changes_give_one_digest_together_and_in_steps() {
    let first = create_line(&[("W", 100), ("X", 300)], false);
    let change = first.compute_change(&create_line(&[("W", 100), ("X", 350)], true));
    let second = first.apply_changes([&change]).unwrap();
    assert_eq!(second.find_block("X"), Some(BlockId(2)));
    let next_change = second.compute_change(&create_line(&[("V", 100), ("X", 350)], false));
    let third = second.apply_changes([&next_change]).unwrap();
    let together = first.apply_changes([&change, &next_change]).unwrap();
    assert_eq!(third.digest(), together.digest());
    assert_eq!(
        Layout::from_bytes(&third.to_bytes()).unwrap().digest(),
        third.digest()
    );
    let error = first.apply_changes([&change, &change]).unwrap_err();
    assert_eq!(error.field, "retired_blocks");
}

#[test]
fn joining_or_separating_blocks_retires_one_of_them() {
    let joined = Layout::from_links(&[&[(0, 1)], &[(1, 2)]]).unwrap();
    let mut builder = LayoutBuilder::default();
    for x_m in [0.0, 500.0, 500.0, 1000.0] {
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
    }
    builder.add_block("B0", 500, &[(0, 1)]).unwrap();
    builder.add_block("B1", 500, &[(2, 3)]).unwrap();
    let separate = builder.build().unwrap();
    for (before, target, name_count) in [(&joined, &separate, 1), (&separate, &joined, 2)] {
        let change = before.compute_change(target);
        assert_eq!(change.retired_blocks, [BlockId(1)].into());
        let after = before.apply_changes([&change]).unwrap();
        assert_eq!(list_names_from(&after, SegmentId(0)).len(), name_count);
    }
}

#[test]
fn an_empty_change_keeps_the_digest_of_a_generated_layout() {
    let config = GeneratorConfig {
        train_count: 40,
        sensor_count: 2_000,
        ..GeneratorConfig::default()
    };
    let layout = generate_layout(&config).unwrap();
    let change = layout.compute_change(&layout);
    assert_eq!(change, Default::default());
    assert_eq!(
        layout.apply_changes([&change]).unwrap().digest(),
        layout.digest()
    );
}

#[test]
fn moving_30_000_separate_line_ends_transfers_no_track() {
    let create_lines = |end_m: f64| {
        let mut builder = LayoutBuilder::default();
        for index in 0..30_000 {
            let y_m = f64::from(index);
            let [first, second, third] =
                [0.0, 100.0, end_m].map(|x_m| builder.add_boundary(Point { x_m, y_m }).unwrap());
            (builder.add_block(&format!("A{index}"), 100, &[(first, second)])).unwrap();
            (builder.add_block(&format!("B{index}"), 100, &[(second, third)])).unwrap();
        }
        builder.build().unwrap()
    };
    let before = create_lines(200.0);
    let change = before.compute_change(&create_lines(201.0));
    let successions = propose_successions(&before, &change);
    assert_eq!(
        successions.iter().flat_map(|it| &it.successors).count(),
        30_000
    );
}

/// Building each layout would copy 2 billion blocks.
#[test]
fn a_long_history_is_followed_without_building_its_layouts() {
    let layout = Layout::straight_line(60_000);
    let replace_block = |block: BlockId| LayoutChange {
        retired_blocks: [block].into(),
        successions: vec![Succession {
            retired: block,
            successors: vec![BlockId(60_000 + block.0)],
            is_complete: block.0 >= 10,
        }],
        added_blocks: vec![BlockDefinition {
            name: format!("added-{block}"),
            length_m: layout.block_length_m(block),
            links: layout.block_links(block).collect(),
            labels: Default::default(),
        }],
        ..LayoutChange::default()
    };
    let changes = Vec::from_iter(layout.blocks().take(30_000).map(replace_block));
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        sender.send(
            RemovedTrack::new(&layout, &changes)
                .unwrap()
                .iter_blocks()
                .count(),
        )
    });
    assert_eq!(
        receiver.recv_timeout(std::time::Duration::from_secs(120)),
        Ok(10)
    );
}

/// `junction.json` has curves, line speeds, a switch and a border.
#[test]
fn details_and_borders_change_in_place_whatever_the_order_of_links() {
    let bytes = include_bytes!("data/junction.json");
    let mut document: serde_json::Value = serde_json::from_slice(bytes).unwrap();
    for block in document["blocks"].as_array_mut().unwrap() {
        let links = block["links"].as_array_mut().unwrap();
        links.reverse();
        links
            .iter_mut()
            .for_each(|link| link.as_array_mut().unwrap().reverse());
        (block.as_object_mut().unwrap())
            .retain(|key, _| key != "switches" && key != "link_details");
    }
    for boundary in document["boundaries"].as_array_mut().unwrap() {
        boundary.as_object_mut().unwrap().remove("border");
    }
    let plain = Layout::from_bytes(document.to_string().as_bytes()).unwrap();
    let target = Layout::from_bytes(bytes).unwrap();
    let change = plain.compute_change(&target);
    assert!(change.retired_blocks.is_empty() && change.added_blocks.is_empty());
    let next = plain.apply_checked_change(&change).unwrap();
    for block in target.blocks() {
        let [actual, mut expected] = [&next, &target].map(|layout| {
            Vec::from_iter(layout.block_segments(block).map(|it| {
                (
                    layout.segment_polyline(it),
                    layout.segment_line_speed_kmh(it),
                    layout.segment_switch_positions(it),
                )
            }))
        });
        expected.reverse();
        assert_eq!(actual, expected);
        assert_eq!(next.block_switches(block), target.block_switches(block));
    }
    assert!(next.borders().eq(target.borders()) && next.borders().len() > 0);
    assert_eq!(next.compute_change(&target), LayoutChange::default());
    let borders = LayoutChange {
        borders: change.borders,
        ..LayoutChange::default()
    };
    let plain = plain.apply_changes([&borders]).unwrap();
    // Only the block that loses its switch is retired, and a change cannot relabel it instead.
    let (mut removal, junction) = (
        next.compute_change(&plain),
        next.find_block("Junction").unwrap(),
    );
    assert_eq!(removal.retired_blocks, [junction].into());
    let restored = next.apply_changes([&removal]).unwrap();
    assert_eq!(restored.compute_change(&plain), LayoutChange::default());
    removal = LayoutChange {
        relabeled_blocks: removal.relabeled_blocks,
        ..LayoutChange::default()
    };
    next.apply_checked_change(&removal).unwrap();
    removal
        .relabeled_blocks
        .insert(junction, Default::default());
    assert_eq!(
        next.apply_changes([&removal]).unwrap().digest(),
        plain.digest()
    );
    let error = next.apply_checked_change(&removal).unwrap_err().to_string();
    assert!(error.contains("must keep its switches"), "{error}");
}

#[test]
fn a_switch_or_position_name_at_another_index_retires_its_block() {
    let create_layout = |names: [&str; 2], positions: [&str; 4]| {
        let bytes = include_bytes!("data/junction.json");
        let mut document: serde_json::Value = serde_json::from_slice(bytes).unwrap();
        let junction = &mut document["blocks"][1];
        let switches = names.map(|name| json!({"name": name, "positions": positions}));
        junction["switches"] = json!(switches);
        for index in 0..2 {
            let needed = names.map(|name| json!({"switch": name, "position": positions[index]}));
            junction["link_details"][index]["switch_positions"] = json!(needed);
        }
        Layout::from_bytes(document.to_string().as_bytes()).unwrap()
    };
    let layout = create_layout(["S1", "S2"], ["a", "b", "c", "d"]);
    for (names, positions, is_retired) in [
        (["S2", "S1"], ["a", "b", "c", "d"], true),
        (["S0", "S1"], ["a", "b", "c", "d"], true),
        (["S1", "S2"], ["a", "b", "d", "c"], true),
        (["S1", "S2"], ["b", "a", "c", "d"], true),
        (["Toe", "S2"], ["normal", "b", "c", "d"], false),
    ] {
        let change = layout.compute_change(&create_layout(names, positions));
        let expected = Vec::from_iter(is_retired.then_some(BlockId(1)));
        let retired = Vec::from_iter(change.retired_blocks.iter().copied());
        assert_eq!(retired, expected, "{names:?} {positions:?}");
        assert_eq!(change.relabeled_blocks.is_empty(), is_retired);
    }
}
