//! Checks a recorded history, for `run` and as `vumara-harness check`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use vumara_history::{CheckOptions, CheckReport, History, Recovery, check_history, export_history};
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
    /// Export the history as JSON Lines. Each area of a network gets its own file, as in
    /// `history.area-0.jsonl`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Check only this area's history, so that several machines can share a large network
    #[arg(long, value_name = "NAME")]
    area: Option<String>,
}

pub fn run_check(arguments: CheckArguments) -> Result<ExitCode> {
    let interrupt = Interrupt::install()?;
    let report_file = arguments.report.map(OutputFile::create).transpose()?;
    let history_export = arguments.history.map(HistoryExport::create).transpose()?;
    let (directory, (load, outages)) = (&arguments.directory, merge_shares(&arguments.directory)?);
    let mut report = Report::new(&load, &outages);
    if let Some(name) = &arguments.area {
        report.areas.retain(|area| area.name == *name);
        ensure!(!report.areas.is_empty(), "the run has no area={name:?}");
        (report.warnings).push(format!("only the history of area={name} is checked"));
    }
    for area in &report.areas {
        let is_own = |path: &&PathBuf| path.parent().is_some_and(|it| it.ends_with(&area.name));
        for path in load.history_files.iter().filter(is_own) {
            let path = (directory.join(&area.name)).join(path.file_name().unwrap_or_default());
            ensure!(path.is_file(), "the history lacks {}", path.display());
        }
    }
    check_histories(directory, &mut report, history_export, &interrupt)?;
    report.publish(report_file)
}

/// Where a history is exported.
pub struct HistoryExport {
    path: PathBuf,
    file: OutputFile,
}

impl HistoryExport {
    /// Fails now if `path` cannot be written.
    pub fn create(path: PathBuf) -> Result<Self> {
        let file = OutputFile::create(path.clone())?;
        Ok(Self { path, file })
    }

    fn create_area_file(&self, name: &str) -> Result<OutputFile> {
        OutputFile::create(self.path.with_extension(match self.path.extension() {
            Some(extension) => format!("{name}.{}", extension.display()),
            None => name.to_owned(),
        }))
    }
}

/// Adds the verdict on one cluster's history to `report`, or on that of each of its `areas`.
pub fn check_histories(
    directory: &Path,
    report: &mut Report,
    export: Option<HistoryExport>,
    interrupt: &Interrupt,
) -> Result<()> {
    if report.areas.is_empty() {
        let file = export.map(|it| it.file);
        report.add_check(check_directory(directory, report, file, interrupt)?);
        return Ok(());
    }
    for name in Vec::from_iter(report.areas.iter().map(|area| area.name.clone())) {
        let file = (export.as_ref().map(|it| it.create_area_file(&name))).transpose()?;
        let (mut check, duration) =
            check_directory(&directory.join(&name), report, file, interrupt)?;
        for violation in &mut check.violations {
            violation.message = format!("area={name}: {}", violation.message);
        }
        report.add_check((check, duration));
    }
    Ok(())
}

/// Checks safety and reports how long that took. [`Report`] judges timing, so there is no
/// deadline here.
fn check_directory(
    directory: &Path,
    report: &Report,
    export_file: Option<OutputFile>,
    interrupt: &Interrupt,
) -> Result<(CheckReport, Duration)> {
    let options = CheckOptions {
        deadline_us: None,
        excluded_intervals: report.excluded_us.clone(),
        restart_intervals: report.restarts_us.clone(),
        recoveries: Recovery::load_all(directory)?,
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
