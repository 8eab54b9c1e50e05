//! Queues inputs on a group's connections: one frame each, or grouped if it has many devices.

use arrayvec::ArrayVec;
use vumara_protocol::frame::{Grouping, InputGroup, Subscription, compute_input_tags};
use vumara_protocol::{Input, InputKind, MacTag, REPLICA_COUNT, ReplicaMask};

use super::stream::{Liveness, MAX_SHORT_BYTES};
use super::{Connections, SessionKeys, watch_channel};
use crate::{GroupId, Micros};

/// A group with at least this many devices uses group frames.
pub(super) const MIN_GATEWAY_DEVICE_COUNT: usize = 8;

/// The inputs of a group's next frame, which all go to the same replicas.
#[derive(Default)]
pub(super) struct StagedInputs {
    inputs: InputGroup,
    /// A connection that ends is removed, since its tag sum is void.
    pub(super) recipients: ReplicaMask,
    tag_sums: [MacTag; REPLICA_COUNT],
    /// Present while all are unchanged reports that wait for more.
    pub(super) held_until_us: Option<Micros>,
}

impl Connections {
    /// Queues `input` on each usable connection of `group` to one of `replicas`. A report waits
    /// for a resend until the epoch is stored.
    #[inline]
    pub(crate) fn send_input(
        &mut self,
        now: Micros,
        group_id: GroupId,
        replicas: ReplicaMask,
        input: &Input,
        keys: &SessionKeys,
    ) {
        if input.header.kind == InputKind::Report && !self.is_epoch_stored() {
            return;
        }
        let group = &mut self.groups[group_id.0 as usize];
        let is_sheddable = input.header.is_unchanged_report();
        let is_long = input.payload().len() > MAX_SHORT_BYTES;
        let mut may_wait = is_sheddable;
        let mut recipients = ReplicaMask::default();
        let mut secrets = ArrayVec::<_, REPLICA_COUNT>::new();
        for replica in replicas.iter() {
            let channel = &mut group.channels[replica.index()];
            let Some(stream) = &mut channel.stream else {
                continue;
            };
            let Some(challenge) = stream.get_usable_challenge() else {
                continue;
            };
            if matches!(stream.liveness, Liveness::Confirmed) {
                stream.liveness = Liveness::Awaiting { since_us: now };
                watch_channel(
                    &mut self.watched,
                    &mut channel.is_watched,
                    (group_id, replica),
                );
            }
            stream.record_input();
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
                    may_wait = false;
                    if !std::mem::replace(&mut stream.is_subscribed, true) {
                        let subscription = Subscription {
                            has_notifications: !self.omits_notifications,
                            has_session_hints: true,
                            has_occupations: true,
                            has_history: true,
                        };
                        subscription.write_frame(&mut stream.output);
                    }
                }
                if is_long {
                    stream.long_input_us = Some(now);
                }
                recipients.insert(replica);
                secrets.push((keys.keys[replica.index()], challenge));
            }
        }
        if recipients.is_empty() {
            return;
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
        } else if was_empty || (!may_wait && staged.held_until_us.is_some()) {
            staged.held_until_us = may_wait
                .then(|| self.holds.begin_hold(now, group_id, group.device_count))
                .flatten();
            (self.staged_groups).extend(staged.held_until_us.is_none().then_some(group_id));
        }
        if is_long {
            self.write_staged_inputs(group_id);
            for replica in recipients.iter() {
                self.write_receipt_request(now, (group_id, replica));
            }
        }
    }

    pub(super) fn write_staged_inputs(&mut self, group_id: GroupId) {
        let group = &mut self.groups[group_id.0 as usize];
        let staged = &mut group.staged;
        if staged.inputs.is_empty() {
            return;
        }
        for replica in staged.recipients.iter() {
            let Some(stream) = &mut group.channels[replica.index()].stream else {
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
        (staged.tag_sums, staged.held_until_us) = Default::default();
    }
}
