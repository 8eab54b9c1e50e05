//! A change from a new import keeps exactly the blocks that are the same track as before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use vumara_layout::{Layout, RemovedTrack, TrackComparison};
use vumara_layout_import::{ImportOptions, import_layout};

const TRACK_LENGTH_M: u32 = 1000;

/// A straight, unconnected track.
#[derive(Clone)]
struct Track {
    /// Longitude and latitude. Without them the track has no geometry.
    start: Option<[f64; 2]>,
    detectors_m: BTreeSet<u32>,
}

/// By the number in the track's name.
type Source = BTreeMap<u32, Track>;

fn create_track(start: Option<[f64; 2]>) -> Track {
    let detectors_m = (100..TRACK_LENGTH_M).step_by(100).collect();
    Track { start, detectors_m }
}

/// Equal tracks in a row, so that a shift by one block or one track maps it onto itself.
fn create_row(track_count: u32) -> Source {
    let get_start = |index: f64| Some([2.0 + 0.01 * index, 48.0 + 0.006 * index]);
    Source::from_iter((0..track_count).map(|it| (it, create_track(get_start(it.into())))))
}

fn import_source(source: &Source) -> Layout {
    let tracks = source.iter().map(|(number, track)| {
        let geometry =
            (track.start).map(|[x, y]| json!({"coordinates": [[x, y], [x + 0.01, y + 0.006]]}));
        json!({"id": format!("T{number}"), "length": TRACK_LENGTH_M, "geo": geometry})
    });
    let detectors = source.iter().flat_map(|(number, track)| {
        track.detectors_m.iter().map(move |position_m| {
            let id = format!("D{number}-{position_m}");
            json!({"id": id, "track": format!("T{number}"), "position": position_m})
        })
    });
    import_tracks(tracks.collect(), detectors.collect())
}

fn import_tracks(tracks: Value, detectors: Value) -> Layout {
    let document = json!({
        "version": "3.4.12", "switches": [], "buffer_stops": [],
        "track_sections": tracks, "detectors": detectors,
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, document.to_string()).unwrap();
    let import = import_layout(file.path(), &ImportOptions::default());
    import.unwrap().layout
}

/// Returns each block's track, with the track's start and the block's ends on it.
fn list_blocks(source: &Source) -> Vec<String> {
    let mut tracks = Vec::from_iter(source);
    tracks.sort_by_key(|it| it.0.to_string());
    let mut blocks = Vec::new();
    for (number, Track { start, detectors_m }) in tracks {
        let ends_m = Vec::from_iter([0].iter().chain(detectors_m).chain(&[TRACK_LENGTH_M]));
        blocks.extend(
            ends_m
                .windows(2)
                .map(|it| format!("T{number} {start:?} {it:?}")),
        );
    }
    blocks
}

/// Applies the import of each source after the first as a change.
#[track_caller]
fn assert_only_changed_blocks_retire(sources: &[Source], context: &str) {
    assert_changes_are_exact(import_source(&sources[0]), sources, context);
}

#[track_caller]
fn assert_changes_are_exact(mut layout: Layout, sources: &[Source], context: &str) {
    // By name in the cluster.
    let names = layout.blocks().map(|it| layout.block_name(it).to_owned());
    let mut tracks = BTreeMap::from_iter(names.zip(list_blocks(&sources[0])));
    for (step, source) in sources[1..].iter().enumerate() {
        if !layout.has_origin() {
            layout = layout
                .with_origin_of(&import_source(&sources[0]))
                .expect(context);
        }
        let target = layout.align_import(&import_source(source)).unwrap();
        let (change, blocks) = layout.compute_change_retiring(&target, &BTreeSet::new());
        let next = layout.apply_changes([&change]).unwrap();
        let names = blocks.values().map(|&it| next.block_name(it).to_owned());
        let next_tracks = BTreeMap::from_iter(names.zip(list_blocks(source)));
        for (name, track) in &tracks {
            let is_kept = !change
                .retired_blocks
                .contains(&layout.find_block(name).unwrap());
            let expected = next_tracks.iter().find(|it| it.1 == track).map(|it| it.0);
            // Without a geometry, only an equal name or a kept neighbour identifies a block.
            let expected = expected.filter(|&it| is_kept || it == name || !track.contains("None"));
            assert_eq!(is_kept.then_some(name), expected, "{context}, step={step}");
        }
        (layout, tracks) = (next, next_tracks);
    }
}

#[test]
fn a_track_that_moves_the_origin_retires_no_other() {
    for counts in [[1, 2, 2, 1], [9, 10, 10, 9], [9, 40, 3, 12]] {
        assert_only_changed_blocks_retire(&counts.map(create_row), &format!("counts={counts:?}"));
    }
}

#[test]
fn renumbered_and_moved_blocks_are_not_taken_for_another_origin() {
    type Edit = fn(&mut BTreeSet<u32>);
    let edits: [(&str, Edit); 4] = [
        ("added", |it| _ = it.insert(50)),
        ("removed", |it| _ = it.remove(&100)),
        ("added and removed", |it| {
            _ = (it.insert(50), it.remove(&900))
        }),
        ("moved", |it| *it = it.iter().map(|it| it + 10).collect()),
    ];
    for (name, edit_detectors) in edits {
        for (track_count, added_count) in [(1, 0), (1, 1), (9, 0), (9, 1)] {
            let mut edited = create_row(track_count + added_count);
            (edited.values_mut()).for_each(|track| edit_detectors(&mut track.detectors_m));
            let context = format!("{name}, track_count={track_count}, added_count={added_count}");
            assert_only_changed_blocks_retire(&[create_row(track_count), edited], &context);
        }
    }
}

#[test]
fn a_majority_of_moved_tracks_is_not_taken_for_another_origin() {
    let mut edited = create_row(9);
    for (_, track) in edited.iter_mut().filter(|(number, _)| **number != 4) {
        track.start.as_mut().unwrap()[0] += 0.001;
    }
    assert_only_changed_blocks_retire(&[create_row(9), edited], "moved tracks");
}

/// A straight track to the east, with detector `Di` at the start of section `i`.
#[derive(Clone)]
struct Line {
    sections: Range<i32>,
    /// The sections without a detector.
    omitted_detectors: Vec<i32>,
    /// Without it the track has no geometry.
    y_m: Option<f64>,
}

fn create_line(sections: Range<i32>, y_m: Option<f64>) -> Line {
    Line {
        sections,
        omitted_detectors: Vec::new(),
        y_m,
    }
}

/// The tracks are named `T0`, `T1`, and so on.
fn import_lines(lines: &[Line]) -> Layout {
    let (mut tracks, mut detectors) = (Vec::new(), Vec::new());
    for (number, line) in lines.iter().enumerate() {
        let (id, Range { start, end }) = (format!("T{number}"), line.sections.clone());
        let geometry = line.y_m.map(|y_m| {
            let get_position = |index| [f64::from(100 * index), y_m].map(|it| it / 111_195.0);
            json!({"coordinates": [get_position(start), get_position(end)]})
        });
        tracks.push(json!({"id": id, "length": 100 * (end - start), "geo": geometry}));
        let indexes = (start + 1..end).filter(|it| !line.omitted_detectors.contains(it));
        detectors.extend(indexes.map(
            |it| json!({"id": format!("{id}D{it}"), "track": id, "position": 100 * (it - start)}),
        ));
    }
    import_tracks(tracks.into(), detectors.into())
}

fn list_kept_names(layout: &Layout, target: &Layout) -> Vec<String> {
    let change = layout.compute_change(&layout.align_import(target).unwrap());
    let kept_blocks = layout
        .blocks()
        .filter(|it| !change.retired_blocks.contains(it));
    Vec::from_iter(kept_blocks.map(|block| layout.block_name(block).to_owned()))
}

#[test]
fn a_track_that_begins_elsewhere_keeps_only_the_blocks_that_its_geometry_identifies() {
    for y_m in [None, Some(0.0)] {
        for other_count in 0..3 {
            // They lie on both sides, so that `T0` gives the origin.
            let others = [-900.0, 900.0].map(|y_m| create_line(0..1, Some(y_m)));
            let import = |sections| {
                import_lines(&[&[create_line(sections, y_m)], &others[..other_count]].concat())
            };
            let layout = import(0..6);
            for sections in [-1..6, 1..6, 1..7, -1..5, 7..13] {
                let context =
                    format!("y_m={y_m:?} other_count={other_count} sections={sections:?}");
                let kept_indexes = (0..6).filter(|it| y_m.is_some() && sections.contains(it));
                let mut expected = Vec::from_iter(kept_indexes.map(|it| format!("T0/{}", it + 1)));
                expected.extend((1..=other_count).map(|it| format!("T{it}/1")));
                assert_eq!(
                    list_kept_names(&layout, &import(sections)),
                    expected,
                    "{context}"
                );
            }
            // Without a geometry, this source also results from -1..6 and renumbered detectors.
            assert_eq!(
                list_kept_names(&layout, &import(0..7)).len(),
                other_count + y_m.map_or(0, |_| 6)
            );
        }
    }
}

#[test]
fn parallel_tracks_keep_their_names_if_their_ends_move_by_one_block() {
    let import = |sections: Range<i32>| {
        import_lines(&[-4.0, 0.0, 4.0].map(|y_m| create_line(sections.clone(), Some(y_m))))
    };
    let layout = import(0..6);
    for layout in [
        layout
            .clone()
            .without_origin()
            .with_origin_of(&layout)
            .unwrap(),
        layout,
    ] {
        let change = layout.compute_change(&layout.align_import(&import(1..7)).unwrap());
        let retired_names = change
            .retired_blocks
            .iter()
            .map(|&it| layout.block_name(it));
        assert_eq!(Vec::from_iter(retired_names), ["T0/1", "T1/1", "T2/1"]);
        let added_names = change.added_blocks.iter().map(|it| &*it.name);
        assert_eq!(Vec::from_iter(added_names), ["T0/6-2", "T1/6-2", "T2/6-2"]);
    }
}

#[test]
fn a_track_keeps_no_name_on_other_track_if_all_its_detectors_move_by_one_block() {
    for y_m in [None, Some(0.0)] {
        let [layout, target] = [8, 1].map(|index| {
            let mut line = create_line(0..9, y_m);
            line.omitted_detectors.push(index);
            import_lines(&[line])
        });
        let expected = (3..=7)
            .filter(|_| y_m.is_some())
            .map(|it| format!("T0/{it}"));
        assert_eq!(list_kept_names(&layout, &target), Vec::from_iter(expected));
    }
    // The detectors keep their names.
    let [layout, target] = [100, 200].map(|first_m| {
        let detectors = (0..5).map(
            |it| json!({"id": format!("D{it}"), "track": "T", "position": first_m + 100 * it}),
        );
        import_tracks(json!([{"id": "T", "length": 900}]), detectors.collect())
    });
    assert_eq!(list_kept_names(&layout, &target), [""; 0]);
}

#[test]
fn only_its_own_source_determines_the_origin_of_a_layout_without_one() {
    for track_count in [1, 2, 9] {
        let original = import_source(&create_row(track_count));
        let layout = original.clone().without_origin();
        let target = import_source(&create_row(track_count + 2));
        assert!(layout.with_origin_of(&target).is_err());
        assert!(layout.with_origin_of(&layout).is_err());
        let layout = layout.with_origin_of(&original).unwrap();
        assert_eq!(
            list_kept_names(&layout, &target).len(),
            layout.blocks().len()
        );
    }
}

fn import_points(names: &[String], get_latitude: impl Fn(usize) -> f64) -> Layout {
    let tracks = (names.iter().enumerate()).map(|(index, name)| {
        json!({"id": name, "length": 2000, "geo": {"coordinates": [[2, get_latitude(index)]]}})
    });
    import_tracks(tracks.collect(), json!([]))
}

#[test]
fn a_track_whose_geometry_is_a_point_stays_if_the_origin_moves() {
    let names = ["A", "B", "C", "D"].map(String::from);
    let [layout, target] =
        [1, 4].map(|count| import_points(&names[..count], |it| 48.0 + it as f64));
    assert_eq!(list_kept_names(&layout, &target), ["A/1"]);
}

/// Such tracks are drawn on 101 lines.
#[test]
fn a_new_track_without_a_usable_geometry_overlays_no_other() {
    let names = Vec::from_iter((0..200).map(|index| format!("T{index}")));
    let [layout, target] = [100, 200].map(|count| import_points(&names[..count], |_| 0.0));
    let change = layout.compute_change(&layout.align_import(&target).unwrap());
    let comparison = TrackComparison::new(&layout, &change, &RemovedTrack::default()).unwrap();
    assert_eq!(
        (change.added_blocks.len(), comparison.duplicates),
        (100, BTreeSet::new())
    );
}

#[test]
fn random_edits_retire_exactly_the_changed_blocks() {
    for (seed, has_origin) in (0..100).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut random = StdRng::seed_from_u64(seed);
        let latitude = random.random_range(-60.0..60.0);
        let extent_degrees = [0.01, 0.3, 10.0][seed as usize % 3];
        let draw_track = |random: &mut StdRng| {
            let start = [0.0, latitude].map(|it| it + random.random_range(0.0..extent_degrees));
            create_track(random.random_bool(0.9).then_some(start))
        };
        let mut source = Source::from_iter((0..12).map(|it| (it, draw_track(&mut random))));
        let mut sources = vec![source.clone()];
        for _ in 0..30 {
            let number = random.random_range(0..24);
            match (source.get_mut(&number), random.random_range(0..4)) {
                (None, _) | (_, 0) => _ = source.insert(number, draw_track(&mut random)),
                (_, 1) => _ = source.remove(&number),
                (Some(track), _) => _ = track.detectors_m.insert(50 * random.random_range(1..20)),
            }
            if random.random_bool(0.7) {
                sources.push(source.clone());
            }
        }
        let layout = import_source(&sources[0]);
        let layout = if has_origin {
            layout
        } else {
            layout.without_origin()
        };
        assert_changes_are_exact(
            layout,
            &sources,
            &format!("seed={seed} has_origin={has_origin}"),
        );
    }
}

#[test]
fn an_edited_source_supplies_no_origin_if_the_moved_track_has_most_blocks() {
    let mut source = create_row(3);
    source.get_mut(&1).unwrap().detectors_m = (10..TRACK_LENGTH_M).step_by(10).collect();
    let layout = import_source(&source).without_origin();
    let [x, y] = source[&1].start.unwrap();
    source.get_mut(&1).unwrap().start = Some([x + 0.001, y + 0.0006]);
    assert!(
        layout.with_origin_of(&import_source(&source)).is_err(),
        "an edited source must not supply the origin"
    );
}

#[test]
fn only_the_source_of_the_current_layout_supplies_the_origin() {
    // The track begins one block earlier, so that all old names agree under a wrong origin.
    let [first, second] = [0..6, -1..6].map(|it| import_lines(&[create_line(it, Some(0.0))]));
    for (layout, other) in [(&first, &second), (&second, &first)] {
        assert!(
            layout
                .clone()
                .without_origin()
                .with_origin_of(other)
                .is_err()
        );
    }
    // An earlier version has converted the second source to the first one's origin, without recording it.
    let layout = first.align_import(&second).unwrap().without_origin();
    let layout = layout.with_origin_of(&second).unwrap();
    assert_eq!(list_kept_names(&layout, &second).len(), 7);
}

/// Earlier importers took names, and the order and direction of links, from the order of the source.
#[test]
fn a_layout_in_any_order_takes_a_new_import_without_retiring_or_renaming_a_block() {
    for y_m in [None, Some(0.0)] {
        let target = import_lines(&[create_line(0..9, y_m)]);
        let file = tempfile::NamedTempFile::with_suffix(".json").unwrap();
        target.save(&file).unwrap();
        let mut document: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
        let blocks = document["blocks"].as_array_mut().unwrap();
        for (index, block) in blocks.iter_mut().enumerate().skip(1) {
            block["name"] = json!(format!("T0/{}", 2 + index % 8));
            block["links"][0].as_array_mut().unwrap().reverse();
        }
        blocks.reverse();
        let layout = Layout::from_bytes(document.to_string().as_bytes()).unwrap();
        let change = layout.compute_change(&layout.align_import(&target).unwrap());
        assert_eq!(change, Default::default(), "y_m={y_m:?}");
    }
}
