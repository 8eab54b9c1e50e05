//! `duplicate_identity`: a second process, the twin, runs with a replica's key.
//!
//! While the fault is active, 3 correct replicas are connected to the twins, and the others to the
//! original processes. Two twins thus complete a quorum, while the originals keep the devices.
//! A twin starts with an empty data directory, and follows the start-up rule like any replica.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use vumara_adversary::FaultSwitch;
use vumara_config::ClusterConfig;
use vumara_launcher::PortReservations;
use vumara_protocol::{MATCH_QUORUM, ReplicaId, ReplicaMask};
use vumara_server::{ListenAddresses, ReplicaConfig};

use super::process::{Program, ReplicaProcess};
use super::relay::Relay;

struct Twin {
    replica: ReplicaId,
    peer_address: SocketAddr,
    process: ReplicaProcess,
}

struct Route {
    dialer: ReplicaId,
    is_dialer_twin: bool,
    acceptor: ReplicaId,
    /// The address of the acceptor's original process.
    target: SocketAddr,
    relay: Relay,
}

pub struct Twins {
    /// The replicas that have a twin at any time.
    pub duplicated: ReplicaMask,
    twins: Vec<Twin>,
    routes: Vec<Route>,
}

impl Twins {
    pub fn new(duplicated: ReplicaMask) -> Self {
        Self {
            duplicated,
            twins: Vec::new(),
            routes: Vec::new(),
        }
    }

    /// Returns the address at which a process of `dialer` reaches the current process of `acceptor`.
    pub fn add_route(
        &mut self,
        cluster: &ClusterConfig,
        dialer: ReplicaId,
        is_dialer_twin: bool,
        acceptor: ReplicaId,
    ) -> Result<SocketAddr> {
        let target = cluster.get_replica(acceptor).addresses.peer;
        if !self.duplicated.contains(dialer) && !self.duplicated.contains(acceptor) {
            return Ok(target);
        }
        let relay = Relay::open()?;
        relay.set_target((!is_dialer_twin).then_some(target), Vec::new());
        let address = relay.address;
        self.routes.push(Route {
            dialer,
            is_dialer_twin,
            acceptor,
            target,
            relay,
        });
        Ok(address)
    }

    /// Writes a twin's files into the new `directory`. `config` has the twin's dial addresses.
    pub fn add_twin(
        &mut self,
        mut config: ReplicaConfig,
        directory: &Path,
        binary: &Path,
        ports: &mut PortReservations,
    ) -> Result<()> {
        let peer_address = ports.reserve_peer_address()?;
        config.listen = ListenAddresses {
            peer: Some(peer_address),
            device: Some(ports.reserve_address()?),
            follower: Some(ports.reserve_address()?),
            http: Some(ports.reserve_address()?),
        };
        config.cluster_file = std::path::absolute(&config.cluster_file)?;
        config.key_file = std::path::absolute(&config.key_file)?;
        config.data_directory = "data".into();
        std::fs::create_dir_all(directory.join(&config.data_directory))?;
        let config_file = directory.join("replica.toml");
        config.save(&config_file)?;
        let program = Program::Product {
            binary: binary.to_owned(),
            config_file,
        };
        self.twins.push(Twin {
            replica: config.replica_index,
            peer_address,
            process: ReplicaProcess::new(program, directory.join("replica.log"), Vec::new()),
        });
        Ok(())
    }

    /// Runs the twins of `active`, and counts their traffic as an effect of `switches`.
    pub fn set_active(&mut self, active: ReplicaMask, switches: &[Arc<FaultSwitch>]) -> Result<()> {
        for twin in &mut self.twins {
            if !active.contains(twin.replica) {
                twin.process.reap();
            } else if !twin.process.exists() {
                twin.process.start()?;
            }
        }
        let single = ReplicaId::all().filter(|&replica| !active.contains(replica));
        let twin_side: ReplicaMask = single.take(MATCH_QUORUM).collect();
        for route in &self.routes {
            let is_on_twin_side = route.is_dialer_twin || twin_side.contains(route.dialer);
            let twin = (self.twins.iter()).find(|twin| twin.replica == route.acceptor);
            let target = match twin.filter(|twin| active.contains(twin.replica)) {
                Some(twin) if is_on_twin_side => Some(twin.peer_address),
                None if active.contains(route.dialer) => {
                    (is_on_twin_side == twin_side.contains(route.acceptor)).then_some(route.target)
                }
                _ => Some(route.target),
            };
            let has_twin = route.is_dialer_twin || target != Some(route.target);
            let switches = if has_twin { switches } else { &[] };
            route.relay.set_target(target, switches.to_vec());
        }
        Ok(())
    }
}
