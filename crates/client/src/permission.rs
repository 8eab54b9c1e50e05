//! Rules 11 and 12: where a train may move.

use vumara_authority::{
    Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, Request, SegmentId, TrainReply,
};

use crate::Micros;

#[derive(Default)]
pub(crate) struct Permission {
    /// The certified reply to the newest request that has one.
    pub(crate) reply: Option<TrainReply>,
    /// The part of that reply's authority that every later request has retained, rear first. Here
    /// `is_on_sight` says how a train moves in the block. Only the reply's flag admits it.
    relied_blocks: Vec<HeldBlock>,
    /// When the last accepted request was first sent.
    accepted_sent_us: Micros,
    /// Only an accepted request moves it later.
    lapses_at_us: Micros,
    /// When the application's newest request was first sent. Its repetitions count as sent then.
    request_sent_us: Micros,
    /// The shortest lifetime that has applied since then.
    request_lifetime_us: Micros,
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

fn find_block(blocks: &[HeldBlock], segment: SegmentId) -> Option<&HeldBlock> {
    (blocks.iter()).find(|held| is_same_link(held.segment, segment))
}

impl Permission {
    /// Stops relying on every block that `request` does not retain. Call it before sending.
    ///
    /// The retained blocks are adjacent, even if the path is disconnected.
    pub(crate) fn restrict_to_request(&mut self, request: &Request) {
        let (Request::Register { path } | Request::Move { path, .. }) = request;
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

    /// Returns when a permission that the newest request obtains would lapse.
    pub(crate) fn get_request_deadline(&self) -> Micros {
        self.request_sent_us + self.request_lifetime_us
    }

    /// Applies a changed lifetime, if it is shorter. A longer one applies only to later requests,
    /// since the train may have been removed under the earlier one.
    pub(crate) fn limit_lifetime(&mut self, lifetime_us: Micros) {
        self.request_lifetime_us = self.request_lifetime_us.min(lifetime_us);
        self.lapses_at_us = self.lapses_at_us.min(self.accepted_sent_us + lifetime_us);
    }

    /// Permits nothing until a request that has not been sent yet is accepted.
    pub(crate) fn revoke(&mut self) {
        self.limit_lifetime(0);
    }

    /// Adopts the certified `reply` to the newest request, or to a repetition of it.
    pub(crate) fn adopt_reply(&mut self, reply: TrainReply) {
        if matches!(reply.outcome, Outcome::Accepted(_)) {
            self.accepted_sent_us = self.request_sent_us;
            self.lapses_at_us = self.get_request_deadline();
        }
        self.relied_blocks = (reply.authority.iter())
            .map(|held| derive_on_sight(*held, find_block(&self.relied_blocks, held.segment)))
            .collect();
        self.reply = Some(reply);
    }

    /// Adopts the certified `reply` to an open, which adds no block.
    ///
    /// It shows no block as clear, so a block stays as clear as the last request's reply showed it:
    /// the train could have relied on that just as long without the open. A hidden `Clear` also hides a
    /// permit, so an `Unknown` block stays on sight.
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
        self.reply = Some(reply);
    }

    pub(crate) fn lapses_at_us(&self) -> Micros {
        self.lapses_at_us
    }

    pub(crate) fn get_permitted_blocks(
        &self,
        now: Micros,
        is_occupying: impl Fn(SegmentId) -> bool,
    ) -> &[HeldBlock] {
        let Some(reply) = &self.reply else {
            return &[];
        };
        if now >= self.lapses_at_us || reply.is_removed || reply.stop_order.is_some() {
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
        let is_admitted =
            |segment| find_block(&reply.authority, segment).is_some_and(|held| held.is_on_sight);
        let is_passable = |held: &&HeldBlock| {
            !held.is_stopped && (held.detection == Detection::Clear || is_admitted(held.segment))
        };
        &blocks[..entered_count + ahead.iter().take_while(is_passable).count()]
    }
}
