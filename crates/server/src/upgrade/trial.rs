//! Tries each staged program on a copy of the state, and signs a statement for those that pass.
//!
//! Two releases share the commands `upgrade describe` and `upgrade trial`, which must never change.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::{Read, Seek, Write};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rustix::process::{Pid, setpriority_process};
use serde::{Deserialize, Serialize};
use vumara_change::KeySchedule;
use vumara_config::{ClusterConfig, ReplicaKeys};
use vumara_execution::{
    EXPORTED_STATE_VERSIONS, Implementation, STATE_VERSIONS, SharedUpgradeReport, StateMachine,
    export_snapshot, import_snapshot, read_snapshot_chain,
};
use vumara_protocol::{BatchId, Digest, Identity, Release, SnapshotImage, TrialStatement};
use vumara_service::upgrade::{ProgramStore, create_running_statement, identify_running_program};
use vumara_service::{Shutdown, TrialStatus};
use vumara_storage::SnapshotStore;

use crate::ReplicaConfig;
use crate::persistence::{choose_start_snapshot, decode_snapshot};
use crate::reconfiguration::read_stored_cluster;
use crate::status::StatusBoard;

const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const DIRECTORY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// For each of the two commands, which run at the lowest priority.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A failure may be transient, such as a full disk. The delay doubles with each one.
const RETRY_DELAYS: RangeInclusive<Duration> = Duration::from_secs(5)..=Duration::from_secs(600);
const LOWEST_PRIORITY: i32 = 19;
/// How much of a command's output is read.
const MAX_OUTPUT_BYTES: u64 = 2 << 10;

/// The last command that the trial thread has started. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct TrialProcess(Arc<Mutex<Option<Child>>>);

impl TrialProcess {
    /// Ends the command, which would outlive an `exec`. None starts until the result is dropped.
    pub(super) fn stop_trials(&self) -> impl Sized {
        let mut command = self.0.lock();
        _ = command.as_mut().map(Child::kill);
        command
    }
}

/// What `vumara upgrade describe` prints, as JSON. A later release may add fields.
#[derive(Debug, Serialize, Deserialize)]
pub struct ProgramDescription {
    /// See [`Release::version`].
    pub version: String,
    /// The formats in which it can get the state.
    pub state_versions: Vec<u8>,
}

impl ProgramDescription {
    /// Describes this program.
    pub fn create_own() -> Self {
        Self {
            version: vumara_service::get_version().to_owned(),
            state_versions: STATE_VERSIONS.collect(),
        }
    }
}

/// Runs `vumara upgrade trial`: does in memory what a start of the replica of `config_path` does
/// with its files, and with the exported state in `input`. It changes no file.
pub fn try_state(config_path: &Path, mut input: impl Read) -> Result<()> {
    let config = ReplicaConfig::load(config_path)?.resolve_paths(config_path);
    ReplicaKeys::load(&config.key_file)?;
    let cluster = read_stored_cluster(&config)?;
    cluster.check_diversity()?;
    cluster.load_genesis()?;
    let name = &cluster.get_replica(config.replica_index).implementation;
    let (batch, bytes): (BatchId, Vec<u8>) =
        borsh::from_reader(&mut input).context("cannot read the exported state")?;
    let state = StateMachine::restore(
        &cluster.initial().to_cluster(),
        &cluster.load_initial_configuration()?,
        &Implementation::find(name)?,
        &import_snapshot(SnapshotImage::new(batch, bytes))?,
    )?;
    match state.begin_checkpoint()?.run() {
        Some(_) => Ok(()),
        None => bail!("cannot take a checkpoint: {:?}", state.get_failure()),
    }
}

pub(crate) struct TrialThread {
    pub config_path: PathBuf,
    pub cluster: ClusterConfig,
    pub identity: Identity,
    pub programs: ProgramStore,
    pub process: TrialProcess,
    pub snapshots: SnapshotStore,
    pub schedule: Arc<KeySchedule>,
    pub report: SharedUpgradeReport,
    pub status: Arc<StatusBoard>,
}

impl TrialThread {
    /// A result lasts until its file or the configuration changes, or a failed trial is repeated.
    pub fn run(self, shutdown: &Shutdown) -> Result<()> {
        let (mut trials, mut listed_at) = (BTreeMap::<Digest, TrialStatus>::new(), Instant::now());
        let (mut retries, mut unsuitable_height) = (BTreeMap::new(), None);
        self.publish_trials(&trials);
        while !shutdown.is_requested() {
            thread::sleep(SHUTDOWN_POLL_INTERVAL);
            if listed_at.elapsed() < DIRECTORY_POLL_INTERVAL {
                continue;
            }
            listed_at = Instant::now();
            let (programs, number) = (
                self.programs.list_programs(),
                self.schedule.get_chain().number(),
            );
            let trial_count = trials.len();
            trials.retain(|&digest, trial| {
                trial.configuration_number == number
                    && programs.contains(&(digest, trial.file_stamp))
            });
            if trials.len() < trial_count {
                self.publish_trials(&trials);
            }
            retries.retain(|digest, _| trials.get(digest).is_some_and(|it| it.result.is_err()));
            for (program_digest, file_stamp) in programs {
                let retry: Option<(Instant, Duration)> = retries.get(&program_digest).copied();
                let is_due = !trials.contains_key(&program_digest)
                    || retry.is_some_and(|(failed_at, delay)| failed_at.elapsed() >= delay);
                // This also verifies the program of a scheduled upgrade ahead of its last tick.
                let program = self.programs.find_program(program_digest);
                if is_due
                    && let Some(result) = self
                        .try_program(
                            program_digest,
                            program,
                            number,
                            &mut unsuitable_height,
                            shutdown,
                        )
                        .transpose()
                {
                    let result = result.map_err(|error| format!("{error:#}"));
                    tracing::info!(%program_digest, ?result, "a staged program has had its trial");
                    let delay = retry.map_or(*RETRY_DELAYS.start(), |it| 2 * it.1);
                    retries.insert(
                        program_digest,
                        (Instant::now(), delay.min(*RETRY_DELAYS.end())),
                    );
                    let trial = TrialStatus {
                        program_digest,
                        file_stamp,
                        configuration_number: number,
                        result,
                    };
                    trials.insert(program_digest, trial);
                    self.publish_trials(&trials);
                }
            }
        }
        Ok(())
    }

    fn publish_trials(&self, trials: &BTreeMap<Digest, TrialStatus>) {
        let create_statement = |trial: &TrialStatus| {
            Some(TrialStatement {
                configuration_number: trial.configuration_number,
                release: trial.result.clone().ok()?,
            })
        };
        let upgrade_number = self.status.get_status().upgrade.number;
        let running = (identify_running_program().ok())
            .map(|digest| create_running_statement(upgrade_number, digest));
        let signed = (trials.values().filter_map(create_statement).chain(running))
            .map(|statement| (statement.clone(), statement.sign(&self.identity)))
            .collect();
        self.report.update_report(|report| report.trials = signed);
        (self.status).update_upgrade(|status| status.trials = trials.values().cloned().collect());
    }

    /// Returns `None` until configuration `number` is in force, and a snapshot in this release's
    /// format has it. `unsuitable_height` is that of the last snapshot that did not.
    fn try_program(
        &self,
        program_digest: Digest,
        program: Option<PathBuf>,
        number: u32,
        unsuitable_height: &mut Option<u64>,
        shutdown: &Shutdown,
    ) -> Result<Option<Release>> {
        let status = self.status.get_status();
        if status.configuration_number != number
            || status.node.upgrade_tick.is_some()
            || !status.is_replying
        {
            return Ok(None);
        }
        let program =
            program.context("the file is unreadable, or does not have the digest in its name")?;
        let height = self.snapshots.list_heights()?.pop();
        if height.is_some() && height == *unsuitable_height {
            return Ok(None);
        }
        let stored = self.snapshots.load_newest_snapshot()?;
        let image = choose_start_snapshot(stored.map(decode_snapshot).transpose()?, &self.cluster)?;
        // The first snapshots after an upgrade have an earlier version, and cannot be exported.
        if (image.bytes.first()).is_none_or(|version| !EXPORTED_STATE_VERSIONS.contains(version))
            || read_snapshot_chain(&image, &self.identity.cluster)
                .is_none_or(|it| it.number() != number)
        {
            *unsuitable_height = height;
            return Ok(None);
        }
        let output = run_command(
            &self.process,
            &program,
            &["describe".as_ref()],
            &[],
            shutdown,
        )?;
        let description: ProgramDescription = serde_json::from_str(&output).context(
            "`upgrade describe` has printed no description, so this is no Vumara program",
        )?;
        let common_versions =
            EXPORTED_STATE_VERSIONS.filter(|it| description.state_versions.contains(it));
        let release = Release {
            program_digest,
            state_version: common_versions.max().with_context(|| {
                format!(
                    "the program reads state_versions={:?}, and this one writes {EXPORTED_STATE_VERSIONS:?}",
                    description.state_versions
                )
            })?,
            version: description.version,
        };
        ensure!(
            release.is_well_formed(),
            "version={:?} is invalid",
            release.version
        );
        let exported = export_snapshot(&image, release.state_version)?;
        let input = borsh::to_vec(&(exported.checkpoint.batch, exported.bytes))?;
        let arguments = [
            "trial".as_ref(),
            "--config".as_ref(),
            self.config_path.as_os_str(),
        ];
        run_command(&self.process, &program, &arguments, &input, shutdown)?;
        Ok(Some(release))
    }
}

/// Runs `program upgrade ARGUMENTS` with `input`, and returns the start of its standard output.
fn run_command(
    process: &TrialProcess,
    program: &Path,
    arguments: &[&OsStr],
    input: &[u8],
    shutdown: &Shutdown,
) -> Result<String> {
    // Unlike pipes, files block neither side.
    let create_file = || {
        tempfile::tempfile()
            .with_context(|| format!("cannot write to {}", tempfile::env::temp_dir().display()))
    };
    let [mut stdin, stdout, stderr] = [create_file()?, create_file()?, create_file()?];
    stdin.write_all(input)?;
    stdin.rewind()?;
    let mut running = process.0.lock();
    let child = (Command::new(program).arg("upgrade").args(arguments))
        .stdin(stdin)
        .stdout(Stdio::from(stdout.try_clone()?))
        .stderr(Stdio::from(stderr.try_clone()?))
        .spawn()
        .context("cannot execute the program")?;
    // It fails only if the child has ended.
    _ = setpriority_process(Some(Pid::from_child(&child)), LOWEST_PRIORITY);
    *running = Some(child);
    drop(running);
    let deadline = Instant::now() + TRIAL_TIMEOUT;
    let exit_status = loop {
        thread::sleep(EXIT_POLL_INTERVAL);
        let mut running = process.0.lock();
        let child = running.as_mut().expect("it was just stored");
        if let Some(exit_status) = child.try_wait()? {
            break exit_status;
        } else if Instant::now() >= deadline || shutdown.is_requested() {
            child.kill()?;
            child.wait()?;
            bail!(
                "`upgrade {}` has not ended within {TRIAL_TIMEOUT:?}",
                arguments[0].display()
            );
        }
    };
    let read_output = |mut file: std::fs::File| {
        let mut bytes = Vec::new();
        file.rewind()?;
        file.take(MAX_OUTPUT_BYTES).read_to_end(&mut bytes)?;
        anyhow::Ok(String::from_utf8_lossy(&bytes).trim().to_owned())
    };
    if !exit_status.success() {
        bail!(
            "`upgrade {}` has failed with {exit_status}: {}",
            arguments[0].display(),
            read_output(stderr)?
        );
    }
    read_output(stdout)
}
