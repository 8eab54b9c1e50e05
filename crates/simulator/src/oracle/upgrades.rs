//! When a release may sign, and when it may end.

use crate::Check;
use crate::host::Disk;
use crate::world::World;
use std::collections::HashMap;
use vumara_consensus::message::Message;
use vumara_protocol::{Checkpoint, ReplicaId, ReplicaMask, ScheduledUpgrade, UpgradeCertificate};

/// The promise's number, which must not follow a change to the implementation's quorum.
const SIGNER_COUNT: usize = 5;

#[derive(Default)]
pub(crate) struct UpgradeOracle {
    /// Those that a correct replica has executed, oldest first.
    pub(crate) confirmed: Vec<ScheduledUpgrade>,
    /// By the state after a release's last tick, the replicas that have synced it.
    holders: HashMap<[u8; 32], ReplicaMask>,
}

impl UpgradeOracle {
    pub(crate) fn record_synced_snapshot(&mut self, replica: ReplicaId, checkpoint: Checkpoint) {
        if (self.confirmed.iter()).any(|upgrade| upgrade.last_tick == checkpoint.batch.tick) {
            (self.holders.entry(checkpoint.root.0).or_default()).insert(replica);
        }
    }
}

impl World {
    /// Checks that `tick`, which `replica` signs, belongs to the release that it runs.
    pub(super) fn check_release_tick(&mut self, replica: ReplicaId, tick: u64) {
        let number = self.network.upgrade_numbers[replica.index()];
        let expected = (self.upgrades.confirmed.iter())
            .rfind(|upgrade| upgrade.last_tick < tick)
            .map_or(0, |upgrade| upgrade.number);
        if number != expected {
            let message = format!(
                "replica={replica} signed tick={tick} at upgrade_number={number}, expected {expected}"
            );
            self.add_violation(Check::Upgrade, message);
        }
    }

    /// Checks that `replica` could serve the state that it votes for.
    pub(crate) fn check_upgrade_vote(
        &mut self,
        replica: ReplicaId,
        message: &Message,
        disk: &Disk,
    ) {
        if let Message::UpgradeVote(vote) = message
            && let checkpoint = vote.statement.checkpoint
            && self.is_correct(replica)
            && !(disk.snapshots.values()).any(|image| image.checkpoint == checkpoint)
        {
            let message = format!("replica={replica} voted for {checkpoint:?} without it on disk");
            self.add_violation(Check::Upgrade, message);
        }
    }

    /// Checks the certificate by which `replica` leaves its release.
    pub(crate) fn check_upgrade_certificate(
        &mut self,
        replica: ReplicaId,
        certificate: &UpgradeCertificate,
    ) {
        let (statement, oracle) = (&certificate.statement, &self.upgrades);
        let holders = oracle.holders.get(&statement.checkpoint.root.0).copied();
        let holders = holders.unwrap_or_default().union(self.config.faulty);
        let is_confirmed = (oracle.confirmed.iter()).any(|it| statement.matches_upgrade(it));
        let is_newer = statement.number > self.network.upgrade_numbers[replica.index()];
        let is_justified = is_confirmed && is_newer && holders.len() >= SIGNER_COUNT;
        if !is_justified && !self.config.faulty.contains(replica) {
            let message = format!(
                "replica={replica} follows {statement:?}: is_confirmed={is_confirmed} \
                 is_newer={is_newer} holders={holders:?}"
            );
            self.add_violation(Check::Upgrade, message);
        }
    }
}
