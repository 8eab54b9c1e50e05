//! Rules 1 to 3, the clocks and the snapshot.

use vumara_authority::SensorState::{Clear, Disturbed, Occupied};
use vumara_authority::{BlockRecord, Detection, Encoding, Outcome, Parameters, Release};

use super::*;
use crate::fixture::{START_MS, assert_reply, build_move};

/// Rule 1: input order decides, not the date.
pub fn newest_report_replaces_a_later_dated_one(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report_at([1], Occupied, 0);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Occupied));
    fixture.report_at([1], Clear, START_MS - 6001);
    fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::Unknown));
    fixture.report_at([1], Clear, START_MS - 6000);
    fixture.expect_grant(0, &[0, 2]);
}

/// Rule 2: the lead limit is inclusive, and applies to clear reports only.
pub fn clear_report_too_far_ahead_is_disturbed(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.report_at([1], Clear, START_MS + 1000);
    fixture.report_at([2], Clear, START_MS + 1001);
    fixture.report_at([3], Clear, u64::MAX);
    fixture.report_at([4], Occupied, u64::MAX);
    let expected = [
        BlockRecord::Clear { age_ms: 0 },
        BlockRecord::Disturbed,
        BlockRecord::Disturbed,
        BlockRecord::Occupied,
    ];
    assert_eq!(fixture.export_snapshot().blocks[1..5], expected);
    fixture.expect_move(0, &[0, 2, 4], 2, obstruct(2, Obstacle::Unknown));
}

/// Rule 2: a request's timestamp can only make reports older, and only for that request.
pub fn request_is_judged_at_the_later_time(subject: Subject) {
    let mut fixture = subject.start_line();
    let unknown = Outcome::Accepted(obstruct(1, Obstacle::Unknown));
    for timestamp_ms in [START_MS + 6001, u64::MAX] {
        assert_reply(
            &fixture.send_request_at(0, timestamp_ms, &build_move(&[0, 2])),
            unknown,
            &[0],
        );
    }
    let reply = fixture.send_request_at(0, START_MS + 6000, &build_move(&[0, 2]));
    assert_reply(&reply, Outcome::Accepted(AuthorityEnd::PathEnd), &[0, 2]);
    let refusal = fixture.send_request_at(0, START_MS + 6001, &build_move(&[4]));
    assert_eq!(refusal.authority[1].detection, Detection::Unknown);
    assert_eq!(
        fixture.send_request_at(0, 0, &build_move(&[4])).authority[1].detection,
        Detection::Clear
    );
    fixture.advance_time(6001);
    let reply = fixture.send_request_at(0, 0, &build_move(&[0, 2, 4]));
    assert_reply(
        &reply,
        Outcome::Accepted(obstruct(2, Obstacle::Unknown)),
        &[0, 2],
    );
}

/// Rule 3: clear expires, occupied does not, and a fresh report ends unknown.
pub fn only_clear_reports_expire(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.advance_time(6000);
    fixture.expect_grant(0, &[0, 2]);
    assert_eq!(
        fixture.export_snapshot().blocks[2],
        BlockRecord::Clear { age_ms: 6000 }
    );
    fixture.advance_time(1);
    assert_eq!(fixture.export_snapshot().blocks[2], BlockRecord::Silent);
    fixture.advance_time(1 << 32);
    let reply = fixture.expect_move(0, &[0, 2, 4], 2, obstruct(2, Obstacle::Unknown));
    assert_eq!(
        [reply.authority[0].detection, reply.authority[1].detection],
        [Detection::Occupied, Detection::Unknown]
    );
    fixture.report([2], Disturbed);
    fixture.expect_move(0, &[0, 2, 4], 2, obstruct(2, Obstacle::Unknown));
    fixture.report([2], Clear);
    fixture.expect_grant(0, &[0, 2, 4]);
}

/// Batches: neither clock decreases, and the counted time advances at most 1 s per batch.
pub fn clocks_advance_monotonically(subject: Subject) {
    let mut fixture = subject.start_at_genesis(Layout::straight_line(1), Parameters::default());
    for (time_ms, expected) in [
        (300, (300, 300)),
        (100, (300, 300)),
        (1300, (1300, 1300)),
        (2301, (2301, 2300)),
        (u64::MAX, (u64::MAX, 3300)),
    ] {
        fixture.begin_batch(time_ms);
        let snapshot = fixture.export_snapshot();
        assert_eq!((snapshot.batch_time_ms, snapshot.counted_time_ms), expected);
    }
}

/// Conventions: times 0 and 2^64 - 1 are ordinary times, not markers for an absent value.
pub fn extreme_batch_times_are_ordinary(subject: Subject) {
    for time_ms in [0, u64::MAX] {
        let mut fixture = subject.start_at_genesis(Layout::straight_line(4), Parameters::default());
        fixture.begin_batch(time_ms);
        fixture.register(0, &[0]);
        fixture.report([1], Clear);
        fixture.expect_move(0, &[0, 2, 4], 2, obstruct(2, Obstacle::Unknown));
        fixture.expect_grant(0, &[0]);
        fixture.report([1], Clear);
        fixture.expect_move(0, &[0, 2], 1, obstruct(1, Obstacle::AwaitingClear));
        assert_eq!(
            fixture.export_snapshot().releases,
            [Release {
                block: BlockId(1),
                released_at_ms: time_ms
            }]
        );
        fixture.confirm_command(&BEGIN_REMOVAL);
    }
}

/// Snapshot: a release is listed for exactly 6 s, even if the block is held again.
pub fn snapshot_lists_recent_releases(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_grant(0, &[0, 2]);
    fixture.send_request_at(0, START_MS + 500, &build_move(&[2]));
    fixture.register(1, &[0]);
    fixture.advance_time(6000);
    assert_eq!(
        fixture.export_snapshot().releases,
        [Release {
            block: BlockId(0),
            released_at_ms: START_MS
        }]
    );
    fixture.advance_time(1);
    assert_eq!(fixture.export_snapshot().releases, []);
}

/// Encoding: a snapshot with every list non-empty, byte by byte.
pub fn snapshot_has_the_specified_bytes(subject: Subject) {
    let mut fixture = subject.start_at_genesis(Layout::straight_line(4), Parameters::default());
    fixture.begin_batch(0x1000);
    fixture.register(0, &[0, 2]);
    fixture.expect_grant(0, &[2]);
    fixture.report_at([0], Clear, 0x0ffe);
    fixture.report([2], Disturbed);
    fixture.impose_restriction(9, limit_speed([3], 80));
    fixture.confirm_command(&permit_on_sight(0, [2]));
    fixture.expect_proposal(2, &lift_restriction(9));
    let expected: [&[u8]; 16] = [
        &[0, 0x10, 0, 0, 0, 0, 0, 0, 0xe8, 3, 0, 0, 0, 0, 0, 0],
        &[4, 0, 0, 0, 1, 2, 0, 2, 3, 0],
        &[1, 0, 0, 0, 0, 0, 0, 0, 0, 0x10, 0, 0, 0, 0, 0, 0],
        &[8, 0, 0, 0],
        &[0, 1, 0, 0, 0, 2, 0, 0, 0, 1, 0, 0, 0, 2, 0, 0, 0],
        &[0; 7 * 9],
        &[
            1, 0, 0, 0, 9, 0, 0, 0, 0, 0, 0, 0, 4, 1, 0, 0, 0, 3, 0, 0, 0, 80, 0,
        ],
        &[0; 12],
        &[0, 0x10, 0, 0, 0, 0, 0, 0],
        &[1, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0],
        &[1, 0, 0, 0, 2, 0, 0, 0, 1, 9, 0, 0, 0],
        &[0x60, 0xfa, 0, 0, 0, 0, 0, 0],
        &[0; 3 * 4 + 8],
        &[0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0],
        &[0; 6 * 4 + 8],
        &[0; 8 + 4 * 4],
    ];
    assert_eq!(fixture.export_snapshot().encode(), expected.concat());
}
