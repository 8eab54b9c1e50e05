//! The directory of staged programs. Each file is named by its digest.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use vumara_config::sync_parent_directory;
use vumara_protocol::Digest;

/// The most programs that `vumara upgrade stage` keeps, and that a replica tries.
pub const MAX_PROGRAM_COUNT: usize = 4;

/// A file's inode and the time of its last change. Staging a program again changes it.
pub type FileStamp = (u64, i64, i64);

pub(super) fn parse_digest(text: &str) -> Option<Digest> {
    blake3::Hash::from_hex(text).ok().map(Digest::from)
}

fn compute_digest(path: &Path) -> io::Result<Digest> {
    let mut hasher = blake3::Hasher::new();
    Ok(hasher.update_reader(File::open(path)?)?.finalize().into())
}

/// Returns a path to this process's program. On Linux it is valid even if that file was replaced.
pub fn find_running_program() -> io::Result<PathBuf> {
    let link = Path::new("/proc/self/exe");
    match link.exists() {
        true => Ok(link.to_owned()),
        false => std::env::current_exe(),
    }
}

/// Returns the digest of this process's program.
pub fn compute_running_digest() -> Result<Digest> {
    static DIGEST: OnceLock<Digest> = OnceLock::new();
    if let Some(digest) = DIGEST.get() {
        return Ok(*digest);
    }
    let digest = (find_running_program().and_then(|path| compute_digest(&path)))
        .context("cannot read the running program")?;
    Ok(*DIGEST.get_or_init(|| digest))
}

/// The staged programs. Clones share which files have been verified.
#[derive(Clone)]
pub struct ProgramStore {
    directory: PathBuf,
    /// Whether the file had its digest, so that an upgrade need not wait for hashing it again.
    verdicts: Arc<Mutex<BTreeMap<Digest, (FileStamp, bool)>>>,
}

impl ProgramStore {
    /// The programs are in `base_directory/programs`. It accesses no file.
    pub fn new(base_directory: &Path) -> Self {
        Self {
            directory: base_directory.join("programs"),
            verdicts: Arc::default(),
        }
    }

    /// The directory, which need not exist.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    fn get_path(&self, digest: Digest) -> PathBuf {
        self.directory.join(digest.to_string())
    }

    fn read_stamp(&self, digest: Digest) -> Option<FileStamp> {
        let metadata = fs::metadata(self.get_path(digest)).ok()?;
        Some((metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
    }

    /// Lists the [`MAX_PROGRAM_COUNT`] unverified programs that were staged last. Pins and recoveries
    /// can add more.
    pub fn list_programs(&self) -> Vec<(Digest, FileStamp)> {
        let entries = fs::read_dir(&self.directory)
            .into_iter()
            .flatten()
            .flatten();
        let mut programs: Vec<_> = entries
            .filter_map(|entry| parse_digest(entry.file_name().to_str()?))
            .filter_map(|digest| Some((digest, self.read_stamp(digest)?)))
            .collect();
        programs.sort_by_key(|&(digest, (_, seconds, nanoseconds))| {
            (Reverse((seconds, nanoseconds)), digest)
        });
        programs.truncate(MAX_PROGRAM_COUNT);
        programs
    }

    pub(super) fn create_directory(&self) -> io::Result<()> {
        if !self.directory.exists() {
            fs::create_dir(&self.directory)?;
            // The replica may run as another user.
            fs::set_permissions(&self.directory, Permissions::from_mode(0o755))?;
            sync_parent_directory(&self.directory)?;
        }
        Ok(())
    }

    /// Returns the path of the staged program, if its content has `digest`.
    pub fn find_program(&self, digest: Digest) -> Option<PathBuf> {
        let (path, stamp) = (self.get_path(digest), self.read_stamp(digest)?);
        let known = self.verdicts.lock().get(&digest).copied();
        let is_intact = match known {
            Some((known_stamp, is_intact)) if known_stamp == stamp => is_intact,
            _ => compute_digest(&path).ok()? == digest,
        };
        self.verdicts.lock().insert(digest, (stamp, is_intact));
        is_intact.then_some(path)
    }

    /// Atomically and durably copies the program at `source`, and returns its digest and stamp.
    /// Fails if that would make more than `max_program_count`.
    pub fn stage_program(
        &self,
        source: &Path,
        max_program_count: usize,
    ) -> Result<(Digest, FileStamp)> {
        let mut input = File::open(source).with_context(|| source.display().to_string())?;
        let describe_failure = || format!("cannot write to {}", self.directory.display());
        let mut copy_program = || {
            self.create_directory()?;
            let mut copy = tempfile::NamedTempFile::new_in(&self.directory)?;
            io::copy(&mut input, copy.as_file_mut())?;
            (copy.as_file()).set_permissions(Permissions::from_mode(0o755))?;
            copy.as_file().sync_all()?;
            // A file that is open for writing cannot be executed.
            io::Result::Ok((compute_digest(copy.path())?, copy.into_temp_path()))
        };
        let (digest, copy) = copy_program().with_context(describe_failure)?;
        let staged = self.list_programs();
        ensure!(
            staged.len() < max_program_count || staged.iter().any(|it| it.0 == digest),
            "{} has max_program_count={max_program_count} programs: delete one that is not in use",
            self.directory.display()
        );
        (copy.persist(self.get_path(digest))).with_context(describe_failure)?;
        sync_parent_directory(&self.get_path(digest)).with_context(describe_failure)?;
        let stamp = self.read_stamp(digest).with_context(describe_failure)?;
        Ok((digest, stamp))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_programs_that_were_staged_last_are_listed() {
        let directory = tempfile::tempdir().unwrap();
        let (store, source) = (
            ProgramStore::new(directory.path()),
            directory.path().join("source"),
        );
        let mut staged = Vec::new();
        for index in 0..2 * MAX_PROGRAM_COUNT {
            // File times advance with the kernel's tick.
            std::thread::sleep(std::time::Duration::from_millis(20));
            fs::write(&source, index.to_string()).unwrap();
            staged.insert(0, store.stage_program(&source, usize::MAX).unwrap());
        }
        assert_eq!(store.list_programs(), staged[..MAX_PROGRAM_COUNT]);
    }
}
