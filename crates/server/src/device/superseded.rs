//! Finds the connections whose devices have connected again, on whichever thread. After a network
//! fault the replica's ends of the old ones stay open, and would fill the connection limit.

use std::collections::{BTreeMap, BTreeSet};

use vumara_execution::ConnectionId;
use vumara_protocol::DeviceId;

/// A device and its key generation.
type Sender = (DeviceId, u16);

/// The open connections that have carried a valid input.
#[derive(Default)]
pub(crate) struct ConnectionIndex {
    senders: BTreeMap<ConnectionId, Vec<Sender>>,
    connections: BTreeSet<(Sender, ConnectionId)>,
    /// The connections of which some sender has had a newer one.
    candidates: BTreeSet<ConnectionId>,
}

impl ConnectionIndex {
    /// Records the first `senders` of connection `id`, which include those recorded before.
    pub fn set_senders(&mut self, id: ConnectionId, senders: &[Sender]) {
        self.senders.insert(id, senders.to_vec());
        for &sender in senders {
            self.connections.insert((sender, id));
            let older = self.connections.range(..(sender, id)).next_back();
            (self.candidates).extend(older.filter(|it| it.0 == sender).map(|it| it.1));
            if self.has_newer_connection(sender, id) {
                self.candidates.insert(id);
            }
        }
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        for sender in self.senders.remove(&id).unwrap_or_default() {
            self.connections.remove(&(sender, id));
        }
        self.candidates.remove(&id);
    }

    /// Returns the connections of which every sender has a newer one. So a device cannot displace
    /// its gateway's.
    pub fn list_superseded(&self) -> Vec<ConnectionId> {
        let is_superseded = |id: &ConnectionId| {
            (self.senders[id].iter()).all(|&sender| self.has_newer_connection(sender, *id))
        };
        self.candidates
            .iter()
            .copied()
            .filter(is_superseded)
            .collect()
    }

    fn has_newer_connection(&self, sender: Sender, id: ConnectionId) -> bool {
        let newer = self.connections.range((sender, id)..).nth(1);
        newer.is_some_and(|it| it.0 == sender)
    }
}
