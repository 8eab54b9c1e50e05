//! Draws a network and its faults from a seed, and runs them.

use super::area::RECOVERY_STOP_ID;
use super::line::get_area;
use super::oracle::TrainStop;
use super::train::Intention;
use super::{CONSOLE_INDEX, FIRST_GATEWAY_INDEX, Radio, Railway};
use crate::device_links::DeviceLinks;
use crate::{
    Check, Effect, FIRST_CHANGE_SEED, Fault, MILLISECOND, Micros, Random, Report, SECOND, Stop,
    SwitchConfig,
};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use vumara_authority::{Command, Restriction, RestrictionId, TrainId};
use vumara_layout::AreaId;
use vumara_protocol::{ReplicaId, ReplicaMask};

const STOP_ID: RestrictionId = RestrictionId(0);
/// From this offset in a range of networks on, an area upgrades.
pub const AREA_UPGRADE_SEED_OFFSET: u64 = 900_000_000;
/// Covers the longest fault, and what follows it: a restart, a rejoin, new sessions and a fence.
const SETTLING_TIMEOUT_US: Micros = 20 * SECOND;
/// A release, the sensor's report and an attempt, each after a period of the application.
const HANDOVER_TIMEOUT_US: Micros = 6 * SECOND;
/// A dead area's last permissions lapse within this time.
const LAPSE_US: Micros = 2 * SECOND;
/// Rule 23: `removal_wait_ms`, the lead of logical time, `max_batch_step_ms`, and the step that exceeds them.
const WITHHOLDING_US: Micros = (3 + 2 + 1 + 1) * SECOND;

pub(crate) fn run_schedule(seed: u64, variant: u64, switches: Option<SwitchConfig>) -> Report {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream(variant);
    let upgraded_area = (seed % FIRST_CHANGE_SEED >= AREA_UPGRADE_SEED_OFFSET).then_some(AreaId(1));
    let area_count = random.random_range(2..=3);
    let mut railway = Railway::start(seed, area_count, switches, upgraded_area, random);
    railway.run_for(2 * SECOND);
    railway.run_faults(4 * SECOND);
    match (seed % 4, upgraded_area) {
        (1, None) => {
            let area = railway.draw_area();
            railway.run_random_recovery(area);
        }
        (3, None) => railway.run_contended_recovery(),
        (_, None) => railway.run_stop(),
        (0 | 1, Some(area)) => {
            railway.run_upgrade_start(area);
            railway.run_random_recovery(area);
        }
        (remainder, Some(area)) => {
            if remainder == 3 {
                railway.run_random_recovery(area);
            }
            railway.run_upgrade_start(area);
            railway.run_stop();
            railway.run_upgrade_end(area);
        }
    }
    railway.run_faults(2 * SECOND);
    railway.run_final_checks();
    railway.finish()
}

/// Runs a network whose trains are behind `radio`: for 20 s without new faults, and then for about 20 s with them.
pub fn run_radio_seed(seed: u64, radio: Radio) -> Report {
    let mut random = Random::seed_from_u64(seed);
    let area_count = random.random_range(2..=3);
    let mut railway = Railway::start(seed, area_count, None, None, random);
    railway.radios = Some((
        radio,
        DeviceLinks::new(seed, radio.link, railway.trains.len()),
    ));
    railway.run_for(20 * SECOND);
    railway.run_faults(20 * SECOND);
    railway.finish()
}

impl Railway {
    fn draw_area(&mut self) -> AreaId {
        AreaId(self.random.random_range(0..self.areas.len() as u32))
    }

    fn stop_area(&mut self, area: AreaId, duration_us: Micros) {
        tracing::info!(time_us = self.now, ?area, duration_us, "dead area");
        let replicas = ReplicaMask::ALL;
        let faults = [Stop::Kill, Stop::PowerLoss].map(|stop| Fault::Crash {
            replicas,
            stop,
            action_count: 0,
        });
        let faults = [&faults[..], &[Fault::Pause { replicas }]].concat();
        let fault = faults
            .choose(&mut self.random)
            .expect("the list is not empty");
        (self.areas[area.index()].get_newest_scheduler()).inject_fault(fault.clone(), duration_us);
        self.report.count_effects(Effect::DeadArea, 1);
    }

    /// Injects faults for about `mean_us`.
    fn run_faults(&mut self, mean_us: Micros) {
        let end = self.now + self.random.random_range(mean_us / 2..=mean_us * 3 / 2);
        while self.now < end && self.report.violations.is_empty() {
            let area = self.draw_area();
            match self.random.random_range(0..12) {
                0 => {
                    let duration_us = self.random.random_range(0..4 * SECOND);
                    self.stop_area(area, duration_us);
                }
                1..5 => {
                    let index = self.random.random_range(0..self.trains.len());
                    self.restart_train(index);
                }
                5..8 => self.areas[area.index()]
                    .get_newest_scheduler()
                    .inject_area_fault(),
                _ => {}
            }
            let gap_us = self.random.random_range(0..800 * MILLISECOND);
            self.run_for(gap_us);
        }
    }

    pub(super) fn wait_until(&mut self, event: &str, condition: impl Fn(&Self) -> bool) {
        self.wait_for(SETTLING_TIMEOUT_US, event, condition);
    }

    pub(super) fn wait_for(
        &mut self,
        timeout_us: Micros,
        event: &str,
        condition: impl Fn(&Self) -> bool,
    ) {
        if !self.run_until(timeout_us, condition) && self.report.violations.is_empty() {
            let message = format!("timeout_us={timeout_us} has passed before {event}");
            self.report
                .add_violation(self.now, Check::Progress, message);
        }
    }

    fn run_command(&mut self, area: AreaId, command: Command) {
        tracing::info!(time_us = self.now, ?area, ?command);
        self.consoles[area.index()].command = Some(command);
        self.wait_until("a command takes effect", |it| {
            it.consoles[area.index()].command.is_none()
        });
    }

    /// Returns a train that holds a block beyond a border, with the area of that block.
    fn find_approaching_train(&self) -> Option<(usize, AreaId)> {
        self.trains.iter().enumerate().find_map(|(index, train)| {
            let positions = train.list_permitted_positions(self.now, &self.processes[index]);
            let area = get_area(*positions.last()?);
            (area != get_area(train.get_front())).then_some((index, area))
        })
    }

    /// Stops a train, if possible in an area that it has not entered, and often restarts it while that is dead.
    fn run_stop(&mut self) {
        self.run_until(4 * SECOND, |it| it.find_approaching_train().is_some());
        let (train_index, area) = (self.find_approaching_train())
            .unwrap_or_else(|| (0, get_area(self.trains[0].get_front())));
        self.trains[train_index].is_standing = self.random.random();
        let (id, train) = (STOP_ID, TrainId(train_index as u32));
        let restriction = Restriction::StopTrain { train };
        self.run_command(area, Command::Impose { id, restriction });
        self.stop = Some(TrainStop {
            train_index,
            area,
            imposed_at: self.now,
            has_applied: false,
        });
        self.run_faults(SECOND);
        self.trains[train_index].is_standing = false;
        if self.random.random() {
            self.stop_area(area, 3 * SECOND);
            self.restart_train(train_index);
        }
        self.run_faults(3 * SECOND);
        self.stop = None;
        self.run_command(area, Command::Lift { id });
    }

    /// Recovers `area` from `survivor_count` disks, and lifts the stop as early as possible. With 1 or
    /// 2, the other replicas keep ordering for the processes that `is_outdated`, by index.
    pub(super) fn recover_area(
        &mut self,
        area: AreaId,
        survivor_count: usize,
        is_outdated: impl Fn(usize) -> bool,
    ) -> bool {
        let survivors = ReplicaId::all().sample(&mut self.random, survivor_count);
        tracing::info!(time_us = self.now, ?area, ?survivors, "recovery");
        if let Err(cause) = self.areas[area.index()].recover_epoch(&survivors, &mut self.random) {
            self.report.add_violation(self.now, Check::Recovery, cause);
            return false;
        }
        self.report.count_effects(Effect::Recovery, 1);
        self.switches.keep_clamps(true);
        for index in (0..CONSOLE_INDEX).filter(|index| is_outdated(*index)) {
            self.processes[index].outdated_areas.insert(area);
        }
        // An idle client could take 30 s to notice.
        self.consoles[area.index()].command = Some(Command::ListRestrictions { first_id: STOP_ID });
        self.wait_until("the dispatchers adopt the epoch", |it| {
            it.processes[CONSOLE_INDEX].get_epoch(area) > 0
        });
        self.consoles[area.index()].command = None;
        self.run_faults(SECOND);
        self.areas[area.index()].is_lifting = true;
        self.run_command(
            area,
            Command::Lift {
                id: RECOVERY_STOP_ID,
            },
        );
        true
    }

    /// Has two neighbours in different epochs ask for the track between them, while its sensors change the epoch.
    fn run_contended_recovery(&mut self) {
        let fronts: Vec<_> = self.trains.iter().map(|it| it.get_front()).collect();
        let lower_index = usize::from(fronts[2] - fronts[1] > fronts[1] - fronts[0]);
        let (lower, upper) = (fronts[lower_index], fronts[lower_index + 1]);
        for train in &mut self.trains {
            (train.is_standing, train.intention.destination) = (true, train.get_front());
        }
        (self.areas.iter_mut()).for_each(|area| area.get_newest_scheduler().end_faults());
        self.run_for(SECOND);
        let (area, adopting_index) = (
            get_area(lower.midpoint(upper)),
            lower_index + self.random.random_range(0..2),
        );
        if !self.recover_area(area, 1, |index| index != adopting_index) {
            return;
        }
        for (index, is_upward, destination) in
            [(lower_index, true, upper), (lower_index + 1, false, lower)]
        {
            self.trains[index].intention = Intention {
                is_upward,
                destination,
                marks: u64::MAX,
            };
        }
        self.run_for(SECOND);
        (self.processes[FIRST_GATEWAY_INDEX..].iter_mut()).for_each(|it| it.outdated_areas.clear());
        self.run_for(3 * SECOND);
        self.trains.iter_mut().for_each(|it| it.is_standing = false);
        self.end_old_epoch(area);
    }

    fn run_random_recovery(&mut self, area: AreaId) {
        let outdated_mask = self.random.random::<u8>() | self.random.random::<u8>();
        let survivor_count = self.random.random_range(1..=4);
        if self.recover_area(area, survivor_count, |index| {
            outdated_mask >> index & 1 == 1
        }) {
            self.end_old_epoch(area);
        }
    }

    /// Moves the devices between the epochs, and finally to the new one.
    fn end_old_epoch(&mut self, area: AreaId) {
        // A process that returns to the old replicas must not use them.
        for _ in 0..8 {
            let process = &mut self.processes[self.random.random_range(0..CONSOLE_INDEX)];
            if !process.outdated_areas.remove(&area) && self.random.random_ratio(1, 3) {
                process.outdated_areas.insert(area);
            }
            self.run_faults(SECOND / 2);
        }
        (self.processes.iter_mut()).for_each(|it| it.outdated_areas.clear());
        self.areas[area.index()].epochs[0]
            .scheduler
            .simulation
            .begin_fault(Fault::Pause {
                replicas: ReplicaMask::ALL,
            });
    }

    fn run_final_checks(&mut self) {
        (self.areas.iter_mut()).for_each(|area| area.get_newest_scheduler().end_faults());
        self.trains.iter_mut().for_each(|it| it.is_standing = true);
        self.wait_until("the trains stand", |it| {
            it.trains.iter().all(|it| it.positions.len() == 1)
        });
        self.repair_switches();
        let is_upward = self.random.random();
        self.check_availability(is_upward, None, SETTLING_TIMEOUT_US);
        let dead_area = self.draw_area();
        self.stop_area(dead_area, 2 * SETTLING_TIMEOUT_US);
        let index = self.random.random_range(0..self.trains.len());
        // A new process in the dead area could not tell which of its blocks to release.
        let mut withholding_us = 0;
        if get_area(self.trains[index].get_front()) != dead_area {
            self.restart_train(index);
            withholding_us = WITHHOLDING_US - LAPSE_US;
        }
        self.run_for(LAPSE_US);
        // The other direction's blocks may still have a fence.
        let timeout_us = match self.areas.iter().any(|area| area.is_recovered()) {
            true => SETTLING_TIMEOUT_US,
            false => {
                HANDOVER_TIMEOUT_US
                    + withholding_us
                    + self.areas.len() as u64 * self.switches.get_max_movement_us()
            }
        };
        self.check_availability(!is_upward, Some(dead_area), timeout_us);
        (self.areas.iter_mut()).for_each(|area| area.get_newest_scheduler().end_faults());
        self.check_catch_up();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trains restart while one of two areas is dead. It returns when the other one dies.
    fn restart_trains_beside_a_dead_area(omits_sessions: bool) {
        for seed in 0..2 {
            let mut railway = Railway::start(seed, 2, None, None, Random::seed_from_u64(seed));
            railway.run_for(2 * SECOND);
            railway.stop_area(AreaId(0), 6 * SECOND);
            for index in 0..railway.trains.len() {
                railway.processes[index].files.omits_sessions = omits_sessions;
                railway.restart_train(index);
            }
            railway.run_for(6 * SECOND);
            railway.stop_area(AreaId(1), 6 * SECOND);
            railway.run_for(4 * SECOND);
            assert_eq!(railway.finish().violations, [], "seed={seed}");
        }
    }

    #[test]
    fn train_with_stored_sessions_keeps_the_deadline_beside_a_dead_area() {
        restart_trains_beside_a_dead_area(false);
    }

    #[test]
    #[should_panic(expected = "check: Deadline")]
    fn train_without_stored_sessions_keeps_the_deadline_beside_a_dead_area() {
        restart_trains_beside_a_dead_area(true);
    }
}
