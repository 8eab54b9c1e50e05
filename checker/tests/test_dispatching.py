"""Seeded violations of rules 7 and 24 to 26, in the form of test_violations.py."""

import struct
from pathlib import Path

import pytest

from .builder import (
    APPLIED,
    AWAITING_CONFIRMATION,
    BLOCK_COUNT,
    CLEAR,
    FIRST_DISPATCHER,
    OCCUPIED,
    PATH_END,
    HistoryBuilder,
    encode_held_block,
    encode_list,
    encode_obstruction,
    encode_reply,
    encode_u32,
)
from .test_violations import (
    CLOSURE,
    EXTENDED,
    LIFT,
    REAR,
    STANDING,
    UNKNOWN_RESTRICTION,
    Case,
    assert_verdict,
    encode_blocked_reply,
)

# Train 0 yields block 1 to train 1.
YIELD = struct.pack("<BIIBI", 22, 0, 1, 1, 1)
RECALL = encode_reply(
    encode_obstruction(1, b"\x00\xff\xff\xff\xff"), REAR, encode_held_block(1, CLEAR)
)
HELD_BY_SECOND_TRAIN = encode_blocked_reply(b"\x00" + encode_u32(1))
CLOSED = encode_blocked_reply(b"\x01" + encode_u32(7))


def encode_lift(number: int) -> bytes:
    return struct.pack("<BIQ", 19, 0, number) + LIFT


def request_from_east(history: HistoryBuilder, is_granted: bool) -> None:
    """Train 1 reverses, and asks for block 1."""
    payload = b"\x01" + encode_list([5, 3]) + struct.pack("<Q", 2)
    authority = [struct.pack("<IBxxx", 5, OCCUPIED), struct.pack("<IBxxx", 3, CLEAR)]
    outcome = PATH_END if is_granted else encode_obstruction(1, b"\x02")
    sent = history.send_input(BLOCK_COUNT + 1, "request", payload=payload)
    history.answer_input(sent, encode_reply(outcome, *authority[: 1 + is_granted]))


def queue_second_train(history: HistoryBuilder) -> None:
    history.report_state(1, OCCUPIED)
    request_from_east(history, is_granted=False)
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x02"))
    request_from_east(history, is_granted=False)
    history.report_state(1, CLEAR)


def overtake_waiting_train(history: HistoryBuilder, is_faulty: bool) -> None:
    queue_second_train(history)
    history.request_move(0, [0, 1], EXTENDED if is_faulty else HELD_BY_SECOND_TRAIN)


def invent_ticket(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], HELD_BY_SECOND_TRAIN if is_faulty else EXTENDED)


def keep_expired_ticket(history: HistoryBuilder, is_faulty: bool) -> None:
    queue_second_train(history)
    history.report_for(30)
    history.report_state(1, CLEAR)
    invent_ticket(history, is_faulty)


def extend_stopped_train(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x01" + encode_list([0]))
    authority = [encode_held_block(0, OCCUPIED, is_stopped=True), encode_held_block(1, CLEAR)]
    outcome = PATH_END if is_faulty else encode_obstruction(1, b"\x01" + encode_u32(7))
    history.request_move(0, [0, 1], encode_reply(outcome, *authority[: 1 + is_faulty]))


def name_stop_of_other_train(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x02" + encode_u32(1))
    history.request_move(0, [0, 1], CLOSED if is_faulty else EXTENDED)


def enter_stopped_block(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x01" + encode_list([1]))
    grant = encode_reply(PATH_END, REAR, encode_held_block(1, CLEAR, is_stopped=True))
    history.request_move(0, [0, 1], grant if is_faulty else CLOSED)


def keep_reversed_order(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_command(YIELD, APPLIED)
    history.send_command(struct.pack("<BIIBI", 22, 1, 1, 1, 0), APPLIED)
    invent_ticket(history, is_faulty)


def ignore_yield_order(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_command(YIELD, APPLIED)
    history.request_move(0, [0, 1], EXTENDED if is_faulty else HELD_BY_SECOND_TRAIN)


def omit_recall(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    history.send_command(YIELD, APPLIED)
    history.request_move(0, [0, 1], EXTENDED if is_faulty else RECALL)
    history.request_move(0, [0], STANDING)
    history.report_state(1, CLEAR)
    request_from_east(history, is_granted=True)


def recall_after_withdrawal(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    history.send_command(YIELD, APPLIED)
    history.send_command(b"\x17" + encode_u32(0), APPLIED)
    history.request_move(0, [0, 1], RECALL if is_faulty else EXTENDED)


def recall_train_inside_block(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    history.send_command(YIELD, APPLIED)
    history.report_state(1, OCCUPIED)
    end = encode_obstruction(1, b"\x00\xff\xff\xff\xff") if is_faulty else PATH_END
    history.request_move(0, [0, 1], encode_reply(end, REAR, encode_held_block(1, OCCUPIED)))


def apply_stalled_lift(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    history.open_session(FIRST_DISPATCHER)
    sent = history.send_input(FIRST_DISPATCHER, "command", 3, LIFT)
    sent["reference_height"] = history.height
    history.answer_input(sent, APPLIED if is_faulty else UNKNOWN_RESTRICTION)


def reuse_identifier(history: HistoryBuilder) -> None:
    history.impose_restriction(7, CLOSURE)
    history.send_command(encode_lift(0), APPLIED)
    history.impose_restriction(7, CLOSURE)


def apply_stale_serial(history: HistoryBuilder, is_faulty: bool) -> None:
    reuse_identifier(history)
    history.send_command(encode_lift(0), APPLIED if is_faulty else UNKNOWN_RESTRICTION)


def refuse_current_serial(history: HistoryBuilder, is_faulty: bool) -> None:
    reuse_identifier(history)
    history.send_command(encode_lift(1), UNKNOWN_RESTRICTION if is_faulty else APPLIED)


def refuse_later_lift(history: HistoryBuilder, is_faulty: bool) -> None:
    reuse_identifier(history)
    history.send_command(LIFT, UNKNOWN_RESTRICTION if is_faulty else AWAITING_CONFIRMATION, 1)


def show_stale_serial(history: HistoryBuilder, is_faulty: bool) -> None:
    reuse_identifier(history)
    reply = struct.pack("<BII8xIQIx", 14, 1, 7, 0, not is_faulty, 0)
    history.send_command(b"\x14" + encode_u32(0), reply)


CASES: list[tuple[str, Case]] = [
    ("rules", overtake_waiting_train),
    ("justification", invent_ticket),
    ("justification", keep_expired_ticket),
    ("durability", extend_stopped_train),
    ("justification", name_stop_of_other_train),
    ("durability", enter_stopped_block),
    ("justification", keep_reversed_order),
    ("durability", ignore_yield_order),
    ("durability", omit_recall),
    ("justification", recall_after_withdrawal),
    ("rules", apply_stale_serial),
    ("durability", refuse_current_serial),
    ("durability", refuse_later_lift),
    ("durability", show_stale_serial),
    ("justification", recall_train_inside_block),
    ("rules", apply_stalled_lift),
]


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(("promise", "case"), CASES, ids=[case.__name__ for _, case in CASES])
def test_only_the_faulty_history_fails(
    tmp_path: Path, promise: str, case: Case, is_faulty: bool
) -> None:
    assert_verdict(tmp_path, promise, case, is_faulty)
