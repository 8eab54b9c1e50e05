//! Writes files so that a power loss leaves the old content or the new one, and the new one once the
//! call has returned.

use std::fs::{self, File};
use std::io::{self, BufWriter};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const BUFFER_BYTES: usize = 1 << 18;

/// Creates or replaces the file at `path`, or the target of a symbolic link there. It gets `mode`,
/// less the umask. A failure leaves no temporary file.
pub fn replace_file(
    path: &Path,
    mode: u32,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<()> {
    // `canonicalize` fails if the target does not exist yet.
    let path = &fs::canonicalize(path)
        .or_else(|_| fs::read_link(path).map(|target| path.with_file_name(target)))
        .unwrap_or_else(|_| path.to_owned());
    let (file, temporary_path) = tempfile::Builder::new()
        .make_in(path.with_file_name("."), |it| {
            File::options()
                .write(true)
                .create_new(true)
                .mode(mode)
                .open(it)
        })?
        .into_parts();
    replace_file_through(file, &temporary_path, path, write_content).map(drop)
}

/// Like [`replace_file`], through the caller's empty `file` at `temporary_path`. Returns that file.
pub fn replace_file_through(
    file: File,
    temporary_path: &Path,
    path: &Path,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<File> {
    let file = write_and_sync(file, write_content)?;
    fs::rename(temporary_path, path)?;
    sync_parent_directory(path)?;
    Ok(file)
}

/// Lets `write_content` write to `file`, and makes that content durable.
pub fn write_and_sync(
    file: File,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> io::Result<File> {
    let mut writer = BufWriter::with_capacity(BUFFER_BYTES, file);
    write_content(&mut writer)?;
    let file = writer.into_inner()?;
    file.sync_all()?;
    Ok(file)
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(path.with_file_name("."))?.sync_all()
}
