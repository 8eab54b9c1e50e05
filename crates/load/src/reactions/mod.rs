//! Measures how long a train's permission takes to follow an event: a handover or a stop.
//!
//! Each wait starts at a call or an observation of the simulated applications, and ends at a change
//! of the client's permission. `docs/testing.md` has the definitions.

mod handovers;
mod stop_all;
mod stop_dispatcher;
mod stops;

pub(crate) use handovers::{HandoverTracker, Impediment};
pub(crate) use stop_all::StopAllTracker;
pub(crate) use stop_dispatcher::StopDispatcher;
pub(crate) use stops::{Stop, StopCause, StopTracker};
