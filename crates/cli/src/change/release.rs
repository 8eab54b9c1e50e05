//! The part of a change that upgrades the cluster.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use vumara_change::UpgradeChange;
use vumara_config::ClusterConfig;
use vumara_protocol::{
    AGREEMENT_QUORUM, Digest, MAX_FAULTY_COUNT, Release, ReplicaId, ReplicaMask, Signature,
};
use vumara_service::fetch_links;
use vumara_service::upgrade::fetch_upgrade_report;

use crate::arguments::parse_replica;

/// A replica repeats its trials after each start and each change, the latter at its next checkpoint.
const STATEMENT_TIMEOUT: Duration = Duration::from_secs(12);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[group(skip)]
pub struct Arguments {
    /// Upgrade to the program with this digest, as `vumara upgrade stage` prints it. This asks each
    /// replica for its trial statement, and combines with no other change
    #[arg(long, value_name = "DIGEST", value_parser = parse_digest, conflicts_with_all = [
        "layout", "add_trains", "add_dispatchers", "add_guest_dispatchers", "add_controllers",
        "control_switches", "parameters", "replica"
    ])]
    release: Option<Digest>,
    /// At most 2 replicas whose statements are not needed. Each counts as faulty until it has the program
    #[arg(long, value_name = "INDEX,...", value_parser = parse_replica, value_delimiter = ',', requires = "release")]
    excuse: Vec<ReplicaId>,
}

fn parse_digest(text: &str) -> Result<Digest> {
    let bytes = hex::decode(text.trim())?.try_into();
    Ok(Digest(
        bytes.map_err(|_| anyhow!("expected 64 hexadecimal digits"))?,
    ))
}

impl Arguments {
    /// Gathers the statements, if an upgrade was requested.
    pub fn prepare_upgrade(&self, config: &ClusterConfig) -> Result<Option<UpgradeChange>> {
        let Some(digest) = self.release else {
            return Ok(None);
        };
        let excused: ReplicaMask = self.excuse.iter().copied().collect();
        ensure!(
            excused.len() <= MAX_FAULTY_COUNT,
            "--excuse names replica_count={}, expected at most {MAX_FAULTY_COUNT}",
            excused.len()
        );
        let results: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = (excused.complement().iter())
                .map(|replica| {
                    (
                        replica,
                        scope.spawn(move || wait_for_statement(config, replica, digest)),
                    )
                })
                .collect();
            (threads.into_iter())
                .map(|(replica, thread)| {
                    (replica, thread.join().expect("the thread does not panic"))
                })
                .collect()
        });
        // Faulty replicas can state another version for the same digest.
        let releases = results
            .iter()
            .filter_map(|(_, result)| Some(&result.as_ref().ok()?.0));
        let release = (releases.clone())
            .max_by_key(|release| releases.clone().filter(|other| other == release).count());
        let (mut trial_signatures, mut causes) = (Vec::new(), String::new());
        for (replica, result) in &results {
            match result {
                Ok((stated, signature)) if Some(stated) == release => {
                    trial_signatures.push((*replica, *signature))
                }
                Ok((stated, _)) => {
                    causes += &format!("\n  replica={replica}: it alone states {stated:?}")
                }
                Err(error) => causes += &format!("\n  replica={replica}: {error:#}"),
            }
        }
        let mut newest = config.clone();
        ensure!(
            causes.is_empty() || !fetch_links(&mut newest),
            "the cluster has configuration_number={}, but changes.bin has {}: run `vumara change sync`",
            newest.number(),
            config.number()
        );
        let release = release.filter(|_| causes.is_empty()).with_context(|| {
            format!(
                "some replicas have no trial statement for program_digest={digest}. Run `vumara upgrade \
                 stage` there, or name them in --excuse if {AGREEMENT_QUORUM} others have one:{causes}"
            )
        })?;
        Ok(Some(UpgradeChange {
            release: release.clone(),
            trial_signatures,
        }))
    }
}

fn wait_for_statement(
    config: &ClusterConfig,
    replica: ReplicaId,
    digest: Digest,
) -> Result<(Release, Signature)> {
    let deadline = Instant::now() + STATEMENT_TIMEOUT;
    loop {
        let report = fetch_upgrade_report(config.get_replica(replica).addresses.device)?;
        if let Some((statement, signature)) =
            (report.trials.into_iter()).find(|it| it.0.release.program_digest == digest)
            && statement.configuration_number >= config.number()
        {
            ensure!(
                statement.configuration_number == config.number(),
                "it has configuration_number={}, and changes.bin has {}: run `vumara change sync`",
                statement.configuration_number,
                config.number()
            );
            statement.verify(&config.to_cluster(), &[(replica, signature)], 1)?;
            return Ok((statement.release, signature));
        }
        ensure!(
            Instant::now() < deadline,
            "the program is not staged, or has not passed its trial, which follows the first checkpoint after a change"
        );
        thread::sleep(RETRY_INTERVAL);
    }
}

/// Returns the lines that the dispatchers read.
pub fn list_lines(upgrade: &UpgradeChange) -> Vec<String> {
    let Release {
        program_digest,
        version,
        ..
    } = &upgrade.release;
    let warn = |replica| {
        format!(
            "! replica {replica} is excused from the trial, and counts as faulty until it has the program"
        )
    };
    [format!(
        "~ release: version {version}, program {program_digest}"
    )]
    .into_iter()
    .chain(upgrade.find_excused_replicas().iter().map(warn))
    .collect()
}
