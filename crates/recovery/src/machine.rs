//! What both steps on a replica's machine do: stop its process, and leave files that it can use.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use vumara_protocol::PublicKey;
use vumara_server::ReplicaConfig;
use vumara_storage::{Salvage, StorageError};

/// A replica gives its threads 20 s to end.
const STOP_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 25 });
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const NEW_KEY_PREFIX: &str = "signing-";
/// The user of `deploy/vumara-replica.service`.
const SERVICE_USER: &str = "vumara";

/// Locks the data `directory`, once its replica has seen its [`vumara_server::StopMarker`].
pub(super) fn lock_data_directory(directory: &Path) -> Result<Salvage> {
    let deadline = Instant::now() + STOP_TIMEOUT;
    loop {
        match Salvage::open(directory) {
            Err(StorageError::Locked { .. }) if Instant::now() < deadline => {
                thread::sleep(LOCK_RETRY_INTERVAL);
            }
            Err(error @ StorageError::Locked { .. }) => {
                return Err(error).context("stop the replica's process, and repeat this command");
            }
            result => return Ok(result?),
        }
    }
}

/// Returns the name of the key file that waits for a manifest with `public_key`.
pub(super) fn get_new_key_name(public_key: PublicKey) -> String {
    format!("{NEW_KEY_PREFIX}{}.key", hex::encode(&public_key.0[..8]))
}

/// Lists the files in `directory` that [`get_new_key_name`] has named.
pub(super) fn list_new_key_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let digits = (name.strip_prefix(NEW_KEY_PREFIX)).and_then(|it| it.strip_suffix(".key"));
        if digits.is_some_and(|it| hex::decode(it).is_ok_and(|bytes| bytes.len() == 8)) {
            paths.push(directory.join(name));
        }
    }
    Ok(paths)
}

/// The user and group that run a replica, if this process is root and they are not.
pub(super) struct ServiceOwner(Option<(u32, u32)>);

impl ServiceOwner {
    /// Takes the owner of the key file, the data directory or their parents, or else the user `vumara`
    /// unless root has run the replica.
    pub fn find(config: &ReplicaConfig) -> Self {
        if !rustix::process::geteuid().is_root() {
            return Self(None);
        }
        let find_owner = |path: &Path| {
            let metadata = fs::metadata(path).ok()?;
            (metadata.uid() != 0).then(|| (metadata.uid(), metadata.gid()))
        };
        let owner = find_owner(&config.key_file).or_else(|| find_owner(&config.data_directory));
        Self(match config.key_file.exists() {
            true => owner,
            false => (owner.or_else(|| find_owner(&config.key_file.with_file_name("."))))
                .or_else(|| find_user(&fs::read_to_string("/etc/passwd").ok()?, SERVICE_USER)),
        })
    }

    /// Makes this the owner of each of `paths` that root owns.
    pub fn take_paths(&self, paths: impl IntoIterator<Item = PathBuf>) -> Result<()> {
        let Some((user, group)) = self.0 else {
            return Ok(());
        };
        for path in paths {
            if fs::metadata(&path).is_ok_and(|metadata| metadata.uid() == 0) {
                chown(&path, Some(user), Some(group))
                    .with_context(|| format!("cannot give {} to uid={user}", path.display()))?;
            }
        }
        Ok(())
    }
}

fn find_user(passwd: &str, name: &str) -> Option<(u32, u32)> {
    passwd.lines().find_map(|line| {
        let mut fields = line
            .strip_prefix(name)?
            .strip_prefix(':')?
            .split(':')
            .skip(1);
        Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
    })
}

#[test]
fn user_is_found_by_its_whole_name() {
    let passwd = "vumara-observer:x:7:8::/:/bin/false\nvumara:x:990:991::/:/bin/false\n";
    assert_eq!(find_user(passwd, SERVICE_USER), Some((990, 991)));
    assert_eq!(find_user(passwd, "vumara-"), None);
}
