//! The keys by which two replicas recognize each other.

pub(crate) mod challenge;
mod tls;

use std::sync::Arc;

use anyhow::{Context, Result};
use curve25519_dalek::edwards::CompressedEdwardsY;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{ClientConfig, ConnectionId, ServerConfig};
use vumara_protocol::{PublicKey, REPLICA_COUNT, ReplicaId};

/// The dialer's index and a nonce.
const PREFIX_BYTES: usize = 8;
/// The longest connection ID of QUIC: the prefix and its MAC.
const DIAL_ID_BYTES: usize = 20;

/// QUIC pads a first datagram to this length, so a challenge is far shorter than its cause.
const MIN_DIAL_BYTES: usize = 1_200;

/// The destination connection ID of a dialer's first datagram. Its MAC lets the listener drop an
/// outsider's datagram for the cost of one hash. It can be replayed, so only TLS or a [`challenge`]
/// authenticates the peer.
pub(crate) type DialId = [u8; DIAL_ID_BYTES];

/// A replica's own key, and what it expects of its peers.
#[derive(Clone)]
pub struct Credentials {
    /// This replica.
    pub replica: ReplicaId,
    /// Its Ed25519 seed.
    pub signing_seed: [u8; 32],
    /// The only key that is accepted from each replica.
    pub public_keys: [PublicKey; REPLICA_COUNT],
    /// Names the protocol version and the cluster. Peers with another value cannot connect.
    pub protocol: String,
}

/// The [`Credentials`] for one peer.
pub(crate) struct PeerKeys {
    pub client: ClientConfig,
    pub server: ServerConfig,
    pub dial_key: [u8; 32],
}

impl PeerKeys {
    pub fn new(credentials: &Credentials, peer: ReplicaId) -> Result<Self> {
        let (seed, protocol) = (credentials.signing_seed, &credentials.protocol);
        let peer_key = credentials.public_keys[peer.index()];
        let (client, server) = tls::create_tls_configs(seed, peer_key, protocol)?;
        // X25519 between the two Ed25519 keys, whose scalar is the first half of SHA-512(seed).
        let point = (CompressedEdwardsY(peer_key.0).decompress())
            .with_context(|| format!("the public_key of replica_index={peer} is invalid"))?;
        let digest = ring::digest::digest(&ring::digest::SHA512, &seed);
        let secret = (point.to_montgomery()).mul_clamped(digest.as_ref()[..32].try_into()?);
        let key_material = [secret.as_bytes(), protocol.as_bytes()].concat();
        Ok(Self {
            client: ClientConfig::new(Arc::new(QuicClientConfig::try_from(client)?)),
            server: ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server)?)),
            dial_key: blake3::derive_key("vumara peer dial ID", &key_material),
        })
    }

    pub fn create_dial_id(&self, dialer: ReplicaId) -> ConnectionId {
        let mut id: DialId = rand::random();
        id[0] = dialer.index() as u8;
        let mac = blake3::keyed_hash(&self.dial_key, &id[..PREFIX_BYTES]);
        id[PREFIX_BYTES..].copy_from_slice(&mac.as_bytes()[..DIAL_ID_BYTES - PREFIX_BYTES]);
        ConnectionId::new(&id)
    }

    pub fn verify_dial_id(&self, id: &DialId) -> bool {
        let mac = blake3::keyed_hash(&self.dial_key, &id[..PREFIX_BYTES]);
        let mut claimed = *mac.as_bytes();
        claimed[..DIAL_ID_BYTES - PREFIX_BYTES].copy_from_slice(&id[PREFIX_BYTES..]);
        // This comparison takes constant time.
        mac == claimed
    }
}

/// Returns the claimed dialer and the [`DialId`] of a datagram with a long header (RFC 8999).
pub(crate) fn parse_dial_id(datagram: &[u8]) -> Option<(ReplicaId, DialId)> {
    let [0x80..=0xff, _, _, _, _, id_bytes, rest @ ..] = datagram else {
        return None;
    };
    let id: &DialId = rest
        .first_chunk()
        .filter(|_| usize::from(*id_bytes) == DIAL_ID_BYTES && datagram.len() >= MIN_DIAL_BYTES)?;
    Some((ReplicaId::new(id[0].into())?, *id))
}
