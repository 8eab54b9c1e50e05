//! The processor time of a replica's work, in nanoseconds on one core of a current server.

use vumara_consensus::message::Message;

pub(crate) const SIGNING_NS: u64 = 26_000;
pub(crate) const VERIFICATION_NS: u64 = 32_000;
/// The device thread uses 26% of a core at 900,000 inputs a second.
pub(super) const AUTHENTICATED_INPUT_NS: u64 = 290;
pub(super) const POOLED_INPUT_NS: u64 = 60;
pub(super) const EXECUTED_INPUT_NS: u64 = 400;
/// Only a throttled core is charged for sockets: for reading those of 64 gateways, and for writing one batch's answers to them.
pub(super) const SOCKET_READS_NS: u64 = 100_000;
pub(super) const SOCKET_WRITES_NS: u64 = 400_000;
const MESSAGE_NS: u64 = 4_000;
/// Encrypting, hashing or counting one listing.
const LISTING_NS: u64 = 20;

/// The cost of sending `message` to one peer, or of receiving it.
pub(super) fn compute_message_cost(message: &Message) -> u64 {
    let listing_count = match message {
        Message::Set(set) => set.get_input_count() as u64,
        _ => 0,
    };
    MESSAGE_NS + listing_count * LISTING_NS
}
