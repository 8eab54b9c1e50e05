//! Converts between the released types and the current ones.

mod changes;
mod serials;
mod snapshot;
mod successions;

pub use changes::{apply_layout_changes, read_released_changes};
pub use successions::{add_released_successions, decode_released_difference};

use crate::authority::{Configuration, Parameters, RulesVersion};
use crate::state::{ReleasedState, decode_image};
use borsh::{BorshDeserialize, BorshSerialize};
use vumara_authority as current;
use vumara_protocol::{Cluster, SnapshotImage};

/// The heights at which logical time has stepped.
pub struct ConvertedClock {
    /// Sessions from below this height are of version 1, and have stated no layout.
    pub start_height: u64,
    /// The logical time of the last step.
    pub step_time_ms: u64,
    /// Ascending, and never empty.
    pub step_heights: Vec<u64>,
}

/// The parts of a state of version 4 besides its sessions and last answers, which stay as they are.
pub struct ConvertedState {
    /// See [`ReleasedState::convert_changes`].
    pub changes: vumara_change::ChangeLog,
    /// The logical clock.
    pub clock: ConvertedClock,
    /// The state of the movement-authority rules. It has no proposals, because their real age is unknown.
    pub snapshot: current::Snapshot,
}

impl ReleasedState {
    /// Validates `image`, except for the certificates of its links, and builds the state that it
    /// holds. `cluster` and `initial` precede the image's changes.
    pub fn restore(
        cluster: &Cluster,
        initial: &current::Configuration,
        image: &SnapshotImage,
    ) -> Result<Self, String> {
        let parameters = &initial.parameters;
        let initial = Configuration {
            layout: initial.layout.clone(),
            parameters: Parameters {
                report_interval_ms: parameters.report_interval_ms,
                report_max_age_ms: parameters.report_max_age_ms,
                report_max_lead_ms: parameters.report_max_lead_ms,
                permission_lifetime_ms: parameters.permission_lifetime_ms,
                removal_wait_ms: parameters.removal_wait_ms,
                max_batch_step_ms: parameters.max_batch_step_ms,
                confirmation_window_ms: parameters.confirmation_window_ms,
                max_restrictions_per_dispatcher: parameters.max_restrictions_per_dispatcher,
                max_proposals_per_dispatcher: parameters.max_proposals_per_dispatcher,
            },
            train_count: initial.train_count,
            dispatcher_count: initial.dispatcher_count,
            rules_version: RulesVersion::V3,
        };
        decode_image(cluster, &initial, image)
    }

    /// Returns what the current rules continue from, after the last batch.
    pub fn convert_state(&self) -> ConvertedState {
        let mut state = self.clone();
        state.upgrade_without_batch();
        let clock = state
            .clock
            .clone()
            .expect("a state of version 3 has a clock");
        ConvertedState {
            changes: state.convert_changes(),
            clock: ConvertedClock {
                start_height: clock.start_height,
                step_time_ms: clock.step_time_ms,
                step_heights: clock.step_heights,
            },
            snapshot: current::Snapshot {
                proposals: Vec::new(),
                ..state.convert_snapshot()
            },
        }
    }
}

fn convert_parameters(parameters: &Parameters) -> current::Parameters {
    current::Parameters {
        report_interval_ms: parameters.report_interval_ms,
        report_max_age_ms: parameters.report_max_age_ms,
        report_max_lead_ms: parameters.report_max_lead_ms,
        permission_lifetime_ms: parameters.permission_lifetime_ms,
        removal_wait_ms: parameters.removal_wait_ms,
        max_batch_step_ms: parameters.max_batch_step_ms,
        confirmation_window_ms: parameters.confirmation_window_ms,
        max_restrictions_per_dispatcher: parameters.max_restrictions_per_dispatcher,
        max_proposals_per_dispatcher: parameters.max_proposals_per_dispatcher,
    }
}

/// Converts a type whose encoding device protocol 2 fixes.
fn transcode_value<Current: BorshDeserialize>(released: &impl BorshSerialize) -> Current {
    borsh::to_vec(released)
        .and_then(|bytes| borsh::from_slice(&bytes))
        .expect("the current type decodes every value of the released type")
}
