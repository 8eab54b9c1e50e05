//! Whole transports in virtual time, so no bound here depends on the machine's speed.

mod connections;
mod delivery;
mod floods;
mod packet_counts;
mod world;

use std::time::Duration;

use vumara_protocol::Priority::{Bulk, Set, Vote};

use self::world::*;

const BOTH_WAYS: &[(usize, usize)] = &[(0, 1), (1, 0)];
const LINE_BYTES_PER_S: f64 = 150e6 / 8.0;
const DISTANT: Conditions = Conditions {
    round_trip: Duration::from_millis(50),
    jitter: Duration::ZERO,
    loss_rate: 0.0,
    bottleneck: Some((LINE_BYTES_PER_S, Duration::from_millis(200))),
};

#[track_caller]
fn assert_below<T: PartialOrd + std::fmt::Debug>(actual: T, limit: T) {
    assert!(
        actual < limit,
        "actual={actual:?} is not below limit={limit:?}"
    );
}
