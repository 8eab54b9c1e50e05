//! The frozen rules and state formats of versions 1 to 5, and their conversion to the current ones.
//!
//! A stored batch must replay to the answers and checkpoints that were signed for it. So this crate
//! repeats the released logic on purpose, with its defects, and none of its results may change.
//! `replay` executes version 4 and later, the other modules versions 1 to 3.

mod authority;
mod change;
mod conversion;
mod frozen_state;
mod geometry;
mod paged_vec;
mod replay;
mod rules;
mod state;

pub use conversion::{add_released_successions, decode_released_difference};
pub use frozen_state::{
    FrozenState, LAST_FROZEN_VERSION, read_frozen_changes, read_frozen_version,
};
pub use replay::{ConvertedState, LastAnswer};
pub use state::{ReplayedBatch, Session, Verdict};
