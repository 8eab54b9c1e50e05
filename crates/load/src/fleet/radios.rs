//! The trains that have a radio: their late start, their waits, and the results of all links.

use vumara_client::{GroupId, Micros, Ticket, TrainHandle};
use vumara_layout::AreaId;
use vumara_link_model::{ClassId, LinkId};
use vumara_protocol::ReplicaMask;

use super::Fleet;
use crate::links::{DeviceLinks, get_source};
use crate::setup::Setup;
use crate::wait_recorder::WaitRecorder;
use crate::{LinkResult, LoadError};

/// The trains of one thread start one after the other within this time.
const START_INTERVAL_US: Micros = 2_000_000;

#[derive(Clone, Copy)]
enum Start {
    /// The client does not know the train yet.
    Pending,
    Registering {
        since_us: Micros,
    },
    /// `first_move_us` is when its first `Move` was scheduled.
    Moving {
        since_us: Micros,
        first_move_us: Micros,
    },
    Complete,
}

struct RadioTrain {
    class_index: usize,
    link: LinkId,
    /// A network's groups connect only on demand, so they exist from the beginning.
    group: Option<GroupId>,
    start: Start,
}

struct Class {
    id: ClassId,
    waits: WaitRecorder,
    first_permissions: WaitRecorder,
    result: LinkResult,
}

pub(super) struct Radios {
    /// Those of the configuration, and then the trackside links if there are any.
    classes: Vec<Class>,
    /// The handles from `first_handle` on, which follow those of all other trains.
    trains: Vec<RadioTrain>,
    first_handle: usize,
    started_count: usize,
    first_start_us: Option<Micros>,
    /// The trains whose first `Move` is due.
    registered_trains: Vec<TrainHandle>,
}

impl Radios {
    pub(super) fn new(setup: &Setup, links: &mut DeviceLinks, first_handle: usize) -> Self {
        let config = &setup.config;
        let radios =
            (config.radios.iter()).map(|it| (it.link, it.name.as_str(), Some(it.deadlines)));
        let trackside = config.trackside_link.map(|link| (link, "trackside", None));
        let create_class = |(profile, name, deadlines): (_, &str, _)| {
            let mut first_permissions = WaitRecorder::new();
            first_permissions.measured_us.start = 0;
            Class {
                id: links.emulator.add_class(profile),
                waits: WaitRecorder::new(),
                first_permissions,
                result: LinkResult {
                    name: name.to_owned(),
                    deadlines,
                    ..LinkResult::default()
                },
            }
        };
        Self {
            classes: radios.chain(trackside).map(create_class).collect(),
            trains: Vec::new(),
            first_handle,
            started_count: 0,
            first_start_us: None,
            registered_trains: Vec::new(),
        }
    }

    /// Consecutive links of a class share a cell.
    pub(super) fn add_link(&mut self, links: &mut DeviceLinks, class_index: usize) -> LinkId {
        self.classes[class_index].result.link_count += 1;
        links.emulator.add_link(self.classes[class_index].id)
    }

    /// Gives the train with the next handle the radio `link`.
    pub(super) fn add_train(&mut self, class_index: usize, link: LinkId, group: Option<GroupId>) {
        self.trains.push(RadioTrain {
            class_index,
            link,
            group,
            start: Start::Pending,
        });
    }

    /// Gives each of `groups` its own trackside link.
    pub(super) fn add_trackside_links(
        &mut self,
        links: &mut DeviceLinks,
        groups: Vec<(AreaId, GroupId)>,
    ) {
        for (area, group) in groups {
            let link = self.add_link(links, self.classes.len() - 1);
            links.attach_group(area, group, link);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.trains.len()
    }

    #[inline]
    fn find_index(&self, handle: TrainHandle) -> Option<usize> {
        (handle.0 as usize).checked_sub(self.first_handle)
    }

    /// Returns the index of the train's class, if it has a radio.
    #[inline]
    pub(super) fn find_class(&self, handle: TrainHandle) -> Option<usize> {
        Some(self.trains[self.find_index(handle)?].class_index)
    }

    #[inline]
    pub(super) fn is_started(&self, handle: TrainHandle) -> bool {
        self.find_index(handle)
            .is_none_or(|index| index < self.started_count)
    }

    pub(super) fn get_waits(&mut self, class_index: usize) -> &mut WaitRecorder {
        &mut self.classes[class_index].waits
    }

    pub(super) fn get_recorders(&mut self) -> impl Iterator<Item = &mut WaitRecorder> {
        self.classes.iter_mut().map(|class| &mut class.waits)
    }

    pub(super) fn count_pending_requests(&self) -> u64 {
        self.classes.iter().map(|it| it.waits.pending_count).sum()
    }

    /// Counts the trains that have had a permission, or for which start-up no longer waits.
    pub(super) fn count_settled_trains(&self, now: Micros, setup: &Setup) -> usize {
        let is_settled = |train: &&RadioTrain| match train.start {
            Start::Pending => false,
            Start::Registering { since_us } | Start::Moving { since_us, .. } => {
                now >= since_us + setup.config.radios[train.class_index].start_timeout_ms * 1_000
            }
            Start::Complete => true,
        };
        self.trains.iter().filter(is_settled).count()
    }

    /// Counts one certified answer over a trackside link, if there are any.
    #[inline]
    pub(super) fn record_trackside_answer(&mut self) {
        if let Some(class) = self
            .classes
            .last_mut()
            .filter(|it| it.result.deadlines.is_none())
        {
            class.result.answer_count += 1;
        }
    }

    /// Call it when a train with a radio has become registered.
    pub(super) fn record_registration(&mut self, handle: TrainHandle) {
        self.registered_trains.push(handle);
    }
}

impl Fleet {
    /// Starts the trains that are due, and sends the first `Move` of those that have registered.
    pub(super) fn start_radio_trains(&mut self, now: Micros) -> Result<(), LoadError> {
        for handle in std::mem::take(&mut self.radios.registered_trains) {
            let start = &mut self.radios.trains[handle.0 as usize - self.radios.first_handle].start;
            if let Start::Registering { since_us } = *start {
                *start = Start::Moving {
                    since_us,
                    first_move_us: now,
                };
                self.send_request(now, handle, now)?;
            }
        }
        let elapsed_us = now - *self.radios.first_start_us.get_or_insert(now);
        let train_count = self.radios.len();
        let due_count =
            (elapsed_us as usize * train_count / START_INTERVAL_US as usize + 1).min(train_count);
        for index in self.radios.started_count..due_count {
            let train = &mut self.radios.trains[index];
            let group =
                (train.group).unwrap_or_else(|| self.client.add_train_group(ReplicaMask::ALL));
            for area in (0..self.setup.clusters.len() as u32).map(AreaId) {
                self.links.attach_group(area, group, train.link);
            }
            (train.start, self.radios.started_count) =
                (Start::Registering { since_us: now }, index + 1);
            let train_index = self.trains[self.radios.first_handle + index].index;
            let handle = self.client.add_train(&self.setup, group, train_index)?;
            self.send_request(now, handle, now)?;
        }
        Ok(())
    }

    /// Ends the waits of a train with a radio up to `ticket`, and its start if it has a permission.
    pub(super) fn handle_radio_answer(&mut self, now: Micros, handle: TrainHandle, ticket: Ticket) {
        let train = &mut self.radios.trains[handle.0 as usize - self.radios.first_handle];
        let (class, link) = (&mut self.radios.classes[train.class_index], train.link);
        let measure_silence = |since_us| self.links.emulator.measure_silence(link, since_us..now);
        let pending = &mut self.trains[handle.0 as usize].pending;
        if let Start::Moving {
            since_us,
            first_move_us,
        } = train.start
            && self.stop_alls.is_permitted(handle.0)
            && pending.get_scheduled_time(ticket) >= Some(first_move_us)
        {
            (class.first_permissions).record_wait(since_us, now - measure_silence(since_us), true);
            train.start = Start::Complete;
        }
        class
            .waits
            .end_excused_waits(now, pending, ticket, measure_silence);
        class.result.answer_count += 1;
    }

    /// Restarts the counters, and schedules the blackouts and floods.
    pub(super) fn begin_link_measurement(&mut self, start_us: Micros) {
        let (config, emulator) = (&self.setup.config, &mut self.links.emulator);
        for class in &mut self.radios.classes {
            class.result.start_traffic = emulator.take_traffic(class.id);
            class.result.answer_count = 0;
        }
        for (class, settings) in self.radios.classes.iter().zip(&config.radios) {
            (settings.blackouts.iter())
                .for_each(|it| emulator.add_blackout(class.id, it.to_range_us(start_us)));
        }
        for (radio, train) in self
            .radios
            .trains
            .iter()
            .zip(&self.trains[self.radios.first_handle..])
        {
            let area = self.setup.plan.get_start_area(train.index);
            for flood in config.radio_floods.iter().filter(|it| it.area == area.0) {
                for &replica in &flood.replicas {
                    let interval = flood.interval.to_range_us(start_us);
                    emulator.add_flood(
                        radio.link,
                        get_source(area, replica),
                        flood.bytes_per_s,
                        interval,
                    );
                }
            }
        }
    }

    /// Takes the counters of the measurement, which ends now.
    pub(super) fn end_link_measurement(&mut self) {
        self.result.links = Vec::from_iter(self.radios.classes.iter().map(|class| LinkResult {
            traffic: self.links.emulator.take_traffic(class.id),
            ..class.result.clone()
        }));
    }

    /// Adds the waits to the result. Unanswered requests and starts count with their time until `now`.
    pub(super) fn finish_radios(&mut self, now: Micros) {
        for (radio, train) in self
            .radios
            .trains
            .iter()
            .zip(&self.trains[self.radios.first_handle..])
        {
            let class = &mut self.radios.classes[radio.class_index];
            let get_end_us = |since_us| {
                now - self
                    .links
                    .emulator
                    .measure_silence(radio.link, since_us..now)
            };
            for &scheduled_us in train.pending.get_scheduled_times(Ticket(u64::MAX)) {
                class
                    .waits
                    .record_wait(scheduled_us, get_end_us(scheduled_us), false);
            }
            if let Start::Registering { since_us } | Start::Moving { since_us, .. } = radio.start {
                class
                    .first_permissions
                    .record_wait(since_us, get_end_us(since_us), false);
            }
            let (result, motion) = (
                &mut self.result.links[radio.class_index],
                self.railway.get_motion(train.index),
            );
            result.distance_m += motion.distance_m;
            result.braking_count += motion.braking_count;
            result.braking_train_count += u64::from(motion.braking_count > 0);
        }
        for (class, result) in self.radios.classes.drain(..).zip(&mut self.result.links) {
            result.waits = class.waits.into_log();
            result.first_permissions = class.first_permissions.into_log();
        }
    }
}
