//! A temporary directory whose logs outlive a failed test. The harness's tests also use it.

use std::fs;
use std::path::{Path, PathBuf};

use tempfile::TempDir;

const PRINTED_LINE_COUNT: usize = 60;

/// Returns whether the machine is declared idle, so that tests assert limits in real time.
pub fn should_check_deadlines() -> bool {
    std::env::var_os("VUMARA_TEST_DEADLINES").is_some_and(|value| value == "1")
}

/// If a panic drops it, it prints the end of each log below it, and copies the logs to
/// [`get_saved_log_directory`].
pub struct TestDirectory(TempDir);

impl TestDirectory {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }
}

impl From<TempDir> for TestDirectory {
    fn from(directory: TempDir) -> Self {
        Self(directory)
    }
}

impl Drop for TestDirectory {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return;
        }
        for name in ["loadavg", "pressure/cpu", "pressure/io"] {
            if let Ok(text) = fs::read_to_string(Path::new("/proc").join(name)) {
                eprint!("/proc/{name}: {text}");
            }
        }
        let output_directory = get_saved_log_directory(self.path());
        for path in list_log_files(self.path()) {
            let copy = output_directory.join(path.strip_prefix(self.path()).unwrap_or(&path));
            let bytes = fs::read(&path).unwrap_or_else(|error| error.to_string().into());
            let result = fs::create_dir_all(copy.parent().unwrap_or(&output_directory))
                .and_then(|()| fs::write(&copy, &bytes));
            match result {
                Ok(()) => eprintln!("==> {} <==", copy.display()),
                Err(error) => eprintln!("==> {} (not saved: {error}) <==", path.display()),
            }
            let text = String::from_utf8_lossy(&bytes);
            let lines = Vec::from_iter(text.lines());
            let start_index = lines.len().saturating_sub(PRINTED_LINE_COUNT);
            eprintln!("{}", lines[start_index..].join("\n"));
        }
    }
}

/// Returns where the logs of `test_directory` are copied, below `target/tmp`.
pub fn get_saved_log_directory(test_directory: &Path) -> PathBuf {
    let name = test_directory.file_name().unwrap_or_default();
    Path::new(env!("CARGO_TARGET_TMPDIR"))
        .join("failed-tests")
        .join(name.to_string_lossy().trim_start_matches('.'))
}

/// Returns the files named `log` or `*.log`, in sorted order. It follows no symbolic link.
fn list_log_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
        let (path, name) = (entry.path(), entry.file_name());
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => paths.extend(list_log_files(&path)),
            Ok(kind)
                if kind.is_file() && name.to_string_lossy().rsplit('.').next() == Some("log") =>
            {
                paths.push(path);
            }
            _ => {}
        }
    }
    paths.sort();
    paths
}
