//! What the fuzz targets share. `docs/verification.md` describes the targets.

mod allocator;
pub mod changes;
pub mod fixture;
pub mod signed_cluster;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};

/// Writes valid inputs into the corpus of `target`, before libFuzzer reads it.
pub fn write_seeds(target: &str, seeds: impl IntoIterator<Item = Vec<u8>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("corpus")
        .join(target);
    fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.into_iter().enumerate() {
        fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Splits an input into steps: a selector byte, a 2-byte length and that many bytes.
pub fn iter_steps(mut data: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let (&[selector, low, high], rest) = data.split_first_chunk()?;
        let (bytes, rest) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
        data = rest;
        Some((selector, bytes))
    })
}

/// The inverse of [`iter_steps`] for one step.
pub fn encode_step(selector: u8, bytes: &[u8]) -> Vec<u8> {
    [
        &[selector],
        &u16::try_from(bytes.len()).unwrap().to_le_bytes()[..],
        bytes,
    ]
    .concat()
}

pub fn encode_value(value: &impl BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).unwrap()
}

/// Decodes `bytes`, and checks that no other bytes encode the same value.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    (borsh::from_slice(bytes).ok()).inspect(|value| assert_eq!(encode_value(value), bytes))
}

/// Returns an empty directory for the current input, in memory where the system allows that.
pub fn create_directory() -> tempfile::TempDir {
    static PARENT: LazyLock<PathBuf> = LazyLock::new(|| match Path::new("/dev/shm") {
        path if path.is_dir() => path.to_owned(),
        _ => std::env::temp_dir(),
    });
    tempfile::tempdir_in(&*PARENT).unwrap()
}

/// Writes a file that only its owner can read, as key files must be.
pub fn write_file(directory: &Path, name: &str, bytes: &[u8]) -> PathBuf {
    let path = directory.join(name);
    fs::write(&path, bytes).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o600)).unwrap();
    path
}

/// Imports `bytes`, and checks that a layout from any source survives the binary format.
pub fn import_bytes(bytes: &[u8]) -> Result<(), String> {
    let directory = create_directory();
    let path = write_file(directory.path(), "source", bytes);
    let import = vumara_layout_import::import_layout(&path, &Default::default());
    check_layout(&import.map_err(|error| error.to_string())?.layout);
    Ok(())
}

/// Checks that `layout` survives the binary format.
pub fn check_layout(layout: &vumara_layout::Layout) {
    let bytes = layout.to_bytes();
    assert_eq!(
        vumara_layout::Layout::from_bytes(&bytes)
            .unwrap()
            .to_bytes(),
        bytes
    );
}
