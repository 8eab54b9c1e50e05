//! Inputs from both sides of a fork.

use std::ops::RangeInclusive;

use super::*;

impl Fixture {
    /// Returns the bodies of `heights` in a history that differs from height 2 on, with ticks that are
    /// `tick_offset` higher, and then the finalization of the last one.
    fn list_forked_records(
        &self,
        heights: RangeInclusive<u64>,
        tick_offset: u64,
    ) -> Vec<LogRecord> {
        let (mut records, mut tip) = (Vec::new(), self.get_id(1));
        for height in 2..=*heights.end() {
            let tick = 10 * height + tick_offset;
            let batch = Batch::new(tip, tick, tick, Vec::new(), Default::default());
            tip = batch.id();
            records.extend((heights.contains(&height)).then(|| LogRecord::Batch(batch.into())));
        }
        records.push(self.certify_statement(Statement::Finalize(tip), 5));
        records
    }

    fn has_conflict(&self, survivors: &[PathBuf], audit_tail: Option<AuditTail>) -> bool {
        let options = RecoveryOptions {
            survivors: survivors.to_vec(),
            audit_tail,
            accepts_data_loss: true,
            ..RecoveryOptions::default()
        };
        (self
            .recover_with(&options)
            .map_err(|error| error.to_string()))
        .inspect_err(|message| assert!(message.contains("conflicting histories"), "{message}"))
        .is_err()
    }
}

#[test]
fn survivors_that_contradict_any_part_of_the_audit_log_are_refused() {
    let fixture = Fixture::create();
    for (heights, tick_offset) in [(2..=2, 0), (2..=3, 1), (2..=6, 0), (7..=8, 20), (5..=9, 0)] {
        let records = fixture.list_forked_records(heights.clone(), tick_offset);
        let survivors = [fixture.write_survivor(&format!("{heights:?}"), &records, &[])];
        for snapshot_height in [1, 4, 6] {
            let tail = fixture.create_audit_tail(snapshot_height, 6);
            assert!(
                fixture.has_conflict(&survivors, Some(tail)),
                "heights={heights:?} snapshot_height={snapshot_height}"
            );
        }
    }
}

#[test]
fn survivors_behind_or_ahead_of_the_audit_log_are_accepted() {
    let fixture = Fixture::create();
    for heights in [1..=1, 2..=3, 1..=4, 3..=6, 6..=6] {
        let records = fixture.list_records(heights.clone());
        let survivors = fixture.write_quorum(&format!("{heights:?}"), &records);
        assert!(!fixture.has_conflict(&survivors, Some(fixture.create_audit_tail(3, 4))));
    }
}

#[test]
fn a_batch_without_a_valid_finalization_conflicts_only_if_3_replicas_logged_it() {
    let fixture = Fixture::create();
    let mut records = fixture.list_forked_records(2..=3, 0);
    if let Some(LogRecord::Certificate(certificate)) = records.last_mut() {
        certificate.signatures.pop();
    }
    let mut survivors = fixture.write_quorum("survivor", &records);
    assert!(fixture.has_conflict(&survivors, Some(fixture.create_audit_tail(4, 6))));
    survivors[2] = fixture.write_survivor("copy", &records, &[]);
    assert!(!fixture.has_conflict(&survivors, Some(fixture.create_audit_tail(4, 6))));
}

#[test]
fn survivors_that_conflict_below_the_newest_snapshot_are_refused() {
    let fixture = Fixture::create();
    let snapshot = fixture.create_snapshot(5);
    let mut records = fixture.list_records(4..=6);
    records.push(LogRecord::CheckpointVotes(
        fixture.sign_checkpoint(&snapshot, 3),
    ));
    let survivors = [
        fixture.write_survivor("longer", &records, &[&snapshot]),
        fixture.write_survivor("shorter", &fixture.list_forked_records(2..=3, 0), &[]),
    ];
    assert!(fixture.has_conflict(&survivors, None));
}
