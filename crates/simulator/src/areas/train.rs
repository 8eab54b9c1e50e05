//! A train's application. It shuttles between its neighbours, and stands on one block or two.

use super::area::Area;
use super::line::{get_area, get_position, get_segment};
use super::process::{DeviceProcess, derive_keys};
use crate::switches::{Switches, get_leg};
use crate::{MILLISECOND, Micros, Random};
use rand::RngExt;
use vumara_client::{DeviceHandle, NetworkRequest, NetworkTrainHandle, Ticket, TrainHandle};
use vumara_layout::{AreaId, Network, NetworkSegment};
use vumara_protocol::DeviceClass;

/// Each process has one train.
pub(super) const HANDLE: NetworkTrainHandle = NetworkTrainHandle(0);
const AREA_HANDLE: DeviceHandle = DeviceHandle::Train(TrainHandle(0));
const MAX_INTERVAL_US: Micros = 400 * MILLISECOND;
const MAX_POSITION_COUNT: usize = 12;
const MAX_EXTENSION_LENGTH: u32 = 6;

/// What a train asks for.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Intention {
    pub(super) is_upward: bool,
    /// The last position of its path, unless the train is beyond that.
    pub(super) destination: u32,
    /// By position.
    pub(super) marks: u64,
}

pub(super) struct Train {
    /// The positions that it occupies, from its rear forward.
    pub(super) positions: Vec<u32>,
    /// By position, the leg that it stands on, holds or asks for.
    legs: [u8; MAX_POSITION_COUNT],
    pub(super) intention: Intention,
    /// It then keeps its intention, and enters no block.
    pub(super) is_standing: bool,
    pub(super) due_at: Micros,
}

impl Train {
    pub(super) fn new(position: u32) -> Self {
        Self {
            positions: vec![position],
            legs: [0; MAX_POSITION_COUNT],
            intention: Intention {
                destination: position,
                ..Intention::default()
            },
            is_standing: false,
            due_at: 0,
        }
    }

    pub(super) fn open_sessions(
        index: u32,
        now: Micros,
        process: &mut DeviceProcess,
        areas: &[Area],
    ) {
        let keys = areas
            .iter()
            .map(|it| derive_keys(it, DeviceClass::Train(index)));
        let (client, keys) = (&mut process.client, (0..).map(AreaId).zip(keys).collect());
        let group = client.add_group();
        (client.add_train(now, group, keys)).expect("the keys are the train's");
        (process.records.iter_mut()).for_each(|it| it.add_wait(now, AREA_HANDLE, Ticket::OPEN));
        (process.files.stops.iter()).for_each(|area| client.restore_stop(HANDLE, *area));
        if process.files.omits_sessions {
            return;
        }
        for area in (0..areas.len() as u32).map(AreaId) {
            let session = process.files.sessions.get(&area).copied();
            client.restore_session(HANDLE, area, session.unwrap_or_default());
        }
    }

    pub(super) fn get_front(&self) -> u32 {
        self.positions[self.positions.len() - 1]
    }

    pub(super) fn list_permitted_segments(
        &self,
        now: Micros,
        process: &DeviceProcess,
    ) -> Vec<NetworkSegment> {
        let client = &process.client;
        let list_directions = |&position: &u32| {
            let leg = self.legs[position as usize];
            [true, false]
                .map(|is_upward| get_segment(client.get_network(), position, leg, is_upward))
        };
        let occupied = Vec::from_iter(self.positions.iter().flat_map(list_directions));
        let blocks = client.get_permitted_blocks(now, HANDLE, &occupied);
        Vec::from_iter(blocks.iter().map(|it| (it.area, it.held.segment).into()))
    }

    pub(super) fn list_permitted_positions(
        &self,
        now: Micros,
        process: &DeviceProcess,
    ) -> Vec<u32> {
        let segments = self.list_permitted_segments(now, process).into_iter();
        Vec::from_iter(segments.map(|it| get_position(process.client.get_network(), it)))
    }

    /// Returns the segments in the newest reply of each area.
    pub(super) fn list_held_segments(&self, process: &DeviceProcess) -> Vec<NetworkSegment> {
        let iter_segments = |area| {
            let replies = process.client.get_train_reply(HANDLE, area).into_iter();
            (replies.flat_map(|it| &it.authority)).map(move |held| (area, held.segment).into())
        };
        Vec::from_iter(
            process
                .client
                .get_network()
                .area_ids()
                .flat_map(iter_segments),
        )
    }

    /// Has the train ask for the leg of `it` from now on, unless it stands in that block.
    fn select_leg(&mut self, network: &Network, it: NetworkSegment) {
        let position = get_position(network, it);
        if !self.positions.contains(&position) {
            self.legs[position as usize] = get_leg(network.area_layout(it.area), it.segment);
        }
    }

    /// Returns the positions from the rear to the destination.
    pub(super) fn list_path_positions(&self) -> Vec<u32> {
        let (rear, front, destination) = (
            self.positions[0],
            self.get_front(),
            self.intention.destination,
        );
        match self.intention.is_upward {
            true => (rear..=destination.max(front)).collect(),
            false => (destination.min(front)..=rear).rev().collect(),
        }
    }

    /// Clears the rear's block, or enters the next one if that is permitted. Returns the position
    /// whose occupation has changed.
    pub(super) fn advance(&mut self, now: Micros, process: &DeviceProcess) -> Option<u32> {
        if self.positions.len() > 1 {
            return Some(self.positions.remove(0));
        }
        let next = *self.list_path_positions().get(1)?;
        let network = process.client.get_network();
        let segment = (self.list_permitted_segments(now, process).into_iter())
            .find(|it| !self.is_standing && get_position(network, *it) == next)?;
        self.select_leg(network, segment);
        self.positions.push(next);
        Some(next)
    }

    /// A train can stop at once, so it obeys every recall. It reverses only on one block.
    fn draw_intention(
        &mut self,
        process: &DeviceProcess,
        position_count: u32,
        switches: &mut Switches,
        random: &mut Random,
    ) {
        let (front, intention) = (self.get_front(), &mut self.intention);
        if process.client.find_recalled_block(HANDLE).is_some() {
            intention.destination = front;
        } else if self.positions.len() == 1
            && (intention.destination == front || random.random_ratio(1, 5))
        {
            switches.draw_legs(&mut self.legs, &self.positions);
            let length = random.random_range(1..=MAX_EXTENSION_LENGTH);
            intention.is_upward = random.random();
            intention.destination = match intention.is_upward {
                true => (front + length).min(position_count - 1),
                false => front.saturating_sub(length),
            };
            intention.marks = random.random::<u64>() | 1 << intention.destination;
        }
    }

    pub(super) fn send_request(
        &mut self,
        now: Micros,
        process: &mut DeviceProcess,
        position_count: u32,
        switches: &mut Switches,
        random: &mut Random,
    ) {
        self.due_at = now + random.random_range(MAX_INTERVAL_US / 10..MAX_INTERVAL_US);
        if !self.is_standing {
            self.draw_intention(process, position_count, switches, random);
        }
        for segment in self.list_held_segments(process) {
            self.select_leg(process.client.get_network(), segment);
        }
        let request = self.create_request(process);
        tracing::debug!(time_us = now, positions = ?self.positions, ?request);
        let tickets = process.client.send_request(now, HANDLE, &request);
        for (area, ticket) in tickets.expect("the path is connected") {
            process.records[area.index()].add_wait(now, AREA_HANDLE, ticket);
        }
    }

    fn create_request(&self, process: &DeviceProcess) -> NetworkRequest {
        let get_own_segment = |position: u32, is_upward| {
            let leg = self.legs[position as usize];
            get_segment(process.client.get_network(), position, leg, is_upward)
        };
        let to_path = |positions: &[u32]| {
            Vec::from_iter(
                positions
                    .iter()
                    .map(|it| get_own_segment(*it, self.intention.is_upward)),
            )
        };
        let find_reply = |position| process.client.get_train_reply(HANDLE, get_area(position));
        let held = self.list_held_segments(process);
        let is_held = |position: &u32| {
            [true, false]
                .into_iter()
                .any(|is_upward| held.contains(&get_own_segment(*position, is_upward)))
        };
        match self
            .positions
            .iter()
            .find(|it| !is_held(it))
            .map(|it| find_reply(*it))
        {
            // A recovery has lost the train's last moves, so it gives up its former blocks.
            Some(Some(reply)) if !reply.authority.is_empty() => NetworkRequest::Move {
                path: Vec::new(),
                marks: 0,
            },
            Some(_) => NetworkRequest::Register {
                path: to_path(&self.positions),
            },
            None => {
                let positions = self.list_path_positions();
                let marks = (positions.iter().enumerate())
                    .map(|(index, position)| (self.intention.marks >> position & 1) << index);
                NetworkRequest::Move {
                    marks: marks.sum(),
                    path: to_path(&positions),
                }
            }
        }
    }
}
