//! The public cluster file and the key files. `docs/configuration.md` describes their fields.

mod adoption;
mod changes;
mod cluster;
mod controllers;
mod directory;
mod file;
mod issued_generations;
mod key_table;
mod keys;
mod network;
mod observer;
mod order_tag;
mod pinned_keys;
mod prepare;
mod provisioning;
mod provisioning_file;
mod recovery_key;
mod statements;

pub use adoption::StatementFile;
pub use changes::{list_differences, read_published_changes};
pub use cluster::{ChangeHistory, ClusterConfig, ReplicaEntry};
pub use directory::ClusterDirectory;
pub use file::{
    ConfigError, FORMAT_VERSION, FormatVersion, Visibility, create_file, create_missing_directory,
    probe_directory, read_text, read_toml, replace_file, replace_toml, sync_parent_directory,
    write_toml,
};
pub use issued_generations::IssuedGenerations;
pub use keys::{ReplicaKeys, read_device_keys, write_device_keys};
pub use network::{
    AreaEntry, NetworkConfig, NetworkDirectory, NetworkFile, NetworkListing, is_area_listing,
    read_partition, write_crossing_routes, write_partition,
};
pub use observer::{ObserverKeys, derive_observer_key};
pub use order_tag::{OrderIndex, OrderTag};
pub use prepare::{read_change_file, read_recorded_change_file, write_change_file};
pub use provisioning::{OBSERVER_DEVICE, ProvisioningKeys, RecoveryRecord};
pub use provisioning_file::ProvisioningFile;
pub use recovery_key::RecoveryKey;
pub use statements::{StatementLog, read_statements, write_statements};
pub use vumara_change::ReplicaAddresses;
