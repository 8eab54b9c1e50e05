//! The work of a replica that returns to a loaded cluster.

use super::*;
use crate::message::{Request, Response};
use crate::peers::Peers;
use crate::test_support::{create_identities, create_report, get_replica};
use crate::timing::{FETCH_TIMEOUT, PERIOD_TICKS};
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{
    Batch, CHUNK_BYTES, Certificate, Checkpoint, OwnerStatements, ReplicaMask, Statement,
};

/// Returns a pipeline that is restoring its snapshot, with one period of batches in its chain.
fn start_pipeline(input_count: u32, statements: OwnerStatements) -> (BatchPipeline, Outbox) {
    let (identity, settings) = (create_identities().remove(0), Settings::default());
    let mut outbox = Outbox::new(identity.replica);
    let image = Arc::new(SnapshotImage::new(BatchId::default(), vec![0]));
    let mut pipeline = BatchPipeline::new(identity, &settings, vec![], Some(image), &mut outbox);
    let reports = Vec::from_iter((0..input_count).map(|device| create_report(device, device)));
    let inputs = EncodedInputs::encode(&reports);
    for tick in FIRST_TICK + 1..=FIRST_TICK + PERIOD_TICKS {
        let parent = pipeline.chain.get_highest();
        let batch = Batch::new(parent, tick, 0, Vec::new(), inputs.clone());
        let batch = batch.into_version(BatchVersion::CURRENT);
        (pipeline.chain).add_batch(Arc::new(batch.with_statements(statements.clone())));
    }
    (pipeline, outbox)
}

/// Commits every batch, and returns the number of decoded inputs.
fn commit_batches(pipeline: &mut BatchPipeline) -> usize {
    std::iter::from_fn(|| Some(pipeline.commit_next(None)?.1.len())).sum()
}

#[test]
fn batch_from_before_the_start_is_decoded_only_if_it_may_have_a_command() {
    let with_clocks = OwnerStatements {
        clocks: Some(Default::default()),
        ..OwnerStatements::default()
    };
    for (statements, expected) in [(OwnerStatements::default(), 4), (with_clocks, 64)] {
        let (mut pipeline, _) = start_pipeline(1, statements);
        pipeline.unpooled_tick = FIRST_TICK + 60;
        assert_eq!(commit_batches(&mut pipeline), expected);
    }
}

#[test]
fn snapshot_is_fetched_before_any_batch_is_timed_if_the_batches_are_large() {
    for (input_count, expected) in [(500, false), (15_000, true)] {
        let (mut pipeline, mut outbox) = start_pipeline(input_count, OwnerStatements::default());
        commit_batches(&mut pipeline);
        let batch = BatchId {
            height: 400,
            tick: FIRST_TICK + 400,
            ..BatchId::default()
        };
        let checkpoint = Checkpoint {
            batch,
            byte_count: 1_600 * u64::from(input_count),
            ..pipeline.identity.cluster.genesis
        };
        pipeline.checkpoints.certified = Some(checkpoint);
        let roster = &pipeline.identity.cluster.roster;
        let mut peers = Peers::new(get_replica(0), &Settings::default(), roster);
        (1..=3).for_each(|index| peers[get_replica(index)].record_heartbeat(0, Default::default()));
        pipeline.catch_up(0, batch.tick, u64::MAX, &peers, &[], &mut outbox);
        assert_eq!(pipeline.transfer.is_some(), expected);
    }
}

#[test]
fn interim_certificates_are_served_if_the_batches_are_large() {
    for (input_count, expected) in [(100, 1), (5_000, 4)] {
        let (mut pipeline, _) = start_pipeline(input_count, OwnerStatements::default());
        for height in [16, 32, 48, 64] {
            let batch = pipeline.chain.get_batch(height).unwrap().id();
            let certificate = Certificate {
                statement: Statement::Finalize(batch),
                signatures: Vec::new(),
            };
            pipeline.chain.add_certificate(batch, certificate);
        }
        let response = pipeline.serve_request(&Request::Certificates { min_height: 0 });
        assert!(matches!(response, Response::Certificates(held) if held.len() == expected));
    }
}

#[test]
fn late_chunks_reduce_the_requests_to_a_peer_one_by_one() {
    let image = SnapshotImage::new(BatchId::default(), vec![0; 100 * CHUNK_BYTES]);
    let (root, peer) = (image.checkpoint.root, get_replica(1));
    let mut transfer = SnapshotTransfer::new(0, image.checkpoint);
    let manifest = Response::Manifest {
        root,
        chunk_digests: image.chunk_digests,
    };
    transfer.handle_response(0, peer, manifest);
    let mut now = 0;
    // Only the last 3 chunks of the fifth round are late.
    let request_counts = [0, 0, 0, 0, 3, 0].map(|late_count| {
        let requests = transfer.poll_requests(now, ReplicaMask::of(peer));
        for (position, (_, request)) in requests.iter().enumerate() {
            let Request::Chunk { index, .. } = *request else {
                panic!("request={request:?}");
            };
            if position + late_count == requests.len() {
                now += FETCH_TIMEOUT;
            }
            let bytes = vec![0; CHUNK_BYTES];
            transfer.handle_response(now, peer, Response::Chunk { root, index, bytes });
        }
        requests.len()
    });
    assert_eq!(request_counts, [2, 3, 6, 12, 16, 13]);
}

#[test]
fn answers_begin_directly_after_the_batch_that_was_the_newest_at_admission() {
    let (mut pipeline, mut outbox) = start_pipeline(1, OwnerStatements::default());
    commit_batches(&mut pipeline);
    let restored = ExecutionEvent::Restored(BatchId::default());
    pipeline.handle_execution_event(0, restored, &mut outbox);
    pipeline.dispatch_batches(0, Some(40), &mut outbox);
    let mut queue = VecDeque::new();
    for action in outbox.take_actions() {
        if let Action::Execution(command) = action {
            command.append_to(&mut queue);
        }
    }
    let find_start = |queue: &VecDeque<_>| {
        (queue.iter()).position(|it| matches!(it, ExecutionCommand::SetReplying(true)))
    };
    assert_eq!((find_start(&queue), queue.len()), (Some(41), 66));
    let restore = queue.pop_front().unwrap();
    restore.append_to(&mut queue);
    assert_eq!(find_start(&queue), None);
}
