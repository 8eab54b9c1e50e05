//! The frames that carry an [`UpgradeReport`]. Every release must serve them unchanged.

use super::{split_frame, write_frame};
use crate::{DecodeError, UpgradeReport};

pub(super) const UPGRADE_REQUEST_TYPE: u8 = 40;
const UPGRADE_REPORT_TYPE: u8 = 41;

/// Asks for an [`UpgradeReport`], as a whole frame.
pub const UPGRADE_REQUEST_FRAME: [u8; 3] = [1, 0, UPGRADE_REQUEST_TYPE];

impl UpgradeReport {
    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, UPGRADE_REPORT_TYPE, |body| {
            borsh::to_writer(body, self).expect("writing to a Vec cannot fail");
        });
    }

    /// Removes complete frames from `buffer` until one is a report. The others are not decoded,
    /// because another release may have sent them.
    pub fn find_frame(buffer: &mut &[u8]) -> Result<Option<Self>, DecodeError> {
        while let Some((frame_type, body)) = split_frame(buffer, u16::MAX.into())? {
            if frame_type == UPGRADE_REPORT_TYPE {
                let byte_count = body.0.len() as u64;
                return (borsh::from_slice(body.0).map(Some))
                    .map_err(|_| DecodeError::invalid_field("upgrade_report_bytes", byte_count));
            }
        }
        Ok(None)
    }
}
