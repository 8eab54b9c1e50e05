//! A cluster with fixed keys on a straight line.

use std::sync::Arc;
use vumara_authority::{Configuration, Layout, Parameters};
use vumara_execution::create_genesis;
use vumara_layout::{LayoutBuilder, Point};
use vumara_protocol::{
    Cluster, ClusterId, DeviceRoster, Ed25519Verifier, Identity, MacKey, MasterSecret, ReplicaId,
    SigningKey, SnapshotImage,
};

/// What all replicas of a cluster start from.
pub struct Deployment {
    pub configuration: Configuration,
    pub cluster: Arc<Cluster>,
    pub genesis: Arc<SnapshotImage>,
}

fn get_signing_key(replica_index: usize) -> SigningKey {
    SigningKey::from_seed([replica_index as u8 + 1; 32])
}

pub fn get_master_secret(replica: ReplicaId) -> MasterSecret {
    MasterSecret(MacKey([replica.index() as u8 + 0x11; 16]))
}

/// Like `Layout::straight_line`, but short enough for the map with millions of blocks.
pub fn build_line(block_count: u32) -> Layout {
    let mut builder = LayoutBuilder::default();
    for x_m in (0..=block_count).map(f64::from) {
        builder.add_boundary(Point { x_m, y_m: 0.0 }).unwrap();
    }
    for index in 0..block_count {
        let connections = [(index, index + 1)];
        builder
            .add_block(&index.to_string(), 500, &connections)
            .unwrap();
    }
    builder.build().unwrap()
}

impl Deployment {
    pub fn new(roster: DeviceRoster) -> Self {
        let configuration = Configuration {
            layout: Arc::new(build_line(roster.sensor_count)),
            parameters: Parameters::default(),
            train_count: roster.train_count,
            dispatcher_count: roster.dispatcher_count,
            guest_dispatchers: Vec::new(),
            controls_switches: false,
            controllers: Default::default(),
        };
        let genesis = Arc::new(create_genesis(&configuration));
        let public_keys = std::array::from_fn(|index| get_signing_key(index).public_key());
        let cluster = Arc::new(Cluster {
            id: ClusterId([0xc1; 16]),
            epoch: 1,
            inheritance: None,
            recovery_keys: None,
            configuration_number: 0,
            roster,
            genesis: genesis.checkpoint,
            verifier: Arc::new(Ed25519Verifier::new(&public_keys).unwrap()),
        });
        Self {
            configuration,
            cluster,
            genesis,
        }
    }

    pub fn get_identity(&self, replica: ReplicaId) -> Identity {
        Identity {
            cluster: self.cluster.clone(),
            replica,
            signer: Arc::new(get_signing_key(replica.index())),
        }
    }
}
