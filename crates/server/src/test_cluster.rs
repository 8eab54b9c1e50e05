//! The files of a small cluster, for unit tests that start no replica.

use std::sync::Arc;

use tempfile::TempDir;
use vumara_authority::Layout;
use vumara_config::{ClusterConfig, ClusterDirectory, ReplicaAddresses, ReplicaKeys};
use vumara_protocol::ReplicaId;

use crate::{InitOptions, initialize_cluster};

#[doc(hidden)]
pub struct TestCluster {
    pub directory: ClusterDirectory,
    pub config: ClusterConfig,
    _temporary: TempDir,
}

impl TestCluster {
    pub fn create() -> Self {
        Self::create_with_options(|_| {})
    }

    pub fn create_with_options(edit_options: impl FnOnce(&mut InitOptions)) -> Self {
        let temporary = tempfile::tempdir().unwrap();
        let addresses = std::array::from_fn(|index| {
            let unused = ([127, 0, 0, 1], index as u16).into();
            ReplicaAddresses {
                peer: unused,
                device: unused,
                follower: unused,
                http: unused,
            }
        });
        let mut options = InitOptions {
            writes_device_keys: false,
            ..InitOptions::new(Arc::new(Layout::straight_line(8)), 2, addresses)
        };
        edit_options(&mut options);
        let config = initialize_cluster(temporary.path(), &options).unwrap();
        Self {
            directory: ClusterDirectory(temporary.path().to_owned()),
            config,
            _temporary: temporary,
        }
    }

    pub fn load_keys(&self, replica: ReplicaId) -> ReplicaKeys {
        ReplicaKeys::load(
            &self
                .directory
                .get_replica_directory(replica)
                .join("replica.key"),
        )
        .unwrap()
    }
}
