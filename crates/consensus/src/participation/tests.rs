use super::*;
use crate::test_support::get_replica;

/// The log has a yes vote for both ticks. A shown vote for the second has an invalid signature.
const CONTRADICTED_TICK: u64 = 60;
const FORGED_TICK: u64 = 70;

const LOGGED: HorizonRecord = HorizonRecord {
    horizon_tick: 200,
    floor_tick: 0,
    is_history_lost: false,
    base: BatchId {
        tick: 64,
        height: 1,
        time_ms: 0,
        digest: vumara_protocol::Digest([0; 32]),
    },
};

fn create_vote(tick: u64, is_yes: bool) -> Arc<TickStatement> {
    let yes = ReplicaMask(u8::from(is_yes));
    let no = yes.complement();
    Arc::new(TickStatement {
        tick,
        signer: get_replica(6),
        claim: Claim::Votes { ballot: 1, yes, no },
        signature: vumara_protocol::Signature([u8::from(is_yes); 64]),
    })
}

/// Lets the peer at `index` answer that it received no votes in `ticks`, in that order.
fn show_votes(participation: &mut Participation, index: usize, ticks: &[u64]) {
    let mut shown = RecentStatements::default();
    for tick in ticks {
        shown.record_statement(&create_vote(*tick, false));
    }
    participation.record_answer(get_replica(index), &shown, |vote| vote.tick != FORGED_TICK);
}

/// Returns a process that `answer_count` peers have answered, the first with `unlogged_tick`.
fn start_process(
    record: HorizonRecord,
    answer_count: usize,
    unlogged_tick: Option<u64>,
) -> Participation {
    let logged = [CONTRADICTED_TICK, FORGED_TICK].map(|tick| create_vote(tick, true));
    let mut participation = Participation::new(record, 1, logged.into());
    participation.record_decided_tick(record.horizon_tick);
    for index in 0..answer_count {
        let tick = unlogged_tick.filter(|_| index == 0);
        show_votes(&mut participation, index, tick.as_slice());
    }
    participation
}

fn raise_horizon(participation: &mut Participation, limit: u64) -> HorizonRecord {
    participation.record_decided_tick(limit);
    let record = participation.take_record(limit, limit, true).unwrap();
    assert_eq!(participation.get_role(limit), Role::Passive);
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
            Role::Passive
        };
        assert_eq!(
            [64, 65, 200].map(|tick| participation.get_role(tick)),
            [Role::Passive, role, role]
        );
    }
}

#[test]
fn only_a_valid_and_recent_lie_explains_unlogged_votes() {
    let late_tick = CONTRADICTED_TICK + FAULTY_TICKS_AFTER_LIE + 1;
    for (ticks, expected) in [
        (&[CONTRADICTED_TICK, 140][..], true),
        (&[140], false),
        (&[FORGED_TICK, 140], false),
        (&[CONTRADICTED_TICK, late_tick], false),
        (&[CONTRADICTED_TICK, late_tick, 140], false),
        (&[CONTRADICTED_TICK, late_tick - 7, late_tick, 140], false),
    ] {
        let mut participation = start_process(LOGGED, 4, Some(141));
        assert!(!participation.advance_startup(100, 400, true));
        assert_eq!(participation.get_phase(), Phase::HistoryLost);
        show_votes(&mut participation, 4, ticks);
        let is_resumed = participation.advance_startup(100, 400, true);
        assert_eq!(is_resumed, expected, "ticks={ticks:?}");
    }
}

#[test]
fn lie_does_not_replace_a_lost_log() {
    let record = HorizonRecord {
        is_history_lost: true,
        ..LOGGED
    };
    let mut participation = start_process(record, 4, Some(CONTRADICTED_TICK));
    assert!(!participation.advance_startup(100, 400, true));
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
            Role::Passive
        ]
    );
}

#[test]
fn rejoined_process_signs_only_open_ticks_whatever_its_horizon() {
    let mut participation = Participation::new(LOGGED, 1, Vec::new());
    (0..4).for_each(|index| show_votes(&mut participation, index, &[]));
    participation.record_nonce_tick(100);
    participation.try_rejoin();
    participation.record_decided_tick(101);
    let roles = [0, 1, 2].map(|offset| participation.get_role(100 + MAX_OPEN_TICKS + offset));
    assert_eq!(roles, [Role::Passive, Role::Participant, Role::Passive]);
}

#[test]
fn old_disk_never_signs_up_to_its_rejoin_even_after_another_restart() {
    let mut participation = start_process(LOGGED, 4, Some(150));
    participation.advance_startup(100, 400, true);
    let marked = participation.take_record(228, 228, true).unwrap();
    let mut participation = start_process(marked, 6, None);
    assert!(!participation.advance_startup(100, 400, true));
    assert_eq!(participation.get_phase(), Phase::HistoryLost);

    participation.record_nonce_tick(1_000);
    participation.record_nonce_tick(1_001);
    participation.try_rejoin();
    participation.advance_startup(1_000, 1_300, false);
    let last_tick = 1_000 + MAX_OPEN_TICKS;
    let rejoined = raise_horizon(&mut participation, last_tick + 10);
    let roles = [last_tick, last_tick + 1].map(|tick| participation.get_role(tick));
    assert_eq!(roles, [Role::Passive, Role::Participant]);

    let mut participation = start_process(rejoined, 4, None);
    assert!(!participation.advance_startup(last_tick - 1, 1_300, true));
    assert_eq!(participation.get_phase(), Phase::Starting);
    assert!(participation.advance_startup(last_tick, 1_300, true));
    let roles = [last_tick, last_tick + 1].map(|tick| participation.get_role(tick));
    assert_eq!(roles, [Role::Passive, Role::Abstainer]);
}
