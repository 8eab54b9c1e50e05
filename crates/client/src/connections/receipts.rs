//! Asks for receipts, and ranks those of a group's connections, so that 2 liars decide nothing.

use arrayvec::ArrayVec;
use vumara_protocol::frame::Receipt;
use vumara_protocol::{MATCH_QUORUM, REPLICA_COUNT, ReplicaId, ReplicaMask};

use super::stream::Liveness;
use super::{ChannelId, Connections, Group, request_flush, watch_channel};
use crate::resends::Priority;
use crate::timing::*;
use crate::{ConnectionId, GroupId, Micros};

/// Returns the third lowest of `values`, at most one per replica. A correct replica's is no higher
/// than it, and another's no lower if at least 5 are given.
fn find_third_lowest<T: Copy + Ord>(values: impl Iterator<Item = T>) -> Option<T> {
    let mut values: ArrayVec<_, REPLICA_COUNT> = values.collect();
    values.sort_unstable();
    values.get(MATCH_QUORUM - 1).copied()
}

impl Group {
    /// Ranks the channels that work or have just been measured. So a congested link has a long round
    /// trip, and a partition has none. One recent short sample shows that the others were pauses.
    pub(super) fn update_round_trip(&mut self, now: Micros) {
        let round_trip_us = find_third_lowest(self.channels.iter().filter_map(|channel| {
            let (sample_us, sampled_us) = channel.sample?;
            let is_working = (channel.stream.as_ref()).is_some_and(|it| {
                it.get_usable_challenge().is_some()
                    || (it.announced_epoch.is_some() && it.has_sent_part)
            });
            (is_working || now < sampled_us + CLOSE_TIMEOUT_US).then_some(sample_us)
        }));
        let limit_us = (self.channels.iter().filter_map(|channel| channel.sample))
            .filter(|(_, sampled_us)| now < sampled_us + CLOSE_TIMEOUT_US)
            .map(|(sample_us, _)| 4 * sample_us + OVERDUE_US)
            .fold(MAX_CONGESTED_ROUND_TRIP_US, Micros::min);
        self.round_trip_us = round_trip_us.unwrap_or(0).min(limit_us);
    }

    /// Returns how long a request on the channel to `replica` may have no byte in response.
    pub(super) fn get_response_timeout(&self, replica: ReplicaId) -> Micros {
        let own_us = self.channels[replica.index()].round_trip_us;
        RESPONSE_TIMEOUT_US
            + own_us.min(MAX_ROUND_TRIP_US).max(2 * self.round_trip_us)
            + self.device_count as Micros * RESPONSE_TIMEOUT_PER_DEVICE_US
    }
}

impl Connections {
    /// Writes a receipt request to the channel `id`, after a new nonce if one is due.
    pub(super) fn write_receipt_request(&mut self, now: Micros, id: ChannelId) {
        // The request must follow every earlier input.
        if (self.groups[id.0.0 as usize].staged.held_until_us).is_some() {
            self.write_staged_inputs(id.0);
        }
        let channel = &mut self.groups[id.0.0 as usize].channels[id.1.index()];
        let Some(stream) = channel
            .stream
            .as_mut()
            .filter(|stream| !stream.has_overflowed)
        else {
            return;
        };
        request_flush(&mut self.actions, stream, id);
        if let Some(nonce) = stream.seals.renew_nonce(now, id.1, &self.nonce_source) {
            nonce.write_frame(&mut stream.output);
        }
        vumara_protocol::frame::write_receipt_request_frame(&mut stream.output, now);
        stream.flow.record_request(now, self.stalls);
        if matches!(
            stream.liveness,
            Liveness::Confirmed | Liveness::Awaiting { .. }
        ) {
            stream.liveness = Liveness::Requested { since_us: now };
        }
        watch_channel(&mut self.watched, &mut channel.is_watched, id);
    }

    /// Asks each connection of `group_id` for a receipt, unless it has just been asked.
    pub(crate) fn request_receipts(&mut self, now: Micros, group_id: GroupId) {
        for replica in ReplicaId::all() {
            let group = &self.groups[group_id.0 as usize];
            let Some(stream) = group.channels[replica.index()].get_usable_stream() else {
                continue;
            };
            let interval_us = RESEND_TIMEOUT_US.min(RECEIPT_INTERVAL_US + stream.flow.delay_us)
                + 2 * group.round_trip_us;
            if (stream.flow).may_request(now, interval_us, group.get_response_timeout(replica)) {
                self.write_receipt_request(now, (group_id, replica));
            }
        }
    }

    /// Returns whether a usable connection of `group` has answered a request from `since_us` or later.
    pub(crate) fn has_receipt(&self, group: GroupId, since_us: Micros) -> bool {
        let channels = self.groups[group.0 as usize].channels.iter();
        (channels.filter_map(|it| it.get_usable_stream()))
            .any(|it| it.flow.confirmed_us >= since_us)
    }

    /// Needs no seal: whoever can forge a receipt can also drop the connection's frames.
    pub(crate) fn record_receipt(
        &mut self,
        now: Micros,
        connection: ConnectionId,
        receipt: Receipt,
    ) {
        self.stalls.record_poll(now);
        let id = (connection.group, connection.replica);
        let group = &mut self.groups[id.0.0 as usize];
        let channel = &mut group.channels[id.1.index()];
        let Some(stream) = (channel.stream.as_mut()).filter(|it| it.attempt == connection.attempt)
        else {
            return;
        };
        (stream.long_input_us).take_if(|sent_us| *sent_us <= receipt.timestamp);
        let Some(round_trip_us) = stream.flow.record_receipt(now, receipt, self.stalls) else {
            return;
        };
        (channel.round_trip_us, channel.sample) = (round_trip_us, Some((round_trip_us, now)));
        watch_channel(&mut self.watched, &mut channel.is_watched, id);
        let previous_us = group.round_trip_us;
        group.update_round_trip(now);
        let shares = (group.channels.iter())
            .filter_map(|channel| channel.get_usable_stream()?.flow.report_share)
            .filter(|(_, received_us)| now < received_us + REPORT_SHARE_LIFETIME_US);
        let share = find_third_lowest(shares.map(|(share, _)| share));
        group.report_share = (share.unwrap_or(u8::MAX), now + REPORT_SHARE_LIFETIME_US);
        if group.round_trip_us + OVERDUE_US < previous_us {
            self.shorten_dial_intervals(now, id.0);
        }
    }

    /// Advances the attempts that `group` scheduled under a longer round trip.
    fn shorten_dial_intervals(&mut self, now: Micros, group: GroupId) {
        let round_trip_us = self.get_round_trip(group);
        for id in ReplicaId::all().map(|replica| (group, replica)) {
            let channel = self.get_channel(id);
            let latest_us = now + channel.backoff_us + round_trip_us;
            let due_us = channel.due_us.map(|due_us| due_us.min(latest_us));
            self.schedule_attempt(id, due_us);
        }
    }

    /// Asks for receipts unless the share of `group` is recent. A skipped report causes none.
    #[inline]
    pub(crate) fn refresh_report_share(&mut self, now: Micros, group: GroupId) {
        let (_, end_us) = self.groups[group.0 as usize].report_share;
        if now + REPORT_SHARE_LIFETIME_US >= end_us + RECEIPT_INTERVAL_US {
            self.request_receipts(now, group);
        }
    }

    /// Returns the third shortest round trip of `group`, or 0 while it reaches fewer than 3 replicas.
    pub(crate) fn get_round_trip(&self, group: GroupId) -> Micros {
        self.groups[group.0 as usize].round_trip_us
    }

    /// Returns how many of 255 unchanged reports of `group` the cluster takes.
    #[inline]
    pub(crate) fn get_report_share(&self, now: Micros, group: GroupId) -> u8 {
        let (share, end_us) = self.groups[group.0 as usize].report_share;
        if now < end_us { share } else { u8::MAX }
    }

    /// Returns the time before which 3 replicas have finished with every input of `group` that has
    /// `priority`. One that is older and unanswered is lost.
    pub(crate) fn get_horizon(&self, group: GroupId, priority: Priority) -> Micros {
        let channels = self.groups[group.0 as usize].channels.iter();
        let horizons = channels.filter_map(|channel| {
            let stream = channel.get_usable_stream()?;
            // A connection gets its own copies when it becomes usable.
            Some(stream.flow.horizons[priority as usize]).filter(|&it| it > stream.usable_since_us)
        });
        find_third_lowest(horizons.map(std::cmp::Reverse)).map_or(0, |horizon| horizon.0)
    }

    /// Returns the replicas whose connections of `group` have no queue, and so take a resend.
    pub(crate) fn find_drained_replicas(&self, group: GroupId) -> ReplicaMask {
        let channels = &self.groups[group.0 as usize].channels;
        let is_drained = |replica: &ReplicaId| {
            (channels[replica.index()].get_usable_stream()).is_some_and(|it| !it.flow.is_backlogged)
        };
        ReplicaId::all().filter(is_drained).collect()
    }
}
