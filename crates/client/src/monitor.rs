//! What a client observes of each replica. Nothing here affects a vote.

use std::collections::VecDeque;

use vumara_protocol::{DeviceId, REPLICA_COUNT, ReplicaId, ReplicaMask};

use crate::{ConnectionError, Event, Micros};

/// An answer is current if its batch is at most this much older than the newest certified one.
const CURRENT_WITHIN_MS: u64 = 100;

/// The height and the time label in an answer.
pub(crate) type AnsweredBatch = (u64, u64);

/// One client's view of one replica.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplicaStatus {
    /// The groups that have an established connection to it.
    pub connected_count: u64,
    /// The connections and connection attempts that failed.
    pub failure_count: u64,
    /// Why the last of those failed.
    pub last_error: Option<ConnectionError>,
    /// Its answers that differed from the certified answer to the same input.
    pub outvoted_count: u64,
    /// The last device for which it had no key that the key file decrypts, until it supplies one.
    pub device_without_key: Option<DeviceId>,
}

#[derive(Default)]
pub(crate) struct Monitor {
    pub(crate) statuses: [ReplicaStatus; REPLICA_COUNT],
    /// The replicas with a failure and no connection since.
    failed: ReplicaMask,
    /// The replicas that have reconnected, and sent no current answer since.
    catching_up: ReplicaMask,
    connected_us: [Micros; REPLICA_COUNT],
    newest_batch: AnsweredBatch,
}

impl Monitor {
    pub(crate) fn record_connection(&mut self, now: Micros, replica: ReplicaId) {
        self.statuses[replica.index()].connected_count += 1;
        if self.failed.contains(replica) {
            self.failed.remove(replica);
            self.catching_up.insert(replica);
            self.connected_us[replica.index()] = now;
        }
    }

    pub(crate) fn record_failure(
        &mut self,
        replica: ReplicaId,
        was_connected: bool,
        error: ConnectionError,
    ) {
        let status = &mut self.statuses[replica.index()];
        status.connected_count -= u64::from(was_connected);
        status.failure_count += 1;
        status.last_error = Some(error);
        self.failed.insert(replica);
    }

    /// Records which replicas agreed and disagreed with a certified answer from `batch`.
    #[inline]
    pub(crate) fn record_votes(
        &mut self,
        matching: ReplicaMask,
        outvoted: ReplicaMask,
        batch: AnsweredBatch,
        events: &mut VecDeque<Event>,
    ) {
        self.newest_batch = self.newest_batch.max(batch);
        if !outvoted.is_empty() {
            for replica in outvoted.iter() {
                self.statuses[replica.index()].outvoted_count += 1;
            }
        }
        let caught_up = matching.intersection(self.catching_up);
        if !caught_up.is_empty() && self.newest_batch.1.abs_diff(batch.1) <= CURRENT_WITHIN_MS {
            for replica in caught_up.iter() {
                self.catching_up.remove(replica);
                let connected_us = self.connected_us[replica.index()];
                events.push_back(Event::ReplicaCurrent {
                    replica,
                    connected_us,
                });
            }
        }
    }

    /// Records an answer of `replica` that arrived after the certificate was complete.
    #[inline]
    pub(crate) fn record_late_vote(
        &mut self,
        replica: ReplicaId,
        is_matching: bool,
        batch: AnsweredBatch,
        events: &mut VecDeque<Event>,
    ) {
        let (voter, empty) = (ReplicaMask::of(replica), ReplicaMask::default());
        let (matching, outvoted) = if is_matching {
            (voter, empty)
        } else {
            (empty, voter)
        };
        self.record_votes(matching, outvoted, batch, events);
    }
}
