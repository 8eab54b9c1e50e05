//! Turns the bytes of one peer's connections into messages, within that peer's budget.

use std::io;
use std::time::{Duration, Instant};

use vumara_consensus::message::Message;
use vumara_protocol::REPLICA_COUNT;

use super::allowance::Allowance;
use super::compression::expand_frame;
use super::fragments::{Assembler, FRAGMENT_TAG};
use super::link::Link;
use super::{LinkLimits, SILENCE_TIMEOUT};

/// A peer's receive budget is renewed this often.
const BUDGET_PERIOD: Duration = Duration::from_millis(5);
/// About 10 times what a correct peer sends at 1,000 views per second.
pub(super) const FRAMES_PER_PERIOD: usize = 300;
/// A correct response to a peer has under half as many batches.
pub(super) const MAX_BATCHES_PER_MESSAGE: u32 = 4_096;
/// A frame, or a batch in a frame, costs as much as this many bytes.
pub(super) const ITEM_COST_BYTES: usize = 512;
pub(super) const MIN_BYTES_PER_S: usize = 8_000_000;
/// Above the requests of a peer that is catching up, which the other peers do not match.
pub(super) const MIN_FRAMES_PER_S: usize = 4_000;
pub(super) const BURST_FRAME_COUNT: usize = 2_000;
const OFFENDER_BURST_FRACTION: f64 = 0.1;

pub(super) struct MessageReceiver {
    pub budget_end: Instant,
    /// An overdraft is repaid before anything more is read.
    byte_allowance: Allowance,
    /// Reveals a flood of small messages long before their bytes do.
    frame_allowance: Allowance,
    remaining_frames: usize,
    remaining_bytes: usize,
    assembler: Assembler,
    limits: LinkLimits,
}

impl MessageReceiver {
    pub fn new(limits: LinkLimits, now: Instant) -> Self {
        Self {
            budget_end: now,
            byte_allowance: Allowance::new(MIN_BYTES_PER_S, limits.max_queue_bytes, now),
            frame_allowance: Allowance::new(MIN_FRAMES_PER_S, BURST_FRAME_COUNT, now),
            remaining_frames: FRAMES_PER_PERIOD,
            remaining_bytes: limits.bytes_per_period,
            assembler: Assembler::new(limits.max_frame_bytes),
            limits,
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.remaining_frames == 0 || self.remaining_bytes == 0
    }

    /// Returns the smoothed bytes and frames per second.
    pub fn get_rates(&self) -> (f64, f64) {
        (self.byte_allowance.rate, self.frame_allowance.rate)
    }

    /// Returns whether the peer is within its allowances. `rates` has those of every replica.
    pub fn renew_budget(&mut self, now: Instant, rates: [(f64, f64); REPLICA_COUNT]) -> bool {
        let byte_credit = (self.byte_allowance).renew_credit(now, rates.map(|rate| rate.0));
        let frame_credit = (self.frame_allowance).renew_credit(now, rates.map(|rate| rate.1));
        self.frame_allowance.cancel_overdraft();
        self.budget_end = now + BUDGET_PERIOD;
        self.remaining_frames = FRAMES_PER_PERIOD;
        self.remaining_bytes = byte_credit.min(self.limits.bytes_per_period);
        byte_credit > 0 && frame_credit > 0
    }

    /// Withdraws the credit that accrued without a link, and most of an offender's burst.
    pub fn record_new_link(&mut self, now: Instant, is_offender: bool) {
        let fraction = if is_offender {
            OFFENDER_BURST_FRACTION
        } else {
            1.0
        };
        self.byte_allowance.limit_credit(now, fraction);
        self.frame_allowance.limit_credit(now, fraction);
    }

    /// Drops incomplete frames, whose identifiers a restarted peer will use again.
    pub fn discard_fragments(&mut self) {
        self.assembler = Assembler::new(self.limits.max_frame_bytes);
    }

    /// Reads and decodes messages until the socket is drained or the budget is spent.
    pub fn receive_messages(
        &mut self,
        link: &mut Link,
        scratch: &mut [u8],
        now: Instant,
        mut deliver: impl FnMut(Message),
    ) -> io::Result<()> {
        // After this process was paused, the last poll says nothing about the socket.
        link.socket.is_readable |= now >= link.last_received + SILENCE_TIMEOUT;
        loop {
            while self.remaining_frames > 0
                && let Some(frame) = link.inbound.take_frame()?
            {
                self.remaining_frames -= 1;
                self.byte_allowance.spend_credit(ITEM_COST_BYTES);
                self.frame_allowance.spend_credit(1);
                match frame.first() {
                    None => {}
                    Some(&FRAGMENT_TAG) => {
                        if let Some(frame) = self.assembler.add_fragment(frame)? {
                            deliver(self.decode_message(&frame)?);
                        }
                    }
                    Some(_) => deliver(self.decode_message(frame)?),
                }
            }
            if self.is_throttled() {
                // Unread data is not silence.
                link.last_received = now;
                return Ok(());
            }
            if !link.socket.is_readable {
                return Ok(());
            }
            let byte_count = link.read_socket(scratch, now)?;
            self.spend_bytes(byte_count);
        }
    }

    fn spend_bytes(&mut self, byte_count: usize) {
        self.byte_allowance.spend_credit(byte_count);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(byte_count);
    }

    fn decode_message(&mut self, frame: &[u8]) -> io::Result<Message> {
        let encoded = expand_frame(frame, self.limits.max_frame_bytes)?;
        // The budget limits decoding work, so it counts the expanded bytes.
        let added_bytes = encoded.len().saturating_sub(frame.len());
        if added_bytes > self.remaining_bytes {
            self.remaining_frames = 0;
        }
        self.spend_bytes(added_bytes);
        let batch_count = Message::count_encoded_batches(&encoded);
        if batch_count > MAX_BATCHES_PER_MESSAGE {
            let message = format!("batch_count={batch_count} exceeds {MAX_BATCHES_PER_MESSAGE}");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        (self.byte_allowance).spend_credit(batch_count as usize * ITEM_COST_BYTES);
        borsh::from_slice(&encoded)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    }
}
