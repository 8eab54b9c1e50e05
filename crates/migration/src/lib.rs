//! The frozen rules and state formats of versions 1 to 4, and their conversion to the current ones.
//!
//! A stored batch must replay to the answers and checkpoints that were signed for it. So this crate
//! repeats the released logic on purpose, with its defects, and none of its results may change.
//! Only `conversion` and `version_4` know the current types, and follow them.

mod authority;
mod change;
mod conversion;
mod geometry;
mod paged_vec;
mod rules;
mod state;
pub mod version_4;

pub use conversion::{
    ConvertedClock, ConvertedState, add_released_successions, decode_released_difference,
    read_released_changes,
};
pub use state::{ReleasedState, ReplayedBatch, Session, Verdict, read_released_version};
