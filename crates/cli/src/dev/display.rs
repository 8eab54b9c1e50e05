//! What `vumara dev` prints.

use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use vumara_load::{LoadResult, Progress, WaitSummary};
use vumara_protocol::REPLICA_COUNT;

use super::setup::LocalRailway;
use crate::diagnostic::StandardOutput;

pub struct Display {
    output: StandardOutput,
    /// On a terminal the live line overwrites itself. Elsewhere each is a line of its own.
    is_terminal: bool,
    area_count: usize,
    previous: (Duration, Progress),
}

impl Display {
    pub fn new(output: StandardOutput, area_count: usize) -> Self {
        Self {
            is_terminal: output.0.0.is_terminal(),
            output,
            area_count,
            previous: Default::default(),
        }
    }

    pub fn print_message(&mut self, message: &str) -> io::Result<()> {
        if self.is_terminal {
            write!(self.output.0, "\r\x1b[K")?;
        }
        writeln!(self.output, "{message}")
    }

    pub fn print_introduction(&mut self, cluster: &LocalRailway) -> io::Result<()> {
        let path = cluster.path.display();
        let (name, areas) = match self.area_count {
            1 => ("cluster", String::new()),
            count => ("network", format!("{count} areas of ")),
        };
        self.print_message(&format!(
            "{} the {name} in {path}: {areas}{REPLICA_COUNT} replicas, {} trains, {} sensors, {} switch controllers\n\
             Inspect it with: vumara status --cluster {path}",
            if cluster.is_new {
                "Created"
            } else {
                "Resuming"
            },
            cluster.train_count,
            cluster.sensor_count,
            cluster.controller_count
        ))
    }

    pub fn begin_measurement(&mut self, progress: &Progress, startup: Duration) -> io::Result<()> {
        self.previous.1 = progress.clone();
        self.print_message(&format!(
            "Every train and sensor is served after {:.1} s. Ctrl-C stops.",
            startup.as_secs_f64()
        ))
    }

    pub fn print_progress(
        &mut self,
        elapsed: Duration,
        progress: &Progress,
        running_count: usize,
    ) -> io::Result<()> {
        let (previous_time, previous) =
            std::mem::replace(&mut self.previous, (elapsed, progress.clone()));
        let get_rate = |count: u64| count as f64 / (elapsed - previous_time).as_secs_f64();
        let waits = match progress.recent_waits.summarize() {
            WaitSummary { answered: 0, .. } => "no answers".to_owned(),
            WaitSummary { p50_ms, max_ms, .. } => format!("p50 {p50_ms:.0} ms, max {max_ms:.0} ms"),
        };
        let line = format!(
            "{:>4} s  {:.0} requests/s, {:.0} reports/s | {waits} | {running_count}/{} up | {} collisions",
            elapsed.as_secs(),
            get_rate(progress.request_count - previous.request_count),
            get_rate(progress.report_count - previous.report_count),
            self.area_count * REPLICA_COUNT,
            progress.collision_count
        );
        if self.is_terminal {
            // Wrapping is off while the line is written, so that a narrow terminal does not scroll.
            write!(self.output.0, "\r\x1b[K\x1b[?7l{line}\x1b[?7h")?;
            return self.output.flush();
        }
        self.print_message(&line)
    }

    pub fn print_summary(&mut self, result: &LoadResult) -> io::Result<()> {
        self.print_message(&format!(
            "Summary of {:.0} s",
            (result.end_us - result.start_us) as f64 / 1e6
        ))?;
        for (name, log) in [
            ("requests:", &result.requests),
            ("reports:", &result.reports),
        ] {
            let waits = log.summarize(|_, _| true);
            self.print_message(&format!(
                "  {name:<9} {} of {} answered; wait p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms",
                waits.answered, waits.offered, waits.p50_ms, waits.p99_ms, waits.max_ms
            ))?;
        }
        let railway = &result.railway;
        self.print_message(&format!(
            "  railway:  {} authorities extended, {} blocks entered, {} collisions, {} deadlocked trains",
            result.extended_count, railway.blocks_entered, railway.collision_count, railway.deadlocked_train_count
        ))?;
        self.print_message(&format!(
            "  switches: {} moves, {} derailments",
            railway.switch_move_count, railway.derailment_count
        ))?;
        if self.area_count > 1 {
            self.print_message(&format!(
                "  borders:  {} crossings",
                railway.border_crossing_count
            ))?;
        }
        Ok(())
    }
}
