//! Imports of small OpenStreetMap PBF files, which the tests encode.

use vumara_layout::{BlockId, Layout};
use vumara_layout_import::{ImportOptions, import_layout};

const STRINGS: [&[u8]; 7] = [
    b"",
    b"railway",
    b"rail",
    b"name",
    b"K\xf6ln",
    b"stop",
    b"Bonn Hbf",
];
/// Tags, as indexes into `STRINGS`.
const RAIL: (u64, u64) = (1, 2);
const LATIN_1_NAME: (u64, u64) = (3, 4);
const STOP: (u64, u64) = (1, 5);
const STATION_NAME: (u64, u64) = (3, 6);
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
    let mut bytes = encode_blob(
        "OSMHeader",
        1,
        &encode_bytes(4, required_feature.as_bytes()),
    );
    let strings = encode_bytes(1, &STRINGS.map(|text| encode_bytes(1, text)).concat());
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
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    (import_layout(file.path(), &ImportOptions::default()))
        .map(|import| import.layout)
        .map_err(|error| error.to_string())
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
