//! Both file forms, and the errors for invalid files.

use vumara_layout::{
    BINARY_MAGIC, BlockId, GeneratorConfig, Layout, LinkDetails, SwitchPosition, generate_layout,
};

const SAMPLE: &str = include_str!("data/passing_loop.json");

fn parse_sample() -> Layout {
    Layout::from_bytes(SAMPLE.as_bytes()).unwrap()
}

#[test]
fn sample_has_the_declared_content() {
    let layout = parse_sample();
    assert_eq!((layout.block_count(), layout.segment_count()), (6, 16));
    assert_eq!(layout.find_block("Köln"), Some(BlockId(0)));
    assert!(layout.is_platform(BlockId(0)) && !layout.is_platform(BlockId(1)));
    assert_eq!(layout.block_position(BlockId(3)).y_m, 12.5);
    let segments: Vec<_> = layout.routes()[0]
        .segments
        .iter()
        .map(|segment| segment.0)
        .collect();
    assert_eq!(segments, [0, 2, 6, 10, 14, 15, 13, 9, 5, 1]);
}

#[test]
fn both_forms_preserve_the_content() {
    let directory = tempfile::tempdir().unwrap();
    let config = GeneratorConfig {
        train_count: 200,
        sensor_count: 3000,
        ..Default::default()
    };
    let layout = generate_layout(&config).unwrap();
    let expected_digest = layout.digest();
    for name in ["layout.json", "layout.bin"] {
        let path = directory.path().join(name);
        layout.save(&path).unwrap();
        let loaded = Layout::load(&path).unwrap();
        assert_eq!(loaded.digest(), expected_digest, "{name}");
        assert_eq!(loaded.to_bytes(), layout.to_bytes(), "{name}");
    }
}

#[test]
fn text_encodings_and_line_endings_give_the_same_layout() {
    let windows_text = format!("\u{feff}\r\n{}", SAMPLE.replace('\n', "\r\n\r\n"));
    let utf16_bytes: Vec<u8> = windows_text
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    let decomposed_text = SAMPLE.replace('ö', "o\u{308}");
    for bytes in [
        windows_text.as_bytes(),
        &utf16_bytes,
        decomposed_text.as_bytes(),
    ] {
        assert_eq!(
            Layout::from_bytes(bytes).unwrap().digest(),
            parse_sample().digest()
        );
    }
    let latin1_bytes: Vec<u8> = SAMPLE.chars().map(|character| character as u8).collect();
    let message = Layout::from_bytes(&latin1_bytes).unwrap_err().to_string();
    assert!(
        message.starts_with("line 15 is not valid UTF-8"),
        "{message}"
    );
}

#[test]
fn every_corrupt_or_truncated_binary_is_refused() {
    let bytes = parse_sample().to_bytes();
    for index in 0..bytes.len() {
        let mut corrupt_bytes = bytes.clone();
        corrupt_bytes[index] ^= 1;
        assert!(Layout::from_bytes(&corrupt_bytes).is_err(), "index={index}");
        assert!(
            Layout::from_bytes(&bytes[..index]).is_err(),
            "index={index}"
        );
    }
}

#[test]
fn errors_name_the_file_field_and_value() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("network.json");
    for (original, replacement, expected) in [
        (r#""version": 1"#, r#""version": 5, "new": 0"#, "version=5:"),
        ("vumara-layout", "other", r#"format="other":"#),
        (
            r#""length_m": 60"#,
            r#""length_m": -5"#,
            "blocks[1].length_m=-5:",
        ),
        (
            r#""length_m": 60"#,
            r#""length_m": "long""#,
            r#"blocks[1].length_m: invalid type: string "long""#,
        ),
        (
            r#""platform""#,
            r#""platfrom""#,
            "blocks[0].platfrom: unknown field",
        ),
        (
            r#""x_m": 400"#,
            r#""x_m": 1e12"#,
            "boundaries[1].x_m=1000000000000.0:",
        ),
        (
            r#""name": "w2""#,
            r#""name": "w1""#,
            r#"boundaries[3].name="w1":"#,
        ),
        ("Loop 2", "Loop 1", r#"blocks[3].name="Loop 1":"#),
        ("Loop 2", r"Loop\n2", r#"blocks[3].name="Loop\n2":"#),
        (
            r#"[["w1", "e1"]]"#,
            r#"[["w1", "e9"]]"#,
            r#"blocks[2].links[0]="e9":"#,
        ),
        (
            r#"[["w1", "e1"]]"#,
            r#"[["w1", "w1"]]"#,
            r#"blocks[2].links[0]=["w1", "w1"]:"#,
        ),
        (
            r#"[["w2", "e2"]]"#,
            r#"[["w1", "e2"]]"#,
            r#"blocks[3].links[0]=["w1", "e2"]:"#,
        ),
        (r#"[["w1", "e1"]]"#, "[]", "blocks[2].links.length=0:"),
        (
            r#""w1", "e1", "e""#,
            r#""w1", "e""#,
            r#"routes[0].boundaries[2]="w1":"#,
        ),
        (
            r#""e", "east end", "e""#,
            r#""e""#,
            r#"routes[0].name="Shuttle":"#,
        ),
    ] {
        std::fs::write(&path, SAMPLE.replacen(original, replacement, 1)).unwrap();
        let message = Layout::load(&path).unwrap_err().to_string();
        assert!(
            message.contains("network.json: ") && message.contains(expected),
            "{message}"
        );
    }
}

/// Joins the sample's top-level `fields` in this order.
fn arrange_fields(fields: &[&str]) -> String {
    let document: serde_json::Value = serde_json::from_str(SAMPLE).unwrap();
    let members: Vec<_> = (fields.iter())
        .map(|field| format!("{field:?}: {}", document[field]))
        .collect();
    format!("{{{}}}", members.join(",\n"))
}

#[test]
fn field_order_does_not_matter() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut lists = ["boundaries", "blocks", "routes"];
    for step in 0..6 {
        lists.swap(step % 2, step % 2 + 1);
        let text = arrange_fields(&[&lists[..], &["version", "format"]].concat());
        std::fs::write(&file, text).unwrap();
        let layout = Layout::stream_json_file(&mut file.reopen().unwrap()).unwrap();
        assert_eq!(
            layout.unwrap().digest(),
            parse_sample().digest(),
            "{lists:?}"
        );
    }
    let text = arrange_fields(&["blocks", "boundaries", "format", "version"]);
    let layout = Layout::from_bytes(text.as_bytes()).unwrap();
    assert_eq!((layout.block_count(), layout.routes().len()), (6, 0));
}

#[test]
fn missing_repeated_and_unknown_fields_are_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (fields, suffix, expected) in [
        ("version boundaries blocks", "", r#"format="":"#),
        ("format boundaries blocks", "", "missing field `version`"),
        ("format version blocks", "", "missing field `boundaries`"),
        ("format version boundaries", "", "missing field `blocks`"),
        (
            "format version boundaries blocks blocks",
            "",
            "duplicate field `blocks`",
        ),
        (
            "format version boundaries blocks notes",
            "",
            "unknown field `notes`",
        ),
        (
            "format version boundaries blocks",
            "{}",
            "trailing characters",
        ),
    ] {
        let fields: Vec<_> = fields.split(' ').collect();
        std::fs::write(&file, arrange_fields(&fields) + suffix).unwrap();
        let message = Layout::load(&file).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

/// Encodes plain track in the binary form. `suffix` follows the empty list of routes.
fn encode_binary(version: u32, names: &[&str], suffix: impl borsh::BorshSerialize) -> Vec<u8> {
    let blocks: Vec<_> = (names.iter().zip(0u32..))
        .map(|(&name, index)| (name, 100u32, false, vec![(index, index + 1)]))
        .collect();
    let (boundaries, route_count) = (vec![[0i32; 2]; 3], 0u32);
    let body = (
        BINARY_MAGIC,
        version,
        boundaries,
        blocks,
        route_count,
        suffix,
    );
    let mut bytes = borsh::to_vec(&body).unwrap();
    bytes.extend(blake3::hash(&bytes).as_bytes());
    bytes
}

#[test]
fn binary_form_from_another_program_is_validated() {
    let encode_stations = |stations: &[(u32, &str)]| encode_binary(2, &["A", "B"], stations);
    let encode_origin =
        |origin: [i32; 2], numbers: &[u32]| encode_binary(3, &["A", "B"], (0u32, origin, numbers));
    let encode_details = |borders: &[(u32, &str, [u8; 16])], links: &[LinkDetails]| {
        encode_binary(4, &["A"], (0u32, false, 0u32, borders, 0u32, links))
    };
    let link = LinkDetails::default;
    let unknown_position = SwitchPosition {
        switch_index: 0,
        position_index: 0,
    };
    for (bytes, expected) in [
        (
            encode_binary(4, &["A"], (0u32, false, vec![3u32])),
            "nominal_boundaries=3:",
        ),
        (encode_details(&[], &[]), "version=4:"),
        (
            encode_details(&[(0, "X", [1; 16])], &[link()]),
            "version=4:",
        ),
        (
            encode_details(&[(1, "X", [1; 16]), (0, "Y", [1; 16])], &[]),
            "version=4:",
        ),
        (
            encode_details(&[(3, "X", [1; 16])], &[]),
            "borders.boundary=3:",
        ),
        (encode_details(&[(2, "X", [1; 16])], &[]), "block_count=0"),
        (
            encode_details(&[], &[link(), link()]),
            "blocks[0].link_details.length=2:",
        ),
        (
            encode_details(
                &[],
                &[LinkDetails {
                    line_speeds_kmh: [None, Some(0)],
                    ..link()
                }],
            ),
            "link_details[0].line_speeds_kmh=0",
        ),
        (
            encode_details(
                &[],
                &[LinkDetails {
                    curve_dm: vec![[0, i32::MIN]],
                    ..link()
                }],
            ),
            "link_details[0].curve[0].y_m=",
        ),
        (
            encode_details(
                &[],
                &[LinkDetails {
                    switch_positions: vec![unknown_position],
                    ..link()
                }],
            ),
            "no such switch",
        ),
        (encode_binary(1, &[], ()), "blocks.length=0:"),
        (encode_binary(1, &["A", "A"], ()), r#"blocks[1].name="A":"#),
        (
            encode_binary(1, &["o\u{308}"], ()),
            "must be in Unicode NFC",
        ),
        (encode_stations(&[(2, "S")]), "stations.block=2:"),
        (encode_stations(&[(0, "S\u{202e}")]), "U+202E"),
        (encode_stations(&[(1, "S"), (0, "S")]), "version=2:"),
        (encode_stations(&[]), "version=2:"),
        (encode_origin([0, 900_000_001], &[]), "origin=["),
        (encode_origin([0, 0], &[3]), "schematic_boundaries=3:"),
        (encode_origin([0, 0], &[1, 0]), "version=3:"),
    ] {
        let message = Layout::from_bytes(&bytes).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn version_1_keeps_its_digest() {
    assert_eq!(
        parse_sample().summarize().digest,
        "a9a92652fba2160f078868c387b9828c5a4bc2cbde0c94f69ab6f68e33e0c617"
    );
}

#[test]
fn both_forms_and_changes_preserve_the_origin() {
    let origin = r#""origin": {"longitude": -179.9999999, "latitude": 50.9429}, "version""#;
    let projected = SAMPLE.replacen(r#""version""#, origin, 1);
    let schematic = projected.replacen(r#""x_m""#, r#""schematic": true, "x_m""#, 1);
    let directory = tempfile::tempdir().unwrap();
    let digests = [projected, schematic].map(|text| {
        let layout = Layout::from_bytes(text.as_bytes()).unwrap();
        for name in ["layout.json", "layout.bin"] {
            let path = directory.path().join(name);
            layout.save(&path).unwrap();
            let loaded = Layout::load(&path).unwrap().apply_changes([]).unwrap();
            assert_eq!(loaded.digest(), layout.digest());
            assert_eq!(loaded.without_origin().digest(), parse_sample().digest());
        }
        layout.digest()
    });
    assert_ne!(digests[0], parse_sample().digest());
    assert_ne!(digests[0], digests[1]);
}

#[test]
fn both_forms_preserve_station_names() {
    let text = SAMPLE.replacen(r#""platform""#, r#""station": "Köln Hbf", "platform""#, 1);
    let layout = Layout::from_bytes(text.as_bytes()).unwrap();
    assert_ne!(layout.digest(), parse_sample().digest());
    let directory = tempfile::tempdir().unwrap();
    for name in ["layout.json", "layout.bin"] {
        let path = directory.path().join(name);
        layout.save(&path).unwrap();
        let loaded = Layout::load(&path).unwrap();
        let stations = [0, 1].map(|index| loaded.block_station(BlockId(index)));
        assert_eq!(stations, [Some("Köln Hbf"), None]);
        assert_eq!(loaded.digest(), layout.digest());
        assert_eq!(loaded.without_stations().digest(), parse_sample().digest());
    }
}

#[test]
fn names_with_invisible_characters_are_refused_unless_stored() {
    for character in ['\u{200b}', '\u{202e}', '\u{2028}', '\u{3164}', '\u{a0}'] {
        let name = format!("Loop{character}1");
        let layout = Layout::from_bytes(SAMPLE.replace("Loop 2", &name).as_bytes()).unwrap();
        let message = layout.check_new_layout_rules().unwrap_err().to_string();
        let expected = format!("U+{:04X}", u32::from(character));
        assert!(
            message.contains(&expected) && message.is_ascii(),
            "{message}"
        );

        let bytes = encode_binary(1, &[&name], ());
        let stored = Layout::from_bytes(&bytes).unwrap();
        assert_eq!(stored.to_bytes(), bytes);
        assert!(stored.check_new_layout_rules().is_err());
    }
}

#[test]
fn invisible_characters_match_the_unicode_database() {
    let pattern = r"[\p{Default_Ignorable_Code_Point}\p{Cc}\s\u{2800}\u{fff9}-\u{fffb}--\x20]";
    let characters: String = ('\0'..=char::MAX).collect();
    let regex = regex::Regex::new(pattern).unwrap();
    let expected = regex.find_iter(&characters).map(|found| found.as_str());
    assert!(expected.eq(characters.matches(vumara_layout::is_invisible)));
}

#[test]
fn errors_escape_and_truncate_foreign_text() {
    let field = format!(r#""\u001b[2J\nerror: {}""#, "x".repeat(10_000));
    let text = SAMPLE.replacen(r#""platform""#, &field, 1);
    let message = Layout::from_bytes(text.as_bytes()).unwrap_err().to_string();
    assert!(
        message.contains(r"\u{1b}[2J\nerror") && message.contains("line 15"),
        "{message}"
    );
    assert!(message.len() < 1000 && !message.contains(char::is_control));
}

#[test]
fn dense_block_is_refused() {
    let links: Vec<_> = (0..33 * 32)
        .map(|index| (index / 32, 33 + index % 32))
        .collect();
    let message = Layout::from_links(&[&links]).unwrap_err().to_string();
    assert!(
        message.starts_with("blocks[0].links.length=1056:"),
        "{message}"
    );
}

#[test]
fn saving_through_a_symbolic_link_replaces_its_target() {
    let directory = tempfile::tempdir().unwrap();
    let [link, target] = ["link.bin", "target.bin"].map(|name| directory.path().join(name));
    std::fs::write(&target, "old").unwrap();
    std::os::unix::fs::symlink("target.bin", &link).unwrap();
    let layout = parse_sample();
    layout.save(&link).unwrap();
    assert!(link.is_symlink());
    assert_eq!(Layout::load(&target).unwrap().digest(), layout.digest());
}
