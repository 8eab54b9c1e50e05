//! Turns the executor's answers into frames, which are grouped where a connection allows it.

use super::{Connection, DeviceEndpoint};
use crate::handoff::{OutgoingAcknowledgement, OutgoingAnswers};
use crate::{ConnectionId, Outbox};
use arrayvec::ArrayVec;
use vumara_consensus::Micros;
use vumara_protocol::frame::{
    Acknowledgement, ExecutedReport, Grouping, MAX_GROUP_LENGTH, write_acknowledgement_group_frame,
    write_answer_group_frames,
};
use vumara_protocol::{InputHeader, InputKind, MacTag, Outcome, TAG_BATCH_LENGTH};

/// The shortest time between two acknowledgement groups of a busy connection. At 500 batches a
/// second it halves the packets, and adds 1 ms to the mean wait of a report.
pub const ACKNOWLEDGEMENT_INTERVAL_US: Micros = 4_000;
/// A connection is busy after a group of at least this length.
const BUSY_GROUP_LENGTH: usize = 4;

impl DeviceEndpoint {
    /// Drains `outbox` into the connections' output buffers, and holds nothing back.
    pub fn write_answers(&mut self, outbox: &mut Outbox) {
        self.write_paced_answers(Micros::MAX, outbox);
    }

    /// Drains `outbox`, and holds back the acknowledgements of busy connections. Returns the time
    /// by which it must be called again.
    pub fn write_paced_answers(&mut self, now: Micros, outbox: &mut Outbox) -> Option<Micros> {
        for group in &mut outbox.answers {
            self.write_signed_answers(group);
        }
        (outbox.acknowledgements).retain(|outgoing| !self.hold_acknowledgement(outgoing));
        for chunk in outbox.acknowledgements.chunks(TAG_BATCH_LENGTH) {
            let items: ArrayVec<_, TAG_BATCH_LENGTH> = (chunk.iter())
                .map(|outgoing| (outgoing.arrival.header, outgoing.to_acknowledgement()))
                .collect();
            let tags = self.compute_tags(&items);
            for ((outgoing, (_, acknowledgement)), tag) in chunk.iter().zip(&items).zip(tags) {
                if let Some(output) = self.reserve_answers(outgoing.arrival.connection, 1) {
                    acknowledgement.write_tagged_frame(output, tag);
                }
            }
        }
        outbox.clear();
        let mut holding = std::mem::take(&mut self.holding_connections);
        let mut deadline = None;
        holding.retain(|&id| {
            let due_us = self.write_held_reports(now, id);
            deadline = due_us.into_iter().chain(deadline).min();
            due_us.is_some()
        });
        self.holding_connections = holding;
        deadline
    }

    fn write_signed_answers(&mut self, group: &mut OutgoingAnswers) {
        let (signed, replica) = (&*group.signed_tree, self.replica);
        group.deliveries.sort_unstable();
        group.deliveries.dedup();
        let mut leaf_indexes = Vec::new();
        for deliveries in group.deliveries.chunk_by(|left, right| left.0 == right.0) {
            let id = deliveries[0].0;
            let is_grouped = (self.connections.get(id))
                .is_some_and(|connection| connection.grouping.includes(Grouping::ANSWERS));
            for chunk in deliveries.chunks(if is_grouped { MAX_GROUP_LENGTH } else { 1 }) {
                leaf_indexes.clear();
                leaf_indexes.extend(chunk.iter().map(|&(_, leaf_index)| leaf_index));
                if let Some(output) = self.reserve_answers(id, chunk.len()) {
                    let tree = (&signed.answers[..], &signed.tree);
                    let signer = (replica, &signed.signature);
                    write_answer_group_frames(output, tree, &leaf_indexes, signer);
                }
            }
        }
    }

    /// Returns whether `outgoing` has joined the next group of its connection.
    #[inline]
    fn hold_acknowledgement(&mut self, outgoing: &OutgoingAcknowledgement) -> bool {
        let (header, id) = (outgoing.arrival.header, outgoing.arrival.connection);
        let Some(connection) = self.connections.get_mut(id).filter(|connection| {
            connection.grouping.includes(Grouping::ACKNOWLEDGEMENTS)
                && (header.kind, outgoing.outcome) == (InputKind::Report, Outcome::Executed)
        }) else {
            return false;
        };
        if connection.held_reports.is_empty() {
            self.holding_connections.push(id);
        }
        connection.held_reports.push(ExecutedReport {
            header,
            height: outgoing.height,
            batch_time_ms: outgoing.batch_time_ms,
        });
        true
    }

    /// Returns when the held reports of connection `id` are due, if that is after `now`.
    fn write_held_reports(&mut self, now: Micros, id: ConnectionId) -> Option<Micros> {
        let connection = self.connections.get_mut(id)?;
        if now < connection.next_group_us && connection.held_reports.len() < MAX_GROUP_LENGTH {
            return Some(connection.next_group_us);
        }
        let mut reports = std::mem::take(&mut connection.held_reports);
        if reports.len() >= BUSY_GROUP_LENGTH {
            connection.next_group_us = now.saturating_add(ACKNOWLEDGEMENT_INTERVAL_US);
        }
        for group in reports.chunks(MAX_GROUP_LENGTH) {
            let sum_tags = |chunk: &[ExecutedReport]| -> MacTag {
                let items: ArrayVec<_, TAG_BATCH_LENGTH> = (chunk.iter())
                    .map(|report| (report.header, report.to_acknowledgement()))
                    .collect();
                self.compute_tags(&items).into_iter().sum()
            };
            let tag_sum = group.chunks(TAG_BATCH_LENGTH).map(sum_tags).sum();
            if let Some(output) = self.reserve_answers(id, group.len()) {
                write_acknowledgement_group_frame(output, group, tag_sum);
            }
        }
        reports.clear();
        reports.shrink_to(MAX_GROUP_LENGTH);
        self.connections.get_mut(id)?.held_reports = reports;
        None
    }

    #[inline]
    fn compute_tags(
        &self,
        items: &[(InputHeader, Acknowledgement)],
    ) -> ArrayVec<MacTag, TAG_BATCH_LENGTH> {
        let keys = (self.verifier.master_secret).derive_keys(items.iter().map(|item| &item.0));
        let items =
            (items.iter().zip(&keys)).map(|((input, contents), key)| (contents, key, input));
        Acknowledgement::compute_tags(self.cluster.epoch, items)
    }

    /// Returns the buffer for `answer_count` answers, and counts them as sent or dropped.
    #[inline]
    fn reserve_answers(&mut self, id: ConnectionId, answer_count: usize) -> Option<&mut Vec<u8>> {
        let output = (self.connections.mark_writable(id)).and_then(Connection::reserve_output);
        match output {
            Some(_) => self.statistics.sent_answer_count += answer_count as u64,
            None => self.statistics.dropped_answer_count += answer_count as u64,
        }
        output
    }
}
