//! Queries the logs of all areas of a network. Each area that a query cannot cover is an omission.

use std::io::Write;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use vumara_config::{ClusterConfig, NetworkListing};
use vumara_execution::Implementation;
use vumara_observer::audit::{
    AuditLog, Event, EventFilter, Interval, ReplaySummary, UNCERTAIN_TIME_ADVICE,
};
use vumara_observer::format_time;

use super::epochs::{EpochArguments, count_unverified_segments, select_logged_epochs};
use super::output::{write_json, write_summary};
use super::{check_omissions, check_train};

/// The events that one area's replay may be ahead of the output.
const MAX_QUEUED_EVENT_COUNT: usize = 256;
/// Several times an observer's delay, by which the ends of growing logs differ.
const MAX_END_DIFFERENCE_MS: u64 = 10_000;

/// One epoch of one area's log. A single cluster is an area without a name.
struct AreaLog {
    name: Option<String>,
    source: Result<(ClusterConfig, PathBuf)>,
}

pub struct AreaLogs {
    areas: Vec<AreaLog>,
    implementation: Implementation,
    has_selected_epoch: bool,
}

/// One area's result, and why it is incomplete.
pub struct Coverage<'a> {
    pub area: Option<&'a str>,
    pub summary: Option<ReplaySummary>,
    omissions: Vec<String>,
    fork: Option<String>,
}

/// A value with the name of its area.
#[derive(Serialize)]
pub struct InArea<'a, T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub area: Option<&'a str>,
    #[serde(flatten)]
    pub value: T,
}

impl AreaLogs {
    /// Selects the newest epoch of each area's log.
    pub fn locate(arguments: &EpochArguments) -> Result<Self> {
        let mut logs = Self::locate_all_epochs(arguments)?;
        logs.areas.reverse();
        logs.areas
            .dedup_by(|first, second| first.name == second.name);
        logs.areas.reverse();
        Ok(logs)
    }

    /// An area's log is `audit` beside its cluster file, or the directory with its name in `--log`.
    pub fn locate_all_epochs(arguments: &EpochArguments) -> Result<Self> {
        let mut areas = Vec::new();
        let mut add_area = |name: Option<String>, epochs: Result<(PathBuf, Vec<_>)>| match epochs {
            Ok((path, configs)) => areas.extend(configs.into_iter().map(|config| AreaLog {
                name: name.clone(),
                source: Ok((config, path.clone())),
            })),
            Err(error) => areas.push(AreaLog {
                name,
                source: Err(error),
            }),
        };
        match arguments.log.cluster.load_network_listing()? {
            Some(_) if arguments.epoch.is_some() => bail!("--epoch needs one area as --cluster"),
            Some(NetworkListing { path, areas }) => {
                for entry in areas {
                    let select_epochs = || {
                        let config = entry.load_initial_cluster(&path)?.add_saved_changes()?;
                        let directory = match &arguments.log.log {
                            Some(directory) => directory.join(&entry.name),
                            None => config.path.with_file_name("audit"),
                        };
                        select_logged_epochs(&config, &directory, None).map(|it| (directory, it))
                    };
                    add_area(Some(entry.name.clone()), select_epochs());
                }
            }
            None => add_area(None, Ok(arguments.select_epochs()?)),
        }
        Ok(Self {
            areas,
            implementation: arguments.log.implementation.clone(),
            has_selected_epoch: arguments.epoch.is_some(),
        })
    }

    fn open_log(&self, area: &AreaLog) -> Result<AuditLog> {
        match &area.source {
            Ok((config, path)) => AuditLog::open(path, config, self.implementation.clone()),
            Err(error) => bail!("{error:#}"),
        }
    }

    fn replay_area<'a>(
        &self,
        area: &'a AreaLog,
        replay: impl FnOnce(&mut AuditLog) -> Result<ReplaySummary>,
    ) -> Coverage<'a> {
        let mut fork = None;
        let result = self.open_log(area).and_then(|mut log| {
            fork.clone_from(&log.fork);
            replay(&mut log)
        });
        Coverage {
            area: area.name.as_deref(),
            omissions: match &result {
                Ok(summary) => summary.omissions.clone(),
                Err(error) => vec![format!("its log is missing or unusable: {error:#}")],
            },
            summary: result.ok(),
            fork,
        }
    }

    /// Opens the log of the area that has the block `name`.
    pub fn find_block_log(&self, name: &str) -> Result<AuditLog> {
        let (mut errors, mut logs) = (Vec::new(), Vec::new());
        for area in &self.areas {
            match self.open_log(area) {
                Ok(log) if log.find_block(name).is_some() => return Ok(log),
                Ok(log) => logs.push(log),
                Err(error) => {
                    errors.push(format_omission(area.name.as_deref(), format!("{error:#}")))
                }
            }
        }
        for mut log in logs {
            if log.load_logged_changes().is_ok() && log.find_block(name).is_some() {
                return Ok(log);
            }
        }
        ensure!(
            errors.is_empty(),
            "--block={name:?} is in no area whose log is readable: {}",
            errors.join("; ")
        );
        bail!("--block={name:?} is not in any area's layout")
    }

    /// Verifies each area's log. An unusable one fails the command even with `allows_gaps`.
    pub fn verify_logs(
        &self,
        output: &mut impl Write,
        prints_json: bool,
        allows_gaps: bool,
    ) -> Result<()> {
        let mut coverages = thread::scope(|scope| {
            let threads = Vec::from_iter(self.areas.iter().map(|area| {
                scope.spawn(move || self.replay_area(area, |log| log.verify_batches()))
            }));
            Vec::from_iter(threads.into_iter().map(join_replay))
        });
        for epochs in coverages.chunk_by_mut(|first, second| first.area == second.area) {
            count_unverified_segments(epochs.iter_mut().flat_map(|it| &mut it.summary).collect());
        }
        for coverage in &coverages {
            let (area, Some(value)) = (coverage.area, &coverage.summary) else {
                continue;
            };
            if prints_json {
                write_json(output, &InArea { area, value })?;
            } else {
                match value.epoch {
                    0 => writeln!(output, "{}:", area.unwrap_or_default())?,
                    epoch => writeln!(output, "{}, epoch {epoch}:", area.unwrap_or_default())?,
                }
                write_summary(output, value, self.implementation.name())?;
            }
        }
        let are_usable = coverages.iter().all(|it| it.summary.is_some());
        check_coverages(&coverages, allows_gaps && are_usable)
    }

    /// Returns the part of `interval` in the epoch at `index`, if there is one. It is open at an end at
    /// which another epoch of the area continues it.
    fn clip_interval(&self, index: usize, mut interval: Interval) -> Option<Interval> {
        let find_boundary_ms = |later_index: usize| {
            let (earlier, later) = (
                &self.areas[later_index.checked_sub(1)?],
                self.areas.get(later_index)?,
            );
            let (config, _) = later
                .source
                .as_ref()
                .ok()
                .filter(|_| earlier.name == later.name)?;
            Some(config.genesis.batch.time_ms)
        };
        let (start_ms, end_ms) = (find_boundary_ms(index), find_boundary_ms(index + 1));
        if start_ms.is_some_and(|it| interval.to_ms <= it)
            || end_ms.is_some_and(|it| interval.from_ms > it)
        {
            return None;
        }
        if start_ms.is_some_and(|it| interval.from_ms <= it) {
            interval.from_ms = Interval::ALL.from_ms;
        }
        if end_ms.is_some_and(|it| interval.to_ms > it) {
            interval.to_ms = Interval::ALL.to_ms;
        }
        Some(interval)
    }

    /// Replays all logs at once, and passes their events to `visit` in the order of their batch times.
    pub fn merge_events(
        &self,
        interval: Interval,
        filter: EventFilter,
        mut visit: impl FnMut(Option<&str>, &Event) -> Result<()>,
    ) -> Result<Vec<Coverage<'_>>> {
        ensure!(
            self.areas.len() == 1 || !has_heights(interval),
            "each area and epoch has its own heights: use --from and --to, or pass one area as --cluster, and --epoch"
        );
        let mut coverages = thread::scope(|scope| {
            let (mut queues, mut threads) = (Vec::new(), Vec::new());
            for (index, area) in self.areas.iter().enumerate() {
                // Wrong clocks can put batches of any epoch into the interval, so none is skipped.
                let clipped = self.clip_interval(index, interval);
                let interval = clipped.unwrap_or(interval);
                let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_EVENT_COUNT);
                let replay = move |log: &mut AuditLog| {
                    (filter.train).map_or(Ok(()), |train| check_train(log, train))?;
                    log.export_events(interval, filter, |event| Ok(sender.send(event.clone())?))
                };
                threads.push(scope.spawn(move || {
                    let mut coverage = self.replay_area(area, replay);
                    if clipped.is_none() {
                        (coverage.omissions).retain(|it| it.ends_with(UNCERTAIN_TIME_ADVICE));
                    }
                    (clipped.is_some() || !coverage.omissions.is_empty()).then_some(coverage)
                }));
                queues.push((area.name.as_deref(), receiver.into_iter().peekable()));
            }
            while let Some((_, index)) = (queues.iter_mut().enumerate())
                .filter_map(|(index, (_, events))| Some((events.peek()?.time_ms, index)))
                .min()
            {
                let (area, events) = &mut queues[index];
                visit(*area, &events.next().expect("peek() has returned it"))?;
            }
            anyhow::Ok(Vec::from_iter(threads.into_iter().filter_map(join_replay)))
        })?;
        if !self.has_selected_epoch && !has_heights(interval) {
            compare_extents(&mut coverages, interval);
        }
        Ok(coverages)
    }
}

fn join_replay<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Without a start or an end, one log is complete by itself. In a network it also must reach as far as the others.
fn compare_extents(coverages: &mut [Coverage<'_>], interval: Interval) {
    let summaries = coverages.iter().flat_map(|it| &it.summary);
    let end_ms = summaries
        .clone()
        .map(|it| it.last_batch.time_ms)
        .max()
        .unwrap_or(0);
    let start_ms = summaries
        .map(|it| it.first_batch.time_ms)
        .min()
        .unwrap_or(0);
    for epochs in coverages.chunk_by_mut(|first, second| first.area == second.area) {
        let mut omissions = Vec::new();
        if let Some(summary) = epochs[0].summary.as_ref().filter(|_| interval.from_ms == 0) {
            let first = summary.first_batch;
            let time = format_time(first.time_ms);
            if summary.epoch > 0 {
                omissions.push(format!(
                    "its log is read from {time} in epoch={}: pass --from, or use an earlier epoch's cluster file",
                    summary.epoch
                ));
            } else if first.height > 0 && first.time_ms > start_ms {
                omissions.push(format!(
                    "its log starts at {time}, after another area's: pass --from"
                ));
            }
        }
        let last_epoch = &mut epochs[epochs.len() - 1];
        if let Some(ReplaySummary { last_batch, .. }) = last_epoch.summary
            && interval.to_ms == u64::MAX
            && last_batch.time_ms + MAX_END_DIFFERENCE_MS < end_ms
        {
            omissions.push(format!(
                "its log ends at {}, and another area's at {}: the area or its observer was down",
                format_time(last_batch.time_ms),
                format_time(end_ms)
            ));
        }
        last_epoch.omissions.extend(omissions);
    }
}

fn has_heights(interval: Interval) -> bool {
    (interval.from_height, interval.to_height)
        != (Interval::ALL.from_height, Interval::ALL.to_height)
}

fn format_omission(area: Option<&str>, omission: impl std::fmt::Display) -> String {
    area.map_or_else(String::new, |area| format!("area {area}: ")) + &omission.to_string()
}

/// Fails unless the output that was written is a complete answer from each area's only history.
pub fn check_coverages(coverages: &[Coverage<'_>], allows_gaps: bool) -> Result<()> {
    let mut omissions = Vec::new();
    for coverage in coverages {
        if let Some(fork) = &coverage.fork {
            bail!("{}", format_omission(coverage.area, fork));
        }
        omissions.extend((coverage.omissions.iter()).map(|it| format_omission(coverage.area, it)));
    }
    let has_any_log = coverages.iter().any(|it| it.summary.is_some());
    check_omissions(&omissions, allows_gaps && has_any_log)
}
