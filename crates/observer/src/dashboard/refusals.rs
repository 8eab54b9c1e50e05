//! The segments for which requests were refused. A reply states only an index into its request.

use std::collections::BTreeMap;

use vumara_authority::{Encoding, Outcome, Request, RequestRefusal, SegmentId, TrainReply};
use vumara_execution::ExecutedBatch;
use vumara_protocol::{DeviceClass, DeviceId, DeviceRoster};

/// The segment of each train's last refusal with `UnknownSegment`.
#[derive(Default)]
pub struct RefusedSegments(BTreeMap<DeviceId, SegmentId>);

impl RefusedSegments {
    pub fn record_batch(&mut self, roster: &DeviceRoster, executed: &ExecutedBatch) {
        for (input, answer) in executed.iter_answers() {
            if let Some(DeviceClass::Train(_)) = roster.classify_device(answer.device)
                && let Ok(reply) = TrainReply::decode(&answer.decision)
                && let Outcome::Refused(RequestRefusal::UnknownSegment { index }) = reply.outcome
                && let Ok(request) = Request::decode(input.payload)
                && let Some(&segment) = request.get_path().get(usize::from(index))
            {
                self.0.insert(answer.device, segment);
            }
        }
    }

    pub fn get_segment(&self, device: DeviceId) -> Option<SegmentId> {
        self.0.get(&device).copied()
    }
}
