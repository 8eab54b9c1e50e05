//! Turns a train's path through a network into requests to its areas, and joins their replies into one
//! permission. `docs/protocol.md` is the specification. Sessions, votes and lifetimes are the client's.

mod area;
mod claims;
mod permission;
mod planner;
mod stretch;

pub use area::is_same_link;
pub use permission::{AreaPermission, PermittedBlock, find_permitted_range};
pub use planner::{Planner, SILENCE_TIMEOUT_US};
