//! Checks the blocks that a train asks for: the obstacle that the reply names, and the absence of others.

use super::context::compute_age_limit_ms;
use super::directives::Effect;
use super::passage_candidates::PassageCandidates;
use super::queue::BlockRequest;
use super::replies::{ReplyCheck, is_same_link};
use super::sensors::{Claim, Observation, ReadPoint};
use super::{KnownState, Promise, Statistics, paths};
use std::ops::RangeInclusive;
use vumara_authority::{
    AuthorityEnd, BlockId, Detection, HeldBlock, Obstacle, Outcome, Request, RequestRefusal,
    RestrictionId, SegmentId, TrainId,
};

impl KnownState<'_> {
    /// Returns the reference heights of a clear report that may not be dated after the last release of `block`.
    pub(super) fn find_awaiting_clear_heights(
        &self,
        block: BlockId,
        read_point: &ReadPoint,
    ) -> Option<RangeInclusive<u64>> {
        let (header, holdings) = (self.context.header, &self.holdings);
        let min_height = read_point.min_reference_height;
        let position = read_point.position;
        // A change that raises the age limit gives every block a release.
        let raise_height =
            (header.changes.iter().map(|change| change.link.height)).rfind(|&height| {
                let get_limit_ms = |height| compute_age_limit_ms(header.get_parameters(height));
                height < position.height && get_limit_ms(height) < get_limit_ms(height + 1)
            });
        let release_height = holdings.find_possible_release(block, min_height, position);
        let last_height = (release_height.max(raise_height))
            .map(|it| self.steps.find_last_simultaneous_height(it));
        last_height.map(|it| 0..=it.saturating_sub(1))
    }
}

impl ReplyCheck<'_> {
    pub fn check_claim(
        &self,
        block: BlockId,
        claim: Claim,
        promise: Promise,
        description: &'static str,
    ) {
        let observation = Observation {
            block,
            claim,
            promise,
            description,
        };
        self.known_state
            .sensors
            .check_observation(&self.read_point, observation);
    }

    /// Checks that an extension may take `block`, which is at `index` in the request.
    fn check_extensible(&self, index: usize, block: BlockId, may_pass: bool) {
        let holdings = &self.known_state.holdings;
        let held = self.reply.authority.get(index);
        let may_have = |detection| held.is_none_or(|held| held.detection == detection);
        let release_height = holdings.find_certain_release(block, self.read_point.position);
        let claim = Claim {
            allows_occupied: may_pass && may_have(Detection::Occupied),
            allows_unknown: may_have(Detection::Unknown)
                && held.map_or_else(
                    || may_pass || self.is_permitted(block) != Some(false),
                    |it| it.is_on_sight,
                ),
            clear_heights: (may_have(Detection::Clear)
                || held.is_some_and(|it| self.find_switch_effects(block, it).may_hide_clear))
            .then_some(release_height.unwrap_or(0)..=u64::MAX),
            allows_unconfirmed: false,
        };
        let description = "said to be grantable, which needs a permit, a passage or a clear report dated after its last release,";
        self.check_claim(block, claim, Promise::Rules, description);
    }

    fn check_awaiting_clear(&self, block: BlockId) {
        let claim = Claim {
            clear_heights: self
                .known_state
                .find_awaiting_clear_heights(block, &self.read_point),
            ..Claim::from_detections(&[])
        };
        self.check_claim(
            block,
            claim,
            Promise::Justification,
            "said to have no clear report dated after a release",
        );
    }

    /// Whether the train's yield order names `block`, and makes it `Held` by `holder` if that is given.
    fn has_yield_order(&self, block: BlockId, holder: Option<TrainId>) -> Option<bool> {
        self.known_state
            .yield_orders
            .has_order(self.train, self.read_point.position, |order| {
                order.block == block
                    && holder.is_none_or(|it| it == order.leader.unwrap_or(self.train))
            })
    }

    /// Whether detection may show the train in `blocks[index]`, which it retains (rule 26).
    fn may_have_run_into(&self, blocks: &[BlockId], index: usize) -> bool {
        let is_clear = |&block: &BlockId| {
            let claim = Claim::from_detections(&[Detection::Occupied, Detection::Unknown]);
            !(self.known_state.sensors).is_possible(block, &self.read_point.to_batch_time(), &claim)
        };
        let shows_train =
            |held: &HeldBlock| held.detection == Detection::Occupied && !held.is_on_sight;
        (index == 0 || self.reply.authority.iter().skip(index).any(shows_train))
            && !blocks[index.saturating_sub(1)..=index].iter().any(is_clear)
    }

    fn check_no_yield_order(&self, block: BlockId) {
        if self.has_yield_order(block, None) == Some(true) {
            let reason = format!("the yield order for block={} is ignored", block.0);
            self.report_violation(Promise::Durability, reason);
        }
    }

    /// Checks that `id` is the stop of the train while it holds `blocks`.
    fn check_stop(&self, blocks: &[BlockId], id: Option<RestrictionId>) {
        let (effect, id) = (Effect::Stop(self.train, blocks), id.map(|it| it.0));
        self.known_state
            .check_effect(&self.read_point, effect, id, &PassageCandidates::default());
    }

    /// Describes `blocks[index]` of a `Move` with `marks` for the queue.
    fn build_block_request(&self, blocks: &[BlockId], marks: u64, index: usize) -> BlockRequest {
        let position = self.read_point.position;
        let retained_count = self.step.retained_count.unwrap_or(index);
        let mut tickets = self.known_state.tickets.iter_of_train(self.train, position);
        BlockRequest {
            train: self.train,
            block: blocks[index],
            has_ticket_rank: match (retained_count..index).any(|it| paths::is_marked(marks, it)) {
                true => Some(false),
                false => (tickets.find(|it| it.is_certain(position)))
                    .map(|it| it.get_entries()[0] == blocks[retained_count]),
            },
        }
    }

    /// Whether `holder` may be the rival on `segment`, which is in `block`.
    fn may_be_rival(&self, holder: TrainId, block: BlockId, segment: SegmentId) -> bool {
        let position = self.read_point.position;
        let is_other_position = |held| !is_same_link(segment, held);
        match holder == self.train {
            true => self.known_state.holdings.may_be_withheld_for(
                Some(holder),
                is_other_position,
                block,
                position,
            ),
            false => self.known_state.may_be_holder(holder, block, position),
        }
    }

    /// Checks that `blocks[index]` has no rival and no closure, and that no stop keeps a moving train out.
    fn check_first_obstacles_absent(&self, blocks: &[BlockId], index: usize) {
        let (known_state, read_point, block) = (self.known_state, &self.read_point, blocks[index]);
        known_state.check_holder(read_point, block, None, Some(self.train));
        known_state.check_closure(read_point, block, None, &self.get_passage(block, None));
        if self.step.may_be_accepted_move() {
            self.check_stop(&[block], None);
        }
        if self.step.may_be_accepted_move() && self.step.retained_count == Some(index) {
            self.check_stop(&blocks[..self.step.min_retained_count], None);
        }
    }

    /// Checks that `blocks[index]` is `Held` because of a rival, a yield order or the queue.
    fn check_held(
        &self,
        request: &Request,
        blocks: &[BlockId],
        index: usize,
        holder: TrainId,
        statistics: &mut Statistics,
    ) {
        let (known_state, read_point, block) = (self.known_state, &self.read_point, blocks[index]);
        // Only the end of a claim tells the queue from the other causes.
        let is_queued = paths::is_queueing(request).then_some(matches!(
            self.reply.outcome,
            Outcome::Accepted(AuthorityEnd::Queued { .. })
        ));
        let may_be_rival = is_queued != Some(true)
            && self.may_be_rival(holder, block, paths::get_path(request)[index]);
        if !may_be_rival && let Some(marks) = request.get_marks() {
            if is_queued != Some(true) && self.has_yield_order(block, Some(holder)) != Some(false) {
                return self.check_first_obstacles_absent(blocks, index);
            }
            let block_request = self.build_block_request(blocks, marks, index);
            if is_queued != Some(false)
                && (known_state.may_be_queued(block_request, holder, read_point.position)
                    || is_queued.is_some() && known_state.tickets.is_unknown)
                && paths::find_mark(request, index).is_some()
            {
                self.check_first_obstacles_absent(blocks, index);
                statistics.queued_block_count += 1;
                self.check_no_yield_order(block);
                let may_pass = self.get_passage(block, None).exists != Some(false);
                return self.check_extensible(index, block, may_pass);
            }
        }
        if is_queued == Some(true) {
            let reason = format!("block={} is not queued for train={}", block.0, holder.0);
            return self.report_violation(Promise::Justification, reason);
        }
        if holder == self.train && !may_be_rival {
            let reason = format!("the train itself is said to obstruct block={}", block.0);
            self.report_violation(Promise::Justification, reason);
        }
        known_state.check_holder(read_point, block, Some(holder), None);
    }

    /// Checks that `blocks[index]` is `Closed` because of a closure, or a stop of the train or the block.
    fn check_closed(&self, blocks: &[BlockId], index: usize, id: RestrictionId) {
        let (known_state, read_point, block) = (self.known_state, &self.read_point, blocks[index]);
        known_state.check_holder(read_point, block, None, Some(self.train));
        let passage = self.get_passage(block, None);
        let is_lowest = |effect, id| {
            known_state
                .directives
                .check_effect(read_point.position, effect, id, &passage)
                .is_ok()
        };
        let is_stop = |blocks| is_lowest(Effect::Stop(self.train, blocks), Some(id.0));
        // The train's own stop takes precedence, even over a lower `StopBlocks` of the block.
        let held_blocks = &blocks[..self.step.min_retained_count];
        let may_have_no_stop = || is_lowest(Effect::Stop(self.train, held_blocks), None);
        let may_be_stopped = self.step.may_be_accepted_move()
            && is_lowest(Effect::Closure(block), None)
            && (is_stop(&blocks[index..=index]) && may_have_no_stop()
                || (self.step.retained_count == Some(index) && is_stop(&blocks[..index])));
        if !may_be_stopped {
            known_state.check_closure(read_point, block, Some(id), &passage);
        }
    }

    /// Checks the named obstacle of `blocks[index]`, and the absence of those that take precedence.
    fn check_obstacle(
        &self,
        request: &Request,
        blocks: &[BlockId],
        index: usize,
        obstacle: Option<Obstacle>,
        statistics: &mut Statistics,
    ) {
        let (known_state, read_point, block) = (self.known_state, &self.read_point, blocks[index]);
        let segment = paths::get_path(request)[index];
        match obstacle {
            Some(Obstacle::Held {
                holder: TrainId::CLAMP,
            }) if self.step.may_be_accepted_move() => {
                self.check_no_yield_order(block);
                self.check_first_obstacles_absent(blocks, index);
                return self.check_clamp_obstacle(block, segment, true);
            }
            Some(Obstacle::Held { holder }) => {
                return self.check_held(request, blocks, index, holder, statistics);
            }
            Some(Obstacle::Closed { id }) => return self.check_closed(blocks, index, id),
            Some(_) => {
                self.check_no_yield_order(block);
                self.check_clamp_obstacle(block, segment, false);
            }
            None => {}
        }
        self.check_first_obstacles_absent(blocks, index);
        let passage = self.get_passage(block, None);
        if passage.exists == Some(true) && obstacle != Some(Obstacle::AwaitingClear) {
            let reason = format!("the passage on block={} is ignored", block.0);
            self.report_violation(Promise::Durability, reason);
        }
        match obstacle {
            Some(Obstacle::Occupied) => {
                known_state.check_detection(read_point, block, Detection::Occupied)
            }
            Some(Obstacle::Unknown) => {
                known_state.check_detection(read_point, block, Detection::Unknown);
                if self.is_permitted(block) == Some(true) {
                    self.report_violation(
                        Promise::Durability,
                        format!("the permit for block={} is ignored", block.0),
                    );
                }
            }
            Some(_) => self.check_awaiting_clear(block),
            None => {
                let claim = Claim::from_detections(&[Detection::Clear, Detection::Unknown]);
                self.check_claim(block, claim, Promise::Freshness, "said not to be occupied");
            }
        }
    }

    /// Checks the blocks of `request` from `retained_count` up to and including the obstacle.
    pub fn check_new_blocks(
        &self,
        request: &Request,
        retained_count: usize,
        statistics: &mut Statistics,
    ) {
        let Self {
            known_state,
            read_point,
            reply,
            ..
        } = self;
        let (layout, path) = (&known_state.context.header.layout, paths::get_path(request));
        let obstacle_index =
            paths::find_obstacle_index(layout, request, reply.outcome, reply.authority.len())
                .unwrap_or(0);
        let blocks = &paths::list_blocks(layout, path);
        if let Some(block) = reply.find_recalled_block() {
            statistics.recall_count += 1;
            if self.has_yield_order(block, None) == Some(false)
                && !self.may_be_misaligned(block, &reply.authority[obstacle_index])
            {
                let reason = format!("no yield order explains the recall of block={}", block.0);
                self.report_violation(Promise::Justification, reason);
            }
            let is_occupied =
                |index: usize| reply.authority[index].detection == Detection::Occupied;
            if obstacle_index == 0 {
                known_state.check_detection(&read_point.to_batch_time(), block, Detection::Clear);
            } else if is_occupied(obstacle_index - 1)
                && is_occupied(obstacle_index)
                && !reply.authority[obstacle_index].is_on_sight
            {
                let reason = format!("the train has run into the recalled block={}", block.0);
                self.report_violation(Promise::Justification, reason);
            }
            return;
        }
        if let Some(marks) = request.get_marks() {
            if retained_count < obstacle_index {
                self.check_stop(&blocks[..self.step.min_retained_count], None);
            }
            for (index, &block) in blocks[..obstacle_index].iter().enumerate() {
                let is_ignored = self.has_yield_order(block, None) == Some(true)
                    && (index >= retained_count || !self.may_have_run_into(blocks, index));
                if is_ignored {
                    self.check_no_yield_order(block);
                }
            }
            let unqueued_end = match reply.outcome {
                Outcome::Accepted(AuthorityEnd::Ready | AuthorityEnd::Queued { .. }) => {
                    obstacle_index
                }
                _ => reply.authority.len(),
            };
            for index in retained_count..unqueued_end {
                known_state
                    .check_grant_order(read_point, self.build_block_request(blocks, marks, index));
            }
        }
        let free_end = match reply.outcome {
            Outcome::Accepted(AuthorityEnd::Queued { .. }) => {
                paths::find_mark(request, obstacle_index).map_or(obstacle_index, |index| index + 1)
            }
            _ => obstacle_index,
        };
        for (index, &block) in blocks[..free_end].iter().enumerate().skip(retained_count) {
            // The check of exclusion covers the holders of granted blocks.
            match index < reply.authority.len() {
                true => statistics.granted_block_count += 1,
                false => known_state.check_holder(read_point, block, None, Some(self.train)),
            }
            let passage = self.get_passage(block, reply.authority.get(index));
            let may_pass = passage.exists != Some(false);
            known_state.check_closure(read_point, block, None, &passage);
            match request {
                Request::Register { .. } if may_pass => {}
                Request::Register { .. } => {
                    let claim = Claim::from_detections(&[Detection::Occupied]);
                    self.check_claim(
                        block,
                        claim,
                        Promise::Rules,
                        "said to be fit for a registration",
                    );
                }
                _ => {
                    self.check_stop(&[block], None);
                    self.check_clamp_obstacle(block, path[index], false);
                    self.check_extensible(index, block, may_pass);
                }
            }
        }
        let obstacle = match reply.outcome {
            Outcome::Accepted(
                AuthorityEnd::Obstructed { obstacle, .. } | AuthorityEnd::Queued { obstacle, .. },
            ) => Some(obstacle),
            Outcome::Accepted(AuthorityEnd::Due { block, obstacle }) => {
                if matches!(obstacle, Obstacle::Held { .. } | Obstacle::Occupied)
                    && !known_state.may_be_overtaken(self.train, block, read_point.position)
                {
                    let reason = format!("no train that asked later has taken block={}", block.0);
                    self.report_violation(Promise::Justification, reason);
                }
                Some(obstacle)
            }
            Outcome::Refused(RequestRefusal::BlockHeld { holder, .. }) => {
                Some(Obstacle::Held { holder })
            }
            Outcome::Refused(RequestRefusal::BlockClosed { id, .. }) => {
                Some(Obstacle::Closed { id })
            }
            Outcome::Refused(RequestRefusal::BlockNotOccupied { .. }) => None,
            _ => return,
        };
        self.check_obstacle(request, blocks, obstacle_index, obstacle, statistics);
    }
}
