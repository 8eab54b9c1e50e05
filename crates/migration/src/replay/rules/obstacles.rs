//! Rivals, stops and obstacles (rule 7), for a requesting or a waiting train.

use crate::replay::authority::{
    BlockId, CLAMP_HOLDER, Obstacle, RestrictionId, SegmentId, TrainId,
};

use super::sensors::Reading;
use super::state::State;
use super::trains::Train;

/// Evaluates segments that one train does not hold.
pub struct TrainView<'a> {
    state: &'a State,
    train: TrainId,
    record: &'a Train,
    stop: Option<RestrictionId>,
}

impl<'a> TrainView<'a> {
    pub fn new(state: &'a State, train: TrainId) -> Self {
        let record = state.trains.get_record(train);
        let stop = (record.path.iter())
            .map(|&segment| state.configuration.layout.segment_block(segment))
            .filter_map(|block| state.restrictions.find_block_stop(block))
            .chain(state.restrictions.find_stop_order(train))
            .min();
        Self {
            state,
            train,
            record,
            stop,
        }
    }

    pub fn find_rival(&self, segment: SegmentId) -> Option<TrainId> {
        let state = self.state;
        let layout = &state.configuration.layout;
        let block = layout.segment_block(segment);
        let holder = state.trains.find_holder_or_receiver(block);
        holder.filter(|&holder| holder != self.train).or_else(|| {
            let withholding = state.withholdings.find_record(block, state.time_ms)?;
            let is_same_position =
                [segment, layout.segment_reverse(segment)].contains(&withholding.segment);
            (withholding.train != self.train || !is_same_position).then_some(withholding.train)
        })
    }

    /// Returns the closure by which `block` is closed to the train.
    pub fn find_closure(&self, block: BlockId) -> Option<RestrictionId> {
        let exemption = self
            .record
            .find_passage(block)
            .and_then(|passage| passage.closure);
        self.state.restrictions.find_closure(block, exemption)
    }

    pub fn has_stop(&self) -> bool {
        self.stop.is_some()
    }

    /// Returns the first of obstacles 2 to 4 whose condition applies to `segment` of `block`.
    pub fn find_dispatcher_obstacle(&self, block: BlockId, segment: SegmentId) -> Option<Obstacle> {
        let restriction = self
            .find_closure(block)
            .or(self.stop)
            .or_else(|| self.state.restrictions.find_block_stop(block));
        if let Some(id) = restriction {
            return Some(Obstacle::Closed { id });
        }
        if let Some(order) = self.record.find_yield_order(block) {
            let holder = order.leader.unwrap_or(self.train);
            return Some(Obstacle::Held { holder });
        }
        let view = self
            .state
            .switches
            .find_controlled_segment(block, segment)?;
        view.has_clamp_conflict().then_some(Obstacle::Held {
            holder: CLAMP_HOLDER,
        })
    }

    pub fn find_obstacle(&self, segment: SegmentId, judged_at_ms: u64) -> Option<Obstacle> {
        let Self { state, record, .. } = *self;
        if let Some(holder) = self.find_rival(segment) {
            return Some(Obstacle::Held { holder });
        }
        let block = state.configuration.layout.segment_block(segment);
        if let Some(obstacle) = self.find_dispatcher_obstacle(block, segment) {
            return Some(obstacle);
        }
        match state.sensors.read_block(block, judged_at_ms) {
            Reading::Occupied | Reading::Unknown if record.find_passage(block).is_some() => None,
            Reading::Occupied => Some(Obstacle::Occupied),
            Reading::Unknown => (!record.has_permit(block)).then_some(Obstacle::Unknown),
            Reading::Clear { date_ms } => {
                let released_at_ms = state.trains.get_release_time(block)?;
                (date_ms <= released_at_ms).then_some(Obstacle::AwaitingClear)
            }
        }
    }
}
