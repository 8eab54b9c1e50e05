//! The replicated state: sessions, last answers, changes and the movement-authority rules.

mod batch;
mod image;
mod reconfiguration;
mod time;

pub use image::read_changes;

use super::authority::{Configuration, Snapshot, TrainId, Version};
use super::change::Configurations;
use super::rules;
use crate::state::{LogicalClock, ReplayedBatch, Session};
use std::borrow::Cow;
use std::sync::Arc;
use vumara_protocol::{
    Answer, Batch, BatchId, BatchVersion, DeviceId, DeviceRoster, Digest, Input, LayoutTag,
};

/// The reply to the open of a train that holds no block, and is neither stopped nor removed.
const IDLE_DECISION: [u8; 7] = [2, 0, 0, 0, 0, 0, 0];

/// The stored answer to the last executed input of a train or a dispatcher.
#[derive(Clone)]
pub enum LastAnswer {
    /// The whole answer.
    Complete(Arc<Answer>),
    /// The payload of the open of an idle train. The session has the rest of the answer.
    IdleOpen(LayoutTag),
}

/// After an upgrade, a state usually converts without executing a batch, and so needs no indexes.
#[derive(Clone)]
enum Rules {
    Stored(Box<Snapshot>),
    Running(Box<rules::State>),
}

impl Rules {
    /// `configuration` is in real time.
    fn start(&mut self, configuration: &Configuration) -> &mut rules::State {
        match self {
            Self::Running(state) => state,
            Self::Stored(snapshot) => {
                let logical = time::convert_to_logical_time(configuration);
                *self = Self::Running(rules::State::import(&logical, snapshot).into());
                self.start(configuration)
            }
        }
    }
}

/// A replicated state of version 4 or 5.
#[derive(Clone)]
pub struct ReplayState {
    pub(crate) last_batch: BatchId,
    pub(super) clock: LogicalClock,
    /// By device identifier.
    pub(crate) sessions: Vec<Session>,
    /// By device identifier minus the initial sensor count.
    pub(super) last_answers: Vec<Option<LastAnswer>>,
    pub(crate) configurations: Configurations,
    rules: Rules,
}

impl ReplayState {
    pub(super) fn new(
        last_batch: BatchId,
        clock: LogicalClock,
        sessions: Vec<Session>,
        last_answers: Vec<Option<LastAnswer>>,
        configurations: Configurations,
        snapshot: Snapshot,
    ) -> Self {
        Self {
            last_batch,
            clock,
            sessions,
            last_answers,
            configurations,
            rules: Rules::Stored(snapshot.into()),
        }
    }

    /// Executes the child of the last batch, whose decoded inputs are `inputs`. Its version is at
    /// most 5. Returns `None` if it is 1.
    pub fn execute_batch(&mut self, batch: &Batch, inputs: &[Input]) -> Option<ReplayedBatch> {
        if batch.is_version_1() {
            return None;
        }
        if batch.version() >= BatchVersion::V5 {
            self.upgrade_to_version_5();
        }
        self.clock.advance(batch);
        self.last_batch = batch.id();
        Some(batch::run_batch(self, batch, inputs))
    }

    pub(super) fn upgrade_to_version_5(&mut self) {
        if self.configurations.current.version < Version::V5 {
            let mut snapshot = self.export_snapshot().into_owned();
            // Version 4 records neither whether a recovery has lost answers, nor who has sent a request since.
            if snapshot.next_serial.epoch > 0 {
                let trains = (0..).map(TrainId).zip(&snapshot.trains);
                let registered = trains.filter(|(_, record)| !record.path.is_empty());
                snapshot.unconfirmed_trains = registered.map(|(train, _)| train).collect();
            }
            self.configurations.current.version = Version::V5;
            self.rules = Rules::Stored(snapshot.into());
        }
    }

    pub(super) fn export_snapshot(&self) -> Cow<'_, Snapshot> {
        match &self.rules {
            Rules::Stored(snapshot) => Cow::Borrowed(snapshot),
            Rules::Running(state) => Cow::Owned(state.export()),
        }
    }

    /// Returns the configuration with the durations that the rules count.
    pub(super) fn get_logical_configuration(&self) -> Configuration {
        time::convert_to_logical_time(&self.configurations.current)
    }

    pub fn get_roster(&self) -> DeviceRoster {
        self.configurations.chain.current().roster
    }

    fn find_last_answer(&self, device: DeviceId) -> Option<&LastAnswer> {
        let index = device
            .0
            .checked_sub(self.get_roster().initial_counts()[0])?;
        self.last_answers.get(index as usize)?.as_ref()
    }

    pub fn get_last_answer(&self, device: DeviceId) -> Option<Arc<Answer>> {
        Some(match self.find_last_answer(device)? {
            LastAnswer::Complete(answer) => answer.clone(),
            LastAnswer::IdleOpen(tag) => {
                let session = &self.sessions[device.0 as usize];
                let input_digest = Input::new(session.last_input, tag).compute_digest();
                create_answer(session, input_digest, &IDLE_DECISION)
            }
        })
    }
}

/// Returns the answer to the last input of `session`, which is open.
fn create_answer(session: &Session, input_digest: Digest, decision: &[u8]) -> Arc<Answer> {
    Arc::new(Answer {
        device: session.last_input.device,
        input_digest,
        outcome: session.last_outcome(),
        session: session.number(),
        height: session.height,
        batch_time_ms: session.batch_time_ms,
        decision: decision.to_vec(),
    })
}
