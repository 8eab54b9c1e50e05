//! The frames that carry the chain of configurations. A link is opaque here.

use super::write_frame;

pub(super) const LINK_REQUEST_TYPE: u8 = 32;
pub(super) const LINK_TYPE: u8 = 33;

/// The longest encoded link: room for 3 signatures with the longest paths.
pub const MAX_LINK_BYTES: usize = 4 << 10;
/// The longest frame that carries a link.
pub const MAX_LINK_FRAME_BYTES: usize = 7 + MAX_LINK_BYTES;

/// Appends a device's request for the links from configuration `first_number` on.
pub fn write_link_request_frame(output: &mut Vec<u8>, first_number: u32) {
    write_frame(output, LINK_REQUEST_TYPE, |body| {
        body.extend_from_slice(&first_number.to_le_bytes());
    });
}

/// One link, which has not been verified.
#[derive(Clone, Copy, Debug)]
pub struct LinkFrame<'a> {
    /// The configuration that it claims to lead to.
    pub number: u32,
    /// At most [`MAX_LINK_BYTES`].
    pub encoding: &'a [u8],
}

impl LinkFrame<'_> {
    /// Appends the frame to `output`.
    pub fn write_frame(&self, output: &mut Vec<u8>) {
        write_frame(output, LINK_TYPE, |body| {
            body.extend_from_slice(&self.number.to_le_bytes());
            body.extend_from_slice(self.encoding);
        });
    }
}
