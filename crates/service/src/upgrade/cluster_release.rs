//! Asks the replicas which release the cluster runs. It needs no keys.

use std::io::Write;
use std::net::SocketAddr;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_change::KeySchedule;
use vumara_config::ClusterConfig;
use vumara_protocol::frame::UPGRADE_REQUEST_FRAME;
use vumara_protocol::{
    AGREEMENT_QUORUM, Digest, MATCH_QUORUM, Release, ReplicaId, TrialStatement, UpgradeCertificate,
    UpgradeReport, UpgradeStatement,
};

use super::programs::parse_digest;
use crate::device_port::receive_bytes;
use crate::fetch_links;

/// For connecting to one replica, and for its response.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(1_000);
const MAX_ATTEMPT_COUNT: usize = 3;
const RUNNING_PREFIX: &str = "running ";

/// Returns the statement that a replica runs `program_digest` after the upgrade `upgrade_number`.
///
/// It travels among the trial statements, because the report's encoding is frozen. Its release is
/// not well formed, so no change can name it.
pub fn create_running_statement(upgrade_number: u32, program_digest: Digest) -> TrialStatement {
    TrialStatement {
        configuration_number: upgrade_number,
        release: Release {
            program_digest: Digest([0; 32]),
            version: format!("{RUNNING_PREFIX}{program_digest}"),
            state_version: 0,
        },
    }
}

/// What at least 3 replicas, and so a correct one, state about the cluster's program.
#[derive(Clone, Debug)]
pub struct ClusterRelease {
    /// The verified certificate of the epoch's last upgrade.
    pub certificate: Option<UpgradeCertificate>,
    /// How many replicas serve that certificate, or none if there is none.
    pub replica_count: usize,
    /// Whether the new release has ordered far enough to publish the upgrade's link.
    pub is_published: bool,
    /// The programs that 3 replicas each run after that upgrade. Pins and a recovery choose programs
    /// that no certificate names.
    pub running_digests: Vec<Digest>,
}

type Reports = Vec<(ReplicaId, UpgradeReport)>;

impl ClusterRelease {
    /// Returns `None` unless 3 replicas agree. Adds to `cluster` the links that it has had to fetch.
    pub fn fetch(cluster: &mut ClusterConfig) -> Option<Self> {
        let mut reports = fetch_reports(cluster);
        let mut release = Self::from_reports(cluster, &reports);
        let is_complete = |it: &Self| it.certificate.is_none() || it.is_published;
        // Keys and addresses may have changed.
        while !release.as_ref().is_some_and(is_complete) && fetch_links(cluster) {
            reports = fetch_reports(cluster);
            release = Self::from_reports(cluster, &reports);
        }
        release
    }

    /// Like [`Self::fetch`], for a command, which does not ask again later.
    pub fn fetch_with_retries(cluster: &mut ClusterConfig) -> Option<Self> {
        (0..MAX_ATTEMPT_COUNT).find_map(|_| Self::fetch(cluster))
    }

    /// Returns the number of the last upgrade, or 0.
    pub fn get_upgrade_number(&self) -> u32 {
        (self.certificate.as_ref()).map_or(0, |it| it.statement.number)
    }

    /// Replaced keys could sign a certificate for one of their ticks, so 3 replicas must serve it.
    fn from_reports(cluster: &ClusterConfig, reports: &Reports) -> Option<Self> {
        let verifier = KeySchedule::create_audit_cluster(cluster.to_chain());
        let mut agreed = Vec::from_iter(
            (reports.iter().map(|it| &it.1)).filter(|it| count_equal(reports, it) >= MATCH_QUORUM),
        );
        agreed.sort_by_key(|report| get_statement(report).map(|it| it.number));
        let statement = get_statement(agreed.last()?);
        agreed.retain(|report| get_statement(report) == statement);
        let mut certificates = agreed.iter().filter_map(|it| it.certificate.as_ref());
        let certificate = match statement {
            Some(_) => Some(certificates.find(|it| it.verify(&verifier).is_ok())?),
            None => None,
        };
        Some(Self {
            certificate: certificate.cloned(),
            replica_count: agreed.len(),
            is_published: statement.is_some_and(|it| has_link(cluster, it)),
            running_digests: list_running_digests(
                cluster,
                reports,
                statement.map_or(0, |it| it.number),
            ),
        })
    }
}

fn get_statement(report: &UpgradeReport) -> Option<&UpgradeStatement> {
    report.certificate.as_ref().map(|it| &it.statement)
}

fn count_equal(reports: &Reports, report: &UpgradeReport) -> usize {
    let statements = reports.iter().map(|it| get_statement(&it.1));
    statements.filter(|it| *it == get_statement(report)).count()
}

/// Returns whether `cluster` has a published link of its epoch for the upgrade `statement`.
pub(super) fn has_link(cluster: &ClusterConfig, statement: &UpgradeStatement) -> bool {
    let expected = (statement.number, cluster.epoch, statement.get_last_tick());
    (cluster.to_chain().iter_links()).any(|link| {
        let last_tick = link.first_tick.wrapping_sub(1);
        (link.amendment.number, link.epoch, last_tick) == expected
    })
}

fn list_running_digests(
    cluster: &ClusterConfig,
    reports: &Reports,
    upgrade_number: u32,
) -> Vec<Digest> {
    let verifier = cluster.to_cluster();
    let verify_claim = |(replica, report): &(ReplicaId, UpgradeReport)| {
        let (digest, signature) = report.trials.iter().find_map(|(statement, signature)| {
            let text = statement.release.version.strip_prefix(RUNNING_PREFIX)?;
            Some((parse_digest(text)?, *signature))
        })?;
        let statement = create_running_statement(upgrade_number, digest);
        let result = statement.verify(&verifier, &[(*replica, signature)], 1);
        result.is_ok().then_some(digest)
    };
    let mut digests = Vec::from_iter(reports.iter().filter_map(verify_claim));
    digests.sort();
    (digests.chunk_by(Digest::eq))
        .filter_map(|equal| (equal.len() >= MATCH_QUORUM).then_some(equal[0]))
        .collect()
}

/// Asks all replicas at once. Once 5 agree, it waits for no other.
fn fetch_reports(cluster: &ClusterConfig) -> Reports {
    let (sender, receiver) = mpsc::channel();
    for replica in ReplicaId::all() {
        let (address, sender) = (
            cluster.get_replica(replica).addresses.device,
            sender.clone(),
        );
        // Without a thread, the replica counts as unreachable.
        _ = thread::Builder::new().spawn(move || {
            fetch_upgrade_report(address).map(|it| sender.send((replica, it)).is_ok())
        });
    }
    drop(sender);
    let mut reports = Reports::new();
    for response in receiver {
        reports.push(response);
        if count_equal(&reports, &reports[reports.len() - 1].1) >= AGREEMENT_QUORUM {
            break;
        }
    }
    reports
}

/// Returns the unverified report of the replica whose device port is `address`.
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
