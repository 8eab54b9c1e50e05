//! A private recovery key, which records what it has signed.

use std::fs::File;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vumara_protocol::{
    ClusterId, Digest, PublicKey, RecoveryStatement, Signature, SignedStatement, SigningKey,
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

/// What remains of a key that has signed its replacement, so that the signature can be given again.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RetiredKey {
    public_key: PublicKey,
    #[serde(with = "hex")]
    replacement_signature: [u8; 64],
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(transparent)]
struct SigningSeed(#[serde(with = "hex")] [u8; 32]);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    format_version: FormatVersion,
    cluster_id: ClusterId,
    /// Deleted when the key signs its replacement: a device that misses that still trusts the key.
    signing_seed: Option<SigningSeed>,
    signed_manifest: Option<SigningRecord>,
    signed_replacement: Option<SigningRecord>,
    /// Present instead of `signing_seed`.
    retired_key: Option<RetiredKey>,
}

/// A `recovery-N.key`. Any two quorums share a key, so its records leave an epoch one manifest, and
/// a key set one successor.
pub struct RecoveryKey {
    path: PathBuf,
    content: Content,
    public_key: PublicKey,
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
            signing_seed: Some(SigningSeed(signing_seed)),
            signed_manifest: None,
            signed_replacement: None,
            retired_key: None,
        };
        write_toml(path, Visibility::Secret, &content)?;
        Ok(SigningKey::from_seed(signing_seed).public_key())
    }

    /// Reads a recovery key of the cluster `cluster_id`.
    pub fn load(path: &Path, cluster_id: ClusterId) -> Result<Self, ConfigError> {
        let content: Content = read_toml(path, Visibility::Secret)?;
        check_cluster_id(path, content.cluster_id, cluster_id)?;
        let public_key = match (content.signing_seed, content.retired_key) {
            (Some(seed), None) => SigningKey::from_seed(seed.0).public_key(),
            (None, Some(retired)) if content.signed_replacement.is_some() => retired.public_key,
            _ => {
                let message =
                    "expected either signing_seed, or retired_key with signed_replacement";
                return Err(ConfigError::new(path, message));
            }
        };
        Ok(Self {
            path: path.to_owned(),
            content,
            public_key,
        })
    }

    /// The file.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The key that a key set lists.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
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

    /// Records the statement in the key's file, and then adds the key's signature. A replacement is the
    /// last statement that a key signs, so its signature takes the place of the private key in the file.
    pub fn sign_statement(&mut self, signed: &mut SignedStatement) -> Result<(), ConfigError> {
        let statement = &signed.statement;
        let _lock: File = lock_file(&self.path)?;
        *self = Self::load(&self.path, statement.cluster_id)?;
        self.check_statement(statement)?;
        let (content, public_key) = (&mut self.content, self.public_key);
        let signature = match (content.signing_seed, content.retired_key) {
            (Some(seed), _) => statement.compute_signature(&SigningKey::from_seed(seed.0)),
            // `check_statement` has admitted only the recorded replacement.
            (None, Some(retired)) => Signature(retired.replacement_signature),
            (None, None) => unreachable!("load() requires one of them"),
        };
        let record = Some(SigningRecord {
            key_set: statement.key_set,
            epoch: statement.epoch,
            digest: statement.compute_digest(),
        });
        if statement.get_manifest().is_some() {
            content.signed_manifest = record;
        } else {
            (content.signed_replacement, content.signing_seed) = (record, None);
            content.retired_key = Some(RetiredKey {
                public_key,
                replacement_signature: signature.0,
            });
        }
        replace_toml(&self.path, Visibility::Secret, &self.content).map_err(|error| {
            let message = format!("cannot record the signature: {}", error.message);
            ConfigError::new(&self.path, message)
        })?;
        signed.insert_signature(public_key, signature);
        Ok(())
    }
}
