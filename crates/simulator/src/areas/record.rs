//! What the devices have sent and received, and the checks of the deadline and the history.

use super::area::Area;
use super::{CHECK_INTERVAL_US, Railway};
use crate::simulation::CATCH_UP_LIMIT_US;
use crate::world::World;
use crate::{Check, Micros, Simulation};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_client::{DeviceHandle, Event, Ticket};
use vumara_history::{CheckOptions, History, Recorder, Stream, check_history};
use vumara_layout::AreaId;
use vumara_protocol::{
    ClusterId, DeviceClass, InputKind, Outcome, PublicKey, ReplicaId, ReplicaMask, SignedMessage,
    Verifier,
};

/// A call that has no answer.
struct Wait {
    device: DeviceHandle,
    ticket: Ticket,
    scheduled_at: Micros,
}

/// One process's record of one area.
pub(super) struct AreaRecord {
    /// The epoch of `recorder`.
    epoch: u32,
    recorder: Recorder,
    /// Oldest first.
    waits: Vec<Wait>,
    /// When each sensor made the observation of each ticket.
    observation_times: BTreeMap<(u32, Ticket), Micros>,
    /// The epoch whose replicas the process reaches, and since when.
    reached_epoch: (usize, Micros),
}

impl AreaRecord {
    pub(super) fn new(epoch: u32) -> Self {
        let mut recorder = Recorder::in_memory();
        recorder.set_epoch(epoch);
        Self {
            epoch,
            recorder,
            waits: Vec::new(),
            observation_times: BTreeMap::new(),
            reached_epoch: (epoch as usize, 0),
        }
    }

    /// Records the call of `device` that returned `ticket`.
    pub(super) fn add_wait(&mut self, now: Micros, device: DeviceHandle, ticket: Ticket) {
        if let DeviceHandle::Sensor(sensor) = device {
            self.observation_times.insert((sensor.0, ticket), now);
        }
        self.waits.push(Wait {
            device,
            ticket,
            scheduled_at: now,
        });
    }

    /// Ends the stream, and begins one of `epoch`.
    pub(super) fn take_stream(&mut self, now: Micros, epoch: u32) -> Stream {
        let recorder = std::mem::replace(&mut self.recorder, Self::new(epoch).recorder);
        self.epoch = epoch;
        recorder.finish(now).expect("it is in memory")
    }
}

/// The index is that among the process's devices.
fn get_class(device: DeviceHandle) -> DeviceClass {
    match device {
        DeviceHandle::Sensor(it) => DeviceClass::Sensor(it.0),
        DeviceHandle::Train(it) => DeviceClass::Train(it.0),
        DeviceHandle::Dispatcher(it) => DeviceClass::Dispatcher(it.0),
        DeviceHandle::Controller(it) => DeviceClass::Dispatcher(it.0),
    }
}

impl Railway {
    /// Checks a wait of process `index` in `area`. An adoption has the deadline, which then begins
    /// again. None applies while the process reaches only an epoch that it has left.
    pub(super) fn check_wait(
        &mut self,
        index: usize,
        area: AreaId,
        device: DeviceHandle,
        scheduled_at: Micros,
    ) {
        let scheduled_at = scheduled_at + self.measure_radio_allowance(index, scheduled_at);
        let process = &mut self.processes[index];
        let epoch = process.find_reachable_epoch(area, &self.areas);
        let record = &mut process.records[area.index()];
        let (reached_epoch, since) = record.reached_epoch;
        if reached_epoch == epoch && epoch >= record.epoch as usize {
            let world = &mut self.areas[area.index()].epochs[epoch]
                .scheduler
                .simulation
                .world;
            let _span = tracing::info_span!("", process_index = index, ?area).entered();
            world.check_wait(
                process.client_index,
                scheduled_at.max(since),
                get_class(device),
            );
        }
    }

    /// Call it after every step.
    pub(super) fn check_waits(&mut self) {
        for index in 0..self.processes.len() {
            for area in (0..self.areas.len() as u32).map(AreaId) {
                let epoch = self.processes[index].find_reachable_epoch(area, &self.areas);
                let record = &mut self.processes[index].records[area.index()];
                if record.reached_epoch.0 != epoch {
                    record.reached_epoch = (epoch, self.now);
                }
                if self.now.is_multiple_of(CHECK_INTERVAL_US)
                    && let Some(&Wait {
                        device,
                        scheduled_at,
                        ..
                    }) = record.waits.first()
                {
                    self.check_wait(index, area, device, scheduled_at);
                }
            }
        }
        if self.now.is_multiple_of(CHECK_INTERVAL_US) {
            self.check_controller_waits();
        }
    }

    /// Ends the waits of process `index` in `area` that are `is_settled`.
    fn settle_waits(&mut self, index: usize, area: AreaId, is_settled: impl Fn(&Wait) -> bool) {
        let waits = &mut self.processes[index].records[area.index()].waits;
        for wait in Vec::from_iter(waits.extract_if(.., |it| is_settled(it))) {
            self.check_wait(index, area, wait.device, wait.scheduled_at);
        }
    }

    pub(super) fn record_event(&mut self, index: usize, area: AreaId, event: &Event) {
        let (now, state) = (self.now, &mut self.areas[area.index()]);
        let record = &mut self.processes[index].records[area.index()];
        let Some(epoch) = state.epochs.get_mut(record.epoch as usize) else {
            return;
        };
        let Simulation { world, fleet, .. } = &mut epoch.scheduler.simulation;
        match *event {
            Event::Sent {
                device,
                ticket,
                ref input,
            } => {
                let observed_at = match (device, input.header.kind) {
                    (DeviceHandle::Sensor(sensor), InputKind::Report) => {
                        record.observation_times[&(sensor.0, ticket)]
                    }
                    _ => now,
                };
                world.time.record_input(input, observed_at);
                record.recorder.record_input(input, now, now);
                // The client, not the application, makes most calls of a train.
                if let (DeviceHandle::Train(_), InputKind::Request) = (device, input.header.kind) {
                    record.add_wait(now, device, ticket);
                }
            }
            Event::Acknowledged {
                sensor,
                ticket,
                ref input,
                ref acknowledgement,
                ..
            } => {
                (record.recorder).record_acknowledgement(input, acknowledgement, now);
                let device = DeviceHandle::Sensor(sensor);
                self.settle_waits(index, area, |it| it.device == device && it.ticket <= ticket);
            }
            Event::Answered {
                device,
                ticket,
                ref certificate,
                ..
            } => {
                record.recorder.record_certificate(certificate, now);
                fleet.answers.push(certificate.answer.clone());
                if certificate.answer.outcome != Outcome::SessionMismatch {
                    self.settle_waits(index, area, |it| it.device == device && it.ticket <= ticket);
                }
            }
            Event::Recovered { epoch } => {
                state.streams.push(record.take_stream(now, epoch));
                // It abandons commands.
                let is_command = |it: &Wait| matches!(it.device, DeviceHandle::Dispatcher(_));
                self.settle_waits(index, area, is_command);
                self.processes[index].records[area.index()].reached_epoch.1 = now;
            }
            _ => {}
        }
    }

    /// Call it when process `index` ends.
    pub(super) fn finish_streams(&mut self, index: usize) {
        for (area, record) in self
            .areas
            .iter_mut()
            .zip(&mut self.processes[index].records)
        {
            area.streams
                .push(record.take_stream(self.now, record.epoch));
        }
    }

    /// Requires each correct replica of the newest epochs to catch up, and every earlier call to be
    /// answered. End the faults first.
    pub(super) fn check_catch_up(&mut self) {
        let get_simulation: fn(&Area) -> &Simulation =
            |area| &area.epochs[area.epochs.len() - 1].scheduler.simulation;
        let heights = Vec::from_iter(
            (self.areas.iter()).map(|it| get_simulation(it).get_final_batch().height),
        );
        let start = self.now;
        let find_failure = |railway: &Self| {
            (railway.areas.iter().zip(&heights).enumerate()).find_map(|(index, (area, &height))| {
                let replica = get_simulation(area).find_lagging_replica(ReplicaMask::ALL, height);
                let mut waits = railway.processes.iter().flat_map(|it| &it.records[index].waits);
                let device = waits.find(|it| it.scheduled_at <= start).map(|it| it.device);
                (replica.is_some() || device.is_some()).then(|| {
                    format!(
                        "in area_index={index}, replica={replica:?} is not above height={height}, or \
                         device={device:?} has waited since before time_us={start}"
                    )
                })
            })
        };
        if !self.run_until(CATCH_UP_LIMIT_US, |it| find_failure(it).is_none())
            && self.report.violations.is_empty()
            && let Some(message) = find_failure(self)
        {
            self.report.add_violation(self.now, Check::CatchUp, message);
        }
    }
}

/// The verifier of each epoch. A signed root states its epoch.
struct EpochVerifiers(Vec<Arc<dyn Verifier>>);

impl Verifier for EpochVerifiers {
    fn verify_signatures(&self, items: &[SignedMessage<'_>]) -> bool {
        items.chunks(1).all(|item| {
            let (_, _, epoch): (u8, ClusterId, u32) =
                borsh::BorshDeserialize::deserialize(&mut &*item[0].message)
                    .expect("the checker has encoded it");
            self.0[epoch as usize].verify_signatures(item)
        })
    }

    fn replace_key(&self, _: ReplicaId, _: &PublicKey) -> Option<Arc<dyn Verifier>> {
        None
    }
}

impl Area {
    /// Checks the history of all epochs as one, and the real times of each. Finish the streams first.
    pub(super) fn check_history(&mut self) {
        for epoch in &mut self.epochs {
            let Simulation { world, fleet, .. } = &mut epoch.scheduler.simulation;
            world.check_real_times(&fleet.answers);
        }
        let worlds: Vec<&World> = (self.epochs.iter())
            .map(|it| &it.scheduler.simulation.world)
            .collect();
        let restarts = worlds
            .iter()
            .flat_map(|it| &it.restarts)
            .map(|it| it.1.clone());
        let verifiers = worlds
            .iter()
            .map(|it| it.deployment.cluster.verifier.clone());
        let options = CheckOptions {
            deadline_us: None,
            excluded_intervals: (worlds.iter().flat_map(|it| it.liveness.outages.clone()))
                .collect(),
            restart_intervals: restarts
                .chain(worlds.iter().flat_map(|it| it.liveness.iter_long_stalls()))
                .collect(),
            recoveries: self.recoveries.clone(),
            verifier: Some(Arc::new(EpochVerifiers(verifiers.collect()))),
            ..CheckOptions::default()
        };
        let mut header = worlds[0].deployment.create_history_header();
        // Only one epoch makes changes.
        for operator in worlds.iter().map(|it| &it.operator) {
            for (link, change) in operator.chain.iter_links().zip(&operator.changes) {
                (header.add_change(link.clone(), &change.layout)).expect("the change was applied");
            }
        }
        let result = History::new(header, std::mem::take(&mut self.streams))
            .and_then(|history| check_history(&history, &options))
            .expect("a history in memory is well formed");
        if let Some(violation) = result.violations.first() {
            let world = &mut self.get_newest_scheduler().simulation.world;
            world.add_violation(Check::History, violation.to_string());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::FIRST_GATEWAY_INDEX;
    use super::*;
    use crate::{MILLISECOND, Random, Report, SECOND};
    use rand::SeedableRng;

    /// Runs two areas without faults, and optionally recovers the first from one disk.
    fn run_railway(has_recovery: bool, inject_defect: impl FnOnce(&mut Railway)) -> Report {
        let mut railway = Railway::start(0, 2, None, None, Random::seed_from_u64(0));
        railway.run_for(2 * SECOND);
        if has_recovery {
            assert!(railway.recover_area(AreaId(0), 1, |index| index == 0));
            (railway.processes.iter_mut()).for_each(|it| it.outdated_areas.clear());
        }
        inject_defect(&mut railway);
        railway.run_for(4 * SECOND);
        railway.finish()
    }

    #[test]
    fn checks_pass_without_a_defect() {
        for has_recovery in [false, true] {
            let report = run_railway(has_recovery, |_| {});
            assert_eq!(report.violations, []);
            assert!(report.max_wait_us > 10 * MILLISECOND);
        }
    }

    #[test]
    fn slow_answers_miss_the_deadline_in_each_epoch() {
        for has_recovery in [false, true] {
            let report = run_railway(has_recovery, |railway| {
                let world = &mut railway.areas[0].get_newest_scheduler().simulation.world;
                world.config.device_delay_us = 2 * SECOND;
            });
            assert!(report.has_violation(Check::Deadline), "{report:?}");
        }
    }

    #[test]
    fn grants_without_recorded_reports_fail_the_history_check() {
        let report = run_railway(false, |railway| {
            railway.processes[FIRST_GATEWAY_INDEX].records[1].take_stream(railway.now, 0);
        });
        assert!(report.has_violation(Check::History), "{report:?}");
    }

    #[test]
    fn recovery_that_denies_its_losses_fails_the_history_check() {
        let report = run_railway(true, |railway| {
            railway.areas[0].recoveries[0].may_have_lost_answers = false;
        });
        assert!(report.has_violation(Check::History), "{report:?}");
    }
}
