//! Rules 23 and 26.

use vumara_authority::{
    BlockId, CommandRefusal as Refusal, Detection, Report, SegmentId, TrainId, TrainStatus,
    Withholding, YieldOrder,
};

use super::{Model, refuse_if};

impl Model {
    pub fn find_withholding(&self, block: BlockId) -> Option<&Withholding> {
        self.state.withholdings.iter().find(|it| it.block == block)
    }

    /// The rival of `train` on `segment`, which it does not hold.
    pub fn find_rival(&self, train: TrainId, segment: SegmentId) -> Option<TrainId> {
        let block = self.get_block(segment);
        let positions = [segment, self.configuration.layout.segment_reverse(segment)];
        let withholding = (self.find_withholding(block))
            .filter(|it| it.train != train || !positions.contains(&it.segment));
        (self.find_path_holder(block))
            .or(self
                .find_receiver(block)
                .filter(|&receiver| receiver != train))
            .or(withholding.map(|it| it.train))
    }

    pub(super) fn withhold_path(&mut self, train: TrainId) {
        for segment in self.get_train(train).path.clone() {
            let (block, since_ms) = (self.get_block(segment), self.state.batch_time_ms);
            if (self.get_switch_record(block).command).is_some_and(|it| !it.positions.is_empty()) {
                continue;
            }
            self.state.withholdings.retain(|it| it.block != block);
            self.state.withholdings.push(Withholding {
                block,
                train,
                segment,
                since_ms,
            });
        }
        self.state.withholdings.sort_by_key(|it| it.block);
    }

    /// `E - since_ms` of rule 23.
    fn get_withholding_wait_ms(&self) -> u64 {
        let parameters = &self.configuration.parameters;
        parameters.removal_wait_ms + parameters.max_batch_step_ms
    }

    pub(super) fn end_withholding(&mut self, report: &Report) {
        let (wait_ms, time_ms) = (self.get_withholding_wait_ms(), self.state.batch_time_ms);
        self.state.withholdings.retain(|it| {
            !(it.block == report.block
                && it.since_ms.saturating_add(wait_ms) < report.timestamp_ms
                && report.timestamp_ms <= time_ms)
        });
    }

    pub(super) fn expire_withholdings(&mut self) {
        let max_age_ms =
            self.get_withholding_wait_ms() + self.configuration.parameters.report_max_age_ms;
        let time_ms = self.state.batch_time_ms;
        self.state
            .withholdings
            .retain(|it| time_ms - it.since_ms <= max_age_ms);
    }

    pub fn find_yield_order(&self, train: TrainId) -> Option<YieldOrder> {
        self.state
            .yield_orders
            .iter()
            .copied()
            .find(|order| order.train == train)
    }

    /// Whether detection shows `train`, which holds exactly `blocks`, in the block of its yield order.
    pub(super) fn has_run_into_yielded_block(&self, train: TrainId, blocks: &[BlockId]) -> bool {
        let order = self.find_yield_order(train);
        let Some(index) = order.and_then(|order| blocks.iter().position(|&it| it == order.block))
        else {
            return false;
        };
        let is_clear = |index: usize| self.get_detection(blocks[index], 0) == Detection::Clear;
        let shows_train = |&block: &BlockId| {
            self.get_detection(block, 0) == Detection::Occupied
                && self.find_passage(train, block).is_none()
        };
        !is_clear(index)
            && (index == 0 || (!is_clear(index - 1) && blocks[index..].iter().any(shows_train)))
    }

    pub(super) fn check_yield_order(&self, order: YieldOrder) -> Result<(), Refusal> {
        let trains = std::iter::once(order.train).chain(order.leader);
        let records: Vec<_> = (trains.clone())
            .map(|train| self.find_train(train))
            .collect::<Result<_, _>>()?;
        self.check_block_list(&[order.block], 1)?;
        refuse_if(
            records.iter().any(|it| it.status != TrainStatus::Active),
            Refusal::TrainRemoved,
        )?;
        refuse_if(
            trains.clone().any(|it| !self.is_present(it)),
            Refusal::NotRegistered,
        )?;
        refuse_if(
            (order.leader).is_some_and(|it| it == order.train || self.is_in_path(it, order.block)),
            Refusal::InvalidLeader,
        )
    }

    /// Deletes the ticket of `train`, and every yield order that names it.
    pub(super) fn leave_queue(&mut self, train: TrainId) {
        self.replace_ticket(train, None);
        self.state
            .yield_orders
            .retain(|order| order.train != train && order.leader != Some(train));
    }
}
