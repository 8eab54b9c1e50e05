//! The frames by which a device obtains its key for a replica's present master secret.

use super::write_frame;
use crate::reader::Reader;
use crate::{DecodeError, DeviceId, Digest, KeyEntry, SecretId, Signature, WrappedKey};

pub(super) const KEY_REQUEST_TYPE: u8 = 14;
pub(super) const KEY_RESPONSE_TYPE: u8 = 15;

/// The most keys that one frame requests or carries.
pub const MAX_REQUESTED_KEY_COUNT: usize = 1024;

const NAME_BYTES: usize = 6;
const ROW_BYTES: usize = NAME_BYTES + size_of::<KeyEntry>();

/// A device and a key generation.
pub type KeyName = (DeviceId, u16);

fn write_name(body: &mut Vec<u8>, name: KeyName) {
    body.extend(name.0.0.to_le_bytes());
    body.extend(name.1.to_le_bytes());
}

fn read_name(reader: &mut Reader<'_>) -> Option<KeyName> {
    Some((DeviceId(reader.read_u32().ok()?), reader.read_u16().ok()?))
}

/// Takes the remaining bytes, which must be a permitted number of rows of `row_bytes` each.
fn read_rows<'a>(reader: &mut Reader<'a>, row_bytes: usize) -> Result<&'a [u8], DecodeError> {
    let rows = std::mem::take(&mut reader.0);
    match rows.len().is_multiple_of(row_bytes) && rows.len() <= MAX_REQUESTED_KEY_COUNT * row_bytes
    {
        true => Ok(rows),
        false => Err(DecodeError::invalid_field(
            "key_list_bytes",
            rows.len() as u64,
        )),
    }
}

/// Asks for a [`KeyResponseFrame`].
#[derive(Clone, Copy, Debug)]
pub struct KeyRequestFrame<'a>(&'a [u8]);

impl<'a> KeyRequestFrame<'a> {
    /// Appends the request for at most [`MAX_REQUESTED_KEY_COUNT`] `names` to `output`.
    pub fn write_frame(output: &mut Vec<u8>, names: &[KeyName]) {
        write_frame(output, KEY_REQUEST_TYPE, |body| {
            names.iter().for_each(|&name| write_name(body, name));
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        read_rows(reader, NAME_BYTES).map(Self)
    }

    /// Iterates over the requested keys.
    pub fn iter_names(&self) -> impl Iterator<Item = KeyName> + use<'a> {
        let mut reader = Reader(self.0);
        std::iter::from_fn(move || read_name(&mut reader))
    }
}

/// A replica's statement of which master secret it has.
#[derive(Clone, Copy, Debug)]
pub struct SignedSecretId {
    /// The secret's name.
    pub id: SecretId,
    /// On `id`, in [`crate::SignatureDomain::SecretId`].
    pub signature: Signature,
}

/// The response to a [`KeyRequestFrame`], which has not been verified.
#[derive(Clone, Copy, Debug)]
pub struct KeyResponseFrame<'a> {
    /// The master secret that the keys follow from.
    pub secret: SignedSecretId,
    rows: &'a [u8],
}

impl<'a> KeyResponseFrame<'a> {
    /// Appends the response with at most [`MAX_REQUESTED_KEY_COUNT`] `entries` to `output`.
    pub fn write_frame(
        output: &mut Vec<u8>,
        secret: &SignedSecretId,
        entries: impl Iterator<Item = (KeyName, KeyEntry)>,
    ) {
        write_frame(output, KEY_RESPONSE_TYPE, |body| {
            body.extend(secret.id.0.0);
            body.extend(secret.signature.0);
            for (name, entry) in entries {
                write_name(body, name);
                body.extend(entry.wrapped_key.0);
                body.extend(entry.check_value);
            }
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            secret: SignedSecretId {
                id: SecretId(Digest(reader.read_array()?)),
                signature: Signature(reader.read_array()?),
            },
            rows: read_rows(reader, ROW_BYTES)?,
        })
    }

    /// Iterates over the entries.
    pub fn iter_entries(&self) -> impl Iterator<Item = (KeyName, KeyEntry)> + use<'a> {
        let mut reader = Reader(self.rows);
        std::iter::from_fn(move || {
            let name = read_name(&mut reader)?;
            let entry = KeyEntry {
                wrapped_key: WrappedKey(reader.read_array().ok()?),
                check_value: reader.read_array().ok()?,
            };
            Some((name, entry))
        })
    }
}
