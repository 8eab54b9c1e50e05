//! Groups the events of one pass by device.

use super::Context;
use super::certificates;
use super::operations::{DeviceEvents, Operation};
use super::survey::Survey;
use crate::format::{Decoder, Encoder};
use crate::history::LoadedStream;
use crate::{Event, Header, History, HistoryError};
use rayon::prelude::*;
use std::collections::HashSet;
use std::ops::Range;
use vumara_authority::BlockId;
use vumara_protocol::{DeviceClass, DeviceId, RootCache};

/// The decoded events of one shard take about 20 times its recorded bytes.
const SHARD_BYTES: usize = 256 << 10;
const MAX_SHARD_COUNT: usize = 1024;

/// What a device is to the checks.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Role {
    Sensor(u32),
    Train(u32),
    Controller(BlockId),
    Dispatcher,
}

impl Role {
    pub fn from_device(header: &Header, device: DeviceId) -> Option<Self> {
        Some(match header.roster.classify_device(device)? {
            DeviceClass::Sensor(block) => Self::Sensor(block),
            DeviceClass::Train(index) => Self::Train(index),
            DeviceClass::Dispatcher(_) => {
                (header.find_controlled_block(device)).map_or(Self::Dispatcher, Self::Controller)
            }
        })
    }
}

/// Consecutive events of one stream, by shard. They stay encoded, at a tenth of their decoded size.
struct Part<'a> {
    stream: &'a LoadedStream,
    shards: Vec<Vec<u8>>,
}

/// The events of one pass's recorded devices, without the invalid certificates. All dispatchers are
/// in the last shard, and any other `device` is in shard `device % shard_count`.
pub(super) struct Partition<'a> {
    pub shard_count: usize,
    parts: Vec<Part<'a>>,
}

impl<'a> Partition<'a> {
    pub fn build(
        history: &'a History,
        survey: &Survey,
        pass_index: usize,
    ) -> Result<Self, HistoryError> {
        let (header, passes) = (&history.header, &survey.passes);
        let pass_bytes = history.count_bytes() / passes.count_passes();
        let shard_count =
            (pass_bytes / SHARD_BYTES + history.streams.len()).clamp(1, MAX_SHARD_COUNT);
        let find_shard = |device| match Role::from_device(header, device)? {
            _ if !passes.has_device(pass_index, device) || header.is_unrecorded(device) => None,
            Role::Dispatcher => Some(shard_count),
            _ => Some((device.0 % shard_count as u32) as usize),
        };
        let build_part = |(_, stream, chunks): (usize, &'a LoadedStream, &[Range<usize>])| {
            let mut shards: Vec<_> = (0..=shard_count).map(|_| Encoder::default()).collect();
            let (mut signatures, mut roots) = (HashSet::new(), RootCache::default());
            let mut visit = |event: Event<'_>| {
                let Some(index) = find_shard(event.get_device()) else {
                    return;
                };
                match event {
                    Event::Input {
                        header,
                        payload,
                        scheduled_us,
                        sent_us,
                    } => shards[index].write_input(&header, payload, scheduled_us, sent_us),
                    Event::Acknowledgement(event) => shards[index].write_acknowledgement(&event),
                    Event::Certificate {
                        certificate,
                        received_us,
                    } => {
                        let is_valid = survey.invalid_signatures.as_ref().is_none_or(|invalid| {
                            let signatures = &mut signatures;
                            certificates::check_certificate(
                                certificate,
                                stream.epoch,
                                invalid,
                                signatures,
                                &mut roots,
                            )
                            .is_ok()
                        });
                        if is_valid {
                            shards[index].write_certificate(&certificate.answer, &[], received_us);
                        }
                    }
                }
            };
            (chunks.iter()).try_for_each(|chunk| stream.visit_chunk(chunk, &mut visit))?;
            let shards = shards.into_iter().map(|encoder| encoder.body).collect();
            Ok(Part { stream, shards })
        };
        let mut tasks = history.list_tasks();
        tasks.retain(|&(stream_index, ..)| passes.has_stream(pass_index, stream_index));
        let parts = tasks.into_par_iter().map(build_part);
        Ok(Self {
            shard_count,
            parts: parts.collect::<Result<_, _>>()?,
        })
    }

    /// Returns the operations of every `stride`th of `devices`, which are the devices of shard
    /// `shard_index`.
    fn join_devices<'b>(
        &self,
        context: &'b Context<'_>,
        shard_index: usize,
        devices: Range<u32>,
        stride: u32,
    ) -> impl Iterator<Item = (Role, Vec<Operation>)> + 'b {
        let device_ids = devices.clone().step_by(stride as usize).map(DeviceId);
        let mut events: Vec<_> = device_ids
            .clone()
            .map(|_| DeviceEvents::default())
            .collect();
        for part in &self.parts {
            Decoder::visit_events(&part.shards[shard_index], |event| {
                let index = (event.get_device().0 - devices.start) / stride;
                events[index as usize].add_event(part.stream, event);
            })
            .expect("`build` encoded these events");
        }
        device_ids.zip(events).filter_map(|(device, events)| {
            let role = Role::from_device(context.header, device)?;
            Some((role, events.join(context, device)))
        })
    }

    /// Returns the operations of every sensor, train and controller of a shard, in identifier order.
    pub fn join_shard<'b>(
        &self,
        context: &'b Context<'_>,
        shard_index: usize,
    ) -> impl Iterator<Item = (Role, Vec<Operation>)> + 'b {
        let devices = shard_index as u32..context.header.roster.device_count();
        (self.join_devices(context, shard_index, devices, self.shard_count as u32))
            .filter(|(role, _)| *role != Role::Dispatcher)
    }

    /// Returns the operations of every dispatcher.
    pub fn join_dispatchers(&self, context: &Context<'_>) -> Vec<Vec<Operation>> {
        let roster = context.header.roster;
        let devices = {
            let [sensor_count, train_count, _] = roster.initial_counts();
            sensor_count.saturating_add(train_count)..roster.device_count()
        };
        let joined = self.join_devices(context, self.shard_count, devices, 1);
        joined
            .filter(|(role, _)| *role == Role::Dispatcher)
            .map(|(_, operations)| operations)
            .collect()
    }
}
