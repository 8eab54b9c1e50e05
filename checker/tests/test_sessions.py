"""Histories with takeovers, key rotations and changed durations, each correct or faulty."""

from pathlib import Path

import pytest

from .builder import (
    APPLIED,
    AWAITING_CONFIRMATION,
    BLOCK_COUNT,
    CLEAR,
    DESCRIBED,
    FIRST_DISPATCHER,
    OCCUPIED,
    PARAMETERS,
    PATH_END,
    UNKNOWN,
    HistoryBuilder,
    describe_block,
    encode_held_block,
    encode_reply,
    encode_u32,
)
from .test_changes import apply_change
from .test_violations import (
    BEGIN_REMOVAL,
    EXTENDED,
    REAR,
    STANDING,
    Case,
    assert_verdict,
    encode_blocked_reply,
)

WITHHELD = encode_blocked_reply(b"\x00" + encode_u32(1))
WITHHELD_FOR_SENDER = encode_blocked_reply(b"\x00" + encode_u32(0))
AWAITING_CLEAR = encode_blocked_reply(b"\x04")


def open_and_hold_block_1(history: HistoryBuilder) -> None:
    """Train 1 moves to block 1, and then opens a session."""
    history.request_move(1, [], encode_reply(PATH_END))
    history.report_state(1, OCCUPIED)
    held = encode_held_block(1, OCCUPIED)
    history.request_registration(1, 1, encode_reply(PATH_END, held))
    history.open_session(BLOCK_COUNT + 1, encode_reply(DESCRIBED, held))


def release_in_new_session(history: HistoryBuilder) -> None:
    open_and_hold_block_1(history)
    history.request_move(1, [], encode_reply(PATH_END))


def request_cleared_block(history: HistoryBuilder, reply: bytes) -> None:
    history.report_state(1, CLEAR)
    history.request_move(0, [0, 1], reply)


def record_outage(history: HistoryBuilder) -> None:
    interval = {"start": history.now_us, "end": history.now_us + 400_000_000}
    history.header_overrides["excluded_intervals"] = [interval]


def grant_withheld_block(history: HistoryBuilder, is_faulty: bool) -> None:
    release_in_new_session(history)
    history.report_for(118)
    request_cleared_block(history, EXTENDED if is_faulty else WITHHELD)
    history.report_for(4)
    request_cleared_block(history, EXTENDED)


def grant_block_after_rotation(history: HistoryBuilder, is_faulty: bool) -> None:
    """Only an open that continues the current session, number 1, withholds nothing."""
    history.request_move(1, [], encode_reply(PATH_END))
    history.report_state(1, OCCUPIED)
    held = encode_held_block(1, OCCUPIED)
    history.request_registration(1, 1, encode_reply(PATH_END, held))
    history.switch_keys(BLOCK_COUNT + 1, 1)
    sent = history.send_input(BLOCK_COUNT + 1, "open")
    sent["reference_height"] = (0xC048 if is_faulty else 0xC047) << 48 | 1
    history.answer_input(sent, encode_reply(DESCRIBED, held))
    history.request_move(1, [], encode_reply(PATH_END))
    request_cleared_block(history, EXTENDED)


def shorten_withholding_by_lowered_lifetime(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, parameters=PARAMETERS | {"permission_lifetime_ms": 1000})
    grant_withheld_block(history, is_faulty)


def ignore_raised_wait(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, parameters=PARAMETERS | {"removal_wait_ms": 400_000})
    release_in_new_session(history)
    history.report_for(300)
    request_cleared_block(history, EXTENDED if is_faulty else WITHHELD)


def release_switch_in_new_session(history: HistoryBuilder) -> None:
    """Train 0 holds segment 2 at an open, and releases it. Segment 16 is the other way."""
    history.blocks[1]["segments"] += describe_block(8, 1, 50)["segments"]
    history.request_move(0, [0, 1], EXTENDED)
    history.open_session(BLOCK_COUNT, encode_reply(DESCRIBED, REAR, encode_held_block(1, UNKNOWN)))
    history.request_move(0, [0], STANDING)
    history.report_state(1, CLEAR)


def move_withheld_switch(history: HistoryBuilder, is_faulty: bool) -> None:
    release_switch_in_new_session(history)
    moved = encode_reply(PATH_END, REAR, encode_held_block(8, CLEAR))
    history.request_move(0, [0, 8], moved if is_faulty else WITHHELD_FOR_SENDER)


def withhold_same_position(history: HistoryBuilder, is_faulty: bool) -> None:
    release_switch_in_new_session(history)
    history.request_move(0, [0, 1], WITHHELD_FOR_SENDER if is_faulty else EXTENDED)


def grant_withheld_block_without_removal(history: HistoryBuilder, is_faulty: bool) -> None:
    open_and_hold_block_1(history)
    history.send_move(1, [])
    if not is_faulty:
        history.send_command(b"\x05" + encode_u32(1), None)
    history.report_state(1, CLEAR)
    request_cleared_block(history, EXTENDED)


def withhold_without_limit(history: HistoryBuilder, is_faulty: bool) -> None:
    release_in_new_session(history)
    history.report_for(300)
    request_cleared_block(history, WITHHELD if is_faulty else EXTENDED)


def prolong_withholding_without_outage(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        record_outage(history)
    withhold_without_limit(history, is_faulty=True)


def delay_step(history: HistoryBuilder, is_faulty: bool) -> None:
    """1,000 batches in 5 s. Only an outage explains that none of them is a step."""
    if not is_faulty:
        record_outage(history)
    for _ in range(5):
        history.height += 199
        history.report_for(1)


def share_time_of_release_without_outage(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    delay_step(history, is_faulty)
    history.request_move(0, [0], STANDING)
    request_cleared_block(history, AWAITING_CLEAR)


def share_time_of_request_without_outage(history: HistoryBuilder, is_faulty: bool) -> None:
    delay_step(history, is_faulty)
    reference_height = history.height
    history.report_state(1, CLEAR)
    sent = history.send_move(0, [0, 1])
    sent["reference_height"] = reference_height
    history.answer_input(sent, encode_blocked_reply(b"\x03"))


def invent_rotation(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.switch_keys(3, 1)
        history.open_session(3)
    history.switch_keys(3, 0)
    history.open_session(3, outcome="keys_revoked", session=0)


def refuse_next_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    history.switch_keys(3, 1 if is_faulty else 2**16 - 1)
    history.open_session(3, outcome="keys_revoked", session=0)


def refuse_later_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    history.switch_keys(3, 2 if is_faulty else 2**16 - 1)
    history.open_session(3, outcome="keys_revoked", session=0)


def refuse_open_of_current_session(history: HistoryBuilder, is_faulty: bool) -> None:
    history.switch_keys(BLOCK_COUNT, 1)
    sent = history.send_input(BLOCK_COUNT, "open")
    if not is_faulty:
        sent["reference_height"] = 0xC047_0000_0000_0007
    history.answer_input(sent, outcome="session_mismatch", session=0)


def skip_generation(history: HistoryBuilder, is_faulty: bool) -> None:
    history.switch_keys(3, 2**16 - 1 if is_faulty else 2)
    history.open_session(3)


def serve_rotated_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    history.switch_keys(3, 1)
    history.open_session(3)
    history.switch_keys(3, 0)
    outcome = "session_mismatch" if is_faulty else "keys_revoked"
    history.open_session(3, outcome=outcome, session=int(is_faulty))


def serve_revoked_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    revocation = b"\x07\x00" + encode_u32(3)
    history.send_command(revocation, AWAITING_CONFIRMATION, dispatcher=1)
    history.send_command(revocation, b"\x04" + revocation[1:])
    if not is_faulty:
        history.switch_keys(3, 1)
        history.open_session(3)
    history.report_state(3, CLEAR)


def confirm_proposal_of_rotated_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_command(BEGIN_REMOVAL, AWAITING_CONFIRMATION, dispatcher=1)
    if is_faulty:
        history.switch_keys(FIRST_DISPATCHER + 1, 1)
    history.open_session(FIRST_DISPATCHER + 1)
    history.send_command(BEGIN_REMOVAL, APPLIED)


def ignore_input_of_current_keys(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_input(3, "report", CLEAR)
    history.now_us += 2_000_000
    if not is_faulty:
        history.switch_keys(3, 1)
    history.open_session(3)


def ignore_raised_report_age(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, parameters=PARAMETERS | {"report_max_age_ms": 30_000})
    history.report_state(1, CLEAR)
    history.report_for(15)
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x03") if is_faulty else EXTENDED)


def use_report_age_before_its_change(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    history.report_for(15)
    front = encode_held_block(1, CLEAR if is_faulty else UNKNOWN)
    history.request_move(0, [0, 1], encode_reply(PATH_END, REAR, front))
    apply_change(history, parameters=PARAMETERS | {"report_max_age_ms": 30_000})


def remove_train_within_raised_lifetime(history: HistoryBuilder, is_faulty: bool) -> None:
    apply_change(history, parameters=PARAMETERS | {"permission_lifetime_ms": 40_000})
    history.request_move(0, [0], STANDING)
    history.confirm_command(BEGIN_REMOVAL)
    history.now_us += 30_000_000 if is_faulty else 40_000_000
    history.confirm_command(b"\x05" + encode_u32(0))


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(
    ("promise", "case"),
    [
        ("exclusion", grant_withheld_block),
        ("exclusion", grant_block_after_rotation),
        ("exclusion", shorten_withholding_by_lowered_lifetime),
        ("exclusion", ignore_raised_wait),
        ("exclusion", move_withheld_switch),
        ("justification", withhold_same_position),
        ("exclusion", grant_withheld_block_without_removal),
        ("justification", withhold_without_limit),
        ("justification", prolong_withholding_without_outage),
        ("freshness", share_time_of_release_without_outage),
        ("freshness", share_time_of_request_without_outage),
        ("justification", invent_rotation),
        ("justification", refuse_next_keys),
        ("justification", refuse_later_keys),
        ("justification", refuse_open_of_current_session),
        ("durability", skip_generation),
        ("durability", serve_rotated_keys),
        ("durability", serve_revoked_keys),
        ("rules", confirm_proposal_of_rotated_keys),
        ("deadline", ignore_input_of_current_keys),
        ("freshness", ignore_raised_report_age),
        ("freshness", use_report_age_before_its_change),
        ("exclusion", remove_train_within_raised_lifetime),
    ],
)
def test_only_the_faulty_history_fails(
    tmp_path: Path, promise: str, case: Case, is_faulty: bool
) -> None:
    assert_verdict(tmp_path, promise, case, is_faulty)
