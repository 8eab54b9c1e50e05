//! Reading and writing layout files in either form.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use crate::binary::{BINARY_MAGIC, decode_binary};
use crate::json::{decode_json, stream_json, write_json};
use crate::{FileError, FormatError, Layout};

impl Layout {
    /// Decodes the JSON or the binary form, whichever `bytes` holds.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, FormatError> {
        Self::decode_bytes(bytes, None)
    }

    fn decode_bytes(bytes: &[u8], known_digest: Option<[u8; 32]>) -> Result<Self, FormatError> {
        if bytes.starts_with(BINARY_MAGIC) {
            decode_binary(bytes, known_digest)
        } else {
            decode_json(bytes)
        }
    }

    /// Reads and validates a file in either form, without [`Self::check_new_layout_rules`].
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        Self::read_file(path, None).map_err(|error| FileError::new(path, error))
    }

    /// Like [`Self::load`], and several times faster for a binary file that hashes to
    /// `known_digest`, which must be the [`Self::digest`] of a layout.
    pub fn load_known(path: &Path, known_digest: [u8; 32]) -> Result<Self, FileError> {
        Self::read_file(path, Some(known_digest)).map_err(|error| FileError::new(path, error))
    }

    /// Reads a valid JSON layout in UTF-8 without holding the text in memory. For any other content,
    /// or a pipe, it returns `None` with `file` at its start: pass the bytes to [`Self::from_bytes`].
    pub fn stream_json_file(file: &mut File) -> io::Result<Option<Self>> {
        let metadata = file.metadata()?;
        if !metadata.is_file() {
            return Ok(None);
        }
        let layout = stream_json(&mut *file, metadata.len()).ok();
        file.rewind()?;
        Ok(layout)
    }

    fn read_file(path: &Path, known_digest: Option<[u8; 32]>) -> Result<Self, FormatError> {
        let mut file = File::open(path)?;
        if let Some(layout) = Self::stream_json_file(&mut file)? {
            return Ok(layout);
        }
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Self::decode_bytes(&bytes, known_digest)
    }

    /// Writes the JSON form if the extension is `json`, and otherwise the binary form. The file is
    /// synced and replaced atomically.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        let path = path.as_ref();
        let is_json = (path.extension()).is_some_and(|it| it.eq_ignore_ascii_case("json"));
        vumara_durable::replace_file(path, 0o666, |writer| match is_json {
            true => write_json(self, writer),
            false => self.write_binary(writer),
        })
        .map_err(|error| FileError::new(path, error))
    }
}
