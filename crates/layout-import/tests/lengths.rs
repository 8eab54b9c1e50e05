//! A permitted distance over an imported layout never exceeds the track of its source.

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use vumara_layout::{Coordinate, Layout, Point};
use vumara_layout_import::{ImportOptions, import_layout};

const PORTS: [&str; 3] = ["A", "B1", "B2"];
const TRACK_LENGTH_M: f64 = 1000.0;

/// Imports a turnout with a detector on each leg. A leg's geometry has its `scale`, or none.
/// Further tracks put the origin 8 degrees to the south.
fn import_turnout(detectors_m: [f64; 3], scales: [Option<f64>; 3]) -> Layout {
    let centre = Coordinate {
        longitude: 7.0,
        latitude: 54.0,
    };
    let create_track = |index: usize| {
        let (x, y) = [(-1.0, 0.0), (1.0, 0.0), (0.6, 0.8)][index];
        let geometry = scales[index].map(|scale| {
            let [x_m, y_m] = [x, y].map(|it| it * scale * TRACK_LENGTH_M);
            let end = centre.locate_position(Point { x_m, y_m });
            json!({"coordinates": [[7, 54], [end.longitude, end.latitude]]})
        });
        json!({"id": PORTS[index], "length": TRACK_LENGTH_M, "geo": geometry})
    };
    let southern_tracks = (0..4).map(|index| {
        let geometry = json!({"coordinates": [[index, 46], [index, 46.01]]});
        json!({"id": format!("south{index}"), "length": 1112, "geo": geometry})
    });
    let detectors = (PORTS.iter().zip(detectors_m))
        .map(|(id, position)| json!({"id": format!("d{id}"), "track": id, "position": position}));
    let ports = PORTS.map(|id| (id.to_owned(), json!({"track": id, "endpoint": "BEGIN"})));
    let document = json!({
        "version": "3.4.12",
        "track_sections": Vec::from_iter((0..3).map(create_track).chain(southern_tracks)),
        "detectors": Vec::from_iter(detectors),
        "buffer_stops": [],
        "switches": [{"id": "S", "switch_type": "point_switch", "ports": serde_json::Map::from_iter(ports)}],
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, document.to_string()).unwrap();
    (import_layout(file.path(), &ImportOptions::default()).unwrap()).layout
}

/// Returns the safe and the real length of each link of the turnout, and of the block beyond leg A.
fn compare_lengths(layout: &Layout, [toe_m, main_m, branch_m]: [f64; 3]) -> Vec<(f64, f64)> {
    let list_segments = |name| layout.block_segments(layout.find_block(name).unwrap());
    let segments = list_segments("S").chain(list_segments("A/1"));
    let lengths_m = [toe_m + main_m, toe_m + branch_m, TRACK_LENGTH_M - toe_m];
    let pairs = segments.zip(lengths_m.into_iter().flat_map(|it| [it; 2]));
    Vec::from_iter(pairs.map(|(segment, real_m)| (layout.compute_safe_length_m(segment), real_m)))
}

#[test]
fn a_link_that_is_drawn_to_scale_has_nearly_its_own_length() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..100 {
        let detectors_m = [(); 3].map(|()| random.random_range(5.0..700.0));
        let layout = import_turnout(detectors_m, [Some(1.0); 3]);
        for (safe_m, real_m) in compare_lengths(&layout, detectors_m) {
            let expected = 0.975 * real_m - 1.0..=real_m;
            assert!(
                expected.contains(&safe_m),
                "safe_m={safe_m}, expected {expected:?}"
            );
        }
    }
}

#[test]
fn no_geometry_gives_a_link_more_than_its_length() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    for _ in 0..300 {
        let detectors_m = [(); 3].map(|()| random.random_range(0.1..700.0));
        let scales = [(); 3].map(|()| match random.random_range(0..4) {
            0 => None,
            1 => Some(random.random_range(0.1..3.0)),
            _ => Some(1.0),
        });
        for (safe_m, real_m) in compare_lengths(&import_turnout(detectors_m, scales), detectors_m) {
            assert!(
                safe_m <= real_m,
                "safe_m={safe_m}, real_m={real_m}, scales={scales:?}"
            );
        }
    }
}

#[test]
fn the_imports_of_earlier_releases_are_recognized() {
    let detectors_m = [20.5, 600.0, 40.0];
    let without_curves = import_turnout(detectors_m, [Some(1.0); 3]).without_details();
    for layout in [without_curves.clone(), without_curves.without_origin()] {
        let layout = Layout::from_bytes(&layout.to_bytes()).unwrap();
        for (safe_m, real_m) in compare_lengths(&layout, detectors_m) {
            assert!(safe_m <= real_m, "safe_m={safe_m}, real_m={real_m}");
        }
    }
}

#[test]
fn a_written_length_is_exact_and_must_not_be_rounded_up() {
    let read_layout = |length_m: f64| {
        let boundaries = ["a", "b"].map(|name| json!({"name": name, "x_m": 0, "y_m": 0}));
        let blocks = [json!({"name": "B", "length_m": length_m, "links": [["a", "b"]]})];
        let document = json!({"format": "vumara-layout", "version": 1, "boundaries": boundaries, "blocks": blocks});
        Layout::from_bytes(document.to_string().as_bytes()).unwrap()
    };
    let layout = read_layout(400.4);
    layout.check_new_layout_rules().unwrap();
    assert_eq!(
        layout.compute_safe_length_m(vumara_layout::SegmentId(0)),
        400.0
    );
    let error = read_layout(400.5).check_new_layout_rules().unwrap_err();
    assert_eq!(
        error.to_string(),
        "blocks[0].length_m=400.5: must be whole metres: round it down"
    );
}
