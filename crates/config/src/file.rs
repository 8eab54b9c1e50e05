use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use vumara_durable::sync_parent_directory;
use vumara_durable::write_and_sync;

/// The version of every configuration and key file.
pub const FORMAT_VERSION: u32 = 1;

/// A `format_version` field, which accepts only [`FORMAT_VERSION`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl TryFrom<u32> for FormatVersion {
    type Error = String;

    fn try_from(version: u32) -> Result<Self, String> {
        match version {
            FORMAT_VERSION => Ok(Self),
            _ => Err(format!(
                "format_version={version} is not supported, expected {FORMAT_VERSION}"
            )),
        }
    }
}

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> Self {
        FORMAT_VERSION
    }
}

/// A file that cannot be read or written, or that has an invalid field.
#[derive(Debug, thiserror::Error)]
#[error("{}: {message}", path.display())]
pub struct ConfigError {
    /// The file.
    pub path: PathBuf,
    /// Names the field and its value, unless that is a secret.
    pub message: String,
}

impl ConfigError {
    /// Creates an error about the file at `path`.
    pub fn new(path: &Path, message: impl Display) -> Self {
        Self {
            path: path.to_owned(),
            message: message.to_string(),
        }
    }
}

/// Who may read a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Visibility {
    /// Mode 0644.
    Public,
    /// Mode 0600. Errors do not quote the content, and a file that all users can access is refused.
    Secret,
}

/// Reads UTF-8, or UTF-16 with a byte order mark.
pub fn read_text(path: &Path, visibility: Visibility) -> Result<String, ConfigError> {
    let describe_error = |error| ConfigError::new(path, error);
    let bytes = fs::read(path).map_err(describe_error)?;
    let metadata = fs::metadata(path).map_err(describe_error)?;
    if visibility == Visibility::Secret && is_exposed(&metadata) {
        let mode = metadata.permissions().mode() & 0o777;
        return Err(ConfigError::new(
            path,
            format!("mode={mode:04o} exposes a secret to all users; run chmod 600"),
        ));
    }
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(&bytes);
    if is_malformed {
        let line_count = (text.lines())
            .take_while(|line| !line.contains(char::REPLACEMENT_CHARACTER))
            .count();
        let (line_number, name) = (line_count + 1, encoding.name());
        let message = format!("line {line_number} is not valid {name}; save the file as UTF-8");
        return Err(ConfigError::new(path, message));
    }
    // A truncated file would otherwise pass as one that keeps every default.
    if text.trim().is_empty() {
        return Err(ConfigError::new(path, "the file is empty"));
    }
    Ok(text.into_owned())
}

/// Returns whether all users can read or write the file.
pub(crate) fn is_exposed(metadata: &fs::Metadata) -> bool {
    metadata.permissions().mode() & 0o006 != 0
}

/// Describes a parse error in a secret file. A parser quotes a value of the wrong type and the name
/// of an unknown field, and either may be a key, so long hexadecimal strings are redacted.
pub(crate) fn create_redacted_error(path: &Path, error: impl Display) -> ConfigError {
    const MIN_REDACTED_DIGIT_COUNT: usize = 12;
    let mut message = String::new();
    let is_separator = |character: char| !character.is_ascii_hexdigit();
    for part in error.to_string().split_inclusive(is_separator) {
        let separator = part.trim_start_matches(|character| !is_separator(character));
        if part.len() - separator.len() >= MIN_REDACTED_DIGIT_COUNT {
            message.extend(["<redacted>", separator]);
        } else {
            message.push_str(part);
        }
    }
    ConfigError::new(path, message)
}

/// Reads a TOML file.
pub fn read_toml<T: DeserializeOwned>(
    path: &Path,
    visibility: Visibility,
) -> Result<T, ConfigError> {
    let text = read_text(path, visibility)?;
    toml::from_str(&text).map_err(|mut error| {
        if visibility == Visibility::Public {
            // The quoted line keeps its carriage return, which is no part of the cause.
            return ConfigError::new(path, error.to_string().replace("\r\n", "\n").trim_end());
        }
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text
            .bytes()
            .take(offset)
            .filter(|&byte| byte == b'\n')
            .count();
        // Without its input, the error names the field instead of quoting the line.
        error.set_input(None);
        create_redacted_error(
            path,
            format!(
                "line {line_number}: {}",
                error.to_string().trim_end().replace('\n', " ")
            ),
        )
    })
}

/// Creates a file whose content `write_content` writes, and syncs it and its directory. Refuses to
/// overwrite one.
pub fn create_file(
    path: &Path,
    visibility: Visibility,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), ConfigError> {
    (OpenOptions::new().write(true).create_new(true))
        .mode(visibility.get_mode())
        .open(path)
        .and_then(|file| write_and_sync(file, write_content))
        .and_then(|_| sync_parent_directory(path))
        .map_err(|error| ConfigError::new(path, error))
}

/// Like [`create_file`], but atomically replaces an existing file, or the target of a symbolic link.
pub fn replace_file(
    path: &Path,
    visibility: Visibility,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<(), ConfigError> {
    vumara_durable::replace_file(path, visibility.get_mode(), write_content)
        .map_err(|error| ConfigError::new(path, error))
}

impl Visibility {
    fn get_mode(self) -> u32 {
        match self {
            Self::Public => 0o644,
            Self::Secret => 0o600,
        }
    }
}

/// Durably creates `directory` if it is missing. The parent of an existing one is not opened, since it
/// may be unreadable, or on a read-only file system.
pub fn create_missing_directory(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    fs::create_dir_all(directory)?;
    sync_parent_directory(directory)
}

/// Writes, syncs and deletes a file in `directory`, or in its parent if it is missing. That also makes
/// the other entries durable, whose writer may have been killed before its sync.
pub fn probe_directory(directory: &Path) -> io::Result<()> {
    /// A smaller file may fit into the metadata of a full file system.
    const PROBE_BYTES: usize = 4_096;
    let existing = match directory.exists() {
        true => directory.to_owned(),
        false => directory.with_file_name("."),
    };
    let (file, path) = tempfile::NamedTempFile::new_in(existing)?.into_parts();
    write_and_sync(file, |writer| writer.write_all(&[0xff; PROBE_BYTES]))?;
    sync_parent_directory(&path)?;
    path.close()
}

/// Creates a TOML file. Refuses to overwrite one.
pub fn write_toml(
    path: &Path,
    visibility: Visibility,
    value: &impl Serialize,
) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(value).map_err(|error| ConfigError::new(path, error))?;
    create_file(path, visibility, |writer| writer.write_all(text.as_bytes()))
}

/// Creates or atomically replaces a TOML file.
pub fn replace_toml(
    path: &Path,
    visibility: Visibility,
    value: &impl Serialize,
) -> Result<(), ConfigError> {
    let text = toml::to_string_pretty(value).map_err(|error| ConfigError::new(path, error))?;
    replace_file(path, visibility, |it| it.write_all(text.as_bytes()))
}

/// Waits for the lock of the file at `path`, which the previous holder may have replaced.
pub(crate) fn lock_file(path: &Path) -> Result<File, ConfigError> {
    let acquire_lock = || loop {
        let file = File::open(path)?;
        file.lock()?;
        if file.metadata()?.ino() == fs::metadata(path)?.ino() {
            return io::Result::Ok(file);
        }
    };
    acquire_lock().map_err(|error| ConfigError::new(path, error))
}
