//! Imports of small OpenStreetMap PBF files, which the tests encode.

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;
use rand::seq::SliceRandom;
use vumara_layout::{BlockId, Layout};
use vumara_layout_import::{Import, ImportOptions, import_layout};

const STRINGS: [&[u8]; 28] = [
    b"",
    b"railway",
    b"rail",
    b"name",
    b"K\xf6ln",
    b"stop",
    b"Bonn Hbf",
    b"railway_crossing",
    b"switch",
    b"railway:switch",
    b"single_slip",
    b"double_slip",
    b"buffer_stop",
    b"maxspeed",
    b"120",
    b"maxspeed:backward",
    b"50 mph",
    b"railway:turnout_side",
    b"left",
    b"railway:maxspeed:diverging",
    b"40",
    b"signals",
    b"railway:maxspeed:straight",
    b"15 mph/40 mph",
    b"maxspeed:forward",
    b"0",
    b"slow",
    b"disused",
];
/// Tags, as indexes into `STRINGS`.
const RAIL: (u64, u64) = (1, 2);
const LATIN_1_NAME: (u64, u64) = (3, 4);
const STOP: (u64, u64) = (1, 5);
const STATION_NAME: (u64, u64) = (3, 6);
const CROSSING: (u64, u64) = (1, 7);
const SWITCH: (u64, u64) = (1, 8);
const SINGLE_SLIP: (u64, u64) = (9, 10);
const DOUBLE_SLIP: (u64, u64) = (9, 11);
const BUFFER_STOP: (u64, u64) = (1, 12);
const SPEED_120: (u64, u64) = (13, 14);
const BACKWARD_50_MPH: (u64, u64) = (15, 16);
const LEFT_TURNOUT: (u64, u64) = (17, 18);
const DIVERGING_40: (u64, u64) = (19, 20);
const SIGNALLED_SPEED: (u64, u64) = (13, 21);
const STRAIGHT_40: (u64, u64) = (22, 20);
const SLASHED_SPEEDS: (u64, u64) = (13, 23);
const FORWARD_0: (u64, u64) = (24, 25);
const WORDED_SPEED: (u64, u64) = (13, 26);
const DISUSED: (u64, u64) = (1, 27);
/// 0.001 degrees, or 111 m, in the file's unit of 100 nanodegrees.
const STEP: i64 = 10_000;

fn encode_varint(value: u64) -> Vec<u8> {
    match value {
        0..128 => vec![value as u8],
        _ => [vec![value as u8 | 128], encode_varint(value >> 7)].concat(),
    }
}

fn encode_number(field: u64, value: u64) -> Vec<u8> {
    [field << 3, value].map(encode_varint).concat()
}

fn encode_bytes(field: u64, bytes: &[u8]) -> Vec<u8> {
    let prefix = [field << 3 | 2, bytes.len() as u64].map(encode_varint);
    [&prefix.concat(), bytes].concat()
}

fn encode_zigzag(value: i64) -> u64 {
    (value << 1 ^ value >> 63) as u64
}

fn encode_deltas(field: u64, values: &[i64]) -> Vec<u8> {
    let deltas = (values.iter().zip([0].iter().chain(values))).map(|(value, last)| value - last);
    encode_bytes(
        field,
        &Vec::from_iter(deltas.map(encode_zigzag).flat_map(encode_varint)),
    )
}

fn encode_tags(tags: &[(u64, u64)]) -> Vec<u8> {
    let (keys, values): (Vec<_>, Vec<_>) =
        tags.iter().map(|tag| (tag.0 as u8, tag.1 as u8)).unzip();
    [encode_bytes(2, &keys), encode_bytes(3, &values)].concat()
}

fn encode_node(id: i64, latitude: i64, longitude: i64, tags: &[(u64, u64)]) -> Vec<u8> {
    let numbers = [(1, id), (8, latitude), (9, longitude)]
        .map(|(field, value)| encode_number(field, encode_zigzag(value)));
    encode_bytes(1, &[numbers.concat(), encode_tags(tags)].concat())
}

/// Nodes 1 to `count`, on the equator.
fn encode_line(count: i64) -> Vec<u8> {
    (1..=count)
        .flat_map(|id| encode_node(id, 0, id * STEP, &[]))
        .collect()
}

fn encode_way(id: u64, nodes: &[i64], tags: &[(u64, u64)], other_fields: &[u8]) -> Vec<u8> {
    let fields = [
        encode_number(1, id),
        encode_tags(tags),
        encode_deltas(8, nodes),
    ];
    encode_bytes(3, &[&fields.concat(), other_fields].concat())
}

/// `content_field` is 1 for raw data, and otherwise selects a compression.
fn encode_blob(kind: &str, content_field: u64, content: &[u8]) -> Vec<u8> {
    let blob = encode_bytes(content_field, content);
    let header = [
        encode_bytes(1, kind.as_bytes()),
        encode_number(3, blob.len() as u64),
    ]
    .concat();
    [&(header.len() as u32).to_be_bytes()[..], &header, &blob].concat()
}

fn encode_file(required_feature: &str, groups: &[Vec<u8>]) -> Vec<u8> {
    encode_file_with_strings(required_feature, &STRINGS, groups)
}

fn encode_file_with_strings(
    required_feature: &str,
    strings: &[&[u8]],
    groups: &[Vec<u8>],
) -> Vec<u8> {
    let mut bytes = encode_blob(
        "OSMHeader",
        1,
        &encode_bytes(4, required_feature.as_bytes()),
    );
    let strings = encode_bytes(
        1,
        &Vec::from_iter(strings.iter().flat_map(|text| encode_bytes(1, text))),
    );
    for group in groups {
        bytes.extend(encode_blob(
            "OSMData",
            1,
            &[&strings[..], &encode_bytes(2, group)].concat(),
        ));
    }
    bytes
}

fn import_bytes(bytes: &[u8]) -> Result<Layout, String> {
    run_import(bytes).map(|import| import.layout)
}

fn run_import(bytes: &[u8]) -> Result<Import, String> {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    import_layout(file.path(), &ImportOptions::default()).map_err(|error| error.to_string())
}

fn import_groups(groups: &[Vec<u8>]) -> Result<Layout, String> {
    import_bytes(&encode_file("OsmSchema-V0.6", groups))
}

fn measure_length_m(groups: &[Vec<u8>]) -> u64 {
    import_groups(groups).unwrap().summarize().total_length_m
}

#[track_caller]
fn assert_refused(result: Result<Layout, String>, expected: &str) {
    let message = result.unwrap_err();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn coordinates_in_ways_are_read() {
    // osmium marks node 6 as absent from the extract.
    let undefined = i32::MAX.into();
    let latitudes = encode_deltas(9, &[0, 0, 0, 0, 0, undefined]);
    let longitudes = encode_deltas(
        10,
        &[STEP, 2 * STEP, 3 * STEP, 4 * STEP, 5 * STEP, undefined],
    );
    let way = encode_way(
        1,
        &[1, 2, 3, 4, 5, 6],
        &[RAIL],
        &[latitudes, longitudes].concat(),
    );
    assert_eq!(measure_length_m(&[encode_line(2), way]), 445);
}

#[test]
fn unsupported_required_features_are_refused_by_name() {
    let groups = [encode_line(2), encode_way(1, &[1, 2], &[RAIL], &[])];
    for feature in ["HistoricalInformation", "OsmSchema-V0.7"] {
        let expected = format!("required_features={feature:?}");
        assert_refused(import_bytes(&encode_file(feature, &groups)), &expected);
    }
}

#[test]
fn deleted_ways_and_copies_add_no_track_and_versions_are_refused() {
    let way = encode_way(1, &[1, 2], &[RAIL], &[]);
    let deleted_way = encode_way(2, &[2, 3], &[RAIL], &encode_bytes(4, &encode_number(6, 0)));
    let groups = [
        encode_line(3),
        encode_line(3),
        way.clone(),
        way.clone(),
        deleted_way,
    ];
    assert_eq!(measure_length_m(&groups), 111);
    let newer_way = encode_way(1, &[2, 3], &[RAIL], &[]);
    assert_refused(
        import_groups(&[encode_line(3), way, newer_way]),
        "way=1: occurs in several",
    );
}

/// Field 4 of a node or way, with its version and visibility.
fn encode_metadata(version: u64, is_visible: bool) -> Vec<u8> {
    let fields = [(1, version), (6, is_visible.into())];
    encode_bytes(4, &fields.map(|it| encode_number(it.0, it.1)).concat())
}

#[test]
fn a_way_with_a_version_that_is_no_track_is_refused() {
    let way = encode_way(1, &[1, 2], &[RAIL], &encode_metadata(1, true));
    for (other_way, expects_time_filter) in [
        (
            encode_way(1, &[1, 2], &[DISUSED], &encode_metadata(2, true)),
            true,
        ),
        (encode_way(1, &[1, 2], &[], &encode_metadata(2, true)), true),
        (encode_way(1, &[], &[], &encode_metadata(2, false)), true),
        (encode_way(1, &[1, 2], &[DISUSED], &[]), false),
        (encode_way(1, &[2, 3], &[], &[]), false),
    ] {
        let message = import_groups(&[encode_line(3), way.clone(), other_way]).unwrap_err();
        assert!(message.contains("way=1: occurs in several"), "{message}");
        assert_eq!(message.contains("time-filter"), expects_time_filter);
    }
}

#[test]
fn an_untagged_copy_loses_no_tag() {
    let mut groups = vec![
        encode_line(1),
        encode_node(2, 0, 2 * STEP, &[STOP, STATION_NAME]),
        encode_node(3, 0, 3 * STEP, &[BUFFER_STOP]),
        encode_node(4, 0, 4 * STEP, &[]),
        encode_way(1, &[1, 2, 3, 4], &[RAIL, SPEED_120], &[]),
    ];
    let expected = import_groups(&groups).unwrap().digest();
    groups.extend([encode_line(4), encode_way(1, &[1, 2, 3, 4], &[], &[])]);
    for _ in 0..2 {
        assert_eq!(import_groups(&groups).unwrap().digest(), expected);
        groups.reverse();
    }
    groups.push(encode_node(3, STEP, 3 * STEP, &[]));
    assert_refused(import_groups(&groups), "node=3: occurs in several");
}

#[test]
fn a_map_with_junctions_and_without_node_tags_is_reported() {
    for (tags, expects_warning) in [(&[][..], true), (&[SWITCH], false)] {
        let groups = encode_junction(tags, &[&[180, 0], &[10]]);
        let import = run_import(&encode_file("OsmSchema-V0.6", &groups)).unwrap();
        let has_warning = import.warnings.concat().contains("no node of the track");
        assert_eq!(has_warning, expects_warning, "{:?}", import.warnings);
    }
}

#[test]
fn invalid_utf8_hides_no_later_tag() {
    let stop = encode_node(3, 0, 3 * STEP, &[LATIN_1_NAME, STOP]);
    let way = encode_way(1, &[1, 2, 3], &[LATIN_1_NAME, RAIL], &[]);
    let summary = import_groups(&[encode_line(2), stop, way])
        .unwrap()
        .summarize();
    assert_eq!((summary.total_length_m, summary.platform_count), (222, 1));
}

#[test]
fn stop_positions_keep_their_station_name() {
    let stop = encode_node(3, 0, 3 * STEP, &[STOP, STATION_NAME]);
    let layout = import_groups(&[
        encode_line(2),
        stop,
        encode_way(1, &[1, 2, 3], &[RAIL], &[]),
    ]);
    assert_eq!(layout.unwrap().block_station(BlockId(0)), Some("Bonn Hbf"));
}

#[test]
fn misplaced_nodes_are_refused() {
    for (latitude, expected) in [
        (
            50_000 * STEP,
            "way=1: its consecutive nodes 2 (latitude 0.0000",
        ),
        (91_000 * STEP, "node/3=[0.0, 91.0]:"),
    ] {
        let way = encode_way(1, &[1, 2, 3], &[RAIL], &[]);
        let groups = [encode_line(2), encode_node(3, latitude, 0, &[]), way];
        assert_refused(import_groups(&groups), expected);
    }
}

#[test]
fn node_degree_and_block_count_are_limited() {
    let star = (2..=66).flat_map(|id| encode_way(id as u64, &[1, id], &[RAIL], &[]));
    assert_refused(
        import_groups(&[encode_line(66), star.collect()]),
        "node=1: joins more than 64",
    );

    // Each of the 1,000 nodes adds 89 km.
    let ids = Vec::from_iter(1..=1000);
    let nodes = (ids.iter()).flat_map(|&id| encode_node(id, id % 2 * 800 * STEP, id * STEP, &[]));
    let groups = [nodes.collect(), encode_way(1, &ids, &[RAIL], &[])];
    assert_refused(import_groups(&groups), "the limit for a file of this size");
}

#[test]
fn unsupported_compression_is_named() {
    const LZ4_FIELD: u64 = 6;
    assert_refused(
        import_bytes(&encode_blob("OSMHeader", LZ4_FIELD, b"data")),
        "LZ4",
    );
}

#[test]
fn a_file_that_ends_within_a_blob_is_refused() {
    let groups = [
        encode_line(5),
        encode_way(1, &[1, 2, 3], &[RAIL], &[]),
        encode_way(2, &[3, 4, 5], &[RAIL], &[]),
    ];
    let bytes = encode_file("OsmSchema-V0.6", &groups);
    let last_offset = encode_file("OsmSchema-V0.6", &groups[..2]).len();
    import_bytes(&bytes).unwrap();
    let accepted_lengths =
        (last_offset + 1..bytes.len()).filter(|&length| import_bytes(&bytes[..length]).is_ok());
    assert_eq!(Vec::from_iter(accepted_lengths), [0; 0]);
}

/// The junction, a second node at its position, and two nodes that the file lacks.
const CENTRE: i64 = 1000;
const COINCIDENT: i64 = 1001;
const ABSENT: [i64; 2] = [2000, 2001];

/// Node `k`, below 360, is 222 m from the junction at a heading of `k` degrees.
fn encode_junction_nodes(tags: &[(u64, u64)]) -> Vec<Vec<u8>> {
    let outer_nodes = (0..360).map(|id| {
        let (sine, cosine) = (id as f64).to_radians().sin_cos();
        let [latitude, longitude] = [sine, cosine].map(|it| (it * 2.0 * STEP as f64) as i64);
        encode_node(id, latitude, longitude, &[])
    });
    let inner_nodes = [
        encode_node(CENTRE, 0, 0, tags),
        encode_node(COINCIDENT, 0, 0, &[]),
    ];
    outer_nodes.chain(inner_nodes).collect()
}

/// Each of `ways` has the junction inserted after its first node.
fn encode_junction(tags: &[(u64, u64)], ways: &[&[i64]]) -> Vec<Vec<u8>> {
    let mut elements = encode_junction_nodes(tags);
    for (id, way) in (1..).zip(ways) {
        elements.push(encode_way(
            id,
            &[&[way[0], CENTRE], &way[1..]].concat(),
            &[RAIL, SPEED_120],
            &[],
        ));
    }
    elements
}

/// Lists the headings that the junction connects, and `?` if a warning names it.
fn describe_turns(tags: &[(u64, u64)], ways: &[&[i64]]) -> String {
    let bytes = encode_file("OsmSchema-V0.6", &[encode_junction(tags, ways).concat()]);
    let Import {
        layout, warnings, ..
    } = run_import(&bytes).unwrap();
    let compute_heading = |segment| {
        let [from, to] = [layout.segment_entry(segment), layout.segment_exit(segment)]
            .map(|id| layout.boundary_position(id));
        ((to.y_m - from.y_m)
            .atan2(to.x_m - from.x_m)
            .to_degrees()
            .round() as i64)
            .rem_euclid(360)
    };
    let mut turns = Vec::new();
    for first in layout.segments() {
        for last in layout
            .successors(first)
            .flat_map(|id| layout.successors(id))
        {
            let [from, to] = [layout.segment_reverse(first), last].map(compute_heading);
            turns.extend((from < to).then(|| format!("{from}-{to}")));
        }
    }
    turns.sort();
    turns.extend((layout.block_count() == 1).then(|| "plain".into()));
    let is_undetermined = |it: &String| it.contains("not determine") && it.contains("node/1000");
    turns.extend(warnings.iter().any(is_undetermined).then(|| "?".into()));
    turns.join(" ")
}

#[test]
fn a_crossing_has_no_turn() {
    let cases: [(&[&[i64]], &str); 6] = [
        (&[&[0, 186], &[6, 180]], "0-180 6-186"),
        (&[&[0, 180], &[20, 200], &[40, 220]], "0-180 20-200 40-220"),
        (&[&[0], &[180], &[20], &[200], &[40]], "0-180 20-200 ?"),
        // The cut-off leg is straighter than the curved track.
        (&[&[0, 184], &[181, ABSENT[0]]], "0-184 ?"),
        (&[&[0, ABSENT[0]], &[184, ABSENT[1]]], "?"),
        (&[&[0, 180], &[45]], "0-180 ?"),
    ];
    for tags in [&[CROSSING][..], &[]] {
        assert_eq!(
            cases.map(|case| describe_turns(tags, case.0)),
            cases.map(|case| case.1)
        );
    }
}

#[test]
fn a_crossing_with_unmapped_legs_has_no_turn() {
    let cases: [(&[&[i64]], &str); 6] = [
        (&[&[0, 184], &[181]], "0-184 ?"),
        (&[&[0], &[179], &[182]], "?"),
        (&[&[0], &[200]], "?"),
        (&[&[0, COINCIDENT, 240]], "?"),
        (&[&[0], &[184]], "plain"),
        (&[&[0, 190]], "plain"),
    ];
    assert_eq!(
        cases.map(|case| describe_turns(&[CROSSING], case.0)),
        cases.map(|case| case.1)
    );
}

#[test]
fn a_switch_has_only_the_turns_that_the_map_determines() {
    let straight_ways: &[&[i64]] = &[&[0, 180], &[6, 186]];
    let cases: [(&[_], &[&[i64]], &str); 9] = [
        (
            &[SWITCH, DOUBLE_SLIP],
            straight_ways,
            "0-180 0-186 6-180 6-186",
        ),
        (&[SWITCH, SINGLE_SLIP], straight_ways, "0-180 6-186 ?"),
        (&[SWITCH], straight_ways, "0-180 6-186 ?"),
        (
            &[SWITCH, SINGLE_SLIP],
            &[&[0, 186], &[6], &[180]],
            "0-180 0-186 6-186",
        ),
        (
            &[SWITCH, SINGLE_SLIP],
            &[&[6, 180], &[0], &[186]],
            "0-180 6-180 6-186",
        ),
        (
            &[SWITCH, SINGLE_SLIP],
            &[&[6, 180], &[0, 186]],
            "0-180 6-186 ?",
        ),
        (&[SWITCH, SINGLE_SLIP], &[&[0, 180], &[186]], "0-180 ?"),
        (&[SWITCH], &[&[0, 180], &[174], &[186]], "0-174 0-180 0-186"),
        (&[SWITCH], &[&[0, COINCIDENT, 6]], "?"),
    ];
    assert_eq!(
        cases.map(|case| describe_turns(case.0, case.1)),
        cases.map(|case| case.2)
    );
}

#[test]
fn every_permutation_of_the_elements_has_the_same_digest() {
    let ways: [&[i64]; 4] = [&[0, 180, 150, 120], &[6], &[186, 180], &[0, 180]];
    let mut elements = encode_junction(&[SWITCH, DOUBLE_SLIP], &ways);
    let expected = import_groups(&elements).unwrap().digest();
    for seed in 0..30 {
        elements.shuffle(&mut ChaCha8Rng::seed_from_u64(seed));
        assert_eq!(
            import_groups(&elements).unwrap().digest(),
            expected,
            "seed={seed}"
        );
    }
}

#[test]
fn buffer_stops_that_divide_or_discard_track_are_reported() {
    let mut groups =
        Vec::from_iter((1..=3).map(|id| encode_node(id, 0, id * STEP, &[BUFFER_STOP])));
    groups.extend([
        encode_node(4, 0, 9 * STEP, &[]),
        encode_way(1, &[1, 2, 3, 4], &[RAIL], &[]),
    ]);
    let import = run_import(&encode_file("OsmSchema-V0.6", &groups)).unwrap();
    let warnings = import.warnings.join("\n");
    for expected in [
        r#"divided there: 1, for example "node/2""#,
        r#"discarded: 1, for example "node/3""#,
    ] {
        assert!(warnings.contains(expected), "{warnings}");
    }
}

#[test]
fn switches_line_speeds_and_curves_are_kept() {
    let mut elements = encode_junction_nodes(&[SWITCH, LEFT_TURNOUT, DIVERGING_40]);
    elements.extend([
        encode_way(
            1,
            &[180, CENTRE, 0],
            &[RAIL, SPEED_120, BACKWARD_50_MPH],
            &[],
        ),
        encode_way(2, &[CENTRE, 10], &[RAIL, SPEED_120], &[]),
    ]);
    let layout = import_groups(&elements).unwrap();
    let block = layout.find_block("node/1000").unwrap();
    let switch = &layout.block_switches(block)[0];
    let mut descriptions = Vec::from_iter(layout.block_segments(block).map(|segment| {
        let points = layout.segment_polyline(segment);
        let direction = if points[0].x_m < points[1].x_m {
            "east"
        } else {
            "west"
        };
        let index = layout.segment_switch_positions(segment)[0].position_index;
        let speed_kmh = layout.segment_line_speed_kmh(segment).unwrap();
        (
            &*switch.positions[usize::from(index)],
            direction,
            speed_kmh,
            points.len(),
        )
    }));
    descriptions.sort();
    let expected = [
        ("left", "east", 40, 3),
        ("left", "west", 40, 3),
        ("right", "east", 120, 2),
        ("right", "west", 80, 2),
    ];
    assert_eq!(descriptions, expected);
}

fn list_speeds(layout: &Layout, name: &str) -> Vec<Option<u16>> {
    let segments = layout.block_segments(layout.find_block(name).unwrap());
    Vec::from_iter(segments.map(|segment| layout.segment_line_speed_kmh(segment)))
}

#[test]
fn a_junction_whose_tags_name_no_branch_has_their_speed_on_all_links() {
    let (turnout, crossing): (&[&[i64]], &[&[i64]]) =
        (&[&[180, 0], &[10]], &[&[0, 180], &[6, 186]]);
    for (tags, ways) in [
        (&[SWITCH, DIVERGING_40][..], turnout),
        (&[SWITCH, LEFT_TURNOUT, STRAIGHT_40], turnout),
        (&[SWITCH, DOUBLE_SLIP, LEFT_TURNOUT, DIVERGING_40], crossing),
        (&[CROSSING, STRAIGHT_40], crossing),
    ] {
        let speeds_kmh = list_speeds(
            &import_groups(&encode_junction(tags, ways)).unwrap(),
            "node/1000",
        );
        assert_eq!(
            speeds_kmh,
            vec![Some(40); speeds_kmh.len().max(4)],
            "tags={tags:?}"
        );
    }
}

#[test]
fn an_unknown_value_gives_its_lowest_speed_and_a_warning() {
    for (tags, expected, expects_warning) in [
        (&[RAIL, SLASHED_SPEEDS][..], [Some(24); 2], true),
        (&[RAIL, SPEED_120, FORWARD_0], [Some(1), Some(120)], true),
        (&[RAIL, WORDED_SPEED], [Some(20); 2], true),
        (
            &[RAIL, SIGNALLED_SPEED, BACKWARD_50_MPH],
            [Some(20), Some(80)],
            false,
        ),
    ] {
        let groups = [encode_line(2), encode_way(7, &[1, 2], tags, &[])];
        let import = run_import(&encode_file("OsmSchema-V0.6", &groups)).unwrap();
        assert_eq!(list_speeds(&import.layout, "way/7/1"), expected);
        let has_warning =
            (import.warnings.iter()).any(|it| it.contains("unknown value") && it.contains("way/7"));
        assert_eq!(has_warning, expects_warning, "tags={tags:?}");
    }
}

#[test]
fn a_slip_is_a_switch_and_a_crossing_is_not() {
    for (tags, expected_count) in [(&[][..], 0), (&[CROSSING], 0), (&[SWITCH, SINGLE_SLIP], 1)] {
        let layout = import_groups(&encode_junction(tags, &[&[0, 180], &[6, 186]])).unwrap();
        let block = layout.find_block("node/1000").unwrap();
        assert_eq!(layout.block_switches(block).len(), expected_count);
    }
}

/// Appends tags such as `"maxspeed=40,bridge=yes"` to `strings`, and returns their indexes.
fn intern_tags<'a>(strings: &mut Vec<&'a [u8]>, text: &'a str) -> Vec<(u64, u64)> {
    Vec::from_iter(text.split_terminator(',').map(|tag| {
        let (key, value) = tag.split_once('=').unwrap();
        strings.extend([key, value].map(str::as_bytes));
        (strings.len() as u64 - 2, strings.len() as u64 - 1)
    }))
}

/// Encodes a line of 3 blocks. Way 2 and node 3 are inside the second, and the rest has 120 km/h.
fn encode_tagged_line(node_tags: &str, way_tags: &str) -> Vec<u8> {
    let mut strings = STRINGS.to_vec();
    let [node_tags, way_tags] = [node_tags, way_tags].map(|it| intern_tags(&mut strings, it));
    let nodes = [(1, 0), (2, 5), (4, 7), (5, 12)].map(|(id, x)| encode_node(id, 0, x * STEP, &[]));
    let groups = [
        nodes.concat(),
        encode_node(3, 0, 6 * STEP, &node_tags),
        encode_way(1, &[1, 2], &[RAIL, SPEED_120], &[]),
        encode_way(2, &[2, 3, 4], &[&[RAIL][..], &way_tags].concat(), &[]),
        encode_way(3, &[4, 5], &[RAIL, SPEED_120], &[]),
    ];
    encode_file_with_strings("OsmSchema-V0.6", &strings, &groups)
}

#[track_caller]
fn assert_limited(bytes: &[u8], expected_kmh: [u16; 2], description: &str, name: &str) {
    let Import {
        layout, warnings, ..
    } = run_import(bytes).unwrap();
    let speeds_kmh = ["way/1/1", "way/1/2", "way/1/3"].map(|it| list_speeds(&layout, it));
    let expected = [[120; 2], expected_kmh, [120; 2]].map(|it| it.map(Some).to_vec());
    assert_eq!(speeds_kmh, expected, "{description}");
    let is_expected =
        |it: &String| it.contains(description) && it.ends_with(&format!("1, for example {name:?}"));
    assert!(
        warnings.iter().any(is_expected),
        "{description}: {warnings:?}"
    );
}

#[test]
fn a_way_without_a_speed_or_with_a_hazard_is_limited_and_reported() {
    for (tags, expected_kmh, description) in [
        ("", [20, 20], "without a known speed"),
        ("maxspeed=none", [20, 20], "without a known speed"),
        ("maxspeed:forward=100", [100, 20], "without a known speed"),
        ("maxspeed:freight=80", [20, 20], "without a known speed"),
        (
            "maxspeed=120,maxspeed:freight=80,maxspeed:tilting=160",
            [80, 80],
            "some trains",
        ),
        (
            "maxspeed=120,maxspeed:conditional=60 @ (22:00-06:00; Su 10:00-12:00)",
            [60, 60],
            "some trains",
        ),
        ("maxspeed=120,bridge=movable", [20, 20], "movable bridges"),
        (
            "maxspeed=10,bridge=yes,bridge:movable=swing",
            [10, 10],
            "movable bridges",
        ),
        ("maxspeed=120,disused=yes", [20, 20], "out of use"),
    ] {
        assert_limited(
            &encode_tagged_line("", tags),
            expected_kmh,
            description,
            "way/2",
        );
    }
}

#[test]
fn a_node_with_a_hazard_is_limited_and_reported() {
    for (tags, expected_kmh, description) in [
        ("railway=derail", 20, "derailers"),
        ("railway=signal;derail", 20, "derailers"),
        (
            "railway=level_crossing,crossing:barrier=half",
            20,
            "with barriers",
        ),
        (
            "railway=level_crossing,crossing:barrier=no,crossing:light=yes",
            20,
            "with lights",
        ),
        (
            "railway=level_crossing,crossing:barrier=no",
            20,
            "without protection",
        ),
        ("railway=crossing", 20, "unknown protection"),
        ("barrier=gate", 20, "gates"),
        ("railway=rail_brake", 20, "yard equipment"),
        ("railway=switch", 20, "only 2 legs"),
        ("railway=railway_crossing", 20, "only 2 legs"),
        ("maxspeed=30", 30, "some trains"),
        ("railway:signal:speed_limit:speed=60", 120, "speed signals"),
    ] {
        let bytes = encode_tagged_line(tags, "maxspeed=120");
        assert_limited(&bytes, [expected_kmh; 2], description, "node/3");
    }
}

#[test]
fn harmless_tags_limit_nothing() {
    let way_tags = "maxspeed=120,bridge=yes,bridge:movable=no,disused=no,maxspeed:source=Zs 3,maxspeed:tilting=160";
    let import = run_import(&encode_tagged_line(
        "railway=milestone,barrier=no",
        way_tags,
    ))
    .unwrap();
    assert_eq!(list_speeds(&import.layout, "way/1/2"), [Some(120); 2]);
    assert!(
        !import.warnings.concat().contains("limited"),
        "{:?}",
        import.warnings
    );
}

#[test]
fn a_diverging_branch_is_no_faster_than_the_straight_one() {
    let mut strings = STRINGS.to_vec();
    let mut tags = intern_tags(&mut strings, "railway:maxspeed:diverging=60");
    tags.extend([SWITCH, LEFT_TURNOUT, STRAIGHT_40]);
    let groups = encode_junction(&tags, &[&[180, 0], &[10]]);
    let layout = import_bytes(&encode_file_with_strings(
        "OsmSchema-V0.6",
        &strings,
        &groups,
    ));
    assert_eq!(list_speeds(&layout.unwrap(), "node/1000"), [Some(40); 4]);
}

#[test]
fn a_second_node_at_a_junction_keeps_its_limits() {
    for (text, expected_kmh) in [
        ("railway=level_crossing", 20),
        ("railway:maxspeed:diverging=60", 60),
    ] {
        let mut strings = STRINGS.to_vec();
        let tags = intern_tags(&mut strings, text);
        let mut groups = encode_junction(&[SWITCH], &[&[180, COINCIDENT, 0], &[10]]);
        groups.push(encode_node(COINCIDENT, 0, 0, &tags));
        let layout = import_bytes(&encode_file_with_strings(
            "OsmSchema-V0.6",
            &strings,
            &groups,
        ));
        assert_eq!(
            list_speeds(&layout.unwrap(), "node/1000"),
            [Some(expected_kmh); 4]
        );
    }
}
