//! Records what clients sent and received, and checks it against the service's promises.
//!
//! A [`History`] is a [`Header`] and one stream of events per [`Recorder`]. `docs/history.md`
//! specifies the formats and the checks.

#![cfg_attr(
    not(feature = "check"),
    allow(dead_code, unused_imports, reason = "only the checker decodes")
)]

mod changes;
#[cfg(feature = "check")]
mod check;
mod error;
#[cfg(feature = "check")]
mod export;
mod format;
mod header;
#[cfg(feature = "check")]
mod history;
mod recorder;
mod recovery;

#[cfg(feature = "check")]
pub use check::{CheckOptions, CheckReport, Promise, Statistics, Violation, check_history};
pub use error::HistoryError;
#[cfg(feature = "check")]
pub use export::export_history;
pub use format::{AcknowledgementEvent, Event};
pub use header::{Header, RecordedChange};
#[cfg(feature = "check")]
pub use history::History;
pub use recorder::{Recorder, Stream};
pub use recovery::Recovery;

/// A reading of the recording clock, in microseconds. All streams of a history share one origin.
pub type Micros = u64;
