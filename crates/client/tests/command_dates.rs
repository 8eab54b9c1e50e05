//! Rules 19 and 24: the height at which a command's confirmation window starts, and its wait for it.

mod support;

use support::*;
use vumara_authority::{Command, Restriction, RestrictionId, Serial, TrainId};
use vumara_client::{DeviceHandle, DispatcherHandle, GroupId};
use vumara_protocol::{Answer, Input, InputKind, Outcome};

const REMOVAL: Command = Command::BeginRemoval { train: TrainId(0) };

/// Returns a dispatcher that opened its session at height 10, and was not polled for 60 s.
fn start_idle_dispatcher() -> (MockCluster, DispatcherHandle) {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.device_count() - 1, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let open = mock.get_last_input();
    mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
    mock.now += 60_000 * MS;
    (mock, dispatcher)
}

#[test]
fn idle_dispatcher_probes_before_a_command_that_needs_confirmation() {
    let (mut mock, dispatcher) = start_idle_dispatcher();
    (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
    let lost_probe = mock.get_last_input();
    mock.inputs[6].clear();
    mock.run_for(300 * MS);
    let probe = mock.get_last_input();
    assert!(probe.header.kind == InputKind::Open && probe == lost_probe);
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session: 1,
        height: 500,
        ..create_answer(&probe, Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &answer);
    let header = mock.get_last_input().header;
    assert_eq!(
        (header.kind, header.reference_height),
        (InputKind::Command, 500)
    );
}

#[test]
fn command_whose_probes_are_unanswered_takes_the_height_of_its_call() {
    let (mut mock, dispatcher) = start_idle_dispatcher();
    (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
    mock.run_for(7_100 * MS);
    let command = mock.inputs[6]
        .iter()
        .find(|it| it.header.kind == InputKind::Command);
    assert_eq!(command.map(|it| it.header.reference_height), Some(10));
}

#[test]
fn stop_order_waits_for_no_height() {
    let (mut mock, dispatcher) = start_idle_dispatcher();
    let (id, restriction) = (RestrictionId(1), Restriction::StopAll);
    (mock
        .client
        .send_command(mock.now, dispatcher, &Command::Impose { id, restriction }))
    .unwrap();
    assert_eq!(mock.get_last_input().header.kind, InputKind::Command);
}

#[test]
fn delayed_answer_does_not_date_the_next_command() {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.device_count() - 1, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let open = mock.get_last_input();
    mock.now += 60_000 * MS;
    mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
    (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
    let probe = mock.get_last_input();
    assert_eq!(probe.header.kind, InputKind::Open);
    // A probe that follows the call dates the command, even with a round trip of over 1 s.
    mock.now += 1_500 * MS;
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session: 1,
        height: 500,
        ..create_answer(&probe, Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &answer);
    assert_eq!(mock.get_last_input().header.reference_height, 500);
}

#[test]
fn backdated_command_takes_no_height_that_arrived_over_7_s_after_its_decision() {
    for (session_wait_ms, later_wait_ms, expected) in
        [(6_900, 0, 10), (0, 8_000, 10), (7_000, 0, 0)]
    {
        let mut mock = MockCluster::new();
        let (keys, decided_us) = (derive_keys(ROSTER.device_count() - 1, 0), mock.now);
        let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
        mock.now += session_wait_ms * MS;
        (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
        let open = mock.get_last_input();
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        (mock.client).backdate_commands(mock.now, dispatcher, Some(decided_us));
        mock.now += later_wait_ms * MS;
        (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
        let header = mock.get_last_input().header;
        assert_eq!(
            (header.kind, header.reference_height),
            (InputKind::Command, expected)
        );
    }
}

#[test]
#[should_panic(expected = "the command is dated outside its window")]
fn command_whose_session_takes_8_s_is_within_its_window() {
    let mut mock = MockCluster::new();
    let (keys, decided_us) = (derive_keys(ROSTER.device_count() - 1, 0), mock.now);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    mock.now += 8_000 * MS;
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let open = mock.get_last_input();
    mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
    (mock.client).backdate_commands(mock.now, dispatcher, Some(decided_us));
    (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
    let height = mock.get_last_input().header.reference_height;
    assert_ne!(height, 0, "the command is dated outside its window");
}

fn answer_probe(mock: &mut MockCluster, probe: &Input) {
    let answer = Answer {
        outcome: Outcome::SessionMismatch,
        session: 1,
        height: 500,
        ..create_answer(probe, Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &answer);
}

#[test]
fn command_s_probe_is_resent_after_an_outage() {
    for outage_ms in [2_200, 4_400, 6_000] {
        let (mut mock, dispatcher) = start_idle_dispatcher();
        mock.behaviours.fill(Behaviour::Silent);
        (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
        mock.run_for(outage_ms * MS);
        mock.inputs[6].clear();
        mock.behaviours.fill(Behaviour::Responsive);
        mock.run_for(250 * MS);
        assert!(!mock.inputs[6].is_empty(), "outage_ms={outage_ms}");
        let probe = mock.get_last_input();
        answer_probe(&mut mock, &probe);
        assert_eq!(mock.get_last_input().header.reference_height, 500);
    }
}

#[test]
fn command_s_first_probe_counts_however_late_it_is_answered() {
    for delay_ms in [300, 1_500, 6_500] {
        let (mut mock, dispatcher) = start_idle_dispatcher();
        (mock.client.send_command(mock.now, dispatcher, &REMOVAL)).unwrap();
        let probe = mock.get_last_input();
        mock.run_for(delay_ms * MS);
        answer_probe(&mut mock, &probe);
        assert_eq!(mock.get_last_input().header.reference_height, 500);
    }
}

const LIFT: Command = Command::Lift {
    id: RestrictionId(40),
};

/// Returns `reference_height` and `value` of the last input, which must be a command.
fn get_command_date(mock: &mut MockCluster) -> (u64, u8) {
    let header = mock.get_last_input().header;
    assert_eq!(header.kind, InputKind::Command);
    (header.reference_height, header.value)
}

#[test]
fn lift_needs_a_height_from_after_its_call_only_without_a_serial() {
    let wrapped_lift = LIFT.with_serial(Serial::default());
    for (command, expected_kind) in [
        (&LIFT, InputKind::Open),
        (&wrapped_lift, InputKind::Command),
    ] {
        let (mut mock, dispatcher) = start_idle_dispatcher();
        (mock
            .client
            .send_command(mock.now, dispatcher, &wrapped_lift))
        .unwrap();
        let probe = mock.get_last_input();
        mock.now += MS;
        answer_probe(&mut mock, &probe);
        assert_eq!(get_command_date(&mut mock), (500, 1));
        let answer = Answer {
            height: 501,
            ..create_answer(&mock.get_last_input(), Vec::new())
        };
        mock.send_answer(&[0, 1, 2], &answer);
        mock.now += MS;
        (mock.client.send_command(mock.now, dispatcher, command)).unwrap();
        assert_eq!(mock.get_last_input().header.kind, expected_kind);
    }
}

#[test]
fn lift_states_its_wait_for_a_stalled_probe() {
    for (stall_us, wait_s) in [
        (1, 1),
        (2_000 * MS, 2),
        (2_000 * MS + 1, 3),
        (6_999 * MS, 7),
    ] {
        let (mut mock, dispatcher) = start_idle_dispatcher();
        (mock.client.send_command(mock.now, dispatcher, &LIFT)).unwrap();
        let probe = mock.get_last_input();
        mock.run_for(stall_us / MS / 100 * 100 * MS);
        mock.now += stall_us % (100 * MS);
        answer_probe(&mut mock, &probe);
        assert_eq!(get_command_date(&mut mock), (500, wait_s));
    }
}

#[test]
fn lift_states_its_wait_for_a_session() {
    // The last two calls are backdated. The very last one is too late for a new height.
    for backdated_delay_ms in [None, Some(0), Some(8_000)] {
        let mut mock = MockCluster::new();
        let (keys, called_us) = (derive_keys(ROSTER.device_count() - 1, 0), mock.now);
        let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
        (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
        if backdated_delay_ms.is_none() {
            (mock.client.send_command(mock.now, dispatcher, &LIFT)).unwrap();
        }
        let open = mock.get_last_input();
        mock.run_for(2_500 * MS);
        mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
        if let Some(delay_ms) = backdated_delay_ms {
            (mock.client).backdate_commands(mock.now, dispatcher, Some(called_us));
            mock.now += delay_ms * MS;
            (mock.client.send_command(mock.now, dispatcher, &LIFT)).unwrap();
        }
        assert_eq!(get_command_date(&mut mock), (10, 3));
    }
}

#[test]
fn lift_that_is_resent_in_a_new_session_states_the_wait_since_its_call() {
    let mut mock = MockCluster::new();
    let keys = derive_keys(ROSTER.device_count() - 1, 0);
    let dispatcher = mock.client.add_dispatcher(GroupId(0), keys).unwrap();
    (mock.client).open_session(mock.now, DeviceHandle::Dispatcher(dispatcher));
    let open = mock.get_last_input();
    mock.send_answer(&[0, 1, 2], &create_answer(&open, Vec::new()));
    let called_us = mock.now;
    (mock.client.send_command(mock.now, dispatcher, &LIFT)).unwrap();
    assert_eq!(get_command_date(&mut mock), (10, 0));
    while mock.get_last_input().header.kind != InputKind::Open {
        mock.run_for(10 * MS);
    }
    let session_loss = Answer {
        outcome: Outcome::SessionMismatch,
        session: 0,
        height: 500,
        ..create_answer(&mock.get_last_input(), Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &session_loss);
    let opening = Answer {
        height: 501,
        ..create_answer(&mock.get_last_input(), Vec::new())
    };
    mock.send_answer(&[0, 1, 2], &opening);
    let wait_s = (mock.now - called_us).div_ceil(1_000 * MS) as u8;
    assert!(wait_s > 0);
    assert_eq!(get_command_date(&mut mock), (501, wait_s));
}
