//! The limits of one connection. They count per device and per connection, so neither another
//! device behind the same gateway nor a replay on another connection uses up a device's limit.
//!
//! A counter for each of a gateway's 50,000 devices would cost two cache misses per input. So only
//! the first few devices of a window, and those of a random sample of the inputs, get a counter.
//! A device within the limit is never affected, and a flooding one is soon sampled.

use foldhash::HashMap;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use vumara_consensus::Micros;
use vumara_protocol::InputHeader;
use vumara_protocol::frame::KeyName;

/// The period over which rates are counted.
pub const RATE_WINDOW_US: Micros = 100_000;
/// The inputs per window that one device may send on one connection, and the pings per window.
/// The excess is dropped. On a gateway, counting starts after 32 more inputs on average.
pub const MAX_INPUTS_PER_WINDOW: u8 = 64;
/// The wrapped keys per window that one connection may request. The excess is dropped.
pub const MAX_KEYS_PER_WINDOW: usize = 8192;
/// After this many dropped bytes, a connection is not read for the rest of the window.
pub const MAX_EXCESS_BYTES_PER_WINDOW: usize = 32 << 10;
/// The same for a connection with several senders, where a pause also delays correct devices.
pub const MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW: usize = 4 << 20;
/// The unsent bytes that any connection may accumulate.
pub const MIN_OUTPUT_LIMIT_BYTES: usize = 256 << 10;
/// The further unsent bytes per device in a gateway's busiest window, estimated from the sample.
const OUTPUT_BYTES_PER_DEVICE: usize = 16 << 10;
const MAX_OUTPUT_LIMIT_BYTES: usize = 256 << 20;
/// The pings that may accompany a request for a part of a statement.
const PING_RESERVE_COUNT: u8 = 8;
/// A dropped frame counts as its payload plus this much.
const FRAME_COST_BYTES: usize = 64;

/// The devices per window that get a counter without being sampled.
const UNSAMPLED_DEVICE_COUNT: usize = 7;
/// One in this many inputs gives its device a counter.
const SAMPLING_INTERVAL: u32 = 32;

pub(super) struct RateLimiter {
    window_end: Micros,
    /// The sender opens too many connections, so no input is admitted for the rest of the window.
    pub(super) is_suspended: bool,
    sampler: SmallRng,
    /// By device and key generation, so that a holder of revoked keys has its own count.
    input_counts: HashMap<(u32, u16), u8>,
    ping_count: u8,
    requested_key_count: usize,
    excess_bytes: usize,
    peak_counter_count: usize,
}

impl RateLimiter {
    /// Devices must not know `seed`, or several of them could take turns to avoid the sample.
    pub(super) fn new(seed: u64) -> Self {
        Self {
            window_end: 0,
            is_suspended: false,
            sampler: SmallRng::seed_from_u64(seed),
            input_counts: HashMap::default(),
            ping_count: 0,
            requested_key_count: 0,
            excess_bytes: 0,
            peak_counter_count: 0,
        }
    }

    pub(super) fn advance_clock(&mut self, now: Micros) {
        if now >= self.window_end {
            self.window_end = now.saturating_add(RATE_WINDOW_US);
            self.is_suspended = false;
            self.input_counts.clear();
            self.ping_count = 0;
            self.requested_key_count = 0;
            self.excess_bytes = 0;
        }
    }

    /// Counts an authenticated input, and returns whether it is within the limit.
    #[inline]
    pub(super) fn admit_input(&mut self, header: &InputHeader, payload_bytes: usize) -> bool {
        if self.is_suspended {
            self.excess_bytes += FRAME_COST_BYTES + payload_bytes;
            return false;
        }
        let key = (header.device.0, header.generation);
        if let Some(count) = self.input_counts.get_mut(&key) {
            return admit_frame(count, &mut self.excess_bytes, payload_bytes);
        }
        if self.input_counts.len() < UNSAMPLED_DEVICE_COUNT
            || self.sampler.next_u32().is_multiple_of(SAMPLING_INTERVAL)
        {
            self.input_counts.insert(key, 1);
            self.peak_counter_count = self.peak_counter_count.max(self.input_counts.len());
        }
        true
    }

    /// Counts a ping, and returns whether it is within the limit.
    pub(super) fn admit_ping(&mut self) -> bool {
        admit_frame(&mut self.ping_count, &mut self.excess_bytes, 0)
    }

    /// Stops reading a single device for the rest of the window if its next few pings would be dropped.
    /// It requests each part of a statement only once, and as soon as it has the previous one.
    pub(super) fn pause_near_ping_limit(&mut self) {
        if self.ping_count >= MAX_INPUTS_PER_WINDOW - PING_RESERVE_COUNT {
            self.excess_bytes = self.excess_bytes.max(MAX_EXCESS_BYTES_PER_WINDOW + 1);
        }
    }

    /// Counts a frame that passes no input on like a dropped one, so a flood pauses the connection.
    pub(super) fn charge_frame(&mut self, payload_bytes: usize) {
        self.excess_bytes += FRAME_COST_BYTES + payload_bytes;
    }

    /// Counts a request for `key_count` keys, and returns whether it is within the limit.
    pub(super) fn admit_key_request(&mut self, key_count: usize) -> bool {
        self.requested_key_count += key_count.max(1);
        let is_admitted = self.requested_key_count <= MAX_KEYS_PER_WINDOW;
        if !is_admitted {
            self.charge_frame(key_count * size_of::<KeyName>());
        }
        is_admitted
    }

    pub(super) fn get_resume_time(&self, now: Micros, is_gateway: bool) -> Option<Micros> {
        let max_excess_bytes = if is_gateway {
            MAX_GATEWAY_EXCESS_BYTES_PER_WINDOW
        } else {
            MAX_EXCESS_BYTES_PER_WINDOW
        };
        (self.excess_bytes > max_excess_bytes && now < self.window_end).then_some(self.window_end)
    }

    #[inline]
    pub(super) fn get_output_limit(&self) -> usize {
        let sampled_count = (self.peak_counter_count).saturating_sub(UNSAMPLED_DEVICE_COUNT);
        let device_count = sampled_count * SAMPLING_INTERVAL as usize;
        (MIN_OUTPUT_LIMIT_BYTES + device_count * OUTPUT_BYTES_PER_DEVICE)
            .min(MAX_OUTPUT_LIMIT_BYTES)
    }
}

#[inline]
fn admit_frame(count: &mut u8, excess_bytes: &mut usize, payload_bytes: usize) -> bool {
    let is_admitted = *count < MAX_INPUTS_PER_WINDOW;
    if is_admitted {
        *count += 1;
    } else {
        *excess_bytes += FRAME_COST_BYTES + payload_bytes;
    }
    is_admitted
}
