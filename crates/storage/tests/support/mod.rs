//! An in-memory disk that fails after a chosen number of operations and loses unsynced data.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use vumara_storage::{File, FileSystem, LockGuard, SECTOR_BYTES};

#[derive(Clone, Default)]
pub struct Inode {
    pub visible: Vec<u8>,
    pub durable: Vec<u8>,
    /// The sectors that the next sync writes.
    dirty_sectors: BTreeSet<usize>,
}

impl Inode {
    /// Does what Linux does when a sync fails: the data stays visible, and no later sync writes it.
    pub fn mark_clean(&mut self) {
        self.dirty_sectors.clear();
    }

    /// Discards everything that was not synced.
    pub fn drop_cache(&mut self) {
        self.visible.clone_from(&self.durable);
    }
}

#[derive(Clone, Default)]
pub struct Disk {
    pub inodes: Vec<Inode>,
    pub names: BTreeMap<PathBuf, usize>,
    durable_names: BTreeMap<PathBuf, usize>,
    /// Operations fail once this reaches zero.
    pub remaining_operations: Option<u32>,
    pub sync_count: usize,
    pub lacks_hard_links: bool,
    /// The caller of each sync of a file or a directory.
    pub syncing_threads: Vec<thread::ThreadId>,
    /// How long the sync of a file takes.
    pub sync_duration: Duration,
}

#[derive(Clone, Default)]
pub struct MemoryFileSystem(pub Arc<Mutex<Disk>>);

impl MemoryFileSystem {
    fn begin_operation(&self) -> io::Result<MutexGuard<'_, Disk>> {
        let mut disk = self.0.lock();
        match &mut disk.remaining_operations {
            Some(0) => return Err(io::ErrorKind::StorageFull.into()),
            Some(count) => *count -= 1,
            None => {}
        }
        Ok(disk)
    }

    /// Keeps a random subset of the unsynced sectors and names.
    pub fn lose_power(&self, random: &mut impl RngExt) {
        let disk = &mut *self.0.lock();
        for inode in &mut disk.inodes {
            if random.random() {
                inode.durable.resize(inode.visible.len(), 0);
            }
            for (durable, visible) in inode
                .durable
                .chunks_mut(SECTOR_BYTES)
                .zip(inode.visible.chunks(SECTOR_BYTES))
            {
                if durable.len() == visible.len() && random.random_bool(0.7) {
                    durable.copy_from_slice(visible);
                }
            }
            inode.drop_cache();
        }
        disk.durable_names
            .retain(|path, _| disk.names.contains_key(path) || random.random());
        disk.durable_names
            .extend(disk.names.clone().into_iter().filter(|_| random.random()));
        disk.names.clone_from(&disk.durable_names);
    }
}

struct MemoryFile(MemoryFileSystem, usize);

impl FileSystem for MemoryFileSystem {
    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn list_directory(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(self
            .0
            .lock()
            .names
            .keys()
            .map(|path| path.file_name().unwrap().to_str().unwrap().to_owned())
            .collect())
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        disk.durable_names = disk.names.clone();
        disk.syncing_threads.push(thread::current().id());
        Ok(())
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let mut disk = self.begin_operation()?;
        let index = disk.inodes.len();
        disk.inodes.push(Inode::default());
        disk.names.insert(path.to_owned(), index);
        Ok(Box::new(MemoryFile(self.clone(), index)))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        let index = *self
            .0
            .lock()
            .names
            .get(path)
            .ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(MemoryFile(self.clone(), index)))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        let index = disk.names.remove(source).ok_or(io::ErrorKind::NotFound)?;
        disk.names.insert(destination.to_owned(), index);
        Ok(())
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        let mut disk = self.begin_operation()?;
        if disk.lacks_hard_links {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let index = *disk.names.get(source).ok_or(io::ErrorKind::NotFound)?;
        match disk.names.insert(destination.to_owned(), index) {
            None => Ok(()),
            Some(_) => panic!("destination={destination:?} exists"),
        }
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.begin_operation()?
            .names
            .remove(path)
            .map(drop)
            .ok_or(io::ErrorKind::NotFound.into())
    }

    fn lock_directory(&self, _: &Path) -> io::Result<LockGuard> {
        Ok(Box::new(()))
    }
}

impl File for MemoryFile {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.0.0.lock().inodes[self.1].visible.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        buffer.copy_from_slice(
            &self.0.0.lock().inodes[self.1].visible[offset as usize..][..buffer.len()],
        );
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let inode = &mut self.0.begin_operation()?.inodes[self.1];
        let (start, end) = (offset as usize, offset as usize + bytes.len());
        inode.visible.resize(end.max(inode.visible.len()), 0);
        inode.visible[start..end].copy_from_slice(bytes);
        (inode.dirty_sectors).extend(start / SECTOR_BYTES..end.div_ceil(SECTOR_BYTES));
        Ok(())
    }

    fn write_back(&self) -> io::Result<()> {
        self.0.begin_operation().map(drop)
    }

    fn sync(&self) -> io::Result<()> {
        let sync_duration = self.0.0.lock().sync_duration;
        thread::sleep(sync_duration);
        let mut disk = self.0.begin_operation()?;
        disk.sync_count += 1;
        disk.syncing_threads.push(thread::current().id());
        let inode = &mut disk.inodes[self.1];
        inode.durable.resize(inode.visible.len(), 0);
        let sectors =
            (inode.durable.chunks_mut(SECTOR_BYTES)).zip(inode.visible.chunks(SECTOR_BYTES));
        for (index, (durable, visible)) in sectors.enumerate() {
            if inode.dirty_sectors.remove(&index) {
                durable.copy_from_slice(visible);
            }
        }
        Ok(())
    }
}
