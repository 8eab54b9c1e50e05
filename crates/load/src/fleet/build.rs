//! Creates a region's devices, and assigns them phases and connection sets.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use vumara_client::{GroupId, Micros, SensorHandle, TrainHandle};
use vumara_layout::{BlockId, NetworkBlock};
use vumara_protocol::ReplicaMask;
use vumara_railway::Railway;

use super::clients::Clients;
use super::controllers::Controllers;
use super::dispatchers::{create_dispatchers, create_incident_dispatchers, create_stop_sources};
use super::epochs::create_stream;
use super::radios::Radios;
use super::stops::StopTimer;
use super::{Fleet, SimulatedSensor, SimulatedTrain, Stage};
use crate::links::DeviceLinks;
use crate::reactions::{HandoverTracker, StopAllTracker, StopTracker, SwitchGrantTracker};
use crate::schedule::{Schedule, Schedules};
use crate::setup::{IndexedRegion, NetworkSetup, REQUEST_PERIOD_US, Setup};
use crate::wait_recorder::{PendingWaits, WaitRecorder};
use crate::{LoadError, LoadResult, Phase};

/// Where one device sends, and when.
struct Assignment<G = GroupId> {
    phase: u32,
    /// The device's index among those of its class in the region.
    offset: u32,
    group: G,
}

/// Adds the connection sets for the devices at `offsets`, of which the first `partial_set_count` have
/// partial reach. Neighbouring devices share a set.
fn assign_devices(
    setup: &Setup,
    add_group: impl FnMut(ReplicaMask) -> GroupId,
    random: &mut ChaCha8Rng,
    (offsets, devices_per_set): (&[u32], u32),
    partial_set_count: usize,
) -> Vec<Assignment> {
    let partial_replicas = setup
        .config
        .partial_reach
        .iter()
        .flat_map(|reach| &reach.replicas);
    let partial_replicas: ReplicaMask = partial_replicas.copied().collect();
    let groups: Vec<GroupId> = (0..offsets.len().div_ceil(devices_per_set as usize))
        .map(|index| {
            if index < partial_set_count {
                partial_replicas
            } else {
                ReplicaMask::ALL
            }
        })
        .map(add_group)
        .collect();
    (offsets.iter().enumerate())
        .map(|(index, &offset)| Assignment {
            phase: draw_phase(setup, random),
            offset,
            group: groups[index * groups.len() / offsets.len()],
        })
        .collect()
}

fn draw_phase(setup: &Setup, random: &mut ChaCha8Rng) -> u32 {
    match setup.config.phase {
        Phase::Uniform => random.random(),
        Phase::Synchronized => 0,
    }
}

/// Sorts `assignments` by phase.
fn create_schedule<G>(assignments: &mut [Assignment<G>], period_us: Micros) -> Schedule {
    assignments.sort_unstable_by_key(|assignment| (assignment.phase, assignment.offset));
    Schedule::new(
        assignments
            .iter()
            .map(|assignment| assignment.phase)
            .collect(),
        period_us,
    )
}

impl Fleet {
    pub(crate) fn new(
        setup: Arc<Setup>,
        (region_index, region): IndexedRegion,
    ) -> Result<Self, LoadError> {
        let (config, cluster) = (&setup.config, &setup.clusters[0]);
        let mut client = Clients::new(&setup);
        let link_stores = client.open_link_stores(&setup);
        let mut random = ChaCha8Rng::seed_from_u64(config.seed);
        random.set_stream(region_index as u64);

        let partial_set_count = config
            .partial_reach
            .as_ref()
            .map_or(0, |reach| reach.connection_set_count);
        let take_region_part = |count: u32| {
            (count as usize)
                .saturating_sub(region_index)
                .div_ceil(setup.region_count)
        };

        // Trains that are cut off together with an area share no connection with others.
        let mut train_offsets = BTreeMap::<_, Vec<u32>>::new();
        let mut radio_offsets = vec![Vec::new(); config.radios.len()];
        for (offset, train) in (0..).zip(region.trains.clone()) {
            match setup.radio_classes[train as usize] {
                Some(class_index) => radio_offsets[class_index].push(offset),
                None => train_offsets
                    .entry(setup.find_cut_off_area(train))
                    .or_default()
                    .push(offset),
            }
        }
        let partial_count = take_region_part(partial_set_count.div_ceil(2));
        let (mut assignments, mut train_group_areas) = (Vec::new(), Vec::new());
        for (&area, offsets) in &train_offsets {
            let sizes = (&offsets[..], config.trains_per_connection);
            let add_group = |replicas| {
                train_group_areas.push(area);
                client.add_train_group(replicas)
            };
            assignments.extend(assign_devices(
                &setup,
                add_group,
                &mut random,
                sizes,
                partial_count,
            ));
        }
        let mut train_schedule = Schedules::default();
        train_schedule.add_schedule(create_schedule(&mut assignments, REQUEST_PERIOD_US));
        let mut trains = Vec::with_capacity(region.trains.len());
        let mut train_handles = vec![TrainHandle(0); region.trains.len()];
        for Assignment { offset, group, .. } in assignments {
            let index = region.trains.start + offset;
            train_handles[offset as usize] = client.add_train(&setup, group, index)?;
            trains.push(SimulatedTrain::new(index));
        }

        let link_seed = config.seed ^ (region_index as u64).reverse_bits();
        let mut links = DeviceLinks::new(link_seed, setup.clusters.len());
        let mut radios = Radios::new(&setup, &mut links, trains.len());
        let mut railway = Railway::new(setup.plan.clone(), &region, config.motion_speedup)?;
        for (class_index, (class, offsets)) in config.radios.iter().zip(radio_offsets).enumerate() {
            let mut assignments = Vec::from_iter(offsets.into_iter().map(|offset| Assignment {
                phase: draw_phase(&setup, &mut random),
                offset,
                group: radios.add_link(&mut links, class_index),
            }));
            train_schedule.add_schedule(create_schedule(
                &mut assignments,
                class.request_period_ms * 1000,
            ));
            for Assignment {
                offset,
                group: link,
                ..
            } in assignments
            {
                let index = region.trains.start + offset;
                let group = setup.network.is_some().then(|| {
                    train_group_areas.push(setup.find_cut_off_area(index));
                    client.add_train_group(ReplicaMask::ALL)
                });
                radios.add_train(class_index, link, group);
                railway.set_lead_time(index, class.compute_lead_time_s());
                train_handles[offset as usize] = TrainHandle(trains.len() as u32);
                trains.push(SimulatedTrain::new(index));
            }
        }

        let offsets = Vec::from_iter(0..region.blocks.len() as u32);
        let sizes = (&offsets[..], config.sensors_per_connection);
        let partial_count = take_region_part(partial_set_count / 2);
        let add_group = |replicas| client.add_sensor_group(replicas);
        let mut assignments = assign_devices(&setup, add_group, &mut random, sizes, partial_count);
        let mut sensor_groups = Vec::from_iter(assignments.iter().map(|it| it.group));
        sensor_groups.dedup();
        let sensor_schedule = create_schedule(
            &mut assignments,
            cluster.parameters.report_interval_ms * 1000,
        );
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

        let controllers = Controllers::new(&setup, &mut client, &region, &mut random)?;
        if config.trackside_link.is_some() {
            let groups = sensor_groups
                .iter()
                .flat_map(|&it| client.list_sensor_groups(it));
            radios.add_trackside_links(
                &mut links,
                groups.chain(controllers.groups.clone()).collect(),
            );
        }
        railway.add_controlled_blocks(controllers.iter_blocks());

        let dispatchers =
            create_dispatchers(&setup, &mut client, region_index, &region, &train_handles)?;
        let incidents = create_incident_dispatchers(&setup, &mut client, region_index)?;
        let stop_sources = create_stop_sources(&setup, &mut client, random, region_index)?;
        let dispatcher_count = dispatchers.len()
            + incidents.as_ref().map_or(0, |it| it.handles.len())
            + stop_sources.dispatchers.len();
        let mut handovers = HandoverTracker::new(&region);
        if let Some(NetworkSetup { network, merged }) = setup.network.as_deref() {
            let get_start = |area| {
                merged.to_merged_block(NetworkBlock {
                    area,
                    block: BlockId(0),
                })
            };
            handovers.area_starts = network.area_ids().skip(1).map(get_start).collect();
        }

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
        for (directory, cluster) in directories.into_iter().zip(&setup.clusters) {
            histories.push(create_stream(config, &directory, cluster.epoch)?);
        }

        let initial_statuses = client.list_replica_statuses();
        Ok(Self {
            railway,
            controllers,
            switch_grants: SwitchGrantTracker::new(),
            handovers,
            permission_findings: Default::default(),
            stops: StopTracker::new(),
            stop_alls: StopAllTracker::new(trains.len()),
            client,
            links,
            radios,
            link_stores,
            region,
            sensors,
            block_sensors,
            trains,
            train_handles,
            train_group_areas,
            dispatchers,
            incidents,
            stop_sources,
            restart_timer: (config.train_restart_interval_ms)
                .map(|ms| StopTimer::new(ms * 1000, region_index, setup.region_count)),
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
