//! The statements of the recovery keys: their file, and the cluster file that a manifest leads to.

use std::fs;
use std::io::{self, Write};
use std::path::Path;

use vumara_protocol::{
    RECOVERY_QUORUM, RecoveryKeys, RecoveryState, RecoveryStatement, ReplicaId, SignedStatement,
    StatementContent,
};

use crate::{
    ClusterConfig, ClusterDirectory, ConfigError, StatementFile, Visibility, replace_file,
};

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

/// The statements that lead to a cluster file, and the verified ones that follow it.
#[derive(Clone, Debug)]
pub struct StatementLog {
    initial: RecoveryState,
    state: RecoveryState,
    statements: Vec<SignedStatement>,
}

/// Sorts in the order of acceptance. Statements with equal keys exclude each other.
fn get_sort_key(signed: &SignedStatement) -> (u32, u64) {
    let statement = &signed.statement;
    let manifest_epoch = statement.get_manifest().map(|_| statement.epoch.into());
    (statement.key_set, manifest_epoch.unwrap_or(u64::MAX))
}

impl StatementLog {
    /// Creates an empty log for the cluster file that has `state`.
    pub fn new(state: RecoveryState) -> Self {
        Self {
            initial: state,
            state,
            statements: Vec::new(),
        }
    }

    /// Returns the log of `config` with the file beside it and the statements that consoles have stored, or
    /// `None` if it has no recovery keys.
    pub fn load(config: &ClusterConfig) -> Result<Option<Self>, ConfigError> {
        let Some(mut log) = config.to_recovery_state().map(Self::new) else {
            return Ok(None);
        };
        let path = (config.path).with_file_name(ClusterDirectory::STATEMENTS_FILE);
        let adopted = StatementFile::list_files(&config.get_link_directory(), config.cluster_id);
        let adopted = (adopted.into_iter().flatten()).filter_map(|it| it.read_statement().ok());
        log.add_stored(read_statements(&path)?.into_iter().chain(adopted).collect());
        Ok(Some(log))
    }

    /// Returns the keys of the cluster file.
    pub fn get_initial_keys(&self) -> RecoveryKeys {
        self.initial.keys
    }

    /// The state after all statements.
    pub fn state(&self) -> RecoveryState {
        self.state
    }

    /// In the order in which a reader accepts them.
    pub fn statements(&self) -> &[SignedStatement] {
        &self.statements
    }

    /// Adds those of `candidates`, in any order, that advance the state. Returns whether any did.
    pub fn add_verified(&mut self, mut candidates: Vec<SignedStatement>) -> bool {
        let count = self.statements.len();
        candidates.sort_by_key(get_sort_key);
        for signed in candidates {
            if let Ok(next) = self.state.verify_statement(&signed) {
                self.state = next;
                self.statements.push(signed);
            }
        }
        self.statements.len() > count
    }

    /// Like [`Self::add_verified`], for a trusted file. It also keeps the statements that precede
    /// the cluster file, which only a reader with an older one can verify.
    pub fn add_stored(&mut self, candidates: Vec<SignedStatement>) {
        let initial = self.initial;
        let is_earlier = |signed: &SignedStatement| {
            let (statement, keys) = (&signed.statement, &initial.keys);
            let signer_count = match statement.key_set < keys.key_set {
                true => signed.signatures.len(),
                false => signed.count_signers(keys),
            };
            statement.cluster_id == initial.cluster_id
                && get_sort_key(signed) <= (keys.key_set, initial.epoch.into())
                && signer_count >= RECOVERY_QUORUM
        };
        let (earlier, later): (Vec<_>, _) = candidates.into_iter().partition(is_earlier);
        self.add_verified(later);
        self.statements.extend(earlier);
        self.statements.sort_by_key(get_sort_key);
        self.statements.dedup_by_key(|signed| get_sort_key(signed));
    }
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
