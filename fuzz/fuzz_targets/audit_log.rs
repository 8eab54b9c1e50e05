//! The segments of an audit log, as `vumara audit` and a restarting observer read them.

#![no_main]

use vumara_authority::BlockId;
use vumara_execution::Implementation;
use vumara_fuzz::fixture::{self, GENESIS};
use vumara_fuzz::signed_cluster;
use vumara_fuzz::{create_directory, encode_step, encode_value, iter_steps, write_file};
use vumara_observer::audit::{AuditLog, EventFilter, Interval};
use vumara_observer::log::record::{write_preamble, write_record};
use vumara_observer::log::{LogWriter, Retention, SegmentHeader};
use vumara_observer::{CertifiedCheckpoint, FinalRun};
use vumara_protocol::{Batch, Statement};

/// The heights of the snapshots of the two segments.
const START_HEIGHTS: [u64; 2] = [0, 2];

/// Returns the number of batches that a replay verified. A step appends a record with a valid
/// checksum to a segment, or else its bytes unchanged.
fn replay_steps(data: &[u8]) -> Option<u64> {
    let directory = create_directory();
    let config = signed_cluster::write_public_files(directory.path());
    let mut segments = [const { Vec::new() }; START_HEIGHTS.len()];
    for (selector, bytes) in iter_steps(data) {
        let segment = &mut segments[usize::from(selector) % START_HEIGHTS.len()];
        if selector >= 192 {
            segment.extend(bytes);
            continue;
        }
        if segment.is_empty() {
            write_preamble(segment).unwrap();
        }
        write_record(segment, bytes).unwrap();
    }
    for (height, segment) in START_HEIGHTS.iter().zip(&segments) {
        if !segment.is_empty() {
            let name = format!("0000000000-{height:020}.audit");
            write_file(directory.path(), &name, segment);
        }
    }
    let implementation = Implementation::list_all().remove(0);
    let log = AuditLog::open(directory.path(), &config, implementation);
    let summary = log.and_then(|log| {
        let _ = log.find_holder(BlockId(1), None);
        log.export_events(Interval::ALL, EventFilter::default(), |_| Ok(()))
    });
    let _ = LogWriter::open(directory.path(), &config, Retention::UNLIMITED);
    let summary = summary.ok()?;
    // The fuzzer cannot sign, so only batches of the seed may verify.
    assert!(summary.last_batch.height <= 5, "{summary:?}");
    Some(summary.batch_count)
}

fn list_seeds() -> Vec<Vec<u8>> {
    let rounds = fixture::execute_rounds();
    let create_run = |batches: &[&Batch]| FinalRun {
        batches: batches.iter().map(|&batch| batch.clone().into()).collect(),
        finalization: signed_cluster::sign_statement(Statement::Finalize(
            batches.last().unwrap().id(),
        )),
    };
    let batches: Vec<_> = rounds.iter().map(|(batch, ..)| batch).collect();
    let runs = [create_run(&batches[..2]), create_run(&batches[2..])];
    let config = &*signed_cluster::CONFIG;
    let mut seed = Vec::new();
    for (index, image) in [&**GENESIS, &rounds[1].2].into_iter().enumerate() {
        let votes = signed_cluster::sign_checkpoint(image.checkpoint);
        let header = SegmentHeader {
            cluster_id: config.cluster_id,
            epoch: config.epoch,
            layout_digest: config.layout_digest,
            rules_digest: config.rules_digest,
            start: CertifiedCheckpoint {
                checkpoint: image.checkpoint,
                signatures: (votes.iter().take(3 * index))
                    .map(|vote| (vote.signer, vote.signature))
                    .collect(),
            },
            previous_end: (index > 0).then(|| runs[0].finalization.clone()),
            manifest: None,
        };
        let mut run = Vec::new();
        vumara_service::encode_run(&mut run, &runs[index].batches, &runs[index].finalization)
            .unwrap();
        for record in [&encode_value(&header), &image.bytes, &run] {
            seed.extend(encode_step(index as u8, record));
        }
    }
    assert_eq!(replay_steps(&seed), Some(5));
    vec![seed]
}

libfuzzer_sys::fuzz_target!(
    init: vumara_fuzz::write_seeds("audit_log", list_seeds()),
    |data: &[u8]| { replay_steps(data); }
);
