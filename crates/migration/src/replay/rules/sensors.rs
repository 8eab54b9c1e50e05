//! The newest report of each block, in 2 bytes (rules 1 to 3).
//!
//! Reports rewrite every page within a few batches, so copy-on-write would gain nothing here.

use crate::replay::authority::{
    BlockId, BlockRecord, Configuration, Detection, Parameters, Report, SensorState,
};

/// The number of consecutive blocks that share a base time.
const GROUP_LENGTH: usize = 256;

// Every code below `SILENT` is a clear report, dated `code` ms after its group's base time.
const SILENT: u16 = 0xFFFD;
const OCCUPIED: u16 = 0xFFFE;
const DISTURBED: u16 = 0xFFFF;

/// A block's detection, with the date of the report if it is clear.
#[derive(Clone, Copy, PartialEq)]
pub enum Reading {
    Clear { date_ms: u64 },
    Occupied,
    Unknown,
}

impl From<Reading> for Detection {
    fn from(reading: Reading) -> Self {
        match reading {
            Reading::Clear { .. } => Self::Clear,
            Reading::Occupied => Self::Occupied,
            Reading::Unknown => Self::Unknown,
        }
    }
}

#[derive(Clone)]
pub struct SensorStore {
    codes: Vec<u16>,
    /// Per group. A base time is never later than the oldest date that is still fresh.
    base_times_ms: Vec<u64>,
    max_age_ms: u64,
    max_lead_ms: u64,
}

impl SensorStore {
    pub fn import(parameters: &Parameters, records: &[BlockRecord], time_ms: u64) -> Self {
        let base_ms = time_ms.saturating_sub(parameters.report_max_age_ms);
        let encode_record = |record: &BlockRecord| match *record {
            BlockRecord::Silent => SILENT,
            BlockRecord::Clear { age_ms } => encode_date(time_ms - u64::from(age_ms), base_ms),
            BlockRecord::Occupied => OCCUPIED,
            BlockRecord::Disturbed => DISTURBED,
        };
        Self {
            codes: records.iter().map(encode_record).collect(),
            base_times_ms: vec![base_ms; records.len().div_ceil(GROUP_LENGTH)],
            max_age_ms: parameters.report_max_age_ms,
            max_lead_ms: parameters.report_max_lead_ms,
        }
    }

    /// Continues under `next`. A report that has expired stays expired.
    pub fn reconfigure(&mut self, next: &Configuration, time_ms: u64) {
        if next.parameters.report_max_age_ms != self.max_age_ms {
            *self = Self::import(&next.parameters, &self.export(time_ms), time_ms);
        }
        self.max_lead_ms = next.parameters.report_max_lead_ms;
        let block_count = next.layout.block_count() as usize;
        let base_ms = time_ms.saturating_sub(self.max_age_ms);
        self.codes.resize(block_count, SILENT);
        self.base_times_ms
            .resize(block_count.div_ceil(GROUP_LENGTH), base_ms);
    }

    pub fn export(&self, time_ms: u64) -> Vec<BlockRecord> {
        let export_block = |(block, &code)| match self.read_block(BlockId(block), time_ms) {
            Reading::Clear { date_ms } => BlockRecord::Clear {
                age_ms: (time_ms - date_ms) as u16,
            },
            Reading::Occupied => BlockRecord::Occupied,
            Reading::Unknown if code == DISTURBED => BlockRecord::Disturbed,
            Reading::Unknown => BlockRecord::Silent,
        };
        (0..).zip(&self.codes).map(export_block).collect()
    }

    /// Returns the detection at `judged_at_ms`, which must not be less than the batch time.
    pub fn read_block(&self, block: BlockId, judged_at_ms: u64) -> Reading {
        match self.codes[block.index()] {
            OCCUPIED => Reading::Occupied,
            SILENT | DISTURBED => Reading::Unknown,
            offset_ms => {
                let base_ms = self.base_times_ms[block.index() / GROUP_LENGTH];
                let date_ms = base_ms + u64::from(offset_ms);
                if date_ms < judged_at_ms.saturating_sub(self.max_age_ms) {
                    Reading::Unknown
                } else {
                    Reading::Clear { date_ms }
                }
            }
        }
    }

    pub fn is_clear(&self, block: BlockId, judged_at_ms: u64) -> bool {
        matches!(self.read_block(block, judged_at_ms), Reading::Clear { .. })
    }

    pub fn store_report(&mut self, report: &Report, time_ms: u64) {
        let index = report.block.index();
        let lead_ms = report.timestamp_ms.saturating_sub(time_ms);
        self.codes[index] = match report.state {
            SensorState::Occupied => OCCUPIED,
            SensorState::Disturbed => DISTURBED,
            SensorState::Clear if lead_ms > self.max_lead_ms => DISTURBED,
            SensorState::Clear => {
                let group = index / GROUP_LENGTH;
                if time_ms - self.base_times_ms[group] >= u64::from(SILENT) {
                    self.rebase_group(group, time_ms.saturating_sub(self.max_age_ms));
                }
                encode_date(report.timestamp_ms.min(time_ms), self.base_times_ms[group])
            }
        };
    }

    pub fn store_disturbed(&mut self, block: BlockId) {
        self.codes[block.index()] = DISTURBED;
    }

    /// Advances the base time of `group` to `base_ms`, and discards the reports dated before it.
    #[cold]
    fn rebase_group(&mut self, group: usize, base_ms: u64) {
        let previous_base_ms = std::mem::replace(&mut self.base_times_ms[group], base_ms);
        let codes = self.codes[group * GROUP_LENGTH..].iter_mut();
        for code in codes.take(GROUP_LENGTH) {
            if !matches!(*code, SILENT | OCCUPIED | DISTURBED) {
                *code = encode_date(previous_base_ms + u64::from(*code), base_ms);
            }
        }
    }
}

/// Encodes a clear report with `date_ms - base_ms < SILENT`. One dated before `base_ms` has expired.
fn encode_date(date_ms: u64, base_ms: u64) -> u16 {
    date_ms
        .checked_sub(base_ms)
        .map_or(SILENT, |offset_ms| offset_ms as u16)
}
