//! Train requests and their replies (rules 4 to 9), with passages (rules 20 and 21) and
//! borders (rule 29).

use vumara_authority::{
    AuthorityEnd, BlockId, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Obstacle,
    Outcome, Request, RequestRefusal, SegmentId, TrainId, TrainReply, TrainStatus, Withholding,
};

use crate::Tables;
use crate::extension::Extension;
use crate::passages::find_passage;
use crate::trains::PathBuffer;

impl Tables {
    /// Runs every check before the first change, so that a refused `request` changes nothing.
    pub(crate) fn execute_request(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, RequestRefusal> {
        let path = request.get_path();
        if self.trains.get_status(train) != TrainStatus::Active {
            return Err(RequestRefusal::TrainRemoved);
        }
        if path.len() > MAX_PATH_LENGTH {
            return Err(RequestRefusal::PathTooLong);
        }
        match (request, self.trains.is_registered(train)) {
            (Request::Register { .. }, true) => Err(RequestRefusal::AlreadyRegistered),
            (Request::Register { .. }, false) => self.register_train(train, judged_at_ms, path),
            (Request::Move { .. }, false) => Err(RequestRefusal::NotRegistered),
            (Request::Deregister, _) => {
                self.deregister_train(train);
                Ok(AuthorityEnd::PathEnd)
            }
            (Request::Release { unused, .. }, _) if path.is_empty() => {
                self.retain_path(train, &self.trains.read_path(train), &[], unused);
                self.tickets.remove_ticket(train);
                Ok(AuthorityEnd::PathEnd)
            }
            (_, false) if path.is_empty() => {
                self.tickets.remove_ticket(train);
                Ok(AuthorityEnd::PathEnd)
            }
            _ => self.move_train(train, judged_at_ms, request),
        }
    }

    fn register_train(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        path: &[SegmentId],
    ) -> Result<AuthorityEnd, RequestRefusal> {
        if path.is_empty() {
            return Err(RequestRefusal::EmptyPath);
        }
        for (&segment, block) in path.iter().zip(self.validate_path(path, true)?) {
            let passage = self.passages.get_passage(train, block);
            if let Some(holder) = self.find_rival(train, segment) {
                return Err(RequestRefusal::BlockHeld { block, holder });
            }
            if let Some(id) = self.restrictions.find_closure(block, passage) {
                return Err(RequestRefusal::BlockClosed { block, id });
            }
            if passage.is_none()
                && self.blocks.get_detection(block, judged_at_ms) != Detection::Occupied
            {
                return Err(RequestRefusal::BlockNotOccupied { block });
            }
        }
        self.tickets.remove_ticket(train);
        // No ticket number is below rank 0, so a registration overtakes no train.
        self.grant_path(train, path, 0, |_| 0);
        for &segment in path {
            self.clear_commanded_positions(self.get_block(segment));
        }
        Ok(AuthorityEnd::PathEnd)
    }

    /// Executes a `Move` or a border request.
    fn move_train(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, RequestRefusal> {
        let path = request.get_path();
        let is_border_request = !matches!(request, Request::Move { .. });
        if path.is_empty() {
            self.deregister_train(train);
            return Ok(AuthorityEnd::PathEnd);
        }
        let blocks = self.validate_path(path, is_border_request)?;
        let starts_at_border = is_border_request && self.is_entering(path[0]);
        if !starts_at_border && !self.trains.is_in_path(train, blocks[0]) {
            return Err(RequestRefusal::FirstBlockNotHeld);
        }
        let retained_count = self.count_retained_blocks(train, &blocks)?;
        let held_path = self.trains.read_path(train);
        if held_path[..] != path[..retained_count] {
            for (index, &segment) in path[..retained_count].iter().enumerate() {
                let reverse = self.configuration.layout.segment_reverse(segment);
                if !held_path.contains(&segment) && !held_path.contains(&reverse) {
                    return Err(RequestRefusal::SegmentMismatch { index: index as u8 });
                }
            }
            let unused = request.get_unused_segments();
            self.retain_path(train, &held_path, &path[..retained_count], unused);
        }

        let mut recalled_block = None;
        if let Some(order) = self.yield_orders.get_order(train)
            && self.trains.is_in_path(train, order.block)
        {
            if self.has_run_into(train, order.block, &blocks[..retained_count]) {
                self.yield_orders.delete_order(train);
            } else {
                recalled_block = Some(order.block);
            }
        }
        if let Some(block) =
            recalled_block.or_else(|| self.find_misaligned_block(&path[..retained_count], &blocks))
        {
            self.tickets.remove_ticket(train);
            let holder = TrainId::RECALL;
            return Ok(AuthorityEnd::Obstructed {
                block,
                obstacle: Obstacle::Held { holder },
            });
        }
        if retained_count == path.len() {
            self.tickets.remove_ticket(train);
            return Ok(AuthorityEnd::PathEnd);
        }
        let extension = Extension {
            train,
            judged_at_ms,
            path,
            marks: request.get_marks().unwrap_or(0),
            retained_count,
            is_paused: matches!(request, Request::Wait { .. }),
        };
        Ok(match request {
            Request::Claim { .. } | Request::Wait { .. } => self.claim_path(&extension),
            _ => self.extend_path(&extension),
        })
    }

    /// Whether detection shows `train` in `target`, which is one of its `retained_blocks` (rule 26).
    fn has_run_into(&self, train: TrainId, target: BlockId, retained_blocks: &[BlockId]) -> bool {
        let mut is_previous_clear = false;
        let mut has_passed_target = false;
        for (index, &block) in retained_blocks.iter().enumerate() {
            let detection = self.blocks.get_detection(block, self.batch_time_ms);
            if block == target {
                if detection == Detection::Clear || is_previous_clear {
                    return false;
                }
                has_passed_target = true;
            }
            let shows_train = detection == Detection::Occupied
                && self.passages.get_passage(train, block).is_none();
            if has_passed_target && (index == 0 || shows_train) {
                return true;
            }
            is_previous_clear = detection == Detection::Clear;
        }
        false
    }

    /// Whether the entry of `segment` is a border.
    fn is_entering(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        layout
            .boundary_border(layout.segment_entry(segment))
            .is_some()
    }

    /// Whether the exit of `segment` is a border.
    fn is_leaving(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        layout
            .boundary_border(layout.segment_exit(segment))
            .is_some()
    }

    /// Counts the leading `blocks` that `train` holds, and checks that it holds no later one.
    fn count_retained_blocks(
        &self,
        train: TrainId,
        blocks: &[BlockId],
    ) -> Result<usize, RequestRefusal> {
        let mut retained_count = 0;
        for (index, &block) in blocks.iter().enumerate() {
            if self.trains.is_in_path(train, block) {
                if index != retained_count {
                    return Err(RequestRefusal::HeldBlockAfterGap { index: index as u8 });
                }
                retained_count += 1;
            }
        }
        Ok(retained_count)
    }

    /// Makes `train` hold `path`, of which it already holds the first `retained_count` segments.
    /// `get_rank` maps an index of `path` to its rank (rule 25).
    pub(crate) fn grant_path(
        &mut self,
        train: TrainId,
        path: &[SegmentId],
        retained_count: usize,
        get_rank: impl Fn(usize) -> u64,
    ) {
        self.trains.link_path(train, path);
        for (index, &segment) in path.iter().enumerate().skip(retained_count) {
            let block = self.get_block(segment);
            self.tickets
                .record_grant(train, block, get_rank(index), self.batch_time_ms);
            self.yield_orders.delete_by_leader(train, block..=block);
        }
        self.passages
            .complete_handovers(train, |block| self.trains.is_in_path(train, block));
    }

    /// Makes `train` hold only `retained_path`, and releases the other blocks of its `held_path`.
    fn retain_path(
        &mut self,
        train: TrainId,
        held_path: &[SegmentId],
        retained_path: &[SegmentId],
        unused: &[SegmentId],
    ) {
        self.trains.unlink_path(held_path);
        self.trains.link_path(train, retained_path);
        for &segment in held_path {
            let block = self.get_block(segment);
            if self.trains.get_holder(block).is_none() {
                self.blocks.store_release(block, self.batch_time_ms);
                self.clear_commanded_positions(block);
                let is_restorable = self.restorable_blocks.get(block.0).is_some();
                self.restorable_blocks.remove(block.0);
                if is_restorable && unused.contains(&segment) {
                    continue;
                }
                self.trains.remove_from_permit(train, block);
                self.passages
                    .delete_passages(train, |passage_block| passage_block == block);
            }
        }
    }

    /// Releases every block of `train`, and deletes its permit, passages, ticket and yield orders.
    pub(crate) fn deregister_train(&mut self, train: TrainId) {
        self.tickets.remove_ticket(train);
        self.yield_orders.delete_by_train(train);
        self.trains.set_permit(train, &[]);
        self.passages.delete_passages(train, |_| true);
        let held_path = self.trains.read_path(train);
        self.retain_path(train, &held_path, &[], &[]);
    }

    /// Withholds the blocks of `train` that a reply may have permitted (rule 23).
    pub(crate) fn withhold_path(&mut self, train: TrainId) {
        for segment in self.trains.read_path(train) {
            let block = self.get_block(segment);
            if self.get_commanded_positions(block).is_empty() {
                self.withholdings.store_withholding(Withholding {
                    block,
                    train,
                    segment,
                    since_ms: self.batch_time_ms,
                });
            }
        }
    }

    /// Describes the path of `train` without any `Clear` (rule 2.5).
    pub(crate) fn describe_session(&self, train: TrainId) -> TrainReply {
        let mut reply =
            self.build_train_reply(train, self.batch_time_ms, Outcome::Described, Vec::new());
        for held_block in &mut reply.authority {
            if held_block.detection == Detection::Clear {
                held_block.detection = Detection::Unknown;
            }
        }
        reply
    }

    pub(crate) fn build_train_reply(
        &self,
        train: TrainId,
        judged_at_ms: u64,
        outcome: Outcome,
        mut authority: Vec<HeldBlock>,
    ) -> TrainReply {
        let path = self.trains.read_path(train);
        let passages = self.passages.get_row(train);
        authority.clear();
        authority.reserve(path.len());
        let mut unconfirmed_mask = 0;
        for (index, &segment) in path.iter().enumerate() {
            let block = self.get_block(segment);
            let detection = self.blocks.get_detection(block, judged_at_ms);
            if detection == Detection::Unknown
                && self.blocks.get_detection(block, self.batch_time_ms) == Detection::Clear
            {
                unconfirmed_mask |= 1 << index;
            }
            let effect = self.restrictions.get_effect(block);
            let mut held_block = HeldBlock {
                segment,
                detection,
                speed_limit_kmh: effect.speed_limit_kmh,
                is_stopped: effect.is_stopped,
                is_on_sight: detection == Detection::Unknown
                    && self.trains.is_in_permit(train, block),
            };
            if detection == Detection::Occupied && self.trains.is_in_permit(train, block) {
                limit_speed(&mut held_block, MAX_PASSAGE_SPEED_KMH);
            }
            if let Some(passage) = find_passage(passages, block) {
                limit_speed(&mut held_block, passage.speed_kmh);
                held_block.is_on_sight = true;
            }
            if let Some(speed_kmh) = self.configuration.layout.segment_line_speed_kmh(segment) {
                limit_speed(&mut held_block, speed_kmh);
            }
            if self.switches.is_controlled(block)
                && self.apply_proof(train, block, judged_at_ms, &mut held_block)
            {
                unconfirmed_mask |= 1 << index;
            }
            authority.push(held_block);
        }
        TrainReply {
            outcome,
            is_removed: self.trains.get_status(train) != TrainStatus::Active,
            stop_order: self.restrictions.get_stop_order(train),
            authority,
            unconfirmed_mask,
        }
    }

    /// Checks that `path`, of at most `MAX_PATH_LENGTH` segments, is a path, and returns its blocks.
    /// With `may_have_gaps`, a segment that enters may follow any that leaves.
    fn validate_path(
        &self,
        path: &[SegmentId],
        may_have_gaps: bool,
    ) -> Result<PathBuffer<BlockId>, RequestRefusal> {
        let layout = &self.configuration.layout;
        let mut blocks = PathBuffer::new();
        for (index, &segment) in path.iter().enumerate() {
            if !layout.contains_segment(segment)
                || self.successions.is_retired(layout.segment_block(segment))
            {
                return Err(RequestRefusal::UnknownSegment { index: index as u8 });
            }
            blocks.push(layout.segment_block(segment));
        }
        for index in 1..path.len() {
            if layout.segment_entry(path[index]) != layout.segment_exit(path[index - 1])
                && !(may_have_gaps
                    && self.is_leaving(path[index - 1])
                    && self.is_entering(path[index]))
            {
                return Err(RequestRefusal::Disconnected { index: index as u8 });
            }
        }
        for index in 1..blocks.len() {
            if blocks[..index].contains(&blocks[index]) {
                return Err(RequestRefusal::RepeatedBlock { index: index as u8 });
            }
        }
        Ok(blocks)
    }
}

/// Lowers the speed limit of `held_block` to at most `speed_kmh`.
pub(crate) fn limit_speed(held_block: &mut HeldBlock, speed_kmh: u16) {
    let limit_kmh = held_block.speed_limit_kmh.unwrap_or(u16::MAX);
    held_block.speed_limit_kmh = Some(limit_kmh.min(speed_kmh));
}
