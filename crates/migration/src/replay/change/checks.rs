//! Checks a confirmed change against the configuration.

use super::ChangeRefusal;
use crate::replay::authority::{Configuration, Parameters};
use std::sync::Arc;
use vumara_change::{Amendment, Change, Link};
use vumara_protocol::{AGREEMENT_QUORUM, Cluster, TrialStatement};

const MAX_CONTROLLED_SWITCH_COUNT: usize = 128;
const KEY_ACTIVATION_TICKS: u64 = 2_048;
const PERIOD_TICKS: u64 = 64;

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
        version: current.version,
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

fn check_controllers(configuration: &Configuration) -> Result<(), ChangeRefusal> {
    let (layout, controllers) = (&configuration.layout, &configuration.controllers);
    for (identifier, block) in controllers.iter() {
        let is_valid = layout.contains_block(block)
            && controllers.find_controller(block) == Some(identifier)
            && ((1..=MAX_CONTROLLED_SWITCH_COUNT).contains(&layout.block_switches(block).len())
                || layout.is_retired(block));
        if !is_valid {
            return Err(ChangeRefusal::InvalidController { block });
        }
    }
    let lacks_controller = |&block: &_| {
        !layout.block_switches(block).is_empty() && controllers.find_controller(block).is_none()
    };
    if !configuration.controls_switches {
        return Ok(());
    } else if let Some(block) = layout.blocks().find(|&it| layout.has_undeclared_switch(it)) {
        return Err(ChangeRefusal::UndeclaredSwitch { block });
    } else if let Some(block) = layout.blocks().find(lacks_controller) {
        return Err(ChangeRefusal::MissingController { block });
    }
    Ok(())
}

pub fn check_upgrade(
    change: &Change,
    cluster: &Cluster,
    parameters: &Parameters,
) -> Result<(), ChangeRefusal> {
    let Some(upgrade) = &change.upgrade else {
        return Ok(());
    };
    let unchanged = Amendment {
        device_counts: cluster.roster.counts(),
        parameters: *parameters,
        replica: None,
        ..change.amendment
    };
    let statement = TrialStatement {
        configuration_number: cluster.configuration_number,
        release: upgrade.release.clone(),
    };
    let is_valid = change.amendment == unchanged
        && !change.has_layout_change()
        && change.roles == Default::default()
        && upgrade.release.is_well_formed()
        && (statement.verify(cluster, &upgrade.trial_signatures, AGREEMENT_QUORUM)).is_ok();
    is_valid.then_some(()).ok_or(ChangeRefusal::InvalidUpgrade)
}

pub fn compute_first_tick(change: &Change, tick: u64) -> u64 {
    let first_unsigned_tick = tick.saturating_add(KEY_ACTIVATION_TICKS + 1);
    match (&change.upgrade, change.amendment.get_new_key()) {
        (Some(_), _) => first_unsigned_tick.next_multiple_of(PERIOD_TICKS) + 1,
        (None, Some(_)) => first_unsigned_tick,
        (None, None) => tick,
    }
}
