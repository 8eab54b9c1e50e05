//! What execution tells the rules about a command.

use super::DispatcherSession;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CommandHeader {
    pub session: DispatcherSession,
    pub timestamp_ms: u64,
    pub detection_timestamp_ms: u64,
    pub wait_s: u8,
    pub label_offset_ms: i64,
}

impl CommandHeader {
    pub fn label_expiry(&self, expires_at_ms: u64) -> u64 {
        expires_at_ms.saturating_add_signed(self.label_offset_ms)
    }
}
