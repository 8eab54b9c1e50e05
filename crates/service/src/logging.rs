//! The process log. One thread writes it, so a blocked standard error blocks no other thread.

use std::io::{self, IsTerminal};

use std::sync::OnceLock;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;

/// Further lines are dropped and counted while standard error is blocked.
const MAX_QUEUED_LINE_COUNT: usize = 16_384;

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();

/// Dropping it writes the queued lines, and waits for at most about 1 s.
#[must_use = "dropping it ends the log"]
pub struct LogGuard {
    _worker: WorkerGuard,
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
        .finish(io::stderr());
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
        .with_writer(writer)
        .log_internal_errors(false);
    match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
    LogGuard { _worker: worker }
}
