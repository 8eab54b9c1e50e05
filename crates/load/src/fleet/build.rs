//! Creates a region's devices, and assigns them phases and connection sets.

use std::collections::VecDeque;
use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_authority::DispatcherId;
use vumara_client::{GroupId, Micros, SensorHandle, TrainHandle};
use vumara_history::Recorder;
use vumara_protocol::{DeviceId, ReplicaMask};
use vumara_railway::Railway;

use super::clients::Clients;
use super::stops::{Duty, ScheduledDispatcher, StopSources, StopTimer};
use super::{
    Fleet, IncidentDispatchers, SimulatedDispatcher, SimulatedSensor, SimulatedTrain, Stage,
};
use crate::config::{SCRIPTED_DISPATCHER_COUNT, STOP_ALL_DISPATCHER};
use crate::dispatcher::DispatcherScript;
use crate::incidents::IncidentScript;
use crate::reactions::{HandoverTracker, StopAllTracker, StopDispatcher, StopTracker};
use crate::schedule::Schedule;
use crate::setup::{IndexedRegion, REQUEST_PERIOD_US, Setup};
use crate::wait_recorder::{PendingWaits, WaitRecorder};
use crate::{LoadError, LoadResult, Phase};

const MAX_STOP_DISPATCHER_COUNT: usize = 8;

/// Where one device sends, and when.
struct Assignment {
    phase: u32,
    /// The device's index among those of its class in the region.
    offset: u32,
    group: GroupId,
}

/// Adds the connection sets for `device_count` devices, of which the first `partial_set_count` have
/// partial reach. Neighbouring devices share a set. Returns the devices in order of phase.
fn assign_devices(
    setup: &Setup,
    add_group: impl FnMut(ReplicaMask) -> GroupId,
    random: &mut ChaCha8Rng,
    (device_count, devices_per_set): (usize, u32),
    partial_set_count: usize,
) -> Vec<Assignment> {
    let partial_replicas = setup
        .config
        .partial_reach
        .iter()
        .flat_map(|reach| &reach.replicas);
    let partial_replicas: ReplicaMask = partial_replicas.copied().collect();
    let groups: Vec<GroupId> = (0..device_count.div_ceil(devices_per_set as usize))
        .map(|index| {
            if index < partial_set_count {
                partial_replicas
            } else {
                ReplicaMask::ALL
            }
        })
        .map(add_group)
        .collect();
    let mut assignments: Vec<_> = (0..device_count)
        .map(|offset| Assignment {
            phase: if setup.config.phase == Phase::Uniform {
                random.random()
            } else {
                0
            },
            offset: offset as u32,
            group: groups[offset * groups.len() / device_count],
        })
        .collect();
    assignments.sort_unstable_by_key(|assignment| (assignment.phase, assignment.offset));
    assignments
}

fn create_schedule(assignments: &[Assignment], period_us: Micros) -> Schedule {
    Schedule::new(
        assignments
            .iter()
            .map(|assignment| assignment.phase)
            .collect(),
        period_us,
    )
}

/// Every region has unexpected occupancies. The dispatchers are spread over the regions of share 0.
fn create_stop_sources(
    setup: &Setup,
    clients: &mut Clients,
    random: ChaCha8Rng,
    region_index: usize,
) -> Result<StopSources, LoadError> {
    let (config, roster) = (&setup.config, setup.clusters[0].roster);
    let interval_us = config.stop_interval_ms.map(|ms| 2 * ms * 1000);
    let mut duties = Vec::new();
    if region_index == 0 && !config.stop_alls.is_empty() {
        let duty = Duty::StopAll {
            calls_us: VecDeque::new(),
            imposed_id: None,
        };
        duties.push((STOP_ALL_DISPATCHER, duty));
    }
    if let Some(interval_us) = interval_us.filter(|_| setup.network.is_none()) {
        let end_id = (roster.dispatcher_count).saturating_sub(SCRIPTED_DISPATCHER_COUNT);
        let ids = (STOP_ALL_DISPATCHER + 1..end_id).take(MAX_STOP_DISPATCHER_COUNT);
        let (count, thread_count) = (ids.len(), setup.region_count / config.share.count);
        let own_ids = (ids.enumerate()).filter(|(index, _)| index % thread_count == region_index);
        duties.extend(own_ids.map(|(index, id)| {
            let timer = StopTimer::new(interval_us, index, count);
            (id, Duty::StopTrains(timer))
        }));
    }
    let (mut dispatchers, mut group) = (Vec::new(), None);
    for (id, duty) in duties {
        let client = clients.get_dispatching_client();
        let group = *group.get_or_insert_with(|| client.add_group(ReplicaMask::ALL));
        let device = DeviceId(roster.device_count() - roster.dispatcher_count + id);
        dispatchers.push(ScheduledDispatcher {
            handle: client.add_dispatcher(group, setup.keys[0].derive_keys(device, 0))?,
            script: StopDispatcher::new(DispatcherId(id)),
            duty,
        });
    }
    Ok(StopSources {
        random,
        occupancy_timer: interval_us.map(|it| StopTimer::new(it, region_index, setup.region_count)),
        dispatchers,
    })
}

impl Fleet {
    pub(crate) fn new(
        setup: Arc<Setup>,
        (region_index, region): IndexedRegion,
    ) -> Result<Self, LoadError> {
        let (config, cluster) = (&setup.config, &setup.clusters[0]);
        let roster = cluster.roster;
        let mut client = Clients::new(&setup);
        let link_stores = client.open_link_stores(&setup);
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        random.set_stream(region_index as u64);
        let derive_keys = |device| setup.keys[0].derive_keys(DeviceId(device), 0);

        let partial_set_count = config
            .partial_reach
            .as_ref()
            .map_or(0, |reach| reach.connection_set_count);
        let take_region_part = |count: u32| {
            (count as usize)
                .saturating_sub(region_index)
                .div_ceil(setup.region_count)
        };

        let sizes = (region.trains.len(), config.trains_per_connection);
        let partial_count = take_region_part(partial_set_count.div_ceil(2));
        let add_group = |replicas| client.add_train_group(replicas);
        let assignments = assign_devices(&setup, add_group, &mut random, sizes, partial_count);
        let train_schedule = create_schedule(&assignments, REQUEST_PERIOD_US);
        let mut trains = Vec::with_capacity(assignments.len());
        let mut train_handles = vec![TrainHandle(0); assignments.len()];
        for Assignment { offset, group, .. } in assignments {
            let index = region.trains.start + offset;
            train_handles[offset as usize] = client.add_train(&setup, group, index)?;
            let pending = PendingWaits::default();
            trains.push(SimulatedTrain {
                index,
                pending,
                last_held_block: None,
                opened_area_count: 0,
                is_ready: false,
            });
        }

        let sizes = (region.blocks.len(), config.sensors_per_connection);
        let partial_count = take_region_part(partial_set_count / 2);
        let add_group = |replicas| client.add_sensor_group(replicas);
        let assignments = assign_devices(&setup, add_group, &mut random, sizes, partial_count);
        let sensor_schedule =
            create_schedule(&assignments, cluster.parameters.report_interval_ms * 1000);
        let mut sensors = Vec::with_capacity(assignments.len());
        let mut block_sensors = vec![SensorHandle(0); assignments.len()];
        for Assignment { offset, group, .. } in assignments {
            let block = region.blocks[offset as usize];
            block_sensors[offset as usize] = client.add_sensor(&setup, group, block)?;
            sensors.push(SimulatedSensor {
                pending: PendingWaits::default(),
                is_occupied: false,
                is_acknowledged: false,
                has_pending_change: false,
                is_initially_occupied: false,
            });
        }

        let mut dispatcher = None;
        if let Some(interval_ms) = config.dispatcher_interval_ms.filter(|_| region_index == 0) {
            let client = client.get_dispatching_client();
            let group = client.add_group(ReplicaMask::ALL);
            let (id, train_count) = (
                DispatcherId(roster.dispatcher_count - 1),
                setup.plan.train_count(),
            );
            dispatcher = Some(SimulatedDispatcher {
                handle: client.add_dispatcher(group, derive_keys(roster.device_count() - 1))?,
                script: DispatcherScript::new(id, roster.sensor_count, train_count, config.seed),
                interval_us: interval_ms * 1000,
                next_due_us: Micros::MAX,
            });
        }

        let mut incidents = None;
        if region_index == 0
            && config
                .stuck_sensor_interval_ms
                .or(config.rescue_interval_ms)
                .is_some()
        {
            let client = client.get_dispatching_client();
            let group = client.add_group(ReplicaMask::ALL);
            let mut add_dispatcher =
                |offset| client.add_dispatcher(group, derive_keys(roster.device_count() - offset));
            incidents = Some(IncidentDispatchers {
                handles: [add_dispatcher(2)?, add_dispatcher(3)?],
                script: IncidentScript::new(config),
            });
        }

        let stop_sources = create_stop_sources(&setup, &mut client, random, region_index)?;
        let dispatcher_count = SCRIPTED_DISPATCHER_COUNT as usize + stop_sources.dispatchers.len();

        let directories = config
            .history_directory
            .iter()
            .flat_map(|path| match &setup.network {
                Some(it) => {
                    Vec::from_iter(it.network.areas().iter().map(|area| path.join(&area.name)))
                }
                None => vec![path.clone()],
            });
        let mut histories = Vec::new();
        for directory in directories {
            // The random part keeps a resumed run from colliding with an earlier one.
            let name = format!("load-{region_index}-{:08x}", rand::random::<u32>());
            let mut recorder = Recorder::create(&directory, &name)?;
            recorder.set_clock_uncertainty(config.clock_uncertainty_us);
            recorder.set_clock_offset(config.history_clock_offset_us);
            histories.push((recorder, directory.join(name + ".stream")));
        }

        let initial_statuses = client.list_replica_statuses();
        Ok(Self {
            railway: Railway::new(setup.plan.clone(), &region, config.motion_speedup)?,
            handovers: HandoverTracker::new(&region),
            stops: StopTracker::new(),
            stop_alls: StopAllTracker::new(trains.len()),
            client,
            link_stores,
            region,
            sensors,
            block_sensors,
            trains,
            train_handles,
            dispatcher,
            incidents,
            stop_sources,
            pending_commands: Vec::from_iter(
                (0..dispatcher_count).map(|_| PendingWaits::default()),
            ),
            stage: Stage::Opening,
            opening_count: 0,
            opened_count: 0,
            undetected_block_count: 0,
            ready_sensor_count: 0,
            ready_train_count: 0,
            sensor_schedule,
            train_schedule,
            load_steps: VecDeque::new(),
            simulated_until_us: 0,
            stop_at_us: Micros::MAX,
            reaction_deadline_us: None,
            reports: WaitRecorder::new(),
            changed_reports: WaitRecorder::new(),
            pending_changes: Default::default(),
            certified_count: 0,
            requests: WaitRecorder::new(),
            commands: WaitRecorder::new(),
            histories,
            result: LoadResult {
                start_us: Micros::MAX,
                replicas: vec![Default::default(); initial_statuses.len()],
                ..LoadResult::default()
            },
            initial_statuses,
            setup,
        })
    }
}
