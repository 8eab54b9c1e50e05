//! `recover`: destroys disks, and then runs the commands that begin the next epoch.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::Deserialize;
use vumara_authority::{BlockId, RestrictionId};
use vumara_client::read_monotonic_us;
use vumara_history::Recovery;
use vumara_protocol::ReplicaMask;

use super::Worker;
use crate::run::cluster::{Disaster, TestCluster};
use crate::run::disk;

/// The output of `vumara recover --json`.
#[derive(Deserialize)]
struct EpochSummary {
    epoch: u32,
    height: u64,
    may_have_lost_answers: bool,
    stop_order: RestrictionId,
    on_sight_stops: Vec<OnSightStop>,
}

#[derive(Deserialize)]
struct OnSightStop {
    id: RestrictionId,
    blocks: Vec<BlockId>,
}

/// Kills `lost`, and deletes all their files except the settings, which route their links.
fn destroy_machines(cluster: &mut TestCluster, lost: ReplicaMask) -> Result<()> {
    cluster.hold_replicas(lost);
    cluster.disasters.push(Disaster {
        loss_us: read_monotonic_us(),
        installed_us: None,
    });
    for replica in lost.iter() {
        let config_file = cluster.directory.get_replica_file(replica);
        let settings = fs::read(&config_file)?;
        disk::wipe_directory(&cluster.directory.get_replica_directory(replica))?;
        fs::write(config_file, settings)?;
    }
    Ok(())
}

impl Worker {
    /// Returns the directory of the new epoch, and what `vumara recover` said about it.
    fn build_epoch(&self, survivors: ReplicaMask) -> Result<(PathBuf, EpochSummary)> {
        let commands = &self.commands;
        let parent = PathBuf::from(format!("after-epoch-{}", commands.load_config()?.epoch));
        fs::create_dir(commands.directory.0.join(&parent))?;
        let get_evidence = |replica| format!("{}/evidence-{replica}", parent.display());
        commands.run_on_machines(survivors, |replica| {
            ["recover", "collect", "--output", &get_evidence(replica)].map(String::from)
        })?;
        let evidence = Vec::from_iter(survivors.iter().map(get_evidence)).join(" ");
        let output_directory = parent.join("epoch");
        let line = format!(
            "recover --json --output {} {evidence}",
            output_directory.display()
        );
        let run_line = |line: &str| commands.run_offline(&Vec::from_iter(line.split(' ')));
        // An earlier fault may have left a survivor without a whole log.
        let output = run_line(&line).or_else(|error| {
            match format!("{error}").contains("--accept-data-loss") {
                true => run_line(&format!("{line} --accept-data-loss")),
                false => Err(error),
            }
        })?;
        let summary = serde_json::from_str(&output).context("vumara recover --json")?;
        Ok((output_directory, summary))
    }

    fn install_epoch(&self, epoch_directory: &Path) -> Result<()> {
        let source = epoch_directory.display();
        self.commands.run_on_machines(ReplicaMask::ALL, |replica| {
            ["recover", "install", &format!("{source}/replica-{replica}")].map(String::from)
        })?;
        (self.commands).run_offline(&["recover", "install", &source.to_string()])?;
        self.run_on_cluster(|cluster| {
            cluster.held = ReplicaMask::default();
            (cluster.disasters.last_mut().into_iter())
                .for_each(|disaster| disaster.installed_us = Some(read_monotonic_us()));
            Ok(())
        })
    }

    /// Returns a time before the confirmation.
    fn lift_hold(&self, id: RestrictionId) -> Result<u64> {
        let (id, mut first_confirmation_us) = (id.0.to_string(), None);
        // Without a serial, a lift that waits for the replicas' start may be older than the hold.
        let serial = self.commands.fetch_serial(&id)?;
        self.commands.wait_until("the hold is lifted", || {
            let lift_as = |index| {
                self.commands
                    .dispatch(&["--dispatcher", index, "lift", &id, "--serial", &serial])
            };
            if !lift_as("0")? {
                return Ok(true);
            }
            first_confirmation_us.get_or_insert_with(read_monotonic_us);
            Ok(!lift_as("1")?)
        })?;
        first_confirmation_us.context("one dispatcher has lifted the hold, or it does not exist")
    }

    /// Dispatchers lift the hold `hold_duration` after the loss, or else never.
    pub(super) fn recover(
        &mut self,
        lost: ReplicaMask,
        hold_duration: Option<Duration>,
    ) -> Result<()> {
        let loss_us = read_monotonic_us();
        let release = self.releases.first().cloned();
        self.run_on_cluster(move |cluster| {
            // A new machine gets the release that the cluster runs.
            for process in &mut cluster.processes {
                release.iter().for_each(|it| process.install_release(it));
            }
            destroy_machines(cluster, lost)
        })?;
        let (epoch_directory, summary) = self.build_epoch(lost.complement())?;
        // Such a process would start the new epoch by itself, but without its faults.
        self.run_on_cluster(|cluster| {
            cluster.hold_replicas(cluster.find_injected_replicas());
            Ok(())
        })?;
        self.install_epoch(&epoch_directory)?;
        let stops = summary.on_sight_stops.into_iter();
        let mut recovery = Recovery {
            epoch: summary.epoch,
            public_keys: self.commands.load_config()?.get_public_keys(),
            last_kept_height: summary.height,
            may_have_lost_answers: summary.may_have_lost_answers,
            stop_order: summary.stop_order,
            on_sight_stops: stops.map(|it| (it.id, it.blocks)).collect(),
            unrecorded_lift_us: None,
        };
        if let Some(duration) = hold_duration {
            let lift_us = loss_us + duration.as_micros() as u64;
            while read_monotonic_us() < lift_us {
                self.commands.pause_briefly()?;
            }
            recovery.unrecorded_lift_us = Some(self.lift_hold(summary.stop_order)?);
        }
        let mut recoveries = Recovery::load_all(&self.history_directory)?;
        recoveries.push(recovery);
        Ok(Recovery::save_all(&recoveries, &self.history_directory)?)
    }
}
