use std::any::Any;
use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// Releases a lock when dropped.
pub type LockGuard = Box<dyn Any + Send + Sync>;

/// Every file operation that storage performs.
///
/// The durability model: a write survives a power loss once [`File::sync`] has returned, and a
/// created, renamed or removed name once [`FileSystem::sync_directory`] has returned. Before that,
/// any subset of a write's 512-byte sectors may survive.
pub trait FileSystem: Send + Sync {
    /// Durably creates a directory and its parents. Succeeds if it exists.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Returns the names in a directory, in any order.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Makes a directory's names durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>>;
    /// Opens an existing file for reading and writing, or fails with `NotFound`.
    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>>;
    /// Renames a file atomically, replacing `destination`.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Gives a file the further name `destination`, which must not exist.
    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()>;
    /// Removes a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Takes an exclusive lock on a directory, or fails with `WouldBlock`.
    fn lock_directory(&self, path: &Path) -> io::Result<LockGuard>;
}

/// An open file.
pub trait File: Send + Sync {
    /// Returns the length in bytes.
    fn get_size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Starts reading the whole file into the page cache, and does not wait for it.
    fn prefetch_content(&self) {}
    /// Writes all of `bytes` at `offset`. A gap beyond the previous end reads as zeros.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;
    /// Lets later writes bypass the page cache where that is possible, so that each passes only its
    /// own sectors to the device instead of whole pages. Their offsets, lengths and addresses must
    /// then be multiples of [`crate::SECTOR_BYTES`]. Durability still needs [`Self::sync`].
    fn bypass_page_cache(&self) {}
    /// Passes earlier writes to the device and waits for it. It makes nothing durable, and so needs
    /// neither a cache flush nor a commit of the file system's journal.
    fn write_back(&self) -> io::Result<()>;
    /// Makes the content and length durable (`fdatasync`).
    fn sync(&self) -> io::Result<()>;
}

/// The operating system's file system.
#[derive(Clone, Copy, Debug, Default)]
pub struct OsFileSystem;

impl FileSystem for OsFileSystem {
    fn create_directory(&self, path: &Path) -> io::Result<()> {
        let path = std::path::absolute(path)?;
        let missing: Vec<&Path> = path.ancestors().take_while(|path| !path.exists()).collect();
        fs::create_dir_all(&path)?;
        missing
            .iter()
            .filter_map(|path| path.parent())
            .try_for_each(|parent| self.sync_directory(parent))
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn create_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(
            OpenOptions::new()
                .read(true)
                .write(true)
                .create(true)
                .truncate(true)
                .open(path)?,
        ))
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        Ok(Box::new(
            OpenOptions::new().read(true).write(true).open(path)?,
        ))
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::rename(source, destination)
    }

    fn link_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        fs::hard_link(source, destination)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn lock_directory(&self, path: &Path) -> io::Result<LockGuard> {
        // Locking the directory itself leaves no lock file that could be deleted while in use.
        let directory = fs::File::open(path)?;
        directory.try_lock()?;
        Ok(Box::new(DirectoryLock(directory)))
    }
}

/// The operating system's file system, for a reader that may lack the permission to write.
pub struct ReadOnlyFileSystem;

impl FileSystem for ReadOnlyFileSystem {
    fn create_directory(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list_directory(path)
    }

    fn sync_directory(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn create_file(&self, _: &Path) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn open_file(&self, path: &Path) -> io::Result<Box<dyn File>> {
        // Opening a named pipe would block.
        match fs::metadata(path)?.is_file() {
            true => Ok(Box::new(fs::File::open(path)?)),
            false => Err(io::Error::other("it is not a regular file")),
        }
    }

    fn rename_file(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn link_file(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove_file(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn lock_directory(&self, path: &Path) -> io::Result<LockGuard> {
        OsFileSystem.lock_directory(path)
    }
}

struct DirectoryLock(fs::File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child process shares the descriptor until its `exec`.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl File for fs::File {
    fn get_size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    #[cfg(target_os = "linux")]
    fn prefetch_content(&self) {
        // One call reads at most the device's read-ahead, which has this size by default.
        const ADVISED_BYTES: u64 = 128 << 10;
        for offset in (0..self.get_size().unwrap_or(0)).step_by(ADVISED_BYTES as usize) {
            let length = ADVISED_BYTES.try_into().ok();
            _ = rustix::fs::fadvise(self, offset, length, rustix::fs::Advice::WillNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    #[cfg(target_os = "linux")]
    fn bypass_page_cache(&self) {
        use rustix::fs::{AtFlags, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl, statx};
        // Both are 0 if the kernel or the file system states no support for direct I/O.
        let alignments = statx(self, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN)
            .map_or([0; 2], |it| [it.stx_dio_mem_align, it.stx_dio_offset_align]);
        if alignments.map(|it| crate::SECTOR_BYTES.is_multiple_of(it as usize)) == [true; 2] {
            // After a failure the writes stay buffered, which is as durable.
            _ = fcntl_getfl(self).and_then(|flags| fcntl_setfl(self, flags | OFlags::DIRECT));
        }
    }

    fn write_back(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        {
            use std::os::fd::AsRawFd;
            let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
                | libc::SYNC_FILE_RANGE_WRITE
                | libc::SYNC_FILE_RANGE_WAIT_AFTER;
            // SAFETY: the call takes no pointer, and `self` keeps the descriptor open.
            #[allow(unsafe_code)]
            if unsafe { libc::sync_file_range(self.as_raw_fd(), 0, 0, flags) } == 0 {
                return Ok(());
            }
            // Linux reports a write error only once, so a later sync would not repeat it.
            let error = io::Error::last_os_error();
            if error.kind() != io::ErrorKind::Unsupported {
                return Err(error);
            }
        }
        self.sync_data()
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// On a file system without a disk, both counts are 0.
#[cfg(target_os = "linux")]
#[test]
fn prefetch_reads_as_much_from_the_disk_as_a_whole_read() {
    let (file, mut bytes) = (tempfile::tempfile().unwrap(), vec![1; 32 << 20]);
    File::write_at(&file, 0, &bytes).unwrap();
    file.sync_all().unwrap();
    let read_counter = || -> u64 {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        let value = text.lines().find_map(|it| it.strip_prefix("read_bytes: "));
        value.unwrap().parse().unwrap()
    };
    let count_disk_bytes = |read_file: &mut dyn FnMut()| {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        let initial_bytes = read_counter();
        read_file();
        read_counter() - initial_bytes
    };
    let expected = count_disk_bytes(&mut || File::read_at(&file, 0, &mut bytes).unwrap());
    let actual = count_disk_bytes(&mut || file.prefetch_content());
    assert!(
        actual >= expected / 2,
        "actual={actual} expected={expected}"
    );
}
