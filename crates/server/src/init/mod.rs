//! Creates the files of a new cluster.

mod network;

use std::fs;
use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use vumara_authority::{DispatcherId, Layout, Parameters};
use vumara_config::{
    ClusterConfig, ClusterDirectory, FormatVersion, ObserverKeys, ProvisioningKeys, RecoveryKey,
    ReplicaAddresses, ReplicaEntry, ReplicaKeys, Visibility, create_file, write_device_keys,
    write_toml,
};
use vumara_execution::{Implementation, create_genesis};
use vumara_protocol::{
    Checkpoint, ClusterId, DeviceId, DeviceRoster, Digest, MacKey, MasterSecret, PublicKey,
    RECOVERY_KEY_COUNT, REPLICA_COUNT, RecoveryKeys, ReplicaId, SnapshotImage,
};
use vumara_storage::{DataDirectory, FileSystem, LogOptions, OsFileSystem};

pub use self::network::initialize_network;
use crate::ReplicaConfig;
use crate::persistence::get_storage_identity;

/// The choices that are fixed when a cluster is created.
#[derive(Clone)]
pub struct InitOptions {
    /// The track. Each block has one sensor.
    pub layout: Arc<Layout>,
    /// The number of train identifiers, including spare ones.
    pub train_count: u32,
    /// The number of dispatcher consoles, without guests.
    pub dispatcher_count: u32,
    /// Whether the cluster sets and proves switches. Each block with switches then has a controller.
    pub controls_switches: bool,
    /// The time limits and quotas of the movement-authority rules.
    pub parameters: Parameters,
    /// By replica index.
    pub addresses: [ReplicaAddresses; REPLICA_COUNT],
    /// By replica index.
    pub implementations: [String; REPLICA_COUNT],
    /// Without key files, device keys can still be derived from the provisioning file.
    pub writes_device_keys: bool,
}

impl InitOptions {
    /// Returns options with 8 dispatchers, default parameters and device key files.
    pub fn new(
        layout: Arc<Layout>,
        train_count: u32,
        addresses: [ReplicaAddresses; REPLICA_COUNT],
    ) -> Self {
        Self {
            layout,
            train_count,
            dispatcher_count: 8,
            controls_switches: false,
            parameters: Parameters::default(),
            addresses,
            implementations: assign_implementations(),
            writes_device_keys: true,
        }
    }
}

/// Assigns the 4 implementations 2+2+2+1. Consecutive replicas, which usually share a site, run
/// different ones.
pub fn assign_implementations() -> [String; REPLICA_COUNT] {
    let implementations = Implementation::list_all();
    std::array::from_fn(|index| {
        implementations[index % implementations.len()]
            .name()
            .to_owned()
    })
}

/// Creates the [`ClusterDirectory`] at `path`, which must be missing or empty. A failure leaves it so.
pub fn initialize_cluster(path: &Path, options: &InitOptions) -> Result<ClusterConfig> {
    let cluster_file = ClusterDirectory(path.to_owned()).get_cluster_file();
    create_cluster_directory(path, |staging| {
        write_cluster(
            staging,
            &cluster_file,
            options,
            ClusterId(rand::random()),
            0,
        )
        .map(drop)
    })
}

/// Lets `write_files` fill a staging directory, and moves the files to the missing or empty `path`.
pub fn create_cluster_directory(
    path: &Path,
    write_files: impl FnOnce(&ClusterDirectory) -> Result<()>,
) -> Result<ClusterConfig> {
    create_directory(path, ClusterDirectory::CLUSTER_FILE, |staging| {
        write_files(&ClusterDirectory(staging.to_owned()))
    })?;
    Ok(ClusterConfig::load_installed(path)?)
}

/// Like [`create_cluster_directory`]. The file `last_name` moves last, so its presence shows that the
/// directory is complete.
pub fn create_directory(
    path: &Path,
    last_name: &str,
    write_files: impl FnOnce(&Path) -> Result<()>,
) -> Result<()> {
    match fs::read_dir(path).map(|mut entries| entries.next().is_none()) {
        Ok(true) => {}
        Ok(false) => bail!(
            "{} is not empty: vumara never overwrites a cluster's keys or data",
            path.display()
        ),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => return Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
    OsFileSystem
        .create_directory(path)
        .with_context(|| format!("cannot create {}", path.display()))?;
    let staging = tempfile::Builder::new()
        .prefix(".init-")
        .tempdir_in(path)
        .with_context(|| format!("cannot write to {}", path.display()))?;
    write_files(staging.path())?;
    let mut names = OsFileSystem.list_directory(staging.path())?;
    names.sort_by_key(|name| name == last_name);
    for name in names {
        if name == last_name {
            // Renames become durable in no particular order.
            OsFileSystem.sync_directory(path)?;
        }
        fs::rename(staging.path().join(&name), path.join(&name))
            .with_context(|| format!("cannot move {name} to {}", path.display()))?;
    }
    Ok(OsFileSystem.sync_directory(path)?)
}

fn write_cluster(
    directory: &ClusterDirectory,
    final_cluster_file: &Path,
    options: &InitOptions,
    cluster_id: ClusterId,
    guest_count: u32,
) -> Result<ProvisioningKeys> {
    for name in &options.implementations {
        Implementation::find(name)?;
    }
    ensure!(options.train_count >= 1, "train_count=0 must be at least 1");
    ensure!(
        options.dispatcher_count >= 2,
        "dispatcher_count={} must be at least 2",
        options.dispatcher_count
    );
    // The thread generator is a ChaCha stream seeded by the operating system.
    let replica_keys: [ReplicaKeys; REPLICA_COUNT] = std::array::from_fn(|_| ReplicaKeys {
        format_version: FormatVersion,
        signing_seed: rand::random(),
        master_secret: MasterSecret(MacKey(rand::random())),
        key_table: Default::default(),
    });
    let create_entry = |index: ReplicaId| ReplicaEntry {
        index,
        public_key: replica_keys[index.index()].to_signing_key().public_key(),
        implementation: options.implementations[index.index()].clone(),
        addresses: options.addresses[index.index()],
    };
    let layout = &options.layout;
    let is_controlled =
        |it: &_| options.controls_switches && !layout.block_switches(*it).is_empty();
    let controller_blocks = Vec::from_iter(layout.blocks().filter(is_controlled));
    let first_controller = options.dispatcher_count.saturating_add(guest_count);
    let dispatcher_count = first_controller.saturating_add(controller_blocks.len() as u32);
    let mut cluster = ClusterConfig {
        history: None,
        path: final_cluster_file.to_owned(),
        format_version: FormatVersion,
        cluster_id,
        epoch: 0,
        inheritance: None,
        moved_replicas: Vec::new(),
        recovery_keys: None,
        layout_digest: Digest(options.layout.digest()),
        rules_digest: Digest::default(),
        guest_dispatchers: Vec::from_iter(
            (options.dispatcher_count..first_controller).map(DispatcherId),
        ),
        controls_switches: options.controls_switches,
        controller_blocks,
        roster: DeviceRoster {
            sensor_count: options.layout.block_count(),
            train_count: options.train_count,
            dispatcher_count,
            ..DeviceRoster::EMPTY
        },
        parameters: options.parameters,
        genesis: Checkpoint {
            batch: Default::default(),
            byte_count: 0,
            root: Digest::default(),
        },
        replicas: ReplicaId::all().map(create_entry).collect(),
    };
    cluster.rules_digest = cluster.compute_rules_digest();
    // Validation bounds the roster, so it precedes the allocation of the genesis state.
    cluster.validate()?;
    cluster.check_diversity()?;
    let configuration = cluster.to_authority_configuration(Arc::clone(layout));
    vumara_change::check_controllers(&configuration)
        .map_err(|it| anyhow!(it.describe_in(layout)))?;
    let genesis = create_genesis(&configuration);
    cluster.genesis = genesis.checkpoint;

    cluster.recovery_keys = Some(create_recovery_keys(directory, cluster_id, 0)?);
    write_public_files(directory, &cluster, &options.layout, &genesis)?;
    for (replica, keys) in ReplicaId::all().zip(&replica_keys) {
        write_replica(directory, &cluster, replica, keys)
            .with_context(|| format!("cannot create the directory of replica={replica}"))?;
    }
    let provisioning = ProvisioningKeys::new(
        cluster.cluster_id,
        replica_keys.map(|keys| keys.master_secret),
        MasterSecret(MacKey(rand::random())),
    );
    write_toml(
        &directory.get_provisioning_file(),
        Visibility::Secret,
        &provisioning,
    )?;
    write_toml(
        &directory.get_observer_key_file(),
        Visibility::Secret,
        &ObserverKeys::derive(&provisioning, 0),
    )?;
    if options.writes_device_keys {
        write_device_files(directory, &cluster, options.dispatcher_count, &provisioning)?;
    }
    Ok(provisioning)
}

/// Creates the 3 private keys of `key_set` in `directory`, and returns the public ones.
pub fn create_recovery_keys(
    directory: &ClusterDirectory,
    cluster_id: ClusterId,
    key_set: u32,
) -> Result<RecoveryKeys> {
    let mut public_keys = [PublicKey([0; 32]); RECOVERY_KEY_COUNT];
    for (index, public_key) in public_keys.iter_mut().enumerate() {
        let path = directory.get_recovery_key_file(index);
        *public_key = RecoveryKey::create_file(&path, cluster_id, rand::random())?;
    }
    Ok(RecoveryKeys {
        key_set,
        public_keys,
    })
}

/// Writes an epoch's public files to `directory`, and to a new directory for each replica, beside
/// its default configuration.
pub fn write_public_files(
    directory: &ClusterDirectory,
    cluster: &ClusterConfig,
    layout: &Layout,
    genesis: &SnapshotImage,
) -> Result<()> {
    let layout_bytes = layout.to_bytes();
    let write_files = |path: &Path| {
        // A hard link would let a later `cp` onto one copy overwrite all of them.
        for (name, bytes) in [
            (ClusterDirectory::LAYOUT_FILE, &layout_bytes),
            (ClusterDirectory::GENESIS_FILE, &genesis.bytes),
        ] {
            create_file(&path.join(name), Visibility::Public, |it| {
                it.write_all(bytes)
            })?;
        }
        if cluster.number() > 0 {
            cluster.write_changes(&path.join(ClusterDirectory::CHANGES_FILE))?;
        }
        let cluster_file = path.join(ClusterDirectory::CLUSTER_FILE);
        write_toml(&cluster_file, Visibility::Public, cluster.initial())
    };
    write_files(&directory.0)?;
    for replica in ReplicaId::all() {
        let path = directory.get_replica_directory(replica);
        fs::create_dir(&path).with_context(|| format!("cannot create {}", path.display()))?;
        write_files(&path)?;
        let config_path = directory.get_replica_file(replica);
        write_toml(
            &config_path,
            Visibility::Public,
            &ReplicaConfig::new(replica),
        )?;
    }
    Ok(())
}

/// Adds the key file and a new data directory to the directory of `replica`.
fn write_replica(
    directory: &ClusterDirectory,
    cluster: &ClusterConfig,
    replica: ReplicaId,
    keys: &ReplicaKeys,
) -> Result<()> {
    let config = ReplicaConfig::new(replica).resolve_paths(&directory.get_replica_file(replica));
    DataDirectory::initialize(
        Arc::new(OsFileSystem),
        &config.data_directory,
        get_storage_identity(cluster, replica),
        LogOptions::default(),
    )?;
    cluster.pin_public_keys(&config.data_directory)?;
    Ok(write_toml(&config.key_file, Visibility::Secret, keys)?)
}

/// Writes no keys of guests, who follow the first `own_dispatcher_count` dispatchers.
fn write_device_files(
    directory: &ClusterDirectory,
    cluster: &ClusterConfig,
    own_dispatcher_count: u32,
    provisioning: &ProvisioningKeys,
) -> Result<()> {
    let roster = &cluster.roster;
    fs::create_dir(directory.get_device_directory())?;
    let write_file = |path: &Path, devices: Range<u32>| {
        let keys = devices.map(|device| provisioning.derive_keys(DeviceId(device), 0));
        create_file(path, Visibility::Secret, |writer| {
            write_device_keys(writer, provisioning.cluster_id, keys)
        })
    };
    let first_dispatcher = roster.sensor_count + roster.train_count;
    write_file(&directory.get_sensor_key_file(), 0..roster.sensor_count)?;
    write_file(
        &directory.get_train_key_file(),
        roster.sensor_count..first_dispatcher,
    )?;
    if !cluster.controller_blocks.is_empty() {
        write_file(
            &directory.get_controller_key_file(),
            first_dispatcher + cluster.get_first_controller()..roster.device_count(),
        )?;
    }
    for (index, device) in (0..own_dispatcher_count).zip(first_dispatcher..) {
        write_file(
            &directory.get_dispatcher_key_file(index),
            device..device + 1,
        )?;
    }
    Ok(OsFileSystem.sync_directory(&directory.get_device_directory())?)
}
