//! What the incoming program does before it starts its threads.

use std::fs::File;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use vumara_consensus::{LogRecord, UpgradeStart, encode_log_records};
use vumara_execution::{import_snapshot, read_snapshot_changes};
use vumara_protocol::{Batch, SnapshotImage, UpgradeCertificate};
use vumara_service::upgrade::{Installation, Predecessor};
use vumara_storage::{DataDirectory, FileSystem, Identity};

/// The upgrade that has started this release.
pub struct LastUpgrade {
    /// Its certificate.
    pub certificate: UpgradeCertificate,
    /// See [`UpgradeStart::is_admitted`]. No other process has had the data directory in between.
    pub is_admitted: bool,
    /// The converted state, if this process has imported it.
    state: Option<SnapshotImage>,
}

impl LastUpgrade {
    /// Returns the state at the upgrade, for a directory without a snapshot. Devices would wait while
    /// the conversion wrote one, so until the replica runs, only the record has that state.
    pub fn take_state(&mut self, installation: &Installation) -> Option<SnapshotImage> {
        self.state.take().or_else(|| {
            (installation.salvage_records().into_iter())
                .filter(|record| record.certificate.statement == self.certificate.statement)
                .find_map(|record| convert_state(&record.certificate, record.snapshot?).ok())
        })
    }
}

fn convert_state(certificate: &UpgradeCertificate, bytes: Vec<u8>) -> Result<SnapshotImage> {
    let image = SnapshotImage::new(certificate.statement.checkpoint.batch, bytes);
    import_snapshot(image).context("cannot convert the outgoing release's state")
}

/// Replaces the outgoing release's files with a log that continues a pending record. Nothing
/// is signed before the record is complete, so after a crash this starts again from the beginning.
///
/// Returns the epoch's last upgrade.
pub fn import_pending_upgrade(
    installation: &Installation,
    file_system: Arc<dyn FileSystem>,
    data_directory: &Path,
    identity: Identity,
) -> Result<Option<LastUpgrade>> {
    let record = match installation.read_record()? {
        Some((record, true)) => record,
        complete => {
            return Ok(complete.map(|(record, _)| LastUpgrade {
                certificate: record.certificate,
                is_admitted: false,
                state: None,
            }));
        }
    };
    let last_batch = record.certificate.statement.checkpoint.batch;
    let state = (record.snapshot)
        .map(|bytes| convert_state(&record.certificate, bytes))
        .transpose()?;
    let mut directory = DataDirectory::clear_for_upgrade(file_system, data_directory, identity)?;
    let start = LogRecord::create_release_start(last_batch, record.is_history_lost);
    // Only observers need these batches, so one of a later format is left out.
    let batches = (record.batches.iter().rev())
        .map_while(|bytes| borsh::from_slice::<Batch>(bytes).ok())
        .map(|batch| LogRecord::Batch(Arc::new(batch)));
    let mut records: Vec<_> = [start].into_iter().chain(batches).collect();
    records.reverse();
    let mut encoded_records = Vec::new();
    for log_record in records.chunks(1) {
        let mut bytes = Vec::new();
        encode_log_records(log_record, &mut bytes)?;
        encoded_records.push(bytes);
    }
    let encoded_records: Vec<_> = encoded_records.iter().map(Vec::as_slice).collect();
    directory.convert_for_upgrade(last_batch.tick, &encoded_records, || {
        installation.complete_upgrade(&record.certificate)
    })?;
    installation.delete_pending_record()?;
    tracing::info!(
        configuration_number = record.certificate.statement.number,
        height = last_batch.height,
        has_state = state.is_some(),
        "the data directory is converted"
    );
    Ok(Some(LastUpgrade {
        certificate: record.certificate,
        is_admitted: Predecessor::read_environment() == Some(Predecessor::Admitted)
            && !record.is_history_lost,
        state,
    }))
}

pub(crate) fn create_upgrade_start(
    last_upgrade: Option<&LastUpgrade>,
    snapshot: &SnapshotImage,
    epoch: u32,
) -> UpgradeStart {
    UpgradeStart {
        last_batch: last_upgrade.map(|it| it.certificate.statement.checkpoint.batch),
        scheduled: read_snapshot_changes(snapshot).and_then(|it| it.find_last_upgrade(epoch)),
        is_admitted: last_upgrade.is_some_and(|it| it.is_admitted),
    }
}

/// Returns the outgoing program's listener, if it has passed one for `address`.
pub(crate) fn take_inherited_listener(address: SocketAddr) -> Option<mio::net::TcpListener> {
    Predecessor::read_environment()?;
    let listener = TcpListener::from(io::stdin().as_fd().try_clone_to_owned().ok()?);
    if listener.local_addr().ok()? != address {
        return None;
    }
    // Otherwise the port would stay open after this listener is dropped.
    _ = File::open("/dev/null").map(rustix::stdio::dup2_stdin);
    Some(mio::net::TcpListener::from_std(listener))
}
