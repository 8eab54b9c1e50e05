//! How a replica or an observer replaces its own program. `docs/upgrades.md` has the procedure.
//!
//! Two releases share everything here: the file names, the record, the pin and the environment variables.

mod cluster_release;
mod pin;
mod programs;
mod selection;

use std::env;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_config::ClusterConfig;
use vumara_protocol::{Digest, SnapshotImage, UpgradeCertificate};
use vumara_storage::{FileSystem, Identity, StorageError, UpgradeFile};

pub use cluster_release::{ClusterRelease, create_running_statement, fetch_upgrade_report};
pub use pin::Pin;
pub use programs::{
    FileStamp, MAX_PROGRAM_COUNT, ProgramStore, compute_running_digest, find_running_program,
};
pub use selection::{ProgramState, report_missing_program};

/// Set in a process that [`execute_program`] has started. The value is a [`Predecessor`].
const PREDECESSOR_VARIABLE: &str = "VUMARA_UPGRADE";
/// The digest of the staged file that it has started, which may be a script.
const PROGRAM_VARIABLE: &str = "VUMARA_PROGRAM";
/// Devices wait meanwhile, so a blocked standard error loses the last lines instead.
const LOG_FLUSH_TIMEOUT: Duration = Duration::from_millis(50);

/// A release that reads this format of the state, or a later one, also reads a linked snapshot.
const FIRST_LINKED_STATE_VERSION: u8 = 6;

/// Returns the command that runs a staged program in the role of this process.
pub type CreateSuccessor = dyn Fn(&Path) -> Command + Send;

/// What the outgoing program leaves for the incoming one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeRecord {
    /// A verified certificate.
    pub certificate: UpgradeCertificate,
    /// Whether the replica may have signed a later tick.
    pub is_history_lost: bool,
    /// The certified state, in the format that the certificate's release names. The file leaves it out
    /// if a linked snapshot has it.
    pub snapshot: Option<Vec<u8>>,
    /// That state as it is certified, if `snapshot` is converted. Only a disaster recovery needs it.
    pub original_snapshot: Option<Vec<u8>>,
    /// The encoded batches before it that the archive may lack, oldest first.
    pub batches: Vec<Vec<u8>>,
}

impl UpgradeRecord {
    fn from_certificate(certificate: &UpgradeCertificate) -> Self {
        Self {
            certificate: certificate.clone(),
            is_history_lost: false,
            snapshot: None,
            original_snapshot: None,
            batches: Vec::new(),
        }
    }
}

/// The program that ran in this process before the present one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Predecessor {
    /// A replica that had passed the start-up rule.
    Admitted,
    /// Any other.
    Unadmitted,
}

impl Predecessor {
    /// Returns `None` in the program that a supervisor or a user has started.
    pub fn read_environment() -> Option<Self> {
        env::var_os(PREDECESSOR_VARIABLE).map(|value| match value == Self::Admitted.as_str() {
            true => Self::Admitted,
            false => Self::Unadmitted,
        })
    }

    fn as_str(self) -> &'static str {
        match self {
            Self::Admitted => "admitted",
            Self::Unadmitted => "unadmitted",
        }
    }
}

/// The default [`CreateSuccessor`], which passes this process's arguments on.
pub fn create_successor(program: &Path) -> Command {
    let mut command = Command::new(program);
    command.args(env::args_os().skip(1));
    command
}

/// Replaces this process with `command`, which runs the staged program `digest`, and returns only a
/// failure. Call it on the main thread, whose priority and parent-death signal the successor then keeps.
pub fn execute_program(mut command: Command, digest: Digest, predecessor: Predecessor) -> Error {
    crate::logging::flush_log(LOG_FLUSH_TIMEOUT);
    command.env(PREDECESSOR_VARIABLE, predecessor.as_str());
    let error = command.env(PROGRAM_VARIABLE, digest.to_string()).exec();
    Error::new(error).context(format!("cannot execute {:?}", command.get_program()))
}

/// Returns the digest under which this process's program is staged, or else that of its file.
pub fn identify_running_program() -> Result<Digest> {
    let digest = (env::var(PROGRAM_VARIABLE).ok())
        .filter(|_| Predecessor::read_environment().is_some())
        .and_then(|it| programs::parse_digest(&it));
    digest.map_or_else(compute_running_digest, Ok)
}

fn is_running_program(digest: Digest) -> Result<bool> {
    Ok(identify_running_program()? == digest)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    Replica,
    Observer,
}

/// The staged programs and the upgrade record of one replica or observer.
pub struct Installation {
    /// The staged programs.
    pub programs: ProgramStore,
    /// Holds an [`UpgradeRecord`].
    file: UpgradeFile,
    epoch: u32,
    role: Role,
}

impl Installation {
    /// `base_directory` is that of [`ProgramStore::new`]. It accesses no file.
    pub fn new(
        file_system: Arc<dyn FileSystem>,
        base_directory: &Path,
        record_directory: &Path,
        identity: Identity,
    ) -> Self {
        Self {
            programs: ProgramStore::new(base_directory),
            file: UpgradeFile::new(file_system, record_directory, identity),
            epoch: identity.epoch,
            role: Role::Replica,
        }
    }

    /// Returns the record of the epoch's last upgrade, and whether it is pending.
    pub fn read_record(&self) -> Result<Option<(UpgradeRecord, bool)>> {
        let Some(stored) = self.file.read_record()? else {
            return Ok(None);
        };
        let mut record =
            borsh::from_slice(&stored.bytes).context("cannot decode the upgrade record")?;
        if !stored.is_complete {
            self.load_linked_state(&mut record)?;
        }
        Ok(Some((record, stored.is_pending)))
    }

    /// Returns every record that can be read, including the last imported one with its state.
    pub fn salvage_records(&self) -> Vec<UpgradeRecord> {
        let records = self.file.salvage_records().into_iter();
        let mut records =
            Vec::from_iter(records.filter_map(|bytes| borsh::from_slice(&bytes).ok()));
        records
            .iter_mut()
            .for_each(|record| _ = self.load_linked_state(record));
        records
    }

    /// Gives a `record` without a state that of the linked snapshot, if its certificate names that.
    fn load_linked_state(&self, record: &mut UpgradeRecord) -> Result<()> {
        let checkpoint = record.certificate.statement.checkpoint;
        if record.snapshot.is_none()
            && let Some(mut bytes) = self.file.read_linked_snapshot(checkpoint.batch.height)?
        {
            // A snapshot file begins with the state.
            bytes.truncate(checkpoint.byte_count as usize);
            let image = SnapshotImage::new(checkpoint.batch, bytes);
            record.snapshot = (image.checkpoint == checkpoint).then_some(image.bytes);
        }
        Ok(())
    }

    /// Opens that of the observer of `log_directory`, which follows `cluster`. The log outlasts an
    /// epoch, and so does the record of the program that has written it.
    pub fn open_for_observer(log_directory: &Path, cluster: &ClusterConfig) -> Self {
        let identity = Identity {
            cluster_id: cluster.cluster_id.0,
            ..Identity::default()
        };
        let file_system = Arc::new(vumara_storage::OsFileSystem);
        Self {
            epoch: cluster.epoch,
            role: Role::Observer,
            ..Self::new(file_system, log_directory, log_directory, identity)
        }
    }

    /// Durably records that the other files belong to the release that `certificate` has started.
    /// A pending record overrides that until [`Self::delete_pending_record`].
    pub fn complete_upgrade(&self, certificate: &UpgradeCertificate) -> Result<(), StorageError> {
        let record = UpgradeRecord::from_certificate(certificate);
        let bytes = borsh::to_vec(&record).expect("encoding into a vector cannot fail");
        self.file.write_complete_record(&bytes)
    }

    /// Ends the conversion, durably.
    pub fn delete_pending_record(&self) -> Result<()> {
        Ok(self.file.delete_pending_record()?)
    }

    /// Durably writes `record` as pending. Every later start then runs its program.
    ///
    /// Devices wait meanwhile, so a state that needs no conversion stays in its synced snapshot file.
    pub fn write_record(&self, record: &UpgradeRecord) -> Result<()> {
        let statement = &record.certificate.statement;
        let is_linked = record.snapshot.is_some()
            && record.original_snapshot.is_none()
            && statement.release.state_version >= FIRST_LINKED_STATE_VERSION
            && self.file.link_snapshot(statement.checkpoint.batch.height)?;
        let record = match is_linked {
            true => &UpgradeRecord {
                is_history_lost: record.is_history_lost,
                batches: record.batches.clone(),
                ..UpgradeRecord::from_certificate(&record.certificate)
            },
            false => record,
        };
        Ok(self.file.write_pending_record(&borsh::to_vec(record)?)?)
    }
}
