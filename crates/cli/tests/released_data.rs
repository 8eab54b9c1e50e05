//! Opens a whole `vumara dev` directory that version 1 of every format was written to.
//!
//! The fixture has 6 trains, and keys that protect nothing. Its last snapshots precede a
//! `begin-removal 1` and a `stop-train --id 7 2`, which are only in the logs. The two JSON files
//! are what that version printed for `audit replay` and `dispatch --json show-train 1`.
//! The unit tests of `vumara-server` read the copies of its cluster file and genesis.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::TempDir;

const ANSWERS: &str = include_str!("fixtures/released/answers.jsonl");
const SHOWN_TRAIN: &str = include_str!("fixtures/released/show-train.json");

fn extract_fixture() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/released/dev-directory.tar.xz"
    );
    let status = Command::new("tar")
        .args(["xf", archive])
        .current_dir(&directory)
        .status();
    assert!(status.unwrap().success());
    directory
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vumara"));
    command.args(arguments.split(' ')).current_dir(directory);
    command
}

fn collect_output(directory: &Path, arguments: &str) -> String {
    let output = build_command(directory, arguments).output().unwrap();
    assert!(
        output.status.success(),
        "arguments={arguments:?} output={output:?}"
    );
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn every_implementation_replays_the_audit_log_to_the_certified_answers() {
    let directory = extract_fixture();
    for name in ["tables", "records", "bitsets", "relations"] {
        collect_output(
            directory.path(),
            &format!("audit verify --implementation {name}"),
        );
        let replayed = collect_output(
            directory.path(),
            &format!("audit replay --implementation {name}"),
        );
        assert_eq!(replayed, ANSWERS, "implementation={name}");
    }
}

#[test]
fn the_audit_log_answers_queries() {
    let directory = extract_fixture();
    let text = collect_output(directory.path(), "audit holder --block H1-16");
    for expected in [
        "was held by train 1 at height 778",
        "Before grant: height 389",
        "Grant:        height 576",
    ] {
        assert!(text.contains(expected), "{text}");
    }
    let events = collect_output(directory.path(), "audit export");
    assert_eq!(events.lines().count(), 37);
}

#[test]
fn dev_resumes_with_every_grant_and_restriction_and_continues_the_audit_log() {
    let directory = extract_fixture();
    let path = directory.path();
    let mut child = build_command(path, "dev --duration-s 12 --motion-speedup 30")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(lines.any(|line| line.contains("requests/s")));
    let get_record = |text: &str| {
        serde_json::from_str::<Value>(text).unwrap()["results"][0]["reply"]["train"]["record"]
            .clone()
    };
    let record = get_record(&collect_output(path, "dispatch --json show-train 1"));
    let restriction = collect_output(path, "dispatch show-restriction 7");
    let summary = lines.collect::<Vec<_>>().join("\n");
    assert!(child.wait().unwrap().success(), "{summary}");

    assert!(
        record["path"].is_array() && record == get_record(SHOWN_TRAIN),
        "record={record}"
    );
    assert!(
        restriction.contains("stop of train 2, by dispatcher 1"),
        "{restriction}"
    );
    assert!(summary.contains("7/7 up | 0 collisions"), "{summary}");
    assert!(!summary.contains(" 0 authorities extended"), "{summary}");
    collect_output(path, "audit verify");
    let replayed = collect_output(path, "audit replay");
    assert!(
        replayed
            .strip_prefix(ANSWERS)
            .is_some_and(|later| !later.is_empty())
    );
}
