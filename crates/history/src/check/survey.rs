//! The first scan: verifies certificates, notes every height, and plans the passes.

use super::batches::{ObservedBatch, ObservedBatchLog};
use super::certificates::{self, RootSignature};
use super::passes::{DeviceGroups, Passes};
use super::report::{Reception, Subject, ViolationCollector};
use super::{CheckOptions, Promise, Statistics};
use crate::history::LoadedStream;
use crate::{Event, Header, History, HistoryError};
use rayon::prelude::*;
use std::collections::HashSet;
use std::ops::Range;
use vumara_protocol::RootCache;

/// The output of one task.
#[derive(Default)]
struct Scan {
    observations: ObservedBatchLog,
    signatures: HashSet<RootSignature>,
    certificate_count: u64,
    has_invalid_certificate: bool,
}

/// What every task reads.
struct Scanner<'a> {
    header: &'a Header,
    invalid_signatures: HashSet<RootSignature>,
    groups: Option<DeviceGroups<'a>>,
    collector: ViolationCollector,
}

impl Scanner<'_> {
    fn scan_chunks(
        &self,
        stream_index: usize,
        stream: &LoadedStream,
        chunks: &[Range<usize>],
    ) -> Result<Scan, HistoryError> {
        let (mut scan, mut roots) = (Scan::default(), RootCache::default());
        let mut visit = |event: Event<'_>| {
            if let Some(groups) = &self.groups {
                groups.add_event(stream_index, &event);
            }
            let (reception, result) = match event {
                Event::Input { .. } => return,
                Event::Acknowledgement(event) => (Reception::from(&event), Ok(())),
                Event::Certificate {
                    certificate,
                    received_us,
                } => {
                    scan.certificate_count += 1;
                    let result = certificates::check_certificate(
                        certificate,
                        stream.epoch,
                        &self.invalid_signatures,
                        &mut scan.signatures,
                        &mut roots,
                    );
                    scan.has_invalid_certificate |= result.is_err();
                    (
                        Reception::from_answer(&certificate.answer, received_us),
                        result,
                    )
                }
            };
            let device = event.get_device();
            let result = result.and_then(|()| {
                (scan.observations).add(device, reception, stream.clock_uncertainty_us);
                (self.header.roster.classify_device(device))
                    .ok_or_else(|| "the device is not in the roster".into())
            });
            if let Err(reason) = result {
                let subject = Subject::from_reception(device, reception);
                (self.collector).report_violation(Promise::Certificate, &subject, reason);
            }
        };
        (chunks.iter()).try_for_each(|chunk| stream.visit_chunk(chunk, &mut visit))?;
        Ok(scan)
    }
}

pub(super) struct Survey {
    /// By height and then receive time.
    pub observations: Vec<ObservedBatch>,
    pub statistics: Statistics,
    /// `None` if every certificate is valid.
    pub invalid_signatures: Option<HashSet<RootSignature>>,
    pub passes: Passes,
    pub collector: ViolationCollector,
}

impl Survey {
    pub fn build(history: &History, options: &CheckOptions) -> Result<Self, HistoryError> {
        let (header, tasks) = (&history.header, history.list_tasks());
        let pass_count = history
            .count_bytes()
            .div_ceil(options.max_pass_bytes.max(1));
        let scan_history = |invalid_signatures| {
            let scanner = Scanner {
                header,
                invalid_signatures,
                groups: (pass_count > 1)
                    .then(|| DeviceGroups::new(header))
                    .flatten(),
                collector: ViolationCollector::new(header, options.max_violation_count),
            };
            let scans = (tasks.par_iter())
                .map(|&(index, stream, chunks)| scanner.scan_chunks(index, stream, chunks));
            (scans.collect::<Result<Vec<_>, _>>()).map(|scans| (scanner, scans))
        };

        let (mut scanner, mut scans) = scan_history(HashSet::new())?;
        let take_signatures = |scan: &mut Scan| std::mem::take(&mut scan.signatures);
        let mut signatures: Vec<_> = scans
            .par_iter_mut()
            .flat_map_iter(take_signatures)
            .collect();
        signatures.par_sort_unstable_by_key(|(epoch, root, replica, signature)| {
            (*epoch, *root, *replica, signature.0)
        });
        signatures.dedup();
        let invalid = certificates::find_invalid_signatures(header, options, &signatures)?;
        if !invalid.is_empty() {
            scans.clear();
            (scanner, scans) = scan_history(invalid)?;
        }

        let statistics = Statistics {
            signature_count: signatures.len() as u64,
            certificate_count: scans.iter().map(|it| it.certificate_count).sum(),
            ..Statistics::default()
        };
        let has_invalid_certificate = scans.iter().any(|it| it.has_invalid_certificate);
        let mut observations =
            Vec::from_iter((scans.into_iter()).flat_map(|it| it.observations.0.into_values()));
        observations.par_sort_by_key(|it| (it.reception.height, it.latest_received_us));
        let passes = scanner.groups.and_then(|it| it.plan_passes(pass_count));
        Ok(Self {
            observations,
            statistics,
            invalid_signatures: has_invalid_certificate.then_some(scanner.invalid_signatures),
            passes: passes.unwrap_or_else(Passes::create_single),
            collector: scanner.collector,
        })
    }
}
