//! Derived relations and replies. Nothing here changes the state.

use vumara_authority::{
    BlockId, Detection, HeldBlock, MAX_PASSAGE_SPEED_KMH, Obstacle, Outcome, Restriction,
    RestrictionId, RestrictionKind, RestrictionRecord, RestrictionSummary, SegmentId, TrainId,
    TrainRecord, TrainReply, TrainStatus,
};

use crate::{
    passages::{PassageTuple, find_passage},
    schema::{Database, Effect, Observation, PackedTime, PathTuple, project_coverage},
};

impl Database {
    /// Numbers `path`, which has at most 64 segments that all exist, and joins it with the layout.
    pub fn join_layout(&self, path: &[SegmentId]) -> Vec<PathTuple> {
        let create_tuple = |(index, &segment)| PathTuple {
            index,
            segment,
            block: self.configuration.layout.segment_block(segment),
        };
        (0..u8::MAX).zip(path).map(create_tuple).collect()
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

    /// Returns the train that holds `block`, or else the train for which it is reserved (rule 21).
    pub fn select_holder(&self, block: BlockId) -> Option<TrainId> {
        (self.held_by.get(block).copied()).or_else(|| self.passages.get_receiver(block))
    }

    /// Returns the holder of `block`, unless it is `train`.
    pub fn select_other_holder(&self, train: TrainId, block: BlockId) -> Option<TrainId> {
        self.select_holder(block).filter(|&holder| holder != train)
    }

    pub fn is_stopped(&self, block: BlockId) -> bool {
        let cover = self.select_cover_from(block, Effect::Stopped);
        matches!(cover, Some((Effect::Stopped, _)))
    }

    pub fn select_speed_limit(&self, block: BlockId) -> Option<u16> {
        match self.select_cover_from(block, Effect::Limited { speed_kmh: 0 })? {
            (Effect::Limited { speed_kmh }, _) => Some(speed_kmh),
            _ => None,
        }
    }

    /// Rule 7: the union of the five obstacle relations, of which the first tuple counts.
    pub fn select_obstacle(
        &self,
        train: TrainId,
        block: BlockId,
        judged_at_ms: u64,
    ) -> Option<Obstacle> {
        let detection = self.select_detection(block, judged_at_ms);
        let passage = self.passages.get(train, block);
        let is_occupied = detection == Detection::Occupied && passage.is_none();
        let is_unknown = detection == Detection::Unknown
            && passage.is_none()
            && !self.permits.contains(train, &block);
        let is_awaiting_clear = matches!(
            (detection, self.observed.get(block), self.released.get(block)),
            (Detection::Clear, Some(Observation::Clear(date)), Some(release))
                if date.to_ms() <= release.to_ms()
        );
        let obstacles = [
            (self.select_other_holder(train, block)).map(|holder| Obstacle::Held { holder }),
            (self.select_closure(block, passage)).map(|id| Obstacle::Closed { id }),
            is_occupied.then_some(Obstacle::Occupied),
            is_unknown.then_some(Obstacle::Unknown),
            is_awaiting_clear.then_some(Obstacle::AwaitingClear),
        ];
        obstacles.into_iter().flatten().next()
    }

    pub fn is_removed(&self, train: TrainId) -> bool {
        self.removals.get(train).is_some()
    }

    pub fn is_registered(&self, train: TrainId) -> bool {
        !self.holds.select(train).is_empty()
    }

    /// Rule 17. The result is `None` unless `train` has the status `Removing`.
    pub fn select_remaining_wait(&self, train: TrainId) -> Option<u64> {
        let &TrainStatus::Removing { since_counted_ms } = self.removals.get(train)? else {
            return None;
        };
        let elapsed_ms = self.counted_time_ms.saturating_sub(since_counted_ms);
        let removal_wait_ms = self.configuration.parameters.removal_wait_ms;
        Some(removal_wait_ms.saturating_sub(elapsed_ms))
    }

    /// Rule 9: `holds` joined with `observed`, `covers`, `permits` and `passages`.
    pub fn select_train_reply(
        &self,
        train: TrainId,
        judged_at_ms: u64,
        outcome: Outcome,
    ) -> TrainReply {
        let held = self.holds.select(train);
        let join_block = |&PathTuple { segment, block, .. }| {
            let detection = self.select_detection(block, judged_at_ms);
            let has_ceiling =
                detection == Detection::Occupied && self.permits.contains(train, &block);
            let ceiling_kmh = has_ceiling.then_some(MAX_PASSAGE_SPEED_KMH);
            HeldBlock {
                segment,
                detection,
                speed_limit_kmh: (self.select_speed_limit(block).into_iter())
                    .chain(ceiling_kmh)
                    .min(),
                is_stopped: self.is_stopped(block),
                is_on_sight: detection == Detection::Unknown
                    && self.permits.contains(train, &block),
            }
        };
        let mut authority: Vec<_> = held.iter().map(join_block).collect();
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
        let stop_orders = [
            self.stops_all.first(),
            self.stops_train.select(train).first(),
        ];
        TrainReply {
            outcome,
            is_removed: self.is_removed(train),
            stop_order: stop_orders.into_iter().flatten().min().copied(),
            authority,
        }
    }

    pub fn select_train_record(&self, train: TrainId) -> TrainRecord {
        let held = self.holds.select(train);
        TrainRecord {
            status: self.removals.get(train).copied().unwrap_or_default(),
            path: held.iter().map(|tuple| tuple.segment).collect(),
            permit: self.permits.select(train).to_vec(),
        }
    }

    /// Rules 13 to 15. A closure is in force if none of its blocks has a holder.
    pub fn select_summary(&self, record: &RestrictionRecord) -> RestrictionSummary {
        let kind = match record.restriction {
            Restriction::Closure { .. } => RestrictionKind::Closure,
            Restriction::StopBlocks { .. } => RestrictionKind::StopBlocks,
            Restriction::StopTrain { train } => RestrictionKind::StopTrain { train },
            Restriction::StopAll => RestrictionKind::StopAll,
            Restriction::SpeedLimit { speed_kmh, .. } => RestrictionKind::SpeedLimit { speed_kmh },
        };
        let blocks = project_coverage(&record.restriction).map_or(&[][..], |(blocks, _)| blocks);
        let mut holders = blocks.iter().filter_map(|&block| self.select_holder(block));
        RestrictionSummary {
            id: record.id,
            owner: record.owner,
            kind,
            block_count: blocks.len() as u16,
            is_in_force: kind != RestrictionKind::Closure || holders.next().is_none(),
        }
    }
}
