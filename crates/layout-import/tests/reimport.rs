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
    let mut layout = import_source(&sources[0]);
    for (step, pair) in sources.windows(2).enumerate() {
        let change = layout.compute_change(&layout.align_import(&import_source(&pair[1])).unwrap());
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

/// Changes the sections of a straight track `T`, which has detector `Di` at the start of section `i`.
/// Returns how many blocks stay, and checks that none stays if the names have shifted.
fn count_kept_blocks(
    sections: [Range<i32>; 2],
    has_geometry: bool,
    has_other_track: bool,
) -> usize {
    let [layout, target] = sections.clone().map(|Range { start, end }| {
        let coordinates = [start, end].map(|it| [2.0, 48.0 + f64::from(it) * 0.001]);
        let geometry = has_geometry.then(|| json!({"coordinates": coordinates}));
        let track = json!({"id": "T", "length": 100 * (end - start), "geo": geometry});
        let other =
            json!({"id": "U", "length": 900, "geo": {"coordinates": [[2, 47], [2.01, 47]]}});
        let tracks = [track].into_iter().chain(has_other_track.then_some(other));
        let detectors = (start + 1..end).map(
            |it| json!({"id": format!("D{it}"), "track": "T", "position": 100 * (it - start)}),
        );
        import_tracks(tracks.collect(), detectors.collect())
    });
    let change = layout.compute_change(&layout.align_import(&target).unwrap());
    let kept_count = layout.blocks().len() - change.retired_blocks.len();
    assert!(
        sections[0].start == sections[1].start || kept_count <= usize::from(has_other_track),
        "a kept block is other track: sections={sections:?}, has_geometry={has_geometry}"
    );
    kept_count
}

#[test]
fn a_track_that_begins_elsewhere_keeps_no_block() {
    for (has_geometry, has_other_track) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        for sections in [-1..6, 1..6] {
            let kept_count = count_kept_blocks([0..6, sections], has_geometry, has_other_track);
            assert_eq!(kept_count, usize::from(has_other_track));
        }
    }
    assert_eq!(count_kept_blocks([0..6, 1..7], false, false), 0);
    assert_eq!(count_kept_blocks([0..6, 0..7], false, false), 6);
    assert_eq!(count_kept_blocks([0..6, 0..7], true, true), 7);
}

/// Both sources give the same layout file.
#[test]
#[should_panic(expected = "a kept block is other track")]
fn the_origin_s_track_keeps_no_block_if_both_its_ends_move_by_one_block() {
    count_kept_blocks([0..6, 1..7], true, false);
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
    for seed in 0..100 {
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
            // The expected failure above covers a moved track that remains the origin.
            let [before, after] = [sources.last().unwrap(), &source].map(find_origin);
            if random.random_bool(0.7) && (before.0 != after.0 || before == after) {
                sources.push(source.clone());
            }
        }
        assert_only_changed_blocks_retire(&sources, &format!("seed={seed}"));
    }
}
