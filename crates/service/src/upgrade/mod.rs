//! How a replica or an observer replaces its own program. `docs/upgrades.md` has the procedure.
//!
//! Two releases share everything here: the file names, the record and the environment variable.

mod programs;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use anyhow::{Context, Error, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_config::{Visibility, replace_file};
use vumara_protocol::frame::UPGRADE_REQUEST_FRAME;
use vumara_protocol::{Digest, UpgradeCertificate, UpgradeReport, UpgradeStatement};
use vumara_storage::{FileSystem, Identity, UpgradeFile};

use crate::Shutdown;
use crate::device_port::receive_bytes;
pub use programs::{
    FileStamp, MAX_PROGRAM_COUNT, ProgramStore, compute_running_digest, find_running_program,
};

/// Set in a process that [`execute_program`] has started. The value is a [`Predecessor`].
const PREDECESSOR_VARIABLE: &str = "VUMARA_UPGRADE";
/// Holds the epoch, the upgrade's number and a program's digest.
const PIN_FILE: &str = "pinned";
/// For connecting to one replica, and for its response.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_000);
const STAGING_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the command that runs a staged program in the role of this process.
pub type CreateSuccessor = dyn Fn(&Path) -> Command + Send;

/// What the outgoing program leaves for the incoming one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UpgradeRecord {
    /// A verified certificate.
    pub certificate: UpgradeCertificate,
    /// Whether the replica may have signed a later tick.
    pub is_history_lost: bool,
    /// The certified state, in the format that the certificate's release names.
    pub snapshot: Option<Vec<u8>>,
    /// That state as it is certified, if `snapshot` is converted. Only a disaster recovery needs it.
    pub original_snapshot: Option<Vec<u8>>,
    /// The encoded batches before it that the archive may lack, oldest first.
    pub batches: Vec<Vec<u8>>,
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

/// Replaces this process with `command`, and returns only a failure. Call it on the main thread,
/// whose priority and parent-death signal the successor then keeps.
pub fn execute_program(mut command: Command, predecessor: Predecessor) -> Error {
    let error = (command.env(PREDECESSOR_VARIABLE, predecessor.as_str())).exec();
    Error::new(error).context(format!("cannot execute {:?}", command.get_program()))
}

/// The staged programs and the upgrade record of one replica or observer.
pub struct Installation {
    /// The staged programs.
    pub programs: ProgramStore,
    /// Holds an [`UpgradeRecord`].
    file: UpgradeFile,
    epoch: u32,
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
        }
    }

    /// Returns the record of the epoch's last upgrade, and whether it is pending.
    pub fn read_record(&self) -> Result<Option<(UpgradeRecord, bool)>> {
        let Some(stored) = self.file.read_record()? else {
            return Ok(None);
        };
        let record =
            borsh::from_slice(&stored.bytes).context("cannot decode the upgrade record")?;
        Ok(Some((record, stored.is_pending)))
    }

    /// Returns every record that can be read, including the last imported one with its state.
    pub fn salvage_records(&self) -> Vec<UpgradeRecord> {
        let records = self.file.salvage_records().into_iter();
        (records.filter_map(|bytes| borsh::from_slice(&bytes).ok())).collect()
    }

    /// Opens that of the observer of `log_directory`. The log outlasts an epoch, and so does the
    /// program that has written it.
    pub fn open_for_observer(log_directory: &Path, cluster_id: vumara_protocol::ClusterId) -> Self {
        let identity = Identity {
            cluster_id: cluster_id.0,
            ..Identity::default()
        };
        let file_system = Arc::new(vumara_storage::OsFileSystem);
        Self::new(file_system, log_directory, log_directory, identity)
    }

    /// Durably records that the other files belong to the release that `certificate` has started.
    pub fn complete_upgrade(&self, certificate: &UpgradeCertificate) -> Result<()> {
        let record = UpgradeRecord {
            certificate: certificate.clone(),
            is_history_lost: false,
            snapshot: None,
            original_snapshot: None,
            batches: Vec::new(),
        };
        Ok(self.file.write_complete_record(&borsh::to_vec(&record)?)?)
    }

    /// Durably writes `record` as pending. Every later start then runs its program.
    pub fn write_record(&self, record: &UpgradeRecord) -> Result<()> {
        Ok(self.file.write_pending_record(&borsh::to_vec(record)?)?)
    }

    /// Makes every start until the next upgrade or recovery run the staged program `digest`.
    pub fn pin_program(&self, digest: Digest) -> Result<()> {
        let record = self.read_record()?;
        let number = record.map_or(0, |(record, _)| record.certificate.statement.number);
        let write_pin =
            |writer: &mut BufWriter<File>| writeln!(writer, "{} {number} {digest}", self.epoch);
        Ok(replace_file(
            &self.get_pin_file(),
            Visibility::Public,
            write_pin,
        )?)
    }

    fn get_pin_file(&self) -> PathBuf {
        self.programs.directory().join(PIN_FILE)
    }

    /// Returns the program to run after the upgrade `statement`, or before the epoch's first one.
    /// `None` is the installed program.
    pub fn select_program(&self, statement: Option<&UpgradeStatement>) -> Result<Option<Digest>> {
        let pin = match fs::read_to_string(self.get_pin_file()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            result => result.with_context(|| self.get_pin_file().display().to_string())?,
        };
        let prefix = format!("{} {} ", self.epoch, statement.map_or(0, |it| it.number));
        let pinned = (pin.strip_prefix(&prefix)).and_then(|it| programs::parse_digest(it.trim()));
        Ok(pinned.or(statement.map(|it| it.release.program_digest)))
    }

    /// Returns if this process runs the selected program, and otherwise executes that, if
    /// necessary after waiting until it is staged.
    pub fn run_selected_program(
        &self,
        create_successor: &CreateSuccessor,
        shutdown: &Shutdown,
    ) -> Result<()> {
        // The predecessor has selected this program, but only for the epoch that it knew.
        static IS_FIRST_CALL: AtomicBool = AtomicBool::new(true);
        if IS_FIRST_CALL.swap(false, Ordering::Relaxed) && Predecessor::read_environment().is_some()
        {
            // Linux has named the process after the staged file, which is a digest.
            _ = fs::write("/proc/self/comm", "vumara");
            return Ok(());
        }
        let statement = self.read_record()?.map(|it| it.0.certificate.statement);
        let mut missing_digest = None;
        while let Some(digest) = self.select_program(statement.as_ref())? {
            if compute_running_digest()? == digest {
                break;
            } else if let Some(program) = self.programs.find_program(digest) {
                crate::write_last_line(format!(
                    "running {} instead of the installed program, as the last upgrade or \
                     `vumara upgrade pin` has selected",
                    program.display()
                ));
                let command = create_successor(&program);
                return Err(execute_program(command, Predecessor::Unadmitted));
            } else if shutdown.is_requested() {
                bail!("program_digest={digest} is not staged");
            } else if missing_digest.replace(digest) != Some(digest) {
                report_missing_program(digest);
            }
            thread::sleep(STAGING_POLL_INTERVAL);
        }
        Ok(())
    }
}

/// Logs which program an operator must stage.
pub fn report_missing_program(program_digest: Digest) {
    tracing::error!(%program_digest, "waiting for the cluster's program: run `vumara upgrade stage`");
}

/// Returns the unverified report of the replica whose device port is `address`. It needs no keys.
pub fn fetch_upgrade_report(address: SocketAddr) -> Result<UpgradeReport> {
    let mut stream = crate::dial::connect_stream(address, RESPONSE_TIMEOUT)?;
    stream.write_all(&UPGRADE_REQUEST_FRAME)?;
    let (mut buffer, deadline) = (Vec::new(), Instant::now() + RESPONSE_TIMEOUT);
    loop {
        receive_bytes(&mut stream, &mut buffer, deadline)?;
        let mut remainder = &buffer[..];
        if let Some(report) = UpgradeReport::find_frame(&mut remainder)? {
            return Ok(report);
        }
        buffer = remainder.to_vec();
    }
}
