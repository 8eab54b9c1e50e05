//! Looks for a later manifest at the replicas' former addresses, until an adopted epoch answers.
//!
//! A liar can serve the manifest of an epoch that has ended too, and whose addresses are all gone.

use std::net::SocketAddr;

use vumara_protocol::{REPLICA_COUNT, ReplicaId};

use super::Client;
use crate::Micros;
use crate::timing::ADDRESS_SEARCH_INTERVAL_US;

/// By replica index. `None` is the transport's own address.
type MovedAddresses = [Option<SocketAddr>; REPLICA_COUNT];

pub(super) struct AddressSearch {
    /// Those of the last epoch that has answered, or of the client's start.
    former_addresses: MovedAddresses,
    /// The only replica that is dialled at its former address, so that retired machines hold at most one.
    searched_replica: Option<ReplicaId>,
    next_index: usize,
    pub(super) due_us: Micros,
}

impl Client {
    /// Returns the address at which `replica` is dialled, unless it is the transport's own.
    pub(super) fn find_dial_address(&self, replica: ReplicaId) -> Option<SocketAddr> {
        let search =
            (self.address_search.as_ref()).filter(|it| it.searched_replica == Some(replica));
        search.map_or(&self.moved_addresses, |it| &it.former_addresses)[replica.index()]
    }

    /// Call it after a manifest has replaced `previous_addresses`, and before the heights are discarded.
    pub(super) fn begin_address_search(&mut self, now: Micros, previous_addresses: MovedAddresses) {
        let has_answer = self.outbox.heights.get_newest_height() > 0;
        let former_addresses = (self.address_search.take().filter(|_| !has_answer))
            .map_or(previous_addresses, |it| it.former_addresses);
        self.address_search = (former_addresses != self.moved_addresses).then_some(AddressSearch {
            former_addresses,
            searched_replica: None,
            next_index: 0,
            due_us: now + ADDRESS_SEARCH_INTERVAL_US,
        });
    }

    /// Passes the search on to the next moved replica without a connection, or ends it after an answer.
    pub(super) fn advance_address_search(&mut self, now: Micros) {
        let has_answer = self.outbox.heights.get_newest_height() > 0;
        let Some(search) =
            (self.address_search.as_mut()).filter(|it| has_answer || now >= it.due_us)
        else {
            return;
        };
        let connections = &mut self.outbox.connections;
        let released_replica = search.searched_replica.take();
        if let Some(replica) = released_replica {
            connections.redial_replica(now, replica);
        }
        if has_answer {
            self.address_search = None;
            return;
        }
        let index = (search.next_index..search.next_index + REPLICA_COUNT)
            .map(|index| index % REPLICA_COUNT)
            .find(|&index| {
                // Its present address gets an interval, since the first answer may need it.
                ReplicaId::new(index) != released_replica
                    && search.former_addresses[index] != self.moved_addresses[index]
                    && connections.monitor.statuses[index].connected_count == 0
            });
        search.due_us = now + ADDRESS_SEARCH_INTERVAL_US;
        search.searched_replica = index.and_then(ReplicaId::new);
        if let Some(replica) = search.searched_replica {
            search.next_index = replica.index() + 1;
            connections.redial_replica(now, replica);
        }
    }
}
