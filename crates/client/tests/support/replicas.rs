//! Seven real replicas on loopback, as threads of the test process.

use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tempfile::TempDir;
use vumara_authority::{Layout, Parameters};
use vumara_config::{ClusterConfig, ClusterDirectory};
use vumara_launcher::PortReservations;
use vumara_protocol::ReplicaId;
use vumara_server::{Hooks, InitOptions, Shutdown, initialize_cluster, run_replica};

pub struct LocalCluster {
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    replicas: Vec<(Shutdown, JoinHandle<()>)>,
    _ports: PortReservations,
    _temporary: TempDir,
}

impl LocalCluster {
    /// Creates the files of a cluster, and starts no replica.
    pub fn create(layout: Layout, train_count: u32, parameters: Parameters) -> Self {
        let (temporary, mut ports) = (tempfile::tempdir().unwrap(), PortReservations::default());
        let addresses = ports.reserve_replica_addresses().unwrap();
        let options = InitOptions {
            parameters,
            ..InitOptions::new(Arc::new(layout), train_count, addresses)
        };
        Self {
            directory: ClusterDirectory(temporary.path().to_owned()),
            config: initialize_cluster(temporary.path(), &options).unwrap(),
            replicas: Vec::new(),
            _ports: ports,
            _temporary: temporary,
        }
    }

    pub fn start_replicas(&mut self) {
        self.replicas.extend(ReplicaId::all().map(|replica| {
            let (path, shutdown) = (
                self.directory.get_replica_file(replica),
                Shutdown::default(),
            );
            let run = move |shutdown| run_replica(&path, Hooks::default(), shutdown).unwrap();
            (shutdown.clone(), thread::spawn(move || run(shutdown)))
        }));
    }

    pub fn stop_replicas(&mut self) {
        self.replicas
            .iter()
            .for_each(|(shutdown, _)| shutdown.request());
        for (_, handle) in self.replicas.drain(..) {
            assert!(
                handle.join().is_ok() || thread::panicking(),
                "a replica failed"
            );
        }
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.stop_replicas();
    }
}
