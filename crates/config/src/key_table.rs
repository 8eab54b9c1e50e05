//! Reads a replica's key file without passing its key table through the TOML parser, which takes
//! seconds for a million devices.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::Path;

use crate::ReplicaKeys;
use crate::file::is_exposed;

/// What precedes a section's hexadecimal digits in a file that `write_toml` has written.
const SECTION_PREFIX: &[u8] = b"\nwrapped_keys = \"";
/// It is even, so no byte is split between two chunks.
const CHUNK_BYTES: usize = 256 << 10;

/// Returns `None` for any file that is not valid and in its written form. The TOML parser then reads
/// it, or describes its error.
pub(crate) fn stream_replica_keys(path: &Path) -> Option<ReplicaKeys> {
    // A pipe could not be read again.
    let metadata = path.metadata().ok();
    let metadata = metadata.filter(|it| it.is_file() && !is_exposed(it))?;
    let mut reader = BufReader::with_capacity(CHUNK_BYTES, File::open(path).ok()?);
    let (mut text, mut sections) = (Vec::new(), Vec::new());
    while reader.read_until(b'"', &mut text).ok()? > 0 {
        if text.ends_with(SECTION_PREFIX) {
            sections.push(decode_section(&mut reader, metadata.len() as usize / 2)?);
            text.push(b'"');
        }
    }
    let mut keys: ReplicaKeys = toml::from_slice(&text).ok()?;
    keys.key_table = keys.key_table.fill_sections(sections)?;
    Some(keys)
}

/// Decodes hexadecimal digits through the next quotation mark.
fn decode_section(reader: &mut impl BufRead, max_byte_count: usize) -> Option<Vec<u8>> {
    // Unused capacity is never mapped, while growing would copy the bytes to new pages.
    let (mut bytes, mut digits) = (Vec::with_capacity(max_byte_count), Vec::new());
    loop {
        digits.clear();
        let mut chunk = reader.by_ref().take(CHUNK_BYTES as u64);
        (chunk.read_until(b'"', &mut digits).ok()).filter(|length| *length > 0)?;
        let is_last = digits.pop_if(|last| *last == b'"').is_some();
        let start = bytes.len();
        bytes.resize(start + digits.len() / 2, 0);
        // A prefix of `0x` leaves too few digits.
        const_hex::decode_to_slice(&digits, &mut bytes[start..]).ok()?;
        if is_last {
            return Some(bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use vumara_protocol::{DeviceId, KeyRange, KeyTable, MacKey, MasterSecret, WrappedKey};

    use super::*;
    use crate::{FormatVersion, Visibility, write_toml};

    #[test]
    fn written_file_is_streamed_and_any_other_is_parsed() {
        let ranges = [0..=3, 4..=5_000].map(|devices| KeyRange {
            devices,
            generations: 0..=7,
        });
        let wrap_key = |device: DeviceId, generation: u16| {
            WrappedKey((u128::from(device.0) << 16 | u128::from(generation)).to_le_bytes())
        };
        let keys = ReplicaKeys {
            format_version: FormatVersion,
            signing_seed: [1; 32],
            master_secret: MasterSecret(MacKey([2; 16])),
            key_table: KeyTable::new(ranges, wrap_key),
        };
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("replica.key");
        write_toml(&path, Visibility::Secret, &keys).unwrap();
        let expected = fs::read_to_string(&path).unwrap();
        let format_keys = |keys: ReplicaKeys| toml::to_string_pretty(&keys).unwrap();
        assert!(format_keys(stream_replica_keys(&path).unwrap()) == expected);

        let prefix = "wrapped_keys = \"";
        for (text, is_valid) in [
            (expected.replacen(prefix, "wrapped_keys=\"", 1), true),
            (expected.replacen(prefix, &format!("{prefix}0x"), 1), false),
            (expected.replacen(prefix, &format!("{prefix}0"), 1), false),
            (expected[..expected.len() - 100].into(), false),
        ] {
            fs::write(&path, text).unwrap();
            assert!(stream_replica_keys(&path).is_none());
            let loaded = ReplicaKeys::load(&path).ok().map(format_keys);
            assert!(loaded.as_ref() == is_valid.then_some(&expected));
        }
    }
}
