//! Checks replies to trains.

use super::{NO_HOLDER, SafetyMonitor, Violation};
use crate::{
    BlockId, CLAMP_SPEED_KMH, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Outcome, Request,
    SegmentId, TrainId, TrainReply, TrainStatus, Withholding, prefetch_value,
};

/// The holder, during one request, of the train's blocks that the reply has not listed yet.
const UNLISTED: u32 = u32::MAX - 1;

impl SafetyMonitor {
    /// Like [`crate::Authority::prefetch_request`]. `train` must exist, and the rules have just read the layout.
    #[inline]
    pub fn prefetch_request(&self, level: usize, train: TrainId, request: &Request) {
        match level {
            0 => self.prefetch_train(train),
            1 => prefetch_value(self.get_path(train)),
            2 => self
                .configuration
                .prefetch_blocks(request.get_path(), |block| {
                    self.prefetch_block(block);
                    prefetch_value(&self.release_times_ms[block.index()]);
                    if self.configuration.controls_switches {
                        self.prefetch_switch_numbers(block);
                    }
                }),
            _ if self.configuration.controls_switches => {
                let layout = &self.configuration.layout;
                for &segment in request
                    .get_path()
                    .iter()
                    .take_while(|&&it| layout.contains_segment(it))
                {
                    self.prefetch_switch_entry(layout.segment_block(segment));
                }
            }
            _ => {}
        }
    }

    /// Checks the reply to a request of `train`, which must exist, and records its effect.
    pub fn check_request(
        &mut self,
        train: TrainId,
        timestamp_ms: u64,
        request: &Request,
        reply: &TrainReply,
    ) -> Result<(), Violation> {
        let judged_at_ms = timestamp_ms.max(self.batch_time_ms);
        match reply.outcome {
            Outcome::Accepted(_) => {
                self.apply_accepted_request(train, judged_at_ms, request, &reply.authority)?
            }
            Outcome::Refused(_) => {}
            Outcome::Described => return Err(Violation::WrongOutcome { train }),
        }
        self.check_reply_state(train, judged_at_ms, reply)
    }

    /// Checks the reply to a session opening of `train`, which must exist, and withholds its blocks.
    pub fn check_opening(&mut self, train: TrainId, reply: &TrainReply) -> Result<(), Violation> {
        self.check_continuation(train, reply)?;
        for &segment in &self.trains[train.0 as usize].path {
            let block = self.get_block(segment);
            if !self.may_be_permitted(block) {
                continue;
            }
            self.withholdings.insert(
                block,
                Withholding {
                    block,
                    train,
                    segment,
                    since_ms: self.batch_time_ms,
                },
            );
        }
        Ok(())
    }

    /// Checks the reply to an opening that continues the session of `train`, which must exist.
    pub fn check_continuation(
        &mut self,
        train: TrainId,
        reply: &TrainReply,
    ) -> Result<(), Violation> {
        if reply.outcome != Outcome::Described {
            return Err(Violation::WrongOutcome { train });
        }
        self.check_reply_state(train, self.batch_time_ms, reply)
    }

    /// Compares the whole authority with the tables, so that a wrong grant that stayed in the
    /// implementation's state cannot appear later as an old one.
    fn check_reply_state(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        reply: &TrainReply,
    ) -> Result<(), Violation> {
        let record = &self.trains[train.0 as usize];
        if reply.is_removed != (record.status != TrainStatus::Active) {
            return Err(Violation::WrongOutcome { train });
        }
        if !reply
            .authority
            .iter()
            .map(|held| &held.segment)
            .eq(&record.path)
        {
            return Err(Violation::WrongAuthority { train });
        }
        let mut unconfirmed_mask = 0;
        let has_passages = self.passages.iter_train_passages(train).next().is_some();
        for (index, held) in reply.authority.iter().enumerate() {
            let block = self.configuration.layout.segment_block(held.segment);
            let detection = self.get_detection(block, judged_at_ms);
            let passage = has_passages.then(|| self.passages.get_passage(train, block));
            let ceiling_kmh = passage.flatten().map(|passage| passage.speed_kmh);
            let is_on_sight = ceiling_kmh.is_some()
                || (detection == Detection::Unknown && record.permit.contains(&block));
            let is_controlled = self.is_controlled(block);
            let has_mask_bit = reply.is_unconfirmed(index);
            // Only an unconfirmed block can stop a train in place of `is_stopped`.
            let is_proof_unconfirmed = is_controlled
                && detection == Detection::Clear
                && has_mask_bit
                && ceiling_kmh.is_none()
                && !record.permit.contains(&block);
            let is_unconfirmed = is_proof_unconfirmed
                || (detection == Detection::Unknown
                    && self.get_detection(block, self.batch_time_ms) == Detection::Clear);
            let proven_at_ms = match is_unconfirmed && !is_on_sight {
                true => self.batch_time_ms,
                false => judged_at_ms,
            };
            if is_controlled && !held.is_stopped && !self.may_be_proven(held.segment, proven_at_ms)
            {
                return Err(Violation::UnprovenSwitch { train, block });
            }
            let stated_detection = match (reply.outcome, detection) {
                _ if is_proof_unconfirmed => Detection::Unknown,
                (Outcome::Described, Detection::Clear) => Detection::Unknown,
                _ => detection,
            };
            if (held.detection, held.is_on_sight) != (stated_detection, is_on_sight) {
                return Err(Violation::WrongDetection { train, block });
            }
            // A train keeps its earlier permission despite this stop.
            let is_stop_unconfirmed = has_mask_bit
                && is_controlled
                && held.is_stopped
                && detection == Detection::Occupied
                && self.may_be_proven(held.segment, self.batch_time_ms);
            if is_unconfirmed || is_stop_unconfirmed {
                unconfirmed_mask |= 1_u64.unbounded_shl(index as u32);
            }
            let has_permit_ceiling =
                detection == Detection::Occupied && record.permit.contains(&block);
            let mut ceiling_kmh =
                ceiling_kmh.or(has_permit_ceiling.then_some(MAX_PASSAGE_SPEED_KMH));
            if is_controlled && self.needs_clamp(held.segment) {
                ceiling_kmh = Some(CLAMP_SPEED_KMH.min(ceiling_kmh.unwrap_or(u16::MAX)));
            }
            if let Some(ceiling_kmh) = ceiling_kmh
                && held.speed_limit_kmh.is_none_or(|limit| limit > ceiling_kmh)
            {
                return Err(Violation::CeilingExceeded {
                    train,
                    block,
                    ceiling_kmh,
                });
            }
        }
        if reply.unconfirmed_mask != unconfirmed_mask {
            return Err(Violation::WrongOutcome { train });
        }
        if self.configuration.controls_switches {
            for held in reply.authority.iter().filter(|it| !it.is_stopped) {
                self.set_switch_lock(self.get_block(held.segment), true);
            }
        }
        Ok(())
    }

    fn apply_accepted_request(
        &mut self,
        train: TrainId,
        judged_at_ms: u64,
        request: &Request,
        authority: &[HeldBlock],
    ) -> Result<(), Violation> {
        let requested = request.get_path();
        let is_registration = matches!(request, Request::Register { .. });
        let record = &self.trains[train.0 as usize];
        let is_move = matches!(request, Request::Move { .. });
        let is_registered = !record.path.is_empty();
        if record.status != TrainStatus::Active
            || (is_registration && is_registered)
            || (is_move && !is_registered)
        {
            return Err(Violation::WrongOutcome { train });
        }
        let Some((new_path, remainder)) = requested.split_at_checked(authority.len()) else {
            return Err(Violation::WrongAuthority { train });
        };
        let is_deregistration = match request {
            Request::Deregister => true,
            Request::Release { .. } => false,
            _ => is_registered && requested.is_empty(),
        };
        // Most requests only renew an authority.
        if new_path == record.path && !is_deregistration {
            return Ok(());
        }
        if !self.is_connected(requested, !is_move) {
            return Err(Violation::WrongAuthority { train });
        }
        let mut path = std::mem::take(&mut self.trains[train.0 as usize].path);
        for &segment in &path {
            let block = self.get_block(segment);
            self.blocks[block.index()].holder = UNLISTED;
        }
        for (index, &segment) in new_path.iter().enumerate() {
            let block = self.get_block(segment);
            if self.blocks[block.index()].holder == UNLISTED {
                let reverse = self.configuration.layout.segment_reverse(segment);
                if !path.iter().any(|&held| held == segment || held == reverse) {
                    return Err(Violation::WrongAuthority { train });
                }
            } else if matches!(
                request,
                Request::Claim { .. } | Request::Wait { .. } | Request::Release { .. }
            ) || (index == 0
                && !is_registration
                && (is_move || !self.is_entering(segment)))
            {
                return Err(Violation::WrongAuthority { train });
            } else {
                self.check_grant(train, segment, judged_at_ms, is_registration)?;
                self.passages.complete_handover(train, block);
                let is_on_sight = self.passages.get_passage(train, block).is_some()
                    || self.trains[train.0 as usize].permit.contains(&block);
                if is_on_sight && !is_registration {
                    self.restorable_blocks.insert(block);
                }
                self.set_switch_lock(block, is_registration);
            }
            self.blocks[block.index()].holder = train.0;
        }
        for &segment in &path {
            let block = self.get_block(segment);
            if self.blocks[block.index()].holder == UNLISTED {
                if remainder
                    .iter()
                    .any(|&named| self.get_block(named) == block)
                {
                    return Err(Violation::LostBlock { train, block });
                }
                let is_unused = request.get_unused_segments().contains(&segment);
                self.release_block(train, block, is_unused);
            }
        }
        path.clear();
        path.extend_from_slice(new_path);
        let record = &mut self.trains[train.0 as usize];
        if is_deregistration {
            record.permit.clear();
            self.passages.retain_passages(train, |_| false);
        }
        record.path = path;
        Ok(())
    }

    fn check_grant(
        &self,
        train: TrainId,
        segment: SegmentId,
        judged_at_ms: u64,
        is_registration: bool,
    ) -> Result<(), Violation> {
        let block = self.get_block(segment);
        if self.blocks[block.index()].is_retired {
            return Err(Violation::RetiredGrant { train, block });
        }
        let entry = &self.blocks[block.index()];
        let other_holder = match entry.holder {
            NO_HOLDER => self
                .passages
                .get_receiver(block)
                .filter(|&receiver| receiver != train),
            holder => Some(TrainId(holder)),
        };
        if let Some(holder) = other_holder.or_else(|| self.find_withholding_rival(train, segment)) {
            return Err(Violation::DoubleGrant {
                train,
                block,
                holder,
            });
        }
        let passage = self.passages.get_passage(train, block);
        let is_exempt = (passage.and_then(|passage| self.closures.get(&passage.closure?)))
            .is_some_and(|blocks| blocks.contains(&block));
        if self
            .closure_counts
            .get(&block)
            .is_some_and(|&count| count > u32::from(is_exempt))
        {
            return Err(Violation::ClosedGrant { train, block });
        }
        match (is_registration, self.get_detection(block, judged_at_ms)) {
            (true, Detection::Occupied) => Ok(()),
            (false, Detection::Clear) => match self.find_release_time(block) {
                Some(released_at_ms) if entry.date_ms <= released_at_ms => {
                    Err(Violation::EarlyGrant { train, block })
                }
                _ => Ok(()),
            },
            _ if passage.is_some() => Ok(()),
            (false, Detection::Unknown)
                if self.trains[train.0 as usize].permit.contains(&block) =>
            {
                Ok(())
            }
            (_, detection) => Err(Violation::UndetectedGrant {
                train,
                block,
                detection,
            }),
        }
    }

    fn is_connected(&self, path: &[SegmentId], allows_borders: bool) -> bool {
        let layout = &self.configuration.layout;
        path.iter().all(|&segment| layout.contains_segment(segment))
            && path.windows(2).all(|pair| {
                layout.segment_exit(pair[0]) == layout.segment_entry(pair[1])
                    || (allows_borders
                        && self.is_entering(layout.segment_reverse(pair[0]))
                        && self.is_entering(pair[1]))
            })
    }

    fn is_entering(&self, segment: SegmentId) -> bool {
        let layout = &self.configuration.layout;
        (layout.boundary_border(layout.segment_entry(segment))).is_some()
    }

    fn get_block(&self, segment: SegmentId) -> BlockId {
        self.configuration.layout.segment_block(segment)
    }
}
