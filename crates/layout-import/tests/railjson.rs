//! Derivation of blocks from small RailJSON documents.

use rand::rngs::ChaCha8Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use vumara_layout::{BoundaryId, Coordinate, Point};
use vumara_layout_import::{Import, ImportOptions, LimitCause, SourceFormat, import_layout};

fn import_bytes(bytes: &[u8]) -> Result<Import, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("infra.json");
    std::fs::write(&path, bytes).unwrap();
    import_layout(&path, &ImportOptions::default()).map_err(|error| error.to_string())
}

fn import_document(document: &Value) -> Result<Import, String> {
    import_bytes(document.to_string().as_bytes())
}

fn count_elements(document: &Value) -> (u32, u32) {
    let layout = import_document(document).unwrap().layout;
    (layout.block_count(), layout.segment_count())
}

/// One switch with a 1,000 m track per port, each with a detector at 100 m and a buffer stop at 900 m.
fn create_star(switch_type: &str, ports: &[&str]) -> Value {
    let list_records =
        |create: &dyn Fn(&str) -> Value| ports.iter().map(|port| create(port)).collect::<Value>();
    json!({
        "version": "3.4.12",
        "track_sections": list_records(&|id| json!({"id": id, "length": 1000})),
        "detectors": list_records(&|id| json!({"id": format!("d{id}"), "track": id, "position": 100})),
        "buffer_stops": list_records(&|id| json!({"id": format!("b{id}"), "track": id, "position": 900})),
        "switches": [{
            "id": "S",
            "switch_type": switch_type,
            "ports": ports.iter().map(|&id| (id, json!({"track": id, "endpoint": "BEGIN"}))).collect::<Value>(),
        }],
    })
}

fn create_point_switch() -> Value {
    create_star("point_switch", &["A", "B1", "B2"])
}

fn append_record(document: &mut Value, list_name: &str, record: Value) {
    document[list_name].as_array_mut().unwrap().push(record);
}

fn create_link(first: (&str, &str), second: (&str, &str)) -> Value {
    let [first, second] =
        [first, second].map(|(track, endpoint)| json!({"track": track, "endpoint": endpoint}));
    json!({"id": "L", "switch_type": "link", "ports": {"A": first, "B": second}})
}

#[test]
fn built_in_switch_types_have_their_port_pairs() {
    let four_ports = ["A1", "A2", "B1", "B2"];
    for (switch_type, ports, expected) in [
        ("link", &["A", "B"][..], "dA-dB"),
        ("point_switch", &["A", "B1", "B2"], "dA-dB1 dA-dB2"),
        ("crossing", &four_ports, "dA1-dB1 dA2-dB2"),
        ("single_slip_switch", &four_ports, "dA1-dB1 dA1-dB2 dA2-dB2"),
        (
            "double_slip_switch",
            &four_ports,
            "dA1-dB1 dA1-dB2 dA2-dB1 dA2-dB2",
        ),
    ] {
        let Import {
            layout,
            boundary_names,
            ..
        } = import_document(&create_star(switch_type, ports)).unwrap();
        let mut blocks = layout.blocks();
        let describe = |(from, to): (u32, u32)| {
            format!(
                "{}-{}",
                boundary_names[from as usize], boundary_names[to as usize]
            )
        };
        let mut links: Vec<_> = layout
            .block_links(blocks.next().unwrap())
            .map(describe)
            .collect();
        links.sort();
        assert_eq!(links.join(" "), expected);
        // The 100 m behind each buffer stop are discarded.
        assert!(
            blocks
                .map(|block| layout.block_length_m(block))
                .eq(ports.iter().map(|_| 800))
        );
    }
}

#[test]
fn custom_types_and_early_versions_are_read() {
    let custom_type = json!([{"id": "three_way", "groups": {
        "1": [{"src": "in", "dst": "x"}], "2": [{"src": "in", "dst": "y"}, {"src": "x", "dst": "in"}], "3": [{"src": "z", "dst": "in"}],
    }}]);
    for list_name in ["extended_switch_types", "switch_types"] {
        let mut document = create_star("three_way", &["in", "x", "y", "z"]);
        document[list_name] = custom_type.clone();
        assert_eq!(count_elements(&document), (5, 14));
    }
    let mut document = create_star("link", &["A", "B"]);
    let ports = document["switches"][0]["ports"].clone();
    document["track_section_links"] = json!([{"src": ports["A"], "dst": ports["B"]}]);
    assert_eq!(count_elements(&document), (3, 6));
    document["switches"] = json!([]);
    assert_eq!(count_elements(&document), (3, 6));
}

#[test]
fn coincident_and_discarded_detectors_add_no_block() {
    let mut document = create_point_switch();
    for position in [100.0, 900.0, 950.0, 1000.2] {
        append_record(
            &mut document,
            "detectors",
            json!({"id": "extra", "track": "A", "position": position}),
        );
    }
    assert_eq!(count_elements(&document), (4, 10));
}

#[test]
fn open_track_end_becomes_a_boundary() {
    let mut document = create_point_switch();
    document["buffer_stops"] = json!([]);
    let import = import_document(&document).unwrap();
    assert_eq!(import.layout.summarize().track_end_count, 3);
    assert!(
        import.warnings[0].contains(r#"3, for example "end of A""#),
        "{:?}",
        import.warnings
    );
}

#[test]
fn reversing_loop_needs_two_detectors() {
    let mut document = create_point_switch();
    document["buffer_stops"].as_array_mut().unwrap().truncate(1);
    append_record(
        &mut document,
        "switches",
        create_link(("B1", "END"), ("B2", "END")),
    );
    assert_eq!(count_elements(&document), (3, 8));
    document["detectors"].as_array_mut().unwrap().pop();
    let message = import_document(&document).unwrap_err();
    assert!(
        message.contains(r#"track="B2": is on a cycle"#),
        "{message}"
    );
}

#[test]
fn operational_points_give_station_names_and_platforms() {
    let mut document = create_point_switch();
    let list_parts = |track| json!([{"track": track, "position": 500}]);
    document["operational_points"] = json!([
        {"id": "1", "parts": list_parts("A"), "extensions": {"identifier": {"name": "Old\u{200b} Town"}}},
        {"id": "2", "parts": list_parts("B1"), "name": "Yard", "is_passenger_station": false},
        {"id": "Halt", "parts": list_parts("B2"), "is_passenger_station": true},
    ]);
    let layout = import_document(&document).unwrap().layout;
    let stations: Vec<_> = (layout.blocks())
        .map(|block| (layout.block_station(block), layout.is_platform(block)))
        .collect();
    let expected = [
        (None, false),
        (Some("Old Town"), true),
        (Some("Yard"), false),
        (Some("Halt"), true),
    ];
    assert_eq!(stations, expected);
}

#[test]
fn coordinates_and_port_counts_are_limited() {
    let mut document = create_point_switch();
    document["track_sections"][1]["geo"] = json!({"coordinates": [[7, 50], [7, 91]]});
    let message = import_document(&document).unwrap_err();
    assert!(
        message.contains("track_sections[1].geo.coordinates=[7.0, 91.0]:"),
        "{message}"
    );
    let ports: Vec<_> = (0..65).map(|index| index.to_string()).collect();
    let ports: Vec<_> = ports.iter().map(String::as_str).collect();
    let message = import_document(&create_star("link", &ports)).unwrap_err();
    assert!(
        message.contains("switches[0].ports.length=65:"),
        "{message}"
    );
}

#[test]
fn detector_inside_one_block_is_ignored() {
    // B1 and B2 form a passing loop, with a detector on B1 only.
    let mut document = create_point_switch();
    document["buffer_stops"] = json!([]);
    document["detectors"].as_array_mut().unwrap().pop();
    append_record(
        &mut document,
        "track_sections",
        json!({"id": "C", "length": 50}),
    );
    let ports: Value = [("A", "C"), ("B1", "B1"), ("B2", "B2")]
        .into_iter()
        .map(|(port, track)| (port, json!({"track": track, "endpoint": "END"})))
        .collect();
    append_record(
        &mut document,
        "switches",
        json!({"id": "T", "switch_type": "point_switch", "ports": ports}),
    );
    assert_eq!(count_elements(&document), (2, 6));
    assert!(import_document(&document).unwrap().warnings[0].contains("dB1"));
}

#[test]
fn unusable_and_colliding_identifiers_give_unique_names() {
    let text = create_point_switch()
        .to_string()
        .replace(r#""id":"S""#, r#""id":" A/\u202e1\n""#);
    let layout = import_bytes(text.as_bytes()).unwrap().layout;
    let names: Vec<_> = layout
        .blocks()
        .map(|block| layout.block_name(block))
        .collect();
    assert_eq!(names, ["A/1", "A/2", "B1/1", "B2/1"]);
}

#[test]
fn errors_name_the_file_field_and_value() {
    for (pointer, value, expected) in [
        ("/version", json!("2.3.1"), r#"version="2.3.1":"#),
        (
            "/track_sections/1/id",
            json!("A"),
            r#"track_sections[1].id="A":"#,
        ),
        (
            "/track_sections/1/length",
            json!(-1),
            "track_sections[1].length=-1.0:",
        ),
        ("/track_sections", json!([]), "track_sections.length=0:"),
        (
            "/detectors/2/track",
            json!("X"),
            r#"detectors[2].track="X":"#,
        ),
        (
            "/buffer_stops/0/position",
            json!(1200),
            "buffer_stops[0].position=1200.0:",
        ),
        (
            "/switches/0/switch_type",
            json!("wye"),
            r#"switches[0].switch_type="wye":"#,
        ),
        (
            "/switches/0/switch_type",
            json!("crossing"),
            r#"switches[0].ports=["A", "B1", "B2"]:"#,
        ),
        (
            "/switches/0/ports/B2/track",
            json!("B1"),
            r#"switches[0].ports.B2.track="B1":"#,
        ),
        (
            "/switches/0/ports/A/endpoint",
            json!("MIDDLE"),
            "switches[0].ports.A.endpoint: unknown variant `MIDDLE`",
        ),
    ] {
        let mut document = create_point_switch();
        *document.pointer_mut(pointer).unwrap() = value;
        let message = import_document(&document).unwrap_err();
        assert!(
            message.contains("infra.json: ") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn formats_are_recognized_by_content() {
    let layout = import_document(&create_point_switch()).unwrap().layout;
    let import = import_bytes(&layout.to_bytes()).unwrap();
    assert_eq!(
        (import.source_format, import.layout.digest()),
        (SourceFormat::Vumara, layout.digest())
    );
    for (bytes, expected) in [
        (&b"<?xml version='1.0'?><osm/>"[..], "osmium cat"),
        (
            b"\xef\xbb\xbf<?xml version='1.0'?><railML/>",
            r#"format="railML""#,
        ),
        (b"\x1f\x8b\x08", r#"format="gzip""#),
        (b"\0\0\0\x0d\n\tOSMHeader", "invalid OpenStreetMap PBF"),
    ] {
        let message = import_bytes(bytes).unwrap_err();
        assert!(message.contains(expected), "{message}");
    }
}

/// Block names are running numbers, so only positions show that a name now means other track.
#[test]
fn a_new_detector_retires_the_renumbered_blocks_of_a_track_without_geometry() {
    let point = json!({"coordinates": [[2, 48]]});
    let collapsed_line = json!({"coordinates": [[2, 48], [2, 48.000_000_1]]});
    for geometry in [Value::Null, point, collapsed_line] {
        let import_track = |positions_m: &[u32]| {
            let detectors: Value = (positions_m.iter())
                .map(|it| json!({"id": format!("D{it}"), "track": "T", "position": it}))
                .collect();
            let tracks = json!([{"id": "T", "length": 2500, "geo": geometry}]);
            let document = json!({
                "version": "3.4.12", "track_sections": tracks, "detectors": detectors,
                "switches": [], "buffer_stops": [],
            });
            import_document(&document).unwrap().layout
        };
        let layout = import_track(&[500, 1000, 1500, 2000]);
        let change = layout.compute_change(&import_track(&[500, 750, 1000, 1500, 2000]));
        let retired_names = (change.retired_blocks.iter()).map(|&block| layout.block_name(block));
        assert_eq!(Vec::from_iter(retired_names), ["T/2", "T/3", "T/4", "T/5"]);
    }
}

/// Has ties wherever an order could decide: in latitudes, positions and identifiers.
fn create_random_network(random: &mut ChaCha8Rng) -> Value {
    let mut document = json!({
        "version": "3.4.12", "track_sections": [], "switches": [], "detectors": [], "buffer_stops": [],
        "operational_points": [], "speed_sections": [], "track_section_links": [],
        "extended_switch_types": [{"id": "fan", "groups": {
            "1": [{"src": "A", "dst": "B"}, {"src": "A", "dst": "C"}], "2": [{"src": "D", "dst": "A"}],
        }}],
    });
    let mut ports = Vec::new();
    for index in 0..14 {
        let id = format!("T{index}");
        let [x, y] = [9, 2].map(|count| f64::from(random.random_range(0..count)) / 100.0);
        let geometry = json!({"coordinates": [[x, y], [x + 0.004, y + 0.001], [x + 0.009, y]]});
        let track =
            json!({"id": id, "length": 1000, "geo": random.random_bool(0.7).then_some(geometry)});
        append_record(&mut document, "track_sections", track);
        for _ in 0..random.random_range(0..6) {
            let (name, position) = (
                random.random_range('a'..='e'),
                random.random_range(1..4) * 200,
            );
            let waypoint = json!({"id": name, "track": id, "position": position});
            let range = json!({"track": id, "begin": position, "end": 900, "applicable_directions": "BOTH"});
            let section =
                json!({"speed_limit": random.random_range(10..50), "track_ranges": [range]});
            append_record(&mut document, "speed_sections", section);
            append_record(
                &mut document,
                "operational_points",
                json!({"id": name, "parts": [waypoint]}),
            );
            append_record(&mut document, "detectors", waypoint);
        }
        ports.extend(["BEGIN", "END"].map(|endpoint| json!({"track": id, "endpoint": endpoint})));
    }
    ports.shuffle(random);
    let link = json!({"src": ports.pop(), "dst": ports.pop()});
    append_record(&mut document, "track_section_links", link);
    while ports.len() > 8 {
        let types = [
            ("link", "A B"),
            ("point_switch", "A B1 B2"),
            ("single_slip_switch", "A1 A2 B1 B2"),
            ("fan", "A B C D"),
        ];
        let (switch_type, names) = types.choose(random).unwrap();
        let ports: Value = names.split(' ').map(|name| (name, ports.pop())).collect();
        let switch = json!({"id": random.random_range('P'..='S'), "switch_type": switch_type, "ports": ports});
        append_record(&mut document, "switches", switch);
    }
    for port in ports {
        let position = if port["endpoint"] == "END" { 1000 } else { 0 };
        for id in ["x", "y"] {
            let buffer_stop = json!({"id": id, "track": port["track"], "position": position});
            append_record(&mut document, "buffer_stops", buffer_stop);
        }
    }
    document
}

/// Shuffles the members of every object, and every list of objects.
fn format_shuffled(value: &Value, random: &mut ChaCha8Rng) -> String {
    let (mut items, [open, close]): (Vec<_>, _) = match value {
        Value::Object(members) => (
            (members.iter())
                .map(|(key, value)| format!("{key:?}:{}", format_shuffled(value, random)))
                .collect(),
            ['{', '}'],
        ),
        Value::Array(items) if items.iter().all(Value::is_object) => (
            items
                .iter()
                .map(|item| format_shuffled(item, random))
                .collect(),
            ['[', ']'],
        ),
        _ => return value.to_string(),
    };
    items.shuffle(random);
    format!("{open}{}{close}", items.join(","))
}

#[test]
fn every_permutation_of_a_source_has_the_same_digest() {
    let mut valid_count = 0;
    for seed in 0..200 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let document = create_random_network(&mut random);
        let get_digest = |import: Import| import.layout.digest();
        let expected = import_document(&document).ok().map(get_digest);
        valid_count += usize::from(expected.is_some());
        for _ in 0..4 {
            let text = format_shuffled(&document, &mut random);
            assert_eq!(
                import_bytes(text.as_bytes()).ok().map(get_digest),
                expected,
                "seed={seed}"
            );
        }
    }
    assert!(valid_count >= 100, "valid_count={valid_count}");
}

#[test]
fn a_buffer_stop_that_divides_or_discards_a_line_is_refused() {
    let mut through_line = create_star("link", &["A", "B"]);
    append_record(
        &mut through_line,
        "track_sections",
        json!({"id": "C", "length": 1000}),
    );
    append_record(
        &mut through_line,
        "switches",
        create_link(("B", "END"), ("C", "BEGIN")),
    );
    for (track, positions, expected) in [
        ("B", &[500][..], "has track on both sides"),
        ("B", &[0], "has track on both sides"),
        ("B", &[1000], "has track on both sides"),
        ("C", &[500, 1000], "has track on both sides"),
        ("C", &[0], "would discard 1000 m"),
        ("A", &[400], "would discard 600 m"),
    ] {
        through_line["buffer_stops"] = (positions.iter())
            .map(|position| json!({"id": format!("b{position}"), "track": track, "position": position}))
            .collect();
        let message = import_document(&through_line).unwrap_err();
        let expected = format!(r#"buffer_stop="b{}": {expected}"#, positions[0]);
        assert!(message.contains(&expected), "{message}");
    }
}

#[test]
fn discarded_track_is_reported_unless_it_is_a_short_overrun() {
    let mut document = create_point_switch();
    document["buffer_stops"][1]["position"] = json!(990);
    document["buffer_stops"][2]["position"] = json!(990);
    append_record(
        &mut document,
        "detectors",
        json!({"id": "d", "track": "B2", "position": 995}),
    );
    let warnings = import_document(&document).unwrap().warnings.join("\n");
    assert!(
        (warnings.lines()).any(|it| it.ends_with(r#"discarded: 2, for example "bA", "bB2""#)),
        "{warnings}"
    );
}

#[test]
fn unknown_ports_and_repeated_switch_types_are_refused() {
    let message = import_document(&create_star("link", &["A", "B", "C"])).unwrap_err();
    assert!(message.contains(r#"has no port "C""#), "{message}");
    let mut document = create_point_switch();
    document["extended_switch_types"] =
        json!([{"id": "x", "groups": {}}, {"id": "x", "groups": {"1": []}}]);
    let message = import_document(&document).unwrap_err();
    assert!(
        message.contains(r#"extended_switch_types[1].id="x":"#),
        "{message}"
    );
}

#[test]
fn a_curve_follows_its_tracks_within_the_tolerance() {
    const RADIUS_DEGREES: f64 = 0.005;
    // Both tracks leave the joint on one circle, in opposite directions.
    let mut document = create_star("link", &["A", "B"]);
    for (index, sign) in [1.0, -1.0].into_iter().enumerate() {
        let angles = (0..=500).map(|step| sign * f64::from(step) / 300.0);
        let points =
            angles.map(|angle| [angle.sin(), 1.0 - angle.cos()].map(|it| it * RADIUS_DEGREES));
        document["track_sections"][index]["geo"] = json!({"coordinates": Vec::from_iter(points)});
    }
    let layout = import_document(&document).unwrap().layout;
    let centre = Coordinate {
        longitude: 0.0,
        latitude: RADIUS_DEGREES,
    };
    let radius_m = centre.project(Coordinate::default()).y_m;
    for segment in layout.segments() {
        let points = layout.segment_polyline(segment);
        assert!((3..40).contains(&points.len()), "{points:?}");
        for pair in points.windows(2) {
            let Point { x_m, y_m } = pair[0].interpolate(pair[1], 0.5);
            let error_m = (x_m.hypot(y_m - radius_m) - radius_m).abs();
            assert!(error_m <= 0.5, "segment={segment}, error_m={error_m}");
        }
    }
}

#[test]
fn links_name_the_positions_of_their_switches() {
    let four_ports = ["A1", "A2", "B1", "B2"];
    let connect = |port| json!({"src": "A", "dst": port});
    for (switch_type, ports, expected) in [
        ("crossing", &four_ports[..], ""),
        (
            "point_switch",
            &["A", "B1", "B2"],
            "dA-dB1=A_B1 dA-dB2=A_B2",
        ),
        (
            "single_slip_switch",
            &four_ports,
            "dA1-dB1=STATIC dA1-dB2=A1_B2 dA2-dB2=STATIC",
        ),
        (
            "double_slip_switch",
            &four_ports,
            "dA1-dB1=A1_B1 dA1-dB2=A1_B2 dA2-dB1=A2_B1 dA2-dB2=A2_B2",
        ),
        ("bridge", &["A", "B"], "dA-dB=lowered"),
        ("derailer", &["A", "B"], "dA-dB=A_B"),
        ("one_group", &["A", "B", "C"], "dA-dB=A_B dA-dC=A_C"),
    ] {
        let mut document = create_star(switch_type, ports);
        document["extended_switch_types"] = json!([
            {"id": "bridge", "groups": {"lifted": [], "lowered": [connect("B")]}},
            {"id": "derailer", "groups": {"on": [], "off": [connect("B"), {"src": "B", "dst": "A"}]}},
            {"id": "one_group", "groups": {"all": [connect("B"), connect("C")]}},
        ]);
        let import = import_document(&document).unwrap();
        let layout = &import.layout;
        let mut descriptions = Vec::new();
        for segment in layout.segments().step_by(2) {
            let [from, to] = [layout.segment_entry(segment), layout.segment_exit(segment)]
                .map(|id| &import.boundary_names[id.number() as usize]);
            for position in layout.segment_switch_positions(segment) {
                let switch = &layout.block_switches(layout.segment_block(segment))[0];
                let name = &switch.positions[usize::from(position.position_index)];
                assert_eq!(switch.name, "S");
                descriptions.push(format!("{from}-{to}={name}"));
            }
        }
        descriptions.sort();
        assert_eq!(descriptions.join(" "), expected);
    }
}

#[test]
fn a_segment_has_the_lowest_speed_of_its_direction() {
    let mut document = create_star("link", &["A", "B"]);
    document["speed_sections"] = [
        (json!(44.4444), "A", [0, 1000], "BOTH"),
        (json!(16.6666), "A", [50, 100], "START_TO_STOP"),
        (json!(25), "B", [99, 101], "START_TO_STOP"),
        (json!(10), "B", [500, 600], "STOP_TO_START"),
        (Value::Null, "B", [0, 1000], "BOTH"),
        (json!(5), "X", [0, 1000], "BOTH"),
        (json!(50), "B", [0, 1000], "BOTH"),
    ]
    .map(|(speed, track, [begin, end], directions)| {
        let range = json!({"track": track, "begin": begin, "end": end, "applicable_directions": directions});
        json!({"speed_limit": speed, "track_ranges": [range]})
    })
    .into();
    let Import {
        layout, warnings, ..
    } = import_document(&document).unwrap();
    // The first segment runs against track A, and then along track B.
    let speeds_kmh = Vec::from_iter(
        layout
            .segments()
            .map(|id| layout.segment_line_speed_kmh(id)),
    );
    assert_eq!(speeds_kmh, [90, 60, 160, 160, 90, 36].map(Some));
    assert!(warnings[0].contains("speed_sections[5]"), "{warnings:?}");
    document["speed_sections"][0]["speed_limit"] = json!(0);
    let message = import_document(&document).unwrap_err();
    assert!(
        message.contains("speed_sections[0].speed_limit=0"),
        "{message}"
    );
}

#[test]
fn boundaries_of_tracks_without_a_usable_geometry_are_nominal() {
    let mut document = create_point_switch();
    document["track_sections"][0]["geo"] = json!({"coordinates": [[7, 50], [7, 50.009]]});
    document["track_sections"][1]["geo"] = json!({"coordinates": [[7, 50], [7, 50]]});
    let import = import_document(&document).unwrap();
    let names = ((0..).zip(&import.boundary_names)).filter_map(|(number, name)| {
        import
            .layout
            .is_nominal(BoundaryId(2 * number))
            .then_some(name)
    });
    assert_eq!(Vec::from_iter(names), ["dB1", "bB1", "dB2", "bB2"]);
}

fn create_speed_section(
    speed_m_s: f64,
    track: &str,
    [begin, end]: [f64; 2],
    directions: &str,
) -> Value {
    let range =
        json!({"track": track, "begin": begin, "end": end, "applicable_directions": directions});
    json!({"speed_limit": speed_m_s, "track_ranges": [range]})
}

/// The blocks around a joint, on track A and on track B, at 180 km/h.
fn create_fast_line() -> Value {
    let mut document = create_star("link", &["A", "B"]);
    let sections = ["A", "B"].map(|track| create_speed_section(50.0, track, [0.0, 1000.0], "BOTH"));
    document["speed_sections"] = sections.into();
    document
}

#[track_caller]
fn assert_limited(document: &Value, expected_kmh: [u16; 6], description: &str, name: &str) {
    let Import {
        layout, warnings, ..
    } = import_document(document).unwrap();
    let speeds_kmh = Vec::from_iter(
        layout
            .segments()
            .map(|id| layout.segment_line_speed_kmh(id)),
    );
    assert_eq!(speeds_kmh, expected_kmh.map(Some));
    let is_expected =
        |it: &String| it.contains(description) && it.ends_with(&format!("1, for example {name:?}"));
    assert!(warnings.iter().any(is_expected), "{warnings:?}");
}

#[test]
fn track_outside_every_speed_section_is_limited_and_reported() {
    let mut document = create_fast_line();
    document["speed_sections"] = json!([
        // This gap is a rounding error.
        create_speed_section(50.0, "A", [0.0, 400.0], "BOTH"),
        create_speed_section(50.0, "A", [400.3, 1000.0], "BOTH"),
        create_speed_section(50.0, "B", [0.0, 1000.0], "START_TO_STOP"),
        create_speed_section(50.0, "B", [0.0, 400.0], "STOP_TO_START"),
        create_speed_section(50.0, "B", [410.0, 1000.0], "STOP_TO_START"),
    ]);
    assert_limited(
        &document,
        [180, 180, 180, 180, 180, 20],
        "without a known speed",
        "B",
    );
}

#[test]
fn a_limit_for_a_category_of_trains_applies_to_all() {
    let mut document = create_fast_line();
    document["speed_sections"][1]["speed_limit_by_tag"] = json!({"MA100": 25, "V200": 55});
    assert_limited(
        &document,
        [90, 90, 180, 180, 90, 90],
        "some trains",
        "speed_sections[1]",
    );
}

#[test]
fn level_crossings_and_derailers_are_limited_and_reported() {
    let mut document = create_fast_line();
    document["level_crossings"] = json!([{"id": "LC", "parts": [{"track": "A", "position": 500}]}]);
    assert_limited(
        &document,
        [180, 180, 20, 20, 180, 180],
        "level crossings",
        "LC",
    );
    document["level_crossings"][0]["parts"][0]["track"] = json!("X");
    let message = import_document(&document).unwrap_err();
    assert!(
        message.contains(r#"level_crossings[0].parts[0].track="X""#),
        "{message}"
    );

    let mut document = create_fast_line();
    document["switches"][0]["switch_type"] = json!("trap");
    document["extended_switch_types"] =
        json!([{"id": "trap", "groups": {"on": [], "off": [{"src": "A", "dst": "B"}]}}]);
    assert_limited(&document, [20, 20, 180, 180, 180, 180], "derailers", "S");
}

#[test]
fn an_unknown_field_of_the_infrastructure_is_reported() {
    let mut document = create_fast_line();
    document["signals"] = json!([]);
    document["flood_gates"] = json!([{"track": "A"}]);
    assert_limited(&document, [180; 6], "unknown fields", "flood_gates");
}

/// A turnout at 180 km/h, with the detectors `positions_m` on B1. Its legs diverge at 1 in `ratio`.
fn create_drawn_turnout(ratio: Option<f64>, positions_m: &[f64]) -> Value {
    let mut document = create_point_switch();
    let tracks = ["A", "B1", "B2"];
    let sections = tracks.map(|track| create_speed_section(50.0, track, [0.0, 1000.0], "BOTH"));
    document["speed_sections"] = sections.into();
    if let Some(ratio) = ratio {
        for (index, (x, y)) in [(-1.0, 0.0), (1.0, 0.0), (1.0, 1.0 / ratio)]
            .into_iter()
            .enumerate()
        {
            document["track_sections"][index]["geo"] =
                json!({"coordinates": [[0, 0], [0.009 * x, 0.009 * y]]});
        }
    }
    document["detectors"].as_array_mut().unwrap().remove(1);
    for position in positions_m {
        let detector = json!({"id": format!("d{position}"), "track": "B1", "position": position});
        append_record(&mut document, "detectors", detector);
    }
    document
}

#[test]
fn a_fouling_detector_is_removed_unless_that_costs_a_track_for_a_train() {
    let removal = r#"clearance: 1, for example "d30""#;
    let limit = r#"inside their clearance, limited to --hazard-speed-kmh=20: 1, for example "S""#;
    for (ratio, positions_m, expected_block_count, expected_kmh, expected_warning) in [
        (Some(18.0), &[72.0][..], 4, 180, ""),
        (Some(18.0), &[30.0, 90.0], 4, 180, removal),
        (Some(18.0), &[66.0], 4, 20, limit),
        (Some(5.0), &[30.0, 90.0], 5, 180, ""),
        (
            None,
            &[40.0],
            4,
            180,
            r#"diverge at 1:9: 1, for example "S""#,
        ),
        (None, &[30.0], 4, 20, limit),
    ] {
        let import = import_document(&create_drawn_turnout(ratio, positions_m)).unwrap();
        let layout = &import.layout;
        let segments = layout.block_segments(layout.find_block("S").unwrap());
        let speeds_kmh = Vec::from_iter(segments.map(|it| layout.segment_line_speed_kmh(it)));
        let context = format!(
            "ratio={ratio:?}, positions_m={positions_m:?}, {:?}",
            import.warnings
        );
        assert_eq!(
            (layout.block_count(), speeds_kmh),
            (expected_block_count, vec![Some(expected_kmh); 4]),
            "{context}"
        );
        let is_reported = import
            .warnings
            .iter()
            .any(|it| it.ends_with(expected_warning));
        assert_eq!(
            import.warnings.concat().contains("clearance"),
            [removal, limit].contains(&expected_warning),
            "{context}"
        );
        assert!(is_reported || expected_warning.is_empty(), "{context}");
    }
}

#[test]
fn no_merged_block_exceeds_the_limit_of_its_links() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        create_drawn_turnout(Some(18.0), &[30.0, 90.0]).to_string(),
    )
    .unwrap();
    for (max_merged_link_count, expected_block_count) in [(0, 5), (1, 5), (2, 4)] {
        let options = ImportOptions {
            max_merged_link_count,
            ..ImportOptions::default()
        };
        let import = import_layout(file.path(), &options).unwrap();
        assert_eq!(import.layout.block_count(), expected_block_count);
        assert_eq!(
            import.limited_elements.is_empty(),
            expected_block_count == 4
        );
    }
}

#[test]
fn a_fouling_zone_can_end_at_a_track_without_a_geometry() {
    // The legs run 1 m apart, and the zone's last metre contains the beginning of track D.
    let mut document = create_drawn_turnout(Some(1000.0), &[]);
    document["buffer_stops"] = json!([]);
    document["speed_sections"] = json!([]);
    let draw_track = |id: &str, [start_m, end_m]: [f64; 2]| {
        let coordinates = [start_m, end_m].map(|it| [it / 111_195.0, 0.0]);
        json!({"id": id, "length": end_m - start_m, "geo": {"coordinates": coordinates}})
    };
    document["track_sections"][1] = draw_track("B1", [0.0, 0.7]);
    for (track, previous) in [
        (draw_track("C", [0.7, 225.2]), "B1"),
        (json!({"id": "D", "length": 100}), "C"),
    ] {
        let link = create_link((previous, "END"), (track["id"].as_str().unwrap(), "BEGIN"));
        append_record(&mut document, "switches", link);
        append_record(&mut document, "track_sections", track);
    }
    let elements = import_document(&document).unwrap().limited_elements;
    assert!(elements[&LimitCause::FoulingBoundary].contains("S"));
}
