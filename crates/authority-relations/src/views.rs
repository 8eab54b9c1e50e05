//! Derived relations and replies. Nothing here changes the state.

use vumara_authority::{
    BlockId, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Obstacle, Outcome, Restriction,
    RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary, SegmentId, TrainId,
    TrainRecord, TrainReply, TrainStatus, YieldOrder,
};

use crate::{
    passages::{PassageTuple, find_passage},
    schema::{Database, Effect, Observation, PackedTime, PathTuple, project_coverage},
};

/// The columns of a train that all its obstacles depend on.
pub struct Requester {
    train: TrainId,
    judged_at_ms: u64,
    stop: Option<RestrictionId>,
    yield_order: Option<YieldOrder>,
}

impl Database {
    /// Numbers `path`, which has at most 64 segments that all exist, and joins it with the layout.
    pub fn join_layout(&self, path: &[SegmentId]) -> impl Iterator<Item = PathTuple> {
        let create_tuple = |(index, &segment)| PathTuple {
            index,
            segment,
            block: self.configuration.layout.segment_block(segment),
        };
        (0..u8::MAX).zip(path).map(create_tuple)
    }

    /// Whether an event at `date` is at most `report_max_age_ms` old at `judged_at_ms`.
    pub fn is_fresh(&self, date: PackedTime, judged_at_ms: u64) -> bool {
        let max_age_ms = self.configuration.parameters.report_max_age_ms;
        date.to_ms() >= judged_at_ms.saturating_sub(max_age_ms)
    }

    /// Rule 3.
    pub fn select_detection(&self, block: BlockId, judged_at_ms: u64) -> Detection {
        match self.observed.get(block) {
            Some(&Observation::Clear(date)) if self.is_fresh(date, judged_at_ms) => {
                Detection::Clear
            }
            Some(Observation::Occupied) => Detection::Occupied,
            _ => Detection::Unknown,
        }
    }

    /// Whether the detection of `block` at `T` is `Clear`.
    pub fn is_clear(&self, block: BlockId) -> bool {
        self.select_detection(block, self.time_ms) == Detection::Clear
    }

    /// Whether the newest report of `block` is clear, and is not dated after its last release.
    pub fn is_reported_before_release(&self, block: BlockId) -> bool {
        matches!(
            (self.observed.get(block), self.released.get(block)),
            (Some(Observation::Clear(date)), Some(release)) if date.to_ms() <= release.to_ms()
        )
    }

    /// Returns the least tuple of `covers` for `block` whose effect is at least `effect`.
    fn select_cover_from(&self, block: BlockId, effect: Effect) -> Option<(Effect, RestrictionId)> {
        let lower_bound = (effect, RestrictionId(0));
        self.covers
            .select_minimum_from(block, &lower_bound)
            .copied()
    }

    /// Returns the lowest closure that covers `block`, other than the `closure` of `passage`.
    pub fn select_closure(
        &self,
        block: BlockId,
        passage: Option<PassageTuple>,
    ) -> Option<RestrictionId> {
        let exempted_id = passage.and_then(|tuple| tuple.closure);
        // `Effect::Closed` is the least effect, so the closures are a prefix of the group.
        (self.covers.select(block).iter())
            .map_while(|&(effect, id)| (effect == Effect::Closed).then_some(id))
            .find(|&id| Some(id) != exempted_id)
    }

    /// Returns the train that holds `block`, or else for which it is reserved or withheld.
    pub fn select_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.held_by.get(block).copied())
            .or_else(|| self.passages.get_receiver(block))
            .or_else(|| self.withholdings.get(block).map(|tuple| tuple.train))
    }

    /// Returns the rival of `train` on `segment`, which is in `block`.
    pub fn select_rival(
        &self,
        train: TrainId,
        segment: SegmentId,
        block: BlockId,
    ) -> Option<TrainId> {
        let segments = [segment, self.configuration.layout.segment_reverse(segment)];
        let withholding = (self.withholdings.get(block))
            .filter(|tuple| tuple.train != train || !segments.contains(&tuple.segment));
        (self.held_by.get(block).copied())
            .or_else(|| self.passages.get_receiver(block))
            .filter(|&holder| holder != train)
            .or(withholding.map(|tuple| tuple.train))
    }

    /// Returns the lowest `StopBlocks` restriction that covers `block`.
    fn select_block_stop(&self, block: BlockId) -> Option<RestrictionId> {
        let (effect, id) = self.select_cover_from(block, Effect::Stopped)?;
        (effect == Effect::Stopped).then_some(id)
    }

    pub fn is_stopped(&self, block: BlockId) -> bool {
        self.select_block_stop(block).is_some()
    }

    fn select_stop_order(&self, train: TrainId) -> Option<RestrictionId> {
        let stop_orders = [
            self.stops_all.first(),
            self.stops_train.select(train).first(),
        ];
        stop_orders.into_iter().flatten().min().copied()
    }

    fn select_stop(&self, train: TrainId) -> Option<RestrictionId> {
        let block_stops = (self.holds.select(train).iter())
            .filter_map(|tuple| self.select_block_stop(tuple.block));
        block_stops.chain(self.select_stop_order(train)).min()
    }

    /// Whether `train` is `Active` and has no stop.
    pub fn is_running(&self, train: TrainId) -> bool {
        !self.is_removed(train) && self.select_stop(train).is_none()
    }

    pub fn select_requester(&self, train: TrainId, judged_at_ms: u64) -> Requester {
        Requester {
            train,
            judged_at_ms,
            stop: self.select_stop(train),
            yield_order: self.yields.get(train),
        }
    }

    pub fn select_speed_limit(&self, block: BlockId) -> Option<u16> {
        match self.select_cover_from(block, Effect::Limited { speed_kmh: 0 })? {
            (Effect::Limited { speed_kmh }, _) => Some(speed_kmh),
            _ => None,
        }
    }

    /// Returns the first of obstacles 2 to 4 of rule 7, which dispatcher commands create.
    pub fn select_commanded_obstacle(
        &self,
        requester: &Requester,
        segment: SegmentId,
        block: BlockId,
    ) -> Option<Obstacle> {
        let train = requester.train;
        let leader = (requester.yield_order)
            .filter(|order| order.block == block)
            .map(|order| order.leader.unwrap_or(train));
        let holder = leader.or_else(|| {
            self.has_conflicting_clamp(segment, block)
                .then_some(TrainId::CLAMP)
        });
        self.select_closure(block, self.passages.get(train, block))
            .or(requester.stop)
            .or_else(|| self.select_block_stop(block))
            .map(|id| Obstacle::Closed { id })
            .or(holder.map(|holder| Obstacle::Held { holder }))
    }

    /// Rule 7: the union of the seven obstacle relations, of which the first tuple counts.
    pub fn select_obstacle(
        &self,
        requester: &Requester,
        segment: SegmentId,
        block: BlockId,
    ) -> Option<Obstacle> {
        let Requester {
            train,
            judged_at_ms,
            ..
        } = *requester;
        let detection = self.select_detection(block, judged_at_ms);
        let passage = self.passages.get(train, block);
        let is_occupied = detection == Detection::Occupied && passage.is_none();
        let is_unknown = detection == Detection::Unknown
            && passage.is_none()
            && !self.permits.contains(train, &block);
        let is_awaiting_clear =
            detection == Detection::Clear && self.is_reported_before_release(block);
        let obstacles = [
            (self.select_rival(train, segment, block)).map(|holder| Obstacle::Held { holder }),
            self.select_commanded_obstacle(requester, segment, block),
            is_occupied.then_some(Obstacle::Occupied),
            is_unknown.then_some(Obstacle::Unknown),
            is_awaiting_clear.then_some(Obstacle::AwaitingClear),
        ];
        obstacles.into_iter().flatten().next()
    }

    pub fn is_removed(&self, train: TrainId) -> bool {
        self.statuses.get(train).is_some()
    }

    pub fn is_registered(&self, train: TrainId) -> bool {
        !self.holds.select(train).is_empty()
    }

    /// Whether `train` is registered or has a ticket (check 4 of rules 16 and 26).
    pub fn is_registered_or_waiting(&self, train: TrainId) -> bool {
        self.is_registered(train) || self.tickets.get(train).is_some()
    }

    /// Rule 17. The result is `None` unless `train` has the status `Removing`.
    pub fn select_remaining_wait(&self, train: TrainId) -> Option<u64> {
        let &TrainStatus::Removing { since_counted_ms } = self.statuses.get(train)? else {
            return None;
        };
        let elapsed_ms = self.counted_time_ms.saturating_sub(since_counted_ms);
        let removal_wait_ms = self.configuration.parameters.removal_wait_ms;
        Some(removal_wait_ms.saturating_sub(elapsed_ms))
    }

    /// Rule 9: `holds` joined with `observed`, `covers`, `permits`, `passages` and `switches`.
    pub fn select_train_reply(
        &self,
        train: TrainId,
        judged_at_ms: u64,
        outcome: Outcome,
        mut authority: Vec<HeldBlock>,
    ) -> TrainReply {
        let held = self.holds.select(train);
        let mut unconfirmed_mask = 0;
        let join_block = |&PathTuple {
                              index,
                              segment,
                              block,
                          }| {
            let detection = self.select_detection(block, judged_at_ms);
            if detection == Detection::Unknown && self.is_clear(block) {
                unconfirmed_mask |= 1 << index;
            }
            let has_ceiling =
                detection == Detection::Occupied && self.permits.contains(train, &block);
            let ceiling_kmh = has_ceiling.then_some(MAX_PASSAGE_SPEED_KMH);
            HeldBlock {
                segment,
                detection,
                speed_limit_kmh: (self.select_speed_limit(block).into_iter())
                    .chain(ceiling_kmh)
                    .chain(self.configuration.layout.segment_line_speed_kmh(segment))
                    .min(),
                is_stopped: self.is_stopped(block),
                is_on_sight: detection == Detection::Unknown
                    && self.permits.contains(train, &block),
            }
        };
        authority.clear();
        authority.extend(held.iter().map(join_block));
        // A separate pass, so that a train without passages costs one lookup per reply.
        let passages = self.passages.select(train);
        if !passages.is_empty() {
            for (tuple, held_block) in held.iter().zip(&mut authority) {
                if let Some(PassageTuple { speed_kmh, .. }) = find_passage(passages, tuple.block) {
                    let limit_kmh = held_block.speed_limit_kmh.unwrap_or(speed_kmh);
                    held_block.speed_limit_kmh = Some(limit_kmh.min(speed_kmh));
                    held_block.is_on_sight = true;
                }
            }
        }
        if self.configuration.controls_switches {
            unconfirmed_mask |= self.join_switch_proofs(train, judged_at_ms, &mut authority);
        }
        TrainReply {
            outcome,
            is_removed: self.is_removed(train),
            stop_order: self.select_stop_order(train),
            authority,
            unconfirmed_mask,
        }
    }

    pub fn select_train_record(&self, train: TrainId) -> TrainRecord {
        let held = self.holds.select(train);
        TrainRecord {
            status: self.statuses.get(train).copied().unwrap_or_default(),
            path: held.iter().map(|tuple| tuple.segment).collect(),
            permit: self.permits.select(train).to_vec(),
        }
    }

    /// Rules 13 to 15. A closure is in force if it has existing blocks, all clear and without a holder.
    pub fn select_summary(
        &self,
        record: &RestrictionRecord,
        judged_at_ms: u64,
    ) -> RestrictionSummary {
        let kind = match record.restriction {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        };
        let blocks = project_coverage(&record.restriction).map_or(&[][..], |(blocks, _)| blocks);
        let mut existing = blocks
            .iter()
            .copied()
            .filter(|&block| !self.is_retired(block))
            .peekable();
        let is_vacant = |block| {
            self.select_holder(block).is_none()
                && self.select_detection(block, judged_at_ms) == Detection::Clear
        };
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: blocks.len() as u16,
            is_in_force: kind != RestrictionKind::Closure
                || (existing.peek().is_some()
                    && existing.all(is_vacant)
                    && (self.passages.select_exempt_blocks(record.id))
                        .all(|block| blocks.binary_search(&block).is_err())),
        }
    }
}
