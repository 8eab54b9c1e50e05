"""The switch controller against mock replicas, in virtual time."""

import dataclasses
import random

import pytest
from mock_replicas import (
    CLUSTER,
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    get_pending_input,
    send_votes,
)

from vumara import Controller, EncodingError, LayoutMismatchError, VumaraError
from vumara.borsh import U32, decode_value, encode_value
from vumara.commands import Position, Serial, SwitchCommand, SwitchPosition, Trailed, Undetected
from vumara.controller import Deferred, Execute, Idle, Mismatch, SwitchReply, SwitchReport
from vumara.heights import NO_HEIGHT
from vumara.wire import InputKind, SessionOutcome

DEVICE, BLOCK = 7, 3
NORMAL, REVERSE = (Position(0), Position(0)), (Position(1), Position(0))
IDLE = encode_value(SwitchReply, Idle())


def create_command(number, epoch=1, position_index=1):
    positions = () if position_index is None else (SwitchPosition(0, position_index),)
    return SwitchCommand(Serial(epoch, number), positions)


def encode_execute(command):
    return encode_value(SwitchReply, Execute(command))


def get_report(controller):
    return decode_value(SwitchReport, get_pending_input(controller).payload)


def open_session(controller, height=10, **fields):
    if get_pending_input(controller).session == 2**32 - 1:
        outcome = SessionOutcome.SESSION_MISMATCH
        certify_input(controller, outcome=outcome, session=0, height=height, **fields)
    certify_input(controller, encode_value(U32, BLOCK), height=height, **fields)
    assert controller.block == BLOCK


def notify_controller(controller, replicas, height):
    for replica in replicas:
        controller.handle_notification(replica, height, is_urgent=True)
    return controller.poll_transmission()


@pytest.fixture
def clock():
    return ManualClock()


@pytest.fixture
def controller(clock):
    """Its first report is sent and unanswered."""
    controller = Controller(create_context(clock), derive_keys(DEVICE))
    open_session(controller)
    controller.report_detections(NORMAL)
    assert controller.poll_transmission().kind is InputKind.REQUEST
    return controller


def test_command_needs_3_equal_answers_and_is_returned_once(controller):
    command, forged = create_command(5), create_command(9, position_index=0)
    for _ in range(2):
        send_votes(controller, [0, 1], encode_execute(forged), height=11)
        send_votes(controller, [2, 3], encode_execute(command), height=11)
    send_votes(controller, [4], encode_execute(forged), height=11, signer=0)
    send_votes(controller, [5], encode_execute(forged), height=11, epoch=0)
    assert controller.take_command() is None
    send_votes(controller, [6], encode_execute(command), height=11)
    assert [controller.take_command(), controller.take_command()] == [command, None]


@pytest.mark.parametrize(
    ("answer_delay_ms", "take_delay_ms"), [(999, 0), (0, 999), (1_000, 0), (500, 500)]
)
def test_command_expires_1_s_after_its_report_and_is_requested_again(
    controller, clock, answer_delay_ms, take_delay_ms
):
    command = create_command(5)
    clock.now_ms += answer_delay_ms
    certify_input(controller, encode_execute(command), height=11)
    clock.now_ms += take_delay_ms
    if answer_delay_ms + take_delay_ms >= 1_000:
        assert controller.take_command() is None
        controller.report_detections(NORMAL)
        assert controller.poll_transmission().sequence == 2
        certify_input(controller, encode_execute(command), height=12)
    assert controller.take_command() == command


@pytest.mark.parametrize("is_answered_first", [False, True])
def test_answer_to_a_superseded_report_moves_nothing(controller, is_answered_first):
    first, decision = get_pending_input(controller), encode_execute(create_command(5))
    if is_answered_first:
        certify_input(controller, decision, height=11)
    controller.report_detections([Trailed(), Position(0)])
    certify_input(controller, decision, sent=first, height=11)
    assert controller.take_command() is None


def test_serial_is_named_only_with_the_detections_after_its_end(controller):
    command = create_command(5)
    with pytest.raises(VumaraError, match="no running command"):
        controller.finish_command(NORMAL)
    certify_input(controller, encode_execute(command), height=11)
    assert controller.take_command() == command
    running = SwitchReport(11, (Undetected(), Position(0)), None)
    assert get_report(controller) == running
    controller.report_detections(REVERSE)
    assert get_report(controller) == running
    certify_input(controller, encode_execute(create_command(6)), height=12)
    assert controller.take_command() is None
    controller.finish_command(REVERSE)
    assert get_report(controller) == SwitchReport(12, REVERSE, command.serial)


@pytest.mark.parametrize(
    ("command", "is_taken"),
    [
        (create_command(5), False),
        (create_command(5, position_index=None), False),
        (create_command(4), False),
        (create_command(9, epoch=0), False),
        (create_command(6), True),
        (create_command(0, epoch=2), True),
    ],
)
def test_only_a_higher_serial_begins(controller, command, is_taken):
    certify_input(controller, encode_execute(create_command(5)), height=11)
    controller.take_command()
    controller.finish_command(REVERSE)
    certify_input(controller, encode_execute(command), height=12)
    assert controller.take_command() == (command if is_taken else None)


@pytest.mark.parametrize(
    "end_session",
    [
        lambda it: it.reopen_session(),
        lambda it: it.replace_keys(dataclasses.replace(it.keys, generation=1)),
        lambda it: it.begin_epoch(dataclasses.replace(CLUSTER, epoch=2)),
    ],
)
@pytest.mark.parametrize("is_answered_first", [False, True])
def test_command_ends_with_its_session(controller, end_session, is_answered_first):
    sent, decision = get_pending_input(controller), encode_execute(create_command(5))
    if is_answered_first:
        certify_input(controller, decision, height=11)
    end_session(controller)
    certify_input(controller, decision, sent=sent, height=11)
    assert controller.take_command() is None


def test_restarted_process_ignores_the_answers_of_its_predecessor(controller, clock):
    restarted = Controller(create_context(clock), derive_keys(DEVICE))
    open_session(restarted, height=20)
    restarted.report_detections(NORMAL)
    decision = encode_execute(create_command(5))
    send_votes(restarted, range(7), decision, sent=get_pending_input(controller), height=11)
    assert restarted.take_command() is None
    assert get_report(restarted) == SwitchReport(20, NORMAL, None)


def test_both_heights_follow_their_rules(controller, clock):
    certify_input(controller, IDLE, height=11)
    for elapsed_ms, expected in [(1_999, None), (1, (10, 11)), (7_000, (NO_HEIGHT, 12))]:
        clock.now_ms += elapsed_ms
        controller.report_detections(NORMAL)
        if sent := controller.poll_transmission():
            assert (sent.reference_height, get_report(controller).observation_height) == expected
            certify_input(controller, IDLE, height=controller.certificate.answer.height + 1)
        assert bool(sent) == bool(expected)


def test_3_notifications_repeat_only_a_recent_observation(controller, clock):
    certify_input(controller, encode_value(SwitchReply, Deferred()), height=11)
    assert notify_controller(controller, [0, 1], 2**60) is None
    assert notify_controller(controller, [2], 15)
    assert get_report(controller).observation_height == 15
    certify_input(controller, IDLE, height=16)
    assert controller.poll_transmission() is None
    clock.now_ms += 1_000
    assert notify_controller(controller, [2], 20) is None
    controller.report_detections(NORMAL)
    assert controller.poll_transmission()
    assert get_report(controller).observation_height == 20


def test_observation_before_a_session_is_never_sent(controller):
    controller.replace_keys(controller.keys)
    controller.report_detections(REVERSE)
    open_session(controller, height=20)
    assert notify_controller(controller, range(3), 21) is None
    controller.report_detections(NORMAL)
    assert get_report(controller) == SwitchReport(21, NORMAL, None)


def test_running_command_ends_in_a_later_epoch(controller):
    certify_input(controller, encode_execute(create_command(5)), height=11)
    controller.take_command()
    controller.begin_epoch(dataclasses.replace(CLUSTER, epoch=2))
    open_session(controller, height=12, epoch=2)
    controller.report_detections(NORMAL)
    repeated = create_command(6, epoch=2)
    certify_input(controller, encode_execute(repeated), height=13, epoch=2)
    assert controller.take_command() is None
    controller.finish_command(REVERSE)
    certify_input(controller, encode_execute(repeated), height=14, epoch=2)
    assert controller.take_command() == repeated


def test_invalid_detections_raise(controller):
    for detections in ([], [Position(0)] * 129, [0], [Position(-1)]):
        with pytest.raises(EncodingError):
            controller.report_detections(detections)
    controller.report_detections([Position(0)] * 128)
    assert len(get_pending_input(controller).payload) <= 512
    certify_input(controller, encode_value(SwitchReply, Mismatch()), height=11)
    with pytest.raises(LayoutMismatchError, match="do not fit"):
        controller.check_session()


@pytest.mark.parametrize("seed", range(5))
def test_obligations_hold_under_random_delays_replays_and_2_liars(controller, clock, seed):
    generator = random.Random(seed)
    liars = generator.sample(range(7), 2)
    # Each report, with the time of its creation and the command in its correct answer.
    reports, taken_numbers = {}, [-1]
    for step in range(1_500):
        if controller.pending:
            command = create_command(generator.randrange(step // 20 + 1, step // 20 + 4))
            reports.setdefault(get_pending_input(controller), (clock.now_ms, command))
        action, newest = generator.random(), list(reports)[-1]
        if action < 0.6:
            sent = generator.choice([newest, *list(reports)[-3:]])
            for replica in generator.sample(range(7), 2):
                command = create_command(2**40) if replica in liars else reports[sent][1]
                decision = encode_execute(command)
                send_votes(controller, [replica], decision, sent, height=10 + sent.sequence)
        elif action < 0.7:
            clock.now_ms += generator.choice([10, 300, 900])
        elif action < 0.8:
            controller.report_detections(generator.choice([NORMAL, NORMAL, REVERSE]))
            controller.poll_transmission()
        elif controller.running_command:
            controller.finish_command(NORMAL)
        elif command := controller.take_command():
            sent_ms, expected = reports[newest]
            assert command == expected
            assert clock.now_ms < sent_ms + 1_000
            assert command.serial.number > taken_numbers[-1]
            taken_numbers.append(command.serial.number)
    assert len(taken_numbers) > 10


@pytest.mark.parametrize("has_command", [True, False])
def test_chattering_detection_does_not_supersede_every_answer(controller, has_command):
    undetected = (Position(0), Undetected())
    controller.report_detections(undetected)
    assert controller.poll_transmission() is not None
    for detections in (NORMAL, undetected, NORMAL):
        controller.report_detections(detections)
        assert controller.poll_transmission() is None
    if not has_command:
        certify_input(controller, IDLE, height=11)
        assert controller.poll_transmission() is not None
        assert get_report(controller).detections == NORMAL
    certify_input(controller, encode_execute(create_command(5)), height=12)
    assert controller.take_command() == create_command(5)
