use std::path::PathBuf;

use vumara_protocol::ReplicaId;

/// The paths within the directory that `vumara init` creates. Each replica's directory has its own
/// copy of the three public files, under the same names.
#[derive(Clone, Debug)]
pub struct ClusterDirectory(pub PathBuf);

impl ClusterDirectory {
    /// With the number of an epoch, names the directories that have the files which it has replaced.
    pub const EPOCH_BACKUP_PREFIX: &str = "before-epoch-";
    /// The public [`crate::ClusterConfig`].
    pub const CLUSTER_FILE: &str = "cluster.toml";
    /// The track.
    pub const LAYOUT_FILE: &str = "layout.bin";
    /// The published changes, if there are any.
    pub const CHANGES_FILE: &str = "changes.bin";
    /// The statements of the recovery keys, if there are any.
    pub const STATEMENTS_FILE: &str = "recovery.bin";
    /// The public records of the provisioning file, once keys have been issued.
    pub const KEY_RECORDS_FILE: &str = "key-records.toml";
    /// The snapshot that the epoch starts from.
    pub const GENESIS_FILE: &str = "genesis.snapshot";

    /// Returns the path of the [`crate::ClusterConfig`].
    pub fn get_cluster_file(&self) -> PathBuf {
        self.0.join(Self::CLUSTER_FILE)
    }

    /// Returns the path of the [`crate::ProvisioningKeys`].
    pub fn get_provisioning_file(&self) -> PathBuf {
        self.0.join("provisioning.key")
    }

    /// Returns the path of the [`crate::RecoveryKey`] at `index`, until it is moved to its holder.
    pub fn get_recovery_key_file(&self, index: usize) -> PathBuf {
        self.0.join(format!("recovery-{index}.key"))
    }

    /// Returns the path of the first observer's [`crate::ObserverKeys`].
    pub fn get_observer_key_file(&self) -> PathBuf {
        self.0.join("observer.key")
    }

    /// Returns the directory that holds everything that `replica` needs.
    pub fn get_replica_directory(&self, replica: ReplicaId) -> PathBuf {
        self.0.join(format!("replica-{replica}"))
    }

    /// Returns the file to pass to `vumara replica --config`.
    pub fn get_replica_file(&self, replica: ReplicaId) -> PathBuf {
        self.get_replica_directory(replica).join("replica.toml")
    }

    /// Returns the directory of the device key files.
    pub fn get_device_directory(&self) -> PathBuf {
        self.0.join("devices")
    }

    /// Returns the key file of all sensors.
    pub fn get_sensor_key_file(&self) -> PathBuf {
        self.get_device_directory().join("sensors.keys")
    }

    /// Returns the key file of all switch controllers.
    pub fn get_controller_key_file(&self) -> PathBuf {
        self.get_device_directory().join("controllers.keys")
    }

    /// Returns the key file of all trains.
    pub fn get_train_key_file(&self) -> PathBuf {
        self.get_device_directory().join("trains.keys")
    }

    /// Returns the key file of one dispatcher. Two-dispatcher commands rely on separate keys.
    pub fn get_dispatcher_key_file(&self, dispatcher_index: u32) -> PathBuf {
        self.get_device_directory()
            .join(format!("dispatcher-{dispatcher_index}.keys"))
    }
}
