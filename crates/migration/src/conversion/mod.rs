//! Converts the types of versions 1 to 3 to those of version 4.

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

/// Converts between two types with the same encoding.
pub fn transcode_value<Current: BorshDeserialize>(released: &impl BorshSerialize) -> Current {
    borsh::to_vec(released)
        .and_then(|bytes| borsh::from_slice(&bytes))
        .expect("the current type decodes every value of the released type")
}
