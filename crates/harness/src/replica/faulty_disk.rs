//! `slow_disk` and `full_disk`.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vumara_storage::{File, FileSystem, LockGuard};

use super::FaultSwitch;

/// The device operations of a sync that only overwrites, as measured on a virtual disk with ext4.
const OVERWRITE_OPERATION_COUNT: u32 = 3;
/// The same for a sync that commits the file system's journal: of a grown file or a directory.
const COMMIT_OPERATION_COUNT: u32 = 9;
/// A hypervisor's rate limiter releases operations this often.
const REFILL_INTERVAL_S: f64 = 0.1;

/// A limit on operations per second, shared by all files and threads in order of arrival.
pub struct OperationLimit {
    start: Instant,
    operations_per_refill: f64,
    next_operation_index: Mutex<f64>,
}

impl OperationLimit {
    pub fn new(operations_per_s: u32) -> Self {
        Self {
            start: Instant::now(),
            operations_per_refill: f64::from(operations_per_s) * REFILL_INTERVAL_S,
            next_operation_index: Mutex::new(0.0),
        }
    }

    /// Returns how long it waited.
    fn wait_for_operation(&self) -> Duration {
        let current_refill = (self.start.elapsed().as_secs_f64() / REFILL_INTERVAL_S).floor();
        let mut next_index = self.next_operation_index.lock();
        let index = next_index.max(current_refill * self.operations_per_refill);
        *next_index = index + 1.0;
        drop(next_index);
        let due_s = (index / self.operations_per_refill).floor() * REFILL_INTERVAL_S;
        let delay = Duration::from_secs_f64(due_s).saturating_sub(self.start.elapsed());
        thread::sleep(delay);
        delay
    }
}

#[derive(Clone)]
pub enum DiskFault {
    /// Every sync takes at least this long, and waits for its operations under the limit.
    Slow(Duration, Option<Arc<OperationLimit>>),
    /// Every write fails with `ENOSPC`.
    Full,
}

/// A file system or a file with a fault.
pub struct FaultyDisk<T> {
    pub inner: T,
    pub fault: DiskFault,
    pub switch: Arc<FaultSwitch>,
}

struct TrackedFile {
    file: Box<dyn File>,
    synced_size: AtomicU64,
}

impl<T> FaultyDisk<T> {
    fn check_space(&self) -> io::Result<()> {
        if matches!(self.fault, DiskFault::Full) && self.switch.is_active() {
            self.switch.record_effects(1);
            return Err(rustix::io::Errno::NOSPC.into());
        }
        Ok(())
    }

    fn run_sync(
        &self,
        operation_count: u32,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let start = Instant::now();
        sync()?;
        if let DiskFault::Slow(duration, limit) = &self.fault
            && self.switch.is_active()
        {
            let limit_delay: Duration = limit.as_ref().map_or(Duration::ZERO, |limit| {
                (0..operation_count)
                    .map(|_| limit.wait_for_operation())
                    .sum()
            });
            let delay = duration.saturating_sub(start.elapsed());
            self.switch
                .record_effects((!(limit_delay + delay).is_zero()).into());
            thread::sleep(delay);
        }
        Ok(())
    }

    fn wrap_file(&self, file: Box<dyn File>) -> io::Result<Box<dyn File>> {
        let synced_size = file.get_size()?.into();
        Ok(Box::new(FaultyDisk {
            inner: TrackedFile { file, synced_size },
            fault: self.fault.clone(),
            switch: Arc::clone(&self.switch),
        }))
    }
}

impl FileSystem for FaultyDisk<Arc<dyn FileSystem>> {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        self.inner.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        self.inner.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.run_sync(COMMIT_OPERATION_COUNT, || self.inner.sync_directory(path))
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.wrap_file(self.inner.create_file(path)?)
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        self.wrap_file(self.inner.open_file(path)?)
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.inner.rename_file(source, destination)
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        self.inner.link_file(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        self.inner.remove_file(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<LockGuard> {
        self.inner.lock_directory(path)
    }
}

impl File for FaultyDisk<TrackedFile> {
    fn get_size(&self) -> io::Result<u64> {
        self.inner.file.get_size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.inner.file.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.check_space()?;
        self.inner.file.write_at(offset, bytes)
    }

    fn prefetch_content(&self) {
        self.inner.file.prefetch_content();
    }

    fn bypass_page_cache(&self) {
        self.inner.file.bypass_page_cache();
    }

    fn write_back(&self) -> io::Result<()> {
        self.run_sync(1, || self.inner.file.write_back())
    }

    fn sync(&self) -> io::Result<()> {
        let size = self.get_size()?;
        let operation_count = match self.inner.synced_size.swap(size, Ordering::Relaxed) == size {
            true => OVERWRITE_OPERATION_COUNT,
            false => COMMIT_OPERATION_COUNT,
        };
        self.run_sync(operation_count, || self.inner.file.sync())
    }
}
