//! The frames by which a device shows a replica a certificate that its history may lack.

use super::write_frame;
use crate::reader::Reader;
use crate::{AnswerCertificate, DecodeError};

pub(super) const HISTORY_TYPE: u8 = 22;
pub(super) const CERTIFICATE_TYPE: u8 = 23;

/// A certificate with a longer decision is not shown, so any other fits into a frame.
pub const MAX_SHOWN_DECISION_BYTES: usize = 1024;

/// How much of the cluster's history a replica's process has seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryFrame {
    /// That of the snapshot from which the process has started.
    pub start_height: u64,
    /// That of its last executed batch.
    pub executed_height: u64,
    /// The time since its start.
    pub uptime_ms: u64,
}

impl HistoryFrame {
    /// Returns whether the replica may lack the answer at `height` to an input that was first sent
    /// `age_ms` ago: it has not reached that height, or may have started from an older copy since.
    pub fn may_lack_answer(self, height: u64, age_ms: u64) -> bool {
        height > self.executed_height || (height > self.start_height && age_ms >= self.uptime_ms)
    }

    /// Appends the frame to `output`.
    pub fn write_frame(self, output: &mut Vec<u8>) {
        let fields = [self.start_height, self.executed_height, self.uptime_ms];
        write_frame(output, HISTORY_TYPE, |body| {
            body.extend(fields.map(u64::to_le_bytes).as_flattened())
        });
    }

    pub(super) fn read_body(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self {
            start_height: reader.read_u64()?,
            executed_height: reader.read_u64()?,
            uptime_ms: reader.read_u64()?,
        })
    }
}

/// An answer's certificate that has not been decoded.
#[derive(Clone, Copy, Debug)]
pub struct CertificateFrame<'a>(pub(super) &'a [u8]);

impl CertificateFrame<'_> {
    /// Appends the frame with `certificate`, whose decision has at most [`MAX_SHOWN_DECISION_BYTES`].
    pub fn write_frame(output: &mut Vec<u8>, certificate: &AnswerCertificate) {
        write_frame(output, CERTIFICATE_TYPE, |body| {
            borsh::to_writer(body, certificate).expect("writing to a Vec cannot fail")
        });
    }

    /// Returns the unverified certificate.
    pub fn decode(self) -> Result<AnswerCertificate, DecodeError> {
        let create_error = |_| DecodeError::invalid_field("certificate_bytes", self.0.len() as u64);
        borsh::from_slice(self.0).map_err(create_error)
    }
}
