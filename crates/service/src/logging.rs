//! The process log. One thread writes it, so a blocked standard error blocks no other thread.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{OnceLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::field::MakeExt;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::debug_fn;
use vumara_layout::{EscapingWriter, escape_invisible};

/// Further lines are dropped and counted while standard error is blocked.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

/// How long a process that is ending waits for standard error.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();
/// Includes the dropped lines.
static SUBMITTED_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);
static WRITTEN_LINE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// Counts the calls of `write`, each of which has one whole line.
#[derive(Clone)]
struct CountingWriter<W>(W, &'static AtomicUsize);

impl<W: Write> Write for CountingWriter<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let result = self.0.write_all(line);
        self.1.fetch_add(1, Ordering::SeqCst);
        result.map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Waits for at most `timeout` until the lines so far are written. `exec` discards the queue.
pub(crate) fn flush_log(timeout: Duration) {
    let (line_count, started_at) = (SUBMITTED_LINE_COUNT.load(Ordering::SeqCst), Instant::now());
    let count_finished =
        || WRITTEN_LINE_COUNT.load(Ordering::SeqCst) + count_dropped_log_lines() as usize;
    while count_finished() < line_count && started_at.elapsed() < timeout {
        thread::sleep(Duration::from_micros(200));
    }
}

/// Dropping it writes the queued lines, and waits for at most 2 s.
#[must_use = "dropping it ends the log"]
pub struct LogGuard {
    worker: Option<WorkerGuard>,
}

impl Drop for LogGuard {
    fn drop(&mut self) {
        // With a full queue, the worker's guard prints a message itself.
        let worker = self.worker.take();
        run_with_timeout(move || drop(worker));
    }
}

fn run_with_timeout(write: impl FnOnce() + Send + 'static) {
    let (sender, receiver) = mpsc::channel::<()>();
    _ = thread::Builder::new().spawn(move || {
        write();
        drop(sender);
    });
    _ = receiver.recv_timeout(EXIT_TIMEOUT);
}

/// Writes a process's last line to standard error. A supervisor restarts only a process that ends,
/// so the line is dropped if standard error fails, or stays blocked after [`install_logger`].
pub fn write_last_line(line: String) {
    let write = move || _ = writeln!(EscapingWriter(io::stderr()), "{line}");
    match DROPPED_LINES.get() {
        Some(_) => run_with_timeout(write),
        None => write(),
    }
}

/// Returns the number of lines that were dropped because standard error was blocked.
pub fn count_dropped_log_lines() -> u64 {
    DROPPED_LINES.get().map_or(0, ErrorCounter::dropped_lines) as u64
}

/// The format of log lines.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LogFormat {
    /// A message followed by `name=value` fields.
    #[default]
    Text,
    /// One JSON object per line.
    Json,
}

/// Logs to standard error, at the level in `RUST_LOG` or else at `info`. Call it once.
pub fn install_logger(format: LogFormat) -> LogGuard {
    let (writer, worker) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LINE_COUNT)
        .lossy(true)
        .thread_name("logger")
        .finish(CountingWriter(io::stderr(), &WRITTEN_LINE_COUNT));
    DROPPED_LINES.get_or_init(|| writer.error_counter());
    // The default hook writes to standard error, and would block the thread before it unwinds.
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::capture();
        tracing::error!(thread = std::thread::current().name(), %backtrace, "{panic}");
    }));
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .from_env_lossy();
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_target(false)
        .log_internal_errors(false);
    // A value can quote a file or a peer, and must neither control the terminal nor begin a line.
    let escaped_fields = debug_fn(|output, field, value| {
        let value = format!("{value:?}");
        match field.name() {
            "message" => write!(output, "{}", escape_invisible(&value)),
            name => write!(output, "{name}={}", escape_invisible(&value)),
        }
    });
    let writer = CountingWriter(writer, &SUBMITTED_LINE_COUNT);
    match format {
        LogFormat::Text => (builder.with_writer(move || writer.clone()))
            .with_ansi(io::stderr().is_terminal())
            .fmt_fields(escaped_fields.delimited(" "))
            .init(),
        LogFormat::Json => (builder.with_writer(move || EscapingWriter(writer.clone())))
            .json()
            .flatten_event(true)
            .init(),
    }
    LogGuard {
        worker: Some(worker),
    }
}

#[cfg(test)]
mod flush_tests {
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use super::*;

    #[test]
    fn flushed_lines_survive_an_exec() {
        const LINE_COUNT: usize = 10_000;
        if std::env::var_os("VUMARA_TEST_CHILD").is_some() {
            let _guard = install_logger(LogFormat::Text);
            // The writer cannot begin before all lines are queued.
            let lock = io::stderr().lock();
            (0..LINE_COUNT).for_each(|_| tracing::error!("queued"));
            drop(lock);
            flush_log(Duration::from_secs(60));
            panic!("{}", Command::new("true").exec());
        }
        let output = (Command::new(std::env::current_exe().unwrap()))
            .args(["flushed_lines_survive_an_exec", "--nocapture"])
            .env("VUMARA_TEST_CHILD", "1")
            .output();
        let log = String::from_utf8(output.unwrap().stderr).unwrap();
        assert_eq!(log.matches("queued").count(), LINE_COUNT);
    }
}
