//! The main thread's part of an upgrade: it fetches certificates, writes the record, and has the
//! incoming release convert the disk. All releases run the same code, and differ by their number.

use super::{Disk, Halt, Host, Process, begin_write};
use crate::mailbox::Mailbox;
use crate::world::{HostId, World};
use crate::{Effect, MILLISECOND, Micros, NEVER, Simulation, Stop};
use rand::RngExt;
use vumara_consensus::timing::WINDOW_TICKS;
use vumara_consensus::{UpgradeExport, UpgradeStart};
use vumara_execution::read_snapshot_changes;
use vumara_protocol::{
    AGREEMENT_QUORUM, KEY_ACTIVATION_TICKS, ReplicaId, SnapshotImage, UpgradeCertificate,
    UpgradeVote,
};

/// The server's time between two requests for the certificate near the last tick.
const POLL_INTERVAL_US: Micros = 50 * MILLISECOND;
/// The same for a replica that may have missed the whole upgrade.
const FETCH_INTERVAL_US: Micros = 500 * MILLISECOND;
const STALL_TIMEOUT_US: Micros = 250 * MILLISECOND;
/// A connection and the request.
const FETCH_HOP_COUNT: u64 = 4;
/// Of the snapshot's second name, the record's content and the record's name.
const RECORD_SYNC_COUNT: u64 = 3;
/// The mean time to execute the incoming program and open its files.
const EXECUTION_START_US: Micros = 60 * MILLISECOND;

#[derive(Default)]
pub(super) struct UpgradeThread {
    /// The newest one that the process has exported.
    certificate: Option<UpgradeCertificate>,
    responses: Mailbox<(ReplicaId, UpgradeCertificate)>,
    fetched_at: Micros,
    /// The record that is being written, with the end of the write. The other threads continue.
    write: Option<(Micros, UpgradeExport)>,
}

impl UpgradeThread {
    pub(super) fn next_deadline(&self) -> Micros {
        self.write.as_ref().map_or(NEVER, |write| write.0)
    }

    /// The write is atomic, and may have completed.
    pub(super) fn abandon_write(self, disk: &mut Disk, world: &mut World) {
        if let Some((_, export)) = self.write {
            world.count_effect(Effect::InterruptedUpgrade);
            if world.random.random() {
                disk.pending_upgrade = Some(export);
            }
        }
    }

    /// Completes the write that is due.
    pub(super) fn finish_write(&mut self, disk: &mut Disk, now: Micros) -> Result<(), Halt> {
        let Some((_, export)) = self.write.take_if(|write| write.0 <= now) else {
            return Ok(());
        };
        let is_admitted = export.is_admitted;
        disk.pending_upgrade = Some(export);
        Err(Halt::Upgraded { is_admitted })
    }
}

/// An incoming program that has not started its threads.
#[derive(Clone, Copy)]
pub(super) struct Conversion {
    pub(super) ends_at: Micros,
    /// See [`UpgradeStart::is_admitted`].
    pub(super) is_admitted: bool,
}

impl Process {
    /// Call it after the actions of a poll.
    pub(super) fn export_upgrade(&mut self, host: HostId, world: &mut World) -> Result<(), Halt> {
        let now = self.read_clock(world);
        let (thread, node) = (&mut self.upgrade, &mut self.ordering.node);
        while let Some((peer, certificate)) = thread.responses.pop_arrived(world.now) {
            node.add_upgrade_certificate(now, peer, certificate);
        }
        if thread.write.is_some() {
            return Ok(());
        }
        // The model has no archive.
        let Some(export) = node.export_upgrade(now, 0) else {
            return Ok(());
        };
        let is_missing = world.faults.lacks_program(host.replica);
        if thread.certificate.as_ref() != Some(&export.certificate) {
            thread.certificate = Some(export.certificate.clone());
            world.check_upgrade_certificate(host.replica, &export.certificate);
            (world.report).count_effects(Effect::MissingProgram, is_missing.into());
        }
        if !is_missing {
            world.check_exported_history(host.replica, &export);
            let duration_us = match world.config.copies_upgrade_state {
                true => world.config.snapshot_us,
                false => RECORD_SYNC_COUNT * world.config.sync_us,
            };
            thread.write = Some((begin_write(host, world, duration_us)?, export));
        }
        Ok(())
    }
}

impl Host {
    /// Returns the configuration number of the upgrade that started the release on its disk, or 0.
    pub(crate) fn get_upgrade_number(&self) -> u32 {
        (self.disk.upgrade.as_ref()).map_or(0, |record| record.certificate.statement.number)
    }

    pub(crate) fn has_pending_upgrade(&self) -> bool {
        self.disk.pending_upgrade.is_some()
    }

    pub(super) fn create_upgrade_start(
        &self,
        snapshot: &SnapshotImage,
        epoch: u32,
        is_admitted: bool,
    ) -> UpgradeStart {
        UpgradeStart {
            last_batch: (self.disk.upgrade.as_ref())
                .map(|record| record.certificate.statement.checkpoint.batch),
            scheduled: read_snapshot_changes(snapshot).and_then(|it| it.find_last_upgrade(epoch)),
            is_admitted,
        }
    }

    /// Replaces the process with the incoming program, which inherits the device listener.
    pub(crate) fn execute_successor(&mut self, world: &mut World, is_admitted: bool) {
        self.stop_process(world, Stop::Kill);
        // The deadline does not allow for the restart of a replica that was voting.
        let has_state =
            (self.disk.pending_upgrade.as_ref()).is_some_and(|it| it.snapshot.is_some());
        world.is_upgrading[self.id.index()] = is_admitted && has_state;
        self.begin_conversion(world, is_admitted);
    }

    pub(super) fn begin_conversion(&mut self, world: &mut World, is_admitted: bool) {
        let start_us = world.draw_duration(EXECUTION_START_US);
        // On a full disk the program exits, and starts over once there is space. The record has the
        // state, so nothing waits for the converted snapshot.
        self.conversion = (begin_write(self.id, world, 0).ok()).map(|written_at| Conversion {
            ends_at: written_at + start_us,
            is_admitted,
        });
        world.is_upgrading[self.id.index()] &= self.conversion.is_some();
    }

    /// Ends a conversion early. It may have deleted the outgoing release's files.
    pub(super) fn abandon_conversion(&mut self, world: &mut World) {
        if self.conversion.take().is_some() {
            world.count_effect(Effect::InterruptedUpgrade);
            world.is_upgrading[self.id.index()] = false;
            world.device_network.host_mailboxes[self.id.index()].clear();
            if world.random.random() {
                self.disk.clear_for_upgrade();
            }
        }
    }

    pub(crate) fn finish_conversion(&mut self, world: &mut World) {
        let conversion = self.conversion.take().expect("a conversion is due");
        let record = self.disk.import_pending_upgrade();
        world.count_effect(match record.snapshot {
            Some(_) => Effect::Upgrade,
            None => Effect::UpgradeWithoutState,
        });
        self.start_threads(world, conversion.is_admitted);
        world.is_upgrading[self.id.index()] = false;
    }

    /// Returns what the device port serves.
    fn get_served_certificate(&self) -> Option<&UpgradeCertificate> {
        let process = self.process.as_ref().filter(|_| !self.is_paused)?;
        (process.upgrade.certificate.as_ref()).or(self
            .disk
            .upgrade
            .as_ref()
            .map(|it| &it.certificate))
    }

    fn fetch_certificates(
        &mut self,
        world: &mut World,
        served: &[(ReplicaId, UpgradeCertificate)],
    ) {
        let (Some(status), Some(process)) = (self.get_status(world), &mut self.process) else {
            return;
        };
        let (thread, own) = (&mut process.upgrade, self.id.replica);
        let is_ending = thread.certificate.is_none()
            && (status.upgrade_tick).is_some_and(|tick| status.tick + WINDOW_TICKS >= tick);
        let (min_age_us, interval_us) = match is_ending {
            true => (POLL_INTERVAL_US, POLL_INTERVAL_US),
            false => (STALL_TIMEOUT_US, FETCH_INTERVAL_US),
        };
        if status.final_age_ms * MILLISECOND < min_age_us
            || world.now < thread.fetched_at.max(process.started_at) + interval_us
        {
            return;
        }
        thread.fetched_at = world.now;
        for (peer, certificate) in served {
            if *peer != own && !world.faults.disrupts_pair(*peer, own) {
                let certificate = match world.config.faulty.contains(*peer) {
                    true => draw_false_response(world, certificate),
                    false => Some(certificate.clone()),
                };
                let arrival = world.now + FETCH_HOP_COUNT * world.draw_link_delay(*peer, own);
                (certificate.into_iter())
                    .for_each(|it| thread.responses.push_item(arrival, (*peer, it)));
            }
        }
    }
}

/// A faulty replica withholds `certificate`, serves it, or names a later upgrade under its own keys.
fn draw_false_response(
    world: &mut World,
    certificate: &UpgradeCertificate,
) -> Option<UpgradeCertificate> {
    if let Some(forged) = &world.network.forged_certificate {
        return Some(forged.clone());
    }
    let mut statement = certificate.statement.clone();
    match world.random.random_range(0..4) {
        0 | 1 => return None,
        2 => return Some(certificate.clone()),
        _ => statement.checkpoint.batch.tick += 4 * KEY_ACTIVATION_TICKS,
    }
    statement.number += 1;
    let sign = |replica| {
        let vote = UpgradeVote::sign(&world.deployment.get_identity(replica), statement.clone());
        (replica, vote.signature)
    };
    let signatures: Vec<_> = world.config.faulty.iter().map(sign).collect();
    let signatures = signatures.into_iter().cycle().take(AGREEMENT_QUORUM);
    Some(UpgradeCertificate {
        signatures: signatures.collect(),
        statement,
    })
}

impl Simulation {
    /// Has the faulty replicas serve `certificate` in place of the true one.
    pub fn serve_forged_certificate(&mut self, certificate: UpgradeCertificate) {
        self.world.network.forged_certificate = Some(certificate);
    }

    /// Call it periodically. Before the first certificate, a request would have no effect.
    pub(crate) fn run_upgrade_threads(&mut self) {
        let served: Vec<_> = (self.hosts.iter())
            .filter_map(|host| Some((host.id.replica, host.get_served_certificate()?.clone())))
            .collect();
        for host in (self.hosts.iter_mut()).filter(|host| !host.is_paused && !served.is_empty()) {
            host.fetch_certificates(&mut self.world, &served);
        }
    }
}
