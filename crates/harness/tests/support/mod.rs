//! Runs the harness binary on small scenarios.

#![allow(dead_code, reason = "each test binary uses a part of this module")]

#[path = "../../../cli/tests/support/test_directory.rs"]
pub mod test_directory;

use std::fs;
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::{Arc, Condvar, Mutex, OnceLock};

use serde_json::Value;
use test_directory::{TestDirectory, should_check_deadlines};

pub const HARNESS_BINARY: &str = env!("CARGO_BIN_EXE_vumara-harness");
pub const RUN_ARGUMENTS: &str = "run scenario.toml --report report.json --work-directory work";

/// A railway and a pace that 2 busy cores can carry.
pub const SMALL_RAILWAY: &str = "
[railway]
train_count = 20
motion_speedup = 50
[load]
dispatcher_interval_ms = 100
steps = [{ at_s = 0, factor = 4 }]
[replicas.consensus]
min_tick_interval_us = 16000
checkpoint_interval_ms = 500
";

/// Returns the `vumara` binary beside the harness. `cargo test --workspace` builds it, but
/// `cargo test -p vumara-harness` does not, so it is built here if any source is newer.
pub fn get_product_binary() -> &'static Path {
    static BINARY: OnceLock<PathBuf> = OnceLock::new();
    BINARY.get_or_init(|| {
        let binary = Path::new(HARNESS_BINARY).with_file_name("vumara");
        if !is_up_to_date(&binary).unwrap_or(false) {
            let mut command = Command::new(env!("CARGO"));
            command
                .args(["build", "--package", "vumara-cli"])
                .current_dir(env!("CARGO_MANIFEST_DIR"));
            command.args((!cfg!(debug_assertions)).then_some("--release"));
            assert!(command.status().unwrap().success());
        }
        binary
    })
}

/// Compares `binary` with exactly the sources in Cargo's dep-info file. A needless build has other
/// features than the workspace's, so it would replace `binary` while concurrent tests start it.
fn is_up_to_date(binary: &Path) -> std::io::Result<bool> {
    let build_time = binary.metadata()?.modified()?;
    // The format is `TARGET: SOURCE ...`, with a backslash before each space in a path.
    let rule = fs::read_to_string(binary.with_extension("d"))?.replace("\\ ", "\0");
    for source in rule.split_whitespace().skip(1) {
        if fs::metadata(source.replace('\0', " "))?.modified()? > build_time {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Limits one process to a cluster per 4 cores, for `cargo test`. Under nextest each test is a
/// process, and `.config/nextest.toml` sets the same limit.
pub struct ClusterPermit;

static RUNNING_COUNT: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

impl ClusterPermit {
    pub fn acquire() -> Self {
        let limit = std::thread::available_parallelism()
            .unwrap()
            .get()
            .div_ceil(4);
        let (count, condition) = &RUNNING_COUNT;
        *condition
            .wait_while(count.lock().unwrap(), |count| *count >= limit)
            .unwrap() += 1;
        Self
    }
}

impl Drop for ClusterPermit {
    fn drop(&mut self) {
        *RUNNING_COUNT.0.lock().unwrap() -= 1;
        RUNNING_COUNT.1.notify_one();
    }
}

/// A run's JSON report. It owns the run's directory, so that a failed assertion prints the logs.
pub struct Report {
    value: Value,
    _directory: Arc<TestDirectory>,
}

impl Deref for Report {
    type Target = Value;

    fn deref(&self) -> &Value {
        &self.value
    }
}

/// A directory with `scenario.toml` and an empty `work` directory.
pub struct Workspace {
    pub directory: Arc<TestDirectory>,
    _permit: ClusterPermit,
}

impl Workspace {
    /// `tables` follows the small railway's tables. The long drain lets a slow machine finish.
    pub fn new(duration_s: f64, tables: &str) -> Self {
        Self::from_text(&format!(
            "duration_s = {duration_s}\ndrain_s = 120{SMALL_RAILWAY}{tables}"
        ))
    }

    pub fn from_text(scenario: &str) -> Self {
        get_product_binary();
        let directory = Arc::new(TestDirectory::new());
        fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
        fs::create_dir(directory.path().join("work")).unwrap();
        Self {
            directory,
            _permit: ClusterPermit::acquire(),
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Returns a harness command with the space-separated `arguments`, run in the directory.
    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(HARNESS_BINARY);
        command
            .args(arguments.split_whitespace())
            .current_dir(self.directory.path());
        command
    }

    pub fn build_run_command(&self) -> Command {
        self.build_command(&format!("{RUN_ARGUMENTS} --keep"))
    }

    /// Runs `command`, and returns `report.json` after checking the exit code against it.
    pub fn collect_report(&self, mut command: Command) -> Report {
        let Output {
            status,
            stdout,
            stderr,
        } = command.output().unwrap();
        println!(
            "{}{}",
            String::from_utf8_lossy(&stdout),
            String::from_utf8_lossy(&stderr)
        );
        let report: Value =
            serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap();
        let has_passed = report["valid"] == true && report["violations"][0].is_null();
        let expected_code = match (has_passed, report["deadline_met"] == true) {
            (true, true) => 0,
            (true, false) => 3,
            (false, _) => 1,
        };
        assert_eq!(status.code(), Some(expected_code));
        assert_eq!(
            String::from_utf8_lossy(&stdout).contains("PASSED"),
            has_passed && report["deadline_met"] == true
        );
        Report {
            value: report,
            _directory: Arc::clone(&self.directory),
        }
    }

    pub fn is_work_directory_empty(&self) -> bool {
        fs::read_dir(self.get_path("work"))
            .unwrap()
            .next()
            .is_none()
    }
}

/// Returns a `[[faults]]` entry. `options` holds further fields, separated by semicolons.
pub fn format_fault(kind: &str, replicas: &str, options: &str) -> String {
    format!(
        "[[faults]]\nkind = \"{kind}\"\nreplicas = [{replicas}]\n{}\n",
        options.replace(';', "\n")
    )
}

/// Runs a scenario on the small railway, and returns its report.
pub fn run_scenario(duration_s: f64, tables: &[String]) -> Report {
    let workspace = Workspace::new(duration_s, &tables.concat());
    workspace.collect_report(workspace.build_run_command())
}

/// Returns the reasons for invalidity, except the generator's lag, which measures the test machine.
pub fn list_invalid_reasons(report: &Value) -> Vec<&str> {
    let reasons = report["invalid_reasons"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(Value::as_str);
    reasons
        .filter(|reason| !reason.contains("behind its schedule"))
        .collect()
}

/// Asserts that every fault had an effect, nothing was violated, and every input was answered.
/// If [`should_check_deadlines`], it also asserts the deadline.
#[track_caller]
pub fn assert_service(report: &Value) {
    if should_check_deadlines() {
        assert_eq!(report["deadline_met"], true);
    }
    assert_eq!(report["violations"], serde_json::json!([]));
    assert_eq!(list_invalid_reasons(report), [""; 0]);
    for class in ["requests", "reports"] {
        assert!(report[class]["offered"].as_u64().unwrap() > 0);
        assert_eq!(report[class]["answered"], report[class]["offered"]);
    }
    assert!(report["check"]["granted_block_count"].as_u64().unwrap() > 0);
}
