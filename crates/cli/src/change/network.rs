//! Checks a prepared layout against the other areas of its network.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use vumara_authority::{Command, CommandRefusal, CommandReply, RestrictionId};
use vumara_change::{Change, ChangeChecks};
use vumara_config::{ClusterConfig, ClusterDirectory, NetworkConfig, NetworkDirectory};
use vumara_layout::Layout;
use vumara_service::raise_open_file_limit;

use crate::adoption::is_layout_current;
use crate::console::{Console, ConsoleArguments};
use crate::dispatch::RANDOM_IDS;

#[derive(clap::Args)]
#[group(id = "network_arguments", multiple = true)]
pub struct Arguments {
    /// The network file, which a layout with borders needs [default: the network.toml above the
    /// cluster's directory, if it lists the cluster]
    #[arg(long, value_name = "PATH")]
    network: Option<PathBuf>,
    /// The layout that another area gets by a change of its own, to check against instead of its
    /// current one. Repeatable
    #[arg(long, value_name = "AREA=FILE", value_parser = parse_area_layout)]
    neighbour_layout: Vec<(String, PathBuf)>,
}

fn parse_area_layout(text: &str) -> Result<(String, PathBuf)> {
    let (name, path) = text.split_once('=').context("expected AREA=FILE")?;
    Ok((name.into(), path.into()))
}

impl Arguments {
    fn load_config(&self, cluster: &ClusterConfig) -> Result<Option<NetworkConfig>> {
        if let Some(path) = &self.network {
            return Ok(Some(NetworkConfig::load(path)?));
        }
        let path = NetworkDirectory(cluster.path.with_file_name("..")).get_network_file();
        let config = path
            .exists()
            .then(|| NetworkConfig::load(&path))
            .transpose()?;
        Ok(config.filter(|it| it.find_cluster(cluster.cluster_id).is_some()))
    }

    /// Reads a layout of an area, which may be an output of `vumara layout partition`.
    pub fn load_layout(&self, cluster: &ClusterConfig, path: &Path) -> Result<Layout> {
        let layout = Layout::load(path)?;
        let areas = self
            .load_config(cluster)?
            .into_iter()
            .flat_map(|it| it.areas);
        Ok(layout.replace_provisional_ids(&Vec::from_iter(areas.map(|it| it.cluster_id.0))))
    }

    /// Gives the files of the other areas their current layouts, if `change` has a layout. Fails
    /// unless each area has answered, or has a `--neighbour-layout`.
    pub fn update_other_areas(
        &self,
        cluster: &ClusterConfig,
        change: &Change,
        console: &ConsoleArguments,
    ) -> Result<()> {
        if !change.has_layout_change() {
            return Ok(());
        }
        let Some(config) = self.load_config(cluster)? else {
            return Ok(());
        };
        let default_keys = ClusterDirectory(cluster.path.with_file_name(""))
            .get_dispatcher_key_file(console.dispatcher.unwrap_or(0));
        let guest = ConsoleArguments {
            dispatcher: None,
            keys: Some(console.keys.clone().unwrap_or(default_keys)),
            ..console.clone()
        };
        let update_area = |name: &str, mut area: ClusterConfig| {
            let is_current = is_layout_current(&area, Duration::from_secs(console.timeout_s));
            if is_current.with_context(|| {
                format!("the current layout of area {name:?} is unknown: if it is down, state it with --neighbour-layout")
            })? {
                return Ok(());
            }
            (guest.connect(&mut area))
                .and_then(|mut console| super::download_changes(&mut console, &mut area))
                .with_context(|| {
                    format!("the stored layout of area {name:?} is outdated: copy its changes.bin, or pass --neighbour-layout")
                })
        };
        let other_areas = (config.areas.iter().zip(config.clusters)).filter(|(area, _)| {
            area.cluster_id != cluster.cluster_id
                && self.neighbour_layout.iter().all(|it| it.0 != area.name)
        });
        // Each area takes 7 descriptors. One that lacks them fails the check.
        _ = raise_open_file_limit();
        thread::scope(|scope| {
            let threads = other_areas.map(|(it, area)| scope.spawn(|| update_area(&it.name, area)));
            (Vec::from_iter(threads).into_iter())
                .try_for_each(|it| it.join().expect("update_area does not panic"))
        })
    }

    /// Returns [`ChangeChecks::first_stop_id`]. Only a network needs that stop.
    pub fn choose_stop_id(
        &self,
        cluster: &ClusterConfig,
        change: &Change,
    ) -> Result<Option<RestrictionId>> {
        let is_needed =
            !change.layout.added_blocks.is_empty() && self.load_config(cluster)?.is_some();
        Ok(is_needed.then(|| RestrictionId(rand::random_range(RANDOM_IDS))))
    }

    /// Checks the network again once `cluster` has published `change`. Areas exchange no messages, so
    /// two can change at once, but then at least one of the two consoles sees both changes here.
    /// Only if the network fits, it lifts the stops that `checks` had the replicas impose.
    pub fn check_applied_change(
        &self,
        console: &mut Console,
        cluster: &ClusterConfig,
        change: &Change,
        checks: ChangeChecks,
        arguments: &ConsoleArguments,
    ) -> Result<()> {
        let mut check_and_lift = || {
            if !change.has_layout_change() || self.load_config(cluster)?.is_none() {
                return Ok(());
            }
            let number = change.amendment.number;
            ensure!(
                cluster.number() >= number,
                "configuration_number={number} is not downloaded"
            );
            self.update_other_areas(cluster, change, arguments)?;
            self.check_layout(cluster, cluster.load_layout()?, 0)?;
            for (id, _) in checks.list_stops(change) {
                let command = Command::Lift { id };
                let reply = (console.client.send_command(&command, console.timeout)?).reply;
                ensure!(
                    matches!(
                        reply,
                        CommandReply::Applied
                            | CommandReply::Refused(CommandRefusal::UnknownRestriction)
                    ),
                    "expected restriction={} to be lifted, but got {reply:?}",
                    id.0
                );
            }
            Ok(())
        };
        check_and_lift().with_context(|| {
            format!(
                "the change is applied, but another area may have changed meanwhile. {}",
                describe_pending_check(change, checks)
            )
        })
    }

    /// Checks the network in which `cluster` has applied `change`, if that has a layout.
    pub fn check_change(&self, cluster: &ClusterConfig, change: &Change) -> Result<()> {
        if !change.has_layout_change() {
            return Ok(());
        }
        let current = cluster.load_layout()?;
        let next = current.apply_changes([&change.layout])?;
        let border_count = current.borders().len().max(next.borders().len());
        self.check_layout(cluster, Arc::new(next), border_count)
    }

    /// Checks the network in which `cluster` has `layout`. One must exist unless `border_count` is 0.
    fn check_layout(
        &self,
        cluster: &ClusterConfig,
        layout: Arc<Layout>,
        border_count: usize,
    ) -> Result<()> {
        let Some(config) = self.load_config(cluster)? else {
            ensure!(
                border_count == 0 && self.neighbour_layout.is_empty(),
                "--network is required to check the layout, which has border_count={border_count}, against its neighbours"
            );
            return Ok(());
        };
        let path = config.path.display();
        let own_area = (config.find_cluster(cluster.cluster_id))
            .with_context(|| format!("{path}: no area has cluster_id={}", cluster.cluster_id))?;
        let mut network = config.load_network()?.with_layout(own_area, layout);
        if !self.neighbour_layout.is_empty() {
            network.check_ownership().with_context(|| {
                format!("the layout does not fit {path} until the other area has changed")
            })?;
        }
        for (name, file) in &self.neighbour_layout {
            let area =
                (network.find_area(name).filter(|&area| area != own_area)).with_context(|| {
                    format!("--neighbour-layout: {path} has no other area {name:?}")
                })?;
            network = network.with_layout(area, Arc::new(self.load_layout(cluster, file)?));
        }
        network.check().with_context(|| {
            format!("the layout does not fit {path}; if another area changes too, pass --neighbour-layout")
        })
    }
}

/// Says how to finish the check that follows a confirmation.
pub fn describe_pending_check(change: &Change, checks: ChangeChecks) -> String {
    let check = "Run `vumara change sync` in every area, and `vumara layout check` on the network";
    match Vec::from_iter(checks.list_stops(change).iter().map(|(id, _)| id.0)) {
        ids if ids.is_empty() => check.to_owned(),
        ids => format!(
            "{check}. If that passes, lift restrictions={ids:?}, which stop the added blocks"
        ),
    }
}

#[cfg(test)]
mod tests;
