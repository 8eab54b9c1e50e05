//! The upgrade of one area, while trains cross its borders, before a recovery or after one.

use super::{CONSOLE_INDEX, Railway};
use crate::{MILLISECOND, Micros, SECOND, Simulation};
use rand::RngExt;
use rand::seq::IndexedRandom;
use vumara_client::DeviceHandle;
use vumara_layout::AreaId;
use vumara_protocol::KEY_ACTIVATION_TICKS;

/// That of the area which upgrades, since an upgrade takes over [`KEY_ACTIVATION_TICKS`].
pub(super) const TICK_INTERVAL_US: Micros = 8 * MILLISECOND;
const COMMAND_INTERVAL_US: Micros = 200 * MILLISECOND;
const UPGRADE_TIMEOUT_US: Micros = 120 * SECOND;

impl Railway {
    fn get_simulation(&self, area: AreaId) -> &Simulation {
        let epochs = &self.areas[area.index()].epochs;
        &epochs[epochs.len() - 1].scheduler.simulation
    }

    /// Has the idle dispatchers of `area` send the command of its change's step.
    pub(super) fn send_change_commands(&mut self, area: AreaId) {
        let (console, process) = (
            &mut self.consoles[area.index()],
            &mut self.processes[CONSOLE_INDEX],
        );
        let operator = &self.areas[area.index()]
            .get_newest_scheduler()
            .simulation
            .world
            .operator;
        let client = process.client.get_area_client_mut(area);
        for handle in console.handles {
            if self.now.is_multiple_of(COMMAND_INTERVAL_US)
                && !client.has_pending_command(handle)
                && let Some(ticket) = operator.send_command(self.now, client, handle)
            {
                let device = DeviceHandle::Dispatcher(handle);
                console
                    .change_tickets
                    .push((device, ticket, operator.get_step()));
                process.records[area.index()].add_wait(self.now, device, ticket);
            }
        }
    }

    /// Starts an upgrade of `area`, and runs until a drawn number of its ticks remain, or it has ended.
    pub(super) fn run_upgrade_start(&mut self, area: AreaId) {
        (self.areas[area.index()].get_newest_scheduler().simulation).start_upgrade();
        self.wait_until("the upgrade is confirmed", |it| {
            it.get_simulation(area).find_upgrade_tick().is_some()
        });
        let Some(last_tick) = self.get_simulation(area).find_upgrade_tick() else {
            return;
        };
        let early_count = self.random.random_range(0..KEY_ACTIVATION_TICKS);
        let counts = [Some(early_count), Some(64), Some(8), Some(0), None];
        match counts.choose(&mut self.random).expect("it is not empty") {
            Some(count) => self.wait_for(UPGRADE_TIMEOUT_US, "the last tick comes near", |it| {
                it.get_simulation(area).get_final_batch().tick + count >= last_tick
            }),
            None => self.run_upgrade_end(area),
        }
    }

    pub(super) fn run_upgrade_end(&mut self, area: AreaId) {
        self.wait_for(UPGRADE_TIMEOUT_US, "the upgrade ends", |it| {
            !it.get_simulation(area).is_changing()
        });
    }
}
