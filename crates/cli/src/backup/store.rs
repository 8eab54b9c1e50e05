//! A backup's directory: each file under its digest, and an index that is replaced atomically. So an
//! interrupted update leaves the previous backup, and an update copies only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirBuilder, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{FormatVersion, Visibility, read_toml, replace_file, sync_parent_directory};
use vumara_protocol::{ClusterId, Digest, ReplicaId};

const INDEX_FILE: &str = "backup.toml";
const OBJECT_DIRECTORY: &str = "objects";

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub digest: Digest,
    /// The permission bits.
    mode: u32,
    pub byte_count: u64,
    /// The source's status change time, which no program can set.
    changed_at_ns: i64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Index {
    pub format_version: FormatVersion,
    pub cluster_id: ClusterId,
    pub epoch: u32,
    pub replica: Option<ReplicaId>,
    /// By their path in a directory with the default layout.
    pub files: BTreeMap<String, Entry>,
}

pub struct Store(pub PathBuf);

pub fn create_private_directory(path: &Path) -> Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700).create(path))
        .and_then(|()| sync_parent_directory(&fs::canonicalize(path)?))
        .with_context(|| format!("cannot create {}", path.display()))
}

/// Returns the digest and the length of what it has copied.
fn copy_bytes(mut source: File, destination: &mut impl Write) -> io::Result<(Digest, u64)> {
    let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; 1 << 18]);
    loop {
        match source.read(&mut buffer)? {
            0 => return Ok((Digest(hasher.finalize().into()), hasher.count())),
            length => {
                hasher.update(&buffer[..length]);
                destination.write_all(&buffer[..length])?;
            }
        }
    }
}

pub fn compute_digest(path: &Path) -> io::Result<Digest> {
    Ok(copy_bytes(File::open(path)?, &mut io::sink())?.0)
}

impl Store {
    pub fn has_index(&self) -> bool {
        self.0.join(INDEX_FILE).exists()
    }

    pub fn read_index(&self) -> Result<Index> {
        let index: Index = read_toml(&self.0.join(INDEX_FILE), Visibility::Public)?;
        for name in index.files.keys() {
            ensure!(
                (Path::new(name).components()).all(|it| matches!(it, Component::Normal(_))),
                "{INDEX_FILE}: file={name:?} must be a relative path without `..`"
            );
        }
        Ok(index)
    }

    pub fn get_object_path(&self, digest: Digest) -> PathBuf {
        self.0.join(OBJECT_DIRECTORY).join(hex::encode(digest.0))
    }

    /// Creates the directory if necessary. It is locked until the result is dropped.
    pub fn lock_directory(&self) -> Result<File> {
        let objects = self.0.join(OBJECT_DIRECTORY);
        ensure!(
            objects.exists() || fs::read_dir(&self.0).map_or(0, Iterator::count) == 0,
            "{} must be missing, empty or an earlier backup",
            self.0.display()
        );
        create_private_directory(&self.0)?;
        create_private_directory(&objects)?;
        let lock = File::open(objects)?;
        (lock.try_lock()).with_context(|| format!("{} is being updated", self.0.display()))?;
        Ok(lock)
    }

    /// Returns a path for a file that the next commit deletes.
    pub fn get_scratch_path(&self) -> PathBuf {
        self.0.join(OBJECT_DIRECTORY).join("scratch")
    }

    /// Copies `source`. Returns `None` if it does not exist.
    pub fn add_file(&self, source: &Path) -> Result<Option<Entry>> {
        let file = match File::open(source) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| source.display().to_string())?,
        };
        let metadata = file.metadata()?;
        let (temporary_path, mut result) = (self.0.join(OBJECT_DIRECTORY).join("new"), None);
        replace_file(&temporary_path, Visibility::Secret, |writer| {
            copy_bytes(file, writer).map(|it| result = Some(it))
        })?;
        let (digest, byte_count) = result.context("nothing was copied")?;
        fs::rename(temporary_path, self.get_object_path(digest))?;
        Ok(Some(Entry {
            digest,
            mode: metadata.mode() & 0o777,
            byte_count,
            changed_at_ns: get_change_time_ns(&metadata),
        }))
    }

    /// Makes `index` the backup, and deletes the files that it does not list.
    pub fn commit_index(&self, index: &Index) -> Result<()> {
        File::open(self.0.join(OBJECT_DIRECTORY))?.sync_all()?;
        let text = toml::to_string(index)?;
        replace_file(&self.0.join(INDEX_FILE), Visibility::Public, |writer| {
            writer.write_all(text.as_bytes())
        })?;
        self.delete_unlisted_objects(index)
    }

    pub fn delete_unlisted_objects(&self, index: &Index) -> Result<()> {
        let listed = BTreeSet::from_iter(
            index
                .files
                .values()
                .map(|it| self.get_object_path(it.digest)),
        );
        for entry in fs::read_dir(self.0.join(OBJECT_DIRECTORY))? {
            let path = entry?.path();
            if !listed.contains(&path) {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    pub fn has_length(&self, entry: &Entry) -> bool {
        (self.get_object_path(entry.digest).metadata()).is_ok_and(|it| it.len() == entry.byte_count)
    }

    /// Returns the path of the content of `entry`, after checking its digest.
    pub fn verify_file(&self, name: &str, entry: &Entry) -> Result<PathBuf> {
        let path = self.get_object_path(entry.digest);
        ensure!(
            compute_digest(&path).is_ok_and(|digest| digest == entry.digest),
            "the backup of {name} is damaged: {} is missing or has another digest",
            path.display()
        );
        Ok(path)
    }
}

fn get_change_time_ns(metadata: &fs::Metadata) -> i64 {
    metadata.ctime() * 1_000_000_000 + metadata.ctime_nsec()
}

impl Entry {
    /// Whether `source` is unchanged since this copy of it.
    pub fn has_source(&self, source: &Path) -> bool {
        (source.metadata()).is_ok_and(|it| {
            (it.len(), get_change_time_ns(&it)) == (self.byte_count, self.changed_at_ns)
        })
    }

    pub fn get_mode(&self) -> u32 {
        self.mode & 0o777
    }
}

/// Atomically and durably makes `destination` a copy of `source`, with the permission bits `mode`.
pub fn install_file(source: &Path, destination: &Path, mode: u32) -> Result<()> {
    destination
        .parent()
        .map(create_private_directory)
        .transpose()?;
    let write_content = |writer: &mut BufWriter<File>| {
        (writer.get_ref()).set_permissions(fs::Permissions::from_mode(mode))?;
        io::copy(&mut File::open(source)?, writer).map(drop)
    };
    Ok(replace_file(
        destination,
        Visibility::Secret,
        write_content,
    )?)
}
