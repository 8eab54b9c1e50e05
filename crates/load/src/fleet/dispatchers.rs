//! Adds a region's dispatchers to their areas, and sends the commands of their scripts.

use std::collections::VecDeque;

use rand::rngs::ChaCha8Rng;
use vumara_authority::{Command, DispatcherId, TrainId};
use vumara_client::{DispatcherHandle, Micros, TrainHandle};
use vumara_layout::AreaId;
use vumara_railway::Region;

use super::clients::Clients;
use super::stops::{Duty, ScheduledDispatcher, StopSources, StopTimer};
use super::{Fleet, Stage};
use crate::LoadError;
use crate::config::{SCRIPTED_DISPATCHER_COUNT, STOP_ALL_DISPATCHER};
use crate::dispatcher::DispatcherScript;
use crate::incidents::IncidentScript;
use crate::reactions::StopDispatcher;
use crate::setup::{Setup, count_own_dispatchers};

const MAX_STOP_DISPATCHER_COUNT: usize = 8;

/// The two dispatchers who resolve incidents.
pub(super) struct IncidentDispatchers {
    pub(super) handles: [DispatcherHandle; 2],
    pub(super) script: IncidentScript,
}

/// The dispatcher who imposes, lists and lifts restrictions in one area.
pub(super) struct SimulatedDispatcher {
    pub(super) handle: DispatcherHandle,
    pub(super) area: AreaId,
    pub(super) script: DispatcherScript,
    /// A train that stays in the area, and gets the yield orders.
    yielding_train: Option<TrainHandle>,
    interval_us: Micros,
    pub(super) next_due_us: Micros,
}

/// Each area's dispatcher is in the first of its dispatching regions. `train_handles` are in the
/// order of `region.trains`.
pub(super) fn create_dispatchers(
    setup: &Setup,
    clients: &mut Clients,
    region_index: usize,
    region: &Region,
    train_handles: &[TrainHandle],
) -> Result<Vec<SimulatedDispatcher>, LoadError> {
    let mut dispatchers = Vec::new();
    for (area, cluster) in (0..).map(AreaId).zip(&setup.clusters) {
        let is_own = setup.dispatching_regions[area.index()].first() == Some(&region_index);
        let Some(interval_ms) = setup.config.dispatcher_interval_ms.filter(|_| is_own) else {
            continue;
        };
        let id = count_own_dispatchers(cluster) - 1;
        let local_trains = (region.trains.clone().zip(train_handles))
            .filter(|&(train, _)| setup.plan.find_local_area(train) == Some(area));
        dispatchers.push(SimulatedDispatcher {
            handle: clients.add_dispatchers(setup, area, &[id])?[0],
            area,
            script: DispatcherScript::new(
                DispatcherId(id),
                cluster.roster.sensor_count,
                setup.plan.train_count(),
                setup.config.seed + u64::from(area.0),
            ),
            yielding_train: local_trains.map(|(_, &it)| it).min_by_key(|it| it.0),
            interval_us: interval_ms * 1000,
            next_due_us: Micros::MAX,
        });
    }
    Ok(dispatchers)
}

/// They are in the first region, and in the first area.
pub(super) fn create_incident_dispatchers(
    setup: &Setup,
    clients: &mut Clients,
    region_index: usize,
) -> Result<Option<IncidentDispatchers>, LoadError> {
    let config = &setup.config;
    let interval_ms = (config.stuck_sensor_interval_ms)
        .or(config.rescue_interval_ms)
        .or(config.switch_failure_interval_ms);
    if region_index > 0 || interval_ms.is_none() {
        return Ok(None);
    }
    let count = count_own_dispatchers(&setup.clusters[0]);
    let handles = clients.add_dispatchers(setup, AreaId(0), &[count - 2, count - 3])?;
    Ok(Some(IncidentDispatchers {
        handles: [handles[0], handles[1]],
        script: IncidentScript::new(config, setup.clusters[0].roster.sensor_count),
    }))
}

/// Lists the stop dispatchers of `area` that are in the region at `region_index`.
fn list_duties(setup: &Setup, area: AreaId, region_index: usize) -> Vec<(u32, Duty)> {
    let mut duties = Vec::new();
    if region_index == 0 && !setup.config.stop_alls.is_empty() {
        let duty = Duty::StopAll {
            calls_us: VecDeque::new(),
            imposed_id: None,
        };
        duties.push((STOP_ALL_DISPATCHER, duty));
    }
    if let Some(interval_us) = get_source_interval_us(setup) {
        let end_id = count_own_dispatchers(&setup.clusters[area.index()])
            .saturating_sub(SCRIPTED_DISPATCHER_COUNT);
        let ids = (STOP_ALL_DISPATCHER + 1..end_id).take(MAX_STOP_DISPATCHER_COUNT);
        let (count, area_count) = (ids.len(), setup.clusters.len());
        let regions = setup.dispatching_regions[area.index()].iter().cycle();
        let own_ids = (ids.enumerate().zip(regions)).filter(|(_, region)| **region == region_index);
        duties.extend(own_ids.map(|((index, id), _)| {
            let index = index * area_count + area.index();
            let timer = StopTimer::new(interval_us, index, count * area_count);
            (id, Duty::StopTrains(timer))
        }));
    }
    duties
}

/// The occupancies and the dispatchers each cause half of the stops.
fn get_source_interval_us(setup: &Setup) -> Option<Micros> {
    setup.config.stop_interval_ms.map(|ms| 2 * ms * 1000)
}

/// Every region has unexpected occupancies, and under control lost detections.
pub(super) fn create_stop_sources(
    setup: &Setup,
    clients: &mut Clients,
    random: ChaCha8Rng,
    region_index: usize,
) -> Result<StopSources, LoadError> {
    let mut dispatchers = Vec::new();
    for area in (0..setup.clusters.len() as u32).map(AreaId) {
        let duties = list_duties(setup, area, region_index);
        let ids = Vec::from_iter(duties.iter().map(|&(id, _)| id));
        let handles = clients.add_dispatchers(setup, area, &ids)?;
        dispatchers.extend(
            (duties.into_iter().zip(handles)).map(|((id, duty), handle)| ScheduledDispatcher {
                handle,
                area,
                script: StopDispatcher::new(DispatcherId(id)),
                duty,
            }),
        );
    }
    let timer = get_source_interval_us(setup)
        .map(|it| StopTimer::new(it, region_index, setup.region_count));
    Ok(StopSources {
        random,
        occupancy_timer: timer,
        detection_timer: timer.filter(|_| setup.clusters.iter().any(|it| it.controls_switches)),
        dispatchers,
    })
}

impl Fleet {
    /// Runs at least once per step of the simulation, which reports the sensors that it changes.
    pub(super) fn advance_incidents(&mut self, now: Micros) -> Result<(), LoadError> {
        let is_measuring = self.stage == Stage::Running && now >= self.result.start_us;
        let Some(incidents) = self.incidents.as_mut().filter(|_| is_measuring) else {
            return Ok(());
        };
        incidents
            .script
            .advance_incidents(now, &mut self.railway, &self.switch_grants);
        if let Some((index, command)) = incidents.script.create_command(now) {
            let (handle, command) = (incidents.handles[index], command.clone());
            self.send_command(now, handle, &command)?;
        }
        Ok(())
    }

    pub(super) fn send_command(
        &mut self,
        now: Micros,
        handle: DispatcherHandle,
        command: &Command,
    ) -> Result<(), LoadError> {
        (self.commands).begin_wait(&mut self.pending_commands[handle.0 as usize], now);
        self.client.send_command(now, handle, command)
    }

    /// Returns when the next command is due. A dispatcher that is still waiting skips its turn.
    pub(super) fn send_due_commands(&mut self, now: Micros) -> Result<Micros, LoadError> {
        for dispatcher in (self.dispatchers.iter_mut()).filter(|it| it.next_due_us <= now) {
            let yield_target = dispatcher.yielding_train.and_then(|handle| {
                let train = &self.trains[handle.0 as usize];
                let block = self.setup.locate_block(train.last_held_block?).block;
                Some((TrainId(train.index), block))
            });
            if let Some(command) = dispatcher.script.create_command(yield_target) {
                let pending = &mut self.pending_commands[dispatcher.handle.0 as usize];
                self.commands.begin_wait(pending, dispatcher.next_due_us);
                self.client.send_command(now, dispatcher.handle, command)?;
            }
            dispatcher.next_due_us += dispatcher.interval_us;
        }
        let due_times_us = self.dispatchers.iter().map(|it| it.next_due_us);
        Ok(due_times_us.min().unwrap_or(Micros::MAX))
    }
}
