//! A private recovery key, which records what it has signed.

use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vumara_protocol::{
    ClusterId, Digest, PublicKey, RecoveryStatement, SignedStatement, SigningKey,
};

use crate::file::{lock_file, replace_toml};
use crate::keys::check_cluster_id;
use crate::{ConfigError, FormatVersion, Visibility, read_toml, write_toml};

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SigningRecord {
    key_set: u32,
    epoch: u32,
    digest: Digest,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    #[serde(with = "hex")]
    signing_seed: [u8; 32],
    signed_manifest: Option<SigningRecord>,
    signed_replacement: Option<SigningRecord>,
}

/// A `recovery-N.key`. Any two quorums share a key, so its records leave an epoch one manifest, and
/// a key set one successor.
pub struct RecoveryKey {
    path: PathBuf,
    content: Content,
}

impl RecoveryKey {
    /// Creates the file at `path`, and returns its public key. `signing_seed` must be random.
    pub fn create_file(
        path: &Path,
        cluster_id: ClusterId,
        signing_seed: [u8; 32],
    ) -> Result<PublicKey, ConfigError> {
        let content = Content {
            format_version: FormatVersion,
            cluster_id,
            signing_seed,
            signed_manifest: None,
            signed_replacement: None,
        };
        write_toml(path, Visibility::Secret, &content)?;
        Ok(SigningKey::from_seed(signing_seed).public_key())
    }

    /// Reads a recovery key of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let content: Content = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, content.cluster_id, cluster_id)?;
        let path = path.to_owned();
        Ok(Self { path, content })
    }

    /// The file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The key that a key set lists.
    pub fn public_key(&self) -> PublicKey {
        SigningKey::from_seed(self.content.signing_seed).public_key()
    }

    /// The epoch of the last manifest that the key has signed.
    pub fn signed_epoch(&self) -> Option<u32> {
        self.content.signed_manifest.map(|record| record.epoch)
    }

    /// Fails if `statement` conflicts with one that the key has signed.
    pub fn check_statement(&self, statement: &RecoveryStatement) -> Result<(), ConfigError> {
        let (digest, content) = (statement.compute_digest(), &self.content);
        let is_other = |record: &SigningRecord| record.digest != digest;
        let message = if let Some(record) = content.signed_replacement.filter(is_other) {
            format!(
                "this key has signed the replacement of key_set={}: use the new keys, or complete \
                 that replacement with `vumara recover sign`",
                record.key_set
            )
        } else if let Some(record) = content.signed_manifest.filter(is_other)
            && statement.get_manifest().is_some()
            && statement.epoch <= record.epoch
        {
            format!(
                "this key has signed another manifest, of epoch={}: recover again with --epoch {}",
                record.epoch,
                record.epoch.saturating_add(1)
            )
        } else if let Some(record) = content.signed_manifest
            && statement.epoch < record.epoch
        {
            // A device that accepted this replacement first would refuse that manifest for good.
            format!(
                "this key has signed the manifest of epoch={}, but the replacement is for epoch={}: run \
                 `vumara recover install --cluster FILE DIRECTORY`, and begin the replacement again. If that \
                 manifest was abandoned, use the other two keys",
                record.epoch, statement.epoch
            )
        } else {
            return Ok(());
        };
        Err(ConfigError::new(&self.path, message))
    }

    /// Records the statement in the key's file, and then adds the key's signature.
    pub fn sign_statement(&mut self, signed: &mut SignedStatement) -> Result<(), ConfigError> {
        let statement = &signed.statement;
        let _lock: File = lock_file(&self.path)?;
        *self = Self::load(&self.path, statement.cluster_id)?;
        self.check_statement(statement)?;
        *match statement.get_manifest() {
            Some(_) => &mut self.content.signed_manifest,
            None => &mut self.content.signed_replacement,
        } = Some(SigningRecord {
            key_set: statement.key_set,
            epoch: statement.epoch,
            digest: statement.compute_digest(),
        });
        replace_toml(&self.path, Visibility::Secret, &self.content).map_err(|error| {
            let message = format!("cannot record the signature: {}", error.message);
            ConfigError::new(&self.path, message)
        })?;
        signed.add_signature(&SigningKey::from_seed(self.content.signing_seed));
        Ok(())
    }
}
