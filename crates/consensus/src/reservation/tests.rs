use super::*;
use crate::test_support::get_replica;

const LOGGED: Reservation = Reservation {
    horizon_tick: 200,
    floor_tick: 0,
    is_history_lost: false,
    base: BatchId {
        view: 64,
        height: 1,
        time_ms: 0,
        digest: vumara_protocol::Digest([0; 32]),
    },
};

/// Returns a process that `answer_count` peers have answered, the first with `unlogged_tick`.
fn start_process(
    record: Reservation,
    answer_count: usize,
    unlogged_tick: Option<u64>,
) -> Participation {
    let mut participation = Participation::new(record, 1, &[]);
    for index in 0..answer_count {
        participation.record_answer(get_replica(index), unlogged_tick.filter(|_| index == 0));
    }
    participation
}

fn raise_horizon(participation: &mut Participation, limit: u64) -> Reservation {
    let record = participation.take_record(limit, limit, true).unwrap();
    assert_eq!(participation.get_role(limit), Role::Observer);
    participation.record_durable_horizon(record.horizon_tick);
    record
}

#[test]
fn process_resumes_only_when_it_is_needed_and_4_peers_found_nothing_unlogged() {
    for (answer_count, unlogged_tick, is_needed, expected) in [
        (4, None, true, true),
        (4, None, false, false),
        (3, None, true, false),
        (6, Some(150), true, false),
        (4, Some(9_999), true, false),
        (5, Some(9_999), true, true),
    ] {
        let mut participation = start_process(LOGGED, answer_count, unlogged_tick);
        assert_eq!(participation.advance_startup(100, 400, is_needed), expected);
        let role = if expected {
            Role::Abstainer
        } else {
            Role::Observer
        };
        assert_eq!(
            [64, 65, 200].map(|tick| participation.get_role(tick)),
            [Role::Observer, role, role]
        );
    }
}

#[test]
fn resumed_process_participates_above_the_logged_horizon() {
    let mut participation = start_process(LOGGED, 4, None);
    assert_eq!(participation.take_record(228, 228, true), None);
    participation.advance_startup(100, 400, true);
    raise_horizon(&mut participation, 228);
    let roles = [200, 201, 228, 229].map(|tick| participation.get_role(tick));
    assert_eq!(
        roles,
        [
            Role::Abstainer,
            Role::Participant,
            Role::Participant,
            Role::Observer
        ]
    );
}

#[test]
fn old_disk_never_signs_up_to_its_rejoin_even_after_another_restart() {
    let mut participation = start_process(LOGGED, 4, Some(150));
    participation.advance_startup(100, 400, true);
    let marked = participation.take_record(228, 228, true).unwrap();
    let mut participation = start_process(marked, 6, None);
    assert!(!participation.advance_startup(100, 400, true));
    assert_eq!(participation.get_phase(), Phase::HistoryLost);

    participation.rejoin_after(1_000);
    participation.advance_startup(1_000, 1_300, false);
    let last_tick = 1_000 + WINDOW_TICKS;
    let rejoined = raise_horizon(&mut participation, last_tick + 10);
    let roles = [last_tick, last_tick + 1].map(|tick| participation.get_role(tick));
    assert_eq!(roles, [Role::Observer, Role::Participant]);

    let mut participation = start_process(rejoined, 4, None);
    assert!(!participation.advance_startup(last_tick - 1, 1_300, true));
    assert_eq!(participation.get_phase(), Phase::Starting);
    assert!(participation.advance_startup(last_tick, 1_300, true));
    let roles = [last_tick, last_tick + 1].map(|tick| participation.get_role(tick));
    assert_eq!(roles, [Role::Observer, Role::Abstainer]);
}
