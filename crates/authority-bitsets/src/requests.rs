//! Train requests (rules 4 to 9).

use crate::BitsetAuthority;
use crate::mask::{build_mask, build_prefix, find_lowest, has_bit, iter_bits};
use crate::planes::Plane;
use vumara_authority::{
    AuthorityEnd, BlockId, HeldBlock, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Obstacle, Outcome,
    Request, RequestRefusal, SegmentId, TrainId, TrainReply, TrainStatus,
};

/// Refuses with the lowest index in `failures`, if there is one.
fn refuse_lowest(failures: u64, refuse: fn(u8) -> RequestRefusal) -> Result<(), RequestRefusal> {
    find_lowest(failures).map_or(Ok(()), |index| Err(refuse(index)))
}

impl BitsetAuthority {
    pub(crate) fn run_request(
        &mut self,
        train: TrainId,
        judged_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, RequestRefusal> {
        let record = &self.trains[train.0 as usize];
        let (path, marks) = match request {
            Request::Register { path } => (path, None),
            Request::Move { path, marks } => (path, Some(*marks)),
        };
        match (record.status, marks, record.path.len(), path.len()) {
            (TrainStatus::Removing { .. } | TrainStatus::Removed, ..) => {
                Err(RequestRefusal::TrainRemoved)
            }
            (.., length) if length > MAX_PATH_LENGTH => Err(RequestRefusal::PathTooLong),
            (_, None, 1.., _) => Err(RequestRefusal::AlreadyRegistered),
            (_, Some(_), 0, _) => Err(RequestRefusal::NotRegistered),
            (_, None, _, 0) => Err(RequestRefusal::EmptyPath),
            _ => Ok(()),
        }?;
        let blocks = self.validate_path(path)?;
        let (length, end) = match marks {
            Some(marks) if !path.is_empty() => {
                let retained_count = self.count_retained(train, path, &blocks)?;
                self.extend_authority(train, judged_ms, &blocks, retained_count, marks)
            }
            _ => {
                self.check_registration(train, &blocks)?;
                (path.len(), AuthorityEnd::PathEnd)
            }
        };
        self.replace_path(train, &path[..length], &blocks[..length]);
        Ok(end)
    }

    fn validate_path(&self, path: &[SegmentId]) -> Result<Vec<BlockId>, RequestRefusal> {
        let layout = &self.configuration.layout;
        let unknown = build_mask(path, |segment| !layout.contains_segment(*segment));
        refuse_lowest(unknown, |index| RequestRefusal::UnknownSegment { index })?;
        let gaps = build_mask(path.windows(2), |pair| {
            layout.segment_exit(pair[0]) != layout.segment_entry(pair[1])
        });
        refuse_lowest(gaps << 1, |index| RequestRefusal::Disconnected { index })?;
        let blocks = self.list_blocks(path);
        let repeats = build_mask(0..blocks.len(), |index| {
            blocks[..index].contains(&blocks[index])
        });
        refuse_lowest(repeats, |index| RequestRefusal::RepeatedBlock { index })?;
        Ok(blocks)
    }

    fn check_registration(&self, train: TrainId, blocks: &[BlockId]) -> Result<(), RequestRefusal> {
        let passages = self.trains[train.0 as usize].gather_passages(blocks, |_| true);
        let acceptable = (self.planes.gather_mask(Plane::ReportedOccupied, blocks) | passages)
            & !self.gather_excluded(train, blocks, passages);
        let Some(&block) = blocks.get(acceptable.trailing_ones() as usize) else {
            return Ok(());
        };
        Err(
            match (
                self.find_other_holder(train, block),
                self.find_closure_for(train, block),
            ) {
                (Some(holder), _) => RequestRefusal::BlockHeld { block, holder },
                (None, Some(id)) => RequestRefusal::BlockClosed { block, id },
                (None, None) => RequestRefusal::BlockNotOccupied { block },
            },
        )
    }

    fn count_retained(
        &self,
        train: TrainId,
        path: &[SegmentId],
        blocks: &[BlockId],
    ) -> Result<usize, RequestRefusal> {
        let record = &self.trains[train.0 as usize];
        let owned = build_mask(blocks, |block| self.get_holder(*block) == Some(train))
            & !record.gather_passages(blocks, |passage| passage.is_handover);
        let retained_count = owned.trailing_ones() as usize;
        if retained_count == 0 {
            return Err(RequestRefusal::FirstBlockNotHeld);
        }
        let after_gap = owned & !build_prefix(retained_count);
        refuse_lowest(after_gap, |index| RequestRefusal::HeldBlockAfterGap {
            index,
        })?;
        // A segment and its reverse differ only in the lowest bit.
        let mismatches = build_mask(&path[..retained_count], |segment| {
            record.path.iter().all(|held| held.0 ^ segment.0 > 1)
        });
        refuse_lowest(mismatches, |index| RequestRefusal::SegmentMismatch {
            index,
        })?;
        Ok(retained_count)
    }

    /// Returns the length of the new authority, and why it ends there.
    fn extend_authority(
        &self,
        train: TrainId,
        judged_ms: u64,
        blocks: &[BlockId],
        retained_count: usize,
        marks: u64,
    ) -> (usize, AuthorityEnd) {
        let ahead = &blocks[retained_count..];
        let detection = self.detect_blocks(ahead, judged_ms);
        let released = self.planes.gather_mask(Plane::Released, ahead);
        let awaiting = build_mask(ahead.iter().enumerate(), |(index, block)| {
            has_bit(released, index)
                && self.clear_dates_ms[block.index()] <= self.release_times_ms[block.index()]
        });
        let record = &self.trains[train.0 as usize];
        let passages = record.gather_passages(ahead, |_| true);
        let on_sight =
            (detection.unknown() & record.gather_permitted(ahead)) | (!detection.clear & passages);
        let passable = ((detection.clear & !awaiting) + on_sight)
            & !self.gather_excluded(train, ahead, passages);
        let passable_count = passable.trailing_ones() as usize;
        let reachable_marks = marks & build_prefix(retained_count + passable_count);
        let length = retained_count.max((u64::BITS - reachable_marks.leading_zeros()) as usize);
        let Some(&block) = ahead.get(passable_count) else {
            let is_whole = length == blocks.len();
            return (
                length,
                if is_whole {
                    AuthorityEnd::PathEnd
                } else {
                    AuthorityEnd::Unmarked
                },
            );
        };
        let obstacle = match (
            self.find_other_holder(train, block),
            self.find_closure_for(train, block),
        ) {
            (Some(holder), _) => Obstacle::Held { holder },
            (None, Some(id)) => Obstacle::Closed { id },
            _ if has_bit(detection.occupied, passable_count) => Obstacle::Occupied,
            _ if has_bit(detection.clear, passable_count) => Obstacle::AwaitingClear,
            _ => Obstacle::Unknown,
        };
        (length, AuthorityEnd::Obstructed { block, obstacle })
    }

    pub(crate) fn build_reply(
        &self,
        train: TrainId,
        judged_ms: u64,
        outcome: Outcome,
    ) -> TrainReply {
        let record = &self.trains[train.0 as usize];
        let blocks = self.list_blocks(&record.path);
        let detection = self.detect_blocks(&blocks, judged_ms);
        let stopped = self.planes.gather_mask(Plane::Stopped, &blocks);
        let passages = record.gather_passages(&blocks, |_| true);
        let permitted = record.gather_permitted(&blocks);
        let on_sight = (detection.unknown() & permitted) | passages;
        let permit_ceilings = permitted & !(detection.clear | detection.unknown());
        let describe_block = |(index, segment): (usize, &SegmentId)| HeldBlock {
            segment: *segment,
            detection: detection.get_detection(index),
            speed_limit_kmh: self.get_speed_limit(blocks[index]),
            is_stopped: has_bit(stopped, index),
            is_on_sight: has_bit(on_sight, index),
        };
        let mut authority: Vec<_> = record.path.iter().enumerate().map(describe_block).collect();
        for index in iter_bits(passages | permit_ceilings) {
            let ceiling_kmh = record
                .find_passage(blocks[index])
                .map_or(MAX_PASSAGE_SPEED_KMH, |passage| passage.speed_kmh);
            let limit_kmh = &mut authority[index].speed_limit_kmh;
            *limit_kmh = Some(ceiling_kmh.min(limit_kmh.unwrap_or(u16::MAX)));
        }
        TrainReply {
            outcome,
            is_removed: record.status != TrainStatus::Active,
            stop_order: self.restrictions.find_stop_order(train),
            authority,
        }
    }
}
