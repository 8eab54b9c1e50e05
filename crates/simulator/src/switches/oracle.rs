//! What the physical state of the switches must be, whatever the service and the clients believe.

use super::Switches;
use super::controller::COMMAND_LIFETIME_US;
use crate::{Check, Effect, MILLISECOND, Micros, Report};
use vumara_authority::SwitchPosition;

impl Switches {
    /// Checks a movement that begins at `now`. The sensor's `Clear` and the command both have an age.
    pub(super) fn check_obstacle(&self, now: Micros, position: u32, report: &mut Report) {
        let max_age_us = self.parameters.report_max_age_ms * MILLISECOND + COMMAND_LIFETIME_US;
        let since = self.sites[&position].obstructed_since;
        if now.saturating_sub(since) > max_age_us {
            let message = format!(
                "a switch moves at position={position}, which is obstructed since time_us={since}"
            );
            report.add_violation(now, Check::SwitchMovement, message);
        }
    }

    /// Checks that no switch moves at `position`, which `train` occupies or is permitted.
    pub(crate) fn check_standstill(
        &self,
        now: Micros,
        train: usize,
        position: u32,
        report: &mut Report,
    ) {
        let mut machines = (self.sites.get(&position).into_iter()).flat_map(|it| &it.machines);
        if let Some(switch_index) = machines.position(|it| it.is_moving(now)) {
            let message = format!(
                "switch_index={switch_index} moves at position={position}, which train={train} \
                 occupies or is permitted"
            );
            report.add_violation(now, Check::SwitchMovement, message);
        }
    }

    /// Checks the permission of `train` for a segment at `position` that needs `needed_positions`.
    /// Until the service's proofs are independent of the interlocking, that sets the switches instead.
    pub(crate) fn check_permission(
        &mut self,
        now: Micros,
        train: usize,
        position: u32,
        needed_positions: &[SwitchPosition],
        report: &mut Report,
    ) {
        self.check_standstill(now, train, position, report);
        let lifetime_us = self.parameters.permission_lifetime_ms * MILLISECOND;
        let max_age_us = self.parameters.report_max_age_ms * MILLISECOND + lifetime_us;
        // The last permission without a proof lapses then.
        let unproven_until = match self.config.is_controlled {
            true => 0,
            false => self.controlled_since.saturating_add(lifetime_us),
        };
        for needed in needed_positions {
            let site = self.get_site(position);
            let machine = &mut site.machines[usize::from(needed.switch_index)];
            let actual = machine.get_position(now);
            let failed_since = (machine.failure.start)
                .max(machine.unclamped_at)
                .max(unproven_until);
            let cause = if actual != Some(needed.position_index) {
                if now < unproven_until.max(site.interlocked_until) {
                    machine.set_position(needed.position_index);
                    site.interlocked_until = now + max_age_us;
                    continue;
                }
                format!("the switch has position_index={actual:?}")
            } else if !machine.failure.contains(&now) {
                continue;
            } else if now.saturating_sub(failed_since) > max_age_us {
                format!("the switch has had no detection or clamp since time_us={failed_since}")
            } else {
                continue;
            };
            let message = format!(
                "train={train} is permitted position={position} with {needed:?}, but {cause}"
            );
            report.add_violation(now, Check::SwitchPosition, message);
        }
    }

    /// Counts a train's entry into `position`.
    pub(crate) fn count_entry(&self, now: Micros, position: u32, report: &mut Report) {
        if let Some(site) = (self.sites.get(&position)).filter(|_| now >= self.controlled_since) {
            let is_clamped = site.machines.iter().any(|it| it.unclamped_at > now);
            report.count_effects(Effect::MovementOverSwitch, 1);
            report.count_effects(Effect::MovementOverClamp, is_clamped.into());
        }
    }
}
