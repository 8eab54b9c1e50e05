//! What operators prepare and dispatchers confirm.

use crate::{AddedRoles, ReplicaChange, UpgradeChange};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use vumara_authority::{BlockId, DispatcherId, Encoding, Parameters};
use vumara_layout::LayoutChange;
use vumara_protocol::{ClusterId, Digest, HashDomain, PublicKey, ReplicaId};

/// The largest encoded [`Change`]: about 200,000 new blocks, or 100,000 with curves and switches.
pub const MAX_CHANGE_BYTES: usize = 16 << 20;

/// The most trains, and the most dispatchers, that one change adds. A train takes about 700 bytes on
/// every replica, and none can be deleted, so one wrong number must not exhaust their memory.
pub const MAX_ADDED_DEVICE_COUNT: u32 = 1 << 16;

const CHANGE_DOMAIN: HashDomain = HashDomain::new("vumara change");

/// The part of a change that every device needs. All fields but `replica` are absolute.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Amendment {
    /// The cluster to change.
    pub cluster_id: ClusterId,
    /// The number of the resulting configuration. The cluster file is number 0.
    pub number: u32,
    /// Identifies the resulting layout.
    pub layout_digest: Digest,
    /// The resulting numbers of sensors, trains and dispatchers.
    pub device_counts: [u32; 3],
    /// The resulting parameters.
    pub parameters: Parameters,
    /// What changes about one replica.
    pub replica: Option<ReplicaChange>,
}

impl Amendment {
    /// Returns whether it adds over [`MAX_ADDED_DEVICE_COUNT`] trains or dispatchers to `device_counts`.
    pub fn adds_too_many_devices(&self, device_counts: [u32; 3]) -> bool {
        (self.device_counts[1..].iter().zip(&device_counts[1..]))
            .any(|(next, current)| next.saturating_sub(*current) > MAX_ADDED_DEVICE_COUNT)
    }

    /// Returns the replica whose key is replaced, and its new key.
    pub fn get_new_key(&self) -> Option<(ReplicaId, PublicKey)> {
        let replica = self.replica.as_ref()?;
        Some((replica.index, replica.public_key?))
    }
}

/// One step from a configuration to the next.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Change {
    /// Everything but the track.
    pub amendment: Amendment,
    /// The track's difference. It must lead to `amendment.layout_digest`.
    pub layout: LayoutChange,
    /// Which of the added dispatchers are guests or controllers.
    pub roles: AddedRoles,
    /// The release that the replicas run afterwards. Such a change alters nothing else.
    pub upgrade: Option<UpgradeChange>,
}

impl Encoding for Change {
    const MAX_BYTE_COUNT: usize = MAX_CHANGE_BYTES;
}

impl Change {
    /// The digest by which two dispatchers recognize that they have the same change.
    pub fn compute_digest(&self) -> Digest {
        CHANGE_DOMAIN.hash_bytes(&self.encode())
    }

    /// Iterates over the added guests in ascending order.
    pub fn iter_added_guests(&self) -> impl Iterator<Item = DispatcherId> + use<> {
        self.roles.iter_guests(self.amendment.device_counts[2])
    }

    /// Iterates over the added controllers in ascending order.
    pub fn iter_added_controllers(&self) -> impl Iterator<Item = (DispatcherId, BlockId)> {
        self.roles.iter_controllers(self.amendment.device_counts[2])
    }

    /// Returns whether the layout changes.
    pub fn has_layout_change(&self) -> bool {
        self.layout != LayoutChange::default()
    }

    /// Returns how long this change waits for its confirmation in a cluster with `parameters` and
    /// `device_counts`. One that only raises the window has the new one, up to the default, so that a
    /// window which is too short for the dispatchers can be corrected.
    pub fn compute_window_ms(&self, parameters: &Parameters, device_counts: [u32; 3]) -> u64 {
        let (amendment, window_ms) = (&self.amendment, parameters.confirmation_window_ms);
        let other_parameters = Parameters {
            confirmation_window_ms: window_ms,
            ..amendment.parameters
        };
        if (&other_parameters, amendment.device_counts) != (parameters, device_counts)
            || amendment.replica.is_some()
            || self.upgrade.is_some()
            || self.roles != AddedRoles::default()
            || self.has_layout_change()
        {
            return window_ms;
        }
        let default_ms = Parameters::default().confirmation_window_ms;
        window_ms.max(amendment.parameters.confirmation_window_ms.min(default_ms))
    }
}
