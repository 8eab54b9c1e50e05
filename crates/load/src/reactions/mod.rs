//! Measures how long a train's permission takes to follow an event: a handover or a stop.
//!
//! Each wait starts at a call or an observation of the simulated applications, and ends at a change
//! of the client's permission. Outages exclude these waits like others, but they have no deadline.
//!
//! | Report field | From | Until |
//! |---|---|---|
//! | `handovers` | The later of a train's release call and the sensor's clear observation, if a train waits for the block | The first train is permitted on it |
//! | `stops` | A dispatcher's call of `StopTrain` or `StopBlocks`, or an `Occupied` observation of the last block that a train is permitted on | The train's permission has lost that block, or for `StopTrain` every block |
//! | `detection_stops` | A switch of a block that a train is permitted on loses its detection | The train's permission has lost that block |
//! | `switch_grants` | A train's reply first shows that it holds a block whose switches are not proven | A reply proves the block, and the permission does not end at it. The time in which they moved is subtracted. |
//! | `stop_all` | The call of `StopAll`. Each train has its own wait. | The train has no permission, and gets none before the lift |
//!
//! - A train **waits** for a block if its newest request asks for it, and nothing else obstructs
//!   the way to the next mark at or after it. So only the last obstacle of a junction or a single
//!   track starts a handover.
//! - A handover is **interrupted** if each waiting train first meets another obstacle, such as a
//!   stop or a train that takes the junction. It then counts in `interrupted`, and in `max_ms` with
//!   its wait so far.
//! - An event that never takes effect counts in `offered` but not in `answered`, with its wait
//!   until the end. So does a stop whose train runs through the block.
//! - Half of the stops are occupancies, and half come from up to 8 dispatchers. Each is undone once
//!   it has taken effect. A dispatcher that is still waiting for a reply sends its stop late, and
//!   the delay counts.
//! - Under control, detections are lost as often as occupancies are observed. `switch_grants` omits failed
//!   switches. Switches stop moving with the measurement, so its last grants stay unanswered.
//! - During the first half of the drain, at most 5 s, the devices of unfinished handovers and stops
//!   keep their periods.
//!
//! The generator uses dispatcher 2 for `stop_all`, those after it for the stops, and the last 3 for
//! the other commands.

mod handovers;
mod stop_all;
mod stop_dispatcher;
mod stops;
mod switch_grants;

pub(crate) use handovers::{HandoverTracker, Impediment};
pub(crate) use stop_all::StopAllTracker;
pub(crate) use stop_dispatcher::StopDispatcher;
pub(crate) use stops::{Stop, StopCause, StopTracker};
pub(crate) use switch_grants::{HeldSwitchBlock, SwitchGrantTracker};
