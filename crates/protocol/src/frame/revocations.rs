//! The frames by which a tool reads the observers that a replica refuses.

use std::collections::BTreeSet;

use super::{split_frame, write_frame};
use crate::DecodeError;

pub(super) const REVOCATION_REQUEST_TYPE: u8 = 42;
const REVOKED_OBSERVERS_TYPE: u8 = 43;
/// One bit for each observer index.
const MAX_BITMAP_BYTES: usize = (1 << u16::BITS) / 8;

/// Asks for [`RevokedObservers`], as a whole frame.
pub const REVOCATION_REQUEST_FRAME: [u8; 3] = [1, 0, REVOCATION_REQUEST_TYPE];

/// A replica's own, unauthenticated list. Bit `i % 8` of byte `i / 8` is set if observer `i` is revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevokedObservers(Vec<u8>);

impl RevokedObservers {
    /// Returns the bitmap of `observers`, without trailing zero bytes.
    pub fn from_set(observers: &BTreeSet<u16>) -> Self {
        let mut bitmap = vec![0; observers.last().map_or(0, |&it| usize::from(it) / 8 + 1)];
        for &observer in observers {
            bitmap[usize::from(observer) / 8] |= 1 << (observer % 8);
        }
        Self(bitmap)
    }

    /// Returns whether `observer` is revoked.
    pub fn contains(&self, observer: u16) -> bool {
        (self.0.get(usize::from(observer) / 8)).is_some_and(|it| it & (1 << (observer % 8)) != 0)
    }

    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, REVOKED_OBSERVERS_TYPE, |body| body.extend(&self.0));
    }

    /// Removes complete frames from `buffer` until one is such a list. The others are not decoded.
    pub fn find_frame(buffer: &mut &[u8]) -> Result<Option<Self>, DecodeError> {
        while let Some((frame_type, body)) = split_frame(buffer, u16::MAX.into())? {
            if frame_type == REVOKED_OBSERVERS_TYPE {
                return match body.0.len() {
                    ..=MAX_BITMAP_BYTES => Ok(Some(Self(body.0.to_vec()))),
                    length => Err(DecodeError::invalid_field("bitmap_bytes", length as u64)),
                };
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_carries_any_set_and_no_longer_bitmap() {
        for observers in [vec![], vec![0, 7, 8], vec![3, u16::MAX]] {
            let mut frame = super::super::PONG_FRAME.to_vec();
            RevokedObservers::from_set(&observers.iter().copied().collect())
                .write_frame(&mut frame);
            let list = RevokedObservers::find_frame(&mut &frame[..]).unwrap();
            let decoded = (0..=u16::MAX).filter(|&it| list.as_ref().unwrap().contains(it));
            assert_eq!(Vec::from_iter(decoded), observers);
        }
        let mut frame = Vec::new();
        RevokedObservers(vec![0; MAX_BITMAP_BYTES + 1]).write_frame(&mut frame);
        assert!(RevokedObservers::find_frame(&mut &frame[..]).is_err());
    }
}
