//! Selects the epochs of an audit log.

use std::path::{Path, PathBuf};
use std::sync::Once;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vumara_config::ClusterConfig;
use vumara_observer::audit::{AuditLog, FeedLine, FeedStart, ReplaySummary};
use vumara_observer::list_epochs;
use vumara_observer::log::list_segments;

use crate::observer::LogArguments;

#[derive(clap::Args)]
pub struct EpochArguments {
    #[command(flatten)]
    pub log: LogArguments,
    /// The epoch, after a recovery [default: the log's newest; for `verify`, all]
    #[arg(long, value_name = "N")]
    pub epoch: Option<u32>,
}

/// Returns the configuration of `epoch` among `configs`, or by default the last.
pub fn select_epoch(configs: &[ClusterConfig], epoch: Option<u32>) -> Result<&ClusterConfig> {
    let is_selected = |config: &&ClusterConfig| epoch.is_none_or(|epoch| epoch == config.epoch);
    configs.iter().rfind(is_selected).with_context(|| {
        format!(
            "--epoch={} needs its own cluster file, since this one leads only to epochs={:?}",
            epoch.unwrap_or_default(),
            Vec::from_iter(configs.iter().map(|it| it.epoch))
        )
    })
}

/// Returns the epoch of `config`, and each later one that the log at `path` or the link directory proves.
fn list_proven_epochs(config: &ClusterConfig, path: &Path) -> Result<Vec<ClusterConfig>> {
    match path.is_file() {
        true => list_epochs(config, &path.with_file_name(".")),
        false => list_epochs(config, path),
    }
}

/// Returns `epoch`, or else the proven epochs that the log at `path` has, in ascending order. There is
/// at least one.
pub fn select_logged_epochs(
    config: &ClusterConfig,
    path: &Path,
    epoch: Option<u32>,
) -> Result<Vec<ClusterConfig>> {
    let (mut configs, segments) = (list_proven_epochs(config, path)?, list_segments(path)?);
    let selected = select_epoch(&configs, epoch)?.clone();
    configs.retain(|config| segments.iter().any(|it| it.epoch == config.epoch));
    Ok(match epoch.is_some() || configs.is_empty() {
        true => vec![selected],
        false => configs,
    })
}

/// Returns whether a recovery has discarded `epoch` in the history of `newest`.
pub fn is_discarded(epoch: u32, newest: &ClusterConfig) -> bool {
    let ancestors = (newest.inheritance.as_ref()).map_or(&[][..], |it| &it.ancestors);
    (ancestors.first()).is_some_and(|oldest| (oldest.epoch..newest.epoch).contains(&epoch))
        && ancestors.iter().all(|it| it.epoch != epoch)
}

pub fn describe_loss(epoch: u32, first_height: u64) -> String {
    format!("a recovery has lost the batches of epoch {epoch} from height {first_height}")
}

pub fn warn_of_loss(summary: &ReplaySummary) {
    if let Some(height) = summary.lost_from_height {
        print_diagnostic!("warning: {}", describe_loss(summary.epoch, height));
    }
    if let Some(text) = describe_late_start(summary) {
        print_diagnostic!("warning: {text}");
    }
}

pub fn describe_late_start(summary: &ReplaySummary) -> Option<String> {
    let (epoch, height) = (summary.epoch, summary.late_start_height?);
    Some(format!(
        "the log of epoch={epoch} starts after height {height}, so the output lacks earlier batches"
    ))
}

/// Returns the omission of a query that should reach the present, if `log` is not of the newest epoch.
pub fn describe_later_epoch(log: &AuditLog) -> Option<String> {
    let unproven = log.get_next_epoch().map(|epoch| {
        format!("the log continues in epoch={epoch}: pass its cluster file, or --epoch for an earlier one")
    });
    unproven.or_else(|| describe_absent_epoch(log))
}

pub fn describe_absent_epoch(log: &AuditLog) -> Option<String> {
    let epoch = log.find_absent_epoch()?;
    Some(format!(
        "the log has the manifest of epoch={epoch}, but no segment of it: pass --epoch for an earlier one"
    ))
}

/// Leaves in the `summaries` of one log's epochs only those other segments that none has verified.
pub fn count_unverified_segments(summaries: Vec<&mut ReplaySummary>) {
    let verified_count: usize = summaries.iter().map(|it| it.segment_count).sum();
    for summary in summaries {
        let count = summary.other_epoch_segment_count + summary.segment_count;
        summary.other_epoch_segment_count = count.saturating_sub(verified_count);
    }
}

impl EpochArguments {
    pub fn is_network(&self) -> bool {
        self.log.cluster.is_network()
    }

    fn resolve_epochs(&self) -> Result<(PathBuf, Vec<ClusterConfig>)> {
        let (config, path) = self.log.resolve_installed_log()?;
        list_proven_epochs(&config, &path).map(|configs| (path, configs))
    }

    /// Returns the log's path, and [`select_logged_epochs`].
    pub fn select_epochs(&self) -> Result<(PathBuf, Vec<ClusterConfig>)> {
        let (config, path) = self.log.resolve_installed_log()?;
        select_logged_epochs(&config, &path, self.epoch).map(|configs| (path, configs))
    }

    pub fn open_epoch(&self, path: &Path, config: &ClusterConfig) -> Result<AuditLog> {
        AuditLog::open(path, config, self.log.implementation.clone())
    }

    /// Opens the newest selected epoch.
    pub fn open_log(&self) -> Result<AuditLog> {
        let (path, configs) = self.select_epochs()?;
        self.open_epoch(&path, select_epoch(&configs, None)?)
    }

    /// Passes the changes from `from_height` on to `visit`, also those of later epochs.
    pub fn follow_changes(
        &self,
        from_height: Option<u64>,
        mut visit: impl FnMut(&FeedLine) -> Result<()>,
        wait: impl Fn(Duration) -> Result<()>,
    ) -> Result<()> {
        let (path, configs) = self.resolve_epochs()?;
        let segments = list_segments(&path)?;
        let is_logged =
            |config: &&ClusterConfig| segments.iter().any(|it| it.epoch == config.epoch);
        let first_config = (self.epoch).and_then(|epoch| {
            configs
                .iter()
                .filter(is_logged)
                .find(|it| it.epoch >= epoch)
        });
        // Two epochs can have different batches of one height.
        let is_unambiguous = self.epoch.is_some() || configs.len() == 1;
        let mut start = match from_height.filter(|_| is_unambiguous) {
            Some(_) if first_config.map(|it| it.epoch) > self.epoch => FeedStart::Height(0),
            Some(height) => FeedStart::Height(height),
            None => FeedStart::End,
        };
        let mut log = match first_config {
            Some(config) => self.open_epoch(&path, config)?,
            None => self.open_log()?,
        };
        let notice = Once::new();
        loop {
            let next_epoch = log.follow_changes(start, &mut visit, |timeout, last_height| {
                if let FeedStart::Height(height) = start
                    && height > last_height + 1
                {
                    notice.call_once(|| print_diagnostic!("note: the log ends at height={last_height}, so nothing is printed until it reaches --from-height={height}"));
                }
                wait(timeout)
            })?;
            let (path, configs) = self.resolve_epochs()?;
            ensure!(
                configs.iter().any(|it| it.epoch == next_epoch),
                "the epoch has ended, and the log continues in epoch={next_epoch}: follow that with \
                 its cluster file, and without --from-height"
            );
            log = self.open_epoch(&path, select_epoch(&configs, Some(next_epoch))?)?;
            start = FeedStart::Height(0);
        }
    }
}
