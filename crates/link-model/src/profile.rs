//! The properties of one kind of link.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{MILLISECOND, MTU_BYTES, Micros, SECOND};

const MAX_PERIOD_S: u64 = 86_400;

/// Rates, queues and losses apply to each direction. Each link has its own random offset in each period.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkProfile {
    /// Of a cell, with all headers counted.
    pub rate_bit_s: u64,
    /// Of a cell, including the packet that it is sending.
    pub queue_bytes: u64,
    /// The links that share one cell.
    pub links_per_cell: u32,
    /// Without queueing and serialization.
    pub round_trip_ms: u64,
    /// Of the packets.
    pub loss_percent: f64,
    /// The link layer's framing of each packet.
    pub overhead_bytes: u64,
    /// For how long a link carries nothing when it changes the cell.
    pub gap_ms: u64,
    /// 0 means never, as for the other periods.
    pub gap_period_s: u64,
    /// For how long a link carries nothing when its call is lost.
    pub lost_call_ms: u64,
    /// The time between two lost calls.
    pub lost_call_period_s: u64,
    /// The time between two changes of the address at which replicas see the device.
    pub address_period_s: u64,
    /// The gateway passes only this share of the rate from one replica to one device, with a burst
    /// of [`Self::SOURCE_BURST_BYTES`]. 0 means no limit.
    pub source_limit_percent: u64,
}

/// A value of a [`LinkProfile`] that is out of range.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{field}={value} must be from {} to {}", range.start(), range.end())]
pub struct ProfileError {
    field: &'static str,
    value: f64,
    range: RangeInclusive<f64>,
}

impl LinkProfile {
    /// See [`Self::source_limit_percent`]. A longer packet passes if the source has been idle.
    pub const SOURCE_BURST_BYTES: u64 = 1_200;

    /// The cable of about 30 sensors.
    pub const TRACKSIDE: Self = Self {
        rate_bit_s: 64_000,
        queue_bytes: 16 << 10,
        links_per_cell: 1,
        round_trip_ms: 20,
        loss_percent: 0.1,
        overhead_bytes: 0,
        gap_ms: 0,
        gap_period_s: 0,
        lost_call_ms: 0,
        lost_call_period_s: 0,
        address_period_s: 0,
        source_limit_percent: 0,
    };
    /// The radio of a metro train.
    pub const METRO: Self = Self {
        round_trip_ms: 60,
        ..Self::TRACKSIDE
    };
    /// A packet radio, on which 100 trains share a cell.
    pub const FRMCS: Self = Self {
        rate_bit_s: 512_000,
        queue_bytes: 64 << 10,
        links_per_cell: 100,
        round_trip_ms: 120,
        loss_percent: 0.5,
        gap_ms: 300,
        gap_period_s: 60,
        ..Self::TRACKSIDE
    };
    /// A circuit-switched call.
    pub const GSM_R: Self = Self {
        rate_bit_s: 4_800,
        queue_bytes: 4 << 10,
        links_per_cell: 1,
        round_trip_ms: 800,
        loss_percent: 0.0,
        lost_call_ms: 8_500,
        lost_call_period_s: 3_600,
        ..Self::FRMCS
    };

    /// Checks every range. An [`crate::Emulator`] accepts only a valid profile.
    pub fn validate(&self) -> Result<(), ProfileError> {
        let get_max_ms = |period_s: u64| match period_s {
            0 => MAX_PERIOD_S * 1_000,
            _ => period_s * 1_000,
        };
        let check_value =
            |field, value: f64, range: RangeInclusive<f64>| match range.contains(&value) {
                true => Ok(()),
                false => Err(ProfileError {
                    field,
                    value,
                    range,
                }),
            };
        let check_count = |field, value: u64, min: u64, max: u64| {
            check_value(field, value as f64, min as f64..=max as f64)
        };
        check_count("rate_bit_s", self.rate_bit_s, 100, 10_000_000_000)?;
        check_count("overhead_bytes", self.overhead_bytes, 0, 1_000)?;
        let min_queue_bytes = MTU_BYTES as u64 + self.overhead_bytes;
        check_count("queue_bytes", self.queue_bytes, min_queue_bytes, 1 << 30)?;
        check_count("links_per_cell", self.links_per_cell.into(), 1, 1_000_000)?;
        check_count("round_trip_ms", self.round_trip_ms, 0, 60_000)?;
        check_value("loss_percent", self.loss_percent, 0.0..=100.0)?;
        check_count("gap_period_s", self.gap_period_s, 0, MAX_PERIOD_S)?;
        check_count("gap_ms", self.gap_ms, 0, get_max_ms(self.gap_period_s))?;
        let period_s = self.lost_call_period_s;
        check_count("lost_call_period_s", period_s, 0, MAX_PERIOD_S)?;
        check_count("lost_call_ms", self.lost_call_ms, 0, get_max_ms(period_s))?;
        check_count("address_period_s", self.address_period_s, 0, MAX_PERIOD_S)?;
        check_count("source_limit_percent", self.source_limit_percent, 0, 100)
    }

    /// Returns the duration of a gap or of a lost call, whichever occurs and is longer.
    pub fn get_longest_silence_us(&self) -> Micros {
        [
            (self.gap_ms, self.gap_period_s),
            (self.lost_call_ms, self.lost_call_period_s),
        ]
        .map(|(duration_ms, period_s)| (duration_ms * MILLISECOND).min(period_s * SECOND))
        .into_iter()
        .fold(0, Micros::max)
    }
}
