//! Lets `vumara observer` follow the cluster to a release whose program is staged in its log directory.

use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use vumara_change::KeySchedule;
use vumara_config::ClusterConfig;
use vumara_protocol::{Digest, ReplicaId, UpgradeCertificate};
use vumara_service::upgrade::{
    Installation, Predecessor, compute_running_digest, create_successor, execute_program,
    fetch_upgrade_report, report_missing_program,
};
use vumara_service::{Shutdown, fetch_links_from};

const SHUTDOWN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// One replica is asked per this many of those intervals.
const POLLS_PER_REQUEST: usize = 10;

/// Calls `run_observer` on another thread, unless or until the cluster's program replaces this
/// process. `load_config` returns the cluster with the links that the observer has stored.
pub fn follow_upgrades(
    log_directory: &Path,
    load_config: impl Fn() -> Result<ClusterConfig>,
    shutdown: &Shutdown,
    run_observer: impl FnOnce(&Shutdown) -> Result<()> + Send,
) -> Result<()> {
    let installation = Installation::open_for_observer(log_directory, load_config()?.cluster_id);
    installation.run_selected_program(&create_successor, shutdown)?;
    let mut follower = UpgradeFollower {
        recorded: installation.read_record()?.map(|it| it.0.certificate),
        installation,
        missing_digest: None,
    };
    let stop = Shutdown::default();
    let successor = thread::scope(|scope| {
        let observer = scope.spawn(|| run_observer(&stop));
        let is_running = || !shutdown.is_requested() && !observer.is_finished();
        let mut successor = None;
        for replica in (0..).flat_map(|_| ReplicaId::all()) {
            (0..POLLS_PER_REQUEST)
                .take_while(|_| is_running())
                .for_each(|_| thread::sleep(SHUTDOWN_POLL_INTERVAL));
            if !is_running() {
                break;
            }
            // The audit log must not depend on this, so every failure is only retried.
            match load_config().and_then(|config| follower.poll_replica(config, replica)) {
                Ok(None) => {}
                Ok(program) => {
                    successor = program;
                    break;
                }
                Err(error) => tracing::debug!(%replica, %error, "cannot follow an upgrade"),
            }
        }
        stop.request();
        let result = observer
            .join()
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload));
        result.map(|()| successor)
    })?;
    match successor.filter(|_| !shutdown.is_requested()) {
        Some(program) => Err(execute_program(
            create_successor(&program),
            Predecessor::Unadmitted,
        )),
        None => Ok(()),
    }
}

struct UpgradeFollower {
    installation: Installation,
    recorded: Option<UpgradeCertificate>,
    /// The last program that was reported as missing.
    missing_digest: Option<Digest>,
}

impl UpgradeFollower {
    /// Returns the program to execute, if `replica` proves a later upgrade.
    fn poll_replica(
        &mut self,
        mut config: ClusterConfig,
        replica: ReplicaId,
    ) -> Result<Option<PathBuf>> {
        let report = fetch_upgrade_report(config.get_replica(replica).addresses.device)?;
        let recorded_statement = self.recorded.as_ref().map(|it| &it.statement);
        let Some(certificate) = report
            .certificate
            .filter(|it| Some(&it.statement) != recorded_statement)
        else {
            return Ok(None);
        };
        fetch_links_from(replica, &mut config);
        let is_later = |recorded: &UpgradeCertificate| {
            recorded.statement.number > certificate.statement.number
        };
        if !is_in_force(&config, &certificate)
            || (self.recorded.as_ref()).is_some_and(|it| is_later(it) && is_in_force(&config, it))
        {
            return Ok(None);
        }
        let release = certificate.statement.release.clone();
        let running_digest = compute_running_digest()?;
        let digest = release.program_digest;
        let program = self.installation.programs.find_program(digest);
        if program.is_none() && digest != running_digest {
            if self.missing_digest.replace(digest) != Some(digest) {
                report_missing_program(digest);
            }
            return Ok(None);
        }
        tracing::info!(version = release.version, program_digest = %digest, "following an upgrade");
        self.installation.complete_upgrade(&certificate)?;
        self.recorded = Some(certificate);
        Ok(program.filter(|_| digest != running_digest))
    }
}

/// Returns whether `certificate` is valid, and belongs to a published link of this epoch. Replaced
/// keys could sign one for any earlier tick.
fn is_in_force(config: &ClusterConfig, certificate: &UpgradeCertificate) -> bool {
    let (chain, statement) = (config.to_chain(), &certificate.statement);
    let has_link = chain.iter_links().any(|link| {
        (
            link.amendment.number,
            link.epoch,
            link.first_tick.wrapping_sub(1),
        ) == (statement.number, config.epoch, statement.get_last_tick())
    });
    has_link && (certificate.verify(&KeySchedule::create_audit_cluster(chain))).is_ok()
}
