//! Divides a history with recoveries into lineages, each of which is one total order.
//!
//! The lineage of an epoch has its own streams, and those of earlier epochs up to the last batch
//! that it has kept.
//!
//! Heights continue through an upgrade, so every check applies across it. A recovery begins an
//! epoch, while the old one may only be cut off. So a client begins a new stream when it adopts an
//! epoch. Each epoch is checked as one order, together with the earlier answers up to its
//! `last_kept_height`, and with the recovery's stops and withdrawals as commands. These checks
//! connect the epochs:
//!
//! - `certificate`: A signature of another epoch than the stream's
//! - `durability`: An answer above `last_kept_height`, unless the recovery said that answers may be
//!   lost
//! - `exclusion`: A block that two epochs permit to different trains at one real time, or that the
//!   new one permits within `report_max_age_ms + removal_wait_ms` of its sensor's first report

use super::report::{Reception, Subject, ViolationCollector};
use super::{CheckOptions, Promise};
use crate::history::Cutoff;
use crate::{Event, Header, History, HistoryError, Micros, Recovery};
use rayon::prelude::*;

/// The part of a history that is checked for one epoch.
pub(super) struct Lineage {
    pub history: History,
    /// Has the recoveries whose effects the epoch has kept.
    pub options: CheckOptions,
}

/// Checks that the epochs ascend, and that each stream has one of them.
pub(super) fn validate_epochs(
    history: &History,
    recoveries: &[Recovery],
) -> Result<(), HistoryError> {
    let later_epochs = recoveries.iter().map(|it| it.epoch);
    let epochs = Vec::from_iter([history.header.epoch].into_iter().chain(later_epochs));
    if !epochs.is_sorted_by(|earlier, later| earlier < later) {
        let reason = format!("epochs={epochs:?} must ascend");
        return Err(HistoryError::from_reason("recoveries", reason));
    }
    match (history.streams.iter()).find(|stream| !epochs.contains(&stream.epoch)) {
        Some(stream) => Err(HistoryError::from_reason(
            &stream.name,
            format!("epoch={} must be one of {epochs:?}", stream.epoch),
        )),
        None => Ok(()),
    }
}

/// Reports the answers that `recovery` has lost although it said that it lost none. Returns a time
/// by which its last kept batch had been decided.
fn scan_answers(
    history: &History,
    previous_epoch: u32,
    recovery: &Recovery,
    collector: &ViolationCollector,
) -> Result<Micros, HistoryError> {
    let kept_height = recovery.last_kept_height;
    let tasks = history.list_tasks().into_par_iter();
    let times_us = tasks.map(|(_, stream, chunks)| {
        let mut decided_us = Micros::MAX;
        let mut visit = |event: Event<'_>| {
            let Some(reception) = Reception::from_event(&event) else {
                return;
            };
            let is_kept = reception.height <= kept_height;
            if reception.height >= kept_height {
                let received_us = reception.received_us;
                decided_us = decided_us.min(received_us + stream.clock_uncertainty_us);
            }
            let (promise, reason) = if stream.epoch == recovery.epoch && is_kept {
                (Promise::Order, "begins after")
            } else if stream.epoch == previous_epoch && !is_kept && !recovery.may_have_lost_answers
            {
                (Promise::Durability, "was to lose no answer, but has")
            } else {
                return;
            };
            collector.report_violation(
                promise,
                &Subject::from_reception(event.get_device(), reception),
                format!(
                    "epoch={} {reason} last_kept_height={kept_height}",
                    recovery.epoch
                ),
            );
        };
        if stream.epoch >= previous_epoch {
            (chunks.iter()).try_for_each(|chunk| stream.visit_chunk(chunk, &mut visit))?;
        }
        Ok(decided_us)
    });
    times_us.try_reduce(|| Micros::MAX, |first, second| Ok(first.min(second)))
}

/// Returns `header` without the changes of the epochs after `epoch`.
fn truncate_changes(header: &Header, epoch: u32) -> Header {
    let mut header = header.clone();
    let count = (header.changes).partition_point(|change| change.link.epoch <= epoch);
    if let Some(first_later) = header.changes.split_off(count).into_iter().next() {
        (header.roster, header.layout) = (first_later.roster, first_later.layout);
    }
    header
}

/// Returns the lineage of each epoch that has a stream.
pub(super) fn list_lineages(
    history: &History,
    options: &CheckOptions,
    collector: &ViolationCollector,
) -> Result<Vec<Lineage>, HistoryError> {
    let (mut epoch, mut streams) = (history.header.epoch, Vec::new());
    let (mut recoveries, mut lineages) = (Vec::<Recovery>::new(), Vec::new());
    for next in options.recoveries.iter().map(Some).chain([None]) {
        let inherited_count = streams.len();
        let own_streams = history.streams.iter().filter(|it| it.epoch == epoch);
        streams.extend(own_streams.cloned());
        if streams.len() > inherited_count {
            lineages.push(Lineage {
                history: History {
                    header: truncate_changes(&history.header, epoch),
                    streams: streams.clone(),
                },
                options: CheckOptions {
                    recoveries: recoveries.clone(),
                    ..options.clone()
                },
            });
        }
        let Some(next) = next else {
            break;
        };
        let cutoff = Cutoff {
            height: next.last_kept_height,
            decided_us: scan_answers(history, epoch, next, collector)?,
        };
        for stream in &mut streams {
            stream.cutoff = Some(stream.cutoff.map_or(cutoff, |it| it.min(cutoff)));
        }
        recoveries.retain(|it| it.last_kept_height <= next.last_kept_height);
        recoveries.push(next.clone());
        epoch = next.epoch;
    }
    Ok(lineages)
}
