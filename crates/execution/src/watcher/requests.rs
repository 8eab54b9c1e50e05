//! Derives a train's watch, and the sensors that it needs, from a request and its reply.

use super::watches::{NO_FINGERPRINT, StateSet, Subject};
use super::{Context, Priority, Watcher};
use arrayvec::ArrayVec;
use foldhash::fast::FixedState;
use std::hash::BuildHasher;
use vumara_authority::{
    AuthorityEnd, BlockId, Detection, HeldBlock, MAX_PATH_LENGTH, Obstacle, Outcome, Request,
    SegmentId, TICKET_LIFETIME_MS, TrainId, TrainReply,
};
use vumara_protocol::InputRef;
use vumara_protocol::prefetch::prefetch_value;

type BlockList = ArrayVec<BlockId, MAX_PATH_LENGTH>;

/// A request whose reply has passed the monitor.
pub(crate) struct ExecutedRequest<'a> {
    pub(crate) train: TrainId,
    pub(crate) input: InputRef<'a>,
    pub(crate) request: &'a Request,
    pub(crate) reply: &'a TrainReply,
    /// The encoding of `reply`.
    pub(crate) decision: &'a [u8],
}

impl Watcher {
    /// Follows the same `level` of [`vumara_authority::SafetyMonitor::prefetch_request`].
    #[inline]
    pub(crate) fn prefetch_request(
        &self,
        context: &Context<'_>,
        level: usize,
        train: TrainId,
        reply: &TrainReply,
    ) {
        let find_block = |held: Option<&HeldBlock>| context.find_block(held?.segment);
        match level {
            0 => self.watches.prefetch_watch(train),
            1 => {
                let watch = &self.watches.trains[train.0 as usize];
                prefetch_value(watch.subjects.as_slice());
                prefetch_value(watch.awaited_blocks.as_slice());
                let obstructed = reply.outcome.get_obstruction().map(|it| it.0);
                let ends = [reply.authority.first(), reply.authority.last()].map(find_block);
                for block in [ends[0], ends[1], obstructed].into_iter().flatten() {
                    self.watches.prefetch_watchers(block);
                }
            }
            // A release outdates the follower.
            3 => {
                let rear = context.monitor.get_path(train).first();
                if rear != reply.authority.first().map(|held| &held.segment)
                    && let Some(block) = rear.and_then(|&it| context.find_block(it))
                {
                    context.monitor.prefetch_block(block);
                    self.watches.prefetch_first_watch(block);
                }
            }
            _ => {}
        }
    }

    /// Call [`Self::record_path`] before the rules.
    #[inline]
    pub(crate) fn handle_request(&mut self, context: &Context<'_>, executed: &ExecutedRequest<'_>) {
        let hash = FixedState::default().hash_one((executed.input.payload, executed.decision));
        let [fingerprint @ .., _] = (hash | 1).to_le_bytes();
        let index = executed.train.0 as usize;
        let watch = &mut self.watches.trains[index];
        if matches!(executed.reply.outcome, Outcome::Accepted(_)) {
            watch.renewed_at_ms = context.time_ms;
        }
        if watch.fingerprint != fingerprint {
            let is_repeatable = self.handle_changed_request(context, executed);
            self.watches.trains[index].fingerprint = if is_repeatable {
                fingerprint
            } else {
                NO_FINGERPRINT
            };
        }
    }

    /// Returns whether an equal request and reply would need no work.
    fn handle_changed_request(
        &mut self,
        context: &Context<'_>,
        executed: &ExecutedRequest<'_>,
    ) -> bool {
        let ExecutedRequest {
            train,
            input,
            reply,
            ..
        } = *executed;
        self.handle_releases(context, train);
        for held in &reply.authority {
            let block = context.layout.segment_block(held.segment);
            if self.watches.is_watched(block) && self.is_granted(held.segment) {
                self.watches.outdate_block_watchers(block, Priority::Urgent);
            }
        }
        let unknown_blocks = (reply.authority.iter())
            .filter(|held| held.detection == Detection::Unknown)
            .map(|held| context.layout.segment_block(held.segment));
        self.refresh_sensors(input, unknown_blocks.clone());
        if let Outcome::Accepted(end) = reply.outcome {
            self.handle_path(context, executed, end);
        }
        let mut is_repeatable = self.handle_description(context, train, reply);
        if self.switches.has_control() {
            is_repeatable &= self.handle_held_switches(context, input, reply);
        }
        // The queue decided before this extension, after which the claimant may wait for the train.
        let subjects = &self.watches.trains[train.0 as usize].subjects;
        if subjects.iter().any(|it| matches!(it, Subject::Expiry(_)))
            && (reply.authority.last()).is_some_and(|held| self.is_granted(held.segment))
        {
            self.watches.outdate_train(train, Priority::Urgent);
        }
        is_repeatable && unknown_blocks.count() == 0
    }

    /// Returns whether the train held neither `segment` nor its reverse before its request.
    pub(super) fn is_granted(&self, segment: SegmentId) -> bool {
        (self.previous_path.iter()).all(|previous| previous.0 / 2 != segment.0 / 2)
    }

    /// Handles the part of an accepted request's path that the train does not hold.
    fn handle_path(
        &mut self,
        context: &Context<'_>,
        executed: &ExecutedRequest<'_>,
        end: AuthorityEnd,
    ) {
        let (obstruction, held_count) = (end.get_obstruction(), executed.reply.authority.len());
        let mut blocks = BlockList::new();
        if obstruction.is_some() || end == AuthorityEnd::Ready {
            let segments = executed.request.get_path().iter().take(MAX_PATH_LENGTH);
            blocks.extend((segments.skip(held_count)).map_while(|&it| context.find_block(it)));
        } else if (held_count == 0 && !self.previous_path.is_empty())
            || *executed.request == Request::Deregister
        {
            // A deregistration deletes the yield orders that name the train. A recall shows no leader.
            for leader in [executed.train, TrainId::RECALL] {
                (self.watches).outdate_subject(Subject::Claimant(leader), Priority::Urgent);
            }
        }
        let obstacle_index =
            obstruction.and_then(|it| blocks.iter().position(|&block| block == it.0));
        if let (Some((_, Obstacle::Unknown)), Some(index)) = (obstruction, obstacle_index) {
            // The reply names only the first such block, and each would cost three rounds.
            self.refresh_sensors(executed.input, blocks[index..].iter().copied());
        }
        let claim_marks = match executed.request {
            Request::Wait { .. } => 0,
            request => request.get_marks().unwrap_or(0),
        };
        let mark_index = (obstacle_index.unwrap_or(0)..blocks.len())
            .find(|index| claim_marks >> (held_count + index) & 1 != 0);
        blocks.truncate(mark_index.map_or(0, |index| index + 1));
        let awaited_blocks = &mut self.watches.trains[executed.train.0 as usize].awaited_blocks;
        if awaited_blocks[..] != blocks[..] {
            awaited_blocks.clear();
            awaited_blocks.extend_from_slice(&blocks);
            (self.watches).outdate_subject(Subject::Claimant(executed.train), Priority::Urgent);
        }
    }

    /// Makes `train` watch what `reply` shows. Returns whether an equal reply would need no work.
    pub(crate) fn handle_description(
        &mut self,
        context: &Context<'_>,
        train: TrainId,
        reply: &TrainReply,
    ) -> bool {
        let mut has_block_restriction = false;
        for (index, held) in reply.authority.iter().enumerate() {
            // The stored answer of a removed train lists blocks that it no longer holds.
            if let Some(block) = context.find_block(held.segment)
                && context.monitor.find_holder(block) == Some(train)
            {
                let states = match held.detection {
                    // It stays permitted, unless its sensor fails.
                    Detection::Unknown if reply.is_unconfirmed(index) => StateSet::ALL,
                    detection => StateSet::exclude_detection(detection),
                };
                self.watches.watch_held_block(block, states);
                (self.expiries).add_block(context, block, self.switches.has_control());
                if !held.is_stopped {
                    self.switches.record_proof(context, block);
                }
            }
            has_block_restriction |= held.is_stopped
                || (held.speed_limit_kmh.is_some()
                    && held.speed_limit_kmh != context.layout.segment_line_speed_kmh(held.segment));
        }
        if has_block_restriction {
            self.watches.add_subject(Subject::BlockRestriction);
        }
        if let Some(id) = reply.stop_order {
            self.watches.add_subject(Subject::Restriction(id));
        }
        let is_repeatable = match reply.outcome {
            Outcome::Accepted(end) => (end.get_obstruction())
                .filter(|&(block, _)| context.layout.contains_block(block))
                .is_none_or(|(block, obstacle)| {
                    self.watch_obstacle(context, train, block, obstacle)
                }),
            _ => false,
        };
        self.watches.replace_subjects(train);
        is_repeatable
    }

    /// Returns whether an equal reply would need no work.
    fn watch_obstacle(
        &mut self,
        context: &Context<'_>,
        train: TrainId,
        block: BlockId,
        obstacle: Obstacle,
    ) -> bool {
        let (states, is_repeatable) = match obstacle {
            Obstacle::Held { holder } if context.monitor.find_holder(block) == Some(holder) => {
                (StateSet::default(), true)
            }
            Obstacle::Held { holder } => {
                self.watch_claim(context, train, holder);
                (StateSet::default(), false)
            }
            Obstacle::Closed { id } => {
                self.watches.add_subject(Subject::Restriction(id));
                (StateSet::default(), true)
            }
            Obstacle::Occupied => (StateSet::exclude_detection(Detection::Occupied), true),
            Obstacle::Unknown => (StateSet::exclude_detection(Detection::Unknown), false),
            Obstacle::AwaitingClear => {
                self.outdated_sensors.push((block, Priority::Urgent));
                (StateSet::ALL, false)
            }
        };
        self.watches.add_block_subject(block, states);
        is_repeatable
    }

    /// Watches what can end a reservation, withholding, yield order or queue claim of `claimant`.
    fn watch_claim(&mut self, context: &Context<'_>, train: TrainId, claimant: TrainId) {
        self.watches.add_subject(Subject::Command);
        self.watches.add_subject(Subject::Claimant(claimant));
        let Some(watch) = (self.watches.trains.get(claimant.0 as usize))
            .filter(|watch| claimant != train && !watch.awaited_blocks.is_empty())
        else {
            return;
        };
        let expiry_ms = watch.renewed_at_ms + TICKET_LIFETIME_MS;
        if expiry_ms < context.time_ms {
            return;
        }
        for block in BlockList::from_iter(watch.awaited_blocks.iter().copied()) {
            let last_state = context.find_last_report(block).map(|report| report.0);
            let states = last_state.map_or(StateSet::ALL, StateSet::exclude_state);
            self.watches.add_block_subject(block, states);
        }
        self.watches.add_subject(Subject::Expiry(expiry_ms));
    }
}
