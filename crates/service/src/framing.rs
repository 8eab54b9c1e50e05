//! The frames of peer and follower connections: a little-endian u32 length and that many bytes.
//! An empty frame is a heartbeat.

use std::io;

/// The size of a frame's length field.
pub const LENGTH_BYTES: usize = 4;

/// Appends a frame with `payload` to `output`.
pub fn write_frame(output: &mut Vec<u8>, payload: &[u8]) {
    let length = u32::try_from(payload.len()).expect("message limits keep a frame below 4 GiB");
    output.extend_from_slice(&length.to_le_bytes());
    output.extend_from_slice(payload);
}

/// Collects received bytes and splits them into frames. Memory grows with the bytes received,
/// never with a declared length.
pub struct FrameBuffer {
    bytes: Vec<u8>,
    consumed_bytes: usize,
    max_frame_bytes: usize,
}

impl FrameBuffer {
    /// Capacity above this is released after an unusually large frame.
    const RETAINED_BYTES: usize = 1 << 20;

    /// Creates a buffer that refuses frames longer than `max_frame_bytes`.
    pub fn new(max_frame_bytes: usize) -> Self {
        Self {
            bytes: Vec::new(),
            consumed_bytes: 0,
            max_frame_bytes,
        }
    }

    /// Returns the number of received bytes that have not been taken.
    pub fn count_pending_bytes(&self) -> usize {
        self.bytes.len() - self.consumed_bytes
    }

    /// Returns the received bytes that have not been taken.
    pub fn get_pending_bytes(&self) -> &[u8] {
        &self.bytes[self.consumed_bytes..]
    }

    /// Changes the limit for the frames that have not been taken.
    pub fn set_max_frame_bytes(&mut self, max_frame_bytes: usize) {
        self.max_frame_bytes = max_frame_bytes;
    }

    /// Adds received bytes.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        if self.consumed_bytes > 0 {
            self.bytes.drain(..self.consumed_bytes);
            self.bytes.shrink_to(Self::RETAINED_BYTES);
            self.consumed_bytes = 0;
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// Removes and returns the payload of the next frame, or `None` if it is incomplete.
    pub fn take_frame(&mut self) -> io::Result<Option<&[u8]>> {
        let Some((length, rest)) =
            self.bytes[self.consumed_bytes..].split_first_chunk::<LENGTH_BYTES>()
        else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > self.max_frame_bytes {
            let message = format!(
                "frame_bytes={length} exceeds max_frame_bytes={}",
                self.max_frame_bytes
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        Ok(rest
            .get(..length)
            .inspect(|_| self.consumed_bytes += LENGTH_BYTES + length))
    }
}
