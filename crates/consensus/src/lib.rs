//! Input voting, agreement and recovery, without I/O.
//!
//! [`Node`] is one replica's ordering logic. A driver gives it messages, inputs and the time, and
//! performs the [`Action`]s that it returns. `docs/design.md` explains the protocol.

mod adoption;
pub mod agreement;
mod clocks;
mod confirmation;
pub mod coordination;
mod elapsed_clock;
mod evidence;
mod finality;
mod first_batch_budget;
mod flow;
mod inclusion_window;
mod interface;
mod ledger;
mod link_queues;
mod lister;
mod listing_window;
pub mod live_votes;
mod log_codec;
mod log_size;
pub mod message;
mod node;
mod outbox;
mod pace;
pub mod participation;
mod peers;
mod pipeline;
mod pool;
mod ranking;
mod relay;
mod repair_window;
mod replay;
mod revocations;
mod saturation;
pub mod schedule;
mod set_sizes;
mod settings;
mod stage_trace;
mod starvation;
mod statement_codec;
mod status;
mod sync_meter;
#[cfg(test)]
mod test_support;
mod tick;
mod tick_clock;
mod tick_table;
pub mod timing;
mod token_bucket;

pub use flow::FlowStatus;
pub use interface::{
    Action, ExecutionCommand, ExecutionEvent, HorizonRecord, LogRecord, RelayCommand, StartState,
};
pub use ledger::{FinishedLedgerJob, LedgerJob};
pub use log_codec::{decode_log_records, encode_log_records};
pub use node::{Node, UpgradeExport, UpgradeStart};
pub use pipeline::{MAX_IMAGE_COUNT, transfer};
pub use relay::ResultBudget;
pub use replay::{BatchChain, ConflictingHistories, Evidence, MissingHistory, replay_ticks};
pub use settings::{Limits, MAX_SET_INPUTS, Settings};
pub use stage_trace::trace_stage;
pub use status::{NodeStatus, PeerStatus, Phase};
pub use tick::Role;

/// Microseconds on the driver's monotonic clock, or a difference between two readings.
pub type Micros = u64;

const MILLISECOND: Micros = 1_000;
const SECOND: Micros = 1_000_000;
