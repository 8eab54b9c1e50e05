//! Ends this release's ordering at an upgrade. `docs/upgrades.md` has the argument.

use super::Node;
use super::receiving::{Violation, require};
use crate::message::Message;
use crate::timing::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, VOTE_LIFETIME};
use crate::{HorizonRecord, LogRecord, Micros, SECOND};
use std::sync::Arc;
use vumara_protocol::{
    AGREEMENT_QUORUM, Batch, BatchId, MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ScheduledUpgrade,
    SnapshotImage, UpgradeCertificate, UpgradeStatement, UpgradeVote,
};

/// How often a vote or the certificate is sent again.
const RESEND_INTERVAL: Micros = 2 * HEARTBEAT_INTERVAL;
/// How long a replica that has the certificate waits for the checkpoint that it has begun.
const SNAPSHOT_TIMEOUT: Micros = 2 * SECOND;

/// What a starting replica knows about upgrades.
#[derive(Clone, Debug, Default)]
pub struct UpgradeStart {
    /// The last batch before the upgrade that started this release, if the epoch has had one. The
    /// replica ignores its snapshots from before it.
    pub last_batch: Option<BatchId>,
    /// The newest upgrade in [`crate::StartState::snapshot`].
    pub scheduled: Option<ScheduledUpgrade>,
    /// [`UpgradeExport::is_admitted`], but only in the process that directly replaces the exporting
    /// one. It must never be stored.
    pub is_admitted: bool,
}

/// What the incoming release starts from.
#[derive(Clone, Debug)]
pub struct UpgradeExport {
    /// A verified certificate.
    pub certificate: UpgradeCertificate,
    /// The state that it names. Without it, the incoming release fetches the state from its peers.
    pub snapshot: Option<Arc<SnapshotImage>>,
    /// The batches up to `snapshot` that observers may still need, oldest first.
    pub batches: Vec<Arc<Batch>>,
    /// Whether this replica may have signed a later tick.
    pub is_history_lost: bool,
    /// Whether this process has passed the start-up rule. No earlier one has then run the incoming
    /// release, so its successor need not pass that rule again.
    pub is_admitted: bool,
}

impl LogRecord {
    /// Returns the first record of a release that continues after `last_batch`.
    pub fn create_release_start(last_batch: BatchId, is_history_lost: bool) -> Self {
        Self::Horizon(HorizonRecord {
            horizon_tick: last_batch.tick,
            floor_tick: 0,
            is_history_lost,
            base: last_batch,
        })
    }
}

#[derive(Debug)]
pub(super) struct Upgrades {
    /// The previous release's last tick, or 0.
    pub(super) previous_tick: u64,
    /// See [`UpgradeStart::is_admitted`].
    pub(super) is_admitted: bool,
    scheduled: Option<ScheduledUpgrade>,
    /// By signer, its last valid vote on `scheduled`.
    votes: [Option<UpgradeVote>; REPLICA_COUNT],
    /// By peer, the last unscheduled upgrade whose certificate it has served, and when.
    served: [Option<(UpgradeStatement, Micros)>; REPLICA_COUNT],
    /// With the time of its arrival.
    certificate: Option<(UpgradeCertificate, Micros)>,
    resend_at: Micros,
}

impl Upgrades {
    pub(super) fn new(start: UpgradeStart) -> Self {
        let mut upgrades = Self {
            previous_tick: start.last_batch.map_or(0, |batch| batch.tick),
            is_admitted: start.is_admitted && start.last_batch.is_some(),
            scheduled: None,
            votes: Default::default(),
            served: Default::default(),
            certificate: None,
            resend_at: 0,
        };
        (start.scheduled.into_iter()).for_each(|it| upgrades.schedule_upgrade(it));
        upgrades
    }

    /// Only the first upgrade after `previous_tick` ends this release.
    pub(super) fn schedule_upgrade(&mut self, upgrade: ScheduledUpgrade) {
        if upgrade.last_tick > self.previous_tick {
            self.scheduled.get_or_insert(upgrade);
        }
    }

    /// Returns the last tick of this release, if an upgrade is scheduled.
    pub(super) fn get_last_tick(&self) -> Option<u64> {
        self.scheduled.as_ref().map(|upgrade| upgrade.last_tick)
    }

    fn is_scheduled(&self, statement: &UpgradeStatement) -> bool {
        (self.scheduled.as_ref()).is_some_and(|upgrade| statement.matches_upgrade(upgrade))
    }

    fn awaits_statement(&self, statement: &UpgradeStatement) -> bool {
        self.certificate.is_none() && self.is_scheduled(statement)
    }

    fn add_vote(&mut self, now: Micros, vote: UpgradeVote) {
        let (statement, index) = (vote.statement.clone(), vote.signer.index());
        self.votes[index] = Some(vote);
        let signatures: Vec<_> = (self.votes.iter().flatten())
            .filter(|held| held.statement == statement)
            .map(|held| (held.signer, held.signature))
            .collect();
        if signatures.len() >= AGREEMENT_QUORUM {
            let certificate = UpgradeCertificate {
                statement,
                signatures,
            };
            self.set_certificate(now, certificate);
        }
    }

    /// Records that `peer` serves `statement`, and returns whether a correct replica does too.
    fn record_served(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        statement: &UpgradeStatement,
    ) -> bool {
        self.served[peer.index()] = Some((statement.clone(), now));
        let matching = (self.served.iter().flatten())
            .filter(|(held, served_at)| held == statement && now < served_at + VOTE_LIFETIME);
        matching.count() >= MATCH_QUORUM
    }

    fn set_certificate(&mut self, now: Micros, certificate: UpgradeCertificate) {
        (self.certificate, self.resend_at) = (Some((certificate, now)), now);
    }
}

impl Node {
    pub(super) fn handle_upgrade_vote(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        vote: UpgradeVote,
    ) -> Result<(), Violation> {
        require(vote.signer == sender, "another replica's upgrade vote")?;
        if self.upgrades.awaits_statement(&vote.statement)
            && self.upgrades.votes[sender.index()].as_ref() != Some(&vote)
            && self.charge_signatures(now, sender, 1)
        {
            let is_valid = vote.is_valid(&self.identity.cluster);
            require(is_valid, "an invalid signature")?;
            self.upgrades.add_vote(now, vote);
        }
        Ok(())
    }

    /// A peer can only complete an upgrade that this replica's own state has scheduled.
    pub(super) fn handle_upgrade_certificate(
        &mut self,
        now: Micros,
        sender: ReplicaId,
        certificate: UpgradeCertificate,
    ) -> Result<(), Violation> {
        if self.upgrades.awaits_statement(&certificate.statement)
            && self.charge_signatures(now, sender, AGREEMENT_QUORUM)
        {
            let is_valid = certificate.verify(&self.identity.cluster).is_ok();
            require(is_valid, "an invalid certificate")?;
            self.upgrades.set_certificate(now, certificate);
        }
        Ok(())
    }

    /// Takes an unverified certificate from the device port of `peer`. A driver asks those while no tick
    /// is applied, since the peers may run another release. The certificate is ignored if it is
    /// invalid or outdated, or if this replica knows that no release ends at its tick.
    ///
    /// Replaced keys can sign a certificate for one of their ticks, so an upgrade that the own state has
    /// not scheduled needs 3 peers that serve it. Its 3 correct signers have it scheduled, and do.
    pub fn add_upgrade_certificate(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        certificate: UpgradeCertificate,
    ) {
        let (statement, upgrades) = (&certificate.statement, &mut self.upgrades);
        let is_scheduled = upgrades.is_scheduled(statement);
        let tick = statement.get_last_tick();
        let held_tick = (upgrades.certificate.as_ref())
            .map_or(upgrades.previous_tick, |it| it.0.statement.get_last_tick());
        if tick > held_tick
            && (is_scheduled || tick > self.pipeline.get_known_key_tick())
            && certificate.verify(&self.identity.cluster).is_ok()
            && (is_scheduled || upgrades.record_served(now, peer, statement))
        {
            self.upgrades.set_certificate(now, certificate);
        }
    }

    /// Votes once the last state is synced, and repeats the vote or the certificate.
    pub(super) fn advance_upgrade(&mut self, now: Micros) {
        let (upgrades, own_index) = (&mut self.upgrades, self.identity.replica.index());
        let Some(upgrade) = &upgrades.scheduled else {
            return;
        };
        let image = (self.pipeline.checkpoints).find_image_at_tick(upgrade.last_tick);
        let signed = (upgrades.votes[own_index].as_ref()).map(|vote| vote.statement.checkpoint);
        if let Some(image) = image.filter(|image| signed != Some(image.checkpoint))
            && upgrades.certificate.is_none()
            && upgrade.last_tick >= self.first_key_tick
        {
            let statement = UpgradeStatement {
                number: upgrade.number,
                checkpoint: image.checkpoint,
                release: upgrade.release.clone(),
            };
            upgrades.resend_at = now;
            upgrades.add_vote(now, UpgradeVote::sign(&self.identity, statement));
        }
        let message = match (&upgrades.certificate, &upgrades.votes[own_index]) {
            (Some((certificate, _)), _) => Message::UpgradeCertificate(certificate.clone().into()),
            (None, Some(vote)) => Message::UpgradeVote(vote.clone().into()),
            (None, None) => return,
        };
        if now >= upgrades.resend_at {
            upgrades.resend_at = now + RESEND_INTERVAL;
            self.outbox.broadcast(message);
        }
        self.outbox.wake_at(upgrades.resend_at);
    }

    /// Returns what the incoming release needs, once the driver should start it. That includes the
    /// batches above `archived_height`. Call it after the actions of a poll are performed.
    ///
    /// A replica that is about to have the last state waits for it, which is faster than a transfer.
    pub fn export_upgrade(&self, now: Micros, archived_height: u64) -> Option<UpgradeExport> {
        let (certificate, received_at) = self.upgrades.certificate.as_ref()?;
        let (checkpoint, chain) = (certificate.statement.checkpoint, &self.pipeline.chain);
        let snapshot = (self.pipeline.checkpoints)
            .find_image_at_tick(checkpoint.batch.tick)
            .filter(|image| image.checkpoint == checkpoint);
        let timeout = match self.pipeline.execution.dispatched {
            _ if snapshot.is_some() => 0,
            Some(batch) if batch == checkpoint.batch => SNAPSHOT_TIMEOUT,
            _ => SILENCE_TIMEOUT,
        };
        if now < received_at + timeout {
            return None;
        }
        let first_height = (chain.get_retained_height()).max(archived_height.saturating_add(1));
        let heights = (first_height..=checkpoint.batch.height).take_while(|_| snapshot.is_some());
        let record = self.participation.get_record();
        // Only a replica that has lost the record of this upgrade has a later horizon.
        let is_history_lost = record.is_history_lost || record.horizon_tick > checkpoint.batch.tick;
        Some(UpgradeExport {
            certificate: certificate.clone(),
            snapshot: snapshot.cloned(),
            batches: (heights.filter_map(|height| chain.get_batch(height).cloned())).collect(),
            is_history_lost,
            is_admitted: self.participation.is_admitted() && !is_history_lost,
        })
    }
}
