//! What the incoming program does before it starts its threads.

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
use vumara_storage::{DataDirectory, FileSystem, Identity, LogOptions};

use crate::persistence::save_snapshot;

/// The upgrade that has started this release.
pub struct LastUpgrade {
    /// Its certificate.
    pub certificate: UpgradeCertificate,
    /// See [`UpgradeStart::is_admitted`]. No other process has had the data directory in between.
    pub is_admitted: bool,
}

/// Replaces the outgoing release's log and snapshots with the content of a pending record. Nothing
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
            }));
        }
    };
    let last_batch = record.certificate.statement.checkpoint.batch;
    let image = (record.snapshot)
        .map(|bytes| import_snapshot(SnapshotImage::new(last_batch, bytes)))
        .transpose()
        .context("cannot convert the outgoing release's state")?;
    let mut directory = DataDirectory::clear_for_upgrade(file_system, data_directory, identity)?;
    if let Some(image) = &image {
        save_snapshot(&directory.get_snapshot_store(), image)?;
    }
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
    directory.create_log(LogOptions::default(), last_batch.tick, &encoded_records)?;
    installation.complete_upgrade(&record.certificate)?;
    tracing::info!(
        configuration_number = record.certificate.statement.number,
        height = last_batch.height,
        has_state = image.is_some(),
        "the data directory is converted"
    );
    Ok(Some(LastUpgrade {
        certificate: record.certificate,
        is_admitted: Predecessor::read_environment() == Some(Predecessor::Admitted)
            && !record.is_history_lost,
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
    (listener.local_addr().ok()? == address).then(|| mio::net::TcpListener::from_std(listener))
}
