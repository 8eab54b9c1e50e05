//! The `[network]` table: the replicas' sites, and the links between them.

use anyhow::{Result, ensure};
use serde::Deserialize;
use vumara_protocol::{REPLICA_COUNT, ReplicaId};

use super::{check_distinct, check_option, check_range};

const MAX_ROUND_TRIP_MS: f64 = 1_000.0;
const MAX_LOSS_PERCENT: f64 = 50.0;

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    /// Without it, each replica is its own site.
    pub sites: Vec<Vec<ReplicaId>>,
    pub site_round_trip_ms: f64,
    pub site_loss_percent: f64,
    /// The pairs of sites that differ from those two values.
    pub site_links: Vec<SiteLink>,
    pub device_round_trip_ms: f64,
    pub replica_mbit_s: Option<f64>,
}

/// Both directions between two sites.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteLink {
    /// Indexes in [`Network::sites`].
    sites: [usize; 2],
    round_trip_ms: Option<f64>,
    loss_percent: Option<f64>,
}

impl SiteLink {
    fn connects(&self, [first, second]: [usize; 2]) -> bool {
        self.sites == [first, second] || self.sites == [second, first]
    }
}

/// What the network adds between two replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Impairment {
    pub round_trip_ms: f64,
    /// Of the datagrams in each direction.
    pub loss_percent: f64,
}

impl Network {
    fn find_site(&self, replica: ReplicaId) -> usize {
        (self.sites.iter().position(|site| site.contains(&replica))).unwrap_or(replica.index())
    }

    pub fn find_impairment(&self, first: ReplicaId, second: ReplicaId) -> Impairment {
        let sites = [first, second].map(|replica| self.find_site(replica));
        if sites[0] == sites[1] {
            return Impairment::default();
        }
        let link = self.site_links.iter().find(|link| link.connects(sites));
        Impairment {
            round_trip_ms: (link.and_then(|it| it.round_trip_ms))
                .unwrap_or(self.site_round_trip_ms),
            loss_percent: (link.and_then(|it| it.loss_percent)).unwrap_or(self.site_loss_percent),
        }
    }

    /// Returns whether two replicas have any delay, loss or rate limit between them.
    pub fn is_impaired(&self, first: ReplicaId, second: ReplicaId) -> bool {
        self.replica_mbit_s.is_some()
            || self.find_impairment(first, second) != Impairment::default()
    }

    pub(super) fn validate(&self) -> Result<()> {
        for (name, delay_ms) in [
            ("network.site_round_trip_ms", self.site_round_trip_ms),
            ("network.device_round_trip_ms", self.device_round_trip_ms),
        ] {
            check_range(name, delay_ms, 0.0..=MAX_ROUND_TRIP_MS)?;
        }
        let loss_percent = self.site_loss_percent;
        check_range(
            "network.site_loss_percent",
            loss_percent,
            0.0..=MAX_LOSS_PERCENT,
        )?;
        check_option(
            "network.replica_mbit_s",
            self.replica_mbit_s,
            0.1..=1_000_000.0,
        )?;
        let listed = check_distinct("network.sites", &self.sites.concat())?;
        if let Some(replica) = ReplicaId::all().find(|&replica| !listed.contains(replica)) {
            ensure!(listed.is_empty(), "network.sites omits replica={replica}");
        }
        let site_count = match self.sites.len() {
            0 => REPLICA_COUNT,
            count => count,
        };
        for (index, link) in self.site_links.iter().enumerate() {
            let (name, sites) = (format!("network.site_links[{index}]"), link.sites);
            ensure!(
                sites[0] != sites[1] && sites.iter().all(|site| *site < site_count),
                "{name}.sites={sites:?} must be two different indexes below site_count={site_count}"
            );
            ensure!(
                !self.site_links[..index].iter().any(|it| it.connects(sites)),
                "{name}.sites={sites:?} repeats an earlier pair"
            );
            check_option(
                &format!("{name}.round_trip_ms"),
                link.round_trip_ms,
                0.0..=MAX_ROUND_TRIP_MS,
            )?;
            check_option(
                &format!("{name}.loss_percent"),
                link.loss_percent,
                0.0..=MAX_LOSS_PERCENT,
            )?;
        }
        Ok(())
    }
}
