//! Records what clients sent and received, and checks it against the service's promises.
//!
//! A [`History`] is a [`Header`] and one stream of events per [`Recorder`]. `docs/history.md`
//! explains its use, `check` lists the checks, and `export` specifies the JSON Lines form.
//!
//! # Recording
//!
//! ```text
//! header.save(directory)?;                                  // once per history
//! let mut recorder = Recorder::create(directory, "0")?;     // per thread
//! recorder.record_input(&input, scheduled_us, sent_us);     // once per input, also opens
//! recorder.record_acknowledgement(&input.header, &acknowledgement, received_us);
//! recorder.record_certificate(&certificate, received_us);   // also for superseded inputs
//! recorder.finish(end_us)?;                                 // an unfinished stream is an error
//!
//! let report = check_history(&History::load(directory)?, &CheckOptions::default())?;
//! ```
//!
//! All streams share one clock. Read it **before** sending and **after** receiving. Another machine
//! states its greatest error with `set_clock_uncertainty`. To merge streams, copy their files into
//! one directory. `format` defines those files. Other programs should read the export.

#![cfg_attr(
    not(feature = "check"),
    allow(dead_code, unused_imports, reason = "only the checker decodes")
)]

mod changes;
#[cfg(feature = "check")]
mod check;
mod controllers;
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
