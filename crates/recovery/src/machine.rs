//! What both steps on a replica's machine do: stop its process, and find its new key files.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use vumara_protocol::PublicKey;
use vumara_storage::{Salvage, StorageError};

/// A replica gives its threads 20 s to end.
const STOP_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 0 } else { 25 });
const LOCK_RETRY_INTERVAL: Duration = Duration::from_millis(20);
const NEW_KEY_PREFIX: &str = "signing-";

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
