//! Subscriptions, and the hints that tell a device to repeat its input.

use super::write_frame;
use crate::reader::Reader;
use crate::{DecodeError, DeviceId};

pub(super) const SUBSCRIBE_TYPE: u8 = 16;
pub(super) const NOTIFICATION_TYPE: u8 = 17;
pub(super) const OCCUPATION_TYPE: u8 = 21;

/// The devices that one [`NotificationFrame`] or [`OccupationFrame`] may name.
pub const MAX_NOTIFIED_DEVICE_COUNT: usize = 1024;

const DEVICE_BYTES: usize = size_of::<u32>();
const OCCUPATION_BYTES: usize = DEVICE_BYTES + size_of::<u32>();

/// The optional frames that a connection receives. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Subscription {
    /// A [`NotificationFrame`] for any device whose newest input the connection has carried.
    pub has_notifications: bool,
    /// A [`super::SessionHint`] for each open that names a wrong session.
    pub has_session_hints: bool,
    /// With `has_notifications`, an [`OccupationFrame`] replaces the notifications that it can express.
    pub has_occupations: bool,
    /// One [`super::HistoryFrame`], before the first response after the connection's first valid input.
    pub has_history: bool,
}

impl Subscription {
    /// Asks only for notifications.
    pub const NOTIFICATIONS: Self = Self {
        has_notifications: true,
        has_session_hints: false,
        has_occupations: false,
        has_history: false,
    };

    /// Appends the Subscribe frame to `output`.
    pub fn write_frame(self, output: &mut Vec<u8>) {
        write_frame(output, SUBSCRIBE_TYPE, |body| {
            body.push(
                u8::from(self.has_notifications)
                    | u8::from(self.has_session_hints) << 1
                    | u8::from(self.has_occupations) << 2
                    | u8::from(self.has_history) << 3,
            );
        });
    }

    /// Ignores reserved bits, which a newer device may set.
    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let kinds = reader.read_u8()?;
        Ok(Self {
            has_notifications: kinds & 1 != 0,
            has_session_hints: kinds & 2 != 0,
            has_occupations: kinds & 4 != 0,
            has_history: kinds & 8 != 0,
        })
    }
}

/// One replica's claim that the answers to some devices' newest inputs are outdated. Only the
/// preceding seal authenticates it.
#[derive(Clone, Copy, Debug)]
pub struct NotificationFrame<'a> {
    /// The answers were outdated after the final batch at this height.
    pub height: u64,
    /// A sensor's repetition has priority under overload.
    pub is_urgent: bool,
    devices: &'a [u8],
}

impl<'a> NotificationFrame<'a> {
    /// Appends one frame per [`MAX_NOTIFIED_DEVICE_COUNT`] `devices` to `output`.
    pub fn write_frames(output: &mut Vec<u8>, height: u64, is_urgent: bool, devices: &[DeviceId]) {
        for chunk in devices.chunks(MAX_NOTIFIED_DEVICE_COUNT) {
            write_frame(output, NOTIFICATION_TYPE, |body| {
                body.extend_from_slice(&height.to_le_bytes());
                body.push(is_urgent.into());
                body.extend(chunk.iter().flat_map(|device| device.0.to_le_bytes()));
            });
        }
    }

    pub(super) fn read_body(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let height = reader.read_u64()?;
        let is_urgent = match reader.read_u8()? {
            flag @ 0..=1 => flag == 1,
            flag => return Err(DecodeError::invalid_field("is_urgent", flag)),
        };
        let devices = read_device_list(reader, DEVICE_BYTES)?;
        Ok(Self {
            height,
            is_urgent,
            devices,
        })
    }

    /// Iterates over the notified devices.
    pub fn iter_devices(&self) -> impl ExactSizeIterator<Item = DeviceId> + use<'a> {
        let (devices, _) = self.devices.as_chunks();
        (devices.iter()).map(|&bytes| DeviceId(u32::from_le_bytes(bytes)))
    }
}

/// One replica's claim that blocks which some trains' newest answers show as `Clear` have become
/// `Occupied`, and that nothing else in those answers is outdated. Only the preceding seal authenticates it.
#[derive(Clone, Copy, Debug)]
pub struct OccupationFrame<'a> {
    /// The final batch with the reports.
    pub height: u64,
    entries: &'a [u8],
}

impl<'a> OccupationFrame<'a> {
    /// Appends one frame per [`MAX_NOTIFIED_DEVICE_COUNT`] `entries` to `output`. Each is a train and
    /// a segment that it holds.
    pub fn write_frames(output: &mut Vec<u8>, height: u64, entries: &[(DeviceId, u32)]) {
        for chunk in entries.chunks(MAX_NOTIFIED_DEVICE_COUNT) {
            write_frame(output, OCCUPATION_TYPE, |body| {
                body.extend_from_slice(&height.to_le_bytes());
                for (device, segment) in chunk {
                    body.extend_from_slice(&device.0.to_le_bytes());
                    body.extend_from_slice(&segment.to_le_bytes());
                }
            });
        }
    }

    pub(super) fn read_body(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            height: reader.read_u64()?,
            entries: read_device_list(reader, OCCUPATION_BYTES)?,
        })
    }

    /// Iterates over the trains, each with its segment.
    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = (DeviceId, u32)> + use<'a> {
        let (entries, _) = self.entries.as_chunks::<OCCUPATION_BYTES>();
        (entries.iter().map(|&bytes| u64::from_le_bytes(bytes)))
            .map(|entry| (DeviceId(entry as u32), (entry >> u32::BITS) as u32))
    }
}

/// Takes the rest of `reader`, which must be 1 to [`MAX_NOTIFIED_DEVICE_COUNT`] entries of `entry_bytes`.
fn read_device_list<'a>(
    reader: &mut Reader<'a>,
    entry_bytes: usize,
) -> Result<&'a [u8], DecodeError> {
    let entries = std::mem::take(&mut reader.0);
    if !entries.len().is_multiple_of(entry_bytes)
        || !(1..=MAX_NOTIFIED_DEVICE_COUNT).contains(&(entries.len() / entry_bytes))
    {
        let byte_count = entries.len() as u64;
        return Err(DecodeError::invalid_field("device_list_bytes", byte_count));
    }
    Ok(entries)
}
