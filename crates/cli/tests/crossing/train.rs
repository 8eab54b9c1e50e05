//! A train's application, which follows one route and moves only on its permitted blocks.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use vumara_client::{NetworkClientError, NetworkReply, NetworkRequest, NetworkTrainClient};
use vumara_layout::NetworkSegment;

use crate::network::RunningNetwork;
use crate::support::{TIMEOUT, wait_until};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(30);

pub struct Train {
    pub index: u32,
    pub client: NetworkTrainClient,
    pub route: Vec<NetworkSegment>,
    /// By index in `route`.
    pub marks: u64,
    /// The indexes in `route` on which it stands.
    pub position: Range<usize>,
}

fn connect_client(network: &RunningNetwork, index: u32) -> NetworkTrainClient {
    NetworkTrainClient::connect(&network.config, network.read_train_keys(index), TIMEOUT).unwrap()
}

impl Train {
    /// Registers train `index` on the first `length` blocks of the route through `boundaries`.
    pub fn register(
        network: &RunningNetwork,
        index: u32,
        length: usize,
        boundaries: impl IntoIterator<Item = u32>,
        marks: u64,
    ) -> Self {
        let route = network.build_path(boundaries);
        let path = route[..length].to_vec();
        network.set_position(index, &path);
        let (mut client, request) = (
            connect_client(network, index),
            NetworkRequest::Register { path },
        );
        wait_until("the train is registered", || {
            client.send_request(&request, TIMEOUT).unwrap();
            client.get_planner().iter_held_segments().count() == length
        });
        Self {
            index,
            client,
            route,
            marks,
            position: 0..length,
        }
    }

    pub fn restart(&mut self, network: &RunningNetwork) {
        self.client = connect_client(network, self.index);
    }

    /// Ends the process, which completes its writes, and then starts another.
    pub fn restart_after_exit(self, network: &RunningNetwork) -> Self {
        drop(self.client);
        Self {
            client: connect_client(network, self.index),
            ..self
        }
    }

    pub fn set_position(&mut self, network: &RunningNetwork, position: Range<usize>) {
        network.set_position(self.index, &self.route[position.clone()]);
        self.position = position;
    }

    /// Asks for the rest of the route. Returns `None` after a timeout.
    pub fn send_move(&mut self, timeout: Duration) -> Option<NetworkReply> {
        let request = NetworkRequest::Move {
            path: self.route[self.position.start..].to_vec(),
            marks: self.marks >> self.position.start,
        };
        match self.client.send_request(&request, timeout) {
            Err(NetworkClientError::Area {
                source: vumara_client::ClientError::Timeout { .. },
                ..
            }) => None,
            result => Some(result.unwrap()),
        }
    }

    /// Requests and polls once, and returns the index in the route at which the permission ends.
    pub fn run_cycle(&mut self) -> Option<usize> {
        self.send_move(REQUEST_TIMEOUT);
        self.client.run_for(POLL_INTERVAL).unwrap();
        self.find_permission_end()
    }

    pub fn list_permitted_segments(&self) -> Vec<NetworkSegment> {
        let occupied = &self.route[self.position.clone()];
        let blocks = self.client.get_permitted_path(occupied);
        Vec::from_iter(blocks.iter().map(|it| (it.area, it.held.segment).into()))
    }

    pub fn find_permission_end(&self) -> Option<usize> {
        let permitted = self.list_permitted_segments();
        let end = 1 + self
            .route
            .iter()
            .position(|it| Some(it) == permitted.last())?;
        assert!(self.route[..end].ends_with(&permitted), "{permitted:?}");
        Some(end)
    }

    pub fn wait_for_permission_end(&mut self, expected: Option<usize>) {
        let description = format!("the permission ends at index={expected:?}");
        wait_until(&description, || self.run_cycle() == expected);
    }

    /// Keeps requesting for `duration`. A busy machine may shorten the permission, but never extend it.
    #[track_caller]
    pub fn assert_permission_limit(&mut self, max_end: Option<usize>, duration: Duration) {
        let start = Instant::now();
        while start.elapsed() < duration {
            let end = self.run_cycle();
            assert!(end <= max_end, "end={end:?} exceeds max_end={max_end:?}");
        }
    }

    /// Moves the front into the next block if that is permitted, or the rear out of the previous one.
    /// Returns whether the train stands in the last block of its route.
    pub fn advance(&mut self, network: &RunningNetwork) -> bool {
        let Range { start, end } = self.position;
        match self.run_cycle() {
            Some(_) if end - start > 1 => self.set_position(network, start + 1..end),
            Some(limit) if limit > end => self.set_position(network, start..end + 1),
            _ => {}
        }
        self.position.start + 1 == self.route.len()
    }

    pub fn wait_for_holdings(&mut self, network: &RunningNetwork, expected: &[usize]) {
        wait_until(&format!("the areas show block_counts={expected:?}"), || {
            self.run_cycle();
            network.count_held_blocks(self.index) == expected
        });
    }
}

/// Runs `trains` to the ends of their routes. No block may be permitted to two of them.
pub fn run_to_ends(network: &RunningNetwork, trains: &mut [Train]) {
    let list_positions =
        |trains: &[Train]| Vec::from_iter(trains.iter().map(|it| it.position.clone()));
    while trains
        .iter()
        .any(|it| it.position.start + 1 < it.route.len())
    {
        let positions = list_positions(trains);
        wait_until("a train moves", || {
            trains.iter_mut().for_each(|it| _ = it.advance(network));
            let mut holders = BTreeMap::new();
            for train in &*trains {
                for segment in train.list_permitted_segments() {
                    let block = network.config.network.segment_block(segment);
                    assert_eq!(holders.insert(block, train.index), None, "{block:?}");
                }
            }
            list_positions(trains) != positions
        });
    }
}
