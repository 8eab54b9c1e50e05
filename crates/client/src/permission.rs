//! Rules 11 and 12: where a train may move.

use vumara_authority::{Detection, HeldBlock, Outcome, Request, SegmentId, TrainReply};

use crate::Micros;

#[derive(Default)]
pub(crate) struct Permission {
    /// The certified reply to the newest request that has one.
    pub(crate) reply: Option<TrainReply>,
    /// The part of that reply's authority that every later request has retained, rear first.
    relied_blocks: Vec<HeldBlock>,
    lapses_at_us: Micros,
}

impl Permission {
    /// Stops relying on every block that `request` does not retain. Call it before sending.
    pub(crate) fn restrict_to_request(&mut self, request: &Request) {
        let (Request::Register { path } | Request::Move { path, .. }) = request;
        let retain_block = |&segment: &SegmentId| {
            // Segments 2k and 2k + 1 are each other's reverse.
            let held = self
                .relied_blocks
                .iter()
                .find(|held| held.segment.0 | 1 == segment.0 | 1)?;
            Some(HeldBlock { segment, ..*held })
        };
        self.relied_blocks = path.iter().map_while(retain_block).collect();
    }

    /// Adopts the certified `reply` to the newest request. If the request was accepted, permission
    /// lasts until `renewed_until_us`.
    pub(crate) fn adopt_reply(&mut self, reply: TrainReply, renewed_until_us: Micros) {
        if matches!(reply.outcome, Outcome::Accepted(_)) {
            self.lapses_at_us = renewed_until_us;
        }
        self.relied_blocks.clone_from(&reply.authority);
        self.reply = Some(reply);
    }

    /// The reply to an open shows no block as clear. This keeps what the last request's reply showed,
    /// which the train could have relied on just as long without the open.
    pub(crate) fn keep_clear_blocks(&self, reply: &mut TrainReply) {
        for held in (reply.authority.iter_mut()).filter(|held| held.detection == Detection::Unknown)
        {
            let is_clear =
                |it: &HeldBlock| (it.segment, it.detection) == (held.segment, Detection::Clear);
            if self.relied_blocks.iter().any(is_clear) {
                held.detection = Detection::Clear;
            }
        }
    }

    pub(crate) fn lapses_at_us(&self) -> Micros {
        self.lapses_at_us
    }

    pub(crate) fn get_permitted_blocks(
        &self,
        now: Micros,
        is_occupying: impl Fn(SegmentId) -> bool,
    ) -> &[HeldBlock] {
        let is_stopped = |reply: &TrainReply| reply.is_removed || reply.stop_order.is_some();
        if now >= self.lapses_at_us || self.reply.as_ref().is_none_or(is_stopped) {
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
        let is_passable = |held: &&HeldBlock| {
            !held.is_stopped && (held.detection == Detection::Clear || held.is_on_sight)
        };
        &blocks[..entered_count + ahead.iter().take_while(is_passable).count()]
    }
}
