//! One train on a line and a virtual clock, which `python/tests/test_permission_model.py` drives.
//!
//! Each line of standard input is a call and its numbers. Each line of output is a JSON list: the
//! result of the call, and the inputs that the train has first sent during it. Segments are numbered
//! through the whole line.

#[path = "../tests/support/mod.rs"]
mod support;

use std::io::BufRead;
use std::net::SocketAddr;
use std::sync::Arc;

use support::*;
use vumara_authority::{HeldBlock, Layout, Request, SegmentId};
use vumara_client::*;
use vumara_layout::{Area, AreaId, Border, LayoutBuilder, Network, NetworkSegment, Point};
use vumara_protocol::{Answer, ClusterId, Input, ReplicaMask};

const BLOCK_COUNT: u32 = 6;
const NETWORK_TRAIN: NetworkTrainHandle = NetworkTrainHandle(0);
const TRAIN: TrainHandle = TrainHandle(0);

/// Block `i` of the line is `100 * (i + 1)` m long.
fn build_layout(area: u32, area_count: u32) -> Layout {
    let (mut builder, block_count) = (LayoutBuilder::default(), BLOCK_COUNT / area_count);
    for number in 0..=block_count {
        let index = area * block_count + number;
        let x_m = f64::from(50 * index * (index + 1));
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
        if number > 0 {
            let links = [(number - 1, number)];
            (builder.add_block(&format!("B{index}"), 100 * index, &links)).unwrap();
        }
    }
    for (number, neighbour) in [(0, area.wrapping_sub(1)), (block_count, area + 1)] {
        if neighbour < area_count {
            let name = format!("border{}", area.min(neighbour));
            let cluster_id = [neighbour as u8; 16];
            (builder.set_border(number, Border { name, cluster_id })).unwrap();
        }
    }
    builder.build().unwrap()
}

struct Script {
    network: Network,
    /// By area. In a network, each has its area's client only during [`Self::run_area`].
    mocks: Vec<MockCluster>,
    /// Absent for a single cluster.
    client: Option<NetworkClient>,
    /// Without resends.
    inputs: Vec<(usize, Input)>,
    /// By area, whether a link directory would have a stop.
    stored_stops: Vec<bool>,
}

impl Script {
    /// `stored_stops` has one entry per area.
    fn new(stored_stops: Vec<bool>) -> Self {
        let area_count = stored_stops.len() as u32;
        let create_area = |area| Area {
            name: format!("area{area}"),
            cluster_id: [area as u8; 16],
            layout: Arc::new(build_layout(area, area_count)),
        };
        let network = Network::new((0..area_count).map(create_area).collect()).unwrap();
        let create_mock = |it: &Area| MockCluster::without_group(ROSTER, ClusterId(it.cluster_id));
        let mut mocks = Vec::from_iter(network.areas().iter().map(create_mock));
        let (now, keys) = (mocks[0].now, derive_keys(ROSTER.sensor_count, 0));
        let client = if let [MockCluster { client, .. }] = &mut mocks[..] {
            let group = client.add_group(ReplicaMask::ALL);
            client.add_train(group, keys).unwrap();
            client.open_session(now, DeviceHandle::Train(TRAIN));
            None
        } else {
            let addresses = [SocketAddr::from(([127, 0, 0, 1], 0)); 7];
            let clients = (network.areas().iter()).map(|it| (create_mock(it).client, addresses));
            let mut client = NetworkClient::new(network.clone(), clients.collect());
            let (group, keys) = (
                client.add_group(),
                network.area_ids().map(|it| (it, keys.clone())),
            );
            client.add_train(now, group, keys.collect()).unwrap();
            for (area, has_stop) in network.area_ids().zip(&stored_stops) {
                if *has_stop {
                    client.restore_stop(NETWORK_TRAIN, area);
                }
            }
            Some(client)
        };
        Self {
            network,
            mocks,
            client,
            inputs: Vec::new(),
            stored_stops,
        }
    }

    fn run_area(&mut self, area: usize, run: impl FnOnce(&mut MockCluster)) {
        let (mock, id) = (&mut self.mocks[area], AreaId(area as u32));
        let Some(client) = &mut self.client else {
            return run(mock);
        };
        std::mem::swap(&mut mock.client, client.get_area_client_mut(id));
        run(mock);
        std::mem::swap(&mut mock.client, client.get_area_client_mut(id));
    }

    fn get_area_segment_count(&self) -> u32 {
        2 * BLOCK_COUNT / self.mocks.len() as u32
    }

    fn convert_segments(&self, numbers: &[u64]) -> Vec<NetworkSegment> {
        let count = self.get_area_segment_count();
        let numbers = numbers.iter().map(|&it| it as u32);
        Vec::from_iter(numbers.map(|it| (AreaId(it / count), SegmentId(it % count)).into()))
    }

    fn send_request(&mut self, is_registration: bool, numbers: &[u64]) {
        let (now, path, marks) = (self.mocks[0].now, self.convert_segments(numbers), u64::MAX);
        if let Some(client) = &mut self.client {
            let request = match is_registration {
                true => NetworkRequest::Register { path },
                false => NetworkRequest::Move { path, marks },
            };
            client.send_request(now, NETWORK_TRAIN, &request).unwrap();
        } else {
            let path = Vec::from_iter(path.iter().map(|it| it.segment));
            let request = match is_registration {
                true => Request::Register { path },
                false => Request::Move { path, marks },
            };
            (self.mocks[0].client.send_request(now, TRAIN, &request)).unwrap();
        }
    }

    /// Returns the encoded blocks and the distance, as JSON.
    fn get_permission(&self, front_offset_m: f64, occupied_numbers: &[u64]) -> String {
        let (now, occupied) = (self.mocks[0].now, self.convert_segments(occupied_numbers));
        let (blocks, distance_m) = if let Some(client) = &self.client {
            let blocks = client.get_permitted_blocks(now, NETWORK_TRAIN, &occupied);
            let blocks = blocks.iter().map(|it| HeldBlock {
                segment: SegmentId(it.area.0 * self.get_area_segment_count() + it.held.segment.0),
                ..it.held
            });
            (
                Vec::from_iter(blocks),
                client.get_permitted_distance_m(now, NETWORK_TRAIN, &occupied, front_offset_m),
            )
        } else {
            let (client, layout) = (&self.mocks[0].client, self.network.area_layout(AreaId(0)));
            let occupied = Vec::from_iter(occupied.iter().map(|it| it.segment));
            (
                client.get_permitted_blocks(now, TRAIN, &occupied).to_vec(),
                client.get_permitted_distance_m(now, TRAIN, layout, &occupied, front_offset_m),
            )
        };
        format!("[{:?}, {distance_m}]", borsh::to_vec(&blocks).unwrap())
    }

    /// Returns the result as JSON.
    fn execute_call(&mut self, name: &str, numbers: &[u64]) -> String {
        match (name, numbers) {
            ("start", &[area_count]) => *self = Self::new(vec![false; area_count as usize]),
            ("restart", []) => *self = Self::new(self.stored_stops.clone()),
            ("advance_clock", &[duration_ms]) => {
                for area in 0..self.mocks.len() {
                    self.run_area(area, |mock| mock.run_for(duration_ms * MS));
                }
            }
            ("certify_input", &[index, outcome, session, height, ref decision @ ..]) => {
                let (area, input) = &self.inputs[index as usize];
                let answer = Answer {
                    outcome: borsh::from_slice(&[outcome as u8]).unwrap(),
                    session: session as u32,
                    height,
                    ..create_answer(input, decision.iter().map(|&it| it as u8).collect())
                };
                self.run_area(*area, |mock| mock.send_answer(&[4, 5, 6], &answer));
            }
            ("send_registration", path) => self.send_request(true, path),
            ("send_move", path) => self.send_request(false, path),
            ("get_permission", &[front_offset_m, ref occupied @ ..]) => {
                return self.get_permission(front_offset_m as f64, occupied);
            }
            _ => panic!("unknown call name={name} numbers={numbers:?}"),
        }
        "null".into()
    }

    /// Lets the network client act on its areas' events, and stores its files.
    fn handle_events(&mut self) {
        let Some(client) = &mut self.client else {
            return drop(self.mocks[0].take_events());
        };
        client.handle_timeout(self.mocks[0].now);
        while client.poll_event().is_some() {}
        for (area, has_stop) in self.network.area_ids().zip(&mut self.stored_stops) {
            let planner = client.get_planner(NETWORK_TRAIN);
            *has_stop = planner.find_stop_to_store(area).unwrap_or(*has_stop);
        }
    }

    /// Returns the new inputs as JSON: each is its area, kind and session, and then its payload's bytes.
    fn take_new_inputs(&mut self) -> String {
        let mut rows = Vec::new();
        for area in 0..self.mocks.len() {
            self.run_area(area, |mock| mock.run_for(0));
            for input in std::mem::take(&mut self.mocks[area].inputs[6]) {
                let mut row = vec![area as u32, input.header.kind as u32, input.header.session];
                row.extend(input.payload().iter().map(|&byte| u32::from(byte)));
                let entry = (area, input);
                if !self.inputs.contains(&entry) {
                    self.inputs.push(entry);
                    rows.push(row);
                }
            }
        }
        format!("{rows:?}")
    }
}

fn main() {
    let mut script = Script::new(vec![Default::default()]);
    for line in std::io::stdin().lock().lines() {
        let line = line.unwrap();
        let mut words = line.split_whitespace();
        let name = words.next().unwrap();
        let numbers: Vec<u64> = words.map(|word| word.parse().unwrap()).collect();
        let result = script.execute_call(name, &numbers);
        script.handle_events();
        println!("[{result}, {}]", script.take_new_inputs());
    }
}
