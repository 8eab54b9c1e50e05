"""Sessions and the client's obligations: rules 1, 2, 11 and 12."""

import dataclasses
import sys
import time

import pytest
from mock_replicas import (
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    get_pending_input,
    send_votes,
)

from vumara import (
    CommandPendingError,
    ConfigError,
    Dispatcher,
    EncodingError,
    Sensor,
    SensorState,
    Train,
    commands,
    device,
)
from vumara.borsh import encode_value
from vumara.client import read_monotonic_ms
from vumara.heights import NO_HEIGHT
from vumara.movement import (
    Accepted,
    Described,
    Detection,
    FirstBlockNotHeld,
    HeldBlock,
    PathEnd,
    Refused,
    TrainReply,
)
from vumara.wire import InputKind, SessionOutcome

ACCEPTED = Accepted(PathEnd())
CLEAR_AFTER_OCCUPIED = 7
PATH = [0, 2, 4, 6]
OCCUPIED_ON_SIGHT = {"detection": Detection.OCCUPIED, "is_on_sight": True}
PERMIT = {"detection": Detection.UNKNOWN, "is_on_sight": True}
CEILING = {"detection": Detection.OCCUPIED, "speed_limit_kmh": 40}


def encode_reply(outcome=ACCEPTED, is_removed=False, stop_order=None, changes=None, mask=0):
    """Grant `PATH` to a train that stands on segment 0. `changes` has fields by segment."""
    changes = {0: {"detection": Detection.OCCUPIED}} | (changes or {})
    blocks = tuple(
        dataclasses.replace(HeldBlock(s, Detection.CLEAR, None, False, False), **changes.get(s, {}))
        for s in PATH
    )
    return encode_value(TrainReply, TrainReply(outcome, is_removed, stop_order, blocks, mask))


def get_permitted_segments(train, occupied_segments=(0,)):
    return [block.segment for block in train.get_permitted_path(occupied_segments)]


@pytest.fixture
def clock():
    return ManualClock()


@pytest.fixture
def sensor(clock):
    sensor = Sensor(create_context(clock), derive_keys(0))
    clock.now_ms += 300
    certify_input(sensor)
    return sensor


@pytest.fixture
def train(clock):
    train = Train(create_context(clock), derive_keys(4))
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=0)
    clock.now_ms += 300
    certify_input(train, encode_reply(Described()))
    train.send_move(PATH)
    return train


def test_session_mismatch_causes_a_new_open(clock):
    sensor = Sensor(create_context(clock), derive_keys(0))
    sensor.report_state(SensorState.CLEAR)
    first_open = get_pending_input(sensor)
    certify_input(sensor, outcome=SessionOutcome.SESSION_MISMATCH, session=7)
    second_open = get_pending_input(sensor)
    assert (second_open.kind, second_open.session) == (InputKind.OPEN, 7)
    assert second_open.reference_height != first_open.reference_height
    clock.now_ms += 100
    certify_input(sensor)
    report = get_pending_input(sensor)
    assert (report.session, report.sequence, report.reference_height) == (8, 1, 0)


def test_session_is_reopened_before_the_sequence_overflows(train, monkeypatch):
    monkeypatch.setattr(device, "MAX_SEQUENCE", 1)
    train.send_move(PATH)
    assert get_pending_input(train).kind is InputKind.OPEN
    certify_input(train, encode_reply(Described()))
    assert (get_pending_input(train).session, get_pending_input(train).sequence) == (2, 1)


def wait_for_probe(device, clock):
    clock.now_ms += 4_999
    assert device.poll_probe() is None
    clock.now_ms += 1
    return device.poll_probe()


def test_lost_session_is_reopened_on_3_answers_and_the_request_is_repeated(train, clock):
    request, probe = get_pending_input(train), wait_for_probe(train, clock)
    mismatch = {"sent": probe, "outcome": SessionOutcome.SESSION_MISMATCH, "session": 0}
    send_votes(train, [0, 1, 1], **mismatch)
    assert get_pending_input(train) == request
    send_votes(train, [2], **mismatch)
    assert (get_pending_input(train).kind, get_pending_input(train).session) == (InputKind.OPEN, 0)
    certify_input(train, encode_reply(Described()))
    repeated = get_pending_input(train)
    assert (repeated.payload, repeated.session) == (request.payload, request.session)
    assert repeated.sequence > request.sequence
    assert get_permitted_segments(train) == []


@pytest.mark.parametrize("current_session", [1, 2])
def test_session_that_is_intact_or_taken_over_is_not_reopened(train, clock, current_session):
    request = get_pending_input(train)
    for _ in range(2):
        probe, outcome = wait_for_probe(train, clock), SessionOutcome.SESSION_MISMATCH
        certify_input(train, sent=probe, outcome=outcome, session=current_session)
        assert get_pending_input(train) == request


def test_probe_reveals_revoked_keys(train, clock):
    revoked = {"outcome": SessionOutcome.KEYS_REVOKED, "session": 0}
    certify_input(train, sent=wait_for_probe(train, clock), **revoked)
    certify_input(train, **revoked)
    assert train.is_revoked


def test_newer_reports_delay_no_probe_and_occupancy_survives_the_reopening(sensor, clock):
    for state in (SensorState.CLEAR, SensorState.OCCUPIED, SensorState.CLEAR):
        sensor.report_state(state)
        clock.now_ms += 2_000
    outcome = SessionOutcome.SESSION_MISMATCH
    certify_input(sensor, sent=sensor.poll_probe(), outcome=outcome, session=0)
    certify_input(sensor, height=9)
    report = get_pending_input(sensor)
    assert (report.value, report.reference_height) == (CLEAR_AFTER_OCCUPIED, 1)


def test_clear_is_sent_at_once_and_states_an_unacknowledged_occupancy(sensor):
    sensor.report_state(SensorState.OCCUPIED)
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).value == CLEAR_AFTER_OCCUPIED
    sensor.reopen_session()
    certify_input(sensor)
    assert get_pending_input(sensor).value == CLEAR_AFTER_OCCUPIED
    certify_input(sensor)
    assert (sensor.acknowledged_state, sensor.is_idle) == (SensorState.CLEAR, True)


def test_disturbance_waits_for_an_unacknowledged_occupancy(sensor):
    for state in (SensorState.OCCUPIED, SensorState.CLEAR, SensorState.DISTURBED):
        sensor.report_state(state)
    assert get_pending_input(sensor).value == SensorState.OCCUPIED | 4
    certify_input(sensor)
    assert get_pending_input(sensor).value == SensorState.DISTURBED | 4


def test_unchanged_state_is_reported_once_per_interval_and_only_if_observed(sensor, clock):
    sensor.report_state(SensorState.CLEAR)
    certify_input(sensor)
    clock.now_ms += 1_999
    sensor.report_state(SensorState.CLEAR)
    clock.now_ms += 1
    assert sensor.poll_transmission() is None
    sensor.report_state(SensorState.CLEAR)
    assert sensor.poll_transmission().value == SensorState.CLEAR


@pytest.mark.parametrize(("delay_ms", "expected"), [(999, 7), (1_000, None)])
def test_clear_with_a_stale_height_is_repeated_while_it_is_current(
    sensor, clock, delay_ms, expected
):
    clock.now_ms += 2_000
    sensor.report_state(SensorState.CLEAR)
    assert get_pending_input(sensor).reference_height == 1
    clock.now_ms += delay_ms
    certify_input(sensor, height=7)
    assert (sensor.pending and sensor.pending.input.reference_height) == expected


def test_request_refers_to_the_oldest_input_that_was_first_sent_within_7_s(train, clock):
    clock.now_ms += 3_000
    certify_input(train, encode_reply(), height=5)
    for delay_ms, expected in [(3_699, 1), (1, 5), (299, 5), (1, NO_HEIGHT)]:
        clock.now_ms += delay_ms
        train.send_move(PATH)
        assert get_pending_input(train).reference_height == expected


def test_idle_train_probes_for_a_reference_height(train, clock):
    certify_input(train, encode_reply(), height=2)
    assert train.poll_probe() is None
    clock.now_ms += 60_000
    probe, outcome = train.poll_probe(), SessionOutcome.SESSION_MISMATCH
    assert train.poll_probe() is None
    certify_input(train, sent=probe, outcome=outcome, session=1, height=30)
    train.send_move(PATH)
    assert get_pending_input(train).reference_height == 30


def test_layout_mismatch_ends_the_permission(train, clock):
    certify_input(train, encode_reply())
    train.reopen_session()
    assert get_pending_input(train).payload == bytes(range(8))
    certify_input(train, outcome=SessionOutcome.LAYOUT_MISMATCH, session=1)
    assert (train.has_layout_mismatch, get_permitted_segments(train)) == (True, [])


def test_extension_ends_only_at_the_end_of_the_path_by_default(train):
    assert get_pending_input(train).payload[-8:] == (0b1000).to_bytes(8, "little")


def test_default_clock_counts_suspension_or_is_refused(monkeypatch):
    monkeypatch.setattr(time, "clock_gettime_ns", lambda clock_id: clock_id * 1_000_000)
    monkeypatch.setattr(sys, "platform", "darwin")
    assert read_monotonic_ms() == time.CLOCK_MONOTONIC
    monkeypatch.setattr(sys, "platform", "freebsd14")
    with pytest.raises(ConfigError, match="counts suspension"):
        read_monotonic_ms()


def test_session_opening_is_no_permission(train):
    assert len(train.reply.authority) == 4
    assert get_permitted_segments(train) == []


def test_permission_lapses_from_the_first_transmission_of_an_accepted_request(train, clock):
    clock.now_ms += 15_000
    certify_input(train, encode_reply())
    train.send_move(PATH)
    certify_input(train, encode_reply(Refused(FirstBlockNotHeld())))
    clock.now_ms += 4_999
    assert get_permitted_segments(train) == PATH
    clock.now_ms += 1
    assert get_permitted_segments(train) == []


def test_omitted_block_stays_unusable_until_the_newest_request_is_certified(train):
    certify_input(train, encode_reply())
    train.send_move(PATH)
    older_request = get_pending_input(train)
    train.send_move(PATH[:2])
    assert get_permitted_segments(train) == PATH[:2]
    train.send_move(PATH)
    certify_input(train, encode_reply(), sent=older_request)
    assert get_permitted_segments(train) == PATH[:2]
    certify_input(train, encode_reply())
    assert get_permitted_segments(train) == PATH


@pytest.mark.parametrize(
    ("fields", "occupied_segments", "expected"),
    [
        ({"changes": {4: {"detection": Detection.OCCUPIED}}}, [0], [0, 2]),
        ({"changes": {4: {"detection": Detection.OCCUPIED}}}, [2, 4], [2, 4, 6]),
        ({"changes": {4: {"detection": Detection.UNKNOWN}}}, [0], [0, 2]),
        ({"changes": {4: {"detection": Detection.UNKNOWN, "is_on_sight": True}}}, [0], PATH),
        ({"changes": {4: OCCUPIED_ON_SIGHT}}, [0], PATH),
        ({"changes": {4: {"detection": Detection.OCCUPIED, "speed_limit_kmh": 40}}}, [0], [0, 2]),
        ({"changes": {4: {"is_stopped": True}}}, [0], [0, 2]),
        ({"changes": {4: {"is_stopped": True}}}, [4, 6], []),
        ({"changes": {4: {"is_stopped": True}}}, [6], [6]),
        ({"stop_order": 0}, [0], []),
        ({"is_removed": True}, [0], []),
        ({}, [1], PATH),
        ({}, [6, 8], []),
        ({}, [0, 4], []),
        ({}, [], []),
    ],
)
def test_stopping(train, fields, occupied_segments, expected):
    certify_input(train, encode_reply(**fields))
    assert get_permitted_segments(train, occupied_segments) == expected


@pytest.mark.parametrize(
    ("states", "expected"),
    [
        ([PERMIT, CEILING], True),
        ([PERMIT, CEILING, CEILING | {"speed_limit_kmh": 20}], True),
        ([{}, PERMIT, CEILING], True),
        ([CEILING], True),
        ([CEILING | {"speed_limit_kmh": 41}], False),
        ([{"speed_limit_kmh": 40}, CEILING, CEILING], False),
        ([PERMIT, {}, CEILING], False),
    ],
)
def test_train_stays_on_sight_in_a_permitted_block_that_becomes_occupied(train, states, expected):
    for state in states:
        certify_input(train, encode_reply(changes={2: state}))
        train.send_move(PATH)
    assert get_permitted_segments(train) == [0]
    flags = [block.is_on_sight for block in train.get_permitted_path([0, 2])]
    assert flags == [False, expected, False, False]


@pytest.mark.parametrize(("later_state", "expected"), [(CEILING, True), ({}, False)])
def test_open_that_hides_an_old_clear_does_not_end_on_sight_movement(train, later_state, expected):
    certify_input(train, encode_reply(changes={2: PERMIT}))
    train.reopen_session()
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=1)
    certify_input(train, encode_reply(Described(), changes={2: {"detection": Detection.UNKNOWN}}))
    assert train.get_permitted_path([2])[0].is_on_sight
    assert get_permitted_segments(train) == [0]
    train.send_move(PATH)
    certify_input(train, encode_reply(changes={2: later_state}))
    assert train.get_permitted_path([2])[0].is_on_sight == expected


def test_stop_reaches_a_train_whose_answers_take_half_its_lifetime(train, clock):
    certify_input(train, encode_reply())
    inputs = []
    for _ in range(6):
        train.send_move(PATH)
        inputs.append(train.poll_transmission())
        clock.now_ms += 2_000
    assert get_permitted_segments(train) == PATH
    certify_input(train, encode_reply(stop_order=3), sent=inputs[0])
    assert get_permitted_segments(train) == []


def test_restriction_in_a_refusal_is_obeyed(train):
    certify_input(train, encode_reply())
    train.send_move(PATH)
    certify_input(train, encode_reply(Refused(FirstBlockNotHeld()), stop_order=3))
    assert get_permitted_segments(train) == []


def test_invalid_request_is_refused_locally_and_changes_nothing(train):
    certify_input(train, encode_reply())
    with pytest.raises(EncodingError, match="exceeds the limit of 512"):
        train.send_move(range(200), [])
    with pytest.raises(EncodingError, match=r"marked_indexes=\[2\]"):
        train.send_move([0, 2], [2])
    assert train.is_idle
    assert get_permitted_segments(train) == PATH


def test_dispatcher_sends_one_command_at_a_time(clock):
    dispatcher = Dispatcher(create_context(clock), derive_keys(6))
    dispatcher.send_command(commands.Lift(1))
    with pytest.raises(CommandPendingError):
        dispatcher.send_command(commands.Lift(2))
    dispatcher.reopen_session()
    certify_input(dispatcher)
    assert dispatcher.is_idle
    dispatcher.send_command(commands.Lift(2))
    assert get_pending_input(dispatcher).payload == b"\1\2\0\0\0"


@pytest.fixture
def idle_dispatcher(clock):
    dispatcher = Dispatcher(create_context(clock), derive_keys(6))
    certify_input(dispatcher, height=10)
    clock.now_ms += 60_000
    return dispatcher


def test_idle_dispatcher_probes_before_a_command_that_needs_confirmation(idle_dispatcher, clock):
    idle_dispatcher.send_command(commands.BeginRemoval(0))
    assert idle_dispatcher.poll_transmission() is None
    assert idle_dispatcher.is_waiting
    probe, outcome = idle_dispatcher.poll_probe(), SessionOutcome.SESSION_MISMATCH
    assert idle_dispatcher.poll_probe() is None
    clock.now_ms += 300
    certify_input(idle_dispatcher, sent=probe, outcome=outcome, session=1, height=500)
    assert idle_dispatcher.poll_transmission().reference_height == 500


def test_command_whose_probes_are_unanswered_takes_the_height_of_its_call(idle_dispatcher, clock):
    idle_dispatcher.send_command(commands.BeginRemoval(0))
    clock.now_ms += 7_000
    assert idle_dispatcher.poll_transmission().reference_height == 10


@pytest.mark.parametrize(("stall_ms", "wait_s"), [(0, 1), (1_999, 2), (2_000, 3), (6_999, 7)])
def test_lift_that_waits_for_a_stalled_probe_passes_no_later_fence(
    idle_dispatcher, clock, stall_ms, wait_s
):
    """Execution subtracts the stated wait before it compares the height with a fence."""
    idle_dispatcher.send_command(commands.Lift(40))
    probe, outcome = idle_dispatcher.poll_probe(), SessionOutcome.SESSION_MISMATCH
    clock.now_ms += stall_ms
    certify_input(idle_dispatcher, sent=probe, outcome=outcome, session=1, height=500)
    sent = idle_dispatcher.poll_transmission()
    assert (sent.reference_height, sent.value) == (500, wait_s)


@pytest.mark.parametrize(("is_open", "wait_s"), [(False, 3), (True, 0)])
def test_lift_states_its_wait_for_a_session(clock, is_open, wait_s):
    dispatcher = Dispatcher(create_context(clock), derive_keys(6))
    if is_open:
        certify_input(dispatcher, height=10)
    dispatcher.send_command(commands.Lift(40))
    clock.now_ms += 2_500
    if not is_open:
        certify_input(dispatcher, height=10)
    sent = dispatcher.poll_transmission()
    assert (sent.reference_height, sent.value) == (10, wait_s)


def test_stop_order_waits_for_no_height(idle_dispatcher):
    idle_dispatcher.send_command(commands.Impose(1, commands.StopAll()))
    assert idle_dispatcher.poll_transmission().kind is InputKind.COMMAND
