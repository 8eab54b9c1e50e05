//! Derives the configuration after a change.

use crate::{Change, ChangeRefusal, Link, check_controllers};
use std::sync::Arc;
use vumara_authority::{Configuration, Parameters};

/// Returns the configuration that `change` makes of `current`. `earlier_links` and
/// `initial_parameters` are what devices with an old cluster file may still use.
pub fn derive_configuration<'a>(
    current: &Configuration,
    change: &Change,
    initial_parameters: &Parameters,
    earlier_links: impl Iterator<Item = &'a Link>,
) -> Result<Configuration, ChangeRefusal> {
    let (amendment, roles) = (&change.amendment, &change.roles);
    let parameters = amendment.parameters;
    parameters
        .validate_inherited(current.parameters.max_restrictions_per_dispatcher)
        .or(Err(ChangeRefusal::InvalidParameters))?;
    let longest_lifetime_ms = (earlier_links
        .map(|it| it.amendment.parameters.permission_lifetime_ms))
    .fold(initial_parameters.permission_lifetime_ms, u64::max);
    let minimum_ms = longest_lifetime_ms + parameters.max_batch_step_ms;
    if parameters.removal_wait_ms < minimum_ms {
        return Err(ChangeRefusal::RemovalWaitTooShort { minimum_ms });
    }
    let layout = match change.has_layout_change() {
        true => (current
            .layout
            .apply_checked_change(&change.layout)
            .map(Arc::new))
        .or(Err(ChangeRefusal::InvalidLayout))?,
        false => current.layout.clone(),
    };
    let [sensor_count, train_count, dispatcher_count] = amendment.device_counts;
    if layout.digest() != amendment.layout_digest.0 {
        return Err(ChangeRefusal::InvalidLayout);
    } else if layout.block_count() != sensor_count
        || roles.count_devices() > dispatcher_count.saturating_sub(current.dispatcher_count)
        || !roles.controller_blocks.is_sorted_by(|a, b| a < b)
    {
        return Err(ChangeRefusal::InvalidRoster);
    }
    let next = Configuration {
        layout,
        parameters,
        train_count,
        dispatcher_count,
        guest_dispatchers: (current.guest_dispatchers.iter().copied())
            .chain(change.iter_added_guests())
            .collect(),
        controls_switches: current.controls_switches || roles.starts_switch_control,
        controllers: (current.controllers.iter())
            .chain(change.iter_added_controllers())
            .collect(),
    };
    if roles.starts_switch_control && (current.controls_switches || next.controllers.is_empty()) {
        return Err(ChangeRefusal::InvalidControlStart);
    }
    check_controllers(&next)?;
    Ok(next)
}
