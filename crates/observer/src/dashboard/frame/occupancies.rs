//! Finds the occupancies ahead of trains in every batch between two frames.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use vumara_authority::{BlockId, Detection, Encoding, Layout, TrainId, TrainReply};
use vumara_execution::ExecutedBatch;
use vumara_protocol::{
    DeviceClass, DeviceRoster, InputKind, Outcome, REPORT_CLEAR_AFTER_OCCUPIED, REPORT_STATE_MASK,
};

use super::Frame;
use crate::dashboard::trains::iter_occupancies_ahead;

/// What has changed since a frame. Its size is at most linear in the layout and the trains.
#[derive(Default)]
pub struct OccupancyTracker {
    detections: HashMap<BlockId, Detection>,
    paths: HashMap<TrainId, Vec<BlockId>>,
    last_holders: HashMap<BlockId, TrainId>,
    /// The last batch time at which each block was occupied ahead of each train.
    pub(super) occupied_at_ms: BTreeMap<(TrainId, BlockId), u64>,
    /// Whether each sensor's last report was `Disturbed`, if the frame has fences.
    pub(super) disturbances: HashMap<BlockId, bool>,
    /// The blocks whose occupancy has ended, each with its holder at that time.
    pub(super) vacated_blocks: BTreeSet<(TrainId, BlockId)>,
}

impl OccupancyTracker {
    /// `executed` is the next batch after `frame` and those that are recorded.
    pub fn record_batch(
        &mut self,
        frame: &Frame,
        layout: &Layout,
        roster: &DeviceRoster,
        executed: &ExecutedBatch,
    ) {
        let (mut trains, mut cleared_blocks) = (BTreeSet::new(), Vec::new());
        for (input, acknowledgement) in executed.iter_acknowledgements() {
            if let Some(DeviceClass::Sensor(index)) = roster.classify_device(input.header.device)
                && (input.header.kind, acknowledgement.outcome)
                    == (InputKind::Report, Outcome::Executed)
            {
                use Detection::{Clear, Occupied, Unknown};
                let (block, state) = (BlockId(index), input.header.value & REPORT_STATE_MASK);
                let detection = [Clear, Occupied, Unknown, Occupied][usize::from(state)];
                cleared_blocks.extend((state == REPORT_CLEAR_AFTER_OCCUPIED).then_some(block));
                if !frame.snapshot.fences.is_empty() {
                    self.disturbances.insert(block, detection == Unknown);
                }
                let previous = self.get_detection(frame, block);
                if detection != previous {
                    self.detections.insert(block, detection);
                    trains.extend(self.find_holder(frame, block));
                }
                if state == REPORT_CLEAR_AFTER_OCCUPIED
                    || (previous, detection) == (Occupied, Clear)
                {
                    (self.vacated_blocks)
                        .extend(self.find_holder(frame, block).map(|it| (it, block)));
                }
            }
        }
        // A batch's reports precede its requests, and its `cleared_blocks` follow them.
        for train in trains {
            let path = self.list_path(frame, train);
            let detections = path.iter().map(|&block| self.get_detection(frame, block));
            for index in Vec::from_iter(iter_occupancies_ahead(detections)) {
                (self.occupied_at_ms).insert((train, path[index]), executed.batch.time_ms);
            }
        }
        for (_, answer) in executed.iter_answers() {
            if let Some(DeviceClass::Train(index)) = roster.classify_device(answer.device)
                && answer.outcome == Outcome::Executed
                && let Ok(reply) = TrainReply::decode(&answer.decision)
            {
                let path = Vec::from_iter(
                    reply
                        .authority
                        .iter()
                        .map(|it| layout.segment_block(it.segment)),
                );
                (self.last_holders).extend(path.iter().map(|&block| (block, TrainId(index))));
                self.paths.insert(TrainId(index), path);
            }
        }
        (self.detections).extend(cleared_blocks.into_iter().map(|it| (it, Detection::Clear)));
    }

    fn get_detection(&self, frame: &Frame, block: BlockId) -> Detection {
        match self.detections.get(&block) {
            Some(&detection) => detection,
            None if frame.layout.contains_block(block) => frame.get_detection(block),
            None => Detection::Unknown,
        }
    }

    /// The train may have released `block` since.
    fn find_holder(&self, frame: &Frame, block: BlockId) -> Option<TrainId> {
        (self.last_holders.get(&block).copied())
            .or_else(|| Some(frame.holders.get(block.index())?.as_ref()?.train))
    }

    /// `train` is a result of [`Self::find_holder`].
    fn list_path(&self, frame: &Frame, train: TrainId) -> Vec<BlockId> {
        self.paths
            .get(&train)
            .cloned()
            .unwrap_or_else(|| frame.list_path(train))
    }
}
