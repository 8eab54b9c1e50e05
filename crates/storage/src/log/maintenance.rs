//! Creates, recycles and deletes segment files, off the thread that appends.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};

use super::manifest::Manifest;
use crate::StorageError;
use crate::envelope::{NamedFile, Volume};
use crate::error::{IoContext, ReadError};

/// The fewest segments that are kept ready beyond the one being written.
const MINIMUM_SPARE_SEGMENTS: u64 = 2;
/// The most pruned segments that are kept as further spares. Each holds a file descriptor.
const MAXIMUM_RECYCLED_SEGMENTS: u64 = 128;

/// The writer's state, from which the required files follow.
#[derive(Clone, Copy, Debug)]
pub(super) struct Demand {
    /// Writes before this position are pruned.
    pub first_position: u64,
    /// The index after the last segment that the writer has used or is waiting for.
    pub end_segment: u64,
    /// The number of segments that the writer's latest write touched.
    pub write_segment_count: u64,
}

pub(super) struct SegmentManager {
    volume: Arc<Volume>,
    manifest: Manifest,
    next_file_id: u64,
    ready_files: Sender<Result<NamedFile, StorageError>>,
}

impl SegmentManager {
    /// Returns false after passing a failure to the writer.
    fn satisfy_demand(&mut self, demand: Demand) -> bool {
        let Err(error) = self.update_segments(demand) else {
            return true;
        };
        // The send fails only if the log is being dropped.
        let _ = self.ready_files.send(Err(error));
        false
    }

    fn update_segments(&mut self, demand: Demand) -> Result<(), StorageError> {
        let spare_count = MINIMUM_SPARE_SEGMENTS.max(2 * demand.write_segment_count);
        if demand.first_position > self.manifest.first_position {
            self.prune_segments(demand, spare_count)?;
        }
        self.add_segments(demand.end_segment)?;
        while self.manifest.get_end_segment() < demand.end_segment + spare_count {
            self.add_segments(self.manifest.get_end_segment() + 1)?;
        }
        Ok(())
    }

    /// Moves pruned files to the end of the log, unless enough are spare for the next interval.
    fn prune_segments(&mut self, demand: Demand, spare_count: u64) -> Result<(), StorageError> {
        let previous_first_segment = self.manifest.get_first_segment();
        self.manifest.first_position = demand.first_position;
        let pruned_count = self.manifest.get_first_segment() - previous_first_segment;
        let mut pruned_ids: Vec<u64> = self
            .manifest
            .file_ids
            .drain(..pruned_count as usize)
            .collect();
        let recycled_count = pruned_count.min(MAXIMUM_RECYCLED_SEGMENTS);
        let shortfall = (demand.end_segment + recycled_count + spare_count)
            .saturating_sub(self.manifest.get_end_segment());
        let deleted_ids = pruned_ids.split_off(shortfall.min(pruned_count) as usize);
        self.manifest.file_ids.extend(&pruned_ids);
        self.manifest.write(&self.volume)?;
        for file_id in pruned_ids {
            let file = self
                .volume
                .open_file(&self.manifest.format_file_name(file_id))
                .map_err(|error| match error {
                    ReadError::Corrupt(cause) => StorageError::LogFailed { cause },
                    ReadError::Fatal(error) => error,
                })?;
            let _ = self.ready_files.send(Ok(file));
        }
        deleted_ids.into_iter().try_for_each(|file_id| {
            self.volume
                .remove_file(&self.manifest.format_file_name(file_id))
        })
    }

    fn add_segments(&mut self, end_segment: u64) -> Result<(), StorageError> {
        let mut files = Vec::new();
        while self.manifest.get_end_segment() < end_segment {
            files.push(
                self.manifest
                    .create_segment(&self.volume, self.next_file_id, &[])?,
            );
            self.manifest.file_ids.push(self.next_file_id);
            self.next_file_id += 1;
        }
        if !files.is_empty() {
            self.volume.sync_names()?;
            self.manifest.write(&self.volume)?;
        }
        for file in files {
            let _ = self.ready_files.send(Ok(file));
        }
        Ok(())
    }
}

/// The writer's end of the segment manager.
pub(super) struct Maintenance {
    runner: Runner,
    /// The files of new segments in order, or the failure that ended maintenance.
    pub ready_files: Receiver<Result<NamedFile, StorageError>>,
}

enum Runner {
    Inline(SegmentManager),
    Thread {
        demands: Sender<Demand>,
        volume: Arc<Volume>,
        _thread: JoinOnDrop,
    },
}

/// Declared after the channel that ends the thread, so that the channel is dropped first.
struct JoinOnDrop(Option<JoinHandle<()>>);

impl Drop for JoinOnDrop {
    fn drop(&mut self) {
        if let Some(thread) = self.0.take() {
            let _ = thread.join();
        }
    }
}

impl Maintenance {
    pub fn start(
        volume: &Arc<Volume>,
        manifest: Manifest,
        use_thread: bool,
    ) -> Result<Self, StorageError> {
        let (sender, ready_files) = mpsc::channel();
        let next_file_id = manifest
            .file_ids
            .iter()
            .max()
            .map_or(0, |file_id| file_id + 1);
        let mut manager = SegmentManager {
            volume: Arc::clone(volume),
            manifest,
            next_file_id,
            ready_files: sender,
        };
        if !use_thread {
            return Ok(Self {
                runner: Runner::Inline(manager),
                ready_files,
            });
        }
        let (demands, receiver) = mpsc::channel();
        let run_manager = move || {
            while let Ok(demand) = receiver.recv() {
                if !manager.satisfy_demand(receiver.try_iter().last().unwrap_or(demand)) {
                    return;
                }
            }
        };
        let thread = thread::Builder::new()
            .name("log-segments".into())
            .spawn(run_manager)
            .describe_failure("start the maintenance thread of", &volume.path)?;
        Ok(Self {
            runner: Runner::Thread {
                demands,
                volume: Arc::clone(volume),
                _thread: JoinOnDrop(Some(thread)),
            },
            ready_files,
        })
    }

    /// Inline maintenance is never paced, because its delays would block the writer.
    pub fn update_pacing(&self, is_enabled: bool, log_byte_count: usize) {
        if let Runner::Thread { volume, .. } = &self.runner {
            volume.pacer.update_pacing(is_enabled, log_byte_count);
        }
    }

    /// A failure is delivered through `ready_files`.
    pub fn submit_demand(&mut self, demand: Demand) {
        match &mut self.runner {
            Runner::Inline(manager) => _ = manager.satisfy_demand(demand),
            Runner::Thread { demands, .. } => drop(demands.send(demand)),
        }
    }
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.update_pacing(false, 0);
    }
}
