//! The replicated state: sessions, last answers, changes and the movement-authority rules.

mod batch;
mod clock;
mod image;
mod reconfiguration;
mod retired_track;
mod reuse;
mod session;
mod takeover;

pub use batch::{ReplayedBatch, Verdict};
pub use clock::LogicalClock;
pub use image::{decode_image, read_changes, read_released_version};
pub use reuse::ObjectId;
pub use session::{Session, is_state_change};

use crate::authority::{BlockRecord, Configuration, RulesVersion, Snapshot};
use crate::change::Configurations;
use crate::rules::State;
use clock::convert_to_logical_time;
use retired_track::RetiredTrack;
use reuse::ReusedIdentifiers;
use std::sync::Arc;
use takeover::WithheldBlocks;
use vumara_protocol::{Answer, Batch, BatchId, DeviceId, DeviceRoster, Input, LayoutTag};

/// A replicated state of version 1, 2 or 3.
#[derive(Clone)]
pub struct ReleasedState {
    /// In logical time, unless `clock` is `None`.
    pub(crate) configuration: Configuration,
    /// The layouts that an open may state.
    layout_tags: Vec<LayoutTag>,
    last_batch: BatchId,
    /// `None` in version 1.
    pub(crate) clock: Option<LogicalClock>,
    /// By device identifier.
    sessions: Vec<Session>,
    /// By device identifier minus the initial sensor count.
    last_answers: Vec<Option<Arc<Answer>>>,
    pub(crate) authority: State,
    pub(crate) configurations: Configurations,
    retired_track: RetiredTrack,
    pub(crate) withheld_blocks: WithheldBlocks,
    pub(crate) reused_identifiers: ReusedIdentifiers,
}

impl ReleasedState {
    /// Executes the child of the last batch, whose decoded inputs are `inputs`. Its version is at
    /// most 3. Returns `None` if a batch of version 1 follows one of a later version.
    pub fn execute_batch(&mut self, batch: &Batch, inputs: &[Input]) -> Option<ReplayedBatch> {
        match (&mut self.clock, batch.is_version_1()) {
            (Some(clock), false) => {
                if let Some(step_time_ms) = clock.advance(batch) {
                    let parameters = &self.configurations.current().parameters;
                    (self.withheld_blocks).discard_expired(step_time_ms, parameters);
                }
            }
            (None, false) => {
                // Reports stay, but are older than any later request.
                let snapshot = self.authority.export();
                let time_ms = snapshot.batch_time_ms.saturating_add(1);
                self.upgrade_to_version_2(LogicalClock::new(batch.id().height, time_ms), &snapshot);
            }
            (None, true) => {}
            (Some(_), true) => return None,
        }
        if batch.is_version_3() {
            self.upgrade_to_version_3();
        }
        self.last_batch = batch.id();
        Some(batch::run_batch(self, inputs))
    }

    /// Converts the state to version 3 between two batches.
    pub(crate) fn upgrade_without_batch(&mut self) {
        if self.clock.is_none() {
            // A timestamp of version 1 proves nothing about the order of a report and a request.
            let mut snapshot = self.authority.export();
            for record in &mut snapshot.blocks {
                if let BlockRecord::Clear { .. } = record {
                    *record = BlockRecord::Silent;
                }
            }
            let clock = LogicalClock {
                start_height: self.last_batch.height + 1,
                ..LogicalClock::new(self.last_batch.height, snapshot.batch_time_ms)
            };
            self.upgrade_to_version_2(clock, &snapshot);
        }
        self.upgrade_to_version_3();
    }

    fn upgrade_to_version_2(&mut self, clock: LogicalClock, snapshot: &Snapshot) {
        self.configuration = convert_to_logical_time(&self.configuration, RulesVersion::V2);
        self.authority = State::import(&self.configuration, snapshot);
        self.clock = Some(clock);
    }

    /// Selects the rules of version 3 for all batches after the last one, if the state is of version 2.
    fn upgrade_to_version_3(&mut self) {
        if let Some(clock) = &mut self.clock
            && clock.rules_version < RulesVersion::V3
        {
            clock.rules_version = RulesVersion::V3;
            let start_ms = clock.round_up_to_step(self.last_batch.height + 1);
            self.configuration.rules_version = RulesVersion::V3;
            let snapshot = self.authority.export();
            self.authority = State::import(&self.configuration, &snapshot);
            self.withhold_after_upgrade(&snapshot, start_ms);
            (self.reused_identifiers).record_upgrade(self.last_batch.height);
        }
    }

    /// The last executed or restored batch.
    pub fn last_batch(&self) -> BatchId {
        self.last_batch
    }

    /// Every device's session, by identifier.
    pub fn sessions(&self) -> &[Session] {
        &self.sessions
    }

    /// Returns the answer to the last executed input of a train or a dispatcher.
    pub fn get_last_answer(&self, device: DeviceId) -> Option<&Arc<Answer>> {
        let index = device
            .0
            .checked_sub(self.get_roster().initial_counts()[0])?;
        self.last_answers.get(index as usize)?.as_ref()
    }

    /// Returns the roster of the newest configuration.
    pub fn get_roster(&self) -> DeviceRoster {
        self.configurations.cluster().roster
    }

    /// Returns a number that rises whenever a change is applied or published.
    pub fn count_change_events(&self) -> u32 {
        let is_unpublished = self.configurations.get_unpublished_link().is_some();
        2 * self.configurations.number() - u32::from(is_unpublished)
    }

    fn get_session(&self, device: DeviceId) -> Session {
        self.sessions[device.0 as usize]
    }
}
