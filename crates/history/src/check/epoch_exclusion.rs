//! Checks in real time that two epochs never let two trains into one block, or a switch move
//! in a train's permission.
//!
//! No order connects the batches that a recovery has lost to those of the new epoch, and the old
//! replicas may still be answering.

use super::report::{Reception, Subject, ViolationCollector};
use super::{Promise, paths};
use crate::history::LoadedStream;
use crate::{Event, Header, History, HistoryError, Micros, Recovery};
use rayon::prelude::*;
use std::collections::HashMap;
use vumara_authority::{
    BlockId, Detection, Encoding, Layout, Outcome, Request, SwitchReply, TrainReply,
};
use vumara_protocol::{Answer, DeviceClass, DeviceId, Digest, Input, InputHeader, InputKind};

/// How long after its input's first transmission an `Execute` lets a controller begin.
const SWITCH_COMMAND_LIFETIME_US: Micros = 1_000_000;

/// The time in which a reply certainly lets its train enter a block at line speed, or its controller
/// move a switch.
struct Permission {
    block: BlockId,
    epoch: u32,
    device: DeviceId,
    reception: Reception,
    from_us: Micros,
    until_us: Micros,
}

#[derive(Default)]
struct TrainState {
    /// The digest and send time of its newest request.
    request: Option<(Digest, Micros)>,
    /// The indexes of its permissions that no later event has ended.
    open_indexes: Vec<usize>,
}

/// What one stream shows.
struct StreamScan<'a> {
    header: &'a Header,
    stream: &'a LoadedStream,
    trains: HashMap<DeviceId, TrainState>,
    permissions: Vec<Permission>,
    /// By block, the earliest time at which its sensor may have sent a report.
    first_reports_us: HashMap<BlockId, Micros>,
}

impl StreamScan<'_> {
    /// Ends the permissions of `device` at `time_us`, except on `kept_blocks`.
    fn end_permissions(&mut self, device: DeviceId, time_us: Micros, kept_blocks: &[BlockId]) {
        let time_us = time_us.saturating_sub(self.stream.clock_uncertainty_us);
        (self.trains.entry(device).or_default().open_indexes).retain(|&index| {
            let permission = &mut self.permissions[index];
            let is_kept = kept_blocks.contains(&permission.block);
            if !is_kept {
                permission.until_us = permission.until_us.min(time_us);
            }
            is_kept
        });
    }

    fn add_input(&mut self, header: InputHeader, payload: &[u8], sent_us: Micros) {
        match (
            header.kind,
            self.header.roster.classify_device(header.device),
        ) {
            (InputKind::Report, Some(DeviceClass::Sensor(block))) => {
                let earliest_us = sent_us.saturating_sub(self.stream.clock_uncertainty_us);
                (self.first_reports_us.entry(BlockId(block))).or_insert(earliest_us);
            }
            (InputKind::Request, _) => {
                let (layout, request) = (&self.header.layout, Request::decode(payload));
                let path = (request.iter().flat_map(paths::get_path))
                    .filter(|segment| layout.contains_segment(**segment));
                let blocks = Vec::from_iter(path.map(|it| layout.segment_block(*it)));
                self.end_permissions(header.device, sent_us, &blocks);
                let digest = Input::new(header, payload).compute_digest();
                self.trains.entry(header.device).or_default().request = Some((digest, sent_us));
            }
            _ => {}
        }
    }

    fn add_answer(&mut self, answer: &Answer, received_us: Micros) {
        let (device, layout) = (answer.device, &self.header.layout);
        self.end_permissions(device, received_us, &[]);
        let train = self.trains.entry(device).or_default();
        let Some((_, sent_us)) = (train.request).filter(|it| it.0 == answer.input_digest) else {
            return;
        };
        let (blocks, lifetime_us) = match self.header.find_controlled_block(device) {
            Some(block) => {
                let is_movement = matches!(
                    SwitchReply::decode(&answer.decision),
                    Ok(SwitchReply::Execute(command)) if !command.positions.is_empty()
                );
                (
                    Vec::from_iter(is_movement.then_some(block)),
                    SWITCH_COMMAND_LIFETIME_US,
                )
            }
            None => {
                let lifetimes_ms = (self.header.iter_parameters(0..=u64::MAX))
                    .map(|parameters| parameters.permission_lifetime_ms);
                (
                    list_permitted_blocks(layout, answer),
                    lifetimes_ms.min().unwrap_or(0) * 1000,
                )
            }
        };
        let lapses_us = sent_us.saturating_add(lifetime_us);
        let uncertainty_us = self.stream.clock_uncertainty_us;
        for block in blocks {
            train.open_indexes.push(self.permissions.len());
            self.permissions.push(Permission {
                block,
                epoch: self.stream.epoch,
                device,
                reception: Reception::from_answer(answer, received_us),
                from_us: received_us.saturating_add(uncertainty_us),
                until_us: (lapses_us.min(self.stream.end_us)).saturating_sub(uncertainty_us),
            });
        }
    }
}

fn list_permitted_blocks(layout: &Layout, answer: &Answer) -> Vec<BlockId> {
    let reply = (TrainReply::decode(&answer.decision).ok())
        .filter(|it| matches!(it.outcome, Outcome::Accepted(_)) && it.stop_order.is_none());
    (reply.iter().flat_map(|it| &it.authority))
        .filter(|it| {
            it.detection == Detection::Clear
                && !it.is_stopped
                && layout.contains_segment(it.segment)
        })
        .map(|it| layout.segment_block(it.segment))
        .collect()
}

fn scan_stream<'a>(
    header: &'a Header,
    stream: &'a LoadedStream,
) -> Result<StreamScan<'a>, HistoryError> {
    let mut scan = StreamScan {
        header,
        stream,
        trains: HashMap::new(),
        permissions: Vec::new(),
        first_reports_us: HashMap::new(),
    };
    for chunk in &stream.chunks {
        stream.visit_chunk(chunk, |event| match event {
            Event::Input {
                header,
                payload,
                sent_us,
                ..
            } => scan.add_input(header, payload, sent_us),
            Event::Certificate {
                certificate,
                received_us,
            } => scan.add_answer(&certificate.answer, received_us),
            Event::Acknowledgement(_) => {}
        })?;
    }
    Ok(scan)
}

impl Permission {
    fn report_violation(&self, collector: &ViolationCollector, reason: String) {
        let (block, epoch) = (self.block.0, self.epoch);
        collector.report_violation(
            Promise::Exclusion,
            &Subject::from_reception(self.device, self.reception),
            format!("epoch={epoch} permits block={block} {reason}"),
        );
    }
}

/// Rule 28: the epoch of `recovery` permits a block only once an earlier one cannot have.
fn check_fences(
    header: &Header,
    recovery: &Recovery,
    scans: &[StreamScan<'_>],
    collector: &ViolationCollector,
) {
    let scans = scans.iter().filter(|it| it.stream.epoch == recovery.epoch);
    let height = recovery.last_kept_height.saturating_add(1);
    let parameters = header.get_parameters(height);
    let duration_ms = parameters.report_max_age_ms + parameters.removal_wait_ms;
    for permission in scans.clone().flat_map(|scan| &scan.permissions) {
        let block = permission.block;
        let reports_us = (scans.clone()).filter_map(|scan| scan.first_reports_us.get(&block));
        let first_report_us = reports_us.min().copied().unwrap_or(Micros::MAX);
        if !header.is_class_unrecorded(DeviceClass::Sensor(block.0))
            && permission.from_us < first_report_us.saturating_add(duration_ms * 1000)
        {
            let reason = format!("within duration_ms={duration_ms} of its sensor's first report");
            permission.report_violation(collector, reason);
        }
    }
}

/// Checks the permissions of all epochs against each other, and against the fences of `recoveries`.
pub(super) fn check_permissions(
    history: &History,
    recoveries: &[Recovery],
    collector: &ViolationCollector,
) -> Result<(), HistoryError> {
    let scans: Vec<_> = (history.streams.par_iter())
        .map(|stream| scan_stream(&history.header, stream))
        .collect::<Result<_, _>>()?;
    for recovery in recoveries {
        check_fences(&history.header, recovery, &scans, collector);
    }
    let mut permissions = Vec::from_iter(scans.into_iter().flat_map(|scan| scan.permissions));
    permissions.retain(|it| it.from_us < it.until_us);
    permissions.par_sort_by_key(|it| (it.block, it.from_us));
    let mut current: Vec<&Permission> = Vec::new();
    for permission in &permissions {
        current.retain(|it| it.block == permission.block && permission.from_us < it.until_us);
        let is_rival =
            |it: &&&Permission| it.epoch != permission.epoch && it.device != permission.device;
        if let Some(rival) = current.iter().find(is_rival) {
            let reason = format!(
                "while epoch={} permits it to device={} until time_us={}",
                rival.epoch, rival.device, rival.until_us
            );
            permission.report_violation(collector, reason);
        }
        current.push(permission);
    }
    Ok(())
}
