//! The first pass: verifies certificates, notes every height, and groups the events by device.

use super::batches::{ObservedBatch, ObservedBatchLog};
use super::certificates::{self, RootSignature};
use super::operations::{DeviceEvents, Operation};
use super::report::{Reception, Subject, ViolationCollector};
use super::{CheckOptions, Context, Promise, Statistics};
use crate::format::{Decoder, Encoder};
use crate::history::LoadedStream;
use crate::{Event, Header, History, HistoryError};
use rayon::prelude::*;
use std::collections::HashSet;
use std::ops::Range;
use vumara_protocol::{DeviceClass, DeviceId, RootCache};

/// At 50 million inputs, the decoded events of one shard then take about 20 MB.
const MAX_SHARD_COUNT: usize = 1024;
/// The number of parallel tasks of the first pass.
const TASK_COUNT: usize = 128;

/// Consecutive events of one stream, by shard. They stay encoded, at a tenth of their decoded size.
struct Part<'a> {
    stream: &'a LoadedStream,
    shards: Vec<Vec<u8>>,
}

/// The output of one task.
struct Scan<'a> {
    part: Part<'a>,
    observations: ObservedBatchLog,
    signatures: HashSet<RootSignature>,
    certificate_count: u64,
}

/// What every task of the first pass reads.
struct Scanner<'a> {
    header: &'a Header,
    shard_count: usize,
    invalid_signatures: HashSet<RootSignature>,
    collector: ViolationCollector,
}

impl Scanner<'_> {
    /// Returns `None` for a device whose events are ignored.
    fn find_shard(&self, device: DeviceId) -> Option<usize> {
        match self.header.roster.classify_device(device)? {
            _ if self.header.is_unrecorded(device) => None,
            DeviceClass::Dispatcher(_) => Some(self.shard_count),
            _ => Some((device.0 % self.shard_count as u32) as usize),
        }
    }

    fn scan_chunks<'a>(
        &self,
        stream: &'a LoadedStream,
        chunks: &[Range<usize>],
    ) -> Result<Scan<'a>, HistoryError> {
        let mut shards: Vec<_> = (0..=self.shard_count).map(|_| Encoder::default()).collect();
        let (mut observations, mut signatures) = (ObservedBatchLog::default(), HashSet::new());
        let (mut certificate_count, mut roots) = (0, RootCache::default());
        let mut note_answer = |device, reception| {
            observations.add(device, reception, stream.clock_uncertainty_us);
            if self.header.roster.classify_device(device).is_none() {
                let subject = Subject::from_reception(device, reception);
                let reason = "the device is not in the roster";
                self.collector
                    .report_violation(Promise::Certificate, &subject, reason);
            }
            self.find_shard(device)
        };
        let mut visit = |event: Event<'_>| match event {
            Event::Input {
                header,
                payload,
                scheduled_us,
                sent_us,
            } => {
                if let Some(index) = self.find_shard(header.device) {
                    shards[index].write_input(&header, payload, scheduled_us, sent_us);
                }
            }
            Event::Acknowledgement(event) => {
                if let Some(index) = note_answer(event.device, Reception::from(&event)) {
                    shards[index].write_acknowledgement(&event);
                }
            }
            Event::Certificate {
                certificate,
                received_us,
            } => {
                certificate_count += 1;
                let (answer, invalid) = (&certificate.answer, &self.invalid_signatures);
                let reception = Reception::from_answer(answer, received_us);
                let result = certificates::check_certificate(
                    certificate,
                    invalid,
                    &mut signatures,
                    &mut roots,
                );
                if let Err(reason) = result {
                    let subject = Subject::from_reception(answer.device, reception);
                    self.collector
                        .report_violation(Promise::Certificate, &subject, reason);
                } else if let Some(index) = note_answer(answer.device, reception) {
                    shards[index].write_certificate(answer, &[], received_us);
                }
            }
        };
        (chunks.iter()).try_for_each(|chunk| stream.visit_chunk(chunk, &mut visit))?;
        let shards = shards.into_iter().map(|encoder| encoder.body).collect();
        Ok(Scan {
            part: Part { stream, shards },
            observations,
            signatures,
            certificate_count,
        })
    }
}

/// The events of the recorded devices, without the invalid certificates. Sensor or train `device`
/// is in shard `device % shard_count`, and all dispatchers are in one further shard.
pub(super) struct Partition<'a> {
    pub shard_count: usize,
    pub observations: Vec<ObservedBatch>,
    pub statistics: Statistics,
    parts: Vec<Part<'a>>,
}

impl<'a> Partition<'a> {
    pub fn build(
        history: &'a History,
        options: &CheckOptions,
    ) -> Result<(Self, ViolationCollector), HistoryError> {
        let header = &history.header;
        let chunk_count: usize = history.streams.iter().map(|it| it.chunks.len()).sum();
        let task_length = chunk_count / TASK_COUNT + 1;
        let tasks: Vec<_> = (history.streams.iter())
            .flat_map(|stream| {
                stream
                    .chunks
                    .chunks(task_length)
                    .map(move |it| (stream, it))
            })
            .collect();
        let scan_history = |invalid_signatures| {
            let scanner = Scanner {
                header,
                shard_count: chunk_count.clamp(1, MAX_SHARD_COUNT),
                invalid_signatures,
                collector: ViolationCollector::new(header.roster, options.max_violation_count),
            };
            let scans =
                (tasks.par_iter()).map(|(stream, chunks)| scanner.scan_chunks(stream, chunks));
            (scans.collect::<Result<Vec<_>, _>>()).map(|scans| (scanner, scans))
        };

        let (mut scanner, mut scans) = scan_history(HashSet::new())?;
        let take_signatures = |scan: &mut Scan<'_>| std::mem::take(&mut scan.signatures);
        let mut signatures: Vec<_> = scans
            .par_iter_mut()
            .flat_map_iter(take_signatures)
            .collect();
        signatures
            .par_sort_unstable_by_key(|(root, replica, signature)| (*root, *replica, signature.0));
        signatures.dedup();
        let invalid = certificates::find_invalid_signatures(header, options, &signatures)?;
        if !invalid.is_empty() {
            scans.clear();
            (scanner, scans) = scan_history(invalid)?;
        }

        let mut partition = Self {
            shard_count: scanner.shard_count,
            observations: Vec::new(),
            statistics: Statistics {
                signature_count: signatures.len() as u64,
                ..Statistics::default()
            },
            parts: Vec::new(),
        };
        for scan in scans {
            partition
                .observations
                .extend(scan.observations.0.into_values());
            partition.statistics.certificate_count += scan.certificate_count;
            partition.parts.push(scan.part);
        }
        (partition.observations).par_sort_by_key(|it| (it.reception.height, it.latest_received_us));
        Ok((partition, scanner.collector))
    }

    /// Returns the operations of every `stride`th of `devices`, which are the devices of shard
    /// `shard_index`.
    fn join_devices<'b>(
        &self,
        context: &'b Context<'_>,
        shard_index: usize,
        devices: Range<u32>,
        stride: u32,
    ) -> impl Iterator<Item = (DeviceClass, Vec<Operation>)> + 'b {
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
            .expect("the first pass encoded these events");
        }
        device_ids.zip(events).filter_map(|(device, events)| {
            let class = context.header.roster.classify_device(device)?;
            Some((class, events.join(context, device)))
        })
    }

    /// Returns the operations of every sensor and train of a shard, in identifier order.
    pub fn join_shard<'b>(
        &self,
        context: &'b Context<'_>,
        shard_index: usize,
    ) -> impl Iterator<Item = (DeviceClass, Vec<Operation>)> + 'b {
        let devices = shard_index as u32..context.header.roster.device_count();
        (self.join_devices(context, shard_index, devices, self.shard_count as u32))
            .filter(|(class, _)| !matches!(class, DeviceClass::Dispatcher(_)))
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
            .filter(|(class, _)| matches!(class, DeviceClass::Dispatcher(_)))
            .map(|(_, operations)| operations)
            .collect()
    }
}
