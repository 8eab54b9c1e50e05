//! The temporary directory of one run.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tempfile::TempDir;

pub fn create_work_directory(parent: Option<PathBuf>) -> Result<TempDir> {
    /// Syncs on a tmpfs cost nothing, which would falsify every figure.
    const TMPFS_MAGIC: u64 = 0x0102_1994;
    let is_on_disk = |path: &PathBuf| {
        rustix::fs::statfs(path).is_ok_and(|statistics| statistics.f_type as u64 != TMPFS_MAGIC)
    };
    let candidates = [std::env::temp_dir(), "/var/tmp".into()];
    let parent = parent
        .or_else(|| candidates.into_iter().find(is_on_disk))
        .unwrap_or(".".into());
    tempfile::Builder::new()
        .prefix("vumara-harness-")
        .tempdir_in(&parent)
        .with_context(|| {
            format!(
                "cannot create a directory in work_directory={}",
                parent.display()
            )
        })
}
