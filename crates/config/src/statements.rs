//! The statements of the recovery keys: their file, and the cluster file that a manifest leads to.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use vumara_protocol::{
    RecoveryState, RecoveryStatement, ReplicaId, SignedStatement, StatementContent,
};

use crate::{ClusterConfig, ConfigError, Visibility, replace_file};

/// The magic and the format version. A Borsh list follows, with one byte string per statement.
const PREAMBLE: &[u8] = b"VUMARARC\x01\0\0\0";

/// Reads a file of statements without verifying them. A missing file has none.
pub fn read_statements(path: &Path) -> Result<Vec<SignedStatement>, ConfigError> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result.map_err(|error| ConfigError::new(path, error))?,
    };
    (bytes.strip_prefix(PREAMBLE))
        .and_then(|body| borsh::from_slice::<Vec<Vec<u8>>>(body).ok())
        .and_then(|list| (list.iter().map(|it| SignedStatement::decode(it).ok())).collect())
        .ok_or_else(|| ConfigError::new(path, "expected recovery statements in format version 1"))
}

/// Creates or atomically replaces the file of statements at `path`, and syncs it.
pub fn write_statements(path: &Path, statements: &[SignedStatement]) -> Result<(), ConfigError> {
    replace_file(path, Visibility::Public, |writer| {
        writer.write_all(PREAMBLE)?;
        let encodings = Vec::from_iter(statements.iter().map(SignedStatement::encode));
        borsh::to_writer(writer, &encodings)
    })
}

impl ClusterConfig {
    /// Returns what verifies the next statement, or `None` if the cluster has no recovery keys.
    pub fn to_recovery_state(&self) -> Option<RecoveryState> {
        self.initial().to_cluster().to_recovery_state()
    }

    /// Returns the unsigned manifest of this cluster file, or `None` if it has no recovery keys.
    pub fn create_manifest(&self) -> Option<RecoveryStatement> {
        let text = toml::to_string_pretty(self.initial()).expect("a cluster file is valid TOML");
        Some(RecoveryStatement {
            cluster_id: self.cluster_id,
            key_set: self.recovery_keys?.key_set,
            epoch: self.epoch,
            content: StatementContent::Manifest(text),
        })
    }

    /// Parses and validates the cluster file in `manifest`, without verifying a signature. `path`
    /// becomes its [`Self::path`].
    pub fn parse_manifest(manifest: &RecoveryStatement, path: &Path) -> Result<Self, ConfigError> {
        let epoch = manifest.epoch;
        let create_error =
            |cause: &str| ConfigError::new(path, format!("the manifest of epoch={epoch}: {cause}"));
        let text =
            (manifest.get_manifest()).ok_or_else(|| create_error("it has no cluster file"))?;
        let config = Self {
            path: path.to_owned(),
            ..toml::from_str(text).map_err(|error| create_error(error.message()))?
        };
        (config.validate()).map_err(|error| create_error(&error.message))?;
        let key_set = config.recovery_keys.map(|keys| keys.key_set);
        if (config.cluster_id, config.epoch, key_set)
            != (manifest.cluster_id, epoch, Some(manifest.key_set))
        {
            return Err(create_error(
                "its cluster file has another cluster_id, epoch or key_set",
            ));
        }
        Ok(config)
    }

    /// Returns the configuration, without changes, that the verified `manifest` begins. Call it on the
    /// reader's own cluster file, which keeps its `path`, and the addresses of replicas that never moved.
    pub fn adopt_manifest(&self, manifest: &RecoveryStatement) -> Result<Self, ConfigError> {
        let mut next = Self::parse_manifest(manifest, &self.path)?;
        for replica in ReplicaId::all().filter(|it| !next.moved_replicas.contains(it)) {
            next.replicas[replica.index()].addresses =
                self.initial().get_replica(replica).addresses;
        }
        Ok(next)
    }
}
