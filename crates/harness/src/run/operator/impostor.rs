//! Lying processes with replaced keys, and a device whose traffic is diverted to them.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail};
use vumara_authority::{Command, TrainId};
use vumara_client::{Client, DeviceHandle, Event, Ticket, Transport, read_monotonic_us};
use vumara_config::{ClusterDirectory, ReplicaKeys, Visibility, write_toml};
use vumara_launcher::PortReservations;
use vumara_protocol::{DeviceClass, REPLICA_COUNT, ReplicaId, ReplicaMask};
use vumara_server::{ListenAddresses, ReplicaConfig};

use super::OPERATOR_DISPATCHER_COUNT;
use super::commands::Commands;
use crate::replica::ReplicaPlan;
use crate::run::process::{Program, ReplicaProcess};

/// How long the diverted device goes on after every impostor has lied to it.
const FORGERY_DURATION: Duration = Duration::from_millis(1000);
/// How long it has to obtain its keys from the real replicas before that.
const CONNECT_DURATION: Duration = Duration::from_millis(200);

struct Impostor {
    process: ReplicaProcess,
    device_address: SocketAddr,
}

/// The newest old key of each replaced replica.
pub struct Impostors {
    binary: PathBuf,
    impostors: BTreeMap<ReplicaId, Impostor>,
    ports: PortReservations,
}

fn get_directory(commands: &Commands, replica: ReplicaId) -> PathBuf {
    (commands.directory.0).with_file_name(format!("impostor-{replica}"))
}

impl Impostors {
    pub fn new(binary: &Path) -> Self {
        Self {
            binary: binary.to_owned(),
            impostors: BTreeMap::new(),
            ports: PortReservations::default(),
        }
    }

    /// Copies the current signing key of `replica`, with a cluster file in which it stays valid. The
    /// impostor also gets the master secret of `new_key_file`, without which it could seal no lie.
    pub fn copy_files(
        &mut self,
        commands: &Commands,
        replica: ReplicaId,
        new_key_file: &Path,
    ) -> Result<()> {
        self.impostors.remove(&replica);
        let (source, directory) = (
            commands.directory.get_replica_directory(replica),
            get_directory(commands, replica),
        );
        if directory.exists() {
            std::fs::remove_dir_all(&directory)?;
        }
        std::fs::create_dir(&directory)?;
        let keys = ReplicaKeys {
            signing_seed: ReplicaKeys::load(&source.join("replica.key"))?.signing_seed,
            ..ReplicaKeys::load(new_key_file)?
        };
        write_toml(&directory.join("replica.key"), Visibility::Secret, &keys)?;
        for name in [
            ClusterDirectory::LAYOUT_FILE,
            ClusterDirectory::GENESIS_FILE,
        ] {
            std::fs::copy(source.join(name), directory.join(name))?;
        }
        let current = commands.load_config()?;
        let mut cluster = current.initial().clone();
        cluster.replicas = current.replicas;
        // It never learns of the change, because it asks only itself for links.
        let device = self.ports.reserve_address()?;
        (cluster.replicas.iter_mut()).for_each(|entry| entry.addresses.device = device);
        write_toml(
            &directory.join(ClusterDirectory::CLUSTER_FILE),
            Visibility::Public,
            &cluster,
        )?;
        let config = ReplicaConfig {
            listen: ListenAddresses {
                peer: Some(self.ports.reserve_peer_address()?),
                device: Some(device),
                follower: Some(self.ports.reserve_address()?),
                http: Some(self.ports.reserve_address()?),
            },
            ..ReplicaConfig::new(replica)
        };
        let config_file = directory.join("replica.toml");
        config.save(&config_file)?;
        let plan = ReplicaPlan {
            config_file,
            colluder_config_files: Vec::new(),
            seed: 0,
            faults: vec![(0, toml::from_str("kind = 'wrong_replies'")?)],
            active_faults: vec![0],
            successors: Vec::new(),
            active_colluders: 0,
        };
        let binary = self.binary.clone();
        let process = ReplicaProcess::new(
            Program::Faulty { binary, plan },
            directory.join("replica.log"),
            Vec::new(),
        );
        let impostor = Impostor {
            process,
            device_address: device,
        };
        self.impostors.insert(replica, impostor);
        Ok(())
    }

    /// Starts the process that [`Self::copy_files`] prepared. It dials the real peers.
    pub fn start_process(&mut self, replica: ReplicaId) -> Result<()> {
        (self.impostors.get_mut(&replica)).map_or(Ok(()), |impostor| impostor.process.start())
    }

    /// Fails if a device that reaches the impostors instead of their replicas counts one of them.
    pub fn check_forgeries(&self, commands: &Commands) -> Result<()> {
        let config = commands.load_config()?;
        let mut addresses = config.get_device_addresses();
        for (replica, impostor) in &self.impostors {
            addresses[replica.index()] = impostor.device_address;
        }
        let keys = commands.derive_keys(
            &config,
            DeviceClass::Dispatcher(OPERATOR_DISPATCHER_COUNT - 1),
        )?;
        let count_lies = || {
            self.impostors
                .values()
                .map(|impostor| impostor.process.count_effects(0))
        };
        let initial_counts: Vec<_> = count_lies().collect();
        commands.wait_until("every impostor has lied", || {
            let has_lied = count_lies()
                .zip(&initial_counts)
                .all(|(count, &initial)| count > initial);
            let mut client = Client::new(
                config.to_cluster(),
                &config.parameters,
                &config.layout_digest.0,
                rand::random(),
            );
            let group = client.add_group(ReplicaMask::ALL);
            let dispatcher = client.add_dispatcher(group, keys.clone())?;
            client.open_session(read_monotonic_us(), DeviceHandle::Dispatcher(dispatcher));
            // An impostor cannot supply a key, and gets no input from a device without one.
            run_client(&mut client, config.get_device_addresses(), CONNECT_DURATION)?;
            let query = Command::ListTrains {
                first_train: TrainId(0),
            };
            client.send_command(read_monotonic_us(), dispatcher, &query)?;
            run_client(&mut client, addresses, FORGERY_DURATION)?;
            while let Some(event) = client.poll_event() {
                if let Event::Answered {
                    certificate,
                    ticket,
                    ..
                } = event
                    && ticket != Ticket::OPEN
                    && (certificate.proofs.iter())
                        .any(|proof| self.impostors.contains_key(&proof.replica))
                {
                    bail!("a replaced key counted towards certificate={certificate:?}");
                }
            }
            Ok(has_lied)
        })
    }
}

/// Runs `client` on new sockets. Its earlier connections become silent, so it replaces them.
fn run_client(
    client: &mut Client,
    addresses: [SocketAddr; REPLICA_COUNT],
    duration: Duration,
) -> Result<()> {
    let mut transport = Transport::new(addresses)?;
    let deadline = read_monotonic_us() + duration.as_micros() as u64;
    while read_monotonic_us() < deadline {
        transport.run_once(client, deadline)?;
    }
    Ok(())
}
