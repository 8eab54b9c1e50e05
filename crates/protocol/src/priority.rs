//! How urgent a message between replicas is.

/// The order in which a link sends its messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// Short messages that ordering waits for.
    Vote,
    /// Inputs that ordering waits for.
    Set,
    /// Transfers that only a lagging replica waits for.
    Bulk,
}
