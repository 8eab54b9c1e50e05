//! `vumara layout`, run as a process.

mod support;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn run_layout_command(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vumara"));
    command
        .current_dir(directory)
        .arg("layout")
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn read_findings(directory: &Path, arguments: &str) -> Value {
    let output = run_layout_command(directory, arguments);
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap()
}

#[test]
fn generated_layout_survives_conversion() {
    let directory = tempfile::tempdir().unwrap();
    let expected = read_findings(
        directory.path(),
        "generate --sensor-count 3000 --output a.json --json",
    );
    assert_eq!(
        (&expected["block_count"], &expected["component_count"]),
        (&3000.into(), &1.into())
    );
    assert_eq!(
        read_findings(directory.path(), "import a.json --output b.bin --json"),
        expected
    );
    assert_eq!(
        read_findings(directory.path(), "check b.bin --json"),
        expected
    );
}

#[test]
fn failed_import_changes_no_file() {
    let directory = tempfile::tempdir().unwrap();
    read_findings(
        directory.path(),
        "generate --sensor-count 150 --output a.json --json",
    );
    std::fs::write(directory.path().join("bad.json"), r#"{"version": "1"}"#).unwrap();
    let expected_bytes = std::fs::read(directory.path().join("a.json")).unwrap();
    for (arguments, expected_message) in [
        (
            "import bad.json --output a.json",
            r#"bad.json: version="1""#,
        ),
        ("import missing.json --output a.json", "missing.json: "),
        (
            "import a.json --output ./a.json",
            "would replace the source file",
        ),
    ] {
        let output = run_layout_command(directory.path(), arguments);
        assert_eq!(output.status.code(), Some(1));
        assert!(
            String::from_utf8_lossy(&output.stderr).contains(expected_message),
            "{output:?}"
        );
        assert_eq!(
            std::fs::read(directory.path().join("a.json")).unwrap(),
            expected_bytes
        );
    }
}

/// An OpenStreetMap file with one railway way of 3 nodes.
const SHORT_LINE_PBF: &str = "\
    0000000d0a094f534d4865616465721828101c1a24789c53e2f32fce0d4ece48cd4dd40d33d03353e27249cd2b4e\
    f5cb4f492d0600795b08dc0000000b0a074f534d44617461183a10311a36789ce312e462e0622f4acccc294face4\
    620131846484a4b8989998989cd81ba6bcbec3ccc0e0c575e0d5469f03b37880080022630e410000000b0a074f53\
    4d44617461182d10241a29789ce312e462e0622f4acccc294face462013184f8a5783918851819a518999c989998\
    980080eb05b3";

#[test]
fn an_import_fits_an_address_space_limit_on_a_machine_with_many_cores() {
    let directory = tempfile::tempdir().unwrap();
    let bytes = hex::decode(SHORT_LINE_PBF).unwrap();
    std::fs::write(directory.path().join("line.osm.pbf"), bytes).unwrap();
    let script = r#"ulimit -v 2097152 && exec "$0" layout import line.osm.pbf --output a.json"#;
    let output = Command::new("sh")
        .args(["-c", script, env!("CARGO_BIN_EXE_vumara")])
        .env("RAYON_NUM_THREADS", "1024")
        .current_dir(directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn the_limit_of_an_unknown_speed_is_reported_and_can_be_raised() {
    let directory = tempfile::tempdir().unwrap();
    let bytes = hex::decode(SHORT_LINE_PBF).unwrap();
    std::fs::write(directory.path().join("line.osm.pbf"), bytes).unwrap();
    for (option, expected_kmh) in [("", 20), (" --unknown-speed-kmh=60", 60)] {
        let line = format!("import line.osm.pbf --output=a.bin --json{option}");
        let findings = read_findings(directory.path(), &line);
        assert_eq!(findings["limited_elements"]["unknown_speed"][0], "way/1");
        let layout = vumara_layout::Layout::load(directory.path().join("a.bin")).unwrap();
        let speed_kmh = layout.segment_line_speed_kmh(vumara_layout::SegmentId(0));
        assert_eq!(speed_kmh, Some(expected_kmh));
    }
    let line = "layout import line.osm.pbf --output=a.bin --hazard-speed-kmh=0";
    let output = support::run_vumara(directory.path(), line.split(' '));
    support::assert_refused(&output, &["hazard_speed_kmh=0"]);
}

#[test]
fn init_accepts_the_source_of_an_import() {
    let directory = tempfile::tempdir().unwrap();
    let bytes = hex::decode(SHORT_LINE_PBF).unwrap();
    std::fs::write(directory.path().join("line.osm.pbf"), bytes).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_vumara"))
        .args(["init", "--layout=line.osm.pbf", "--output=cluster"])
        .current_dir(directory.path())
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(
        read_findings(directory.path(), "check cluster/layout.bin --json")["digest"],
        read_findings(directory.path(), "check line.osm.pbf --json")["digest"]
    );
}

#[test]
fn errors_name_the_kind_of_a_wrong_directory_file_or_identifier() {
    let directory = tempfile::tempdir().unwrap();
    let run_line = |line: &str| support::run_vumara(directory.path(), line.split(' '));
    let write_file = |name, bytes| std::fs::write(directory.path().join(name), bytes).unwrap();
    let output = run_line("init --sensor-count=3000 --area-count=2 --output=network");
    assert!(output.status.success(), "{output:?}");
    write_file("line.osm.pbf", hex::decode(SHORT_LINE_PBF).unwrap());
    let border =
        r#"{"name": "a", "x_m": 0, "y_m": 0, "border": {"name": "b", "cluster_id": "west"}}"#;
    let layout =
        format!(r#"{{"format": "vumara-layout", "version": 4, "boundaries": [{border}]}}"#);
    write_file("border.json", layout.into_bytes());
    for (line, expected) in [
        ("backup network --output=saved", "this is a network"),
        ("layout check network/area-0", "is one cluster"),
        ("layout check network/area-0/cluster.toml", "is one cluster"),
        ("layout check border.json", "32 hexadecimal digits"),
        (
            "change prepare --cluster=network/area-0 --layout=line.osm.pbf --output=a.change",
            "convert it with `vumara layout import`",
        ),
    ] {
        support::assert_refused(&run_line(line), &[expected]);
    }
}
