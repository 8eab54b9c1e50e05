//! Turns the executor's answers into frames, which are grouped where a connection allows it.

use super::DeviceEndpoint;
use crate::handoff::{OutgoingAcknowledgement, OutgoingAnswers};
use crate::{ConnectionId, Outbox};
use arrayvec::ArrayVec;
use vumara_consensus::Micros;
use vumara_protocol::frame::{
    Acknowledgement, ExecutedReport, MAX_GROUP_LENGTH, write_acknowledgement_group_frame,
    write_answer_group_frames,
};
use vumara_protocol::{InputHeader, InputKind, MacTag, Outcome, SecretSource, TAG_BATCH_LENGTH};

impl DeviceEndpoint {
    /// Drains `outbox` into the connections' output buffers, and holds nothing back.
    pub fn write_answers(&mut self, outbox: &mut Outbox) {
        self.write_paced_answers(Micros::MAX, outbox);
    }

    /// Drains `outbox`, and holds back answers for the interval that their connection chose.
    /// Returns the time by which it must be called again.
    pub fn write_paced_answers(&mut self, now: Micros, outbox: &mut Outbox) -> Option<Micros> {
        if let Some(controllers) = outbox.controllers.take() {
            self.verifier.controllers = controllers;
        }
        if let Some(chain) = outbox.chain.take() {
            self.follow_chain(&chain);
        }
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
                self.write_sealed_answers(outgoing.arrival.connection, 1, |output| {
                    acknowledgement.write_tagged_frame(output, tag);
                });
            }
        }
        self.write_notifications(&mut outbox.notifications);
        self.write_session_hints(&outbox.session_hints);
        outbox.clear();
        let mut holding = std::mem::take(&mut self.holding_connections);
        let mut deadline = None;
        holding.retain(|&id| {
            let due_us = self.release_answers(now, id);
            deadline = due_us.into_iter().chain(deadline).min();
            due_us.is_some()
        });
        self.holding_connections = holding;
        deadline
    }

    fn write_signed_answers(&mut self, group: &mut OutgoingAnswers) {
        let (signed, replica) = (&*group.signed_tree, self.identity.replica);
        group.deliveries.sort_unstable();
        group.deliveries.dedup();
        let mut leaf_indexes = Vec::new();
        for deliveries in group.deliveries.chunk_by(|left, right| left.0 == right.0) {
            let id = deliveries[0].0;
            let is_grouped = (self.connections.get(id))
                .is_some_and(|connection| connection.grouping.groups_answers);
            for chunk in deliveries.chunks(if is_grouped { MAX_GROUP_LENGTH } else { 1 }) {
                leaf_indexes.clear();
                leaf_indexes.extend(chunk.iter().map(|&(_, leaf_index)| leaf_index));
                self.write_sealed_answers(id, chunk.len(), |output| {
                    write_answer_group_frames(
                        output,
                        &signed.answers,
                        &signed.tree,
                        &leaf_indexes,
                        replica,
                        &signed.signature,
                    );
                });
            }
        }
    }

    /// Returns whether `outgoing` has joined the next group of its connection.
    #[inline]
    fn hold_acknowledgement(&mut self, outgoing: &OutgoingAcknowledgement) -> bool {
        let (header, id) = (outgoing.arrival.header, outgoing.arrival.connection);
        let Some(connection) = self.connections.get_mut(id).filter(|connection| {
            connection.grouping.groups_acknowledgements
                && (header.kind, outgoing.outcome) == (InputKind::Report, Outcome::Executed)
        }) else {
            return false;
        };
        if connection.hold_answers(1) {
            self.holding_connections.push(id);
        }
        connection.held_reports.push(ExecutedReport {
            header,
            height: outgoing.height,
            batch_time_ms: outgoing.batch_time_ms,
        });
        true
    }

    /// Returns when the held answers of connection `id` are due, if that is after `now`.
    fn release_answers(&mut self, now: Micros, id: ConnectionId) -> Option<Micros> {
        let connection = self.connections.get_mut(id)?;
        if now < connection.next_write_us {
            return Some(connection.next_write_us);
        }
        if connection.held_count > 1 {
            let interval_us = 1000 * Micros::from(connection.grouping.interval_ms);
            connection.next_write_us = now.saturating_add(interval_us);
        }
        let mut reports = std::mem::take(&mut connection.held_reports);
        for group in reports.chunks(MAX_GROUP_LENGTH) {
            let sum_tags = |chunk: &[ExecutedReport]| -> MacTag {
                let items: ArrayVec<_, TAG_BATCH_LENGTH> = (chunk.iter())
                    .map(|report| (report.header, report.to_acknowledgement()))
                    .collect();
                self.compute_tags(&items).into_iter().sum()
            };
            let tag_sum = group.chunks(TAG_BATCH_LENGTH).map(sum_tags).sum();
            self.write_sealed_answers(id, group.len(), |output| {
                write_acknowledgement_group_frame(output, group, tag_sum);
            });
        }
        reports.clear();
        reports.shrink_to(MAX_GROUP_LENGTH);
        let connection = self.connections.mark_writable(id)?;
        (connection.held_reports, connection.held_count) = (reports, 0);
        None
    }

    #[inline]
    fn compute_tags(
        &self,
        items: &[(InputHeader, Acknowledgement)],
    ) -> ArrayVec<MacTag, TAG_BATCH_LENGTH> {
        let keys = (self.verifier.secrets).derive_keys(items.iter().map(|item| &item.0));
        let items =
            (items.iter().zip(&keys)).map(|((input, contents), key)| (contents, key, input));
        Acknowledgement::compute_tags(self.identity.cluster.epoch, items)
    }

    /// Queues the `answer_count` answers that `write_frames` encodes, and counts them as sent or dropped.
    #[inline]
    fn write_sealed_answers(
        &mut self,
        id: ConnectionId,
        answer_count: usize,
        write_frames: impl FnOnce(&mut Vec<u8>),
    ) {
        if self.write_sealed_frames(id, answer_count, write_frames) {
            self.statistics.sent_answer_count += answer_count as u64;
        } else {
            self.statistics.dropped_answer_count += answer_count as u64;
        }
    }

    /// Queues the frames of `item_count` answers or hints. Returns false if they are dropped.
    #[inline]
    pub(super) fn write_sealed_frames(
        &mut self,
        id: ConnectionId,
        item_count: usize,
        write_frames: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        match self.connections.get_mut(id) {
            Some(connection) if connection.grouping.interval_ms > 0 => {
                if connection.hold_answers(item_count) {
                    self.holding_connections.push(id);
                }
            }
            _ => drop(self.connections.mark_writable(id)),
        }
        if let Some(connection) = self.connections.get_mut(id)
            && connection.reserve_output().is_some()
        {
            self.frame_buffer.clear();
            write_frames(&mut self.frame_buffer);
            let (seals, output) = (&mut connection.seals, &mut connection.output);
            seals.write_key_proof(&self.identity, output);
            seals.write_frames(self.link_frames.count_links(), &self.frame_buffer, output);
            return true;
        }
        false
    }
}
