//! Executes the stored batches of version 4 and later: the last release's code, with a condition on
//! [`authority::Version`] wherever an earlier one differs.
//!
//! Only `conversion` knows the current rules' types. The rest shares identifiers, the layout, and
//! the types that `changes.bin` and batches store. The test `recorded` of `vumara-execution` compares
//! its results with those of the real releases.

pub(crate) mod authority;
pub(crate) mod change;
mod conversion;
mod rules;
mod state;

pub use conversion::{ConvertedState, convert_changes, convert_snapshot};
pub use state::{LastAnswer, ReplayState, read_changes};
