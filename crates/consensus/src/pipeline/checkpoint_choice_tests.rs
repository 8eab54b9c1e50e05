//! The checkpoints that replicas choose among the batches that a ledger forms.

use super::BatchPipeline;
use crate::ledger::Ledger;
use crate::message::{InputSet, OwnerStatement, SetVersion};
use crate::outbox::Outbox;
use crate::test_support::{create_identities, create_set};
use crate::timing::{FIRST_TICK, PERIOD_TICKS};
use crate::{ExecutionEvent, Settings};
use std::sync::Arc;
use vumara_protocol::{Batch, BatchId, PackedInputs, SnapshotImage};

const TICK_MS: u64 = 8;
const START: BatchId = BatchId {
    tick: FIRST_TICK,
    height: 1,
    time_ms: 0,
    digest: vumara_protocol::Digest([0; 32]),
};

/// Returns the set of `owner` for the tick at `offset`, with `byte_count` bytes of padding.
fn create_padded_set(offset: u64, owner: usize, interval_ms: u16, byte_count: usize) -> InputSet {
    InputSet {
        wall_clock_ms: offset * TICK_MS,
        version: SetVersion::V6(OwnerStatement {
            checkpoint_interval_ms: interval_ms,
            ..OwnerStatement::default()
        }),
        inputs: PackedInputs {
            bytes: vec![0; byte_count],
        },
        ..create_set(owner, &[])
    }
}

/// Returns the decoded batches of 4,096 ticks, whose included sets `list_sets` gives by offset.
fn form_batches(list_sets: impl Fn(u64) -> Vec<InputSet>) -> Vec<Arc<Batch>> {
    let (cluster, mut ledger) = (
        create_identities().remove(0).cluster,
        Ledger::new(START, 1, false),
    );
    let apply_tick = |offset| {
        let encoded = borsh::to_vec(&list_sets(offset)).unwrap();
        let sets: Vec<Arc<InputSet>> = borsh::from_slice(&encoded).unwrap();
        let batch = ledger
            .apply_tick(&cluster, None, &Vec::from_iter(&sets))
            .batch?;
        Some(borsh::from_slice(&borsh::to_vec(&batch).unwrap()).unwrap())
    };
    (1..=4_096).filter_map(apply_tick).collect()
}

/// Returns the checkpoints of a replica with the setting `interval_ms` that starts at `start`.
fn list_checkpoints(batches: &[Arc<Batch>], start: BatchId, interval_ms: u16) -> Vec<BatchId> {
    let identity = create_identities().remove(0);
    let settings = Settings {
        checkpoint_interval_ms: interval_ms.into(),
        ..Settings::default()
    };
    let (image, outbox) = (
        SnapshotImage::new(start, vec![0]),
        &mut Outbox::new(identity.replica),
    );
    let mut pipeline = BatchPipeline::new(identity, &settings, vec![], Some(image.into()), outbox);
    pipeline.handle_execution_event(0, ExecutionEvent::Restored(start), outbox);
    let execute_batch = |batch: &Arc<Batch>| {
        pipeline.chain.add_batch(batch.clone());
        let (batch, result) = (pipeline.chain.commit_next()?.id(), None);
        pipeline.dispatch_batches(0, None, outbox);
        pipeline.handle_execution_event(0, ExecutionEvent::Executed { batch, result }, outbox);
        (pipeline.last_checkpoint == batch).then_some(batch)
    };
    let later = batches.iter().filter(|it| it.id().height > start.height);
    later.filter_map(execute_batch).collect()
}

fn list_offsets(batches: &[Arc<Batch>]) -> Vec<u64> {
    let checkpoints = list_checkpoints(batches, START, 60_000);
    checkpoints.iter().map(|it| it.tick - FIRST_TICK).collect()
}

/// The liars move the median in each period, and stall batch time in every third one.
#[test]
fn replicas_with_unequal_settings_choose_the_same_checkpoints_also_after_a_restart() {
    let intervals_ms = [100, 700, 2_001, 3_000, 60_000];
    let batches = form_batches(|offset| {
        let period = offset.div_ceil(PERIOD_TICKS);
        let stated_ms = [[0, u16::MAX][period as usize % 2]; 2]
            .into_iter()
            .chain(intervals_ms);
        let sets = (0..)
            .zip(stated_ms)
            .map(|(owner, it)| create_padded_set(offset, owner, it, 0));
        sets.take(if period % 3 == 0 { 4 } else { 7 }).collect()
    });
    let expected = list_checkpoints(&batches, START, 8_000);
    for interval_ms in intervals_ms {
        assert_eq!(list_checkpoints(&batches, START, interval_ms), expected);
        for (index, start) in expected.iter().enumerate() {
            assert_eq!(
                list_checkpoints(&batches, *start, interval_ms),
                expected[index + 1..]
            );
        }
    }
    assert!(expected.len() >= 10, "expected={expected:?}");
}

#[test]
fn two_owners_do_not_move_the_checkpoint_interval() {
    for (owner_count, false_ms) in [(5, 0), (5, 1), (5, u16::MAX), (6, 1), (7, u16::MAX)] {
        let batches = form_batches(|offset| {
            let get_interval_ms = |owner| if owner < 2 { false_ms } else { 8_192 };
            let create = |owner| create_padded_set(offset, owner, get_interval_ms(owner), 0);
            (0..owner_count).map(create).collect()
        });
        assert_eq!(list_offsets(&batches), [1_024, 2_048, 3_072, 4_096]);
    }
}

/// Correct sets of 20 KB admit padded ones of 112 KB, so 640 ticks exceed half of the log's 384 MiB.
#[test]
fn padded_sets_cause_a_checkpoint_whether_they_are_included_or_not() {
    for owner_count in [5, 7] {
        let batches = form_batches(|offset| {
            let get_byte_count = |owner| if owner < 5 { 20_000 } else { 112_000 };
            let create = |owner| create_padded_set(offset, owner, 60_000, get_byte_count(owner));
            (0..owner_count).map(create).collect()
        });
        assert_eq!(list_offsets(&batches)[..2], [640, 1_280]);
    }
}

#[test]
fn period_whose_last_tick_has_no_current_set_states_its_summary() {
    let batches = form_batches(|offset| match offset % PERIOD_TICKS {
        0 => vec![InputSet {
            version: SetVersion::V2,
            ..create_set(0, &[])
        }],
        _ => Vec::from_iter((0..5).map(|owner| create_padded_set(offset, owner, 500, 0))),
    });
    let summary = batches[0].period_summary().unwrap();
    assert_eq!(summary.checkpoint_interval_ms, 500);
    assert!(summary.set_size_kib > (63 * 2 + 6) * 30, "{summary:?}");
}

#[test]
fn summary_adds_no_byte_to_a_batch() {
    let batches = form_batches(|offset| vec![create_padded_set(offset, 3, 500, 0)]);
    let older = Batch::clone(&batches[0]).into_version(vumara_protocol::BatchVersion::V4);
    assert!(batches[0].period_summary().is_some() && older.period_summary().is_none());
    assert_eq!(
        borsh::object_length(&batches[0]).unwrap(),
        borsh::object_length(&older).unwrap()
    );
}
