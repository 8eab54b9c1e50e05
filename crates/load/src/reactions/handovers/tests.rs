use super::*;

const LEADER: u32 = 5;
const FOLLOWER: u32 = 6;
const RIVAL: u32 = 7;
const JUNCTION: BlockId = BlockId(11);
const BERTH: BlockId = BlockId(12);

fn list_blocks(ids: &[u32]) -> Vec<BlockId> {
    ids.iter().copied().map(BlockId).collect()
}

fn grant_path(tracker: &mut HandoverTracker, now: Micros, train: u32, ids: &[u32]) {
    let blocks = list_blocks(ids);
    tracker.handle_permission(now, train, &blocks, &blocks, Impediment::None);
}

fn take_path(tracker: &mut HandoverTracker, now: Micros, train: u32, ids: &[u32]) {
    tracker.handle_request(now, train, &list_blocks(ids), 1 << (ids.len() - 1));
    grant_path(tracker, now, train, ids);
}

/// The leader occupies `BERTH`. The follower asks for it and for `JUNCTION`, which has no mark.
fn create_tracker() -> HandoverTracker {
    let mut tracker = HandoverTracker::new(&Region {
        trains: LEADER..RIVAL + 1,
        blocks: (10..20).map(BlockId).collect(),
    });
    (
        tracker.completed.measured_us,
        tracker.interrupted.measured_us,
    ) = (0..9_000, 0..9_000);
    take_path(&mut tracker, 0, LEADER, &[12, 13]);
    tracker.handle_observation(0, BERTH, true);
    take_path(&mut tracker, 0, FOLLOWER, &[10]);
    tracker.handle_request(0, FOLLOWER, &list_blocks(&[10, 11, 12]), 0b101);
    take_path(&mut tracker, 0, RIVAL, &[15]);
    tracker
}

fn release_berth(tracker: &mut HandoverTracker, now: Micros) {
    tracker.handle_observation(now, BERTH, false);
    take_path(tracker, now, LEADER, &[13]);
}

/// Returns `(offered, answered, max_ms)` of the completed and of the interrupted handovers.
fn summarize_waits(mut tracker: HandoverTracker) -> [(u64, u64, f64); 2] {
    tracker.record_unfinished(9_000);
    [tracker.completed, tracker.interrupted].map(|recorder| {
        let summary = recorder.into_log().summarize(|_, _| true);
        (summary.offered, summary.answered, summary.max_ms)
    })
}

const NO_WAITS: (u64, u64, f64) = (0, 0, 0.0);

#[test]
fn handover_starts_at_the_later_of_the_release_and_the_observation() {
    for is_release_first in [false, true] {
        let mut tracker = create_tracker();
        for (now, is_release) in [(1_000, is_release_first), (2_000, !is_release_first)] {
            match is_release {
                true => take_path(&mut tracker, now, LEADER, &[13]),
                false => tracker.handle_observation(now, BERTH, false),
            }
        }
        grant_path(&mut tracker, 5_000, FOLLOWER, &[10, 11, 12]);
        assert_eq!(summarize_waits(tracker), [(1, 1, 3.0), NO_WAITS]);
    }
}

#[test]
fn handover_without_a_permission_counts_until_the_end_even_after_a_grant() {
    let mut tracker = create_tracker();
    release_berth(&mut tracker, 1_000);
    let held = list_blocks(&[10, 11, 12]);
    tracker.handle_permission(2_000, FOLLOWER, &held, &held[..2], Impediment::None);
    assert_eq!(summarize_waits(tracker), [(1, 0, 8.0), NO_WAITS]);
}

#[test]
fn only_the_last_obstacle_of_a_section_starts_a_handover() {
    let mut tracker = create_tracker();
    take_path(&mut tracker, 0, RIVAL, &[15, 11, 16]);
    release_berth(&mut tracker, 1_000);
    take_path(&mut tracker, 3_000, RIVAL, &[16]);
    assert!(tracker.iter_unfinished().eq([(JUNCTION, &[FOLLOWER][..])]));
    grant_path(&mut tracker, 4_000, FOLLOWER, &[10, 11, 12]);
    assert_eq!(summarize_waits(tracker), [(1, 1, 1.0), NO_WAITS]);
}

#[test]
fn first_permitted_train_ends_the_handover_of_all_waiting_trains() {
    let mut tracker = create_tracker();
    tracker.handle_request(0, RIVAL, &list_blocks(&[15, 12]), 0b11);
    release_berth(&mut tracker, 1_000);
    let held = list_blocks(&[10]);
    tracker.handle_permission(2_000, FOLLOWER, &held, &held, Impediment::Block(BERTH));
    grant_path(&mut tracker, 3_000, RIVAL, &[15, 12]);
    assert_eq!(summarize_waits(tracker), [(1, 1, 2.0), NO_WAITS]);
}

#[test]
fn another_obstacle_interrupts_a_handover_and_its_wait_is_kept() {
    let held = list_blocks(&[10]);
    let interruptions: [&dyn Fn(&mut HandoverTracker); 4] = [
        &|tracker| take_path(tracker, 5_000, RIVAL, &[15, 11, 16]),
        &|tracker| tracker.handle_observation(5_000, JUNCTION, true),
        &|tracker| tracker.handle_permission(5_000, FOLLOWER, &held, &[], Impediment::Stop),
        &|tracker| tracker.handle_request(5_000, FOLLOWER, &held, 1),
    ];
    for interrupt_handover in interruptions {
        let mut tracker = create_tracker();
        release_berth(&mut tracker, 1_000);
        interrupt_handover(&mut tracker);
        assert_eq!(summarize_waits(tracker), [NO_WAITS, (1, 1, 4.0)]);
    }
}

#[test]
fn block_beyond_the_last_mark_has_no_handover() {
    let mut tracker = create_tracker();
    tracker.handle_request(0, FOLLOWER, &list_blocks(&[10, 11, 12]), 0b001);
    release_berth(&mut tracker, 1_000);
    assert_eq!(summarize_waits(tracker), [NO_WAITS; 2]);
}
