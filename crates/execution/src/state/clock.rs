//! The logical time in which the movement-authority rules run. No wall clock affects it.
//!
//! It is the counted time, which rises by one step per [`AGED_HEIGHT_INTERVAL_MS`] of real time at
//! most, plus 1 ms per batch since the last step. It therefore orders heights, and gives a lower
//! bound on elapsed time. `docs/authority-rules.md` has the safety argument.

use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority::{CommandHeader, Configuration, DispatcherId, DispatcherSession, Parameters};
use vumara_migration::ConvertedState;
use vumara_protocol::{AGED_HEIGHT_INTERVAL_MS, Batch, InputHeader};

const STEP_MS: u64 = AGED_HEIGHT_INTERVAL_MS;
/// The most by which logical time can outrun real time: a step that follows at once, and the
/// batches since the last step.
const MAX_LEAD_MS: u64 = 2 * STEP_MS;
/// The steps whose heights are kept. They span more than the greatest report age.
const KEPT_STEP_COUNT: usize = 64;

/// The limit in real time is enforced by heights. This one only expires silent sensors.
pub(super) fn convert_report_age(real: &Parameters) -> u64 {
    (real.report_max_age_ms).max(2 * real.report_interval_ms + MAX_LEAD_MS)
}

/// Returns `configuration` as the rules run with it: its durations are in logical time, so that none
/// ends early.
pub(super) fn convert_to_logical_time(configuration: &Configuration) -> Configuration {
    let real = configuration.parameters;
    let parameters = Parameters {
        report_max_age_ms: convert_report_age(&real),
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

/// Maps recent heights to logical times.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct LogicalClock {
    /// The first height that ran in logical time. Earlier batches are of version 1.
    pub(super) start_height: u64,
    /// The logical time of the last step.
    step_time_ms: u64,
    /// Ascending, and never empty.
    step_heights: Vec<u64>,
}

impl From<&ConvertedState> for LogicalClock {
    fn from(state: &ConvertedState) -> Self {
        Self {
            start_height: state.start_height,
            step_time_ms: state.step_time_ms,
            step_heights: state.step_heights.clone(),
        }
    }
}

impl LogicalClock {
    pub(super) fn new(start_height: u64, time_ms: u64) -> Self {
        Self {
            start_height,
            step_time_ms: time_ms,
            step_heights: vec![start_height],
        }
    }

    /// Checks a decoded clock against the state's `height` and logical time `time_ms`.
    pub(super) fn validate(&self, height: u64, time_ms: u64) -> Result<(), String> {
        let heights = &self.step_heights;
        let is_valid = (1..=KEPT_STEP_COUNT).contains(&heights.len())
            && heights.is_sorted_by(|first, second| first < second)
            && heights.last() <= Some(&height)
            && ((heights.len() as u64 - 1) * STEP_MS..=u64::MAX / 2).contains(&self.step_time_ms)
            && self.get_time_ms(height) == time_ms;
        let error = || format!("clock={self:?} contradicts height={height} and time_ms={time_ms}");
        is_valid.then_some(()).ok_or_else(error)
    }

    pub(super) fn is_last_step(&self, height: u64) -> bool {
        self.step_heights.last() == Some(&height)
    }

    /// Steps if a correct replica saw the last step's batch one interval before `batch`.
    pub(super) fn advance(&mut self, batch: &Batch) {
        let last_step_height = self.step_heights[self.step_heights.len() - 1];
        if batch.aged_height() >= last_step_height.max(1) && batch.id().height > last_step_height {
            if self.step_heights.len() == KEPT_STEP_COUNT {
                self.step_heights.remove(0);
            }
            self.step_heights.push(batch.id().height);
            self.step_time_ms += STEP_MS;
        }
    }

    /// Returns the time of the last step at or below `height`, plus the batches since that step up
    /// to `max_offset_ms`. Returns `None` below the kept steps.
    #[inline]
    fn find_time_ms(&self, height: u64, max_offset_ms: u64) -> Option<u64> {
        let mut steps = (0..).zip(self.step_heights.iter().rev());
        let (age, step_height) = steps.find(|(_, step_height)| **step_height <= height)?;
        Some(self.step_time_ms - age * STEP_MS + (height - step_height).min(max_offset_ms))
    }

    /// Returns the logical time of the executed batch at `height`, or 0 if it is long past.
    #[inline]
    pub(super) fn get_time_ms(&self, height: u64) -> u64 {
        self.find_time_ms(height, STEP_MS - 1).unwrap_or(0)
    }

    /// Returns a time that no batch below `height` has. Batches share a time if a step has over
    /// `STEP_MS` of them, and the result is then the time of the next step.
    #[inline]
    pub(super) fn get_min_distinct_time_ms(&self, height: u64) -> u64 {
        let oldest_ms = || self.get_time_ms(self.step_heights[0]);
        self.find_time_ms(height, STEP_MS).unwrap_or_else(oldest_ms)
    }
}

/// Gives each input of one batch the timestamp that the rules judge it by.
#[derive(Clone, Copy)]
pub(super) struct Timestamps<'a> {
    pub(super) clock: &'a LogicalClock,
    pub(super) height: u64,
    /// The batch's wall-clock label.
    pub(super) batch_time_ms: u64,
    /// The rules' time of this batch.
    pub(super) time_ms: u64,
    /// In logical time.
    pub(super) report_max_age_ms: u64,
    /// How much earlier than the rules state a proposal can expire.
    pub(super) window_margin_ms: u64,
}

impl Timestamps<'_> {
    /// Dates a report at the batch that follows `reference_height`. A height that cannot have been
    /// final gives a timestamp for which a clear report is stored as disturbed.
    #[inline]
    pub(super) fn date_report(&self, reference_height: u64) -> u64 {
        match reference_height < self.height {
            false => u64::MAX,
            true => self.clock.get_time_ms(reference_height + 1),
        }
    }

    /// Returns the time at which every report with a lower `reference_height` has expired.
    #[inline]
    pub(super) fn date_request(&self, reference_height: u64) -> u64 {
        match reference_height < self.height {
            false => u64::MAX,
            true => {
                self.clock.get_min_distinct_time_ms(reference_height + 1) + self.report_max_age_ms
            }
        }
    }

    /// A command is dated like a report, or at 0 if its reference height proves nothing, so that a
    /// delay always counts. Logical time means nothing to a dispatcher, so replies label each expiry
    /// with its earliest batch time.
    pub(super) fn create_command_header(
        &self,
        dispatcher: DispatcherId,
        input: &InputHeader,
    ) -> CommandHeader {
        let offset_ms = i128::from(self.batch_time_ms)
            - i128::from(self.time_ms + MAX_LEAD_MS + self.window_margin_ms);
        CommandHeader {
            session: DispatcherSession {
                dispatcher,
                generation: input.generation,
                number: input.session,
            },
            timestamp_ms: match input.reference_height < self.height {
                true => self.date_report(input.reference_height),
                false => 0,
            },
            detection_timestamp_ms: self.date_request(input.reference_height),
            wait_s: input.value,
            label_offset_ms: offset_ms.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
        }
    }
}
