//! The logical time in which the movement-authority rules run. No wall clock affects it.
//!
//! It is the counted time, which rises by one step per [`STEP_MS`] of real time at
//! most, plus 1 ms per batch since the last step. It therefore orders heights, and gives a lower
//! bound on elapsed time. `docs/authority-rules.md` has the safety argument.

use crate::authority::{CommandReply, Configuration, Parameters, RulesVersion};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_protocol::{Batch, InputHeader};

const STEP_MS: u64 = 1_000;
/// The most by which logical time can outrun real time: a step that follows at once, and the
/// batches since the last step.
const MAX_LEAD_MS: u64 = 2 * STEP_MS;
/// The steps whose heights are kept. They span more than the greatest report age.
const KEPT_STEP_COUNT: usize = 64;

/// The limit in real time is enforced by heights. This one only expires silent sensors.
pub fn convert_report_age(real: &Parameters) -> u64 {
    (real.report_max_age_ms).max(2 * real.report_interval_ms + MAX_LEAD_MS)
}

/// Returns the whole steps for which rule 23 waits, in logical time.
pub fn convert_withholding_wait(real: &Parameters) -> u64 {
    (real.removal_wait_ms + MAX_LEAD_MS).next_multiple_of(STEP_MS)
}

/// Returns `configuration` as the rules of `rules_version` run with it: its durations are in logical
/// time, so that none ends early.
pub fn convert_to_logical_time(
    configuration: &Configuration,
    rules_version: RulesVersion,
) -> Configuration {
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
        rules_version,
        ..configuration.clone()
    }
}

/// Maps recent heights to logical times.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogicalClock {
    /// The first height that ran in logical time. Earlier batches are of version 1.
    pub start_height: u64,
    /// The logical time of the last step.
    pub step_time_ms: u64,
    /// Ascending, and never empty.
    pub step_heights: Vec<u64>,
    /// An image states it as its format version.
    #[borsh(skip)]
    pub rules_version: RulesVersion,
}

impl LogicalClock {
    pub fn new(start_height: u64, time_ms: u64) -> Self {
        Self {
            start_height,
            step_time_ms: time_ms,
            step_heights: vec![start_height],
            rules_version: RulesVersion::V2,
        }
    }

    /// Checks a decoded clock against the state's `height` and logical time `time_ms`.
    pub fn validate(&self, height: u64, time_ms: u64) -> Result<(), String> {
        let heights = &self.step_heights;
        let is_valid = (1..=KEPT_STEP_COUNT).contains(&heights.len())
            && heights.is_sorted_by(|first, second| first < second)
            && heights.last() <= Some(&height)
            && ((heights.len() as u64 - 1) * STEP_MS..=u64::MAX / 2).contains(&self.step_time_ms)
            && self.get_time_ms(height) == time_ms;
        let error = || format!("clock={self:?} contradicts height={height} and time_ms={time_ms}");
        is_valid.then_some(()).ok_or_else(error)
    }

    /// Steps if a correct replica saw the last step's batch one interval before `batch`, and then
    /// returns the new time.
    pub fn advance(&mut self, batch: &Batch) -> Option<u64> {
        let last_step_height = self.step_heights[self.step_heights.len() - 1];
        if batch.aged_height() >= last_step_height.max(1) && batch.id().height > last_step_height {
            if self.step_heights.len() == KEPT_STEP_COUNT {
                self.step_heights.remove(0);
            }
            self.step_heights.push(batch.id().height);
            self.step_time_ms += STEP_MS;
            return Some(self.step_time_ms);
        }
        None
    }

    /// Returns the time of the first step at or after `height`, which is the newest one.
    pub fn round_up_to_step(&self, height: u64) -> u64 {
        let is_step = self.step_heights.last() == Some(&height);
        self.step_time_ms + if is_step { 0 } else { STEP_MS }
    }

    /// Returns a height that was final `elapsed_ms` of real time before `height` was, or 0.
    fn find_earlier_height(&self, height: u64, elapsed_ms: u64) -> u64 {
        if elapsed_ms == 0 {
            return height;
        }
        let step_count = self.step_heights.partition_point(|&step| step <= height);
        (step_count.checked_sub(1 + elapsed_ms.div_ceil(STEP_MS) as usize))
            .map_or(0, |index| self.step_heights[index])
    }

    /// Returns the time of the last step at or below `height`, plus the batches since that step up
    /// to `max_offset_ms`. Returns `None` below the kept steps.
    fn find_time_ms(&self, height: u64, max_offset_ms: u64) -> Option<u64> {
        let mut steps = (0..).zip(self.step_heights.iter().rev());
        let (age, step_height) = steps.find(|(_, step_height)| **step_height <= height)?;
        Some(self.step_time_ms - age * STEP_MS + (height - step_height).min(max_offset_ms))
    }

    /// Returns the logical time of the executed batch at `height`, or 0 if it is long past.
    pub fn get_time_ms(&self, height: u64) -> u64 {
        self.find_time_ms(height, STEP_MS - 1).unwrap_or(0)
    }

    /// Returns a time that no batch below `height` has. Batches share a time if a step has over
    /// `STEP_MS` of them, and the result is then the time of the next step.
    pub fn get_min_distinct_time_ms(&self, height: u64) -> u64 {
        let oldest_ms = || self.get_time_ms(self.step_heights[0]);
        self.find_time_ms(height, STEP_MS).unwrap_or_else(oldest_ms)
    }
}

/// Gives each input of one batch the timestamp that the rules judge it by.
#[derive(Clone, Copy)]
pub struct Timestamps<'a> {
    /// `None` in a batch of version 1, whose inputs carry their timestamps.
    pub clock: Option<&'a LogicalClock>,
    pub height: u64,
    /// The rules' time of this batch.
    pub time_ms: u64,
    /// In logical time.
    pub report_max_age_ms: u64,
    pub rules_version: RulesVersion,
}

impl Timestamps<'_> {
    /// Dates a report at the batch that follows `reference_height`. A height that cannot have been
    /// final gives a timestamp for which a clear report is stored as disturbed.
    pub fn date_report(&self, reference_height: u64) -> u64 {
        match self.clock {
            None => reference_height,
            Some(_) if reference_height >= self.height => u64::MAX,
            Some(clock) => clock.get_time_ms(reference_height + 1),
        }
    }

    /// Returns the time at which every report with a lower `reference_height` has expired.
    pub fn date_request(&self, reference_height: u64) -> u64 {
        match self.clock {
            None => reference_height,
            Some(_) if reference_height >= self.height => u64::MAX,
            Some(clock) => {
                clock.get_min_distinct_time_ms(reference_height + 1) + self.report_max_age_ms
            }
        }
    }

    /// Returns a height that was final when the command with `header` was called, or 0.
    pub fn find_call_height(&self, header: &InputHeader) -> u64 {
        let wait_ms = u64::from(header.value) * 1000;
        (self.clock.filter(|_| header.reference_height < self.height)).map_or(0, |clock| {
            clock.find_earlier_height(header.reference_height, wait_ms)
        })
    }

    /// Logical time means nothing to a dispatcher, so `reply` gets each earliest expiry as a label.
    pub fn label_expiries(&self, reply: &mut CommandReply, batch_time_ms: u64) {
        let label_expiry = |expires_at_ms: &mut u64| {
            *expires_at_ms = (expires_at_ms.saturating_add(batch_time_ms))
                .saturating_sub(self.time_ms + MAX_LEAD_MS);
        };
        match reply {
            _ if self.clock.is_none() => {}
            CommandReply::AwaitingConfirmation { expires_at_ms } => label_expiry(expires_at_ms),
            CommandReply::Proposals { entries, .. } => {
                entries
                    .iter_mut()
                    .for_each(|entry| label_expiry(&mut entry.expires_at_ms));
            }
            _ => {}
        }
    }

    /// A query that can show a block as clear is judged like a request. Any other command is dated
    /// like a report, or at 0 if its `reference_height` proves nothing, so that a delay always counts.
    pub fn date_command(&self, reference_height: u64, can_show_clear: bool) -> u64 {
        match (self.clock, can_show_clear) {
            (None, true) => self.time_ms,
            (Some(clock), false) if self.rules_version >= RulesVersion::V3 => {
                match reference_height < self.height {
                    true => clock.get_time_ms(reference_height + 1),
                    false => 0,
                }
            }
            (Some(_), false) => self.date_request(reference_height).min(self.time_ms),
            _ => self.date_request(reference_height),
        }
    }
}
