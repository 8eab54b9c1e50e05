//! How a dialer proves that the address of its dial is its own. The listener sends a secret function
//! of that address there, and the dialer returns a MAC of it under the pair's key.

use std::net::SocketAddr;

use blake3::Hash;
use vumara_protocol::ReplicaId;

/// No QUIC packet of a handshake starts with a zero byte.
const CHALLENGE_PREFIX: &[u8] = b"\0challenge";
const PROOF_PREFIX: &[u8] = b"\0proof";

/// Known only to one listener's process.
pub(crate) struct ChallengeSecret([u8; 32]);

impl ChallengeSecret {
    pub fn generate() -> Self {
        Self(rand::random())
    }

    pub fn create_challenge(&self, source: SocketAddr) -> Vec<u8> {
        let cookie = blake3::keyed_hash(&self.0, source.to_string().as_bytes());
        [CHALLENGE_PREFIX, cookie.as_bytes()].concat()
    }

    /// The comparison takes constant time.
    pub fn verify_proof(&self, source: SocketAddr, dial_key: &[u8; 32], mac: &Hash) -> bool {
        blake3::keyed_hash(dial_key, &self.create_challenge(source)) == *mac
    }
}

/// Returns the proof that answers `datagram`, if that is a challenge.
pub(crate) fn create_proof(
    datagram: &[u8],
    dialer: ReplicaId,
    dial_key: &[u8; 32],
) -> Option<Vec<u8>> {
    (datagram.strip_prefix(CHALLENGE_PREFIX)).filter(|cookie| cookie.len() == blake3::OUT_LEN)?;
    let mac = blake3::keyed_hash(dial_key, datagram);
    Some([PROOF_PREFIX, &[dialer.index() as u8], mac.as_bytes()].concat())
}

/// Returns the claimed dialer and the MAC of a proof.
pub(crate) fn parse_proof(datagram: &[u8]) -> Option<(ReplicaId, Hash)> {
    let (&index, mac) = datagram.strip_prefix(PROOF_PREFIX)?.split_first()?;
    Some((ReplicaId::new(index.into())?, Hash::from_slice(mac).ok()?))
}
