//! Holders, rivals and obstacles (rule 7).

use vumara_authority::{
    BlockId, Detection, Obstacle, Passage, RestrictionId, SegmentId, TrainId, YieldOrder,
};

use crate::Tables;
use crate::passages::find_passage;

/// The inputs of [`Tables::find_obstacle`] that are the same for all segments of one train.
pub(crate) struct ObstacleContext<'a> {
    train: TrainId,
    judged_at_ms: u64,
    passages: &'a [Passage],
    stop: Option<RestrictionId>,
    yield_order: Option<YieldOrder>,
}

impl Tables {
    /// Returns the train that holds `block`, or else for which it is reserved, or else withheld.
    pub(crate) fn find_holder(&self, block: BlockId) -> Option<TrainId> {
        self.trains
            .get_holder(block)
            .or_else(|| self.passages.get_receiver(block))
            .or_else(|| {
                Some(
                    self.withholdings
                        .get_withholding(block, self.batch_time_ms)?
                        .train,
                )
            })
    }

    /// Returns the rival on `segment`. `train` itself holds the block only if it has registered on
    /// an entry of its own ticket.
    pub(crate) fn find_rival(&self, train: TrainId, segment: SegmentId) -> Option<TrainId> {
        let block = self.get_block(segment);
        let holder = self.trains.get_holder(block);
        if let Some(holder) = holder.or_else(|| self.passages.get_receiver(block))
            && holder != train
        {
            return Some(holder);
        }
        let withholding = self
            .withholdings
            .get_withholding(block, self.batch_time_ms)?;
        let reverse = self.configuration.layout.segment_reverse(segment);
        let is_same_position = [segment, reverse].contains(&withholding.segment);
        (withholding.train != train || !is_same_position).then_some(withholding.train)
    }

    /// Returns the lowest stop that applies to `train` or covers a block of its path.
    pub(crate) fn find_stop(&self, train: TrainId) -> Option<RestrictionId> {
        let mut stop = self.restrictions.get_stop_order(train);
        for segment in self.trains.read_path(train) {
            if let Some(id) = self.restrictions.find_block_stop(self.get_block(segment)) {
                stop = Some(stop.map_or(id, |lowest_id| lowest_id.min(id)));
            }
        }
        stop
    }

    pub(crate) fn build_obstacle_context(
        &self,
        train: TrainId,
        judged_at_ms: u64,
    ) -> ObstacleContext<'_> {
        ObstacleContext {
            train,
            judged_at_ms,
            passages: self.passages.get_row(train),
            stop: self.find_stop(train),
            yield_order: self.yield_orders.get_order(train),
        }
    }

    /// Returns the first of obstacles 2 to 4 on `segment`, on whose block the train has `passage`.
    pub(crate) fn find_imposed_obstacle(
        &self,
        context: &ObstacleContext,
        segment: SegmentId,
        passage: Option<&Passage>,
    ) -> Option<Obstacle> {
        let block = self.get_block(segment);
        if let Some(id) = self
            .restrictions
            .find_closure(block, passage)
            .or(context.stop)
            .or_else(|| self.restrictions.find_block_stop(block))
        {
            return Some(Obstacle::Closed { id });
        }
        let holder = match context.yield_order {
            Some(order) if order.block == block => order.leader.unwrap_or(context.train),
            _ if self.has_conflicting_clamp(block, segment) => TrainId::CLAMP,
            _ => return None,
        };
        Some(Obstacle::Held { holder })
    }

    pub(crate) fn find_obstacle(
        &self,
        context: &ObstacleContext,
        segment: SegmentId,
    ) -> Option<Obstacle> {
        let train = context.train;
        if let Some(holder) = self.find_rival(train, segment) {
            return Some(Obstacle::Held { holder });
        }
        let block = self.get_block(segment);
        let passage = find_passage(context.passages, block);
        if let Some(obstacle) = self.find_imposed_obstacle(context, segment, passage) {
            return Some(obstacle);
        }
        match self.blocks.get_detection(block, context.judged_at_ms) {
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
}
