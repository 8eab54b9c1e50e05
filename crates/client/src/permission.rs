//! Rules 11 and 12: where a train may move.

use vumara_authority::{
    Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, Request, SegmentId, TrainReply,
};
use vumara_crossing::{AreaPermission, find_permitted_range, is_same_link};

use crate::Micros;

/// How long an accepted request permits movement.
#[derive(Clone, Copy, Default)]
struct Validity {
    /// When the request was first sent.
    sent_us: Micros,
    lapses_at_us: Micros,
}

impl Validity {
    fn limit_lifetime(&mut self, lifetime_us: Micros) {
        self.lapses_at_us = self.lapses_at_us.min(self.sent_us + lifetime_us);
    }

    fn intersect(self, other: Self) -> Self {
        Self {
            sent_us: self.sent_us.min(other.sent_us),
            lapses_at_us: self.lapses_at_us.min(other.lapses_at_us),
        }
    }
}

/// A block that the newest reply leaves unconfirmed, and the terms on which an earlier one permitted it.
/// If none did, its validity has lapsed.
#[derive(Clone, Copy)]
struct UnconfirmedBlock {
    segment: SegmentId,
    validity: Validity,
    /// The last block up to it that the train could not enter. The earlier reply permitted this
    /// block only to a train that has reached that one.
    barrier: Option<SegmentId>,
}

/// What one cluster's replies permit one train. It depends on no connection or session.
#[derive(Default)]
pub(crate) struct Permission {
    /// The certified reply to the newest request that has one.
    pub(crate) reply: Option<TrainReply>,
    /// That of the newest request. It states the train's direction.
    pub(crate) path: Vec<SegmentId>,
    /// The part of that reply's authority that its request and every later one have retained, in the
    /// reply's order and direction, for which alone the limits hold. Here `is_on_sight` says how a
    /// train moves in the block, and admits it to none.
    relied_blocks: Vec<HeldBlock>,
    /// Those of `relied_blocks` that keep their earlier detection, flag and validity.
    unconfirmed_blocks: Vec<UnconfirmedBlock>,
    /// Those that the train may enter on sight, whatever their detection.
    admitted_segments: Vec<SegmentId>,
    /// A reply to a superseded request has stopped the train since `reply`.
    has_later_stop: bool,
    /// That of the last accepted request.
    validity: Validity,
    /// When the application's newest request was first sent. Its repetitions count as sent then.
    request_sent_us: Micros,
    /// The shortest lifetime that has applied since then.
    request_lifetime_us: Micros,
    /// That of the newest repetition, which a later request of the application may have superseded.
    repetition_validity: Validity,
    /// What the newest request of a network client's application allows the requests that follow from it.
    network_validity: Validity,
}

/// Returns `held` with `is_on_sight` also if it has a permit's ceiling. A speed limit looks the same,
/// and is told apart by `previous`, the block's last state, which is then not on sight.
fn derive_on_sight(held: HeldBlock, previous: Option<&HeldBlock>) -> HeldBlock {
    let has_ceiling = held.detection == Detection::Occupied
        && (held.speed_limit_kmh).is_some_and(|limit_kmh| limit_kmh <= MAX_PASSAGE_SPEED_KMH);
    HeldBlock {
        is_on_sight: held.is_on_sight || (has_ceiling && previous.is_none_or(|it| it.is_on_sight)),
        ..held
    }
}

fn find_lower_limit(first_kmh: Option<u16>, second_kmh: Option<u16>) -> Option<u16> {
    first_kmh.into_iter().chain(second_kmh).min()
}

fn has_stop(reply: &TrainReply) -> bool {
    reply.is_removed || reply.stop_order.is_some()
}

/// Returns whether the sensor of the block at `index` has a clear report that is too old for the request.
fn is_unconfirmed_clear(reply: &TrainReply, index: usize) -> bool {
    reply.is_unconfirmed(index) && reply.authority[index].detection != Detection::Occupied
}

fn iter_admitted_segments(reply: &TrainReply) -> impl Iterator<Item = SegmentId> {
    (reply.authority.iter().filter(|held| held.is_on_sight)).map(|held| held.segment)
}

fn find_index(blocks: &[HeldBlock], segment: SegmentId) -> Option<usize> {
    (blocks.iter()).position(|held| is_same_link(held.segment, segment))
}

fn find_block(blocks: &[HeldBlock], segment: SegmentId) -> Option<&HeldBlock> {
    find_index(blocks, segment).map(|index| &blocks[index])
}

/// Returns the state of a block that a reply shows as `held`, and leaves unconfirmed. If it is
/// `Occupied`, its only stop is a proof that is older than the request (rule 33).
fn keep_block(previous: &HeldBlock, held: HeldBlock) -> HeldBlock {
    if held.detection == Detection::Occupied {
        let is_stopped = false;
        return derive_on_sight(HeldBlock { is_stopped, ..held }, Some(previous));
    }
    let ceiling_kmh = previous.speed_limit_kmh.filter(|_| previous.is_on_sight);
    HeldBlock {
        detection: previous.detection,
        is_on_sight: previous.is_on_sight || held.is_on_sight,
        speed_limit_kmh: find_lower_limit(ceiling_kmh, held.speed_limit_kmh),
        ..held
    }
}

/// Returns `previous` with the restrictions of `held`, which is a later state of its block.
fn restrict_block(previous: &HeldBlock, held: HeldBlock) -> HeldBlock {
    HeldBlock {
        segment: previous.segment,
        detection: match held.detection {
            Detection::Clear => previous.detection,
            detection => detection,
        },
        speed_limit_kmh: find_lower_limit(previous.speed_limit_kmh, held.speed_limit_kmh),
        is_stopped: previous.is_stopped || held.is_stopped,
        is_on_sight: previous.is_on_sight || held.is_on_sight,
    }
}

/// Returns the state of the block at `index` in the reply to a request, given its `previous` one.
fn update_block(reply: &TrainReply, index: usize, previous: Option<&HeldBlock>) -> HeldBlock {
    match previous {
        Some(previous) if reply.is_unconfirmed(index) => {
            keep_block(previous, reply.authority[index])
        }
        _ => derive_on_sight(reply.authority[index], previous),
    }
}

/// Returns the state of a block that the reply to an open shows as `held`.
///
/// It shows no block as clear, so a block stays as clear as the last request's reply showed it:
/// the train could have relied on that just as long without the open. A hidden `Clear` also hides a
/// permit, so an `Unknown` block stays on sight. It proves no switch report fresh, so a stopped block
/// stays stopped.
fn describe_block(held: HeldBlock, previous: &HeldBlock) -> HeldBlock {
    let is_unknown = held.detection == Detection::Unknown;
    let described = HeldBlock {
        detection: match previous.detection {
            Detection::Clear if is_unknown => Detection::Clear,
            _ => held.detection,
        },
        is_stopped: held.is_stopped || previous.is_stopped,
        is_on_sight: held.is_on_sight || (previous.is_on_sight && is_unknown),
        ..held
    };
    derive_on_sight(described, Some(previous))
}

impl Permission {
    /// Stops relying on every block that `request` does not retain. Call it before sending.
    pub(crate) fn restrict_to_request(&mut self, request: &Request) {
        request.get_path().clone_into(&mut self.path);
        self.restrict_to_path();
    }

    /// The retained blocks are adjacent, even if the path is disconnected.
    pub(crate) fn restrict_to_path(&mut self) {
        let (path, blocks) = (&self.path, &mut self.relied_blocks);
        let Some(rear_index) = path.first().and_then(|&it| find_index(blocks, it)) else {
            return blocks.clear();
        };
        let is_reversed = blocks[rear_index].segment != path[0];
        let is_retained = |(held, segment): &(&HeldBlock, &SegmentId)| {
            held.segment.0 ^ u32::from(is_reversed) == segment.0
        };
        if is_reversed {
            blocks.truncate(rear_index + 1);
            let count = (blocks.iter().rev().zip(path).take_while(is_retained)).count();
            blocks.drain(..blocks.len() - count);
        } else {
            blocks.drain(..rear_index);
            blocks.truncate(blocks.iter().zip(path).take_while(is_retained).count());
        }
    }

    /// Forgets everything but the path.
    pub(crate) fn discard_replies(&mut self) {
        *self = Self {
            path: std::mem::take(&mut self.path),
            ..Self::default()
        };
    }

    /// Records that the application's request is first sent at `now`, while `permission_lifetime_ms`
    /// is `lifetime_us`.
    pub(crate) fn record_request(&mut self, now: Micros, lifetime_us: Micros) {
        (self.request_sent_us, self.request_lifetime_us) = (now, lifetime_us);
    }

    /// Records that a repetition of the application's newest request is sent.
    pub(crate) fn record_repetition(&mut self) {
        self.repetition_validity = self.get_request_validity();
    }

    fn get_request_validity(&self) -> Validity {
        Validity {
            sent_us: self.request_sent_us,
            lapses_at_us: self.get_request_deadline(),
        }
    }

    /// Like [`Self::record_request`], for a network client, which may send this area nothing yet.
    pub(crate) fn record_network_request(&mut self, now: Micros, lifetime_us: Micros) {
        self.network_validity = Validity {
            sent_us: now,
            lapses_at_us: now + lifetime_us,
        };
    }

    /// Records that a request which follows from the newest network request is sent.
    pub(crate) fn record_area_request(&mut self) {
        let Validity {
            sent_us,
            lapses_at_us,
        } = self.network_validity;
        self.record_request(sent_us, lapses_at_us - sent_us);
    }

    /// Returns when a permission that the newest request obtains would lapse.
    pub(crate) fn get_request_deadline(&self) -> Micros {
        self.request_sent_us + self.request_lifetime_us
    }

    /// Applies a changed lifetime, if it is shorter. A longer one applies only to later requests,
    /// since the train may have been removed under the earlier one.
    pub(crate) fn limit_lifetime(&mut self, lifetime_us: Micros) {
        self.request_lifetime_us = self.request_lifetime_us.min(lifetime_us);
        self.validity.limit_lifetime(lifetime_us);
        self.repetition_validity.limit_lifetime(lifetime_us);
        self.network_validity.limit_lifetime(lifetime_us);
        for block in &mut self.unconfirmed_blocks {
            block.validity.limit_lifetime(lifetime_us);
        }
    }

    /// Permits nothing until a request that has not been sent yet is accepted.
    pub(crate) fn revoke(&mut self) {
        self.limit_lifetime(0);
    }

    fn find_unconfirmed(&self, segment: SegmentId) -> Option<&UnconfirmedBlock> {
        (self.unconfirmed_blocks.iter()).find(|block| is_same_link(block.segment, segment))
    }

    /// Returns whether the detection of `held` lets the train enter it.
    fn is_enterable(&self, held: &HeldBlock) -> bool {
        held.detection == Detection::Clear
            || (self.admitted_segments.iter()).any(|&segment| is_same_link(segment, held.segment))
    }

    fn is_stopped(&self) -> bool {
        self.has_later_stop || self.reply.as_ref().is_none_or(has_stop)
    }

    /// Returns the blocks that `reply` leaves unconfirmed.
    fn list_unconfirmed_blocks(&self, reply: &TrainReply) -> Vec<UnconfirmedBlock> {
        let indexes = (0..reply.authority.len()).filter(|&index| reply.is_unconfirmed(index));
        let mut blocks = Vec::from_iter(indexes.map(|index| UnconfirmedBlock {
            segment: reply.authority[index].segment,
            validity: Validity::default(),
            barrier: None,
        }));
        if blocks.is_empty() || self.is_stopped() {
            return blocks;
        }
        let (mut validity, mut barrier) = (self.validity, None);
        for held in &self.relied_blocks {
            if let Some(earlier) = self.find_unconfirmed(held.segment) {
                validity = validity.intersect(earlier.validity);
                barrier = std::cmp::max_by_key(barrier, earlier.barrier, |segment| {
                    find_index(&self.relied_blocks, (*segment)?)
                });
            }
            if held.is_stopped || !self.is_enterable(held) {
                barrier = Some(held.segment);
            }
            if let Some(block) = blocks.iter_mut().find(|it| it.segment == held.segment)
                && !held.is_stopped
            {
                (block.validity, block.barrier) = (validity, barrier);
            }
        }
        blocks
    }

    /// Returns whether `segment` is unconfirmed, and its earlier permission has lapsed at `now`.
    fn has_lapsed(&self, now: Micros, segment: SegmentId) -> bool {
        (self.find_unconfirmed(segment)).is_some_and(|block| now >= block.validity.lapses_at_us)
    }

    /// Adopts the certified `reply` to the newest request, or to a repetition of it. An unconfirmed
    /// block stays as it was permitted, and the reply does not renew it.
    pub(crate) fn adopt_reply(&mut self, reply: TrainReply) {
        self.adopt_reply_with_validity(reply, self.get_request_validity());
    }

    /// Like [`Self::adopt_reply`], for a repetition that only equal requests have superseded.
    pub(crate) fn adopt_superseded_repetition(&mut self, reply: TrainReply) {
        self.adopt_reply_with_validity(reply, self.repetition_validity);
    }

    fn adopt_reply_with_validity(&mut self, reply: TrainReply, validity: Validity) {
        self.unconfirmed_blocks = self.list_unconfirmed_blocks(&reply);
        (self.admitted_segments).retain(|&segment| {
            find_index(&reply.authority, segment).is_some_and(|it| is_unconfirmed_clear(&reply, it))
        });
        self.admitted_segments
            .extend(iter_admitted_segments(&reply));
        self.has_later_stop = false;
        if matches!(reply.outcome, Outcome::Accepted(_)) {
            self.validity = validity;
        }
        let blocks = (reply.authority.iter().enumerate()).map(|(index, held)| {
            update_block(&reply, index, find_block(&self.relied_blocks, held.segment))
        });
        self.relied_blocks = blocks.collect();
        // A refusal lists the earlier path, which may run the other way.
        self.restrict_to_path();
        self.reply = Some(reply);
    }

    /// Applies the restrictions in the certified `reply` to a request that a newer one has superseded.
    /// It is later than the adopted reply, but adds, renews and lifts nothing.
    pub(crate) fn restrict_to_reply(&mut self, reply: &TrainReply) {
        self.has_later_stop |= has_stop(reply);
        let find_restricted = |previous: &HeldBlock| {
            let index = find_index(&reply.authority, previous.segment)?;
            Some(restrict_block(
                previous,
                update_block(reply, index, Some(previous)),
            ))
        };
        self.relied_blocks = (self.relied_blocks.iter().map_while(find_restricted)).collect();
        for (index, held) in reply.authority.iter().enumerate() {
            let is_unchanged =
                held.detection == Detection::Clear || is_unconfirmed_clear(reply, index);
            if !is_unchanged && !held.is_on_sight {
                (self.admitted_segments).retain(|&it| !is_same_link(it, held.segment));
            }
        }
    }

    /// Applies the statement of 3 replicas that `segment` has become occupied since the adopted reply.
    /// Returns whether it was clear.
    pub(crate) fn mark_occupied(&mut self, segment: SegmentId) -> bool {
        let is_changed = |held: &&mut HeldBlock| {
            is_same_link(held.segment, segment) && held.detection == Detection::Clear
        };
        let held = self.relied_blocks.iter_mut().find(is_changed);
        held.map(|held| held.detection = Detection::Occupied)
            .is_some()
    }

    /// Adopts the certified `reply` to an open, which adds no block to `relied_blocks`.
    pub(crate) fn adopt_description(&mut self, reply: TrainReply) {
        let update_relied = |relied: &HeldBlock| {
            let held = *find_block(&reply.authority, relied.segment)?;
            Some(match held.segment == relied.segment {
                true => describe_block(held, relied),
                // A reversal whose answer was lost has executed, so the limit is the other direction's.
                false => restrict_block(relied, describe_block(held, relied)),
            })
        };
        match self.relied_blocks.iter().map(update_relied).collect() {
            Some(blocks) => self.relied_blocks = blocks,
            // Another process or a removal has released a block.
            None => self.revoke(),
        }
        self.admitted_segments = iter_admitted_segments(&reply).collect();
        self.reply = Some(reply);
    }

    /// Returns whether the train may be permitted at `now`, depending on its position.
    pub(crate) fn permits_any_block(&self, now: Micros) -> bool {
        now < self.validity.lapses_at_us && !self.is_stopped() && !self.relied_blocks.is_empty()
    }

    pub(crate) fn lapses_at_us(&self) -> Micros {
        self.validity.lapses_at_us
    }

    /// Judges one segment of the train's path. `is_ahead` tells whether one is beyond its front.
    pub(crate) fn find_block_permission(
        &self,
        now: Micros,
        segment: SegmentId,
        is_ahead: impl Fn(SegmentId) -> bool,
    ) -> Option<AreaPermission> {
        let is_valid = now < self.validity.lapses_at_us
            && !self.is_stopped()
            && !self.has_lapsed(now, segment);
        let barrier = self.find_unconfirmed(segment).and_then(|it| it.barrier);
        let held = *(self.relied_blocks.iter()).find(|held| held.segment == segment)?;
        is_valid.then(|| AreaPermission {
            held,
            is_passable: !held.is_stopped
                && self.is_enterable(&held)
                && !barrier.is_some_and(is_ahead),
        })
    }

    /// Returns the permitted blocks of a train in one cluster, which is on `occupied_segments`.
    pub(crate) fn get_permitted_blocks(
        &self,
        now: Micros,
        occupied_segments: &[SegmentId],
    ) -> &[HeldBlock] {
        let blocks = &self.relied_blocks;
        let find_permission = |index: usize, front_index: usize| {
            let segment = *self.path.get(index).filter(|_| index < blocks.len())?;
            let is_ahead = |segment| find_block(&blocks[front_index + 1..], segment).is_some();
            self.find_block_permission(now, segment, is_ahead)
        };
        let occupied_indexes = occupied_segments.iter().map(|&it| find_index(blocks, it));
        find_permitted_range(occupied_indexes, find_permission).map_or(&[], |it| &blocks[it.1])
    }
}
