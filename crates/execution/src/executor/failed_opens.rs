//! The results of the opens that have failed in the current period.
//!
//! A failed open leaves no state to answer from, and ordering matches an input only once per period.
//! Without its result, a device that missed the answer would wait for the end of the period.

use crate::ExecutedBatch;
use crate::state::session::is_state_change;
use std::collections::BTreeMap;
use vumara_consensus::message::{InputResult, ResultContents};
use vumara_consensus::timing::PERIOD_TICKS;
use vumara_protocol::{DeviceId, InputHeader, InputKind};

#[derive(Default)]
pub(super) struct FailedOpens {
    /// The last of each device.
    results: BTreeMap<DeviceId, InputResult>,
}

impl FailedOpens {
    pub(super) fn record_batch(&mut self, executed: &ExecutedBatch) {
        if executed.batch.tick.is_multiple_of(PERIOD_TICKS) {
            *self = Self::default();
            return;
        } else if !executed.has_opens {
            return;
        }
        for (input, answer) in executed.iter_answers() {
            self.record_result(input.header, || {
                ResultContents::Answer(answer.clone().into())
            });
        }
        for (input, acknowledgement) in executed.iter_acknowledgements() {
            self.record_result(input.header, || (&acknowledgement).into());
        }
    }

    #[inline]
    fn record_result(&mut self, input: InputHeader, get_contents: impl Fn() -> ResultContents) {
        if input.kind == InputKind::Open {
            let contents = get_contents();
            let result = InputResult { input, contents };
            match is_state_change(result.get_outcome()) {
                true => self.results.remove(&input.device),
                false => self.results.insert(input.device, result),
            };
        }
    }

    pub(super) fn iter_results(&self) -> impl Iterator<Item = &InputResult> {
        self.results.values()
    }

    #[inline]
    pub(super) fn find_result(&self, input: &InputHeader) -> Option<&InputResult> {
        (input.kind == InputKind::Open)
            .then(|| self.results.get(&input.device))?
            .filter(|result| result.input == *input)
    }
}
