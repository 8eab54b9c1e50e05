//! A device process: a network client, its stored files, and its connections to the areas.

use super::area::{Area, list_addresses};
use super::record::AreaRecord;
use crate::device_network::{Segment, Socket};
use crate::{CLIENT_COUNT, Micros, Random};
use rand::RngExt;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use vumara_client::{
    Action, Client, ConnectionError, ConnectionId, Endpoint, NetworkClient, SessionId,
};
use vumara_layout::{AreaId, Network};
use vumara_protocol::{DeviceClass, DeviceKeys, SignedStatement};

/// What survives a restart.
#[derive(Default)]
pub(super) struct StoredFiles {
    pub(super) manifests: BTreeMap<AreaId, Vec<SignedStatement>>,
    pub(super) stops: BTreeSet<AreaId>,
    pub(super) sessions: BTreeMap<AreaId, SessionId>,
    /// The application restores no session.
    pub(super) omits_sessions: bool,
}

/// One connection, and the cluster that has accepted it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Route {
    pub(super) area: AreaId,
    pub(super) epoch: usize,
    pub(super) socket: Socket,
}

pub(super) type Transmission = (Route, Segment);

pub(super) struct DeviceProcess {
    pub(super) client: NetworkClient,
    /// Unique among all processes of a run.
    pub(super) incarnation: u32,
    /// Selects its delays, and the [`crate::Fault::DeviceIsolation`]s that affect it.
    pub(super) client_index: usize,
    /// By area.
    pub(super) records: Vec<AreaRecord>,
    pub(super) files: StoredFiles,
    /// The areas in which it reaches the first epoch's replicas instead of the newest one's.
    pub(super) outdated_areas: BTreeSet<AreaId>,
    /// The epoch that accepted each connection.
    connections: BTreeMap<ConnectionId, usize>,
}

pub(super) fn derive_keys(area: &Area, class: DeviceClass) -> DeviceKeys {
    let deployment = area.epochs[0].get_deployment();
    let id = deployment.cluster.roster.get_device_id(class);
    deployment.derive_keys(id.expect("it is in the roster"))
}

impl DeviceProcess {
    /// Starts from each area's first cluster file, and `files`.
    pub(super) fn start(
        now: Micros,
        network: &Network,
        areas: &[Area],
        files: StoredFiles,
        random: &mut Random,
    ) -> Self {
        let create_client = |id: AreaId| {
            let deployment = areas[id.index()].epochs[0].get_deployment();
            let mut client = Client::new(
                deployment.cluster.clone(),
                &deployment.configuration.parameters,
                &deployment.configuration.layout.digest(),
                random.random(),
            );
            for manifest in files.manifests.get(&id).into_iter().flatten() {
                (client.adopt_statement(now, manifest.clone())).expect("it was adopted before");
                client.confirm_stored_epoch(manifest.statement.epoch);
            }
            (client, list_addresses())
        };
        let clients = network.area_ids().map(create_client).collect();
        Self {
            client: NetworkClient::new(network.clone(), clients),
            incarnation: random.random(),
            client_index: random.random_range(0..CLIENT_COUNT),
            // The adoption of a stored manifest has an event too.
            records: areas.iter().map(|_| AreaRecord::new(0)).collect(),
            files,
            outdated_areas: BTreeSet::new(),
            connections: BTreeMap::new(),
        }
    }

    /// Returns the epoch that the client has adopted in `area`.
    pub(super) fn get_epoch(&self, area: AreaId) -> u32 {
        self.client.get_area_client(area).get_cluster().epoch
    }

    pub(super) fn store_manifests(&mut self, area: AreaId) {
        let client = self.client.get_area_client(area);
        (self.files.manifests).insert(area, client.get_statements().to_vec());
        client.confirm_stored_epoch(client.get_cluster().epoch);
    }

    pub(super) fn find_reachable_epoch(&self, area: AreaId, areas: &[Area]) -> usize {
        match self.outdated_areas.contains(&area) {
            true => 0,
            false => areas[area.index()].epochs.len() - 1,
        }
    }

    /// Drops a segment from an epoch that the process no longer reaches.
    pub(super) fn handle_segment(
        &mut self,
        now: Micros,
        areas: &[Area],
        connection: ConnectionId,
        segment: Segment,
    ) {
        let area = self.client.split_connection(connection).0;
        if self.connections.get(&connection) != Some(&self.find_reachable_epoch(area, areas)) {
            return;
        }
        match segment {
            Segment::Bytes(bytes) => self.client.handle_bytes(now, connection, &bytes),
            _ => {
                let error = ConnectionError::Io(ErrorKind::ConnectionReset);
                self.client.handle_disconnect(now, connection, error);
            }
        }
    }

    /// Returns what the process sends.
    pub(super) fn perform_actions(&mut self, now: Micros, areas: &mut [Area]) -> Vec<Transmission> {
        let mut transmissions = Vec::new();
        while let Some(action) = self.client.poll_action() {
            let (Action::Connect(connection)
            | Action::Flush(connection)
            | Action::Close(connection)) = action;
            let area = self.client.split_connection(connection).0;
            let reachable = self.find_reachable_epoch(area, areas);
            let epoch = *self.connections.entry(connection).or_insert(reachable);
            let world = &mut areas[area.index()].epochs[epoch].scheduler.simulation.world;
            let segment = match action {
                Action::Connect(_) => Segment::Connect,
                Action::Close(_) => {
                    self.connections.remove(&connection);
                    Segment::Reset
                }
                Action::Flush(_) => {
                    let bytes = self.client.get_output(connection).to_vec();
                    self.client.consume_output(now, connection, bytes.len());
                    world.safety.record_sent_inputs(&bytes, |_| true);
                    Segment::Bytes(bytes)
                }
            };
            let socket = Socket {
                client_index: self.client_index,
                incarnation: self.incarnation,
                connection,
            };
            if epoch == reachable {
                transmissions.push((
                    Route {
                        area,
                        epoch,
                        socket,
                    },
                    segment,
                ));
            }
        }
        transmissions
    }
}
