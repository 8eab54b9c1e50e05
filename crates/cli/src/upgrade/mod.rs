//! `vumara upgrade`

mod observer;

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use vumara_config::ClusterConfig;
use vumara_protocol::{Digest, Release};
use vumara_recovery::ServiceOwner;
use vumara_server::{
    ProgramDescription, ReplicaConfig, fetch_status, open_installation, read_stored_cluster,
    try_state,
};
use vumara_service::upgrade::{
    ClusterRelease, FileStamp, Installation, MAX_PROGRAM_COUNT, ProgramStore,
};
use vumara_storage::OsFileSystem;

use crate::diagnostic::get_stdout;

pub use observer::follow_upgrades;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica that is starting, or is replacing its program, responds again within this time.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// It covers a change's activation, the next checkpoint, and the timeouts of the trial.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Copy a program to a replica or an observer on this machine. A replica tries it on its state
    Stage {
        /// The replica's replica.toml
        #[arg(long, value_name = "FILE", required_unless_present = "log")]
        config: Option<PathBuf>,
        /// The observer's audit log directory
        #[arg(long, value_name = "PATH", conflicts_with = "config")]
        log: Option<PathBuf>,
        /// Do not wait for the trial, because the replica is down
        #[arg(long, conflicts_with = "log")]
        no_wait: bool,
        /// The `vumara` binary of another release
        program: PathBuf,
    },
    /// Make one replica or observer run another program from its next start until the next upgrade.
    /// That program must have the cluster's peer protocol, formats and rules
    Pin {
        /// The replica's replica.toml
        #[arg(long, value_name = "FILE", required_unless_present = "log")]
        config: Option<PathBuf>,
        /// The observer's audit log directory
        #[arg(long, value_name = "PATH", conflicts_with = "config")]
        log: Option<PathBuf>,
        /// The observer's cluster file [default: cluster.toml beside that directory]
        #[arg(long, value_name = "PATH", conflicts_with = "config")]
        cluster: Option<PathBuf>,
        /// The `vumara` binary to run
        program: PathBuf,
    },
    /// Print what a replica of another release needs to know about this program
    #[command(hide = true)]
    Describe,
    /// Start, in memory, on the state that a replica of another release gives as standard input
    #[command(hide = true)]
    Trial {
        #[arg(long)]
        config: PathBuf,
    },
}

pub fn run(arguments: Arguments) -> Result<()> {
    let line = match arguments {
        Arguments::Stage {
            config: Some(config_path),
            no_wait,
            program,
            ..
        } => {
            ServiceOwner::find_for_replica(&config_path)?.refuse_root(&config_path)?;
            let programs = ProgramStore::new(&config_path.with_file_name("."));
            let config = load_config(&config_path)?;
            let (digest, stamp) = programs.stage_program(&program, MAX_PROGRAM_COUNT)?;
            let trial = (!no_wait).then(|| wait_for_trial(&config, digest, stamp));
            let release = (trial.transpose()).with_context(|| {
                format!(
                    "program_digest={digest} is in {}",
                    programs.directory().display()
                )
            })?;
            match release.flatten() {
                Some(release) => format!("program_digest={digest} version={}", release.version),
                None => format!("program_digest={digest}"),
            }
        }
        Arguments::Stage { log, program, .. } => {
            let log_directory = log.expect("clap requires --config or --log");
            ServiceOwner::find_for_paths(&[&log_directory.join("programs")])
                .refuse_root(&log_directory)?;
            let (digest, _) =
                ProgramStore::new(&log_directory).stage_program(&program, MAX_PROGRAM_COUNT)?;
            format!("program_digest={digest}")
        }
        Arguments::Pin {
            config: Some(config_path),
            program,
            ..
        } => {
            ServiceOwner::find_for_replica(&config_path)?.refuse_root(&config_path)?;
            let config = load_config(&config_path)?;
            let installation = open_installation(Arc::new(OsFileSystem), &config_path, &config)?;
            let digest = pin_program(&installation, read_stored_cluster(&config)?, &program)?;
            format!("The replica runs program_digest={digest} from its next start.")
        }
        Arguments::Pin {
            log,
            cluster,
            program,
            ..
        } => {
            let log_directory = log.expect("clap requires --config or --log");
            ServiceOwner::find_for_paths(&[&log_directory.join("programs")])
                .refuse_root(&log_directory)?;
            let path = cluster.unwrap_or_else(|| log_directory.with_file_name("cluster.toml"));
            let cluster = ClusterConfig::load(&path).context("pass the observer's --cluster")?;
            let cluster = observer::adopt_newest_epoch(&cluster, &log_directory)?;
            let installation = Installation::open_for_observer(&log_directory, &cluster);
            let digest = pin_program(&installation, cluster, &program)?;
            format!("The observer runs program_digest={digest} from now on.")
        }
        Arguments::Describe => serde_json::to_string(&ProgramDescription::create_own())?,
        Arguments::Trial { config } => return try_state(&config, io::stdin().lock()),
    };
    Ok(writeln!(get_stdout(), "{line}")?)
}

/// The machine may have missed an upgrade, which must not end the pin.
fn pin_program(
    installation: &Installation,
    mut cluster: ClusterConfig,
    program: &Path,
) -> Result<Digest> {
    let (digest, _) = installation.programs.stage_program(program, usize::MAX)?;
    let release = ClusterRelease::fetch_with_retries(&mut cluster);
    installation.pin_program(digest, release.map_or(0, |it| it.get_upgrade_number()))?;
    Ok(digest)
}

fn load_config(path: &Path) -> Result<ReplicaConfig> {
    Ok(ReplicaConfig::load(path)?.resolve_paths(path))
}

/// Returns `None` if the cluster has already selected the program, which then needs no trial.
fn wait_for_trial(
    config: &ReplicaConfig,
    digest: Digest,
    stamp: FileStamp,
) -> Result<Option<Release>> {
    let published = read_stored_cluster(config)?
        .get_replica(config.replica_index)
        .addresses
        .http;
    let address = config.listen.http.unwrap_or(published);
    let (started_at, mut responded_at) = (Instant::now(), Instant::now());
    while started_at.elapsed() < TRIAL_TIMEOUT {
        match fetch_status(address, STATUS_TIMEOUT) {
            Ok(status) if status.upgrade.missing_program == Some(digest) => return Ok(None),
            Ok(status) => {
                responded_at = Instant::now();
                let mut trials = status.upgrade.trials.into_iter();
                match trials
                    .find(|it| (it.program_digest, it.file_stamp) == (digest, stamp))
                    .map(|it| it.result)
                {
                    Some(Ok(release)) => return Ok(Some(release)),
                    Some(Err(cause)) => bail!("the trial has failed: {}", cause.escape_debug()),
                    None => {}
                }
            }
            Err(error) if responded_at.elapsed() >= SILENCE_TIMEOUT => {
                bail!("the replica at {address} has not tried it, and will once it runs: {error}")
            }
            Err(_) => {}
        }
        thread::sleep(POLL_INTERVAL);
    }
    bail!("the replica has not tried it within {TRIAL_TIMEOUT:?}, and will once it answers devices")
}
