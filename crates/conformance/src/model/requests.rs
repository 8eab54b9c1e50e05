//! Rules 4 to 9.

use std::ops::Range;

use vumara_authority::{
    AuthorityEnd, BlockId, BlockRecord, CLAMP_SPEED_KMH, Detection, HeldBlock,
    MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH, Obstacle, Outcome, Request, RequestRefusal as Refusal,
    Restriction, RestrictionId, SegmentId, TrainId, TrainReply, TrainStatus,
};

use super::queue::Wait;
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
        let path = request.get_path();
        let is_move = matches!(request, Request::Move { .. });
        let is_registration = matches!(request, Request::Register { .. });
        let (record, layout) = (self.get_train(train), &self.configuration.layout);
        refuse_if(record.status != TrainStatus::Active, Refusal::TrainRemoved)?;
        refuse_if(path.len() > MAX_PATH_LENGTH, Refusal::PathTooLong)?;
        refuse_if(
            is_registration && !record.path.is_empty(),
            Refusal::AlreadyRegistered,
        )?;
        refuse_if(is_move && record.path.is_empty(), Refusal::NotRegistered)?;
        refuse_if(is_registration && path.is_empty(), Refusal::EmptyPath)?;
        refuse_any(
            0..path.len(),
            |index| {
                !layout.contains_segment(path[index])
                    || !self.block_exists(self.get_block(path[index]))
            },
            |index| Refusal::UnknownSegment { index },
        )?;
        refuse_any(
            1..path.len(),
            |index| {
                let (previous, next) = (path[index - 1], path[index]);
                layout.segment_entry(next) != layout.segment_exit(previous)
                    && (is_move || !self.is_leaving(previous) || !self.is_entering(next))
            },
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
                path.iter()
                    .try_for_each(|&segment| self.check_registration(train, segment))?;
                self.replace_path(train, path);
                self.replace_ticket(train, None);
                (blocks.iter()).for_each(|&block| self.cancel_movements(block));
                blocks
                    .iter()
                    .for_each(|&block| self.record_grant(train, block, 0));
            }
            Request::Release { unused, .. } if path.is_empty() => {
                self.replace_path_with_unused(train, &[], unused);
                self.replace_ticket(train, None);
            }
            Request::Deregister => self.deregister_train(train),
            _ if path.is_empty() && record.path.is_empty() => self.replace_ticket(train, None),
            _ if path.is_empty() => self.deregister_train(train),
            _ => return self.move_train(train, lead_ms, request, &blocks),
        }
        Ok(AuthorityEnd::PathEnd)
    }

    fn deregister_train(&mut self, train: TrainId) {
        self.replace_path(train, &[]);
        self.withdraw_on_sight(train);
        self.leave_queue(train);
    }

    fn check_registration(&self, train: TrainId, segment: SegmentId) -> Result<(), Refusal> {
        let block = self.get_block(segment);
        let passage = self.find_passage(train, block);
        if let Some(holder) = self.find_rival(train, segment) {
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
        request: &Request,
        blocks: &[BlockId],
    ) -> Result<AuthorityEnd, Refusal> {
        let (path, marks) = (request.get_path(), request.get_marks().unwrap_or(0));
        let starts_at_border =
            !matches!(request, Request::Move { .. }) && self.is_entering(path[0]);
        let held_path = &self.get_train(train).path;
        let is_held = |index: usize| {
            held_path
                .iter()
                .any(|&segment| self.get_block(segment) == blocks[index])
        };
        let retained_count = (0..path.len()).take_while(|&index| is_held(index)).count();
        refuse_if(
            retained_count == 0 && !starts_at_border,
            Refusal::FirstBlockNotHeld,
        )?;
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
        self.replace_path_with_unused(
            train,
            &path[..retained_count],
            request.get_unused_segments(),
        );
        if self.has_run_into_yielded_block(train, &blocks[..retained_count]) {
            self.state.yield_orders.retain(|order| order.train != train);
        }
        let yielded_block = (self.find_yield_order(train).map(|order| order.block))
            .filter(|&block| self.is_in_path(train, block));
        let misaligned_block = (0..retained_count)
            .find(|&it| self.is_misaligned(path[it]))
            .map(|it| blocks[it]);
        if let Some(block) = yielded_block.or(misaligned_block) {
            self.replace_ticket(train, None);
            return Ok(AuthorityEnd::Obstructed {
                block,
                obstacle: Obstacle::Held {
                    holder: TrainId::RECALL,
                },
            });
        }
        Ok(match request {
            Request::Claim { .. } => self.queue_train(train, lead_ms, path, marks, false),
            Request::Wait { .. } => self.queue_train(train, lead_ms, path, marks, true),
            _ => self.extend_path(train, lead_ms, path, blocks, marks),
        })
    }

    /// Rule 7, once the train's path is the retained one.
    fn extend_path(
        &mut self,
        train: TrainId,
        lead_ms: u64,
        path: &[SegmentId],
        blocks: &[BlockId],
        marks: u64,
    ) -> AuthorityEnd {
        let retained_count = self.get_train(train).path.len();
        let is_marked = |index: &usize| marks >> index & 1 == 1;
        let find_granted_end = |obstruction: Option<(usize, Obstacle)>| {
            let free_end = obstruction.map_or(path.len(), |(index, _)| index);
            (retained_count..free_end)
                .rfind(is_marked)
                .map_or(retained_count, |index| index + 1)
        };
        let continued = self.find_continued_ticket(train, path.get(retained_count));
        let ticket_count = self.state.ticket_count;
        let get_rank = |index: usize| match &continued {
            Some(ticket) if !(retained_count..index).any(|it| is_marked(&it)) => ticket.number,
            _ => ticket_count,
        };
        let mut obstruction = (retained_count..path.len())
            .find_map(|index| Some((index, self.find_obstacle(train, path[index], lead_ms)?)));
        if let Some((index, claimants)) =
            (retained_count..find_granted_end(obstruction)).find_map(|index| {
                let claimants = self.list_claimants(train, blocks[index], get_rank(index));
                (!claimants.is_empty()).then_some((index, claimants))
            })
        {
            claimants.iter().for_each(|&it| self.start_claim(it));
            let holder = claimants[0];
            obstruction = Some((index, Obstacle::Held { holder }));
        }
        let granted_end = find_granted_end(obstruction);
        self.replace_path(train, &path[..granted_end]);
        (retained_count..granted_end)
            .for_each(|index| self.record_grant(train, blocks[index], get_rank(index)));
        (path[retained_count..granted_end].iter()).for_each(|&it| self.set_route(it, lead_ms));
        (blocks[retained_count..granted_end].iter())
            .for_each(|&it| self.record_restorable_block(train, it));
        let ticket = obstruction.and_then(|(index, obstacle)| {
            let segments = &path[granted_end..=(index..path.len()).find(is_marked)?];
            let continued = continued.filter(|_| granted_end == retained_count);
            self.update_ticket(
                train,
                continued,
                Wait {
                    segments,
                    obstruction: Some((blocks[index], obstacle)),
                    is_paused: false,
                    starts_claim: false,
                },
            )
        });
        self.replace_ticket(train, ticket);
        match obstruction {
            Some((index, obstacle)) => AuthorityEnd::Obstructed {
                block: blocks[index],
                obstacle,
            },
            None if granted_end == path.len() => AuthorityEnd::PathEnd,
            None => AuthorityEnd::Unmarked,
        }
    }

    /// Obstacles 2 to 4.
    pub(super) fn find_imposed_obstacle(
        &self,
        train: TrainId,
        segment: SegmentId,
    ) -> Option<Obstacle> {
        let block = self.get_block(segment);
        let exempt_id = self.find_passage(train, block).and_then(|it| it.closure);
        let mut block_stops = self
            .list_restrictions(block)
            .filter(|it| matches!(it.1, Restriction::StopBlocks { .. }));
        let id = (self.find_closure(block, exempt_id))
            .or_else(|| self.find_stop(train))
            .or_else(|| Some(block_stops.next()?.0));
        let order = self.find_yield_order(train).filter(|it| it.block == block);
        let holder = (order.map(|it| it.leader.unwrap_or(train)))
            .or(self.is_clamped_otherwise(segment).then_some(TrainId::CLAMP));
        (id.map(|id| Obstacle::Closed { id })).or(holder.map(|holder| Obstacle::Held { holder }))
    }

    pub(super) fn find_stop(&self, train: TrainId) -> Option<RestrictionId> {
        let held_blocks = || {
            self.get_train(train)
                .path
                .iter()
                .map(|&it| self.get_block(it))
        };
        let stop = self
            .state
            .restrictions
            .iter()
            .find(|record| match &record.restriction {
                Restriction::StopAll => true,
                Restriction::StopTrain { train: stopped } => *stopped == train,
                Restriction::StopBlocks { blocks } => {
                    held_blocks().any(|it| blocks.binary_search(&it).is_ok())
                }
                _ => false,
            });
        stop.map(|record| record.id)
    }

    pub(super) fn find_obstacle(
        &self,
        train: TrainId,
        segment: SegmentId,
        lead_ms: u64,
    ) -> Option<Obstacle> {
        let block = self.get_block(segment);
        let passage = self.find_passage(train, block);
        if let Some(holder) = self.find_rival(train, segment) {
            return Some(Obstacle::Held { holder });
        }
        if let Some(obstacle) = self.find_imposed_obstacle(train, segment) {
            return Some(obstacle);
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
        let has_old_proof = |segment| {
            let block = self.get_block(segment);
            self.is_proven(segment, 0)
                && !self.is_proven(segment, lead_ms)
                && self.get_detection(block, 0) == Detection::Clear
                && self.find_passage(train, block).is_none()
                && !record.permit.contains(&block)
        };
        let get_stated_detection = |segment| match has_old_proof(segment) {
            true => Detection::Unknown,
            false => self.get_detection(self.get_block(segment), lead_ms),
        };
        let describe_segment = |&segment: &SegmentId| {
            let (block, detection) = (self.get_block(segment), get_stated_detection(segment));
            let needs_clamp = self.list_needs(segment).iter().any(|it| it.1.is_some());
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
                    .chain(self.configuration.layout.segment_line_speed_kmh(segment))
                    .chain(needs_clamp.then_some(CLAMP_SPEED_KMH))
                    .min(),
                is_stopped: self.is_stopped(block)
                    || !(self.is_proven(segment, lead_ms) || has_old_proof(segment)),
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
            unconfirmed_mask: (record.path.iter().rev()).fold(0, |mask, &segment| {
                let block = self.get_block(segment);
                let is_unconfirmed = match self.get_detection(block, 0) {
                    Detection::Clear => get_stated_detection(segment) == Detection::Unknown,
                    Detection::Occupied => {
                        self.is_proven(segment, 0)
                            && !self.is_proven(segment, lead_ms)
                            && !self.is_stopped(block)
                    }
                    Detection::Unknown => false,
                };
                mask << 1 | u64::from(is_unconfirmed)
            }),
        }
    }
}
