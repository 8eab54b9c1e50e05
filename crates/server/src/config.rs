//! The file `replica.toml`.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vumara_config::{
    ClusterDirectory, ConfigError, FormatVersion, Visibility, read_toml, replace_toml,
};
use vumara_consensus::Settings;
use vumara_protocol::{DeviceRoster, ReplicaId};

use crate::ArchiveSettings;
use crate::device::ThreadAssignment;

/// One replica's configuration (`replica.toml`). Relative paths start at the file's directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaConfig {
    /// The file's format.
    pub format_version: FormatVersion,
    /// This replica's entry in the cluster file.
    pub replica_index: ReplicaId,
    /// The public cluster file, beside the layout and genesis files.
    pub cluster_file: PathBuf,
    /// This replica's secrets.
    pub key_file: PathBuf,
    /// Holds the write-ahead log and the snapshots.
    pub data_directory: PathBuf,
    /// The observers whose keys are refused. Once 3 replicas list one, the whole cluster refuses it for good.
    #[serde(default, skip_serializing_if = "is_default")]
    pub revoked_observers: BTreeSet<u16>,
    /// The final batches that are kept for observers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub archive: ArchiveSettings,
    /// Overrides the cluster file's addresses for binding, as needed behind NAT.
    #[serde(default, skip_serializing_if = "is_default")]
    pub listen: ListenAddresses,
    /// By replica index, overrides the address at which this replica dials a peer.
    #[serde(default, skip_serializing_if = "is_default")]
    pub dial_addresses: BTreeMap<ReplicaId, SocketAddr>,
    /// The timing of the agreement.
    #[serde(default, skip_serializing_if = "is_default")]
    pub consensus: Settings,
    /// The handling of device connections.
    #[serde(default, skip_serializing_if = "is_default")]
    pub devices: DeviceSettings,
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The fields of [`vumara_config::ReplicaAddresses`], each optional.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "ReplicaAddresses documents the fields")]
pub struct ListenAddresses {
    pub peer: Option<SocketAddr>,
    pub device: Option<SocketAddr>,
    pub follower: Option<SocketAddr>,
    pub http: Option<SocketAddr>,
}

/// The handling of device connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeviceSettings {
    /// By default one per 65,536 devices, and at most half of the cores. A few gateways then use one per million.
    pub thread_count: Option<u8>,
    /// Further connections are closed at once. The open-file limit may lower this.
    pub max_connection_count: usize,
    /// The shortest time between two polls of the sockets. Answers are never delayed by it.
    pub poll_interval_us: u64,
}

impl Default for DeviceSettings {
    fn default() -> Self {
        Self {
            thread_count: None,
            max_connection_count: 65_536,
            poll_interval_us: 1_000,
        }
    }
}

impl DeviceSettings {
    pub(crate) fn plan_threads(&self, roster: &DeviceRoster) -> ThreadAssignment {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        ThreadAssignment::new(
            self.thread_count,
            roster.device_count() as usize,
            core_count,
        )
    }

    /// Checks every range. The error names the field and its value.
    pub fn validate(&self) -> Result<(), String> {
        let ranges = [
            (
                "thread_count",
                self.thread_count.map_or(1, u64::from),
                1,
                16,
            ),
            (
                "max_connection_count",
                self.max_connection_count as u64,
                1,
                1_000_000,
            ),
            ("poll_interval_us", self.poll_interval_us, 0, 10_000),
        ];
        let invalid = ranges
            .into_iter()
            .find(|&(_, value, minimum, maximum)| value < minimum || value > maximum);
        invalid.map_or(Ok(()), |(name, value, minimum, maximum)| {
            Err(format!(
                "{name}={value} must be from {minimum} to {maximum}"
            ))
        })
    }
}

impl ReplicaConfig {
    /// Returns the configuration that `init` writes.
    pub fn new(replica_index: ReplicaId) -> Self {
        Self {
            format_version: FormatVersion,
            replica_index,
            cluster_file: ClusterDirectory::CLUSTER_FILE.into(),
            key_file: "replica.key".into(),
            data_directory: "data".into(),
            revoked_observers: BTreeSet::new(),
            archive: ArchiveSettings::default(),
            listen: ListenAddresses::default(),
            dial_addresses: BTreeMap::new(),
            consensus: Settings::default(),
            devices: DeviceSettings::default(),
        }
    }

    /// Reads and validates a file. Paths stay as written: see [`Self::resolve_paths`].
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let config: Self = read_toml(path, Visibility::Public)?;
        config
            .consensus
            .validate()
            .map_err(|error| ConfigError::new(path, format!("consensus.{error}")))?;
        config
            .devices
            .validate()
            .map_err(|error| ConfigError::new(path, format!("devices.{error}")))?;
        Ok(config)
    }

    /// Writes or replaces a file.
    pub fn save(&self, path: &Path) -> Result<(), ConfigError> {
        replace_toml(path, Visibility::Public, self)
    }

    /// Applies `edit` to the file of `replica`, and returns the result with resolved paths.
    pub fn edit_file(
        directory: &ClusterDirectory,
        replica: ReplicaId,
        edit: impl FnOnce(&mut Self),
    ) -> Result<Self, ConfigError> {
        let path = directory.get_replica_file(replica);
        let mut config = Self::load(&path)?;
        edit(&mut config);
        config.save(&path)?;
        Ok(config.resolve_paths(&path))
    }

    /// Refuses to create a directory such as `~/data` literally, in which the replica would have no data.
    pub fn check_unexpanded_paths(&self, config_path: &Path) -> Result<(), ConfigError> {
        for path in [&self.data_directory]
            .into_iter()
            .chain(&self.archive.directory)
        {
            if let Some(first) = path.iter().next()
                && first.to_string_lossy().starts_with(['~', '$'])
                && !config_path.with_file_name(first).exists()
            {
                let message = format!(
                    "directory={path:?}: `~` and variables are not expanded, so write the whole path"
                );
                return Err(ConfigError::new(config_path, message));
            }
        }
        Ok(())
    }

    /// Joins the relative paths to the directory of the file `config_path`.
    pub fn resolve_paths(mut self, config_path: &Path) -> Self {
        let directory = config_path.parent().unwrap_or(Path::new(""));
        for path in [
            &mut self.cluster_file,
            &mut self.key_file,
            &mut self.data_directory,
        ]
        .into_iter()
        .chain(&mut self.archive.directory)
        {
            *path = directory.join(&*path);
        }
        self
    }
}

#[cfg(target_os = "linux")]
#[test]
fn saving_fails_if_the_directory_cannot_be_synced() {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};
    use std::os::unix::fs::PermissionsExt;

    let directory = tempfile::tempdir().unwrap();
    let save_with_mode = |mode| {
        std::fs::set_permissions(&directory, PermissionsExt::from_mode(mode)).unwrap();
        ReplicaConfig::new(ReplicaId::FIRST).save(&directory.path().join("replica.toml"))
    };
    let mut sets = capabilities(None).unwrap();
    sets.effective -= CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH;
    set_capabilities(None, sets).unwrap();
    // Only the sync opens the directory for reading.
    assert!(save_with_mode(0o300).is_err());
    save_with_mode(0o700).unwrap();
}
