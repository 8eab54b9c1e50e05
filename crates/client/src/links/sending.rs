//! Queues inputs on a group's connections: one frame each, or grouped if it has many devices.

use arrayvec::ArrayVec;
use vumara_protocol::frame::{Grouping, InputGroup, Subscription, compute_input_tags};
use vumara_protocol::{
    Input, InputKind, MATCH_QUORUM, MacTag, REPLICA_COUNT, ReplicaId, ReplicaMask,
};

use super::stream::{Liveness, Stream};
use super::transfer::{CommandTransfer, MAX_SHORT_BYTES};
use super::{Links, SessionKeys, watch_link};
use crate::{GroupId, Micros};

/// A group with at least this many devices uses group frames.
pub(super) const MIN_GATEWAY_DEVICE_COUNT: usize = 8;

/// So many recipients include [`MATCH_QUORUM`] correct replicas.
const SUFFICIENT_RECIPIENT_COUNT: usize = 2 * MATCH_QUORUM - 1;

/// The copies of an input that were queued at one time. Only those are sure to be listed together.
#[derive(Clone, Copy, Default)]
pub(crate) struct Transmission {
    pub(crate) sent_us: Micros,
    recipients: ReplicaMask,
}

/// The inputs of a group's next frame, which all go to the same replicas.
#[derive(Default)]
pub(super) struct StagedInputs {
    inputs: InputGroup,
    /// A connection that ends is removed, since its tag sum is void.
    pub(super) recipients: ReplicaMask,
    tag_sums: [MacTag; REPLICA_COUNT],
}

impl Links {
    fn iter_usable_streams(&self, group: GroupId) -> impl Iterator<Item = (ReplicaId, &Stream)> {
        (ReplicaId::all().zip(&self.groups[group.0 as usize].links))
            .filter_map(|(replica, link)| Some((replica, link.stream.as_ref()?)))
            .filter(|(_, stream)| stream.get_usable_challenge().is_some())
    }

    /// Returns since when `group` has had 3 of its usable connections.
    pub(crate) fn get_quorum_time(&self, group: GroupId) -> Option<Micros> {
        let mut times: ArrayVec<_, REPLICA_COUNT> = (self.iter_usable_streams(group))
            .map(|(_, stream)| stream.usable_since_us)
            .collect();
        times.sort_unstable();
        times.get(MATCH_QUORUM - 1).copied()
    }

    /// Returns whether `last` may have reached fewer than 3 correct replicas, and an unchanged
    /// report would reach more replicas now, and at least 3.
    pub(crate) fn has_more_recipients(&self, group: GroupId, last: Transmission) -> bool {
        let (mut reached_count, mut accepting_count) = (0, 0);
        for (replica, stream) in self.iter_usable_streams(group) {
            let is_uninterrupted = stream.usable_since_us <= last.sent_us;
            reached_count += usize::from(is_uninterrupted && last.recipients.contains(replica));
            accepting_count += usize::from(!stream.flow.is_backlogged && !stream.has_overflowed);
        }
        reached_count < SUFFICIENT_RECIPIENT_COUNT.min(accepting_count)
            && accepting_count >= MATCH_QUORUM
    }

    /// Queues `input` on each usable connection of `group` to one of `replicas`.
    #[inline]
    pub(crate) fn send_input(
        &mut self,
        now: Micros,
        group_id: GroupId,
        replicas: ReplicaMask,
        input: &Input,
        keys: &SessionKeys,
    ) -> Transmission {
        let group = &mut self.groups[group_id.0 as usize];
        let is_sheddable = input.header.is_unchanged_report();
        let is_paced = input.header.kind == InputKind::Command
            && group.device_count < MIN_GATEWAY_DEVICE_COUNT;
        let is_long = is_paced && input.payload().len() > MAX_SHORT_BYTES;
        let mut recipients = ReplicaMask::default();
        let mut secrets = ArrayVec::<_, REPLICA_COUNT>::new();
        for replica in replicas.iter() {
            let link = &mut group.links[replica.index()];
            let Some(stream) = &mut link.stream else {
                continue;
            };
            let Some(challenge) = stream.get_usable_challenge() else {
                continue;
            };
            if matches!(stream.liveness, Liveness::Confirmed) {
                stream.liveness = Liveness::Awaiting { since_us: now };
                watch_link(&mut self.watched, &mut link.is_watched, (group_id, replica));
            }
            stream.flow.record_input();
            if stream.get_output().len() >= group.output_limit_bytes {
                stream.has_overflowed = true;
            } else if !(is_sheddable && stream.flow.is_backlogged) {
                if (self.key_requests).request_missing_key((group_id, replica), keys) {
                    continue;
                }
                if let Some(nonce) =
                    (stream.seals).poll_nonce(now, replica, keys, &self.nonce_source)
                {
                    super::request_flush(&mut self.actions, stream, (group_id, replica));
                    nonce.write_frame(&mut stream.output);
                    if !std::mem::replace(&mut stream.is_subscribed, true)
                        && !self.omits_subscription
                    {
                        Subscription::NOTIFICATIONS.write_frame(&mut stream.output);
                    }
                }
                // Without a copy, the nonce and the next ping still keep the replica's vote valid.
                if is_paced && !CommandTransfer::admit_copy(&mut link.transfer, now, stream, input)
                {
                    continue;
                }
                if is_long {
                    super::request_flush(&mut self.actions, stream, (group_id, replica));
                    stream.write_ping();
                }
                recipients.insert(replica);
                secrets.push((keys.keys[replica.index()], challenge));
            }
        }
        let transmission = Transmission {
            sent_us: now,
            recipients,
        };
        if recipients.is_empty() {
            return transmission;
        }
        if recipients != group.staged.recipients || !group.staged.inputs.has_room_for(input) {
            self.write_staged_inputs(group_id);
        }
        let group = &mut self.groups[group_id.0 as usize];
        let staged = &mut group.staged;
        let was_empty = staged.inputs.is_empty();
        staged.recipients = recipients;
        staged.inputs.push_input(input.clone());
        for (replica, &tag) in recipients.iter().zip(&compute_input_tags(input, &secrets)) {
            staged.tag_sums[replica.index()] = staged.tag_sums[replica.index()] + tag;
        }
        if group.device_count < MIN_GATEWAY_DEVICE_COUNT {
            self.write_staged_inputs(group_id);
        } else if was_empty {
            self.staged_groups.push(group_id);
        }
        if is_long {
            for replica in recipients.iter() {
                if let Some(stream) = &mut self.get_link((group_id, replica)).stream {
                    stream.write_transfer_ping();
                }
            }
        }
        transmission
    }

    pub(super) fn write_staged_inputs(&mut self, group_id: GroupId) {
        let group = &mut self.groups[group_id.0 as usize];
        let staged = &mut group.staged;
        if staged.inputs.is_empty() {
            return;
        }
        for replica in staged.recipients.iter() {
            let Some(stream) = &mut group.links[replica.index()].stream else {
                continue;
            };
            super::request_flush(&mut self.actions, stream, (group_id, replica));
            if group.device_count >= MIN_GATEWAY_DEVICE_COUNT
                && !std::mem::replace(&mut stream.is_grouping, true)
            {
                Grouping::with_interval(group.answer_interval_ms).write_frame(&mut stream.output);
            }
            (staged.inputs).write_frame(&mut stream.output, staged.tag_sums[replica.index()]);
        }
        staged.inputs.clear();
        staged.tag_sums = Default::default();
    }
}
