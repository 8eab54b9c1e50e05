//! Takes a replica from one release to the next. `docs/upgrades.md` has the procedure.
//!
//! This module runs on the main thread, which waits for the node's export and then executes the
//! incoming program. To the other threads that is a crash, which they survive at any point.
//!
//! - **Trial:** A replica runs each program in `programs/` on its newest snapshot and its files, at
//!   the lowest priority, and signs a statement if that succeeds. It repeats this after each start
//!   and change. At most 4 programs can be staged: delete the others' files.
//! - **Change:** It carries the statements of at least 5 replicas, and changes nothing else. It
//!   fixes the release's *last tick*, 2,049 to 2,112 ticks later: about 4 s on one site and 20 s on
//!   four. It cannot be withdrawn, and other changes are refused until it is in force.
//! - **Certificate:** No replica signs a later tick. Each syncs the state after the last one, and
//!   signs it with the program's digest. Five signatures are the certificate, which replicas pass
//!   on and serve on the device port.
//! - **Restart:** With the certificate, a replica links that snapshot as `data/upgrade-state`, syncs
//!   the record `data/upgrade-pending`, and executes the program. A state that it must convert, or cannot
//!   link, goes into the record. It keeps its process identifier and its device listener. Devices reconnect.
//! - **Conversion:** The new program deletes the snapshots, replaces the log, and keeps the record as
//!   `upgrade-source`. It signs nothing until it has finished, and after a crash it starts over. It
//!   writes the converted snapshot while it runs.
//!
//! A replica that was voting skips the start-up rule, because no earlier process of it can have
//! signed a later tick.

mod import;
mod trial;

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_config::{ClusterConfig, ConfigError};
use vumara_consensus::timing::WINDOW_TICKS;
use vumara_consensus::{Micros, Node, UpgradeExport};
use vumara_execution::{SharedUpgradeReport, export_snapshot};
use vumara_protocol::{Digest, REPLICA_COUNT, ReplicaId, UpgradeCertificate};
use vumara_service::Shutdown;
use vumara_service::upgrade::{
    CreateSuccessor, Installation, Predecessor, UpgradeRecord, compute_running_digest,
    create_successor, execute_program, fetch_upgrade_report, find_running_program,
    report_missing_program,
};
use vumara_storage::{FileSystem, SnapshotStore, StorageError};

use crate::ReplicaConfig;
use crate::persistence::get_storage_identity;
use crate::status::StatusBoard;
pub use import::{LastUpgrade, import_pending_upgrade};
pub(crate) use import::{create_upgrade_start, take_inherited_listener};
pub use trial::{ProgramDescription, try_state};
pub(crate) use trial::{TrialProcess, TrialThread};

/// Also the time between two requests for the certificate near the last tick.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The time between two such requests by a replica that may have missed the whole upgrade.
const FETCH_INTERVAL: Duration = Duration::from_millis(500);
/// A replica that has applied no tick for this long may have been left in an ended release.
const STALL_TIMEOUT_MS: u64 = 250;

/// The context of an error in reading intact data, which another release must have written.
#[derive(Debug)]
pub(crate) struct UnreadableData;

impl std::fmt::Display for UnreadableData {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("another release has written the data directory")
    }
}

impl UnreadableData {
    /// Adds the context to `error`, unless it is a failure of the disk, the lock or the identity.
    pub fn classify_error(error: anyhow::Error) -> anyhow::Error {
        let is_format_error = match error.downcast_ref::<StorageError>() {
            Some(cause) => matches!(cause, StorageError::UnsupportedVersion { .. }),
            None => !error.is::<ConfigError>(),
        };
        match is_format_error {
            true => error.context(Self),
            false => error,
        }
    }
}

/// Returns the installation of the replica whose file `config_path` has `config`.
pub fn open_installation(
    file_system: Arc<dyn FileSystem>,
    config_path: &Path,
    config: &ReplicaConfig,
) -> Result<Installation> {
    let cluster = ClusterConfig::load_initial(&config.cluster_file)?;
    Ok(Installation::new(
        file_system,
        &config_path.with_file_name("."),
        &config.data_directory,
        get_storage_identity(&cluster, config.replica_index),
    ))
}

/// The ordering thread's end of the channels to the [`Upgrader`].
pub(crate) struct NodeChannels {
    certificates: Receiver<(ReplicaId, UpgradeCertificate)>,
    exports: SyncSender<UpgradeExport>,
}

impl NodeChannels {
    /// `archived_height` is the last batch that the archive has synced.
    pub fn serve_node(&self, node: &mut Node, now: Micros, archived_height: u64) {
        for (peer, certificate) in self.certificates.try_iter() {
            node.add_upgrade_certificate(now, peer, certificate);
        }
        // An inactive archive states the greatest height, so that nothing waits for it, but has no batch.
        let archived_height = if archived_height == u64::MAX {
            0
        } else {
            archived_height
        };
        if let Some(export) = node.export_upgrade(now, archived_height) {
            // The previous one is still waiting, or the replica is stopping.
            _ = self.exports.try_send(export);
        }
    }
}

/// The other end.
pub(crate) struct UpgraderChannels {
    certificates: Sender<(ReplicaId, UpgradeCertificate)>,
    exports: Receiver<UpgradeExport>,
}

pub(crate) fn create_channels() -> (NodeChannels, UpgraderChannels) {
    let (certificate_sender, certificates) = mpsc::channel();
    let (export_sender, exports) = mpsc::sync_channel(1);
    let node_channels = NodeChannels {
        certificates,
        exports: export_sender,
    };
    let upgrader_channels = UpgraderChannels {
        certificates: certificate_sender,
        exports,
    };
    (node_channels, upgrader_channels)
}

pub(crate) struct Upgrader {
    pub replica: ReplicaId,
    pub installation: Installation,
    pub trial_process: TrialProcess,
    /// See [`crate::Hooks::create_successor`].
    pub create_successor: Option<Box<CreateSuccessor>>,
    pub channels: UpgraderChannels,
    /// The successor gets it as its standard input, so that no device is refused in between.
    pub device_listener: OwnedFd,
    pub report: SharedUpgradeReport,
    pub snapshots: SnapshotStore,
    pub status: Arc<StatusBoard>,
}

impl Upgrader {
    /// Returns at a shutdown or a failure.
    pub fn run(self, shutdown: &Shutdown) -> Result<()> {
        let mut fetchers: [Option<JoinHandle<()>>; REPLICA_COUNT] = Default::default();
        let (mut fetched_at, mut was_ready) = (Instant::now(), false);
        while !shutdown.is_requested() {
            match self.channels.exports.recv_timeout(POLL_INTERVAL) {
                Ok(export) => {
                    self.start_successor(export, shutdown)?;
                    thread::sleep(POLL_INTERVAL);
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => break,
            }
            let status = self.status.get_status();
            if status.is_ready
                && !std::mem::replace(&mut was_ready, true)
                && let Err(error) = self.installation.delete_outdated_pin(status.upgrade.number)
            {
                tracing::warn!("{error:#}");
            }
            let is_ending = status.upgrade.missing_program.is_none()
                && (status.node.upgrade_tick)
                    .is_some_and(|it| status.node.tick + WINDOW_TICKS >= it);
            let is_stalled = status.node.final_age_ms >= STALL_TIMEOUT_MS;
            if is_ending {
                self.snapshots.stop_pacing();
            }
            if is_ending && status.node.final_age_ms >= POLL_INTERVAL.as_millis() as u64
                || is_stalled && fetched_at.elapsed() >= FETCH_INTERVAL
            {
                fetched_at = Instant::now();
                for peer in ReplicaId::all().filter(|peer| *peer != self.replica) {
                    self.start_fetch(peer, &mut fetchers[peer.index()])?;
                }
            }
        }
        Ok(())
    }

    /// Asks `peer` for its certificate, unless `fetcher` still does. No peer may delay another.
    fn start_fetch(&self, peer: ReplicaId, fetcher: &mut Option<JoinHandle<()>>) -> Result<()> {
        if fetcher.as_ref().is_none_or(JoinHandle::is_finished) {
            let address = self.status.get_device_address(peer);
            let certificates = self.channels.certificates.clone();
            *fetcher = Some(
                thread::Builder::new()
                    .name("upgrade".into())
                    .spawn(move || {
                        if let Ok(Some(certificate)) =
                            fetch_upgrade_report(address).map(|it| it.certificate)
                        {
                            // The receiver is gone only during a shutdown.
                            _ = certificates.send((peer, certificate));
                        }
                    })?,
            );
        }
        Ok(())
    }

    /// A new machine has the cluster's program installed, and nothing staged.
    fn find_program(&self, digest: Digest) -> Result<Option<PathBuf>> {
        let programs = &self.installation.programs;
        if programs.find_program(digest).is_none() && compute_running_digest()? == digest {
            programs.stage_program(&find_running_program()?, usize::MAX)?;
        }
        Ok(programs.find_program(digest))
    }

    /// Returns `Ok` if the program is not staged. The replica then keeps running, because its peers
    /// may need its vote, its state or the certificate.
    fn start_successor(&self, export: UpgradeExport, shutdown: &Shutdown) -> Result<()> {
        let certificate = export.certificate;
        let (release, number) = (
            certificate.statement.release.clone(),
            certificate.statement.number,
        );
        (self.report).update_report(|report| report.certificate = Some(certificate.clone()));
        let selected = self
            .installation
            .select_program(Some(&certificate.statement))?;
        let digest = selected.unwrap_or(release.program_digest);
        let Some(program) = self.find_program(digest)? else {
            report_missing_program(digest);
            (self.status).update_upgrade(|status| status.missing_program = Some(digest));
            return Ok(());
        };
        tracing::info!(
            configuration_number = number, version = release.version, program_digest = %digest,
            height = certificate.statement.checkpoint.batch.height, has_state = export.snapshot.is_some(),
            "starting another release"
        );
        let snapshot = (export.snapshot.as_ref())
            .map(|image| export_snapshot(image, release.state_version))
            .transpose()?;
        self.installation.write_record(&UpgradeRecord {
            certificate,
            is_history_lost: export.is_history_lost,
            original_snapshot: (export.snapshot.as_deref())
                .filter(|image| Some(*image) != snapshot.as_ref())
                .map(|image| image.bytes.clone()),
            snapshot: snapshot.map(|image| image.bytes),
            batches: (export.batches.iter().map(borsh::to_vec)).collect::<Result<_, _>>()?,
        })?;
        // The successor would not see a signal that has already arrived.
        if shutdown.is_requested() {
            return Ok(());
        }
        let mut command = create_successor(&program);
        match &self.create_successor {
            Some(create_command) => command = create_command(&program),
            None => _ = command.stdin(self.device_listener.try_clone()?),
        }
        let predecessor = match export.is_admitted {
            true => Predecessor::Admitted,
            false => Predecessor::Unadmitted,
        };
        let _guard = self.trial_process.stop_trials();
        Err(execute_program(command, digest, predecessor))
    }
}
