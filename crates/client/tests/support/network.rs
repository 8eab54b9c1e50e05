//! Two scripted clusters behind one network client.

use vumara_authority::TrainReply;
use vumara_client::{Endpoint, NetworkClient};
use vumara_layout::{AreaBlocks, AreaId, Assignment, Layout};
use vumara_protocol::ClusterId;

use crate::support::{MockCluster, ROSTER, create_grant};

pub fn create_description(segments: &[u32]) -> TrainReply {
    TrainReply {
        outcome: vumara_authority::Outcome::Described,
        ..create_grant(segments)
    }
}

/// A network client with two adjoining areas of 2 blocks, whose clients the mocks drive.
pub struct MockNetwork {
    pub client: NetworkClient,
    pub mocks: [MockCluster; 2],
    pub now: u64,
}

impl MockNetwork {
    pub fn new() -> Self {
        let create_mock = |index| MockCluster::without_group(ROSTER, ClusterId([index; 16]));
        let line = Layout::straight_line(4);
        let areas = [0, 1].map(|index| AreaBlocks {
            name: format!("area-{index}"),
            blocks: vec![format!("B{}", 2 * index), format!("B{}", 2 * index + 1)],
        });
        let partition = line.partition(&Assignment::from_lists(&line, &areas).unwrap());
        let network = (partition.unwrap().network).with_cluster_ids(&[[0; 16], [1; 16]]);
        let get_address = |index| ([127, 0, 0, 1], 100 + index as u16).into();
        let clients = [0, 1].map(|it| (create_mock(it).client, std::array::from_fn(get_address)));
        let mocks = [0, 1].map(create_mock);
        Self {
            client: NetworkClient::new(network.unwrap(), clients.into()),
            now: mocks[0].now,
            mocks,
        }
    }

    /// Calls `drive` with the client of `area` in its mock, and then handles that client's events.
    pub fn drive_area<T>(&mut self, area: u32, drive: impl FnOnce(&mut MockCluster) -> T) -> T {
        let mock = &mut self.mocks[area as usize];
        let client = self.client.get_area_client_mut(AreaId(area));
        std::mem::swap(&mut mock.client, client);
        mock.now = self.now;
        mock.run_for(0);
        let result = drive(mock);
        self.now = mock.now;
        std::mem::swap(&mut mock.client, client);
        self.client.handle_timeout(self.now);
        result
    }
}
