//! What a train has asked one area, and what the area has answered.

use vumara_authority::{
    AuthorityEnd, HeldBlock, Outcome, Request, SegmentId, TICKET_LIFETIME_MS, TrainReply,
};

use crate::SILENCE_TIMEOUT_US;
use crate::claims::PartState;

/// The most segments that fit into the two lists of a `Release`.
const MAX_RELEASE_LENGTH: usize = 125;

/// A deregistration that the area has not answered yet. It precedes every other request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Deregistration {
    /// No area has answered it. The process may be fenced, so a later one must not inherit it.
    Requested,
    /// Another area has answered it. An earlier process may have stored it, if no other has followed that.
    Confirmed,
    /// An earlier process stored it. It ends if the train holds a block, which may be of a later journey.
    Restored,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct AreaState {
    /// The position of the area's `cluster_id` in ascending order.
    pub(crate) rank: usize,
    /// Whether the area has answered the first session opening.
    pub(crate) has_answered: bool,
    /// The segments that this process has held without a gap before them, and has not omitted since.
    pub(crate) reached_segments: Vec<SegmentId>,
    /// The blocks of the newest reply that no later request has omitted.
    pub(crate) held_blocks: Vec<HeldBlock>,
    /// Whether the newest reply lists any block.
    pub(crate) has_listed_blocks: bool,
    /// The part of an attempt that is open, or the segments that the train is giving back.
    pub(crate) provisional_segments: Vec<SegmentId>,
    /// Those of this process's last attempt, unless the train could have used them or has released them.
    pub(crate) unused_segments: Vec<SegmentId>,
    /// The last segment at a border that the application has named.
    pub(crate) border_segment: Option<SegmentId>,
    pub(crate) deregistration: Option<Deregistration>,
    /// The area's share of the application's registration, while that waits for `deregistration`.
    pub(crate) deferred_registration: Option<Request>,
    pub(crate) last_request: Option<Request>,
    /// When the first request since the last reply was sent.
    pub(crate) unanswered_since_us: Option<u64>,
    /// When `last_request` was sent.
    requested_at_us: u64,
    /// The application has renewed `last_request`, whose answer may precede that call. Another request
    /// follows the answer.
    pub(crate) is_renewal_deferred: bool,
    /// `last_request` is such a renewal, and equals the request that the newest reply answers.
    pub(crate) is_renewal_of_answer: bool,
    /// How long the newest answered request took.
    latency_us: u64,
    /// Whether the newest reply is to a request that was refused, and that omits a held block.
    pub(crate) has_failed_release: bool,
    pub(crate) part_state: PartState,
    /// Whether the newest request was obstructed or refused, so that the train may have a ticket.
    is_pending: bool,
    /// Whether a recovery may have lost the effect of `last_request`, or of an earlier process's.
    pub(crate) is_request_lost: bool,
    is_recalled: bool,
    is_removed: bool,
    has_stop_order: bool,
    /// Whether a stop applied to an earlier process, or before a release, and the area has not
    /// answered since.
    pub(crate) has_restored_stop: bool,
}

/// Segments 2k and 2k + 1 are each other's reverse.
pub fn is_same_link(first: SegmentId, second: SegmentId) -> bool {
    first.0 | 1 == second.0 | 1
}

pub(crate) fn contains_link(segments: &[SegmentId], segment: SegmentId) -> bool {
    segments.iter().any(|&it| is_same_link(it, segment))
}

impl AreaState {
    pub(crate) fn new(rank: usize) -> Self {
        Self {
            rank,
            ..Self::default()
        }
    }

    fn iter_usable_blocks(&self) -> impl Iterator<Item = &HeldBlock> {
        (self.held_blocks.iter())
            .filter(|held| !contains_link(&self.provisional_segments, held.segment))
    }

    /// Returns the block of `segment` if it is held and not provisional.
    pub(crate) fn find_usable_block(&self, segment: SegmentId) -> Option<&HeldBlock> {
        (self.iter_usable_blocks()).find(|held| is_same_link(held.segment, segment))
    }

    /// Returns the segments that the train keeps while this area's stop order applies. They include
    /// one at a border, or a console would take them as proof that the train is in this area.
    pub(crate) fn list_stopped_segments(&self) -> Vec<SegmentId> {
        let border_block = (self.border_segment).and_then(|it| self.find_usable_block(it));
        let is_kept = |held: &&HeldBlock| border_block.is_none_or(|it| it == *held);
        let blocks = self.iter_usable_blocks().filter(is_kept);
        Vec::from_iter(blocks.filter(|_| self.has_stop_order).map(|it| it.segment))
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_removed
            || self.has_restored_stop
            || (self.has_stop_order && self.iter_usable_blocks().next().is_some())
    }

    /// Returns the request that keeps `path`, and asks for nothing.
    pub(crate) fn build_release(&self, path: Vec<SegmentId>) -> Request {
        let unused = (self.unused_segments.iter().copied()).take(MAX_RELEASE_LENGTH - path.len());
        match Vec::from_iter(unused) {
            unused if unused.is_empty() && !path.is_empty() => Request::Enter { path, marks: 0 },
            unused => Request::Release { path, unused },
        }
    }

    /// Removes the segments that the train can use from `unused_segments`.
    pub(crate) fn update_unused_segments(&mut self) {
        let mut segments = std::mem::take(&mut self.unused_segments);
        segments.retain(|&it| self.find_usable_block(it).is_none());
        self.unused_segments = segments;
    }

    /// Returns the pending deregistration if it is due, and the deferred registration after it.
    pub(crate) fn take_journey_request(&mut self, is_renewal: bool) -> Option<Request> {
        let is_sent = self.last_request == Some(Request::Deregister) && !self.is_request_lost;
        match self.deregistration {
            None => self.deferred_registration.take(),
            Some(_) => {
                (self.has_answered && (is_renewal || !is_sent)).then_some(Request::Deregister)
            }
        }
    }

    pub(crate) fn count_granted_provisional_segments(&self) -> usize {
        self.held_blocks.len() - self.iter_usable_blocks().count()
    }

    /// Whether a stop or a recall of this area rules out an extension in any area.
    pub(crate) fn bars_extension(&self) -> bool {
        self.is_stopping() || (self.is_recalled && !self.held_blocks.is_empty())
    }

    /// Whether a held block has a stop or an unproven switch. Only this area can tell which, and it
    /// extends the path only in the latter case.
    pub(crate) fn has_stopped_block(&self) -> bool {
        self.iter_usable_blocks().any(|it| it.is_stopped)
    }

    /// Whether the train is known to hold exactly `path` here, and to have no ticket.
    pub(crate) fn is_settled_at(&self, path: &[SegmentId]) -> bool {
        self.has_answered
            && !self.is_pending
            && !self.is_request_lost
            && self.unanswered_since_us.is_none()
            && self.held_blocks.iter().map(|held| &held.segment).eq(path)
    }

    /// Whether the area is known to have no block, ticket, removal or ended journey of the train.
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_removed && self.deregistration.is_none() && self.is_settled_at(&[])
    }

    pub(crate) fn record_request(&mut self, now_us: u64, request: &Request) {
        self.has_restored_stop |= self.is_stopping();
        self.is_renewal_of_answer = self.is_renewal_deferred
            && self.unanswered_since_us.is_none()
            && self.last_request.as_ref() == Some(request);
        (self.last_request, self.is_request_lost) = (Some(request.clone()), false);
        self.unanswered_since_us.get_or_insert(now_us);
        (self.requested_at_us, self.is_renewal_deferred) = (now_us, false);
        self.drop_omitted_blocks();
    }

    /// The held blocks stay until the next reply, since the train may be braking in them.
    pub(crate) fn record_recovery(&mut self) {
        self.is_request_lost |=
            std::mem::take(&mut self.has_answered) || self.last_request.is_some();
        if self.last_request == Some(Request::Deregister) {
            self.deregistration.get_or_insert(Deregistration::Confirmed);
        }
    }

    /// Whether the area may get a request for the application's move.
    pub(crate) fn takes_requests(&self) -> bool {
        self.has_answered && self.deregistration.is_none()
    }

    pub(crate) fn is_claiming(&self) -> bool {
        matches!(self.last_request, Some(Request::Claim { .. }))
    }

    /// Whether the last request queues for a part without taking it.
    pub(crate) fn is_queueing(&self) -> bool {
        self.is_claiming() || matches!(self.last_request, Some(Request::Wait { .. }))
    }

    /// Returns from when the area is silent. One that answers slowly gets twice its latency, or no
    /// attempt that includes it could end.
    pub(crate) fn find_silence_deadline(&self) -> Option<u64> {
        Some(self.unanswered_since_us? + self.compute_silence_timeout_us())
    }

    fn compute_silence_timeout_us(&self) -> u64 {
        (2 * self.latency_us).clamp(SILENCE_TIMEOUT_US, 1_000 * TICKET_LIFETIME_MS)
    }

    /// Whether `request` may still be answered. Its renewal would supersede that answer, so an area
    /// that is slower than the application would never give one.
    pub(crate) fn is_awaiting(&self, now_us: u64, request: &Request) -> bool {
        self.unanswered_since_us.is_some()
            && self.last_request.as_ref() == Some(request)
            && now_us
                < self.requested_at_us + self.compute_silence_timeout_us() + SILENCE_TIMEOUT_US
    }

    /// An area refuses a `Register` or a `Move` of the planner if the train holds a block there.
    fn drop_omitted_blocks(&mut self) {
        if let Some(request) = &self.last_request
            && !matches!(request, Request::Register { .. } | Request::Move { .. })
        {
            (self.held_blocks).retain(|held| contains_link(request.get_path(), held.segment));
            (self.reached_segments).retain(|&it| contains_link(request.get_path(), it));
        }
    }

    pub(crate) fn record_stops(&mut self, reply: &TrainReply) {
        self.is_removed |= reply.is_removed;
        self.has_stop_order |= reply.stop_order.is_some();
        for stopped in reply.authority.iter().filter(|it| it.is_stopped) {
            for held in &mut self.held_blocks {
                held.is_stopped |= is_same_link(held.segment, stopped.segment);
            }
        }
    }

    pub(crate) fn record_reply(&mut self, now_us: u64, reply: &TrainReply) {
        (self.has_answered, self.has_restored_stop) = (true, false);
        self.held_blocks.clone_from(&reply.authority);
        self.has_listed_blocks = !reply.authority.is_empty();
        (self.is_removed, self.has_stop_order) = (reply.is_removed, reply.stop_order.is_some());
        if reply.outcome == Outcome::Described {
            let has_blocks = self.has_listed_blocks;
            (self.deregistration).take_if(|it| *it == Deregistration::Restored && has_blocks);
            // The last request may still execute.
            return self.drop_omitted_blocks();
        }
        if self.unanswered_since_us.take().is_some() {
            self.latency_us = now_us.saturating_sub(self.requested_at_us);
        }
        match (&self.last_request, reply.outcome) {
            (Some(Request::Release { .. }), Outcome::Accepted(_)) => self.unused_segments.clear(),
            // Only a removal refuses it, which has ended the journey. A reinstatement begins another.
            (Some(Request::Deregister), _) => self.deregistration = None,
            _ => {}
        }
        let path = self
            .last_request
            .as_ref()
            .map_or(&[][..], Request::get_path);
        self.has_failed_release =
            !(reply.authority.iter()).all(|held| contains_link(path, held.segment));
        self.is_recalled = reply.find_recalled_block().is_some();
        self.is_pending = !self.is_recalled
            && !matches!(
                reply.outcome,
                Outcome::Accepted(AuthorityEnd::PathEnd | AuthorityEnd::Unmarked)
            );
        self.part_state = PartState::from_outcome(reply.outcome, self.is_claiming());
    }
}
