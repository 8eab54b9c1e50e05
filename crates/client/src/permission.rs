//! Rules 11 and 12: where a train may move.

use vumara_authority::{
    Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, Request, SegmentId, TrainReply,
};
use vumara_crossing::AreaPermission;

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
#[derive(Clone, Copy)]
struct UnconfirmedBlock {
    segment: SegmentId,
    validity: Validity,
    /// The last block before it that the train could not enter. The earlier reply permitted this
    /// block only to a train that has reached that one.
    barrier: Option<SegmentId>,
}

/// What one cluster's replies permit one train. It depends on no connection or session.
#[derive(Default)]
pub(crate) struct Permission {
    /// The certified reply to the newest request that has one.
    pub(crate) reply: Option<TrainReply>,
    /// The part of that reply's authority that every later request has retained, rear first. Here
    /// `is_on_sight` says how a train moves in the block, and admits it to none.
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
    /// What the newest request of a network client's application allows the requests that follow from it.
    network_validity: Validity,
}

/// Segments 2k and 2k + 1 are each other's reverse.
fn is_same_link(first: SegmentId, second: SegmentId) -> bool {
    first.0 | 1 == second.0 | 1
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

fn iter_admitted_segments(reply: &TrainReply) -> impl Iterator<Item = SegmentId> {
    (reply.authority.iter().filter(|held| held.is_on_sight)).map(|held| held.segment)
}

fn find_index(blocks: &[HeldBlock], segment: SegmentId) -> Option<usize> {
    (blocks.iter()).position(|held| is_same_link(held.segment, segment))
}

fn find_block(blocks: &[HeldBlock], segment: SegmentId) -> Option<&HeldBlock> {
    find_index(blocks, segment).map(|index| &blocks[index])
}

impl Permission {
    /// Stops relying on every block that `request` does not retain. Call it before sending.
    ///
    /// The retained blocks are adjacent, even if the path is disconnected.
    pub(crate) fn restrict_to_request(&mut self, request: &Request) {
        let path = request.get_path();
        let blocks = &mut self.relied_blocks;
        if (blocks.iter()).any(|held| path.first() == Some(&SegmentId(held.segment.0 ^ 1))) {
            blocks.reverse();
            blocks.iter_mut().for_each(|held| held.segment.0 ^= 1);
        }
        let from_rear = (blocks.iter()).skip_while(|held| path.first() != Some(&held.segment));
        let retained =
            (from_rear.zip(path)).take_while(|(held, segment)| held.segment == **segment);
        *blocks = retained.map(|(held, _)| *held).collect();
    }

    /// Records that the application's request is first sent at `now`, while `permission_lifetime_ms`
    /// is `lifetime_us`.
    pub(crate) fn record_request(&mut self, now: Micros, lifetime_us: Micros) {
        (self.request_sent_us, self.request_lifetime_us) = (now, lifetime_us);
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

    /// Returns the blocks that are permitted so far, and that `reply` leaves unconfirmed.
    fn list_unconfirmed_blocks(&self, reply: &TrainReply) -> Vec<UnconfirmedBlock> {
        let mut blocks = Vec::new();
        if reply.unconfirmed_mask == 0 || self.is_stopped() {
            return blocks;
        }
        let (mut validity, mut barrier) = (self.validity, None);
        for held in self
            .relied_blocks
            .iter()
            .take_while(|held| !held.is_stopped)
        {
            if let Some(earlier) = self.find_unconfirmed(held.segment) {
                validity = validity.intersect(earlier.validity);
                barrier = std::cmp::max_by_key(barrier, earlier.barrier, |segment| {
                    find_index(&self.relied_blocks, (*segment)?)
                });
            }
            if !self.is_enterable(held) {
                barrier = Some(held.segment);
            } else if let Some(index) = find_index(&reply.authority, held.segment)
                && reply.is_unconfirmed(index)
                && !reply.authority[index].is_on_sight
            {
                blocks.push(UnconfirmedBlock {
                    segment: held.segment,
                    validity,
                    barrier,
                });
            }
        }
        blocks
    }

    /// Adopts the certified `reply` to the newest request, or to a repetition of it. An unconfirmed
    /// block stays as it was permitted, and the reply does not renew it.
    pub(crate) fn adopt_reply(&mut self, reply: TrainReply) {
        self.unconfirmed_blocks = self.list_unconfirmed_blocks(&reply);
        let unconfirmed = &self.unconfirmed_blocks;
        (self.admitted_segments).retain(|&segment| {
            unconfirmed
                .iter()
                .any(|it| is_same_link(it.segment, segment))
        });
        self.admitted_segments
            .extend(iter_admitted_segments(&reply));
        self.has_later_stop = false;
        if matches!(reply.outcome, Outcome::Accepted(_)) {
            self.validity = Validity {
                sent_us: self.request_sent_us,
                lapses_at_us: self.get_request_deadline(),
            };
        }
        let update_block = |held: &HeldBlock| match find_block(&self.relied_blocks, held.segment) {
            Some(previous) if self.find_unconfirmed(held.segment).is_some() => {
                let ceiling_kmh = previous.speed_limit_kmh.filter(|_| previous.is_on_sight);
                HeldBlock {
                    detection: previous.detection,
                    is_on_sight: previous.is_on_sight,
                    speed_limit_kmh: find_lower_limit(ceiling_kmh, held.speed_limit_kmh),
                    ..*held
                }
            }
            previous => derive_on_sight(*held, previous),
        };
        self.relied_blocks = reply.authority.iter().map(update_block).collect();
        self.reply = Some(reply);
    }

    /// Applies the restrictions in the certified `reply` to a request that a newer one has superseded.
    /// It is later than the adopted reply, but adds, renews and lifts nothing.
    pub(crate) fn restrict_to_reply(&mut self, reply: &TrainReply) {
        self.has_later_stop |= has_stop(reply);
        let restrict_block = |relied: &HeldBlock| {
            let index = find_index(&reply.authority, relied.segment)?;
            let held = reply.authority[index];
            let is_unchanged = held.detection == Detection::Clear || reply.is_unconfirmed(index);
            if !is_unchanged && !held.is_on_sight {
                (self.admitted_segments).retain(|&it| !is_same_link(it, held.segment));
            }
            Some(HeldBlock {
                segment: relied.segment,
                detection: if is_unchanged {
                    relied.detection
                } else {
                    held.detection
                },
                speed_limit_kmh: find_lower_limit(relied.speed_limit_kmh, held.speed_limit_kmh),
                is_stopped: relied.is_stopped || held.is_stopped,
                is_on_sight: relied.is_on_sight || derive_on_sight(held, Some(relied)).is_on_sight,
            })
        };
        self.relied_blocks = self
            .relied_blocks
            .iter()
            .map_while(restrict_block)
            .collect();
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

    /// Adopts the certified `reply` to an open, which adds no block.
    ///
    /// It shows no block as clear, so a block stays as clear as the last request's reply showed it:
    /// the train could have relied on that just as long without the open. A hidden `Clear` also hides a
    /// permit, so an `Unknown` block stays on sight. It proves no switch report fresh, so a stopped block
    /// stays stopped.
    pub(crate) fn adopt_description(&mut self, reply: TrainReply) {
        let update_block = |relied: &HeldBlock| {
            let held = find_block(&reply.authority, relied.segment)?;
            let detection = match (relied.detection, held.detection) {
                (Detection::Clear, Detection::Unknown) => Detection::Clear,
                (_, detection) => detection,
            };
            let held = HeldBlock {
                segment: relied.segment,
                detection,
                is_stopped: held.is_stopped || relied.is_stopped,
                is_on_sight: held.is_on_sight
                    || (relied.is_on_sight && held.detection == Detection::Unknown),
                ..*held
            };
            Some(derive_on_sight(held, Some(relied)))
        };
        match self.relied_blocks.iter().map(update_block).collect() {
            Some(blocks) => self.relied_blocks = blocks,
            // Another process or a removal has released a block.
            None => self.revoke(),
        }
        self.admitted_segments = iter_admitted_segments(&reply).collect();
        self.reply = Some(reply);
    }

    pub(crate) fn lapses_at_us(&self) -> Micros {
        self.validity.lapses_at_us
    }

    /// Returns whether the train may enter `held`. `is_ahead` tells whether a segment is beyond its front.
    fn is_passable(
        &self,
        now: Micros,
        held: &HeldBlock,
        is_ahead: impl Fn(SegmentId) -> bool,
    ) -> bool {
        let is_still_permitted = |block: &UnconfirmedBlock| {
            now < block.validity.lapses_at_us && !block.barrier.is_some_and(is_ahead)
        };
        !held.is_stopped
            && self.is_enterable(held)
            && (self.find_unconfirmed(held.segment)).is_none_or(is_still_permitted)
    }

    /// Judges one block, for a path that also runs through other areas.
    pub(crate) fn find_block_permission(
        &self,
        now: Micros,
        segment: SegmentId,
        is_ahead: impl Fn(SegmentId) -> bool,
    ) -> Option<AreaPermission> {
        let held = *find_block(&self.relied_blocks, segment)?;
        let is_passable = self.is_passable(now, &held, is_ahead);
        (now < self.validity.lapses_at_us && !self.is_stopped())
            .then_some(AreaPermission { held, is_passable })
    }

    pub(crate) fn get_permitted_blocks(
        &self,
        now: Micros,
        is_occupying: impl Fn(SegmentId) -> bool,
    ) -> &[HeldBlock] {
        if now >= self.validity.lapses_at_us || self.is_stopped() {
            return &[];
        }
        let is_entered = |held: &HeldBlock| is_occupying(held.segment);
        let Some(rear_index) = self.relied_blocks.iter().position(is_entered) else {
            return &[];
        };
        let blocks = &self.relied_blocks[rear_index..];
        let entered_count = blocks.iter().take_while(|held| is_entered(held)).count();
        let (entered, ahead) = blocks.split_at(entered_count);
        if entered.iter().any(|held| held.is_stopped) {
            return &[];
        }
        let is_ahead = |segment| find_block(ahead, segment).is_some();
        let is_passable = |held: &&HeldBlock| self.is_passable(now, held, is_ahead);
        &blocks[..entered_count + ahead.iter().take_while(is_passable).count()]
    }
}
