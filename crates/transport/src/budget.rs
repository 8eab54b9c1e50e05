//! The one limit on a peer: the processor time that its traffic may cost.
//!
//! Costs are estimates in nanoseconds, never measurements, so that a preempted thread does not
//! charge a correct peer.

use std::time::{Duration, Instant};

/// Reading and decrypting a datagram.
pub(crate) const DATAGRAM_NS: u64 = 2_000;
/// A byte of a link's frames: decrypting, copying and decoding it.
pub(crate) const FRAME_BYTE_NS: u64 = 2;
/// Any other byte. It can be a QUIC frame of its own, such as `PING` or `PADDING`.
pub(crate) const CONTROL_BYTE_NS: u64 = 40;
/// Looking up one shard or range.
pub(crate) const LOOKUP_NS: u64 = 100;
/// Decoding and handling a message.
pub(crate) const MESSAGE_NS: u64 = 10_000;
/// A handshake, and what the replica sends on a new link.
const HANDSHAKE_NS: u64 = 1_000_000;

/// A peer may use one core divided by this.
const CORE_DIVISOR: u32 = 8;
const BURST_NS: i64 = 20_000_000;
/// Beyond this debt, even datagrams that were already read are dropped.
const OVERDRAFT_NS: i64 = 4_000_000;
/// An exhausted budget is used again when it holds this much, which limits wake-ups.
const RESUME_NS: i64 = 100_000;

/// A token bucket of processor time.
pub struct Budget {
    balance_ns: i64,
    refilled_at: Instant,
}

impl Budget {
    /// Creates a full budget.
    pub fn new(now: Instant) -> Self {
        Self::with_balance(now, BURST_NS)
    }

    pub(crate) fn with_balance(now: Instant, balance_ns: i64) -> Self {
        Self {
            balance_ns,
            refilled_at: now,
        }
    }

    /// Returns the income since the last call, in nanoseconds.
    pub(crate) fn refill_balance(&mut self, now: Instant) -> i64 {
        let income = now.saturating_duration_since(self.refilled_at) / CORE_DIVISOR;
        self.balance_ns = (self.balance_ns + income.as_nanos() as i64).min(BURST_NS);
        self.refilled_at = self.refilled_at.max(now);
        income.as_nanos() as i64
    }

    /// The debt is bounded, so a repaired peer waits for at most 64 ms.
    pub(crate) fn charge_work(&mut self, work_ns: u64) {
        self.balance_ns = (self.balance_ns.saturating_sub_unsigned(work_ns)).max(-2 * OVERDRAFT_NS);
    }

    pub(crate) fn charge_handshake(&mut self) {
        self.charge_work(HANDSHAKE_NS);
    }

    pub(crate) fn get_balance_ns(&self) -> i64 {
        self.balance_ns
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        self.balance_ns < -OVERDRAFT_NS
    }

    /// Returns when the owner's sockets may be read.
    pub(crate) fn get_resume_time(&self) -> Instant {
        let missing_ns = if self.balance_ns > 0 {
            0
        } else {
            RESUME_NS - self.balance_ns
        };
        self.refilled_at + Duration::from_nanos(missing_ns as u64) * CORE_DIVISOR
    }
}
