//! A load machine: drives its share of the railway, checks that history, and prints the waits.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Deserialize;
use vumara_launcher::{ChildProcess, Interrupt};
use vumara_load::Share;
use vumara_railway::Plan;

use crate::check::check_histories;
use crate::deployment::Deployment;
use crate::load::{ShareResult, build_header, read_share};
use crate::report::outage::ScheduleClock;
use crate::report::{DEADLINE_MISSED_EXIT_CODE, OutputFile, Report};
use crate::scenario::Scenario;

pub struct LoadMachine<'a> {
    pub scenario: &'a Scenario,
    pub scenario_file: &'a Path,
    pub deployment: &'a Deployment,
    pub history_directory: &'a Path,
    pub harness: &'a Path,
    /// Only that release's checker reads its history.
    pub is_other_release: bool,
    pub share: Share,
    pub interrupt: &'a Interrupt,
}

/// What is read from the report of another release's `check`.
#[derive(Deserialize)]
struct OtherReport {
    violations: Vec<String>,
}

impl LoadMachine<'_> {
    pub fn run(&self, start_unix_s: u32, report_file: Option<OutputFile>) -> Result<ExitCode> {
        let (history_directory, scenario) = (self.history_directory, self.scenario);
        let mut command = Command::new(self.harness);
        command.arg("load").arg(self.scenario_file);
        command.arg("--cluster").arg(&self.deployment.directory);
        command.arg("--history-directory").arg(history_directory);
        command.arg(format!("--share-index={}", self.share.index));
        command.arg(format!("--share-count={}", self.share.count));
        command.arg(format!("--start-unix-s={start_unix_s}"));
        self.run_command(command)?;

        let ShareResult {
            load,
            format_version,
            ..
        } = read_share(history_directory, self.share.index)?;
        let clock = ScheduleClock::new(load.start_us);
        let mut outages =
            Vec::from_iter(self.deployment.areas.iter().flat_map(|area| {
                area.find_outages(scenario, &area.expand_faults(scenario), &clock)
            }));
        outages.sort_by_key(|outage| outage.start_us);
        let mut report = Report::new(&load, &outages);
        if self.is_other_release {
            self.check_with_other_release(&mut report)?;
        } else {
            ShareResult {
                format_version,
                share: self.share,
                outages,
                load: &load,
            }
            .save(history_directory)?;
            self.check_share(&mut report)?;
        }
        if scenario.faults.iter().any(|fault| fault.isolate_devices) {
            println!("partitions: {} bytes dropped", load.dropped_byte_count);
        }
        print_timeline(&report);
        report.publish(report_file)
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.scenario_file.with_file_name(name)
    }

    /// Fails if the harness judged nothing. Its verdict is in the files that it wrote.
    fn run_command(&self, mut command: Command) -> Result<()> {
        command.stdin(Stdio::null()).stdout(Stdio::null());
        let mut child = ChildProcess::spawn(command, &self.get_path("load.log"), &[])?;
        loop {
            self.interrupt.check()?;
            if let Some(status) = child.poll_exit() {
                ensure!(
                    matches!(status.code(), Some(0 | 1))
                        || status.code() == Some(DEADLINE_MISSED_EXIT_CODE.into()),
                    "{status}: {}",
                    child.read_log_tail()
                );
                return Ok(());
            }
            thread::sleep(Duration::from_millis(20));
        }
    }

    /// A share's trains use only its own blocks, so one cluster's history can be checked alone. In a
    /// network every share has dispatchers, whose answers show the commands of the others.
    fn check_share(&self, report: &mut Report) -> Result<()> {
        let (directory, config) = (self.history_directory, &self.deployment.areas[0].config);
        if self.share.count == 1 {
            return check_histories(directory, report, None, self.interrupt);
        } else if self.deployment.is_network() {
            (report.warnings)
                .push("the history is unchecked: collect all shares, and run `check`".into());
            return Ok(());
        }
        let mut header = build_header(self.scenario, config, config.load_layout()?, true);
        let plan = Plan::new(
            config.load_layout()?,
            self.scenario.railway.train_count,
            self.scenario.seed,
        )?;
        let mut regions = plan.split_regions(self.share.count);
        regions.remove(self.share.index);
        // The dispatcher also closes blocks of other shares, whose reports decide `is_in_force`.
        let runs = regions
            .iter()
            .flat_map(|it| it.blocks.chunk_by(|left, right| left.0 + 1 == right.0));
        header
            .unrecorded_devices
            .extend(runs.map(|run| run[0].0..run[0].0 + run.len() as u32));
        let load = &self.scenario.load;
        let has_global_commands =
            load.dispatcher_interval_ms.is_some() || !load.stop_all.is_empty();
        if self.share.index > 0 && has_global_commands {
            let end = config.roster.device_count();
            header
                .unrecorded_devices
                .push(end - config.roster.dispatcher_count..end);
        }
        match self.share.index {
            0 => header.overwrite(directory)?,
            _ => header.save(directory)?,
        }
        report.warnings.push(format!(
            "this covers only share_index={} of share_count={}",
            self.share.index, self.share.count
        ));
        check_histories(directory, report, None, self.interrupt)
    }

    fn check_with_other_release(&self, report: &mut Report) -> Result<()> {
        if self.share.count > 1 {
            report.warnings.push(
                "the history is unchecked: collect all shares, and run that release's `check`"
                    .into(),
            );
            return Ok(());
        }
        let path = self.get_path("check.json");
        let mut command = Command::new(self.harness);
        command
            .arg("check")
            .arg(self.history_directory)
            .arg("--report")
            .arg(&path);
        self.run_command(command)?;
        let OtherReport { violations } = serde_json::from_slice(&fs::read(path)?)?;
        println!(
            "history: checked by {}, {} violations",
            self.harness.display(),
            violations.len()
        );
        report.violations.extend(violations);
        Ok(())
    }
}

fn print_timeline(report: &Report) {
    let answered_count =
        report.requests.inputs.waits.answered + report.reports.inputs.waits.answered;
    println!(
        "answered: {:.0} inputs/s",
        answered_count as f64 / report.duration_s
    );
    let waits: Vec<_> = (report.timeline.iter())
        .map(|entry| format!("{:.0}/{:.0}", entry.requests.max_ms, entry.reports.max_ms))
        .collect();
    println!(
        "longest request/report wait by second, ms: {}",
        waits.join(" ")
    );
}
