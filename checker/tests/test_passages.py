"""Seeded violations of rules 16 and 20 to 22, in the form of test_violations.py."""

import struct
from pathlib import Path

import pytest

from .builder import (
    APPLIED,
    BLOCK_COUNT,
    CLEAR,
    OCCUPIED,
    PATH_END,
    UNKNOWN,
    HistoryBuilder,
    encode_held_block,
    encode_list,
    encode_obstruction,
    encode_reply,
    encode_u32,
)
from .test_violations import (
    CLOSURE,
    LIFT,
    REAR,
    STANDING,
    Case,
    assert_verdict,
    encode_blocked_reply,
)

WITHDRAWAL = b"\x03" + encode_u32(0)
BLOCKED_BY_OCCUPATION = encode_blocked_reply(b"\x02")


def encode_passage(block: int, closure: int | None = None, giver: int | None = None) -> bytes:
    """Returns a passage of train 0 at 20 km/h."""
    options = (b"\0" if each is None else b"\1" + encode_u32(each) for each in (closure, giver))
    speed = struct.pack("<H", 20)
    return b"\x0c" + encode_u32(0) + encode_list([block]) + speed + b"".join(options)


def encode_passing_reply(
    detection: int = OCCUPIED, speed_limit_kmh: int | None = 20, is_on_sight: bool = True
) -> bytes:
    ahead = encode_held_block(1, detection, speed_limit_kmh, is_on_sight=is_on_sight)
    return encode_reply(PATH_END, REAR, ahead)


def permit_occupied_block(history: HistoryBuilder) -> None:
    history.report_state(1, OCCUPIED)
    history.confirm_command(encode_passage(1))


def pass_with_one_dispatcher(history: HistoryBuilder, is_faulty: bool) -> None:
    if is_faulty:
        history.send_command(encode_passage(1), APPLIED)
    else:
        history.confirm_command(encode_passage(1))


def pass_twice(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.request_move(0, [0, 1], encode_passing_reply())
    history.request_move(0, [0], STANDING)
    history.request_move(0, [0, 1], encode_passing_reply() if is_faulty else BLOCKED_BY_OCCUPATION)


def pass_after_withdrawal(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.send_command(WITHDRAWAL, APPLIED if is_faulty else None)
    history.request_move(0, [0, 1], encode_passing_reply())


def lose_passage(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.request_move(0, [0, 1], BLOCKED_BY_OCCUPATION if is_faulty else encode_passing_reply())


def exceed_ceiling_after_withdrawal(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.request_move(0, [0, 1], encode_passing_reply())
    history.send_command(WITHDRAWAL, APPLIED)
    history.request_move(0, [0, 1], encode_passing_reply(speed_limit_kmh=None if is_faulty else 20))


def omit_on_sight_flag(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.request_move(0, [0, 1], encode_passing_reply(is_on_sight=not is_faulty))


def register_on_clear_block(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [], encode_reply(PATH_END))
    history.confirm_command(encode_passage(3 if is_faulty else 1))
    held_block = encode_held_block(1, CLEAR, *(() if is_faulty else (20, False, True)))
    history.request_registration(0, 1, encode_reply(PATH_END, held_block))


def enter_other_closure(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(8, b"\x00" + encode_list([3]))
    command = b"\x0e" + encode_u32(7) + CLOSURE + encode_u32(5) + b"flood"
    history.send_command(command, b"\x03" + encode_u32(7) + bytes(8))
    history.confirm_command(encode_passage(1, closure=8 if is_faulty else 7))
    history.request_move(0, [0, 1], encode_passing_reply(CLEAR))


def enter_reimposed_closure(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    history.confirm_command(encode_passage(1, closure=7))
    if is_faulty:
        history.send_command(LIFT, APPLIED)
        history.impose_restriction(7, CLOSURE)
    history.request_move(0, [0, 1], encode_passing_reply(CLEAR))


def register_after_handover(history: HistoryBuilder, giver: int | None, reply: bytes) -> None:
    history.confirm_command(encode_passage(2, giver=giver))
    history.request_move(1, [], encode_reply(PATH_END))
    history.request_registration(1, 2, reply)


def grant_reserved_block(history: HistoryBuilder, is_faulty: bool) -> None:
    grant = encode_reply(PATH_END, encode_held_block(2, OCCUPIED))
    register_after_handover(history, 1 if is_faulty else None, grant)


def invent_reservation(history: HistoryBuilder, is_faulty: bool) -> None:
    refusal = encode_reply(b"\x01\x08" + encode_u32(2) + encode_u32(0))
    register_after_handover(history, None if is_faulty else 1, refusal)


def take_block_before_its_giver_releases_it(history: HistoryBuilder, is_faulty: bool) -> None:
    history.confirm_command(encode_passage(2, giver=1))
    held = (REAR, encode_held_block(1, CLEAR))
    blocked = encode_reply(encode_obstruction(2, b"\x00" + encode_u32(1)), *held)
    joined = encode_reply(PATH_END, *held, encode_held_block(2, OCCUPIED, 20, is_on_sight=True))
    history.request_move(0, [0, 1, 2], joined if is_faulty else blocked)
    history.request_move(1, [], encode_reply(PATH_END))
    history.request_move(0, [0, 1, 2], joined)


def enter_block_by_permit(history: HistoryBuilder) -> None:
    history.report_state(1, UNKNOWN)
    history.confirm_command(b"\x02" + encode_u32(0) + encode_list([1]))
    history.request_move(0, [0, 1], encode_passing_reply(UNKNOWN, None))


def end_on_sight_by_withdrawal(history: HistoryBuilder, is_faulty: bool) -> None:
    enter_block_by_permit(history)
    history.send_command(WITHDRAWAL, APPLIED)
    history.request_move(0, [0, 1], encode_passing_reply(UNKNOWN, None, not is_faulty))


def end_on_sight_by_report(history: HistoryBuilder, is_faulty: bool) -> None:
    enter_block_by_permit(history)
    history.report_state(1, OCCUPIED)
    speed_limit_kmh = None if is_faulty else 40
    history.request_move(0, [0, 1], encode_passing_reply(OCCUPIED, speed_limit_kmh, False))


def show_occupied_block_on_sight_by_permit(history: HistoryBuilder, is_faulty: bool) -> None:
    enter_block_by_permit(history)
    history.report_state(1, OCCUPIED)
    history.request_move(0, [0, 1], encode_passing_reply(OCCUPIED, 40, is_faulty))


def send_release(history: HistoryBuilder, path: list[int], unused: list[int], reply: bytes) -> None:
    payload = b"\x05" + encode_list(path) + encode_list(unused)
    history.answer_input(history.send_input(BLOCK_COUNT, "request", payload=payload), reply)


def revive_withdrawn_passage(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    history.request_move(0, [0, 1], encode_passing_reply())
    history.send_command(bytes([28]) + encode_u32(0 if is_faulty else 1), APPLIED)
    send_release(history, [0], [2], STANDING)
    history.request_move(0, [0, 1], encode_passing_reply())


def pass_after_deregistration(history: HistoryBuilder, is_faulty: bool) -> None:
    permit_occupied_block(history)
    send_release(history, [], [], encode_reply(PATH_END))
    if is_faulty:
        sent = history.send_input(BLOCK_COUNT, "request", payload=b"\x06")
        history.answer_input(sent, encode_reply(PATH_END))
    history.request_registration(0, 0, STANDING)
    history.request_move(0, [0, 1], encode_passing_reply())


CASES: list[tuple[str, Case]] = [
    ("rules", pass_with_one_dispatcher),
    ("freshness", pass_twice),
    ("freshness", revive_withdrawn_passage),
    ("freshness", pass_after_deregistration),
    ("freshness", pass_after_withdrawal),
    ("durability", lose_passage),
    ("durability", exceed_ceiling_after_withdrawal),
    ("durability", omit_on_sight_flag),
    ("durability", end_on_sight_by_withdrawal),
    ("durability", end_on_sight_by_report),
    ("rules", show_occupied_block_on_sight_by_permit),
    ("freshness", register_on_clear_block),
    ("durability", enter_other_closure),
    ("durability", enter_reimposed_closure),
    ("exclusion", grant_reserved_block),
    ("justification", invent_reservation),
    ("exclusion", take_block_before_its_giver_releases_it),
]


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(("promise", "case"), CASES, ids=[case.__name__ for _, case in CASES])
def test_only_the_faulty_history_fails(
    tmp_path: Path, promise: str, case: Case, is_faulty: bool
) -> None:
    assert_verdict(tmp_path, promise, case, is_faulty)
