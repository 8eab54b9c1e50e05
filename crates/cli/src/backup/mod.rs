//! `vumara backup` and `vumara restore`

mod audit_log;
mod configuration;
mod observer_key;
mod restore;
mod save;
mod store;
mod update;

pub use restore::{RestoreArguments, run_restore};
pub use save::{BackupArguments, run_backup};

use vumara_config::ClusterDirectory;

const REPLICA_FILE: &str = "replica.toml";
const REPLICA_KEY_FILE: &str = "replica.key";
const PROVISIONING_FILE: &str = "provisioning.key";
const OBSERVER_KEY_FILE: &str = "observer.key";
const RECORDS_FILE: &str = "key-records.toml";
const AUDIT_DIRECTORY: &str = "audit";
/// Beside `replica.toml`, or in the audit log's directory.
const PROGRAM_DIRECTORY: &str = "programs";

/// The files without a secret that lie beside the cluster file.
const PUBLIC_FILES: [&str; 5] = [
    ClusterDirectory::LAYOUT_FILE,
    ClusterDirectory::GENESIS_FILE,
    ClusterDirectory::CHANGES_FILE,
    ClusterDirectory::STATEMENTS_FILE,
    RECORDS_FILE,
];

/// Lists the files that are needed to read an epoch's part of an audit log.
fn list_epoch_file_names() -> impl Iterator<Item = &'static str> {
    use ClusterDirectory as Files;
    [
        Files::CLUSTER_FILE,
        Files::LAYOUT_FILE,
        Files::GENESIS_FILE,
        Files::CHANGES_FILE,
    ]
    .into_iter()
}

/// Returns where the file `name` is kept once the files of `epoch` have replaced it.
fn format_earlier_name(epoch: u32, name: &str) -> String {
    format!("{}{epoch}/{name}", ClusterDirectory::EPOCH_BACKUP_PREFIX)
}
