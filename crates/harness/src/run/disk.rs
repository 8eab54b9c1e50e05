//! Changes to the data directory of a replica that is not running.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use rand::RngExt;
use rand::seq::SliceRandom;

/// Returns the files of a data directory in name order, without the archive.
fn list_files(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_type()?.is_file() {
            paths.push(entry.path());
        }
    }
    paths.sort();
    Ok(paths)
}

/// Returns the total size of the files, skipping any that a running replica deletes meanwhile.
pub fn measure_directory(directory: &Path) -> u64 {
    let paths = list_files(directory).unwrap_or_default();
    let sizes = paths
        .iter()
        .filter_map(|path| Some(path.metadata().ok()?.len()));
    sizes.sum()
}

/// Leaves `directory` empty, and returns the number of entries removed.
pub fn wipe_directory(directory: &Path) -> io::Result<u64> {
    let entry_count = fs::read_dir(directory)?.count();
    fs::remove_dir_all(directory)?;
    fs::create_dir(directory)?;
    Ok(entry_count as u64)
}

/// Replaces the content of `destination` with that of `source`, and returns the file count.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<u64> {
    fs::create_dir_all(destination)?;
    wipe_directory(destination)?;
    let paths = list_files(source)?;
    for path in &paths {
        fs::copy(path, destination.join(path.file_name().unwrap_or_default()))?;
    }
    Ok(paths.len() as u64)
}

/// Flips bits in a random, non-empty subset of the files, and returns the number of bits.
///
/// Zeros and fill bytes are not chosen, because preallocated space holds no data to corrupt.
pub fn corrupt_directory(directory: &Path, random: &mut impl RngExt) -> io::Result<u64> {
    const MAX_BITS_PER_FILE: usize = 16;
    let is_data = |byte: &u8| ![0, vumara_storage::FILL_BYTE].contains(byte);
    let mut paths = list_files(directory)?;
    paths.shuffle(random);
    let mut flipped_count = 0;
    for path in paths {
        if flipped_count > 0 && random.random() {
            continue;
        }
        let mut bytes = fs::read(&path)?;
        let used_count = bytes.iter().rposition(is_data).map_or(0, |index| index + 1);
        let bit_count = random.random_range(1..=MAX_BITS_PER_FILE).min(used_count);
        let starts = rand::seq::index::sample(random, used_count, bit_count);
        let mut indexes: Vec<usize> = starts
            .iter()
            .filter_map(|start| (start..used_count).find(|&index| is_data(&bytes[index])))
            .collect();
        indexes.sort_unstable();
        indexes.dedup();
        for &index in &indexes {
            bytes[index] ^= 1 << random.random_range(0..8);
        }
        fs::write(&path, bytes)?;
        flipped_count += indexes.len() as u64;
    }
    Ok(flipped_count)
}
