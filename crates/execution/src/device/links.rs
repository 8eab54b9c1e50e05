//! Serves the chain of configurations to devices.

use super::DeviceEndpoint;
use vumara_authority::Encoding;
use vumara_change::Chain;
use vumara_protocol::DeviceSecrets;
use vumara_protocol::frame::LinkFrame;

/// The most requested links in one response.
const MAX_RESPONSE_LINK_COUNT: usize = 8;

/// The frames of the published links, from number 1.
#[derive(Default)]
pub(super) struct LinkFrames(Vec<Vec<u8>>);

impl LinkFrames {
    pub(super) fn count_links(&self) -> u32 {
        self.0.len() as u32
    }

    /// Appends the newest link, from which a device sees how many it lacks.
    pub(super) fn write_newest(&self, output: &mut Vec<u8>) {
        output.extend(self.0.last().into_iter().flatten());
    }

    /// Appends some links from `first_number` on. The last one is the newest.
    pub(super) fn write_response(&self, first_number: u32, output: &mut Vec<u8>) {
        let frames = self.0.get((first_number as usize).wrapping_sub(1)..);
        if let Some((newest, earlier)) = frames.and_then(<[_]>::split_last) {
            let earlier = earlier.iter().take(MAX_RESPONSE_LINK_COUNT);
            output.extend(earlier.chain([newest]).flatten());
        }
    }
}

impl DeviceEndpoint {
    /// Accepts the devices of `chain`, and sends its newest link on every connection if that is new.
    pub(super) fn follow_chain(&mut self, chain: &Chain) {
        self.verifier.roster = chain.current().roster;
        let master_secret = self.verifier.secrets.master_secret;
        self.verifier.secrets = DeviceSecrets::new(master_secret, &chain.list_key_epochs());
        let frames = &mut self.link_frames.0;
        let known_count = frames.len();
        while let Some(signed_link) = chain.get_signed_link(frames.len() as u32 + 1) {
            let (number, encoding) = (frames.len() as u32 + 1, &signed_link.encode());
            let mut frame = Vec::new();
            LinkFrame { number, encoding }.write_frame(&mut frame);
            frames.push(frame);
        }
        if frames.len() == known_count {
            return;
        }
        let connections = self.connections.slots.iter().flatten();
        for id in connections
            .map(|connection| connection.id)
            .collect::<Vec<_>>()
        {
            if let Some(connection) = self.connections.mark_writable(id) {
                connection.seals.update_key(&self.verifier.secrets);
                // An answer is requested again if it is dropped, but a link is not.
                self.link_frames.write_newest(&mut connection.output);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use vumara_change::{Amendment, Link, SignedLink};
    use vumara_protocol::frame::NonceFrame;
    use vumara_protocol::*;

    use super::*;

    #[test]
    fn seal_of_an_added_device_follows_the_inherited_links() {
        let roster = DeviceRoster {
            sensor_count: 1,
            ..DeviceRoster::EMPTY
        };
        let (id, added_train) = (ClusterId([1; 16]), DeviceId(2));
        let amendment = Amendment {
            cluster_id: id,
            number: 1,
            layout_digest: Digest::default(),
            device_counts: [1, 1, 0],
            parameters: Default::default(),
            replica: None,
        };
        let link = Link {
            amendment,
            epoch: 0,
            height: 1,
            first_tick: 1,
        };
        let signed = SignedLink::create_unsigned(link, 0, 1);
        let get_key = |index: usize| SigningKey::from_seed([index as u8; 32]);
        let public_keys = std::array::from_fn(|index| get_key(index).public_key());
        let cluster = Arc::new(Cluster {
            id,
            epoch: 1,
            inheritance: Some(Inheritance {
                first_epoch: 1,
                link_digests: vec![signed.compute_digest()],
                retired_keys: Vec::new(),
                ancestors: Vec::new(),
            }),
            recovery_keys: None,
            configuration_number: 0,
            roster,
            genesis: SnapshotImage::new(BatchId::default(), vec![0]).checkpoint,
            verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
        });
        let mut chain = Chain::new(cluster.clone());
        chain.publish_link(signed).unwrap();
        let (replica, signer) = (ReplicaId::FIRST, Arc::new(get_key(0)));
        let secret = MasterSecret(MacKey([2; 16]));
        let mut endpoint = DeviceEndpoint::new(
            Identity {
                cluster,
                replica,
                signer,
            },
            secret,
            0,
        );

        let connection = endpoint.open_connection(1, Challenge([3; 8])).unwrap();
        let nonce = NonceFrame {
            device: added_train,
            generation: 0,
            needs_key_proof: false,
            nonce: Default::default(),
        };
        let (mut frame, mut received) = (Vec::new(), Default::default());
        nonce.write_frame(&mut frame);
        endpoint
            .handle_bytes(connection, 0, &frame, &mut received)
            .unwrap();
        let is_key_valid = |endpoint: &DeviceEndpoint| {
            let sealer = endpoint
                .connections
                .get(connection)
                .unwrap()
                .seals
                .get_sealer();
            sealer.unwrap().key == secret.derive_key(added_train, 0)
        };
        assert!(!is_key_valid(&endpoint));
        endpoint.follow_chain(&chain);
        assert!(is_key_valid(&endpoint));
    }
}
