//! Follows the signed chain of configurations that replicas announce.

use std::sync::Arc;

use vumara_authority::Encoding;
use vumara_change::{ChainError, Link, SignedLink};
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
    /// whether it needs another layout. In a recovered epoch it is `None` until the client has the
    /// inherited links.
    pub fn get_link(&self) -> Option<&Link> {
        let inheritance = self.cluster.inheritance.as_ref();
        let inherited_count = inheritance.map_or(0, |it| it.link_digests.len());
        (self.link.as_ref()).filter(|link| link.amendment.number as usize >= inherited_count)
    }

    /// Returns the link to configuration `number`, if the client has adopted it.
    pub(crate) fn get_signed_link(&self, number: u32) -> Option<&SignedLink> {
        let later_link_count = self.cluster.configuration_number.checked_sub(number)?;
        (self.signed_links.iter()).nth_back(later_link_count as usize)
    }

    pub(crate) fn find_permission_lifetime_ms(&self, number: u32) -> Option<u64> {
        let link = self.get_signed_link(number)?.decode_link().ok()?;
        Some(link.amendment.parameters.permission_lifetime_ms)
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
            let connections = &mut self.outbox.connections;
            connections.record_announcement(connection, frame.number);
            connections.request_links(now, connection, next_number);
        } else if frame.number == next_number {
            let signed_link =
                SignedLink::decode(frame.encoding).or(Err(ConnectionError::UnexpectedFrame))?;
            (self.adopt_link(now, signed_link)).or(Err(ConnectionError::InvalidSignature))?;
        }
        Ok(())
    }

    /// Verifies and adopts the next link.
    pub(crate) fn adopt_link(
        &mut self,
        now: Micros,
        signed_link: SignedLink,
    ) -> Result<(), ChainError> {
        let (link, cluster) = signed_link.verify(&self.cluster)?;
        self.cluster = Arc::new(cluster);
        self.checker = SignatureChecker::new(self.cluster.clone());
        self.set_parameters(&link.amendment.parameters);
        if let Some((replica, _)) = link.amendment.get_new_key() {
            self.forget_keys(now, replica);
        }
        let mut moved = None;
        if let Some(replica) = &link.amendment.replica
            && let Some(addresses) = replica.addresses
        {
            self.moved_addresses[replica.index.index()] = Some(addresses.device);
            moved = Some(replica.index);
        }
        (self.outbox.connections).close_moved_connections(now, link.amendment.number, moved);
        if self
            .outbox
            .layout
            .has_digest(&link.amendment.layout_digest.0)
        {
            // A recovery may have lost the change to this layout, which has now been repeated.
            for device in self.trains.iter_mut().chain(&mut self.dispatchers) {
                device.session.retry_refused_layout(now, &mut self.outbox);
            }
        }
        self.signed_links.push(signed_link.clone());
        self.link = Some(link);
        (self.outbox.events).push_back(Event::Reconfigured(signed_link.into()));
        Ok(())
    }
}
