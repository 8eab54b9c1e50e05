//! The settings of `replica.toml` that a new machine takes from the others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vumara_consensus::Settings;
use vumara_protocol::MATCH_QUORUM;
use vumara_server::ReplicaConfig;

/// The fields of [`ReplicaConfig`] that a machine without that file takes from the evidence.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SharedSettings {
    /// See [`ReplicaConfig::revoked_observers`].
    pub revoked_observers: BTreeSet<u16>,
    /// See [`Settings::checkpoint_interval_ms`].
    pub checkpoint_interval_ms: u64,
}

impl Default for SharedSettings {
    fn default() -> Self {
        Self {
            revoked_observers: BTreeSet::new(),
            checkpoint_interval_ms: Settings::default().checkpoint_interval_ms,
        }
    }
}

impl SharedSettings {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(super) fn from_config(config: &ReplicaConfig) -> Self {
        Self {
            revoked_observers: config.revoked_observers.clone(),
            checkpoint_interval_ms: config.consensus.checkpoint_interval_ms,
        }
    }

    /// Takes the most frequent valid interval, and the observers that 3 or half of `machines` revoke. The
    /// cluster then revokes those for good, so a faulty machine must not suffice.
    pub(super) fn merge_machines(machines: &[Self]) -> Self {
        let is_confirmed = |observer: &u16| {
            let revoking = (machines.iter()).filter(|it| it.revoked_observers.contains(observer));
            revoking.count() >= machines.len().div_ceil(2).min(MATCH_QUORUM)
        };
        let intervals = machines.iter().map(|it| it.checkpoint_interval_ms);
        let is_valid = |&checkpoint_interval_ms: &u64| {
            let settings = Settings {
                checkpoint_interval_ms,
                ..Settings::default()
            };
            settings.validate().is_ok()
        };
        Self {
            revoked_observers: (machines.iter().flat_map(|it| it.revoked_observers.clone()))
                .filter(is_confirmed)
                .collect(),
            checkpoint_interval_ms: (intervals.clone().filter(is_valid))
                .max_by_key(|interval| intervals.clone().filter(|it| it == interval).count())
                .unwrap_or(Settings::default().checkpoint_interval_ms),
        }
    }

    pub(super) fn apply_to_config(&self, config: &mut ReplicaConfig) {
        config.revoked_observers.clone_from(&self.revoked_observers);
        config.consensus.checkpoint_interval_ms = self.checkpoint_interval_ms;
    }
}
