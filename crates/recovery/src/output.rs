//! Writes the output directory of a recovery, and the key files that no machine has supplied.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use vumara_authority::Layout;
use vumara_config::{
    ClusterConfig, ClusterDirectory, ProvisioningFile, RecoveryRecord, StatementLog, Visibility,
    write_statements, write_toml,
};
use vumara_protocol::{MacKey, MasterSecret, ReplicaId, SnapshotImage};
use vumara_server::{ReplicaConfig, create_cluster_directory, write_public_files};

use crate::SharedSettings;
use crate::machine::get_new_key_name;

/// A new epoch that is ready to be written.
pub(super) struct EpochOutput<'a> {
    /// With its inherited changes.
    pub cluster: &'a ClusterConfig,
    /// That of the cluster file.
    pub layout: &'a Layout,
    pub genesis: &'a SnapshotImage,
    /// The private keys of the replicas that get a new master secret.
    pub signing_seeds: &'a BTreeMap<ReplicaId, [u8; 32]>,
    /// The statements before the manifest.
    pub log: Option<&'a StatementLog>,
    /// For the machines that have no `replica.toml`.
    pub settings: &'a SharedSettings,
    /// What the provisioning file must show to later recoveries.
    pub record: RecoveryRecord,
}

/// Fails if an earlier run has written to `output_directory`, and says how to continue it.
pub(super) fn check_output_directory(output_directory: &Path) -> Result<()> {
    let path = output_directory.display();
    ensure!(
        !output_directory
            .join(ClusterDirectory::CLUSTER_FILE)
            .exists(),
        "{path} is not empty. If an interrupted command has written that epoch, `vumara recover sign \
         --recovery-key FILE {path}` completes it. To get its printed steps too, build another with a new \
         --output and a higher --epoch"
    );
    let mut entries = fs::read_dir(output_directory)
        .into_iter()
        .flatten()
        .flatten();
    ensure!(
        !entries.any(|entry| entry.file_name().to_string_lossy().starts_with(".init-")),
        "{path} is from an interrupted command, and nothing in it is signed: delete it, and repeat this one"
    );
    Ok(())
}

impl EpochOutput<'_> {
    /// Creates `output_directory`, with a manifest that has no signature yet.
    pub fn write_files(
        &self,
        mut provisioning: Option<ProvisioningFile>,
        output_directory: &Path,
    ) -> Result<ClusterConfig> {
        create_cluster_directory(output_directory, |staging| {
            write_public_files(staging, self.cluster, self.layout, self.genesis)?;
            if let Some((log, manifest)) = self.log.zip(self.cluster.create_manifest()) {
                let statements = [log.statements(), &[manifest.into()]].concat();
                write_statements(
                    &staging.0.join(ClusterDirectory::STATEMENTS_FILE),
                    &statements,
                )?;
            }
            for replica in ReplicaId::all() {
                ReplicaConfig::edit_file(staging, replica, |it| self.settings.apply_to_config(it))?;
            }
            let has_new_record = provisioning.as_mut().is_some_and(|it| {
                let previous = it.keys.recovery.clone();
                it.keys.recovery.merge_record(&self.record);
                it.keys.recovery != previous
            });
            if self.signing_seeds.is_empty() && !has_new_record {
                return Ok(());
            }
            let provisioning = provisioning.as_mut().with_context(|| {
                format!(
                    "replicas {:?} have supplied no usable key file: pass --provisioning to create \
                     theirs, or add their output of `vumara recover collect`",
                    Vec::from_iter(self.signing_seeds.keys().map(|it| it.index()))
                )
            })?;
            let keys = &mut provisioning.keys;
            keys.ensure_wrapping_secret(self.cluster, MasterSecret(MacKey(rand::random())));
            let key_files = keys.renew_replicas(self.cluster, self.signing_seeds);
            // No key file may exist whose secret later issues would omit.
            provisioning.save_keys()?;
            for (replica, keys) in self.signing_seeds.keys().zip(key_files) {
                let name = get_new_key_name(keys.to_signing_key().public_key());
                let path = staging.get_replica_directory(*replica).join(name);
                write_toml(&path, Visibility::Secret, &keys)?;
            }
            Ok(())
        })
    }
}
