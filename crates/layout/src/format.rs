//! What the JSON and the binary form share.

/// The newest version of both forms.
pub(crate) const MAX_VERSION: u32 = 4;
/// The size of file buffers.
pub(crate) const BUFFER_BYTES: usize = 1 << 16;
