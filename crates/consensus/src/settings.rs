//! Settings and size limits. None of them affects safety.

use crate::timing::{MAX_HOP_BOUND, MAX_TICK_INTERVAL, MIN_TICK_INTERVAL};
use crate::{MILLISECOND, Micros};
use serde::{Deserialize, Serialize};
use vumara_protocol::{DeviceRoster, REPLICA_COUNT};

/// The most inputs in any set, whatever the roster.
pub const MAX_SET_INPUTS: usize = 131_072;

/// The tunable values of a replica. The defaults suit one machine as well as distant sites.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Settings {
    /// The shortest time between two ticks that this replica proposes. It applies while a replica
    /// starts or a key is replaced, which takes a fixed number of ticks.
    pub min_tick_interval_us: Micros,
    /// The time between two ticks while devices send inputs. Lower values trade processor time and
    /// disk writes for latency.
    pub tick_interval_us: Micros,
    /// The same while no device sends any.
    pub idle_tick_interval_us: Micros,
    /// The hop bound on links without delay. It should exceed the scheduling delays of correct replicas.
    pub min_hop_bound_us: Micros,
    /// Δ: the longest time from a correct replica's decision to send a vote until another has handled it,
    /// including clock skew. The longest wait follows from it. All replicas should have the same value.
    pub max_hop_ms: u64,
    /// A checkpoint follows the first period that ends in each such interval of batch time, and
    /// comes after 4,096 ticks at the latest, or sooner under load. Sets state it, and the median counts.
    pub checkpoint_interval_ms: u64,
    /// The rate at which each peer may fetch batches and snapshot chunks.
    pub serving_bytes_per_s: u64,
    /// From this many devices on, only 3 replicas list an unchanged report at first. That halves the
    /// cost of ordering, but such a report waits 2.5 ticks' latencies instead of 1 if one of the 3 fails.
    /// So it is off up to 3 times the national load. See `journal/ordering-cost.md`.
    pub report_sharing_device_count: u64,
    /// Replaces [`Limits::max_log_bytes`], so that a simulation reaches it. No file can set it.
    #[serde(skip)]
    pub max_log_bytes: Option<usize>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            min_tick_interval_us: 2 * MILLISECOND,
            tick_interval_us: 8 * MILLISECOND,
            idle_tick_interval_us: MAX_TICK_INTERVAL,
            min_hop_bound_us: 5 * MILLISECOND,
            max_hop_ms: 155,
            checkpoint_interval_ms: 8_000,
            serving_bytes_per_s: 32 << 20,
            report_sharing_device_count: 200_000,
            max_log_bytes: None,
        }
    }
}

impl Settings {
    /// Checks every field's range. The error names the field and its value.
    pub fn validate(&self) -> Result<(), String> {
        let ranges = [
            (
                "min_tick_interval_us",
                self.min_tick_interval_us,
                MIN_TICK_INTERVAL..=MAX_TICK_INTERVAL,
            ),
            (
                "tick_interval_us",
                self.tick_interval_us,
                MIN_TICK_INTERVAL..=MAX_TICK_INTERVAL,
            ),
            (
                "idle_tick_interval_us",
                self.idle_tick_interval_us,
                MIN_TICK_INTERVAL..=MAX_TICK_INTERVAL,
            ),
            (
                "min_hop_bound_us",
                self.min_hop_bound_us,
                MILLISECOND..=MAX_HOP_BOUND,
            ),
            ("max_hop_ms", self.max_hop_ms, 20..=200),
            (
                "checkpoint_interval_ms",
                self.checkpoint_interval_ms,
                10..=60_000,
            ),
            (
                "serving_bytes_per_s",
                self.serving_bytes_per_s,
                1 << 18..=1 << 34,
            ),
        ];
        match (ranges.iter()).find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(format!(
                "{name}={value} must be from {} to {}",
                range.start(),
                range.end()
            )),
            None => Ok(()),
        }
    }
}

/// Size limits, which follow from the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// The most inputs that this replica lists per 32 ms of an overload. The set of a burst can have 8 times as many.
    pub max_set_inputs: usize,
    /// The most bytes of packed payloads that it lists in one set.
    pub max_set_payload_bytes: usize,
    /// The longest encoded set that it takes from a peer, whose roster may have doubled.
    pub max_set_bytes: usize,
    /// The longest encoded message that a correct replica sends.
    pub max_message_bytes: usize,
    /// A replica that holds this many bytes of batches stops ordering at the next checkpoint, until
    /// it can prune.
    pub max_retained_bytes: usize,
    /// The same for the log's records. A checkpoint follows once the sets can take half of it, which
    /// leaves the other half for that checkpoint to become stable.
    pub max_log_bytes: usize,
}

impl Limits {
    /// Computes the limits of a cluster with `roster`.
    pub fn new(roster: &DeviceRoster) -> Self {
        /// The longest encoded input header.
        const MAX_HEADER_BYTES: usize = 32;
        let device_count = roster.device_count() as usize;
        // Each device sends every 2 s, so this is 4 times the traffic of the longest tick.
        let max_set_inputs = (device_count / 32).clamp(4_096, MAX_SET_INPUTS);
        let max_set_payload_bytes = max_set_inputs * 16;
        let max_set_bytes = 2 * (max_set_inputs * MAX_HEADER_BYTES + max_set_payload_bytes);
        let max_retained_bytes = (device_count * 1_024).max(128 << 20);
        Self {
            max_set_inputs,
            max_set_payload_bytes,
            max_set_bytes,
            max_message_bytes: REPLICA_COUNT * max_set_bytes + (1 << 20),
            max_retained_bytes,
            max_log_bytes: 3 * max_retained_bytes,
        }
    }
}
