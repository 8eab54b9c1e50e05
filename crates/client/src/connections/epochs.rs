//! The connections around a recovery: those that announce a later epoch, and the end of all others.

use std::sync::atomic::Ordering;

use vumara_protocol::{Cluster, ReplicaId, ReplicaMask};

use super::keys::KeyRequests;
use super::{ChannelId, Connections, create_id};
use crate::timing::EPOCH_CHECK_INTERVAL_US;
use crate::{ConnectionError, ConnectionId, GroupId, Micros};

impl Connections {
    #[inline]
    pub(crate) fn is_epoch_stored(&self) -> bool {
        self.stored_epoch.load(Ordering::Acquire) == self.epoch
    }

    pub(crate) fn record_announced_epoch(&mut self, connection: ConnectionId, epoch: u32) {
        if let Some(stream) = self.find_stream(connection) {
            stream.announced_epoch = Some(epoch);
        }
    }

    /// Keeps `connection`, whose Hello has the client's `epoch` and causes `error`, only to fetch links.
    pub(crate) fn record_other_replica(
        &mut self,
        connection: ConnectionId,
        epoch: u32,
        error: ConnectionError,
    ) {
        if let Some(stream) = self.find_stream(connection) {
            (stream.announced_epoch, stream.hello_error) = (Some(epoch), Some(error.clone()));
            self.monitor
                .record_failure(connection.replica, false, error);
        }
    }

    /// Returns the epoch of `connection`, if it is open only to fetch manifests or links.
    pub(crate) fn find_announced_epoch(&mut self, connection: ConnectionId) -> Option<u32> {
        self.find_stream(connection)?.announced_epoch
    }

    /// Replaces every connection, except those that have announced an epoch after that of `cluster`.
    pub(crate) fn begin_epoch(&mut self, now: Micros, cluster: &Cluster) {
        self.epoch = cluster.epoch;
        self.nonce_source.rekeyed = ReplicaMask::default();
        self.key_requests = KeyRequests::new(cluster, ReplicaMask::default());
        for group in (0..self.groups.len() as u32).map(GroupId) {
            for replica in ReplicaId::all() {
                self.redial_channel(now, (group, replica), ConnectionError::EpochEnded);
            }
        }
        for status in &mut self.monitor.statuses {
            status.device_without_key = None;
        }
    }

    /// Replaces the connections and attempts to `replica`, which is now dialled at another address.
    pub(crate) fn redial_replica(&mut self, now: Micros, replica: ReplicaId) {
        for group in (0..self.groups.len() as u32).map(GroupId) {
            self.redial_channel(now, (group, replica), ConnectionError::Moved);
        }
    }

    /// Keeps a connection that has announced a later epoch.
    fn redial_channel(&mut self, now: Micros, id: ChannelId, error: ConnectionError) {
        let epoch = self.epoch;
        let channel = self.get_channel(id);
        match &channel.stream {
            Some(stream) if stream.announced_epoch > Some(epoch) => return,
            Some(stream) => {
                let connection = create_id(id, stream.attempt);
                self.replace_connection(now, connection, error);
            }
            None if channel.due_us.is_none() && channel.attempts.is_empty() => return,
            None => {}
        }
        self.stop_dialing(id);
        self.schedule_attempt(id, Some(now));
    }

    /// From now on, reads one replica's Hello per [`EPOCH_CHECK_INTERVAL_US`] while all groups are
    /// suspended. A train that has left an area must learn if a recovery has lost its release.
    pub(crate) fn start_epoch_checks(&mut self, now: Micros) {
        (self.next_epoch_check).get_or_insert((now + EPOCH_CHECK_INTERVAL_US, ReplicaId::FIRST));
    }

    pub(super) fn check_epoch(&mut self, now: Micros) {
        let Some((_, replica)) = self.next_epoch_check.filter(|check| check.0 <= now) else {
            return;
        };
        let next_replica = ReplicaId::new(replica.index() + 1).unwrap_or(ReplicaId::FIRST);
        self.next_epoch_check = Some((now + EPOCH_CHECK_INTERVAL_US, next_replica));
        if self.groups.iter().all(|group| group.is_suspended) {
            self.start_attempt(now, (GroupId(0), replica));
        }
    }
}
