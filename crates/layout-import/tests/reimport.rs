//! A change from a new import keeps exactly the blocks that are the same track as before.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use vumara_layout::Layout;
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

/// Returns each block's name, with the track's start and the block's ends on it.
fn list_blocks(source: &Source) -> BTreeSet<(String, String)> {
    let mut blocks = BTreeSet::new();
    for (number, Track { start, detectors_m }) in source {
        let ends_m = Vec::from_iter([0].iter().chain(detectors_m).chain(&[TRACK_LENGTH_M]));
        for (index, ends_m) in (1..).zip(ends_m.windows(2)) {
            blocks.insert((
                format!("T{number}/{index}"),
                format!("{start:?} {ends_m:?}"),
            ));
        }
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
    for (step, pair) in sources.windows(2).enumerate() {
        let current = match layout.has_origin() {
            true => layout.clone(),
            false => layout
                .with_origin_of(&import_source(&sources[0]))
                .expect(context),
        };
        let change =
            layout.compute_change(&current.align_import(&import_source(&pair[1])).unwrap());
        let [before, after] = [&pair[0], &pair[1]].map(list_blocks);
        assert_eq!(
            BTreeSet::from_iter((change.retired_blocks.iter()).map(|&it| layout.block_name(it))),
            BTreeSet::from_iter(before.difference(&after).map(|it| &*it.0)),
            "{context}, step={step}"
        );
        layout = layout.apply_changes([&change]).unwrap();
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
fn a_track_that_begins_elsewhere_keeps_no_block() {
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
                let target = import(sections);
                let names = list_kept_names(&layout, &target);
                assert_eq!(names, ["T1/1", "T2/1"][..other_count], "{context}");
                let names = list_kept_names(&layout.clone().without_origin(), &target);
                assert!(!names.iter().any(|it| it.starts_with("T0")), "{context}");
            }
            // Without a geometry, this source also results from -1..6 and renumbered detectors.
            assert_eq!(
                list_kept_names(&layout, &import(0..7)).len(),
                other_count + y_m.map_or(0, |_| 6)
            );
        }
    }
}

/// Moves both ends of parallel tracks by one block.
fn assert_moved_tracks_retire(convert_layout: fn(Layout) -> Layout) {
    let import = |sections: Range<i32>| {
        import_lines(&[-4.0, 0.0, 4.0].map(|y_m| create_line(sections.clone(), Some(y_m))))
    };
    let names = list_kept_names(&convert_layout(import(0..6)), &import(1..7));
    assert!(names.is_empty(), "a kept block is other track: {names:?}");
}

#[test]
fn parallel_tracks_keep_no_block_if_their_ends_move_by_one_block() {
    assert_moved_tracks_retire(|layout| layout);
}

/// The earlier layouts of both sources are equal.
#[test]
fn parallel_tracks_without_an_origin_keep_no_block_if_their_ends_move_by_one_block() {
    assert_moved_tracks_retire(Layout::without_origin);
}

#[test]
fn a_track_keeps_no_block_if_all_its_detectors_move_by_one_block() {
    for y_m in [None, Some(0.0)] {
        let [layout, target] = [8, 1].map(|index| {
            let mut line = create_line(0..9, y_m);
            line.omitted_detectors.push(index);
            import_lines(&[line])
        });
        assert_eq!(list_kept_names(&layout, &target), [""; 0]);
        assert_eq!(list_kept_names(&layout.without_origin(), &target), [""; 0]);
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
        assert!(!layout.can_align_import(&target));
        assert_eq!(list_kept_names(&layout, &target), [""; 0]);
        assert!(layout.with_origin_of(&target).is_none());
        assert!(layout.with_origin_of(&layout).is_none());
        let layout = layout.with_origin_of(&original).unwrap();
        assert_eq!(
            list_kept_names(&layout, &target).len(),
            layout.blocks().len()
        );
    }
    assert_moved_tracks_retire(|it| it.clone().without_origin().with_origin_of(&it).unwrap());
}

#[test]
fn an_import_that_has_retired_every_block_gives_the_origin_for_the_next() {
    for counts in [[2, 4, 6], [2, 2, 6]] {
        let [layout, first, second] = counts.map(|it| import_source(&create_row(it)));
        let layout = layout.without_origin();
        let change = layout.compute_change(&layout.align_import(&first).unwrap());
        let layout = layout.apply_changes([&change]).unwrap();
        let names = list_kept_names(&layout.with_origin_of(&first).unwrap(), &second);
        assert_eq!(names.len(), layout.blocks().len(), "counts={counts:?}");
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
#[should_panic(expected = "separate track counts as a duplicate")]
fn a_new_track_without_a_usable_geometry_overlays_no_other() {
    let names = Vec::from_iter((0..200).map(|index| format!("T{index}")));
    let [layout, target] = [100, 200].map(|count| import_points(&names[..count], |_| 0.0));
    let change = layout.compute_change(&layout.align_import(&target).unwrap());
    let budget = vumara_layout::ComparisonBudget::unlimited();
    let block = layout.find_overlaid_block(&change, layout.blocks(), &budget);
    assert_eq!(block, None, "separate track counts as a duplicate");
}

/// Returns the number and the start of the median track.
fn find_origin(source: &Source) -> (u32, [f64; 2]) {
    let starts = source
        .iter()
        .filter_map(|(&number, track)| Some((number, track.start?)));
    let mut starts = Vec::from_iter(starts);
    starts.sort_by(|left, right| left.1[1].total_cmp(&right.1[1]));
    starts[starts.len() / 2]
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
            // Without a recorded origin, a moved track that remains the origin is ambiguous.
            let [before, after] = [sources.last().unwrap(), &source].map(find_origin);
            if random.random_bool(0.7) && (has_origin || before.0 != after.0 || before == after) {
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

/// Known issue: `journal/bugs/bug-outdated-origin-moves-stop.md`.
#[test]
#[should_panic(expected = "an edited source must not supply the origin")]
fn an_edited_source_supplies_no_origin_if_the_moved_track_has_most_blocks() {
    let mut source = create_row(3);
    source.get_mut(&1).unwrap().detectors_m = (10..TRACK_LENGTH_M).step_by(10).collect();
    let layout = import_source(&source).without_origin();
    let [x, y] = source[&1].start.unwrap();
    source.get_mut(&1).unwrap().start = Some([x + 0.001, y + 0.0006]);
    assert!(
        !layout.matches_import(&import_source(&source)),
        "an edited source must not supply the origin"
    );
}
