//! Receipts, which tell a device when to resend and how much to send, and session hints.

use super::write_frame;
use crate::reader::Reader;
use crate::{DecodeError, DeviceId};

pub(super) const RECEIPT_REQUEST_TYPE: u8 = 18;
pub(super) const RECEIPT_TYPE: u8 = 19;
pub(super) const SESSION_HINT_TYPE: u8 = 20;

/// Appends a request for a [`Receipt`] that returns `timestamp`.
pub fn write_receipt_request_frame(output: &mut Vec<u8>, timestamp: u64) {
    write_frame(output, RECEIPT_REQUEST_TYPE, |body| {
        body.extend_from_slice(&timestamp.to_le_bytes());
    });
}

/// States that the replica has read everything that preceded the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// That of the request.
    pub timestamp: u64,
    /// An unchanged report that arrived longer ago has been ordered and executed, or is lost.
    pub delay_ms: u16,
    /// How many of 255 unchanged reports the cluster takes.
    pub report_share: u8,
}

impl Receipt {
    /// Appends the frame to `output`.
    pub fn write_frame(self, output: &mut Vec<u8>) {
        write_frame(output, RECEIPT_TYPE, |body| {
            body.extend_from_slice(&self.timestamp.to_le_bytes());
            body.extend_from_slice(&self.delay_ms.to_le_bytes());
            body.push(self.report_share);
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            timestamp: reader.read_u64()?,
            delay_ms: reader.read_u16()?,
            report_share: reader.read_u8()?,
        })
    }
}

/// One replica's unordered statement of a device's current session, after an open that names another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SessionHint {
    /// The sender of the open.
    pub device: DeviceId,
    /// The generation of its keys.
    pub generation: u16,
    /// The number that an open must name.
    pub session: u32,
}

impl SessionHint {
    /// Appends the frame to `output`.
    pub fn write_frame(self, output: &mut Vec<u8>) {
        write_frame(output, SESSION_HINT_TYPE, |body| {
            body.extend_from_slice(&self.device.0.to_le_bytes());
            body.extend_from_slice(&self.generation.to_le_bytes());
            body.extend_from_slice(&self.session.to_le_bytes());
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            device: DeviceId(reader.read_u32()?),
            generation: reader.read_u16()?,
            session: reader.read_u32()?,
        })
    }
}
