//! Every timeout and interval of the client. `journal/radio.md` has the measurements.
//!
//! No timeout discards work that might still succeed: a silent connection and a slow handshake stay
//! open beside their replacements. So the timeouts can suit a fast network and be harmless on radio.
//!
//! - **An invalid signature or frame:** The vote is discarded, and the connection is replaced.
//! - **A replica signs each answer separately:** 500 such roots a second are verified. The rest
//!   wait for a shared root or a resend.
//! - **An input is superseded:** The newest 3 are counted, and ever fewer of the older ones,
//!   so that some outlive any round trip. A superseded certificate can only shrink a permission.
//! - **No certified answer for 250 ms:** The client asks for receipts, and resends the input once 3
//!   replicas have finished with it. A connection whose receipt is late gets no resend and no
//!   unchanged report.
//! - **The cluster is overloaded:** Sensors skip the unchanged reports beyond the share in the
//!   receipts. One without a successor is sent an interval later.
//! - **No answer for 5 s:** A probe, at most one a second plus 8 per lost session. If the session
//!   is lost, the newest input is sent again in a new one.
//! - **A connection is silent after a receipt request:** After 200 ms, two round trips and 15 µs
//!   per device, it is replaced, unless it responds first. The round trip is the third shortest,
//!   and includes the queue of a congested link.
//! - **A command or reply of over 1 KiB on a slow link:** After one replacement, the connection may
//!   be silent for 20 s.
//! - **A replica is unreachable:** An attempt every 150 ms, or 25 ms if refused, and fewer on a
//!   slow link. With more than 3 unreachable, they take turns 50 ms apart.
//! - **A connection fails within 1 s:** Backoff from 25 ms to 400 ms, or to 1.6 s after invalid
//!   bytes
//! - **A replica reads slowly:** Inputs queue, up to 16 KiB plus 2 frames per device.

use crate::Micros;

/// The granularity of all timers.
pub(crate) const SWEEP_INTERVAL_US: Micros = 20_000;

/// A response is overdue this long after the round trip. A connection that is silent for so long
/// after an input is asked for a receipt, one whose request queues for so long gets no unchanged
/// reports, and a connection attempt that takes so long is joined by another.
pub(crate) const OVERDUE_US: Micros = 150_000;
/// A connection is suspected if it is silent after a receipt request for this long, plus two round trips.
pub(crate) const RESPONSE_TIMEOUT_US: Micros = 200_000;
/// Each device lengthens that timeout by this much, since the request queues behind their inputs.
pub(crate) const RESPONSE_TIMEOUT_PER_DEVICE_US: Micros = 15;
/// Bounds the round trip of one connection, which a pause of its replica would inflate.
pub(crate) const MAX_ROUND_TRIP_US: Micros = 1_000_000;
/// Bounds the round trip of a group, which includes the queue of a congested link.
pub(crate) const MAX_CONGESTED_ROUND_TRIP_US: Micros = 8_000_000;
/// A suspected connection or a connection attempt is closed after this time, plus two round trips.
pub(crate) const CLOSE_TIMEOUT_US: Micros = 3_000_000;
/// The lifetime of a channel's oldest attempt. Attempts can fill the queues of a thin link, and then
/// only one that outlasts those measures the round trip, which slows the others down.
pub(crate) const MAX_HANDSHAKE_US: Micros = 60_000_000;
/// The time in which a long command and its answer must cross a slow link. 7 copies of the longest
/// frame take 17.5 s at 64 kbit/s.
pub(crate) const TRANSFER_TIMEOUT_US: Micros = 20_000_000;
/// How long a replica that sends a statement keeps another one waiting. Three copies of a manifest of
/// 80 KB take this long at 32 kbit/s.
pub(crate) const MAX_TURN_US: Micros = 60_000_000;

/// A connection's votes count for this long after the client chose the newest nonce that the replica
/// has sealed. It exceeds [`NONCE_INTERVAL_US`] plus twice [`MAX_ROUND_TRIP_US`].
pub(crate) const VOTE_LIFETIME_US: Micros = 3_000_000;
/// A connection's nonce is renewed with the first input after this time.
pub(crate) const NONCE_INTERVAL_US: Micros = 250_000;

/// The interval between two attempts on a replica that is not known to be reachable.
pub(crate) const PROBE_INTERVAL_US: Micros = 25_000;
/// The interval between a group's repeated attempts, over all replicas. It keeps the handshakes of
/// an outage near the bytes that a train sends anyway.
pub(crate) const GROUP_DIAL_INTERVAL_US: Micros = 50_000;
/// The mean interval between two attempts on a reachable replica.
pub(crate) const DIAL_INTERVAL_US: Micros = 125;
/// A connection that the replica ends or misuses within this time is replaced with backoff, which
/// doubles from [`PROBE_INTERVAL_US`].
pub(crate) const STABLE_AFTER_US: Micros = 1_000_000;
/// The longest backoff from a replica that breaks the protocol.
pub(crate) const MAX_BACKOFF_US: Micros = 1_600_000;
/// The longest backoff from one that only ends connections, as a restarting correct replica does.
pub(crate) const MAX_IO_BACKOFF_US: Micros = 400_000;

/// The interval at which a network client without connections to an area reads one replica's Hello.
pub(crate) const EPOCH_CHECK_INTERVAL_US: Micros = 10_000_000;

/// While an adopted epoch has not answered, the time before one replica is dialled at its former address,
/// and for each.
pub(crate) const ADDRESS_SEARCH_INTERVAL_US: Micros = 5_000_000;

/// The time between two writes of a replica to a busy gateway. At 500 batches a second it halves
/// the packets, and adds 1 ms to the mean wait.
pub(crate) const DEFAULT_ANSWER_INTERVAL_MS: u8 = 4;

/// A train repeats its request at most once per this time, after a burst of 4.
pub(crate) const REPETITION_INTERVAL_US: Micros = 100_000;
/// A waiting train repeats its request this long after the last one. Its ticket ends 6 s after that at the earliest.
pub(crate) const TICKET_RENEWAL_INTERVAL_US: Micros = 4_000_000;
/// A connection's notifications count up to one per this time and device, after a burst of 1 s.
pub(crate) const NOTIFICATION_INTERVAL_US: Micros = 20_000;

/// An input without an answer after this time makes its group ask for receipts. A replica that
/// restores its state drops its pool, and a device that reaches only 3 then depends on the resend.
pub(crate) const RESEND_TIMEOUT_US: Micros = 250_000;
/// An input counts as lost if it is this much older than the delay that a receipt states.
pub(crate) const RESEND_MARGIN_US: Micros = 200_000;
/// The time between the receipt requests for overdue inputs, plus two round trips. The delay in the
/// last receipt lengthens it up to [`RESEND_TIMEOUT_US`].
pub(crate) const RECEIPT_INTERVAL_US: Micros = 80_000;
/// How long the share in a receipt applies.
pub(crate) const REPORT_SHARE_LIFETIME_US: Micros = 1_000_000;
