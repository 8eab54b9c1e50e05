//! Each block's newest report and last release (rules 1 to 3 and 8).

use vumara_authority::{
    BlockId, BlockRecord, Configuration, Detection, Parameters, Release, Report, SensorState,
    prefetch_value,
};

/// Parallel arrays, indexed by block.
#[derive(Clone)]
pub(crate) struct BlockTable {
    report_max_age_ms: u64,
    report_max_lead_ms: u64,
    /// `None` before the first report.
    states: Vec<Option<SensorState>>,
    /// Meaningful only where the state is `Clear`.
    dates_ms: Vec<u64>,
    /// Separate from `release_times_ms`, because every `u64` is a valid time.
    has_release: Vec<bool>,
    release_times_ms: Vec<u64>,
}

impl BlockTable {
    pub fn prefetch_report(&self, block: BlockId) {
        if let Some(state) = self.states.get(block.index()) {
            prefetch_value(state);
            prefetch_value(&self.dates_ms[block.index()]);
        }
    }

    pub fn prefetch_block(&self, block: BlockId) {
        self.prefetch_report(block);
        prefetch_value(&self.has_release[block.index()]);
        prefetch_value(&self.release_times_ms[block.index()]);
    }

    /// Imports the `records` of a snapshot taken at `batch_time_ms`, with no releases.
    pub fn from_records(
        parameters: &Parameters,
        records: &[BlockRecord],
        batch_time_ms: u64,
    ) -> Self {
        let mut table = Self {
            report_max_age_ms: parameters.report_max_age_ms,
            report_max_lead_ms: parameters.report_max_lead_ms,
            states: vec![None; records.len()],
            dates_ms: vec![0; records.len()],
            has_release: vec![false; records.len()],
            release_times_ms: vec![0; records.len()],
        };
        for (index, record) in records.iter().enumerate() {
            table.states[index] = match *record {
                BlockRecord::Silent => None,
                BlockRecord::Occupied => Some(SensorState::Occupied),
                BlockRecord::Disturbed => Some(SensorState::Disturbed),
                BlockRecord::Clear { age_ms } => {
                    table.dates_ms[index] = batch_time_ms.saturating_sub(age_ms.into());
                    Some(SensorState::Clear)
                }
            };
        }
        table
    }

    /// Adopts the parameters and blocks of `next`. A higher age limit revives no expired report.
    pub fn set_configuration(&mut self, next: &Configuration, batch_time_ms: u64) {
        if next.parameters.report_max_age_ms > self.report_max_age_ms
            && batch_time_ms > self.report_max_age_ms
        {
            let latest_expired_ms = batch_time_ms - self.report_max_age_ms - 1;
            for index in 0..self.states.len() {
                if self.build_record(index, batch_time_ms) == BlockRecord::Silent {
                    self.states[index] = None;
                }
                self.has_release[index] = true;
                self.release_times_ms[index] = self.release_times_ms[index].max(latest_expired_ms);
            }
        }
        self.report_max_age_ms = next.parameters.report_max_age_ms;
        self.report_max_lead_ms = next.parameters.report_max_lead_ms;
        let block_count = next.layout.block_count() as usize;
        self.states.resize(block_count, None);
        self.dates_ms.resize(block_count, 0);
        self.has_release.resize(block_count, false);
        self.release_times_ms.resize(block_count, 0);
    }

    /// Replaces the block's report. A report for a block that does not exist is ignored.
    pub fn store_report(&mut self, report: &Report, batch_time_ms: u64) {
        let index = report.block.index();
        let Some(state) = self.states.get_mut(index) else {
            return;
        };
        let lead_ms = report.timestamp_ms.saturating_sub(batch_time_ms);
        *state = Some(match report.state {
            SensorState::Clear if lead_ms > self.report_max_lead_ms => SensorState::Disturbed,
            reported_state => reported_state,
        });
        self.dates_ms[index] = report.timestamp_ms.min(batch_time_ms);
    }

    pub fn store_disturbance(&mut self, block: BlockId) {
        self.states[block.index()] = Some(SensorState::Disturbed);
    }

    pub fn store_release(&mut self, block: BlockId, released_at_ms: u64) {
        self.has_release[block.index()] = true;
        self.release_times_ms[block.index()] = released_at_ms;
    }

    pub fn get_detection(&self, block: BlockId, judged_at_ms: u64) -> Detection {
        match self.build_record(block.index(), judged_at_ms) {
            BlockRecord::Clear { .. } => Detection::Clear,
            BlockRecord::Occupied => Detection::Occupied,
            BlockRecord::Silent | BlockRecord::Disturbed => Detection::Unknown,
        }
    }

    /// Whether the clear report of `block` is dated no later than its last release.
    pub fn is_awaiting_clear(&self, block: BlockId) -> bool {
        let index = block.index();
        self.has_release[index] && self.dates_ms[index] <= self.release_times_ms[index]
    }

    pub fn export_records(&self, batch_time_ms: u64) -> Vec<BlockRecord> {
        let mut records = Vec::with_capacity(self.states.len());
        for index in 0..self.states.len() {
            records.push(self.build_record(index, batch_time_ms));
        }
        records
    }

    /// Returns the releases that are at most `report_max_age_ms` old, by ascending block.
    pub fn export_releases(&self, batch_time_ms: u64) -> Vec<Release> {
        let oldest_ms = batch_time_ms.saturating_sub(self.report_max_age_ms);
        let mut releases = Vec::new();
        for (index, &released_at_ms) in self.release_times_ms.iter().enumerate() {
            if self.has_release[index] && released_at_ms >= oldest_ms {
                releases.push(Release {
                    block: BlockId(index as u32),
                    released_at_ms,
                });
            }
        }
        releases
    }

    /// Returns the report at `index` as of `time_ms`, at which a stale clear one is `Silent`.
    fn build_record(&self, index: usize, time_ms: u64) -> BlockRecord {
        match self.states[index] {
            None => BlockRecord::Silent,
            Some(SensorState::Occupied) => BlockRecord::Occupied,
            Some(SensorState::Disturbed) => BlockRecord::Disturbed,
            Some(SensorState::Clear) => {
                let age_ms = time_ms.saturating_sub(self.dates_ms[index]);
                if age_ms > self.report_max_age_ms {
                    return BlockRecord::Silent;
                }
                // `Parameters::validate` limits `report_max_age_ms` to 60,000.
                BlockRecord::Clear {
                    age_ms: age_ms as u16,
                }
            }
        }
    }
}
