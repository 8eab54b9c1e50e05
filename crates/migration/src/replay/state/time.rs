//! The logical times of inputs, and of the rules' durations.

use crate::replay::authority::{
    CommandHeader, Configuration, DispatcherId, DispatcherSession, Parameters,
};
use crate::state::LogicalClock;
use vumara_protocol::{BatchId, InputHeader};

const STEP_MS: u64 = 1_000;
/// The most by which logical time can outrun real time.
pub const MAX_LEAD_MS: u64 = 2 * STEP_MS;

pub fn convert_to_logical_time(configuration: &Configuration) -> Configuration {
    let real = configuration.parameters;
    let parameters = Parameters {
        report_max_age_ms: (real.report_max_age_ms).max(2 * real.report_interval_ms + MAX_LEAD_MS),
        removal_wait_ms: real.removal_wait_ms + MAX_LEAD_MS,
        confirmation_window_ms: real.confirmation_window_ms + MAX_LEAD_MS,
        max_batch_step_ms: STEP_MS,
        ..real
    };
    Configuration {
        parameters,
        ..configuration.clone()
    }
}

/// Dates the inputs of one batch.
pub struct Timestamps<'a> {
    pub clock: &'a LogicalClock,
    pub batch: BatchId,
    pub time_ms: u64,
    /// In logical time.
    pub report_max_age_ms: u64,
    /// How much earlier than the rules state a proposal can expire.
    pub window_margin_ms: u64,
}

impl Timestamps<'_> {
    pub fn date_report(&self, reference_height: u64) -> u64 {
        match reference_height < self.batch.height {
            false => u64::MAX,
            true => self.clock.get_time_ms(reference_height + 1),
        }
    }

    pub fn date_request(&self, reference_height: u64) -> u64 {
        match reference_height < self.batch.height {
            false => u64::MAX,
            true => {
                self.clock.get_min_distinct_time_ms(reference_height + 1) + self.report_max_age_ms
            }
        }
    }

    pub fn create_command_header(
        &self,
        dispatcher: DispatcherId,
        input: &InputHeader,
    ) -> CommandHeader {
        let offset_ms = i128::from(self.batch.time_ms)
            - i128::from(self.time_ms + MAX_LEAD_MS + self.window_margin_ms);
        CommandHeader {
            session: DispatcherSession {
                dispatcher,
                generation: input.generation,
                number: input.session,
            },
            timestamp_ms: match input.reference_height < self.batch.height {
                true => self.date_report(input.reference_height),
                false => 0,
            },
            detection_timestamp_ms: self.date_request(input.reference_height),
            wait_s: input.value,
            label_offset_ms: offset_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
        }
    }
}
