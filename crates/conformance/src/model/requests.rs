//! Rules 4 to 9.

use std::ops::Range;

use vumara_authority::{
    AuthorityEnd, BlockId, BlockRecord, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH,
    MAX_PATH_LENGTH, Obstacle, Outcome, Request, RequestRefusal as Refusal, Restriction, SegmentId,
    TrainId, TrainReply, TrainStatus,
};

use super::{Model, refuse_if};

/// Refuses with the lowest of `indexes` that fails.
fn refuse_any(
    mut indexes: Range<usize>,
    fails: impl Fn(usize) -> bool,
    reason: fn(u8) -> Refusal,
) -> Result<(), Refusal> {
    indexes
        .find(|&index| fails(index))
        .map_or(Ok(()), |index| Err(reason(index as u8)))
}

impl Model {
    pub(super) fn execute_request(
        &mut self,
        train: TrainId,
        lead_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, Refusal> {
        let (Request::Register { path } | Request::Move { path, .. }) = request;
        let is_registration = matches!(request, Request::Register { .. });
        let (record, layout) = (self.get_train(train), &self.configuration.layout);
        refuse_if(record.status != TrainStatus::Active, Refusal::TrainRemoved)?;
        refuse_if(path.len() > MAX_PATH_LENGTH, Refusal::PathTooLong)?;
        refuse_if(
            is_registration && !record.path.is_empty(),
            Refusal::AlreadyRegistered,
        )?;
        refuse_if(
            !is_registration && record.path.is_empty(),
            Refusal::NotRegistered,
        )?;
        refuse_if(is_registration && path.is_empty(), Refusal::EmptyPath)?;
        refuse_any(
            0..path.len(),
            |index| !layout.contains_segment(path[index]),
            |index| Refusal::UnknownSegment { index },
        )?;
        refuse_any(
            1..path.len(),
            |index| layout.segment_entry(path[index]) != layout.segment_exit(path[index - 1]),
            |index| Refusal::Disconnected { index },
        )?;
        let blocks: Vec<_> = path
            .iter()
            .map(|&segment| self.get_block(segment))
            .collect();
        refuse_any(
            1..path.len(),
            |index| blocks[..index].contains(&blocks[index]),
            |index| Refusal::RepeatedBlock { index },
        )?;
        match request {
            Request::Register { .. } => {
                blocks
                    .iter()
                    .try_for_each(|&block| self.check_registration(train, block))?;
                self.replace_path(train, path);
            }
            Request::Move { .. } if path.is_empty() => {
                self.replace_path(train, &[]);
                self.get_train_mut(train).permit.clear();
                self.withdraw_passages(train);
            }
            Request::Move { marks, .. } => {
                return self.move_train(train, lead_ms, path, &blocks, *marks);
            }
        }
        Ok(AuthorityEnd::PathEnd)
    }

    fn check_registration(&self, train: TrainId, block: BlockId) -> Result<(), Refusal> {
        let passage = self.find_passage(train, block);
        if let Some(holder) = self.find_holder(block).filter(|&holder| holder != train) {
            return Err(Refusal::BlockHeld { block, holder });
        }
        if let Some(id) = self.find_closure(block, passage.and_then(|passage| passage.closure)) {
            return Err(Refusal::BlockClosed { block, id });
        }
        refuse_if(
            self.get_detection(block, 0) != Detection::Occupied && passage.is_none(),
            Refusal::BlockNotOccupied { block },
        )
    }

    fn move_train(
        &mut self,
        train: TrainId,
        lead_ms: u64,
        path: &[SegmentId],
        blocks: &[BlockId],
        marks: u64,
    ) -> Result<AuthorityEnd, Refusal> {
        let held_path = &self.get_train(train).path;
        let is_held = |index: usize| {
            held_path
                .iter()
                .any(|&segment| self.get_block(segment) == blocks[index])
        };
        let retained_count = (0..path.len()).take_while(|&index| is_held(index)).count();
        refuse_if(retained_count == 0, Refusal::FirstBlockNotHeld)?;
        refuse_any(retained_count..path.len(), is_held, |index| {
            Refusal::HeldBlockAfterGap { index }
        })?;
        let layout = &self.configuration.layout;
        refuse_any(
            0..retained_count,
            |index| {
                !held_path.contains(&path[index])
                    && !held_path.contains(&layout.segment_reverse(path[index]))
            },
            |index| Refusal::SegmentMismatch { index },
        )?;
        let obstruction = (retained_count..path.len())
            .find_map(|index| Some((index, self.find_obstacle(train, blocks[index], lead_ms)?)));
        let free_end = obstruction.map_or(path.len(), |(index, _)| index);
        let last_mark = (retained_count..free_end).rfind(|index| marks >> index & 1 == 1);
        let granted_end = last_mark.map_or(retained_count, |index| index + 1);
        self.replace_path(train, &path[..granted_end]);
        Ok(match obstruction {
            Some((index, obstacle)) => AuthorityEnd::Obstructed {
                block: blocks[index],
                obstacle,
            },
            None if granted_end == path.len() => AuthorityEnd::PathEnd,
            None => AuthorityEnd::Unmarked,
        })
    }

    fn find_obstacle(&self, train: TrainId, block: BlockId, lead_ms: u64) -> Option<Obstacle> {
        let passage = self.find_passage(train, block);
        if let Some(holder) = self.find_holder(block).filter(|&holder| holder != train) {
            return Some(Obstacle::Held { holder });
        }
        if let Some(id) = self.find_closure(block, passage.and_then(|passage| passage.closure)) {
            return Some(Obstacle::Closed { id });
        }
        match (
            self.get_detection(block, lead_ms),
            self.state.blocks[block.index()],
        ) {
            (Detection::Occupied, _) => passage.is_none().then_some(Obstacle::Occupied),
            (Detection::Clear, BlockRecord::Clear { age_ms }) => {
                let date_ms = self.state.batch_time_ms - u64::from(age_ms);
                let mut releases = self.state.releases.iter();
                releases
                    .any(|release| release.block == block && date_ms <= release.released_at_ms)
                    .then_some(Obstacle::AwaitingClear)
            }
            _ => (passage.is_none() && !self.get_train(train).permit.contains(&block))
                .then_some(Obstacle::Unknown),
        }
    }

    pub(super) fn build_reply(&self, train: TrainId, lead_ms: u64, outcome: Outcome) -> TrainReply {
        let record = self.get_train(train);
        let describe_segment = |&segment: &SegmentId| {
            let block = self.get_block(segment);
            let detection = self.get_detection(block, lead_ms);
            let ceiling_kmh = self
                .find_passage(train, block)
                .map(|passage| passage.speed_kmh);
            let is_permitted = record.permit.contains(&block);
            let has_permit_ceiling = is_permitted && detection == Detection::Occupied;
            HeldBlock {
                segment,
                detection,
                speed_limit_kmh: self
                    .find_speed_limit(block)
                    .into_iter()
                    .chain(ceiling_kmh)
                    .chain(has_permit_ceiling.then_some(MAX_PASSAGE_SPEED_KMH))
                    .min(),
                is_stopped: self.is_stopped(block),
                is_on_sight: ceiling_kmh.is_some()
                    || (is_permitted && detection == Detection::Unknown),
            }
        };
        let stops = [Restriction::StopAll, Restriction::StopTrain { train }];
        let stop = self
            .state
            .restrictions
            .iter()
            .find(|stored| stops.contains(&stored.restriction));
        TrainReply {
            outcome,
            is_removed: record.status != TrainStatus::Active,
            stop_order: stop.map(|stored| stored.id),
            authority: record.path.iter().map(describe_segment).collect(),
        }
    }
}
