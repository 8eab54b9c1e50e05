//! The frozen rules and state formats of versions 1 to 3, and their conversion to the current ones.
//!
//! A stored batch must replay to the answers and checkpoints that were signed for it. So this crate
//! repeats the released logic on purpose, with its defects, and none of its results may change.
//! Only the `conversion` module knows the current types, and follows them.

mod authority;
mod change;
mod conversion;
mod geometry;
mod rules;
mod state;

pub use conversion::{
    ConvertedClock, ConvertedState, add_released_successions, decode_released_difference,
    read_released_changes,
};
pub use state::{ReleasedState, ReplayedBatch, Session, Verdict, read_released_version};
