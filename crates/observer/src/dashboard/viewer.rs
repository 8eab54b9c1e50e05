//! Executes the newest segment of the audit log as it grows, and publishes frames.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use vumara_execution::StateMachine;
use vumara_service::Shutdown;

use super::frame::OccupancyTracker;
use super::refusals::RefusedSegments;
use super::{Dashboard, Frame, View};
use crate::log::{SegmentFile, SegmentReader};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const FRAME_INTERVAL: Duration = Duration::from_millis(250);
/// On a large layout frames come less often, so that they take at most a quarter of the time.
const EXECUTION_TIME_PER_FRAME_TIME: u32 = 3;
/// While it catches up, the viewer builds a frame per this much batch time, from which it recovers
/// the waiting times after a restart.
const CATCH_UP_FRAME_INTERVAL_MS: u64 = 2_000;

/// Every segment starts from a certified snapshot, which also ends any failure or divergence.
pub fn run_viewer(dashboard: &Dashboard, shutdown: &Shutdown) {
    let mut failed_file = None;
    while !shutdown.is_requested() {
        let end = dashboard.follower.lock().log.end.clone();
        let Some((file, _)) = end.filter(|(file, _)| Some(file) != failed_file.as_ref()) else {
            thread::sleep(POLL_INTERVAL);
            continue;
        };
        if let Err(error) = execute_segment(dashboard, &file, shutdown) {
            let error = format!("{error:#}");
            tracing::error!(error, "the dashboard is stale until the next segment");
            dashboard.view.lock().error = Some(error);
            failed_file = Some(file);
        }
    }
}

/// Returns when `file` is no longer the newest segment.
fn execute_segment(dashboard: &Dashboard, file: &SegmentFile, shutdown: &Shutdown) -> Result<()> {
    let (mut reader, image) = SegmentReader::open(file, &dashboard.config)?;
    let mut state = StateMachine::restore(
        &dashboard.config.initial().to_cluster(),
        &dashboard.initial_configuration,
        &dashboard.options.implementation,
        &image,
    )?;
    drop(image);
    let mut frame_due_at = Instant::now();
    let mut published_number = 0;
    let mut refused_segments = RefusedSegments::default();
    let (mut tracker, first_height) = (OccupancyTracker::default(), state.last_batch().height);
    while !shutdown.is_requested() {
        if state.chain().published_number() > published_number {
            published_number = state.chain().published_number();
            *dashboard.executed_changes.lock() = state.change_log().iter_published().collect();
        }
        match &dashboard.follower.lock().log.end {
            Some((newest, length)) if newest == file => reader.records.extend_limit(*length),
            _ => break,
        }
        let previous = dashboard.last_frame.lock().clone();
        if let Some(run) = reader.read_run()? {
            for batch in &run.batches {
                let executed = state.execute_batch(batch)?;
                (dashboard.activity.lock()).record_batch(&executed, Instant::now());
                let roster = &state.chain().current().roster;
                refused_segments.record_batch(roster, &executed);
                if let Some(frame) = &previous
                    && (first_height..executed.batch.height).contains(&frame.batch.height)
                {
                    tracker.record_batch(frame, &state.configuration().layout, roster, &executed);
                }
            }
            let is_sample_due = previous.as_ref().is_none_or(|frame| {
                state.last_batch().time_ms
                    >= frame
                        .batch
                        .time_ms
                        .saturating_add(CATCH_UP_FRAME_INTERVAL_MS)
            });
            if Instant::now() < frame_due_at && !is_sample_due {
                continue;
            }
        } else if Instant::now() < frame_due_at {
            thread::sleep(POLL_INTERVAL);
            continue;
        }
        // Another layout than the page's is either past, or restarts the observer's threads.
        let (configuration, chain) = (state.configuration(), state.chain());
        let has_other_layout = configuration.layout.digest() != dashboard.layout.digest();
        if has_other_layout
            && chain.number() > chain.published_number().max(dashboard.layout_number)
        {
            *dashboard.unpublished_layout.lock() =
                Some((chain.number(), configuration.layout.clone()));
        }
        // A new segment starts a few seconds back, and the display must not. A frame that had
        // another layout than the previous page is built again for this one.
        let is_first_shown = !has_other_layout && dashboard.get_frame().is_none();
        let min_height =
            (previous.as_ref()).map_or(0, |frame| frame.batch.height + u64::from(!is_first_shown));
        if state.last_batch().height < min_height {
            if reader.records.remaining_bytes() == 0 {
                thread::sleep(POLL_INTERVAL);
            }
            continue;
        }
        let started_at = Instant::now();
        let frame = Arc::new(Frame::build(
            configuration,
            &state,
            &refused_segments,
            previous.as_deref(),
            std::mem::take(&mut tracker),
        )?);
        frame_due_at = Instant::now()
            + FRAME_INTERVAL.max(started_at.elapsed() * EXECUTION_TIME_PER_FRAME_TIME);
        *dashboard.last_frame.lock() = Some(frame.clone());
        if !has_other_layout {
            *dashboard.view.lock() = View {
                frame: Some((frame, started_at)),
                error: None,
            };
        }
    }
    Ok(())
}
