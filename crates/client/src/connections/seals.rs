//! Decides whether the votes on a connection count.
//!
//! They count while the process that cast them is known to be running: for [`VOTE_LIFETIME_US`] after
//! the client chose a nonce that the process has sealed. So the replicas of a certificate have all
//! run within that time, however long the network has held their frames.

use std::collections::VecDeque;

use vumara_protocol::frame::{KeyName, Nonce, NonceFrame, Seal, compute_key_digest};
use vumara_protocol::{
    Cluster, DeviceId, DeviceKeys, HashDomain, MacKey, ReplicaId, ReplicaMask, Signature,
    SignatureDomain, SignedMessage,
};

use super::Connections;
use crate::timing::{NONCE_INTERVAL_US, VOTE_LIFETIME_US};
use crate::{ConnectionError, ConnectionId, GroupId, Micros};

const NONCE_DOMAIN: HashDomain = HashDomain::new("vumara connection nonce");

#[derive(Default)]
pub(super) struct SealState {
    /// The device whose input was the first on the connection, its generation and its key.
    key: Option<(DeviceId, u16, MacKey)>,
    /// The recent nonces and when each was chosen, in ascending order of time.
    nonces: VecDeque<(Nonce, Micros)>,
    next_nonce_us: Micros,
    /// The seal that precedes the next frame.
    next_seal: Option<Seal>,
    /// When the connection's votes stop counting. `None` if it has none that count.
    expiry_us: Option<Micros>,
    /// The replica has signed the digest of `key` with the newest key that the client knows.
    is_key_proven: bool,
    /// Frames whose seals were valid but old. They count once a seal is recent.
    held_frames: Vec<u8>,
}

/// What the nonces of all connections depend on.
#[derive(Default)]
pub(super) struct NonceSource {
    pub(super) secret: [u8; 32],
    /// The replicas whose key a link has replaced. Their master secrets may have been replaced too.
    pub(super) rekeyed: ReplicaMask,
}

impl SealState {
    /// Names the key of the seals, unless the replica has proven that it still derives it.
    pub(super) fn get_unproven_name(&self) -> Option<KeyName> {
        let (device, generation, _) = self.key.filter(|_| !self.is_key_proven)?;
        Some((device, generation))
    }

    /// Returns the frame with a new nonce, if one is due before an input of the device with `keys`.
    #[inline]
    pub(super) fn poll_nonce(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        keys: &DeviceKeys,
        source: &NonceSource,
    ) -> Option<NonceFrame> {
        if now < self.next_nonce_us {
            return None;
        }
        (self.key).get_or_insert((keys.device, keys.generation, keys.keys[replica.index()]));
        self.renew_nonce(now, replica, source)
    }

    pub(super) fn renew_nonce(
        &mut self,
        now: Micros,
        replica: ReplicaId,
        source: &NonceSource,
    ) -> Option<NonceFrame> {
        let (device, generation, _) = self.key.filter(|_| now >= self.next_nonce_us)?;
        let digest = NONCE_DOMAIN.hash_bytes(&[&source.secret[..], &now.to_le_bytes()].concat());
        let nonce = *digest.0.first_chunk()?;
        self.nonces
            .retain(|(_, chosen_us)| now < chosen_us + VOTE_LIFETIME_US);
        self.nonces.push_back((nonce, now));
        self.next_nonce_us = now + NONCE_INTERVAL_US;
        Some(NonceFrame {
            device,
            generation,
            needs_key_proof: source.rekeyed.contains(replica) && !self.is_key_proven,
            nonce,
        })
    }
}

impl Connections {
    /// Names the key of the connection's seals, once it has one.
    pub(crate) fn find_seal_name(&mut self, connection: ConnectionId) -> Option<KeyName> {
        let (device, generation, _) = self.find_stream(connection)?.seals.key?;
        Some((device, generation))
    }

    /// Records the seal of the next frame.
    pub(crate) fn record_seal(&mut self, connection: ConnectionId, seal: Seal) {
        if let Some(stream) = self.find_stream(connection) {
            stream.seals.next_seal = Some(seal);
        }
    }

    /// Checks the seal of `frame`. Returns `None` unless the frame counts now, and otherwise the
    /// held frames, which count before it. A frame without `has_votes` is never held.
    pub(crate) fn admit_frame(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &[u8],
        has_votes: bool,
        configuration_number: u32,
    ) -> Option<Vec<u8>> {
        let (group_id, replica) = (connection.group, connection.replica);
        let group = &mut self.groups[group_id.0 as usize];
        let stream = (group.channels[replica.index()].stream.as_mut())
            .filter(|stream| stream.attempt == connection.attempt)?;
        let state = &mut stream.seals;
        let (seal, (_, _, key)) = (state.next_seal.take()?, state.key?);
        if !seal.verify_frame(key, stream.challenge?, frame) {
            return None;
        }
        let chosen_us =
            (state.nonces.iter().rfind(|entry| entry.0 == seal.nonce)).map(|entry| entry.1);
        if seal.configuration_number > configuration_number {
            self.request_links(now, connection, configuration_number + 1);
            return None;
        }
        if self.nonce_source.rekeyed.contains(replica) && !state.is_key_proven {
            return None;
        }
        let expiry_us = chosen_us.map(|chosen_us| chosen_us + VOTE_LIFETIME_US);
        state.expiry_us = state
            .expiry_us
            .max(expiry_us.filter(|&end_us| now < end_us));
        if state.expiry_us.is_some() {
            return Some(std::mem::take(&mut state.held_frames));
        }
        // A resend could be as slow as the input was, but a receipt request is short.
        let is_first = state.held_frames.is_empty();
        if has_votes && state.held_frames.len() < group.output_limit_bytes {
            state.held_frames.extend_from_slice(frame);
        }
        if !state.held_frames.is_empty() && (is_first || now >= state.next_nonce_us) {
            self.write_receipt_request(now, (group_id, replica));
        }
        None
    }

    /// Lists the connections of `group` whose votes have expired in `lost_connections`.
    pub(super) fn expire_votes(&mut self, now: Micros, group: GroupId) {
        let channels = &mut self.groups[group.0 as usize].channels;
        for (channel, replica) in channels.iter_mut().zip(ReplicaId::all()) {
            if let Some(stream) = &mut channel.stream
                && (stream.seals.expiry_us.take_if(|end_us| now >= *end_us)).is_some()
            {
                self.lost_connections.push((group, replica));
            }
        }
    }

    /// Checks the replica's statement that the key of the connection's seals is still its own.
    pub(crate) fn verify_key_proof(
        &mut self,
        connection: ConnectionId,
        cluster: &Cluster,
        signature: &Signature,
    ) -> Result<(), ConnectionError> {
        let Some(state) = self.find_stream(connection).map(|stream| &mut stream.seals) else {
            return Ok(());
        };
        if let Some((_, _, key)) = state.key.filter(|_| !state.is_key_proven) {
            let digest = compute_key_digest(&key);
            let item = SignedMessage {
                signer: connection.replica,
                message: &cluster.encode_message(SignatureDomain::DeviceKey, &digest),
                signature,
            };
            if !cluster.verifier.verify_signatures(&[item]) {
                return Err(ConnectionError::InvalidSignature);
            }
            state.is_key_proven = true;
        }
        Ok(())
    }

    /// Replaces the key of the connection's seals, if `name` names it.
    pub(crate) fn update_seal_key(&mut self, connection: ConnectionId, name: KeyName, key: MacKey) {
        if let Some(stream) = self.find_stream(connection)
            && stream.seals.get_unproven_name() == Some(name)
        {
            stream.seals.key = Some((name.0, name.1, key));
        }
    }

    /// Discards the votes of `replica`, and counts no more until its new key has given a key proof.
    pub(crate) fn require_key_proof(&mut self, replica: ReplicaId) {
        self.nonce_source.rekeyed.insert(replica);
        self.key_requests.forget_secret(replica);
        for (group, index) in self.groups.iter_mut().zip(0..) {
            if let Some(stream) = &mut group.channels[replica.index()].stream {
                stream.seals = SealState {
                    key: stream.seals.key,
                    ..SealState::default()
                };
                self.lost_connections.push((GroupId(index), replica));
            }
        }
    }
}
