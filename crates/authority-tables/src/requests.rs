//! Train requests and their replies (rules 4 to 9), with the effects of passages (rules 20 and 21).

use vumara_authority::{
    AuthorityEnd, BlockId, Detection, HeldBlock, Layout, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH,
    Obstacle, Outcome, Passage, Request, RequestRefusal, SegmentId, TrainId, TrainReply,
    TrainStatus,
};

use crate::Tables;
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
        let (Request::Register { path } | Request::Move { path, .. }) = request;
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
            (Request::Move { marks, .. }, true) => {
                self.move_train(train, judged_at_ms, path, *marks)
            }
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
        for block in validate_path(&self.configuration.layout, path)? {
            let passage = self.passages.get_passage(train, block);
            if let Some(holder) = self.find_holder(block).filter(|&holder| holder != train) {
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
        self.replace_path(train, &[], path);
        Ok(AuthorityEnd::PathEnd)
    }

    fn move_train(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        path: &[SegmentId],
        marks: u64,
    ) -> Result<AuthorityEnd, RequestRefusal> {
        if path.is_empty() {
            self.deregister_train(train);
            return Ok(AuthorityEnd::PathEnd);
        }
        let blocks = validate_path(&self.configuration.layout, path)?;
        let retained_count = self.count_retained_blocks(train, &blocks)?;
        let held_path = self.trains.read_path(train);
        for (index, &segment) in path[..retained_count].iter().enumerate() {
            let reverse = self.configuration.layout.segment_reverse(segment);
            if !held_path.contains(&segment) && !held_path.contains(&reverse) {
                return Err(RequestRefusal::SegmentMismatch { index: index as u8 });
            }
        }

        // The train holds no block of the extension, so its releases cannot change an obstacle.
        let passages = self.passages.get_row(train);
        let mut granted_count = retained_count;
        let mut end = AuthorityEnd::PathEnd;
        for (index, &block) in blocks.iter().enumerate().skip(retained_count) {
            let passage = find_passage(passages, block);
            if let Some(obstacle) = self.find_obstacle(train, block, passage, judged_at_ms) {
                end = AuthorityEnd::Obstructed { block, obstacle };
                break;
            }
            if marks & (1 << index) == 0 {
                end = AuthorityEnd::Unmarked;
            } else {
                end = AuthorityEnd::PathEnd;
                granted_count = index + 1;
            }
        }
        self.replace_path(train, &held_path, &path[..granted_count]);
        Ok(end)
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
            } else if index == 0 {
                return Err(RequestRefusal::FirstBlockNotHeld);
            }
        }
        Ok(retained_count)
    }

    /// Returns the train that holds `block`, or else the train for which it is reserved.
    pub(crate) fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        self.trains
            .get_holder(block)
            .or_else(|| self.passages.get_receiver(block))
    }

    /// `passage` is the passage of `train` on `block`.
    fn find_obstacle(
        &self,
        train: TrainId,
        block: BlockId,
        passage: Option<&Passage>,
        judged_at_ms: u64,
    ) -> Option<Obstacle> {
        if let Some(holder) = self.find_holder(block).filter(|&holder| holder != train) {
            return Some(Obstacle::Held { holder });
        }
        if let Some(id) = self.restrictions.find_closure(block, passage) {
            return Some(Obstacle::Closed { id });
        }
        match self.blocks.get_detection(block, judged_at_ms) {
            Detection::Occupied | Detection::Unknown if passage.is_some() => None,
            Detection::Occupied => Some(Obstacle::Occupied),
            Detection::Unknown if self.trains.is_in_permit(train, block) => None,
            Detection::Unknown => Some(Obstacle::Unknown),
            Detection::Clear if self.blocks.is_awaiting_clear(block) => {
                Some(Obstacle::AwaitingClear)
            }
            Detection::Clear => None,
        }
    }

    /// Makes `train` hold `new_path`, and releases the other blocks of its `held_path`.
    fn replace_path(&mut self, train: TrainId, held_path: &[SegmentId], new_path: &[SegmentId]) {
        self.trains.unlink_path(held_path);
        self.trains.link_path(train, new_path);
        for &segment in held_path {
            let block = self.configuration.layout.segment_block(segment);
            if self.trains.get_holder(block).is_none() {
                self.blocks.store_release(block, self.batch_time_ms);
                self.trains.remove_from_permit(train, block);
                self.passages
                    .delete_passages(train, |passage_block| passage_block == block);
            }
        }
        self.passages
            .complete_handovers(train, |block| self.trains.is_in_path(train, block));
    }

    /// Releases every block of `train`, empties its permit and deletes its passages.
    pub(crate) fn deregister_train(&mut self, train: TrainId) {
        self.trains.set_permit(train, &[]);
        self.passages.delete_passages(train, |_| true);
        let held_path = self.trains.read_path(train);
        self.replace_path(train, &held_path, &[]);
    }

    pub(crate) fn build_train_reply(
        &self,
        train: TrainId,
        judged_at_ms: u64,
        outcome: Outcome,
    ) -> TrainReply {
        let path = self.trains.read_path(train);
        let passages = self.passages.get_row(train);
        let mut authority = Vec::with_capacity(path.len());
        for &segment in &path {
            let block = self.configuration.layout.segment_block(segment);
            let detection = self.blocks.get_detection(block, judged_at_ms);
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
                let limit_kmh = effect.speed_limit_kmh.unwrap_or(u16::MAX);
                held_block.speed_limit_kmh = Some(limit_kmh.min(MAX_PASSAGE_SPEED_KMH));
            }
            if let Some(passage) = find_passage(passages, block) {
                let limit_kmh = effect.speed_limit_kmh.unwrap_or(u16::MAX);
                held_block.speed_limit_kmh = Some(limit_kmh.min(passage.speed_kmh));
                held_block.is_on_sight = true;
            }
            authority.push(held_block);
        }
        TrainReply {
            outcome,
            is_removed: self.trains.get_status(train) != TrainStatus::Active,
            stop_order: self.restrictions.get_stop_order(train),
            authority,
        }
    }
}

/// Checks that `path`, of at most `MAX_PATH_LENGTH` segments, is a path, and returns its blocks.
fn validate_path(
    layout: &Layout,
    path: &[SegmentId],
) -> Result<PathBuffer<BlockId>, RequestRefusal> {
    let mut blocks = PathBuffer::new();
    for (index, &segment) in path.iter().enumerate() {
        if !layout.contains_segment(segment) {
            return Err(RequestRefusal::UnknownSegment { index: index as u8 });
        }
        blocks.push(layout.segment_block(segment));
    }
    for index in 1..path.len() {
        if layout.segment_entry(path[index]) != layout.segment_exit(path[index - 1]) {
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
