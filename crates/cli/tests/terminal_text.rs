//! Control characters in files, paths and arguments reach no terminal or log.

mod support;

use std::fs;
use std::process::Output;

use support::{LocalCluster, run_vumara};

/// Clears the screen, in the 7-bit and the 8-bit form, and reverses the text that follows.
const CONTROL_TEXT: &str = "\x1b[2J\u{9b}2J\u{202e}";

#[track_caller]
fn assert_escaped(text: &str) {
    assert!(text.contains("202e"), "{text:?}");
    let is_raw = |it| it != '\n' && vumara_layout::is_invisible(it);
    assert!(!text.contains(is_raw), "{text:?}");
}

fn join_streams(output: Output) -> String {
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn an_error_escapes_the_line_of_a_file_and_an_argument() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("cluster.toml"), CONTROL_TEXT).unwrap();
    for arguments in [
        ["status", "--cluster", "."],
        ["status", "--cluster", CONTROL_TEXT],
        ["status", "--timeout-ms", CONTROL_TEXT],
    ] {
        let output = run_vumara(directory.path(), arguments);
        assert!(!output.status.success());
        assert_escaped(&join_streams(output));
    }
}

#[test]
fn standard_output_escapes_a_path() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = ["init", "--sensor-count=150", "--output", CONTROL_TEXT];
    let output = run_vumara(directory.path(), arguments);
    assert!(output.status.success(), "{output:?}");
    assert_escaped(&join_streams(output));
}

#[test]
fn a_log_escapes_a_path_in_both_formats() {
    let cluster = LocalCluster::create();
    for format in [None, Some("--log-json")] {
        let log_file = cluster.directory.0.join("observer.log");
        let mut observer = std::process::Command::new(support::BINARY)
            .current_dir(&cluster.directory.0)
            .args(["observer", "--cluster=.", "--listen=127.0.0.1:0"])
            .args(format)
            .arg("--log")
            .arg(format!("audit\nforged line{CONTROL_TEXT}"))
            .stderr(fs::File::create(&log_file).unwrap())
            .spawn()
            .unwrap();
        let read_log = || fs::read_to_string(&log_file).unwrap();
        support::wait_until("the observer has logged its directory, or ended", || {
            read_log().contains("following the cluster") || observer.try_wait().unwrap().is_some()
        });
        _ = observer.kill();
        observer.wait().unwrap();
        let log = read_log();
        assert_escaped(&log);
        assert!(!log.contains("\nforged line"), "{log:?}");
    }
}
