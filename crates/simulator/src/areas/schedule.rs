//! Draws a network and its faults from a seed, and runs them.

use super::line::get_area;
use super::oracle::TrainStop;
use super::{CONSOLE_INDEX, Railway};
use crate::{Check, Effect, Fault, MILLISECOND, Micros, Random, Report, SECOND, Stop};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use vumara_authority::{Command, Restriction, RestrictionId, TrainId};
use vumara_layout::AreaId;
use vumara_protocol::{ReplicaId, ReplicaMask};

const STOP_ID: RestrictionId = RestrictionId(0);
/// A recovery takes the highest unused identifier.
const RECOVERY_STOP_ID: RestrictionId = RestrictionId(u32::MAX);
/// Covers the longest fault, and what follows it: a restart, a rejoin, new sessions and a fence.
const SETTLING_TIMEOUT_US: Micros = 20 * SECOND;
/// A release, the sensor's report and an attempt, each after a period of the application.
const HANDOVER_TIMEOUT_US: Micros = 6 * SECOND;

pub(crate) fn run_schedule(seed: u64, variant: u64) -> Report {
    let mut random = Random::seed_from_u64(seed);
    random.set_stream(variant);
    let mut railway = Railway::start(seed, random.random_range(2..=3), random);
    railway.run_for(2 * SECOND);
    railway.run_faults(4 * SECOND);
    match seed % 2 {
        0 => railway.run_stop(),
        _ => railway.run_recovery(),
    }
    railway.run_faults(2 * SECOND);
    railway.run_final_checks();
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

    fn wait_until(&mut self, event: &str, condition: impl Fn(&Self) -> bool) {
        if !self.run_until(SETTLING_TIMEOUT_US, condition) && self.report.violations.is_empty() {
            let message = format!("timeout_us={SETTLING_TIMEOUT_US} has passed before {event}");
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

    /// Stops a train in the area of its front or its destination, and often restarts it while that is dead.
    fn run_stop(&mut self) {
        let train_index = self.random.random_range(0..self.trains.len());
        let train = &self.trains[train_index];
        let area = get_area(match self.random.random() {
            true => train.get_front(),
            false => train.intention.destination,
        });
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
        if self.random.random() {
            self.stop_area(area, 3 * SECOND);
            self.restart_train(train_index);
        }
        self.run_faults(3 * SECOND);
        self.stop = None;
        self.run_command(area, Command::Lift { id });
    }

    /// Recovers an area from 1 to 4 disks. With 1 or 2, the others keep ordering, and the devices
    /// move to the new epoch one by one. The dispatchers lift the stop as early as they can.
    fn run_recovery(&mut self) {
        let area = self.draw_area();
        let survivor_count = *[1, 2, 2, 2, 3, 4]
            .choose(&mut self.random)
            .expect("the list is not empty");
        let survivors = ReplicaId::all().sample(&mut self.random, survivor_count);
        tracing::info!(time_us = self.now, ?area, ?survivors, "recovery");
        if let Err(cause) = self.areas[area.index()].recover_epoch(&survivors, &mut self.random) {
            return self.report.add_violation(self.now, Check::Recovery, cause);
        }
        self.report.count_effects(Effect::Recovery, 1);
        for process in &mut self.processes[..CONSOLE_INDEX] {
            process
                .outdated_areas
                .extend(self.random.random_ratio(3, 4).then_some(area));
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
        let is_upward = self.random.random();
        self.check_availability(is_upward, None, SETTLING_TIMEOUT_US);
        let dead_area = self.draw_area();
        self.stop_area(dead_area, 2 * SETTLING_TIMEOUT_US);
        let index = self.random.random_range(0..self.trains.len());
        // A new process in the dead area could not tell which of its blocks to release.
        if get_area(self.trains[index].get_front()) != dead_area {
            self.restart_train(index);
        }
        // The dead area's last permissions lapse.
        self.run_for(2 * SECOND);
        // The other direction's blocks may still have a fence.
        let timeout_us = match self.areas.iter().any(|area| area.is_recovered()) {
            true => SETTLING_TIMEOUT_US,
            false => HANDOVER_TIMEOUT_US,
        };
        self.check_availability(!is_upward, Some(dead_area), timeout_us);
    }
}
