//! Checks a recorded history, for `run` and as `vumara-harness check`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use vumara_history::{CheckOptions, CheckReport, History, check_history, export_history};
use vumara_launcher::Interrupt;

use crate::load::merge_shares;
use crate::report::{OutputFile, Report};

#[derive(clap::Args)]
pub struct CheckArguments {
    /// The history directory of `load`, with the files of all shares, or of `run --keep`
    directory: PathBuf,
    /// Write the report as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Export the history as JSON Lines
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

pub fn run_check(arguments: CheckArguments) -> Result<ExitCode> {
    let interrupt = Interrupt::install()?;
    let report_file = arguments.report.map(OutputFile::create).transpose()?;
    let history_file = arguments.history.map(OutputFile::create).transpose()?;
    let (load, outages) = merge_shares(&arguments.directory)?;
    let mut report = Report::new(&load, &outages);
    report.add_check(check_directory(
        &arguments.directory,
        &report,
        history_file,
        &interrupt,
    )?);
    report.publish(report_file)
}

/// Checks safety and reports how long that took. [`Report`] judges timing, so there is no
/// deadline here.
pub fn check_directory(
    directory: &Path,
    report: &Report,
    export_file: Option<OutputFile>,
    interrupt: &Interrupt,
) -> Result<(CheckReport, Duration)> {
    let options = CheckOptions {
        deadline_us: None,
        excluded_intervals: report.excluded_us.clone(),
        restart_intervals: report.restarts_us.clone(),
        ..CheckOptions::default()
    };
    let directory = directory.to_owned();
    let start = Instant::now();
    let (history, report, options) = run_interruptibly(interrupt, move || {
        let history = History::load(&directory)?;
        let report = check_history(&history, &options)?;
        Ok((history, report, options))
    })?;
    let duration = start.elapsed();
    if let Some(file) = export_file {
        file.write_with(|output| {
            Ok(export_history(
                &history,
                &options,
                InterruptibleWriter { output, interrupt },
            )?)
        })?;
    }
    Ok((report, duration))
}

/// Abandons `work` on a signal, so that Ctrl-C does not wait for a long check.
fn run_interruptibly<T: Send + 'static>(
    interrupt: &Interrupt,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let worker = thread::spawn(work);
    while !worker.is_finished() {
        interrupt.check()?;
        thread::sleep(Duration::from_millis(5));
    }
    worker
        .join()
        .map_err(|_| anyhow!("the history checker panicked"))?
}

struct InterruptibleWriter<'a> {
    output: &'a mut dyn std::io::Write,
    interrupt: &'a Interrupt,
}

impl std::io::Write for InterruptibleWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.interrupt.check().map_err(std::io::Error::other)?;
        self.output.write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.output.flush()
    }
}
