//! Input voting, agreement and recovery, without I/O.
//!
//! [`Node`] is one replica's ordering logic. A driver gives it messages, inputs and the time, and
//! performs the [`Action`]s that it returns. `docs/design.md` explains the protocol.

pub mod agreement;
mod chain;
mod checkpoints;
mod clocks;
mod execution_tracker;
mod fetcher;
pub mod input_voting;
mod interface;
mod merge;
pub mod message;
mod node;
mod outbox;
mod pacemaker;
mod parallel;
mod peers;
mod pool;
mod proposals;
mod results;
mod set_collector;
mod settings;
mod stalls;
pub mod startup;
mod status;
mod suspicion;
mod throttle;
mod token_bucket;
pub mod transfer;
mod votes;

pub use interface::{
    Action, ExecutionCommand, ExecutionEvent, Horizon, LogRecord, Micros, StartState,
};
pub use node::Node;
pub use settings::{Limits, Settings};
pub use status::{NodeStatus, PeerStatus, Phase};

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;
