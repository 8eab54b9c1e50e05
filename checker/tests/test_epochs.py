"""Histories that span a recovery, each with and without a seeded violation."""

from collections.abc import Callable
from copy import copy
from pathlib import Path

import pytest
from nacl.signing import SigningKey

from checker.check import check_history

from .builder import (
    APPLIED,
    CLEAR,
    OCCUPIED,
    PARAMETERS,
    PATH_END,
    SIGNING_KEYS,
    UNKNOWN,
    HistoryBuilder,
    build_railway,
    encode_held_block,
    encode_list,
    encode_obstruction,
    encode_reply,
    encode_u32,
)
from .test_violations import CLOSURE, EXTENDED, REAR, STANDING, Case, encode_blocked_reply

HOLD = 2**32 - 1
LIFT_HOLD = b"\x01" + encode_u32(HOLD)
HELD_STANDING = encode_reply(PATH_END, REAR, stop_order=HOLD)
FENCE_S = (PARAMETERS["report_max_age_ms"] + PARAMETERS["removal_wait_ms"]) // 1000
UNKNOWN_OBSTACLE = b"\x03"
CASES: list[tuple[str, Case]] = []


def expect_message(text: str) -> Callable[[Case], None]:
    return lambda case: CASES.append((text, case))


def recover(history: HistoryBuilder, height: int, may_have_lost_answers: bool) -> None:
    history.other_streams.append(history.list_stream_lines())
    history.lines, history.height, history.epoch = [], height, history.epoch + 1
    history.signing_keys = [SigningKey(bytes([index, history.epoch] * 16)) for index in range(7)]
    history.recoveries.append({
        "epoch": history.epoch, "last_kept_height": height, "stop_order": HOLD,
        "public_keys": [bytes(key.verify_key).hex() for key in history.signing_keys],
        "may_have_lost_answers": may_have_lost_answers, "on_sight_stops": [],
        "unrecorded_lift_us": None,
    })  # fmt: skip


def lift_hold_and_wait(history: HistoryBuilder, duration_s: int) -> None:
    history.report_state(1, CLEAR)
    history.confirm_command(LIFT_HOLD)
    history.report_for(duration_s)
    history.report_state(1, CLEAR)


@expect_message("durability: device=8 height=23 is in epoch=0")
def lose_answer_without_a_warning(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    recover(history, history.height - 1, may_have_lost_answers=not is_faulty)
    history.request_move(0, [0], HELD_STANDING)


@expect_message("follows from none of")
def lose_kept_grant(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    recover(history, history.height - (not is_faulty), may_have_lost_answers=True)
    closed = encode_obstruction(1, b"\x01" + encode_u32(HOLD))
    history.request_move(0, [0, 1], encode_reply(closed, REAR, stop_order=HOLD))


@expect_message("closure=None ignores")
def lose_kept_closure(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    recover(history, history.height - (not is_faulty), may_have_lost_answers=True)
    history.confirm_command(LIFT_HOLD)
    history.request_move(0, [0, 1], encode_blocked_reply(UNKNOWN_OBSTACLE))


@expect_message("stop_order=None ignores")
def permit_under_the_hold(history: HistoryBuilder, is_faulty: bool) -> None:
    recover(history, history.height, may_have_lost_answers=False)
    history.request_move(0, [0], STANDING if is_faulty else HELD_STANDING)
    history.recoveries[0]["unrecorded_lift_us"] = history.now_us + 1
    history.request_move(0, [0], STANDING)


@expect_message("without a second dispatcher")
def lift_the_hold_alone(history: HistoryBuilder, is_faulty: bool) -> None:
    recover(history, history.height, may_have_lost_answers=False)
    if is_faulty:
        history.send_command(LIFT_HOLD, APPLIED)
    else:
        history.confirm_command(LIFT_HOLD)


@expect_message("of its sensor's first report")
def grant_fenced_block(history: HistoryBuilder, is_faulty: bool) -> None:
    recover(history, history.height, may_have_lost_answers=False)
    lift_hold_and_wait(history, FENCE_S - 5)
    history.request_move(
        0, [0, 1], EXTENDED if is_faulty else encode_blocked_reply(UNKNOWN_OBSTACLE)
    )


@expect_message("makes block=1 Unknown")
def keep_the_fence_for_ever(history: HistoryBuilder, is_faulty: bool) -> None:
    recover(history, history.height, may_have_lost_answers=False)
    lift_hold_and_wait(history, 4 * FENCE_S + 30)
    history.request_move(
        0, [0, 1], encode_blocked_reply(UNKNOWN_OBSTACLE) if is_faulty else EXTENDED
    )


@expect_message("while epoch=0 permits block=1 to device=9")
def grant_in_both_epochs(history: HistoryBuilder, is_faulty: bool) -> None:
    """The old epoch is only cut off. It grants if the sensor has returned to it."""
    old = copy(history)
    recover(history, history.height, may_have_lost_answers=True)
    lift_hold_and_wait(history, FENCE_S + 5)
    old.now_us, rear = history.now_us, encode_held_block(2, OCCUPIED)
    westbound = b"\x01" + encode_list([5, 3]) + bytes([255] * 8)
    reversed_rear, ahead = b"\x05" + rear[1:], b"\x03" + encode_held_block(1, CLEAR)[1:]
    reply = encode_reply(encode_obstruction(1, UNKNOWN_OBSTACLE), reversed_rear)
    if is_faulty:
        old.report_state(1, CLEAR)
        reply = encode_reply(PATH_END, reversed_rear, ahead)
    old.answer_input(old.send_input(9, "request", payload=westbound), reply)
    history.now_us = old.now_us
    history.request_move(0, [0, 1], EXTENDED)
    history.now_us = old.now_us = history.now_us + 1000
    history.other_streams = [old.list_stream_lines()]


@expect_message("signed for another epoch")
def accept_answer_of_the_old_epoch(history: HistoryBuilder, is_faulty: bool) -> None:
    recover(history, history.height, may_have_lost_answers=False)
    if is_faulty:
        history.epoch, history.signing_keys = 0, SIGNING_KEYS
    history.request_move(0, [0], HELD_STANDING)
    history.epoch = 1


@expect_message("is_stopped=None ignores")
def ignore_stop_of_block_held_on_sight(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    recover(history, history.height, may_have_lost_answers=True)
    history.recoveries[0]["on_sight_stops"] = [(HOLD - 1, [1])]
    ahead = encode_held_block(1, UNKNOWN, is_stopped=not is_faulty)
    history.request_move(0, [0, 1], encode_reply(PATH_END, REAR, ahead, stop_order=HOLD))


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(("text", "case"), CASES, ids=[case.__name__ for _, case in CASES])
def test_only_the_faulty_history_fails(
    tmp_path: Path, text: str, case: Case, is_faulty: bool
) -> None:
    history = build_railway()
    case(history, is_faulty)
    violations = check_history(history.write_history(tmp_path / "history.jsonl")).violations
    if is_faulty:
        assert any(text in each for each in violations), violations
    else:
        assert violations == []
