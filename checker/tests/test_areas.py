"""Border requests and guests, on a line with a border at each end."""

import struct
from pathlib import Path

import pytest

from checker.check import check_history

from .builder import (
    APPLIED,
    BLOCK_COUNT,
    CLEAR,
    OCCUPIED,
    PATH_END,
    UNMARKED,
    HistoryBuilder,
    build_railway,
    encode_held_block,
    encode_list,
    encode_reply,
    encode_u32,
)

MOVE, ENTER, CLAIM, WAIT = range(1, 5)
OBSTRUCTED, DUE, QUEUED = 2, 4, 5
READY = b"\x00\x03"
NOT_AUTHORIZED = b"\x00\x19"
FIRST, THIRD = encode_held_block(0, OCCUPIED), encode_held_block(2, OCCUPIED)


def build_area() -> HistoryBuilder:
    history = build_railway()
    history.header_overrides = {"entering_segments": [0, 15], "guest_dispatchers": [1]}
    return history


def send_request(
    history: HistoryBuilder, train: int, kind: int, path: list[int], end: bytes, *held: bytes
) -> None:
    """Marks only the last segment of `path`."""
    payload = bytes([kind]) + encode_list(path) + struct.pack("<Q", 1 << len(path) >> 1)
    sent = history.send_input(BLOCK_COUNT + train, "request", payload=payload)
    history.answer_input(sent, encode_reply(end, *held))


def encode_held_end(end: int, block: int, holder: int) -> bytes:
    return bytes([0, end]) + encode_u32(block) + b"\x00" + encode_u32(holder)


def list_broken_promises(history: HistoryBuilder, directory: Path) -> list[str]:
    return list(check_history(history.write_history(directory / "history.jsonl")).violation_counts)


@pytest.mark.parametrize(
    ("kind", "path", "expected"),
    [(ENTER, [1, 15], []), (MOVE, [1, 15], ["rules"]), (ENTER, [1, 13], ["rules"])],
)
def test_gap_needs_two_borders_and_a_border_request(
    tmp_path: Path, kind: int, path: list[int], expected: list[str]
) -> None:
    history = build_area()
    held = [struct.pack("<IB3x", *each) for each in zip(path, (OCCUPIED, CLEAR), strict=True)]
    send_request(history, 0, kind, path, PATH_END, *held)
    assert list_broken_promises(history, tmp_path) == expected


@pytest.mark.parametrize(("segment", "expected"), [(15, []), (13, ["rules"])])
def test_unregistered_train_enters_only_at_a_border(
    tmp_path: Path, segment: int, expected: list[str]
) -> None:
    history = build_area()
    send_request(history, 0, ENTER, [], PATH_END)
    send_request(history, 0, ENTER, [segment], PATH_END, struct.pack("<IB3x", segment, CLEAR))
    assert list_broken_promises(history, tmp_path) == expected


@pytest.mark.parametrize(
    ("path", "end", "held", "expected"),
    [
        ([0, 2], READY, [FIRST], []),
        ([0, 2], UNMARKED, [FIRST], ["justification"]),
        ([0, 2], PATH_END, [FIRST, encode_held_block(1, CLEAR)], ["rules"]),
        ([0, 2, 4], encode_held_end(OBSTRUCTED, 2, 1), [FIRST], []),
        ([0, 2, 4], READY, [FIRST], ["durability"]),
        ([0, 2, 4], encode_held_end(DUE, 2, 1), [FIRST], ["justification"]),
        ([0, 2, 4], encode_held_end(QUEUED, 2, 1), [FIRST], ["justification"]),
    ],
)
def test_claim_takes_nothing_and_names_its_true_state(
    tmp_path: Path, path: list[int], end: bytes, held: list[bytes], expected: list[str]
) -> None:
    history = build_area()
    send_request(history, 0, CLAIM, path, end, *held)
    assert list_broken_promises(history, tmp_path) == expected


@pytest.mark.parametrize(
    ("kind", "end", "expected"),
    [
        (CLAIM, encode_held_end(QUEUED, 1, 0), []),
        (CLAIM, encode_held_end(OBSTRUCTED, 1, 0), ["justification"]),
        (CLAIM, READY, ["rules"]),
        (WAIT, READY, []),
        (WAIT, encode_held_end(QUEUED, 1, 0), ["justification"]),
    ],
)
def test_only_a_claim_delays_a_later_train(
    tmp_path: Path, kind: int, end: bytes, expected: list[str]
) -> None:
    history = build_area()
    send_request(history, 0, kind, [0, 2], READY, FIRST)
    send_request(history, 1, CLAIM, [5, 3], end, b"\x05" + THIRD[1:])
    assert list_broken_promises(history, tmp_path) == expected


@pytest.mark.parametrize(
    ("command", "reply", "dispatcher", "expected"),
    [
        (b"\x17" + encode_u32(0), NOT_AUTHORIZED, 1, []),
        (b"\x17" + encode_u32(0), APPLIED, 1, ["rules"]),
        (b"\x17" + encode_u32(0), NOT_AUTHORIZED, 0, ["justification"]),
        (b"\x01" + encode_u32(7), NOT_AUTHORIZED, 1, []),
        (b"\x01" + encode_u32(7), APPLIED, 1, ["rules"]),
        (b"\x00" + encode_u32(8) + b"\x03", b"\x03" + encode_u32(8) + bytes(8), 1, []),
        (b"\x00" + encode_u32(8) + b"\x03", NOT_AUTHORIZED, 1, ["justification"]),
    ],
)
def test_guest_may_impose_only_stops_and_lift_only_its_own(
    tmp_path: Path, command: bytes, reply: bytes, dispatcher: int, expected: list[str]
) -> None:
    history = build_area()
    history.impose_restriction(7, b"\x03")
    history.send_command(command, reply, dispatcher)
    assert list_broken_promises(history, tmp_path) == expected
