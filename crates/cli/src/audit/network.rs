//! Queries the logs of all areas of a network. Each area that a query cannot cover is an omission.

use std::io::Write;
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;

use anyhow::{Result, anyhow, bail, ensure};
use serde::Serialize;
use vumara_authority::{BlockId, TrainId};
use vumara_config::{ClusterConfig, NetworkListing};
use vumara_execution::Implementation;
use vumara_observer::audit::{
    AuditLog, Event, EventFilter, Interval, ReplaySummary, UNCERTAIN_TIME_ADVICE,
};
use vumara_observer::format_time;

use super::epochs::{
    EpochArguments, count_unverified_segments, describe_absent_epoch, describe_late_start,
    describe_later_epoch, describe_loss, is_discarded, select_logged_epochs,
};
use super::output::{write_json, write_summary};
use super::{check_omissions, check_train_count};

/// The events that one area's replay may be ahead of the output.
const MAX_QUEUED_EVENT_COUNT: usize = 256;
/// Several times an observer's delay, by which the ends of growing logs differ.
const MAX_END_DIFFERENCE_MS: u64 = 10_000;

/// One epoch of one area's log. A single cluster is an area without a name.
struct AreaLog {
    name: Option<String>,
    source: Result<(ClusterConfig, PathBuf)>,
    /// Whether a recovery has discarded the epoch. It is false with `--epoch`.
    is_discarded: bool,
    /// Whether it is the area's last selected epoch.
    is_newest: bool,
}

pub struct AreaLogs {
    areas: Vec<AreaLog>,
    implementation: Implementation,
    has_selected_epoch: bool,
    /// The name that selects events. Each area and epoch has its own identifier for it.
    block_name: Option<String>,
    /// The latest end of the logs that `block_name` has excluded from `areas`.
    other_end_ms: u64,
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

impl AreaLog {
    fn describe_error(&self, error: &anyhow::Error) -> String {
        format_omission(self.name.as_deref(), format!("{error:#}"))
    }
}

impl AreaLogs {
    /// Selects the newest epoch of each area's log.
    pub fn locate(arguments: &EpochArguments) -> Result<Self> {
        let mut logs = Self::locate_all_epochs(arguments)?;
        logs.areas.retain(|area| area.is_newest);
        Ok(logs)
    }

    /// An area's log is `audit` beside its cluster file, or the directory with its name in `--log`.
    pub fn locate_all_epochs(arguments: &EpochArguments) -> Result<Self> {
        let mut areas = Vec::new();
        let mut add_area =
            |name: Option<String>, epochs: Result<(PathBuf, Vec<ClusterConfig>)>| match epochs {
                Ok((path, configs)) => {
                    let newest = &configs[configs.len() - 1];
                    areas.extend(configs.iter().map(|config| AreaLog {
                        name: name.clone(),
                        source: Ok((config.clone(), path.clone())),
                        is_discarded: is_discarded(config.epoch, newest),
                        is_newest: config.epoch == newest.epoch,
                    }))
                }
                Err(error) => areas.push(AreaLog {
                    name,
                    source: Err(error),
                    is_discarded: false,
                    is_newest: true,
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
            block_name: None,
            other_end_ms: 0,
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

    /// Returns the result of `query` in the first area in which it succeeds for the block `name`, and
    /// that area's log. A name can be retired in one area, and live in another.
    pub fn query_block<T>(
        &self,
        name: &str,
        query: impl Fn(&AuditLog, BlockId) -> Result<T>,
    ) -> Result<(T, AuditLog)> {
        let (mut errors, mut logs) = (Vec::new(), Vec::new());
        for area in &self.areas {
            match self.open_log(area) {
                Ok(log) => logs.push((area, log)),
                Err(error) => errors.push(area.describe_error(&error)),
            }
        }
        // Only a replay shows the changes of which a log has no file.
        logs.sort_by_cached_key(|(_, log)| log.find_block(name).is_none());
        for (area, mut log) in logs {
            let loaded = match log.find_block(name) {
                Some(_) => Ok(()),
                None => log.load_logged_changes().map(drop),
            };
            match loaded.and_then(|()| (log.find_block(name).map(|it| query(&log, it))).transpose())
            {
                Ok(Some(result)) => return Ok((result, log)),
                Ok(None) => {}
                Err(error) => errors.push(area.describe_error(&error)),
            }
        }
        Err(describe_absent_block(name, &errors))
    }

    /// Restricts [`Self::merge_events`] to the block `name`, and to the areas that can have had it.
    pub fn select_block(&mut self, name: String) -> Result<()> {
        // The last batch time of each area, and whether it has had the name.
        let ends = self.map_newest_logs(|log| {
            let last_batch = log.load_logged_changes()?;
            Ok((last_batch.time_ms, log.find_block(&name).is_some()))
        });
        let readable_ends = || ends.iter().filter_map(|(_, end)| end.as_ref().ok());
        if !readable_ends().any(|&(_, has_had_name)| has_had_name) {
            let errors = (ends.iter())
                .filter_map(|(area, end)| Some(area.describe_error(end.as_ref().err()?)));
            return Err(describe_absent_block(&name, &Vec::from_iter(errors)));
        }
        // An unreadable area may have had the name before its present owner.
        let names = Vec::from_iter(
            (ends.iter())
                .filter(|(_, end)| !matches!(end, Ok((_, false))))
                .map(|(area, _)| area.name.clone()),
        );
        self.other_end_ms = readable_ends().fold(0, |max, end| end.0.max(max));
        self.areas.retain(|area| names.contains(&area.name));
        self.block_name = Some(name);
        Ok(())
    }

    /// Runs `read` on the newest epoch of all areas at once.
    fn map_newest_logs<T: Send>(
        &self,
        read: impl Fn(&mut AuditLog) -> Result<T> + Sync,
    ) -> Vec<(&AreaLog, Result<T>)> {
        let read_area = &|area| (area, self.open_log(area).and_then(|mut log| read(&mut log)));
        thread::scope(|scope| {
            let areas = self.areas.iter().filter(|area| area.is_newest);
            let threads = Vec::from_iter(areas.map(|area| scope.spawn(move || read_area(area))));
            Vec::from_iter(threads.into_iter().map(join_replay))
        })
    }

    /// Fails if all logs are readable, and none has `train`. A change can add it in one area or epoch.
    fn check_train(&self, train: TrainId) -> Result<()> {
        let is_listed = |area: &AreaLog| {
            (area.source.as_ref()).is_ok_and(|(config, _)| train.0 < config.roster.train_count)
        };
        if self.areas.iter().any(is_listed) {
            return Ok(());
        }
        let counts = self.map_newest_logs(|log| {
            log.load_logged_changes()?;
            Ok(log.roster().train_count)
        });
        let max_count =
            (counts.into_iter()).try_fold(0, |max, (_, count)| count.map(|it| it.max(max)));
        max_count.map_or(Ok(()), |count| check_train_count(train, count))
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
                scope.spawn(move || {
                    self.replay_area(area, |log| {
                        let mut summary = log.verify_batches()?;
                        summary.include_missed_epochs(Interval::ALL);
                        summary.omissions.extend(describe_absent_epoch(log));
                        Ok(summary)
                    })
                })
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
    fn clip_interval(areas: &[&AreaLog], index: usize, mut interval: Interval) -> Option<Interval> {
        let find_boundary_ms = |later_index: usize| {
            let (earlier, later) = (areas[later_index.checked_sub(1)?], areas.get(later_index)?);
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

    /// Passes the selected events of one epoch to `sender`, without lost ones unless `--epoch` names it.
    fn send_events(
        &self,
        log: &mut AuditLog,
        interval: Interval,
        mut filter: EventFilter,
        sender: mpsc::SyncSender<Event>,
    ) -> Result<ReplaySummary> {
        if let Some(name) = &self.block_name {
            if log.find_block(name).is_none() {
                log.load_logged_changes()?;
            }
            filter.block = log.find_block(name);
            if filter.block.is_none() {
                return log.replay(interval, |_| Ok(()));
            }
        }
        log.export_events(interval, filter, |event| {
            if self.has_selected_epoch || !event.is_lost {
                sender.send(event.clone())?;
            }
            Ok(())
        })
    }

    /// Replays all logs at once, and passes their events to `visit` in the order of their batch times.
    pub fn merge_events(
        &self,
        interval: Interval,
        filter: EventFilter,
        mut visit: impl FnMut(Option<&str>, &Event) -> Result<()>,
    ) -> Result<Vec<Coverage<'_>>> {
        interval.validate()?;
        (filter.train).map_or(Ok(()), |train| self.check_train(train))?;
        ensure!(
            self.areas.len() == 1 || !has_heights(interval),
            "each area and epoch has its own heights: use --from and --to, or pass one area as --cluster, and --epoch"
        );
        let (discarded, areas): (Vec<_>, Vec<_>) =
            self.areas.iter().partition(|it| it.is_discarded);
        let mut coverages = thread::scope(|scope| {
            let (mut queues, mut threads) = (Vec::new(), Vec::new());
            for (index, &area) in areas.iter().enumerate() {
                // Wrong clocks can put batches of any epoch into the interval, so none is skipped.
                let clipped = Self::clip_interval(&areas, index, interval);
                let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_EVENT_COUNT);
                let replay = move |log: &mut AuditLog| {
                    let epochs = (self.areas.iter().filter(|it| it.name == area.name))
                        .filter_map(|it| Some(it.source.as_ref().ok()?.0.epoch));
                    log.restrict_epochs(&Vec::from_iter(epochs))?;
                    let mut summary =
                        self.send_events(log, clipped.unwrap_or(interval), filter, sender)?;
                    if clipped.is_none() {
                        (summary.omissions).retain(|it| it.ends_with(UNCERTAIN_TIME_ADVICE));
                    }
                    if !self.has_selected_epoch {
                        summary.include_missed_epochs(interval);
                        let needs_present = area.is_newest && !interval.has_end();
                        (summary.omissions)
                            .extend(describe_later_epoch(log).filter(|_| needs_present));
                    }
                    Ok(summary)
                };
                threads.push(scope.spawn(move || {
                    let coverage = self.replay_area(area, replay);
                    let is_incomplete =
                        coverage.summary.is_some() && !coverage.omissions.is_empty();
                    (clipped.is_some() || is_incomplete).then_some(coverage)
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
            compare_extents(&mut coverages, interval, self.other_end_ms);
        }
        let discarded = discarded.into_iter().filter_map(|area| {
            let (config, _) = area.source.as_ref().ok()?;
            Some((
                area.name.as_deref(),
                config.epoch,
                config.genesis.batch.height + 1,
            ))
        });
        let shortened = coverages.iter().filter_map(|coverage| {
            let summary = coverage.summary.as_ref()?;
            Some((coverage.area, summary.epoch, summary.lost_from_height?))
        });
        for coverage in &coverages {
            if let Some(text) = coverage.summary.as_ref().and_then(describe_late_start) {
                print_diagnostic!("warning: {}", format_omission(coverage.area, text));
            }
        }
        for (area, epoch, height) in shortened.chain(discarded) {
            let advice = if self.has_selected_epoch {
                ""
            } else {
                ", which only --epoch prints"
            };
            print_diagnostic!(
                "warning: {}{advice}",
                format_omission(area, describe_loss(epoch, height))
            );
        }
        Ok(coverages)
    }
}

fn describe_absent_block(name: &str, errors: &[String]) -> anyhow::Error {
    match errors {
        [] => anyhow!("--block={name:?} is not in any area's layout"),
        _ => anyhow!(
            "no area's log answers for --block={name:?}: {}",
            errors.join("; ")
        ),
    }
}

fn join_replay<T>(thread: thread::ScopedJoinHandle<'_, T>) -> T {
    (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Without a start or an end, one log is complete by itself. In a network it also must reach as far as the others.
fn compare_extents(coverages: &mut [Coverage<'_>], interval: Interval, other_end_ms: u64) {
    let summaries = coverages.iter().flat_map(|it| &it.summary);
    let end_ms = summaries
        .clone()
        .map(|it| it.last_batch.time_ms)
        .fold(other_end_ms, u64::max);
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
