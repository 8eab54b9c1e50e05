//! Installs the keys that a replica supplies for its master secret.

use vumara_protocol::frame::KeyResponseFrame;
use vumara_protocol::{DeviceId, ReplicaId, ReplicaMask};

use super::Client;
use crate::resends::Priority;
use crate::{ConnectionError, ConnectionId, DeviceHandle, GroupId, Micros};

impl Client {
    /// Stops using the keys for `replica`, whose public key a link has replaced.
    pub(super) fn forget_keys(&mut self, now: Micros, replica: ReplicaId) {
        self.outbox.connections.require_key_proof(replica);
        self.discard_votes_of_lost_connections();
        for group in (0..self.group_members.len() as u32).map(GroupId) {
            for &device in &self.group_members[group.0 as usize] {
                with_session!(self, device, keys.confirmed.remove(replica));
            }
            if let Some(connection) = self.outbox.connections.get_connection(group, replica) {
                self.resend_on_connection(now, connection, &Priority::ALL);
            }
        }
    }

    pub(super) fn handle_key_response(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &KeyResponseFrame<'_>,
    ) -> Result<(), ConnectionError> {
        if !(self.outbox.connections).verify_secret_id(connection, &self.cluster, &frame.secret)? {
            return Ok(());
        }
        let (replica, secret_id) = (connection.replica, &frame.secret.id);
        for (name @ (id, generation), entry) in frame.iter_entries() {
            let device = (self.find_device(id)).ok_or(ConnectionError::UnexpectedFrame)?;
            if self.get_key_generation(device) != generation
                || with_session!(self, device, keys.confirmed.contains(replica))
            {
                continue;
            }
            let is_supplied =
                with_session!(self, device, keys.confirm_key(replica, secret_id, &entry));
            let status = &mut self.outbox.connections.monitor.statuses[replica.index()];
            if is_supplied {
                status.device_without_key.take_if(|it| *it == id);
                let key = with_session!(self, device, keys.keys[replica.index()]);
                self.outbox
                    .connections
                    .update_seal_key(connection, name, key);
                for priority in Priority::ALL {
                    let replicas = ReplicaMask::of(replica);
                    with_session!(
                        self,
                        device,
                        resend_input(now, replicas, priority, &mut self.outbox)
                    );
                }
            } else {
                status.device_without_key = Some(id);
            }
        }
        Ok(())
    }

    pub(super) fn find_device(&self, id: DeviceId) -> Option<DeviceHandle> {
        self.handles.find_handle(id)
    }
}
