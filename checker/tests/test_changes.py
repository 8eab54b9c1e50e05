"""Histories with configuration changes, each correct or with one seeded violation."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest
from nacl.signing import SigningKey

from checker.check import check_history
from checker.model import HistoryError

from .builder import (
    BLOCK_COUNT,
    CLEAR,
    DESCRIBED,
    DISPATCHER_COUNT,
    FIRST_DISPATCHER,
    OCCUPIED,
    PARAMETERS,
    PATH_END,
    TRAIN_COUNT,
    HistoryBuilder,
    Line,
    build_railway,
    describe_block,
    encode_held_block,
    encode_list,
    encode_obstruction,
    encode_reply,
    encode_u32,
)
from .test_violations import Case, assert_verdict

# After the initial devices, identifiers alternate between sensors, trains and dispatchers.
FIRST_ADDED_DEVICE = FIRST_DISPATCHER + DISPATCHER_COUNT
ADDED_TRAIN = FIRST_ADDED_DEVICE + 1
FIRST_HALF, SECOND_HALF = BLOCK_COUNT, BLOCK_COUNT + 1
SECOND_HALF_SENSOR = FIRST_ADDED_DEVICE + 3
REAR = encode_held_block(0, OCCUPIED)
BOTH_HALVES = encode_reply(
    PATH_END, REAR, encode_held_block(FIRST_HALF, CLEAR), encode_held_block(SECOND_HALF, CLEAR)
)
UNKNOWN_SECOND_SEGMENT = encode_reply(b"\x01\x05\x01", REAR)


def apply_change(
    history: HistoryBuilder,
    added_train_count: int = 0,
    replacements: Sequence[Line] = (),
    **overrides: Any,
) -> None:
    """Applies the history's only change at the end of the last batch."""
    counts = [len(history.blocks), TRAIN_COUNT + added_train_count, DISPATCHER_COUNT]
    amendment = {"device_counts": counts, "parameters": PARAMETERS, "replica": None, **overrides}
    change = {
        "amendment": amendment,
        "epoch": 0,
        "height": history.height,
        "replacements": replacements,
    }
    names = ("sensor_count", "train_count", "dispatcher_count")
    initial_counts = (BLOCK_COUNT, TRAIN_COUNT, DISPATCHER_COUNT)
    history.header_overrides |= {
        "changes": [change],
        "initial_roster": dict(zip(names, initial_counts, strict=True)),
        "roster": dict(zip(names, counts, strict=True)),
    }


def split_block_1(history: HistoryBuilder) -> None:
    history.blocks[1]["retired_height"] = history.height
    history.blocks += [describe_block(FIRST_HALF, 1, 50), describe_block(SECOND_HALF, 50, 2)]
    replacement = {"retired_blocks": [1], "added_blocks": [FIRST_HALF, SECOND_HALF]}
    apply_change(history, replacements=[replacement])
    for device in (FIRST_ADDED_DEVICE, SECOND_HALF_SENSOR):
        history.sensors.add(device)
        history.open_session(device)
        history.report_state(device, CLEAR)


def serve_train_before_its_addition(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, added_train_count=1)
    history.open_session(ADDED_TRAIN, encode_reply(DESCRIBED))
    history.header_overrides["changes"][0]["height"] += is_faulty


def register_added_train_on_held_block(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, added_train_count=1)
    history.open_session(ADDED_TRAIN, encode_reply(DESCRIBED))
    block = 2 if is_faulty else 5
    history.report_state(block, OCCUPIED)
    sent = history.send_input(ADDED_TRAIN, "request", payload=b"\x00" + encode_list([2 * block]))
    history.answer_input(sent, encode_reply(PATH_END, encode_held_block(block, OCCUPIED)))


def ignore_added_sensor(history: HistoryBuilder, is_faulty: bool) -> None:
    split_block_1(history)
    history.report_state(SECOND_HALF_SENSOR, OCCUPIED if is_faulty else CLEAR)
    history.request_move(0, [0, FIRST_HALF, SECOND_HALF], BOTH_HALVES)


def drop_closure_of_split_block(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x00" + encode_list([1]))
    split_block_1(history)
    closed = encode_reply(encode_obstruction(FIRST_HALF, b"\x01" + encode_u32(7)), REAR)
    history.request_move(0, [0, FIRST_HALF, SECOND_HALF], BOTH_HALVES if is_faulty else closed)


def grant_retired_block(history: HistoryBuilder, is_faulty: bool) -> None:
    split_block_1(history)
    granted = encode_reply(PATH_END, REAR, encode_held_block(1, CLEAR))
    history.request_move(0, [0, 1], granted if is_faulty else UNKNOWN_SECOND_SEGMENT)


def refuse_block_before_its_retirement(history: HistoryBuilder, is_faulty: bool) -> None:
    blocks = [0, 1] if is_faulty else [0, FIRST_HALF]
    history.request_move(0, blocks, UNKNOWN_SECOND_SEGMENT)
    split_block_1(history)


def grant_added_block_without_answer(history: HistoryBuilder, is_faulty: bool) -> None:
    """A request that is sent before the change may execute after it."""
    history.send_move(0, [0, FIRST_HALF] if is_faulty else [0, FIRST_HALF, SECOND_HALF])
    split_block_1(history)
    refusal = b"\x01\x05\x01" + BOTH_HALVES.removeprefix(PATH_END)
    history.request_move(0, [0, 1], refusal)


def acknowledge_retired_sensor(history: HistoryBuilder, is_faulty: bool) -> None:
    split_block_1(history)
    sent = history.send_input(1, "report", CLEAR)
    if is_faulty:
        history.answer_input(sent)
    history.now_us += 2_000_000


def close_retired_block(history: HistoryBuilder, is_faulty: bool) -> None:
    split_block_1(history)
    history.impose_restriction(7, b"\x00" + encode_list([1 if is_faulty else FIRST_HALF]))


def sign_with_key_of_no_change(history: HistoryBuilder, is_faulty: bool) -> None:
    history.signing_keys[3] = key = SigningKey(bytes([99] * 32))
    replica = {"index": 4 if is_faulty else 3, "public_key": bytes(key.verify_key).hex()}
    apply_change(history, replica=replica)
    history.request_move(0, [0], encode_reply(PATH_END, REAR))


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(
    ("promise", "case"),
    [
        ("rules", serve_train_before_its_addition),
        ("exclusion", register_added_train_on_held_block),
        ("freshness", ignore_added_sensor),
        ("durability", drop_closure_of_split_block),
        ("rules", grant_retired_block),
        ("justification", refuse_block_before_its_retirement),
        ("durability", grant_added_block_without_answer),
        ("rules", acknowledge_retired_sensor),
        ("rules", close_retired_block),
        ("certificate", sign_with_key_of_no_change),
    ],
)
def test_only_the_faulty_history_fails(
    tmp_path: Path, promise: str, case: Case, is_faulty: bool
) -> None:
    assert_verdict(tmp_path, promise, case, is_faulty)


def test_history_with_an_added_train_is_judged(tmp_path: Path) -> None:
    history = build_railway()
    apply_change(history, added_train_count=1)
    history.open_session(ADDED_TRAIN, encode_reply(DESCRIBED))
    assert check_history(history.write_history(tmp_path / "history.jsonl")).violations == []
    history.open_session(ADDED_TRAIN + 3, encode_reply(DESCRIBED))
    with pytest.raises(HistoryError, match=f"device={ADDED_TRAIN + 3}"):
        check_history(history.write_history(tmp_path / "history.jsonl"))


def test_only_an_operator_explains_an_unrecorded_closure(tmp_path: Path) -> None:
    history = build_railway()
    closed = encode_reply(encode_obstruction(1, b"\x01" + encode_u32(7)), REAR)
    history.request_move(0, [0, 1], closed)
    path = history.write_history(tmp_path / "history.jsonl")
    assert list(check_history(path).violation_counts) == ["justification"]
    assert check_history(path, has_operators=True).violations == []
