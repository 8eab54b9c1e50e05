//! A file system on a real disk that can undo what has not been synced.
//!
//! Killing a process leaves its unsynced writes in the page cache. This wrapper keeps an undo record
//! for each until its sync has returned, and applies the records when the power is cut.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use rand::RngExt;
use serde::{Deserialize, Serialize};
use vumara_storage::{File, FileSystem, LockGuard, OsFileSystem, SECTOR_BYTES};

/// What power losses undid and interrupted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PowerLossCounts {
    /// The writes and name changes that were undone.
    pub dropped_write_count: u64,
    /// The losses between the creation of a snapshot file and the sync of its final name.
    pub interrupted_checkpoint_count: u64,
    /// The losses during a replacement of the log's manifest, which prunes or extends the log.
    pub interrupted_manifest_count: u64,
}

impl PowerLossCounts {
    pub fn add_counts(&mut self, other: Self) {
        self.dropped_write_count += other.dropped_write_count;
        self.interrupted_checkpoint_count += other.interrupted_checkpoint_count;
        self.interrupted_manifest_count += other.interrupted_manifest_count;
    }
}

/// Restores the state before one write.
struct WriteUndo {
    offset: u64,
    length: u64,
    old_bytes: Vec<u8>,
    old_size: u64,
}

/// Restores the state before one change of a name. It keeps a deleted file's content readable.
enum NameUndo {
    Created(PathBuf),
    Removed(PathBuf, Arc<Inode>),
    Renamed {
        source: PathBuf,
        destination: PathBuf,
        replaced: Option<Arc<Inode>>,
    },
}

/// Undo records, oldest first. A sync retires only those that existed when it began.
struct UndoLog<T> {
    records: Vec<T>,
    retired_count: usize,
}

impl<T> Default for UndoLog<T> {
    fn default() -> Self {
        Self {
            records: Vec::new(),
            retired_count: 0,
        }
    }
}

struct Inode {
    file: fs::File,
    writes: Mutex<UndoLog<WriteUndo>>,
}

#[derive(Default)]
struct State {
    /// Every operation holds a read lock while it changes the disk or an undo log. Cutting the power
    /// takes the write lock for ever, so no operation returns afterwards.
    power: RwLock<()>,
    inodes: Mutex<BTreeMap<PathBuf, Arc<Inode>>>,
    name_changes: Mutex<UndoLog<NameUndo>>,
    skips_syncs: bool,
}

/// Manages one directory without subdirectories.
#[derive(Clone)]
pub struct PowerLossFileSystem(Arc<State>);

struct PowerLossFile {
    state: Arc<State>,
    inode: Arc<Inode>,
}

impl PowerLossFileSystem {
    /// With `skips_syncs`, nothing that is written ever becomes durable.
    pub fn new(skips_syncs: bool) -> Self {
        Self(Arc::new(State {
            skips_syncs,
            ..State::default()
        }))
    }

    /// Blocks all further operations and undoes the unsynced ones. Each file's last write may be
    /// torn, and a prefix of the name changes may survive.
    pub fn cut_power(&self, random: &mut impl RngExt) -> io::Result<PowerLossCounts> {
        std::mem::forget(self.0.power.write());
        let mut name_changes = std::mem::take(&mut self.0.name_changes.lock().records);
        let is_replacing = |prefix| self.0.is_replacing_file(&name_changes, prefix);
        let interrupted_checkpoint_count = is_replacing("snapshot-").into();
        let interrupted_manifest_count = is_replacing("log-manifest").into();
        let mut undone_count = 0;
        let deleted_inodes = name_changes.iter().filter_map(|change| match change {
            NameUndo::Created(_) => None,
            NameUndo::Removed(_, inode) => Some(inode),
            NameUndo::Renamed { replaced, .. } => replaced.as_ref(),
        });
        for inode in self.0.inodes.lock().values().chain(deleted_inodes) {
            undone_count += inode.undo_writes(random)?;
        }
        let surviving_count = match self.0.skips_syncs {
            true => 0,
            false => random.random_range(0..=name_changes.len()),
        };
        for change in name_changes.drain(surviving_count..).rev() {
            undone_count += 1;
            change.undo()?;
        }
        Ok(PowerLossCounts {
            dropped_write_count: undone_count as u64,
            interrupted_checkpoint_count,
            interrupted_manifest_count,
        })
    }

    fn wrap_inode(&self, inode: Arc<Inode>) -> Box<dyn File> {
        Box::new(PowerLossFile {
            state: Arc::clone(&self.0),
            inode,
        })
    }

    fn record_name_change(&self, change: NameUndo) {
        self.0.name_changes.lock().records.push(change);
    }
}

impl State {
    /// Returns whether a temporary file whose name starts with `prefix` exists, or its rename is
    /// among the unsynced `name_changes`.
    fn is_replacing_file(&self, name_changes: &[NameUndo], prefix: &str) -> bool {
        let renamed_paths = name_changes.iter().filter_map(|change| match change {
            NameUndo::Renamed { source, .. } => Some(source),
            _ => None,
        });
        (self.inodes.lock().keys().chain(renamed_paths))
            .filter_map(|path| path.file_name()?.to_str())
            .any(|name| name.starts_with(prefix) && name.ends_with(".tmp"))
    }

    fn find_inode(&self, path: &Path, is_new: bool) -> io::Result<Arc<Inode>> {
        let mut inodes = self.inodes.lock();
        if let Some(inode) = inodes.get(path) {
            return Ok(Arc::clone(inode));
        }
        let inode = Arc::new(Inode {
            file: OpenOptions::new()
                .read(true)
                .write(true)
                .create_new(is_new)
                .open(path)?,
            writes: Mutex::default(),
        });
        inodes.insert(path.to_owned(), Arc::clone(&inode));
        Ok(inode)
    }

    /// Runs `sync` without a lock, so that the power can fail during it.
    fn retire_records<T>(
        &self,
        log: &Mutex<UndoLog<T>>,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        if self.skips_syncs {
            return Ok(());
        }
        let end_count = {
            let log = log.lock();
            log.retired_count + log.records.len()
        };
        sync()?;
        let _power = self.power.read();
        let mut log = log.lock();
        let count = end_count.saturating_sub(log.retired_count);
        log.records.drain(..count);
        log.retired_count += count;
        Ok(())
    }
}

impl Inode {
    fn undo_writes(&self, random: &mut impl RngExt) -> io::Result<usize> {
        let writes = std::mem::take(&mut self.writes.lock().records);
        let mut surviving_sectors = Vec::new();
        if let Some(last) = writes.last().filter(|_| random.random()) {
            let (mut offset, end) = (last.offset, last.offset + last.length);
            while offset < end {
                let sector_end = end.min((offset + 1).next_multiple_of(SECTOR_BYTES as u64));
                if random.random() {
                    surviving_sectors.push((offset, self.read_range(offset, sector_end)?));
                }
                offset = sector_end;
            }
        }
        for write in writes.iter().rev() {
            self.file.write_all_at(&write.old_bytes, write.offset)?;
            self.file.set_len(write.old_size)?;
        }
        for (offset, bytes) in surviving_sectors {
            self.file.write_all_at(&bytes, offset)?;
        }
        Ok(writes.len())
    }

    fn read_range(&self, start: u64, end: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; end.saturating_sub(start) as usize];
        self.file.read_exact_at(&mut bytes, start)?;
        Ok(bytes)
    }

    fn restore_to(&self, path: &Path) -> io::Result<()> {
        fs::write(path, self.read_range(0, self.file.get_size()?)?)
    }
}

impl NameUndo {
    fn undo(self) -> io::Result<()> {
        match self {
            Self::Created(path) => fs::remove_file(path),
            Self::Removed(path, inode) => inode.restore_to(&path),
            Self::Renamed {
                source,
                destination,
                replaced,
            } => {
                fs::rename(&destination, source)?;
                replaced.map_or(Ok(()), |inode| inode.restore_to(&destination))
            }
        }
    }
}

impl FileSystem for PowerLossFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        let _power = self.0.power.read();
        OsFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.0
            .retire_records(&self.0.name_changes, || OsFileSystem.sync_directory(path))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        if path.exists() {
            self.remove_file(path)?;
        }
        let _power = self.0.power.read();
        let inode = self.0.find_inode(path, true)?;
        self.record_name_change(NameUndo::Created(path.to_owned()));
        Ok(self.wrap_inode(inode))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let _power = self.0.power.read();
        Ok(self.wrap_inode(self.0.find_inode(path, false)?))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let _power = self.0.power.read();
        let moved = self.0.find_inode(source, false)?;
        let replaced = self.0.find_inode(destination, false).ok();
        fs::rename(source, destination)?;
        let mut inodes = self.0.inodes.lock();
        inodes.remove(source);
        inodes.insert(destination.to_owned(), moved);
        self.record_name_change(NameUndo::Renamed {
            source: source.to_owned(),
            destination: destination.to_owned(),
            replaced,
        });
        Ok(())
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let _power = self.0.power.read();
        let inode = self.0.find_inode(source, false)?;
        fs::hard_link(source, destination)?;
        self.0.inodes.lock().insert(destination.to_owned(), inode);
        self.record_name_change(NameUndo::Created(destination.to_owned()));
        Ok(())
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        let _power = self.0.power.read();
        let inode = self.0.find_inode(path, false)?;
        fs::remove_file(path)?;
        self.0.inodes.lock().remove(path);
        self.record_name_change(NameUndo::Removed(path.to_owned(), inode));
        Ok(())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<LockGuard> {
        OsFileSystem.lock_directory(path)
    }
}

impl File for PowerLossFile {
    fn get_size(&self) -> io::Result<u64> {
        let _power = self.state.power.read();
        self.inode.file.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let _power = self.state.power.read();
        self.inode.file.read_exact_at(buffer, offset)
    }

    fn prefetch_content(&self) {
        self.inode.file.prefetch_content();
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _power = self.state.power.read();
        let mut writes = self.inode.writes.lock();
        let (old_size, length) = (self.inode.file.get_size()?, bytes.len() as u64);
        writes.records.push(WriteUndo {
            offset,
            length,
            old_bytes: self
                .inode
                .read_range(offset, old_size.min(offset + length))?,
            old_size,
        });
        self.inode.file.write_all_at(bytes, offset)
    }

    fn write_back(&self) -> io::Result<()> {
        self.inode.file.write_back()
    }

    fn sync(&self) -> io::Result<()> {
        self.state
            .retire_records(&self.inode.writes, || self.inode.file.sync_data())
    }
}
