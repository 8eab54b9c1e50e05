//! Saves the public files, settings and keys. Each is first loaded as its program would load it,
//! and none may know less than the copy that it replaces.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ConfigError, ProvisioningKeys, ReplicaKeys, read_statements,
    write_statements,
};
use vumara_server::ReplicaConfig;

use super::update::Update;
use super::{
    OBSERVER_KEY_FILE, PROVISIONING_FILE, RECORDS_FILE, REPLICA_FILE, REPLICA_KEY_FILE,
    format_earlier_name, list_epoch_file_names,
};

impl Update<'_> {
    pub fn add_expected_file(&mut self, name: &str, source: &Path) -> Result<()> {
        ensure!(
            source.exists() || !self.files.contains_key(name),
            "{} is missing, and the update would delete its backup: give another --output",
            source.display()
        );
        self.add_file(name, source)
    }

    fn add_written_file(
        &mut self,
        name: &str,
        write_file: impl FnOnce(&Path) -> Result<(), ConfigError>,
    ) -> Result<()> {
        let path = self.store.get_scratch_path();
        write_file(&path)?;
        self.add_file(name, &path)
    }

    /// Also adds the saved changes to `cluster`. A replica keeps its changes and statements in its
    /// data directory, which may have been emptied since.
    pub fn add_public_files(
        &mut self,
        cluster: &mut ClusterConfig,
        replica: Option<&ReplicaConfig>,
        is_same_epoch: bool,
    ) -> Result<()> {
        use ClusterDirectory as Files;
        cluster.load_known_layout()?;
        let get_path = |name| cluster.path.with_file_name(name);
        if replica.is_some() || get_path(Files::GENESIS_FILE).exists() {
            cluster.load_genesis()?;
        }
        self.add_file(Files::CLUSTER_FILE, &cluster.path)?;
        for name in [Files::LAYOUT_FILE, Files::GENESIS_FILE] {
            self.add_expected_file(name, &get_path(name))?;
        }

        let mut paths = match replica {
            Some(config) => config.list_statement_files().to_vec(),
            None => vec![get_path(Files::STATEMENTS_FILE)],
        };
        paths.extend(self.find_intact_file(Files::STATEMENTS_FILE));
        let mut statements = Vec::new();
        for path in &paths {
            let mut others = read_statements(path)?;
            others.retain(|signed| !statements.contains(signed));
            statements.append(&mut others);
        }
        self.files.remove(Files::STATEMENTS_FILE);
        if !statements.is_empty() {
            self.add_written_file(Files::STATEMENTS_FILE, |it| {
                write_statements(it, &statements)
            })?;
        }

        // A recovery may have discarded changes.
        if let Some(path) = self
            .find_intact_file(Files::CHANGES_FILE)
            .filter(|_| is_same_epoch)
        {
            cluster.read_changes(&path)?;
        }
        self.files.remove(Files::CHANGES_FILE);
        if cluster.number() > 0 {
            self.add_written_file(Files::CHANGES_FILE, |path| cluster.write_changes(path))?;
        }
        Ok(())
    }

    /// Keeps the saved public files, which those of `epoch` are about to replace, under the name that
    /// `vumara recover install` gives them. Earlier segments of an audit log need them.
    pub fn set_public_files_aside(&mut self, epoch: u32) {
        for name in list_epoch_file_names() {
            if let Some(entry) = self.files.get(name).copied() {
                let earlier_name = format_earlier_name(epoch, name);
                self.files.entry(earlier_name).or_insert(entry);
            }
        }
    }

    /// Adds the public files of the epochs that `vumara recover install` has replaced.
    pub fn add_earlier_epochs(&mut self, cluster: &ClusterConfig) -> Result<()> {
        for entry in fs::read_dir(cluster.path.with_file_name("."))? {
            let directory = entry?.path();
            let name = directory.file_name().unwrap_or_default().to_string_lossy();
            let suffix = name.strip_prefix(ClusterDirectory::EPOCH_BACKUP_PREFIX);
            let Some(epoch) = suffix.and_then(|it| it.parse().ok()) else {
                continue;
            };
            // A damaged copy must not replace a saved one.
            let is_intact = ClusterConfig::load_installed(&directory).is_ok_and(|it| {
                it.cluster_id == cluster.cluster_id
                    && it.load_known_layout().is_ok()
                    && it.load_genesis().is_ok()
            });
            for name in list_epoch_file_names().filter(|_| is_intact) {
                self.add_file(&format_earlier_name(epoch, name), &directory.join(name))?;
            }
        }
        let is_earlier = |name: &&String| name.starts_with(ClusterDirectory::EPOCH_BACKUP_PREFIX);
        let names = Vec::from_iter(self.files.keys().filter(is_earlier).cloned());
        (names.iter()).try_for_each(|name| self.check_saved_file(name))
    }

    pub fn add_replica_files(
        &mut self,
        cluster: &ClusterConfig,
        config: &ReplicaConfig,
        config_file: &Path,
    ) -> Result<()> {
        let keys = ReplicaKeys::load(&config.key_file)?;
        let (path, replica) = (config.key_file.display(), config.replica_index);
        let public_key = keys.to_signing_key().public_key();
        ensure!(
            public_key == cluster.get_replica(replica).public_key,
            "{path} is not the key of replica={replica} in configuration_number={}. After a key \
             replacement, start the replica with its new key first",
            cluster.number()
        );
        if let Some(saved) = self.find_intact_file(REPLICA_KEY_FILE) {
            let saved = ReplicaKeys::load(&saved)?;
            ensure!(
                saved.to_signing_key().public_key() != public_key
                    || saved.master_secret.0.0 == keys.master_secret.0.0,
                "{path} or its backup is damaged: its master_secret differs from the saved one. If devices \
                 reach the replica with this file, give another --output"
            );
        }
        self.add_file(REPLICA_KEY_FILE, &config.key_file)?;
        self.add_file(REPLICA_FILE, config_file)
    }

    /// Adds the keys of an observer and those for provisioning, as far as `directory` has them.
    pub fn add_key_files(&mut self, cluster: &ClusterConfig, directory: &Path) -> Result<()> {
        self.add_observer_key(cluster, &directory.join(OBSERVER_KEY_FILE))?;

        let keys_file = directory.join(PROVISIONING_FILE);
        let records_file = cluster.path.with_file_name(RECORDS_FILE);
        if keys_file.exists() {
            self.check_provisioning_files(cluster, &keys_file, &records_file)?;
            self.add_expected_file(RECORDS_FILE, &records_file)?;
        }
        self.add_expected_file(PROVISIONING_FILE, &keys_file)
    }

    fn check_provisioning_files(
        &self,
        cluster: &ClusterConfig,
        keys_file: &Path,
        records_file: &Path,
    ) -> Result<()> {
        let mut keys = ProvisioningKeys::load(keys_file, cluster.cluster_id)?;
        keys.merge_records(records_file)?;
        let (mut merged, path) = (keys.clone(), keys_file.display());
        if let Some(saved) = self.find_intact_file(RECORDS_FILE) {
            merged.merge_records(&saved)?;
        }
        if let Some(saved) = self.find_intact_file(PROVISIONING_FILE) {
            merged.master_secrets =
                ProvisioningKeys::load(&saved, cluster.cluster_id)?.master_secrets;
        }
        ensure!(
            toml::to_string(&merged)? == toml::to_string(&keys)?,
            "{path} and {RECORDS_FILE} lack secrets or records that the backup has: restore them"
        );
        Ok(())
    }
}
