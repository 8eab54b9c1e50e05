//! Curves, borders, switches and line speeds.

use vumara_layout::{BlockDetails, BlockId, BoundaryId, Layout, Point, SegmentId};

const SAMPLE: &str = include_str!("data/junction.json");

#[test]
fn accessors_return_the_declared_content() {
    let layout = Layout::from_bytes(SAMPLE.as_bytes()).unwrap();
    let list_points = |segment| {
        Vec::from_iter(
            layout
                .segment_polyline(SegmentId(segment))
                .into_iter()
                .map(Point::to_dm),
        )
    };
    assert_eq!(list_points(0), [[0, 0], [1000, 80], [3000, 95], [4000, 0]]);
    assert_eq!(list_points(1), [[4000, 0], [3000, 95], [1000, 80], [0, 0]]);
    assert_eq!(list_points(7), [[9000, 0], [4600, 0]]);

    let speeds = Vec::from_iter(
        layout
            .segments()
            .map(|id| layout.segment_line_speed_kmh(id)),
    );
    assert_eq!(
        speeds,
        [Some(160), Some(120), None, None, None, Some(40), None, None]
    );

    assert_eq!(
        layout.block_switches(BlockId(1))[0].positions,
        ["normal", "reverse"]
    );
    let positions = Vec::from_iter(
        layout
            .segments()
            .map(|id| Some(layout.segment_switch_positions(id).first()?.position_index)),
    );
    assert_eq!(
        positions,
        [None, None, Some(0), Some(0), Some(1), Some(1), None, None]
    );
    assert_eq!(layout.block_details(BlockId(2)), BlockDetails::default());

    let border = layout.boundary_border(BoundaryId(1)).unwrap();
    assert_eq!((&*border.name, border.cluster_id), ("Rhine", [0xc1; 16]));
    assert_eq!(Vec::from_iter(layout.borders()), [(0, border)]);
}

#[test]
fn both_forms_preserve_the_details() {
    let directory = tempfile::tempdir().unwrap();
    let origin = r#""origin": {"longitude": 7, "latitude": 51}, "version""#;
    for text in [SAMPLE.into(), SAMPLE.replace(r#""version""#, origin)] {
        let layout = Layout::from_bytes(text.as_bytes()).unwrap();
        for name in ["layout.json", "layout.bin"] {
            let path = directory.path().join(name);
            layout.save(&path).unwrap();
            let loaded = Layout::load(&path).unwrap();
            assert_eq!(loaded.digest(), layout.digest());
            assert_eq!(
                [0, 9].map(|id| loaded.is_nominal(BoundaryId(id))),
                [false, true]
            );
            assert!(loaded.borders().eq(layout.borders()));
            for block in layout.blocks() {
                assert_eq!(loaded.block_details(block), layout.block_details(block));
            }
        }
    }
}

#[test]
fn version_4_keeps_its_digest() {
    for text in [SAMPLE.into(), SAMPLE.replacen('ü', "u\u{308}", 2)] {
        let layout = Layout::from_bytes(text.as_bytes()).unwrap();
        assert_eq!(
            layout.summarize().digest,
            "bc663e094fc175fde85309b875b583f484901d35636f24b3a57e59a765f3e383"
        );
    }
}

#[test]
fn errors_name_the_field_and_value() {
    let border = r#""border": {"name": "Rhine", "cluster_id": "c2c2c2c2c2c2c2c2c2c2c2c2c2c2c2c2"}"#;
    let position = r#"{"switch": "Süd", "position": "normal"}"#;
    let switch = r#"{"name": "Süd", "positions": ["normal", "reverse"]}"#;
    for (original, replacement, expected) in [
        (
            "[160,",
            "[0.5,",
            "blocks[0].link_details[0].line_speeds_kmh=0.5:",
        ),
        ("[160,", "[1001,", "line_speeds_kmh=1001"),
        ("[160, 120.9]", "[160]", "line_speeds_kmh: invalid length 1"),
        (
            "[100, 8]",
            "[1e12, 8]",
            "blocks[0].link_details[0].curve[0].x_m=",
        ),
        (
            "[100, 8],",
            &"[100, 8],".repeat(10_000),
            "curve.length=10001:",
        ),
        (
            "curve",
            "curves",
            "blocks[0].link_details[0].curves: unknown field",
        ),
        ("9.5]]}", "9.5]]}, {}", "link_details.length=2: must be 1"),
        ("c1c1", "c1", "boundaries[0].border.cluster_id:"),
        ("Rhine", "Rhine ", r#"boundaries[0].border.name="Rhine ":"#),
        (
            "900,",
            &format!("900, {border},"),
            "also the name of boundaries[0].border",
        ),
        (
            "400,",
            &format!("400, {},", border.replace("Rhine", "Toe")),
            "block_count=2",
        ),
        (
            r#", "reverse"]"#,
            r#", "reverse", "normal"]"#,
            r#"positions[2]="normal":"#,
        ),
        (
            switch,
            &format!("{switch}, {switch}"),
            r#"switches[1].name="Süd":"#,
        ),
        (
            switch,
            &[switch; 1025].join(","),
            "blocks[1].switches.length=1025:",
        ),
        (
            switch,
            &format!(r#"{switch}, {{"name": "2", "positions": ["a"]}}"#),
            "positions.length=1:",
        ),
        (
            r#""switch": "Süd""#,
            r#""switch": "W""#,
            r#"switch_positions.switch="W":"#,
        ),
        (
            r#": "normal""#,
            r#": "left""#,
            r#"switch_positions.position="left":"#,
        ),
        (
            position,
            &format!("{position}, {position}"),
            "the switch is listed twice",
        ),
        (
            r#": "normal""#,
            r#": "reverse""#,
            "links[0] and links[1] share a boundary",
        ),
        (position, "", "links[0] and links[1] share a boundary"),
    ] {
        let text = SAMPLE.replacen(original, replacement, 1);
        let message = Layout::from_bytes(text.as_bytes()).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
