//! Train requests (rules 4 to 9, and 29).

use crate::extension::{Extension, ExtensionMode};
use crate::mask::{build_mask, build_prefix, filter_bits, find_lowest, has_bit, iter_bits};
use crate::planes::Plane;
use crate::{BitsetAuthority, PathBlocks};
use vumara_authority::{
    AuthorityEnd, BlockId, CLAMP_SPEED_KMH, HeldBlock, MAX_PASSAGE_SPEED_KMH, MAX_PATH_LENGTH,
    Obstacle, Outcome, Request, RequestRefusal, SegmentId, TrainId, TrainReply, TrainStatus,
};

/// Refuses with the lowest index in `failures`, if there is one.
fn refuse_lowest(failures: u64, refuse: fn(u8) -> RequestRefusal) -> Result<(), RequestRefusal> {
    find_lowest(failures).map_or(Ok(()), |index| Err(refuse(index)))
}

/// The lower of two speed limits, where `None` is no limit.
fn select_lower_limit(left_kmh: Option<u16>, right_kmh: Option<u16>) -> Option<u16> {
    left_kmh.into_iter().chain(right_kmh).min()
}

impl BitsetAuthority {
    pub(crate) fn run_request(
        &mut self,
        train: TrainId,
        judged_ms: u64,
        request: &Request,
    ) -> Result<AuthorityEnd, RequestRefusal> {
        let record = &self.trains[train.0 as usize];
        let (path, marks) = (request.get_path(), request.get_marks());
        let is_move = matches!(request, Request::Move { .. });
        match (record.status, marks, record.path.len(), path.len()) {
            (TrainStatus::Removing { .. } | TrainStatus::Removed, ..) => {
                Err(RequestRefusal::TrainRemoved)
            }
            (.., length) if length > MAX_PATH_LENGTH => Err(RequestRefusal::PathTooLong),
            (_, None, 1.., _) => Err(RequestRefusal::AlreadyRegistered),
            (_, _, 0, _) if is_move => Err(RequestRefusal::NotRegistered),
            (_, None, _, 0) => Err(RequestRefusal::EmptyPath),
            _ => Ok(()),
        }?;
        let blocks = self.validate_path(path, !is_move)?;
        let Some(marks) = marks else {
            self.check_registration(train, path, &blocks)?;
            self.tickets.remove(train, &mut self.planes);
            self.register_train(train, path);
            self.cancel_switch_movements(&blocks);
            return Ok(AuthorityEnd::PathEnd);
        };
        if path.is_empty() {
            match (request, record.path.len()) {
                (Request::Deregister, _) => self.deregister_train(train),
                (Request::Release { .. }, _) | (_, 0) => {
                    self.release_blocks(train, &[], request.get_unused_segments());
                    self.store_path(train, &[]);
                    self.tickets.remove(train, &mut self.planes);
                }
                _ => self.deregister_train(train),
            }
            return Ok(AuthorityEnd::PathEnd);
        }
        let is_entering = !is_move && self.starts_at_border(path[0]);
        let retained_count = self.count_retained(train, path, &blocks, is_entering)?;
        let (retained, ahead) = blocks.split_at(retained_count);
        self.release_blocks(train, retained, request.get_unused_segments());
        let recalled_block = self.apply_yield_order(train, retained).or_else(|| {
            find_lowest(self.gather_misaligned(path, retained))
                .map(|index| retained[usize::from(index)])
        });
        let obstacle = Obstacle::Held {
            holder: TrainId::RECALL,
        };
        let recall = recalled_block.map(|block| AuthorityEnd::Obstructed { block, obstacle });
        let (granted_count, end) = if recall.is_some() || ahead.is_empty() {
            self.tickets.remove(train, &mut self.planes);
            (0, recall.unwrap_or(AuthorityEnd::PathEnd))
        } else {
            let extension = Extension {
                train,
                segments: &path[retained_count..],
                blocks: ahead,
                marks: (marks >> retained_count) & build_prefix(ahead.len()),
                mode: match request {
                    Request::Claim { .. } => ExtensionMode::Claim,
                    Request::Wait { .. } => ExtensionMode::Wait,
                    _ => ExtensionMode::Grant,
                },
            };
            self.extend_authority(extension, judged_ms)
        };
        self.store_path(train, &path[..retained_count + granted_count]);
        Ok(end)
    }

    fn starts_at_border(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        layout
            .boundary_border(layout.segment_entry(segment))
            .is_some()
    }

    fn validate_path(
        &self,
        path: &[SegmentId],
        allows_border_gaps: bool,
    ) -> Result<PathBlocks, RequestRefusal> {
        let layout = &self.configuration.layout;
        let unknown = build_mask(path, |&segment| {
            !layout.contains_segment(segment)
                || self
                    .planes
                    .get_bit(Plane::Retired, layout.segment_block(segment))
        });
        refuse_lowest(unknown, |index| RequestRefusal::UnknownSegment { index })?;
        let mut gaps = build_mask(path.windows(2), |pair| {
            layout.segment_exit(pair[0]) != layout.segment_entry(pair[1])
        });
        if allows_border_gaps {
            gaps &= !filter_bits(gaps, |index| {
                layout
                    .boundary_border(layout.segment_exit(path[index]))
                    .is_some()
                    && self.starts_at_border(path[index + 1])
            });
        }
        refuse_lowest(gaps << 1, |index| RequestRefusal::Disconnected { index })?;
        let blocks = self.list_blocks(path);
        let repeats = build_mask(0..blocks.len(), |index| {
            blocks[..index].contains(&blocks[index])
        });
        refuse_lowest(repeats, |index| RequestRefusal::RepeatedBlock { index })?;
        Ok(blocks)
    }

    fn check_registration(
        &self,
        train: TrainId,
        path: &[SegmentId],
        blocks: &[BlockId],
    ) -> Result<(), RequestRefusal> {
        let passages = self.trains[train.0 as usize].gather_passages(blocks, |_| true);
        let acceptable = self.planes.gather_mask(Plane::ReportedOccupied, blocks) | passages;
        blocks.iter().enumerate().try_for_each(|(index, &block)| {
            let rival = self.find_rival(train, path[index]);
            match (rival, self.find_closure_for(train, block)) {
                (Some(holder), _) => Err(RequestRefusal::BlockHeld { block, holder }),
                (None, Some(id)) => Err(RequestRefusal::BlockClosed { block, id }),
                _ if has_bit(acceptable, index) => Ok(()),
                _ => Err(RequestRefusal::BlockNotOccupied { block }),
            }
        })
    }

    fn count_retained(
        &self,
        train: TrainId,
        path: &[SegmentId],
        blocks: &[BlockId],
        is_entering: bool,
    ) -> Result<usize, RequestRefusal> {
        let record = &self.trains[train.0 as usize];
        let owned = build_mask(blocks, |block| self.get_owner(*block) == Some(train))
            & !record.gather_passages(blocks, |passage| passage.is_handover);
        let retained_count = owned.trailing_ones() as usize;
        if retained_count == 0 && !is_entering {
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

    pub(crate) fn build_reply(
        &self,
        train: TrainId,
        judged_ms: u64,
        outcome: Outcome,
        mut authority: Vec<HeldBlock>,
    ) -> TrainReply {
        let record = &self.trains[train.0 as usize];
        let blocks = self.list_blocks(&record.path);
        let mut detection = self.detect_blocks(&blocks, judged_ms);
        let mut unconfirmed_mask =
            filter_bits(detection.unknown() & build_prefix(blocks.len()), |index| {
                self.is_clear_at_batch_time(blocks[index])
            });
        let mut stopped = self.planes.gather_mask(Plane::Stopped, &blocks);
        let passages = record.gather_passages(&blocks, |_| true);
        let permitted = record.gather_permitted(&blocks);
        let unproven = filter_bits(self.gather_controlled(&blocks), |index| {
            !self.is_proven(record.path[index], blocks[index], judged_ms)
        });
        let old_proofs = filter_bits(unproven, |index| {
            self.is_proven(record.path[index], blocks[index], self.time_ms)
        });
        let unconfirmed_switches = filter_bits(old_proofs & !(passages | permitted), |index| {
            self.is_clear_at_batch_time(blocks[index])
        });
        unconfirmed_mask |= unconfirmed_switches | (old_proofs & detection.occupied & !stopped);
        stopped |= unproven & !unconfirmed_switches;
        detection.clear &= !unconfirmed_switches;
        let on_sight = (detection.unknown() & permitted) | passages;
        let permit_ceilings = permitted & detection.occupied;
        let describe_block = |(index, segment): (usize, &SegmentId)| HeldBlock {
            segment: *segment,
            detection: detection.get_detection(index),
            speed_limit_kmh: select_lower_limit(
                self.get_speed_limit(blocks[index]),
                self.configuration.layout.segment_line_speed_kmh(*segment),
            ),
            is_stopped: has_bit(stopped, index),
            is_on_sight: has_bit(on_sight, index),
        };
        authority.clear();
        authority.extend(record.path.iter().enumerate().map(describe_block));
        let mut apply_ceiling = |index: usize, ceiling_kmh| {
            let limit_kmh = &mut authority[index].speed_limit_kmh;
            *limit_kmh = select_lower_limit(*limit_kmh, Some(ceiling_kmh));
        };
        for index in iter_bits(self.gather_clamped(&record.path, &blocks, |_, _| true)) {
            apply_ceiling(index, CLAMP_SPEED_KMH);
        }
        for index in iter_bits(passages | permit_ceilings) {
            let ceiling_kmh = record
                .find_passage(blocks[index])
                .map_or(MAX_PASSAGE_SPEED_KMH, |passage| passage.speed_kmh);
            apply_ceiling(index, ceiling_kmh);
        }
        TrainReply {
            outcome,
            is_removed: record.status != TrainStatus::Active,
            stop_order: self.restrictions.find_stop_order(train),
            authority,
            unconfirmed_mask,
        }
    }
}
