"""Notifications from mock replicas, of which 2 withhold, forge or flood them."""

import dataclasses
import selectors
import struct

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys
from test_rules import PATH, encode_reply, get_permitted_segments
from test_seals import MockCluster, MockSocket

from vumara import EncodingError, Sensor, SensorState
from vumara.borsh import decode_value
from vumara.movement import (
    RECALL_HOLDER,
    Accepted,
    AlreadyRegistered,
    Described,
    Detection,
    Due,
    Held,
    Move,
    Obstructed,
    Refused,
    Register,
    Request,
    TrainRemoved,
    Unmarked,
)
from vumara.notifications import MAX_REPETITION_BURST, REPETITION_INTERVAL_MS
from vumara.wire import (
    CHANGED_FLAG,
    NOTIFICATION_HEADER,
    FrameType,
    InputKind,
    SessionOutcome,
    encode_frame,
    parse_notification,
    pop_frame,
)

ANSWER_HEIGHT = 10
FORGED_HEIGHT = 2**64 - 1
LIARS, CORRECT_REPLICAS = (0, 1), (2, 3, 4)


@pytest.fixture(autouse=True)
def ignore_unregistration(monkeypatch):
    monkeypatch.setattr(selectors.DefaultSelector, "unregister", lambda *_: None)


@pytest.fixture
def mock():
    """A train whose `Move` was accepted at `ANSWER_HEIGHT`."""
    mock = MockCluster(is_sensor=False, is_train=True)
    certify_input(mock.device, outcome=SessionOutcome.SESSION_MISMATCH, session=0)
    certify_input(mock.device, encode_reply(Described()), height=2)
    mock.device.send_move(PATH)
    certify_input(mock.device, encode_reply(), height=ANSWER_HEIGHT)
    return mock


@pytest.fixture
def train(mock):
    return mock.device


@pytest.fixture
def clock():
    return ManualClock()


@pytest.fixture
def sensor(clock):
    """A sensor whose `CLEAR` of height 2 is acknowledged."""
    sensor = Sensor(create_context(clock), derive_keys(0))
    certify_input(sensor, height=2)
    sensor.report_state(SensorState.CLEAR)
    certify_input(sensor, height=3)
    assert sensor.is_idle
    return sensor


def encode_notification(height, devices=(4,), is_urgent=False):
    return NOTIFICATION_HEADER.pack(height, is_urgent) + struct.pack(f"<{len(devices)}I", *devices)


def send_notifications(mock, replicas, height):
    for replica in replicas:
        mock.sockets[replica].send_frame(FrameType.NOTIFICATION, encode_notification(height))


def notify_device(device, height, is_urgent=False, replicas=CORRECT_REPLICAS):
    """Return the input that the device sends after the notifications, if any."""
    for replica in replicas:
        device.handle_notification(replica, height, is_urgent)
    return device.poll_transmission()


def test_connection_subscribes_after_its_first_nonce(mock):
    output = mock.sockets[0].connection._stream.output
    frames = list(iter(lambda: pop_frame(output), None))
    assert frames[0][0] == FrameType.NONCE
    assert [body for kind, body in frames if kind == FrameType.SUBSCRIBE] == [b"\x0d"]


@pytest.mark.parametrize(("height", "expected"), [(9, False), (10, True), (11, True)])
def test_3_replicas_cause_a_repetition_of_an_outdated_request(mock, train, height, expected):
    send_notifications(mock, CORRECT_REPLICAS[:2], height)
    assert train.poll_transmission() is None
    send_notifications(mock, CORRECT_REPLICAS[2:], height)
    assert (train.poll_transmission() is not None) == expected


def test_repetition_is_a_new_input_whose_reply_applies_at_once(train):
    sent = notify_device(train, 11)
    assert (sent.sequence, decode_value(Request, sent.payload)) == (2, Move(tuple(PATH), 8))
    assert not train.is_waiting
    certify_input(train, encode_reply(stop_order=1), height=12)
    assert get_permitted_segments(train) == []
    assert notify_device(train, 11, replicas=range(7)) is None
    notify_device(train, 13)
    certify_input(train, encode_reply(), height=14)
    assert get_permitted_segments(train) == PATH


@pytest.mark.parametrize(
    ("end", "expected_times_s"),
    [
        (Obstructed(4, Held(1)), [4, 8, 12, 16]),
        (Due(4, Held(1)), [4, 8, 12, 16]),
        (Obstructed(3, Held(RECALL_HOLDER)), []),
        (Unmarked(), []),
    ],
)
def test_waiting_train_renews_its_ticket_every_4_s_until_its_request_lapses(
    mock, train, end, expected_times_s
):
    reply, times_s = encode_reply(Accepted(end)), []
    train.send_move([*PATH, 8])
    certify_input(train, reply, height=20)
    for time_s in range(1, 31):
        mock.clock.now_ms += 1_000
        if sent := train.poll_transmission():
            assert decode_value(Request, sent.payload) == train.request
            certify_input(train, reply, height=20 + time_s)
            times_s.append(time_s)
        assert get_permitted_segments(train) == (PATH if time_s < 20 else [])
    assert times_s == expected_times_s


def send_occupation(mock, replicas, height, segment):
    body = struct.pack("<QII", height, 4, segment)
    for replica in replicas:
        mock.sockets[replica].send_frame(FrameType.OCCUPATION, body)


def test_occupation_from_3_replicas_shrinks_the_permission_without_a_request(mock, train):
    send_occupation(mock, LIARS * 2, FORGED_HEIGHT, 2)
    send_occupation(mock, CORRECT_REPLICAS, ANSWER_HEIGHT, 2)
    assert get_permitted_segments(train) == PATH
    send_occupation(mock, CORRECT_REPLICAS, ANSWER_HEIGHT + 1, 4)
    assert get_permitted_segments(train) == [0, 2]
    assert get_permitted_segments(train, (2, 4)) == [2, 4, 6]
    assert train.poll_transmission() is None


@pytest.mark.parametrize(("reply_height", "expected"), [(11, [0, 2]), (12, PATH)])
def test_occupation_outlasts_only_an_earlier_reply(mock, train, reply_height, expected):
    train.send_move(PATH)
    send_occupation(mock, CORRECT_REPLICAS, 12, 4)
    certify_input(train, encode_reply(), height=reply_height)
    assert get_permitted_segments(train) == expected


def test_occupations_beyond_the_limit_of_8_cause_a_repetition(mock, train):
    for index in range(9):
        assert train.poll_transmission() is None
        send_occupation(mock, CORRECT_REPLICAS, 11, 2 * index)
    assert train.poll_transmission() is not None


def test_2_flooding_liars_cause_only_one_repetition_per_correct_notification(mock, train):
    repetition_count = 0
    for index in range(200):
        send_notifications(mock, LIARS, FORGED_HEIGHT - 200 + index)
        if index == 100:
            send_notifications(mock, [2], 11)
        if train.poll_transmission():
            repetition_count += 1
            certify_input(train, encode_reply(), height=12 + index)
        assert repetition_count == (index >= 100)


def test_unsealed_and_wrongly_sealed_notifications_do_not_count(mock, train):
    body = encode_notification(11)
    for socket in mock.sockets:
        foreign_frame = mock.sockets[socket.connection.replica - 1].seal_frame(17, body)
        socket.deliver_bytes(encode_frame(FrameType.NOTIFICATION, body) + foreign_frame)
    assert train.poll_transmission() is None


@pytest.mark.parametrize("is_reconnected", [False, True])
def test_notifications_of_successive_liars_do_not_add_up(mock, train, is_reconnected):
    send_notifications(mock, LIARS, FORGED_HEIGHT)
    if is_reconnected:
        mock.sockets[0] = MockSocket(mock.sockets[0].connection, mock.clock)
    else:
        mock.clock.now_ms += 3_000
    send_notifications(mock, [2], FORGED_HEIGHT)
    mock.sockets[2].send_frame(FrameType.PONG)
    if is_reconnected:
        # The new connection is the third vote for one repetition, but not for the forged height.
        assert train.poll_transmission() is not None
        certify_input(train, encode_reply(), height=ANSWER_HEIGHT + 1)
    assert train.poll_transmission() is None


def test_notifications_with_old_nonces_count_after_a_recent_seal(mock, train):
    mock.clock.now_ms += 5_000
    send_notifications(mock, CORRECT_REPLICAS, 11)
    assert train.poll_transmission() is None
    for replica in CORRECT_REPLICAS:
        mock.sockets[replica].send_frame(FrameType.PONG)
    assert train.poll_transmission()


@pytest.mark.parametrize(
    "body",
    [
        b"",
        encode_notification(1, []),
        encode_notification(1)[:-1],
        encode_notification(1, range(1_025)),
        encode_notification(1, is_urgent=2),
    ],
    ids=range(5),
)
def test_malformed_notification_is_refused(body):
    with pytest.raises(EncodingError, match="Notification has"):
        parse_notification(body)


@pytest.mark.parametrize(("answer_height", "expected"), [(12, True), (13, False)])
def test_notification_waits_for_the_unanswered_request(train, answer_height, expected):
    train.send_move(PATH)
    sent = train.poll_transmission()
    assert notify_device(train, 12) is None
    certify_input(train, encode_reply(), sent=sent, height=answer_height)
    assert (train.poll_transmission() is not None) == expected


def test_repetitions_are_rate_limited_and_the_last_one_is_not_lost(mock, train):
    for index in range(MAX_REPETITION_BURST):
        assert notify_device(train, 20 + 2 * index)
        certify_input(train, encode_reply(), height=21 + 2 * index)
    assert notify_device(train, 100) is None
    mock.clock.now_ms += REPETITION_INTERVAL_MS
    assert train.poll_transmission()


def test_repetitions_do_not_renew_the_permission_and_end_with_it(mock, train):
    mock.clock.now_ms += 19_999
    notify_device(train, 11)
    certify_input(train, encode_reply(), height=12)
    assert get_permitted_segments(train) == PATH
    mock.clock.now_ms += 1
    assert get_permitted_segments(train) == []
    assert notify_device(train, 13) is None


def test_repetition_that_is_sent_again_after_replace_keys_does_not_renew_either(mock, train):
    mock.clock.now_ms += 19_000
    notify_device(train, 11)
    train.replace_keys(dataclasses.replace(train.keys))
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=1, height=12)
    certify_input(train, encode_reply(Described()), height=13)
    certify_input(train, encode_reply(), height=14)
    mock.clock.now_ms += 1_000
    assert get_permitted_segments(train) == []


def test_new_session_gets_a_repetition_that_renews_no_permission(mock, train):
    mock.clock.now_ms += 19_000
    train.replace_keys(dataclasses.replace(train.keys))
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=1, height=12)
    certify_input(train, encode_reply(Described()), height=13)
    assert train.poll_transmission().kind is InputKind.REQUEST
    certify_input(train, encode_reply(), height=14)
    assert (get_permitted_segments(train), train.poll_transmission()) == (PATH, None)
    mock.clock.now_ms += 1_000
    assert get_permitted_segments(train) == []


def test_new_connection_counts_as_a_notification_of_its_replica(mock, train):
    def reconnect_replicas(replicas):
        for replica in replicas:
            mock.sockets[replica] = MockSocket(mock.sockets[replica].connection, mock.clock)
        return train.poll_transmission()

    assert reconnect_replicas(LIARS * 2) is None
    assert reconnect_replicas([2]) is not None
    certify_input(train, encode_reply(), height=30)
    assert reconnect_replicas(LIARS) is None
    assert notify_device(train, 29, replicas=[4]) is None
    assert notify_device(train, 30, replicas=[4]) is not None


@pytest.mark.parametrize(("path", "expected"), [(PATH, PATH), (PATH[:2], PATH[:2])])
def test_reply_to_a_repetition_is_adopted_if_only_equal_requests_follow(
    mock, train, path, expected
):
    notify_device(train, 11)
    certify_input(train, encode_reply(changes={4: {"is_stopped": True}}), height=12)
    mock.clock.now_ms += 19_000
    repetition = notify_device(train, 13)
    for requested_path in (path, PATH):
        train.send_move(requested_path)
        train.poll_transmission()
    certify_input(train, encode_reply(), sent=repetition, height=14)
    assert get_permitted_segments(train) == expected
    assert train.reply.authority[2].is_stopped == (expected != PATH)
    mock.clock.now_ms += 1_000
    assert get_permitted_segments(train) == []


def test_repetition_is_dropped_with_a_lost_session(mock, train):
    notify_device(train, 11)
    mock.clock.now_ms += 5_000
    probe = train.poll_probe()
    certify_input(train, sent=probe, outcome=SessionOutcome.SESSION_MISMATCH, session=0, height=12)
    certify_input(train, encode_reply(Described()), height=13)
    assert notify_device(train, 14) is None


def test_registration_is_repeated_as_a_move_that_asks_for_nothing(train):
    train.send_registration(PATH)
    assert isinstance(decode_value(Request, train.pending.input.payload), Register)
    certify_input(train, encode_reply(), height=11)
    assert decode_value(Request, notify_device(train, 12).payload) == Move(tuple(PATH), 0)


@pytest.mark.parametrize("case", ["refused", "deregistered", "abandoned"])
def test_request_that_could_release_blocks_is_not_repeated(train, case):
    train.send_move([] if case == "deregistered" else PATH[:1])
    if case == "abandoned":
        train.reopen_session()
        certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=1, height=11)
        certify_input(train, encode_reply(Described()), height=12)
    else:
        refusal = {"outcome": Refused(TrainRemoved()), "is_removed": True}
        certify_input(train, encode_reply(**refusal if case == "refused" else {}), height=11)
    assert notify_device(train, 20) is None


@pytest.mark.parametrize("method", ["send_move", "send_registration"])
def test_refused_request_is_repeated_unchanged_while_the_train_is_permitted(train, method):
    getattr(train, method)(PATH[:1])
    payload = train.poll_transmission().payload
    certify_input(train, encode_reply(Refused(AlreadyRegistered())), height=11)
    assert train.get_permitted_path(PATH[:1])
    assert notify_device(train, 20).payload == payload


@pytest.mark.parametrize("is_urgent", [False, True])
def test_sensor_repeats_a_recent_clear_once_at_the_third_highest_height(sensor, clock, is_urgent):
    clock.now_ms += 999
    assert notify_device(sensor, FORGED_HEIGHT, True, LIARS) is None
    sent = notify_device(sensor, 20, is_urgent, [2])
    assert (sent.reference_height, sent.value) == (20, CHANGED_FLAG * is_urgent)
    certify_input(sensor, height=21)
    assert notify_device(sensor, 20, is_urgent) is None


def test_notification_does_not_make_an_observation_newer(sensor, clock):
    clock.now_ms += 1_000
    assert notify_device(sensor, 20, is_urgent=True) is None
    sensor.report_state(SensorState.CLEAR)
    sent = sensor.poll_transmission()
    assert (sent.reference_height, sent.value) == (20, CHANGED_FLAG)


def test_occupied_is_not_repeated_and_the_next_clear_has_the_notified_height(sensor):
    sensor.report_state(SensorState.OCCUPIED)
    certify_input(sensor, height=4)
    assert notify_device(sensor, 20, is_urgent=True) is None
    sensor.report_state(SensorState.CLEAR)
    assert sensor.poll_transmission().reference_height == 20


def test_only_an_urgent_repetition_supersedes_a_report_and_none_with_priority(sensor):
    assert notify_device(sensor, 20).reference_height == 20
    assert notify_device(sensor, 30) is None
    assert notify_device(sensor, 40, is_urgent=True).reference_height == 40
    assert notify_device(sensor, 50, is_urgent=True) is None
    certify_input(sensor, height=41)
    assert sensor.poll_transmission().reference_height == 50


def test_low_height_from_liars_is_corrected_once_before_its_acknowledgement(sensor):
    assert notify_device(sensor, 30, True, [2]) is None
    assert notify_device(sensor, 25, True, LIARS).reference_height == 25
    assert notify_device(sensor, 29, True, LIARS) is None
    assert notify_device(sensor, 30, True, [3, 4]).reference_height == 30
    assert notify_device(sensor, 40, True) is None


def test_notified_height_dates_no_request(mock, train):
    mock.clock.now_ms += 8_000
    sent = notify_device(train, 50)
    assert (sent.kind, sent.reference_height) == (InputKind.REQUEST, 2**64 - 1)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"stop_order": 1}, []),
        ({"changes": {4: {"detection": Detection.OCCUPIED}}}, [0, 2]),
        ({"changes": {4: {"is_stopped": True}}}, [0, 2]),
        ({"changes": {4: {"detection": Detection.UNKNOWN}}, "mask": 4}, PATH),
    ],
)
def test_superseded_answer_shrinks_the_permission_and_never_extends_it(train, fields, expected):
    inputs = [notify_device(train, 11)]
    for _ in range(2):
        train.send_move(PATH)
        inputs.append(train.poll_transmission())
    for sent, reply in zip(inputs, (encode_reply(**fields), encode_reply()), strict=False):
        certify_input(train, reply, sent=sent, height=10 + sent.sequence)
        assert get_permitted_segments(train) == expected
    certify_input(train, encode_reply(), height=20)
    assert get_permitted_segments(train) == PATH
