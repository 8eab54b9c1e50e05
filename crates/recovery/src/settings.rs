//! The settings of `replica.toml` that a new machine takes from the others.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vumara_consensus::Settings;
use vumara_protocol::MATCH_QUORUM;
use vumara_protocol::frame::RevokedObservers;
use vumara_server::ReplicaConfig;
use vumara_service::ClusterRevocations;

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

    /// Takes the observers that any of `machines` has revoked, so that a faulty one admits none, and
    /// the most frequent valid interval.
    pub(super) fn merge_machines(machines: &[Self]) -> Self {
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
                .collect(),
            checkpoint_interval_ms: (intervals.clone().filter(is_valid))
                .max_by_key(|interval| intervals.clone().filter(|it| it == interval).count())
                .unwrap_or(Settings::default().checkpoint_interval_ms),
        }
    }

    /// Returns the observers that a collected machine must revoke too, since a backup may have restored its
    /// file. Fewer than those of [`Self::merge_machines`], or a faulty one could stop the audit log.
    pub(super) fn list_confirmed_revocations(machines: &[Self]) -> BTreeSet<u16> {
        let lists = (machines.iter()).map(|it| RevokedObservers::from_set(&it.revoked_observers));
        let mut observers = ClusterRevocations::from_lists(&Vec::from_iter(lists)).observers;
        // Of 3 machines, fewer than 3 admit whatever a single one revokes.
        observers.retain(|observer| {
            let revoking = (machines.iter()).filter(|it| it.revoked_observers.contains(observer));
            revoking.count() >= machines.len().div_ceil(2).min(MATCH_QUORUM)
        });
        observers
    }

    pub(super) fn apply_to_config(&self, config: &mut ReplicaConfig) {
        config.revoked_observers.clone_from(&self.revoked_observers);
        config.consensus.checkpoint_interval_ms = self.checkpoint_interval_ms;
    }
}
