//! The part of a checkpoint that runs off the execution thread.

use super::clock::LogicalClock;
use super::image::ImageWriter;
use super::reuse::ReusedIdentifiers;
use super::table::Capture;
use super::takeover::WithheldBlocks;
use super::{Failure, LastAnswers};
use crate::error::catch_panic;
use std::fmt;
use vumara_authority::{Authority, SafetyMonitor};
use vumara_change::ChangeLog;
use vumara_protocol::{BatchId, DeviceRoster, SnapshotImage};

/// The state after one batch, which any thread can turn into a snapshot. Later batches and
/// restores do not affect it. It may be dropped without running.
pub struct CheckpointJob {
    pub(super) batch: BatchId,
    pub(super) clock: Option<LogicalClock>,
    pub(super) withheld_blocks: WithheldBlocks,
    pub(super) reused_identifiers: ReusedIdentifiers,
    pub(super) roster: DeviceRoster,
    pub(super) changes: ChangeLog,
    pub(super) sessions: Capture,
    pub(super) last_answers: LastAnswers,
    pub(super) authority: Box<dyn Authority>,
    pub(super) monitor: SafetyMonitor,
    pub(super) failure: Failure,
}

impl CheckpointJob {
    /// The last batch that the snapshot reflects.
    pub fn batch(&self) -> BatchId {
        self.batch
    }

    /// Exports the state, has the safety monitor check the export, and encodes and hashes it.
    ///
    /// Returns `None` if that fails, or if the state machine has failed in the meantime. Either
    /// way, the state machine reports the failure.
    pub fn run(self) -> Option<SnapshotImage> {
        let (failure, height) = (self.failure.clone(), self.batch.height);
        let image = catch_panic(move || {
            // The sessions come first, because execution logs its writes until they are read.
            let mut writer =
                ImageWriter::new(&self.changes, self.roster, self.batch, self.clock.as_ref());
            writer.write_withheld_blocks(&self.withheld_blocks);
            writer.write_reused_identifiers(&self.reused_identifiers);
            self.sessions.read_sessions(|session| {
                let index =
                    (session.last_input.device.0).checked_sub(self.roster.initial_counts()[0]);
                let answer = index.and_then(|index| self.last_answers[index as usize].as_deref());
                writer.write_device(session, answer);
            });
            let snapshot = self.authority.export_snapshot();
            self.monitor.check_snapshot(&snapshot)?;
            Ok(writer.finish_image(&snapshot))
        });
        let image = failure.record_error(height, image).ok();
        image.filter(|_| failure.get().is_none())
    }
}

impl fmt::Debug for CheckpointJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CheckpointJob(height={})", self.batch.height)
    }
}
