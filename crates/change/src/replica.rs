//! What can change about a replica.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use vumara_protocol::{PublicKey, ReplicaId};

/// The addresses of one replica's four listeners.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct ReplicaAddresses {
    /// For the other replicas.
    pub peer: SocketAddr,
    /// For trains, sensors and dispatchers.
    pub device: SocketAddr,
    /// For observers.
    pub follower: SocketAddr,
    /// For `/status`, `/metrics`, `/livez` and `/readyz`.
    pub http: SocketAddr,
}

/// New values for one replica. An absent one stays as each reader's cluster file has it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct ReplicaChange {
    /// The replica.
    pub index: ReplicaId,
    /// A key that the cluster has never used.
    pub public_key: Option<PublicKey>,
    /// The name of a movement-authority implementation.
    pub implementation: Option<String>,
    /// Where others reach it.
    pub addresses: Option<ReplicaAddresses>,
}
