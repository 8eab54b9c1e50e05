use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vumara_authority::{BlockId, Configuration, DispatcherId, Parameters};
use vumara_change::{KeySchedule, ReplicaAddresses};
use vumara_layout::Layout;
use vumara_protocol::{
    Checkpoint, Cluster, ClusterId, DeviceRoster, Digest, Ed25519Verifier, HashDomain, Inheritance,
    MAX_FAULTY_COUNT, PublicKey, REPLICA_COUNT, RecoveryKeys, ReplicaId, SnapshotImage,
};

use crate::{ClusterDirectory, ConfigError, FormatVersion, Visibility, read_toml};
use vumara_change::{Chain, PublishedChange};

/// How a [`ClusterConfig`] follows from its cluster file.
#[derive(Clone, Debug)]
pub struct ChangeHistory {
    pub(crate) initial: Arc<ClusterConfig>,
    pub(crate) chain: Chain,
    pub(crate) changes: Vec<Arc<PublishedChange>>,
}

impl PartialEq for ChangeHistory {
    fn eq(&self, other: &Self) -> bool {
        (&self.initial, &self.changes) == (&other.initial, &other.changes)
    }
}

impl Eq for ChangeHistory {}

/// The public facts of one replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReplicaEntry {
    /// Equal to the entry's position in the file.
    pub index: ReplicaId,
    /// Verifies the replica's signatures and authenticates its peer links.
    pub public_key: PublicKey,
    /// The name of the movement-authority implementation that it runs.
    pub implementation: String,
    /// Where others reach it.
    pub addresses: ReplicaAddresses,
}

/// The public cluster file (`cluster.toml`), which replicas, devices and observers share, after
/// the published changes. Only [`Self::initial`] may be written to a file.
///
/// Digests protect the layout, the genesis, the roster, the roles and the parameters. Data
/// directories and audit logs record the public keys in `public-keys-EPOCH.toml`, and refuse
/// others. `cluster_id` and `epoch` are signed into every message. After a recovery, `replicas` has
/// the new keys and the current addresses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The file that was loaded. The layout and genesis files are beside it.
    #[serde(skip)]
    pub path: PathBuf,
    /// `None` until a change is added.
    #[serde(skip)]
    pub history: Option<ChangeHistory>,
    /// The file's format.
    pub format_version: FormatVersion,
    /// Signed into every message.
    pub cluster_id: ClusterId,
    /// Raised by disaster recovery.
    pub epoch: u32,
    /// Identifies the track.
    pub layout_digest: Digest,
    /// [`Self::compute_rules_digest`] at creation. An edit of `roster` or `parameters` would make a
    /// replica diverge, so it is refused.
    pub rules_digest: Digest,
    /// The dispatchers of neighbouring areas in ascending order. The file has the initial ones, and
    /// [`Self::add_change`] adds those of a change.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guest_dispatchers: Vec<DispatcherId>,
    /// Whether the cluster sets and proves switches. A change can set it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub controls_switches: bool,
    /// The blocks of the initial controllers in ascending order. These have the file's last dispatcher
    /// identifiers. [`Self::list_controllers`] also has those of the changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub controller_blocks: Vec<BlockId>,
    /// The replicas that have had another address than in the cluster's first file, before this epoch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moved_replicas: Vec<ReplicaId>,
    /// The keys that sign later manifests. Without them, no reader adopts an epoch from the network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_keys: Option<RecoveryKeys>,
    /// The devices that may send inputs.
    pub roster: DeviceRoster,
    /// The time limits and quotas of the movement-authority rules.
    pub parameters: Parameters,
    /// The state that this epoch starts from.
    pub genesis: Checkpoint,
    /// The ancestors and changes of a recovered epoch, whose cluster file is its manifest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub inheritance: Option<Inheritance>,
    /// Exactly 7, in index order.
    pub replicas: Vec<ReplicaEntry>,
}

impl ClusterConfig {
    /// Reads and validates a cluster file, or the one in the directory `path`, the manifests that
    /// clients have stored in its link directory, and the changes beside it.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let mut config = Self::load_initial(path)?;
        config.adopt_stored_statements(&config.get_link_directory());
        config.add_saved_changes()
    }

    /// Like [`Self::load`], but stays in the file's epoch, as a replica must.
    pub fn load_installed(path: &Path) -> Result<Self, ConfigError> {
        Self::load_initial(path)?.add_saved_changes()
    }

    /// Adds the changes in the file beside the cluster file.
    pub fn add_saved_changes(mut self) -> Result<Self, ConfigError> {
        self.read_changes(&self.path.with_file_name(ClusterDirectory::CHANGES_FILE))?;
        Ok(self)
    }

    /// Like [`Self::load_installed`], without the changes.
    pub fn load_initial(path: &Path) -> Result<Self, ConfigError> {
        let path = if path.is_dir() {
            path.join(ClusterDirectory::CLUSTER_FILE)
        } else {
            path.to_owned()
        };
        let network_file = path.with_file_name(crate::NetworkDirectory::NETWORK_FILE);
        if path.ends_with(ClusterDirectory::CLUSTER_FILE) && !path.exists() && network_file.exists()
        {
            let message = "this is a network: pass the directory of one area";
            return Err(ConfigError::new(&network_file, message));
        }
        let content = read_toml(&path, Visibility::Public)?;
        let config = Self { path, ..content };
        config.validate()?;
        Ok(config)
    }

    /// Checks the constraints between fields.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let refuse = |message: String| Err(ConfigError::new(&self.path, message));
        if self.replicas.len() != REPLICA_COUNT {
            return refuse(format!(
                "replicas has {} entries, expected {REPLICA_COUNT}",
                self.replicas.len()
            ));
        }
        for (index, entry) in self.replicas.iter().enumerate() {
            if entry.index.index() != index {
                return refuse(format!(
                    "replicas[{index}].index={} must be {index}",
                    entry.index
                ));
            }
            let key = hex::encode(entry.public_key.0);
            if entry.public_key.has_small_order() {
                return refuse(format!(
                    "replicas[{index}].public_key={key} has small order, so anyone can sign for it"
                ));
            }
            for (other_index, other) in self.replicas[..index].iter().enumerate() {
                if other.public_key == entry.public_key {
                    return refuse(format!(
                        "replicas[{index}].public_key={key} repeats replicas[{other_index}]"
                    ));
                }
                if other.addresses.peer == entry.addresses.peer {
                    let address = entry.addresses.peer;
                    return refuse(format!(
                        "replicas[{index}].addresses.peer={address} repeats replicas[{other_index}]"
                    ));
                }
            }
        }
        if let Err(replica) = Ed25519Verifier::new(&self.get_public_keys()) {
            let key = hex::encode(self.get_replica(replica).public_key.0);
            return refuse(format!(
                "replicas[{replica}].public_key={key} is not an Ed25519 public key"
            ));
        }
        if let Some(Err(error)) = self.recovery_keys.map(|keys| keys.validate()) {
            return refuse(format!("recovery_keys.{error}"));
        }
        if self.roster.device_count() > DeviceRoster::MAX_DEVICE_COUNT {
            return refuse(format!(
                "roster={:?} must have at most {} devices",
                self.roster,
                DeviceRoster::MAX_DEVICE_COUNT
            ));
        }
        let (guests, dispatcher_count) = (&self.guest_dispatchers, self.roster.dispatcher_count);
        if !guests.is_sorted_by(|a, b| a < b) || guests.iter().any(|it| it.0 >= dispatcher_count) {
            return refuse(format!(
                "guest_dispatchers={:?} must ascend, and be less than dispatcher_count={dispatcher_count}",
                Vec::from_iter(guests.iter().map(|it| it.0))
            ));
        }
        self.validate_controller_blocks().or_else(refuse)?;
        let last_link = (self.history.as_ref()).and_then(|it| it.chain.iter_links().next_back());
        let inherited_quota = last_link.map_or(0, |it| {
            it.amendment.parameters.max_restrictions_per_dispatcher
        });
        if let Err(error) = self.parameters.validate_inherited(inherited_quota) {
            return refuse(format!("parameters.{error}"));
        }
        if self.rules_digest != self.compute_rules_digest() {
            return refuse(format!(
                "rules_digest does not match: change roster, guest_dispatchers, switch control and parameters with `vumara change`, not in this file (found {:?} and {:?})",
                self.roster, self.parameters
            ));
        }
        Ok(())
    }

    /// Returns the digest of `roster`, `parameters`, and the optional fields up to the last that is present.
    pub fn compute_rules_digest(&self) -> Digest {
        let control = (self.controls_switches, &self.controller_blocks[..]);
        let bytes = match (&self.guest_dispatchers[..], control) {
            ([], (false, [])) => borsh::to_vec(&(self.roster, self.parameters)),
            (guests, (false, [])) => borsh::to_vec(&(self.roster, self.parameters, guests)),
            (guests, _) => borsh::to_vec(&(self.roster, self.parameters, guests, control)),
        };
        let bytes = bytes.expect("writing to a Vec cannot fail");
        HashDomain::new("vumara cluster rules").hash_bytes(&bytes)
    }

    /// Fails if an implementation runs on enough replicas to certify its own defect.
    pub fn check_diversity(&self) -> Result<(), ConfigError> {
        let names = self.replicas.iter().map(|entry| &entry.implementation);
        for name in names.clone() {
            let replica_count = names.clone().filter(|other| *other == name).count();
            if replica_count > MAX_FAULTY_COUNT {
                let message = format!(
                    "implementation={name:?} runs on replica_count={replica_count}, but at most {MAX_FAULTY_COUNT} are allowed: \
                     3 matching answers win the vote, so one defect in it could be certified"
                );
                return Err(ConfigError::new(&self.path, message));
            }
        }
        Ok(())
    }

    /// Returns the entry of `replica`.
    pub fn get_replica(&self, replica: ReplicaId) -> &ReplicaEntry {
        &self.replicas[replica.index()]
    }

    /// Returns the public keys by replica index.
    pub fn get_public_keys(&self) -> [PublicKey; REPLICA_COUNT] {
        std::array::from_fn(|index| self.replicas[index].public_key)
    }

    /// Returns the device listeners by replica index.
    pub fn get_device_addresses(&self) -> [SocketAddr; REPLICA_COUNT] {
        std::array::from_fn(|index| self.replicas[index].addresses.device)
    }

    /// Returns what verifies this cluster's signatures. Panics unless [`Self::validate`] passes.
    pub fn to_cluster(&self) -> Arc<Cluster> {
        if self.history.is_some() {
            return KeySchedule::create_audit_cluster(self.to_chain());
        }
        let mut verifier =
            Ed25519Verifier::new(&self.get_public_keys()).expect("the public keys were validated");
        if let Some(inheritance) = &self.inheritance {
            verifier.retire_keys(&inheritance.retired_keys);
        }
        Arc::new(Cluster {
            id: self.cluster_id,
            epoch: self.epoch,
            configuration_number: 0,
            roster: self.roster,
            genesis: self.genesis,
            inheritance: self.inheritance.clone(),
            recovery_keys: self.recovery_keys,
            verifier: Arc::new(verifier),
        })
    }

    /// Reads the layout file beside the cluster file, applies the changes, and checks it against `layout_digest`.
    pub fn load_layout(&self) -> Result<Arc<Layout>, ConfigError> {
        if self.history.is_some() {
            return self.change_layout(self.initial().load_layout()?);
        }
        let path = self.path.with_file_name(ClusterDirectory::LAYOUT_FILE);
        let layout = Layout::load_known(&path, self.layout_digest.0)
            .map_err(|error| ConfigError::new(&self.path, error))?;
        let digest = Digest(layout.digest());
        if digest != self.layout_digest {
            let message = format!(
                "layout_digest={} differs from digest={digest} of {}",
                self.layout_digest,
                path.display()
            );
            return Err(ConfigError::new(&self.path, message));
        }
        if layout.block_count() != self.roster.sensor_count {
            let message = format!(
                "roster.sensor_count={} must equal block_count={}",
                self.roster.sensor_count,
                layout.block_count()
            );
            return Err(ConfigError::new(&self.path, message));
        }
        Ok(Arc::new(layout))
    }

    /// Returns the configuration of the movement-authority logic for the cluster's `layout`.
    pub fn to_authority_configuration(&self, layout: Arc<Layout>) -> Configuration {
        Configuration {
            layout,
            parameters: self.parameters,
            train_count: self.roster.train_count,
            dispatcher_count: self.roster.dispatcher_count,
            guest_dispatchers: self.guest_dispatchers.clone(),
            controls_switches: self.controls_switches,
            controllers: self.list_controllers(),
        }
    }

    /// Reads the genesis snapshot beside the cluster file, and checks it against `genesis`.
    pub fn load_genesis(&self) -> Result<SnapshotImage, ConfigError> {
        let path = self.path.with_file_name(ClusterDirectory::GENESIS_FILE);
        let bytes = fs::read(&path).map_err(|error| ConfigError::new(&path, error))?;
        let image = SnapshotImage::new(self.genesis.batch, bytes);
        if image.checkpoint != self.genesis {
            let message = format!(
                "genesis.root={} differs from root={} of {}",
                self.genesis.root,
                image.checkpoint.root,
                path.display()
            );
            return Err(ConfigError::new(&self.path, message));
        }
        Ok(image)
    }
}
