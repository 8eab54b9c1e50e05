//! Follows the signed chain of configurations that replicas announce.

use std::sync::Arc;

use vumara_authority::Encoding;
use vumara_change::{Link, SignedLink};
use vumara_protocol::Cluster;
use vumara_protocol::frame::LinkFrame;

use super::Client;
use crate::voter::SignatureChecker;
use crate::{ConnectionError, ConnectionId, Event, Micros};

impl Client {
    /// Returns the keys and roster of the newest configuration that the client has verified.
    pub fn get_cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    /// Returns the newest link that the client has received. Its `layout_digest` tells a train
    /// whether it needs another layout.
    pub fn get_link(&self) -> Option<&Link> {
        self.link.as_ref()
    }

    pub(crate) fn find_permission_lifetime_ms(&self, number: u32) -> Option<u64> {
        let later_link_count = self.cluster.configuration_number.checked_sub(number)?;
        (self.link_lifetimes_ms.iter().copied()).nth_back(later_link_count as usize)
    }

    /// Adopts the next link, and asks for those that precede a later one.
    pub(super) fn handle_link(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        frame: &LinkFrame<'_>,
    ) -> Result<(), ConnectionError> {
        let next_number = self.cluster.configuration_number + 1;
        if frame.number > next_number {
            let links = &mut self.outbox.links;
            links.record_announcement(connection, frame.number);
            links.request_links(now, connection, next_number);
        } else if frame.number == next_number {
            let signed_link =
                SignedLink::decode(frame.encoding).or(Err(ConnectionError::UnexpectedFrame))?;
            let (link, cluster) =
                (signed_link.verify(&self.cluster)).or(Err(ConnectionError::InvalidSignature))?;
            self.cluster = Arc::new(cluster);
            self.checker = SignatureChecker::new(self.cluster.clone());
            self.set_parameters(&link.amendment.parameters);
            if let Some((replica, _)) = link.amendment.get_new_key() {
                self.outbox.links.require_key_proof(replica);
                self.discard_votes_of_lost_connections();
            }
            let mut moved = None;
            if let Some(replica) = &link.amendment.replica
                && let Some(addresses) = replica.addresses
            {
                self.moved_addresses[replica.index.index()] = Some(addresses.device);
                moved = Some(replica.index);
            }
            (self.outbox.links).close_moved_connections(now, next_number, moved);
            (self.link_lifetimes_ms).push(link.amendment.parameters.permission_lifetime_ms);
            self.link = Some(link);
            (self.outbox.events).push_back(Event::Reconfigured(signed_link.into()));
        }
        Ok(())
    }
}
