//! Obtains the devices' keys from replicas that may have a new master secret.
//!
//! An input whose key is missing causes a request instead of a copy, so its resends repeat the request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use vumara_protocol::frame::{KeyName, KeyRequestFrame, MAX_REQUESTED_KEY_COUNT, SignedSecretId};
use vumara_protocol::{
    Cluster, DeviceKeys, KeyEntry, MacKey, REPLICA_COUNT, ReplicaId, ReplicaMask, SecretId,
    SignatureDomain, SignedMessage,
};

use super::{ChannelId, Connections, request_flush};
use crate::{ConnectionError, ConnectionId};

/// A device's keys, of which those of new master secrets replace the ones from its file.
pub(crate) struct SessionKeys {
    keys: DeviceKeys,
    /// The replicas that have supplied the key under their newest public key.
    pub(crate) confirmed: ReplicaMask,
    /// The file's keys, once one of them is replaced.
    initial_keys: Option<Box<[MacKey; REPLICA_COUNT]>>,
}

impl From<DeviceKeys> for SessionKeys {
    fn from(keys: DeviceKeys) -> Self {
        Self {
            keys,
            confirmed: ReplicaMask::default(),
            initial_keys: None,
        }
    }
}

impl Deref for SessionKeys {
    type Target = DeviceKeys;

    #[inline]
    fn deref(&self) -> &DeviceKeys {
        &self.keys
    }
}

impl SessionKeys {
    /// Returns whether `entry` has supplied the missing key for the verified `secret_id`.
    pub(crate) fn confirm_key(
        &mut self,
        replica: ReplicaId,
        secret_id: &SecretId,
        entry: &KeyEntry,
    ) -> bool {
        let is_supplied = if *secret_id == SecretId::INITIAL {
            let key = self.initial_keys.as_deref().unwrap_or(&self.keys.keys)[replica.index()];
            self.keys.keys[replica.index()] = key;
            // The replica derives another key for a device whose change a recovery has lost. Its
            // tags would end the connections that it shares.
            KeyEntry::new(&key, None).check_value == entry.check_value
        } else {
            (self.initial_keys).get_or_insert_with(|| Box::new(self.keys.keys));
            self.keys.unwrap_key(replica, secret_id, entry)
        };
        if is_supplied {
            self.confirmed.insert(replica);
        }
        is_supplied
    }
}

#[derive(Default)]
pub(super) struct KeyRequests {
    /// The replicas whose public key is not the one from `vumara init`.
    renewed: ReplicaMask,
    /// What each replica has stated under its newest public key.
    secret_ids: [Option<SecretId>; REPLICA_COUNT],
    /// The keys of each channel's next request.
    staged: BTreeMap<ChannelId, BTreeSet<KeyName>>,
}

impl KeyRequests {
    /// `rekeyed` has the replicas whose key a link has replaced. A recovery can replace any.
    pub(super) fn new(cluster: &Cluster, rekeyed: ReplicaMask) -> Self {
        Self {
            renewed: (cluster.inheritance.as_ref()).map_or(rekeyed, |_| ReplicaMask::ALL),
            ..Self::default()
        }
    }

    pub(super) fn forget_secret(&mut self, replica: ReplicaId) {
        self.renewed.insert(replica);
        self.secret_ids[replica.index()] = None;
    }

    /// Stages a request if `keys` lacks the key for the channel `id`, and returns whether it did.
    #[inline]
    pub(super) fn request_missing_key(&mut self, id: ChannelId, keys: &SessionKeys) -> bool {
        let is_missing = self.renewed.contains(id.1) && !keys.confirmed.contains(id.1);
        if is_missing {
            (self.staged.entry(id).or_default()).insert((keys.device, keys.generation));
        }
        is_missing
    }
}

impl Connections {
    pub(super) fn write_key_requests(&mut self) {
        while let Some((id, mut names)) = self.key_requests.staged.pop_first() {
            let Some(stream) = &mut self.groups[id.0.0 as usize].channels[id.1.index()].stream
            else {
                continue;
            };
            // Every answer needs the key of the seals, whose device may be idle.
            let seal_name = stream.seals.get_unproven_name();
            names.retain(|&name| Some(name) != seal_name);
            let names = Vec::from_iter(seal_name.into_iter().chain(names));
            request_flush(&mut self.actions, stream, id);
            for chunk in names.chunks(MAX_REQUESTED_KEY_COUNT) {
                KeyRequestFrame::write_frame(&mut stream.output, chunk);
                stream.key_request_count += 1;
            }
        }
    }

    /// Counts a response, and returns whether its replica's newest public key has signed `secret`.
    /// A correct replica fails that while the client lacks its link.
    pub(crate) fn verify_secret_id(
        &mut self,
        connection: ConnectionId,
        cluster: &Cluster,
        secret: &SignedSecretId,
    ) -> Result<bool, ConnectionError> {
        let Some(stream) = self.find_stream(connection) else {
            return Ok(false);
        };
        stream.key_request_count =
            (stream.key_request_count.checked_sub(1)).ok_or(ConnectionError::UnexpectedFrame)?;
        let known_id = &mut self.key_requests.secret_ids[connection.replica.index()];
        let is_valid = *known_id == Some(secret.id)
            || cluster.verifier.verify_signatures(&[SignedMessage {
                signer: connection.replica,
                message: &cluster.encode_message(SignatureDomain::SecretId, &secret.id),
                signature: &secret.signature,
            }]);
        if is_valid {
            *known_id = Some(secret.id);
        }
        Ok(is_valid)
    }
}
