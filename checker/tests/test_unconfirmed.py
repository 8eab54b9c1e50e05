"""The trailer that marks held blocks as unconfirmed."""

import struct
from pathlib import Path

import pytest

from checker.check import check_history

from .builder import (
    CLEAR,
    OCCUPIED,
    PATH_END,
    UNKNOWN,
    HistoryBuilder,
    build_railway,
    encode_held_block,
    encode_reply,
)

DISTURBED = 2
REAR = encode_held_block(0, OCCUPIED)


def build_extended_railway() -> HistoryBuilder:
    history = build_railway()
    history.request_move(0, [0, 1], encode_reply(PATH_END, REAR, encode_held_block(1, CLEAR)))
    return history


def list_broken_promises(
    history: HistoryBuilder, directory: Path, mask: int = 0b10, **overrides: int
) -> list[str]:
    """Answers a request that no report is fresh for, unless `overrides` change it."""
    sent = history.send_move(0, [0, 1])
    sent |= {"value": 1, "reference_height": history.height, **overrides}
    reply = encode_reply(PATH_END, REAR, encode_held_block(1, UNKNOWN))
    history.answer_input(sent, reply + struct.pack("<Q", mask))
    return list(check_history(history.write_history(directory / "history.jsonl")).violation_counts)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ({}, []),
        ({"reference_height": 2**64 - 1}, []),
        ({"reference_height": 1}, ["freshness"]),
        ({"mask": 0b11}, ["freshness"]),
        ({"mask": 0b110}, ["rules"]),
        ({"mask": 0}, ["rules"]),
        ({"value": 0}, ["rules"]),
    ],
)
def test_trailer_names_only_clear_blocks_that_the_request_cannot_prove_fresh(
    tmp_path: Path, arguments: dict[str, int], expected: list[str]
) -> None:
    assert list_broken_promises(build_extended_railway(), tmp_path, **arguments) == expected


def test_disturbed_sensor_is_not_unconfirmed(tmp_path: Path) -> None:
    history = build_extended_railway()
    history.report_state(1, DISTURBED)
    assert list_broken_promises(history, tmp_path) == ["freshness"]


@pytest.mark.parametrize(("silence_s", "expected"), [(5, []), (40, ["freshness"])])
def test_silent_sensor_is_not_unconfirmed(
    tmp_path: Path, silence_s: int, expected: list[str]
) -> None:
    history = build_extended_railway()
    history.report_for(silence_s)
    assert list_broken_promises(history, tmp_path) == expected
