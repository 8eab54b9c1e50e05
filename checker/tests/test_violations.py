"""Each case writes a correct history, or with `is_faulty` the same one with a seeded violation.

The faulty answers carry valid signatures, as if 3 replicas had the same defect.
"""

import struct
from collections.abc import Callable
from pathlib import Path

import pytest

from checker.check import check_history

from .builder import (
    APPLIED,
    AWAITING_CONFIRMATION,
    BLOCK_COUNT,
    CLEAR,
    DESCRIBED,
    FIRST_DISPATCHER,
    OCCUPIED,
    PATH_END,
    UNKNOWN,
    UNMARKED,
    HistoryBuilder,
    build_railway,
    encode_held_block,
    encode_list,
    encode_obstruction,
    encode_reply,
    encode_u32,
)

Case = Callable[[HistoryBuilder, bool], None]
CASES: list[tuple[str, Case]] = []

REAR = encode_held_block(0, OCCUPIED)
STANDING = encode_reply(PATH_END, REAR)
EXTENDED = encode_reply(PATH_END, REAR, encode_held_block(1, CLEAR))
CLOSURE = b"\x00" + encode_list([1])
LIFT = b"\x01" + encode_u32(7)
STOP_BLOCKS, STOP_ALL = b"\x01", b"\x03"
UNKNOWN_RESTRICTION = b"\x00\x09"
BEGIN_REMOVAL = b"\x04" + encode_u32(0)


def expect_violation(promise: str) -> Callable[[Case], Case]:
    def register_case(case: Case) -> Case:
        CASES.append((promise, case))
        return case

    return register_case


def encode_blocked_reply(obstacle: bytes) -> bytes:
    return encode_reply(encode_obstruction(1, obstacle), REAR)


@expect_violation("rules")
def lift_reused_identifier(history: HistoryBuilder, is_faulty: bool) -> None:
    delayed = history.send_input(FIRST_DISPATCHER + 1, "command", payload=LIFT)
    history.impose_restriction(7, CLOSURE)
    history.send_command(LIFT, APPLIED)
    history.impose_restriction(7, CLOSURE)
    history.answer_input(delayed, AWAITING_CONFIRMATION if is_faulty else UNKNOWN_RESTRICTION)
    history.send_command(LIFT, APPLIED)


@expect_violation("rules")
def lift_identifier_reused_during_wait(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    history.send_command(LIFT, APPLIED)
    history.impose_restriction(7, CLOSURE)
    delayed = history.send_input(FIRST_DISPATCHER + 1, "command", value=2, payload=LIFT)
    delayed["reference_height"] = history.height
    history.answer_input(delayed, AWAITING_CONFIRMATION if is_faulty else UNKNOWN_RESTRICTION)
    history.send_command(LIFT, APPLIED)


def clear_second_rear(history: HistoryBuilder) -> bytes:
    """Makes block 2 look free although train 1 holds it. Returns the reply that grants it."""
    history.report_state(2, CLEAR)
    return encode_reply(PATH_END, REAR, encode_held_block(1, CLEAR), encode_held_block(2, CLEAR))


@expect_violation("justification")
def withhold_block_without_even_a_lost_open(history: HistoryBuilder, is_faulty: bool) -> None:
    second_rear = encode_held_block(2, OCCUPIED)
    history.request_move(
        1, [2, 3], encode_reply(PATH_END, second_rear, encode_held_block(3, CLEAR))
    )
    if not is_faulty:
        history.send_input(BLOCK_COUNT + 1, "open")
        history.sessions[BLOCK_COUNT + 1] += 1
        history.height += 1
    history.request_move(1, [3], encode_reply(PATH_END, encode_held_block(3, CLEAR)))
    outcome = encode_obstruction(2, b"\x00" + encode_u32(1))
    history.request_move(0, [0, 1, 2], encode_reply(outcome, REAR, encode_held_block(1, CLEAR)))


@expect_violation("certificate")
def keep_two_signers(history: HistoryBuilder, is_faulty: bool) -> None:
    del history.request_move(0, [0], STANDING)["proofs"][3 - is_faulty :]


@expect_violation("certificate")
def repeat_signer(history: HistoryBuilder, is_faulty: bool) -> None:
    proofs = history.request_move(0, [0], STANDING)["proofs"]
    proofs[2] = proofs[0 if is_faulty else 2]


@expect_violation("certificate")
def name_other_signer(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0], STANDING)["proofs"][1]["replica"] += is_faulty


@expect_violation("certificate")
def alter_signed_height(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0], STANDING)["answer"]["height"] += is_faulty


@expect_violation("certificate")
def answer_unsent_request(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0])
    history.answer_input(
        sent | {"reference_height": sent["reference_height"] + is_faulty}, STANDING
    )


@expect_violation("certificate")
def acknowledge_unsent_report(history: HistoryBuilder, is_faulty: bool) -> None:
    history.report_state(1, CLEAR)["sequence"] += is_faulty


@expect_violation("order")
def claim_height_before_acknowledged_report(history: HistoryBuilder, is_faulty: bool) -> None:
    """The grant would be right at the height that it claims, so only real time exposes it."""
    older = history.report_state(5, CLEAR)
    history.report_state(1, OCCUPIED)
    if is_faulty:
        history.request_move(
            0, [0, 1], EXTENDED, height=older["height"], batch_time_ms=older["batch_time_ms"]
        )
    else:
        history.request_move(0, [0, 1], encode_blocked_reply(b"\x02"))


@expect_violation("order")
def reorder_beyond_clock_uncertainty(history: HistoryBuilder, is_faulty: bool) -> None:
    history.clock_uncertainty_us = 400 if is_faulty else 600
    older = history.report_state(5, CLEAR)
    history.now_us += 1000
    history.report_state(6, CLEAR, height=older["height"], batch_time_ms=older["batch_time_ms"])


@expect_violation("order")
def fork_one_height(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0])
    other = history.report_state(5, CLEAR)
    time_ms = other["batch_time_ms"] + is_faulty
    history.answer_input(sent, STANDING, height=other["height"], batch_time_ms=time_ms)


@expect_violation("order")
def execute_superseded_input(history: HistoryBuilder, is_faulty: bool) -> None:
    requests = [history.send_move(0, [0]), history.send_move(0, [0])]
    for sent in reversed(requests) if is_faulty else requests:
        history.answer_input(sent, STANDING)


@expect_violation("exclusion")
def grant_held_block(history: HistoryBuilder, is_faulty: bool) -> None:
    grant = clear_second_rear(history)
    outcome = encode_obstruction(2, b"\x00" + encode_u32(1))
    refusal = encode_reply(outcome, REAR, encode_held_block(1, CLEAR))
    history.request_move(0, [0, 1, 2], grant if is_faulty else refusal)


@expect_violation("exclusion")
def grant_before_unanswered_release(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.send_move(1, [])
    history.report_state(5, CLEAR)
    history.now_us += 5000
    history.request_move(0, [0, 1, 2], clear_second_rear(history))
    if is_faulty:
        history.send_move(1, [])


@expect_violation("exclusion")
def grant_before_removal_completes(history: HistoryBuilder, is_faulty: bool) -> None:
    history.confirm_command(b"\x04" + encode_u32(1))
    history.now_us += 20_000_000
    if not is_faulty:
        history.confirm_command(b"\x05" + encode_u32(1))
    history.report_state(1, CLEAR)
    history.request_move(0, [0, 1, 2], clear_second_rear(history))


@expect_violation("exclusion")
def remove_train_that_may_still_move(history: HistoryBuilder, is_faulty: bool) -> None:
    lapses_us = history.now_us + 1 + 20_000_000
    history.request_move(0, [0], STANDING)
    history.confirm_command(BEGIN_REMOVAL)
    # Each of the two commands takes 10,001 us.
    history.now_us = lapses_us - 20_002 - is_faulty
    history.confirm_command(b"\x05" + encode_u32(0))


@expect_violation("justification")
def ignore_order_within_batch(history: HistoryBuilder, is_faulty: bool) -> None:
    """With 2 trains, train 0 is first at even heights. Here it sees train 1 before it leaves."""
    history.height += (history.height + 1 + is_faulty) % 2
    first, second = history.send_move(0, [0, 1, 2]), history.send_move(1, [])
    outcome = encode_obstruction(2, b"\x00" + encode_u32(1))
    line = history.answer_input(first, encode_reply(outcome, REAR, encode_held_block(1, CLEAR)))
    batch = {name: line["answer"][name] for name in ("height", "batch_time_ms")}
    history.answer_input(second, encode_reply(PATH_END), **batch)


@expect_violation("justification")
def withhold_block_without_new_session(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.open_session(
            BLOCK_COUNT + 1, encode_reply(DESCRIBED, encode_held_block(2, OCCUPIED))
        )
    history.request_move(1, [], encode_reply(PATH_END))
    history.report_state(2, CLEAR)
    outcome = encode_obstruction(2, b"\x00" + encode_u32(1))
    history.request_move(0, [0, 1, 2], encode_reply(outcome, REAR, encode_held_block(1, CLEAR)))


@expect_violation("durability")
def lose_grant(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    front = [] if is_faulty else [encode_held_block(1, UNKNOWN)]
    history.open_session(BLOCK_COUNT, encode_reply(DESCRIBED, REAR, *front))


@expect_violation("durability")
def lose_grant_behind_obstacle(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], EXTENDED)
    history.report_state(1, OCCUPIED)
    retained = encode_reply(PATH_END, REAR, encode_held_block(1, OCCUPIED))
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x02") if is_faulty else retained)


@expect_violation("durability")
def change_repeated_answer(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0, 1])
    answer = history.answer_input(sent, EXTENDED)["answer"]
    batch = {name: answer[name] for name in ("height", "batch_time_ms")}
    history.answer_input(sent, STANDING if is_faulty else EXTENDED, **batch)


@expect_violation("durability")
def lose_session(history: HistoryBuilder, is_faulty: bool) -> None:
    history.sessions[3] = 5
    history.open_session(3, outcome="session_mismatch", session=0 if is_faulty else 1)


@expect_violation("durability")
def lose_closure(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    refusal = encode_blocked_reply(b"\x01" + encode_u32(7))
    history.request_move(0, [0, 1], EXTENDED if is_faulty else refusal)


@expect_violation("durability")
def lose_closure_without_unanswered_lift(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    if not is_faulty:
        history.send_command(LIFT, None)
    history.request_move(0, [0, 1], EXTENDED)


@expect_violation("durability")
def lose_lowest_speed_limit(history: HistoryBuilder, is_faulty: bool) -> None:
    for speed_kmh in (40, 80):
        restriction = b"\x04" + encode_list([0]) + struct.pack("<H", speed_kmh)
        history.impose_restriction(speed_kmh, restriction)
    held_block = encode_held_block(0, OCCUPIED, 80 if is_faulty else 40)
    history.request_move(0, [0], encode_reply(PATH_END, held_block))


@expect_violation("durability")
def lose_block_stop(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x01" + encode_list([0]))
    held_block = encode_held_block(0, OCCUPIED, is_stopped=not is_faulty)
    history.request_move(0, [0], encode_reply(PATH_END, held_block))


@expect_violation("durability")
def lose_general_stop(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, b"\x03")
    history.request_move(0, [0], encode_reply(PATH_END, REAR, stop_order=None if is_faulty else 7))


@expect_violation("durability")
def omit_restriction_from_list(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    entries = encode_u32(0) if is_faulty else encode_u32(1) + encode_u32(7) + bytes(8)
    history.send_command(b"\x08" + encode_u32(0), b"\x05" + entries + b"\x00")


@expect_violation("durability")
def lose_removal(history: HistoryBuilder, is_faulty: bool) -> None:
    history.confirm_command(BEGIN_REMOVAL)
    refusal = encode_reply(b"\x01\x00", REAR, is_removed=True)
    history.request_move(0, [0], STANDING if is_faulty else refusal)


@expect_violation("exclusion")
def grant_before_unanswered_removal(history: HistoryBuilder, is_faulty: bool) -> None:
    grant = clear_second_rear(history)
    history.send_move(1, [2] if is_faulty else [])
    history.report_state(2, CLEAR)
    history.report_state(2, CLEAR)
    history.request_move(0, [0, 1, 2], grant)
    history.report_state(2, CLEAR)
    history.send_command(b"\x05" + encode_u32(1), None)


@expect_violation("freshness")
def ignore_acknowledged_report(history: HistoryBuilder, is_faulty: bool) -> None:
    history.report_state(1, OCCUPIED)
    history.request_move(0, [0, 1], EXTENDED if is_faulty else encode_blocked_reply(b"\x02"))


@expect_violation("freshness")
def use_report_before_it_was_sent(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.send_input(1, "report", OCCUPIED)
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x02"))
    history.send_input(1, "report", OCCUPIED)


@expect_violation("freshness")
def use_superseded_report(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_input(1, "report", CLEAR)
    history.report_state(1, CLEAR if not is_faulty else OCCUPIED)
    history.request_move(0, [0, 1], EXTENDED)


@expect_violation("freshness")
def grant_on_expired_report(history: HistoryBuilder, is_faulty: bool) -> None:
    history.report_state(1, CLEAR)
    # The heights agree with the answer. The report was sent 10,001 us before the request.
    history.now_us += 8_000_000 - 10_001 + is_faulty
    history.request_move(0, [0, 1], EXTENDED)


@expect_violation("freshness")
def grant_on_report_below_reference_height(history: HistoryBuilder, is_faulty: bool) -> None:
    height = history.report_state(1, CLEAR)["height"]
    sent = history.send_move(0, [0, 1])
    sent["reference_height"] = height - 1 + is_faulty
    history.answer_input(sent, EXTENDED)


@expect_violation("freshness")
def grant_on_postdated_report(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_input(1, "report", CLEAR)
    sent["reference_height"] += is_faulty
    history.answer_input(sent)
    history.request_move(0, [0, 1], EXTENDED)


@expect_violation("freshness")
def hide_occupation_from_its_batch(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0, 1])
    acknowledgement = history.report_state(1, 7)
    batch = {name: acknowledgement[name] for name in ("height", "batch_time_ms")}
    history.answer_input(sent, EXTENDED if is_faulty else encode_blocked_reply(b"\x02"), **batch)
    history.request_move(0, [0, 1], EXTENDED)


@expect_violation("freshness")
def grant_on_report_from_before_release(history: HistoryBuilder, is_faulty: bool) -> None:
    grant = clear_second_rear(history)
    history.request_move(1, [], encode_reply(PATH_END))
    if not is_faulty:
        history.now_us += 1000
        history.report_state(2, CLEAR)
    history.request_move(0, [0, 1, 2], grant)


@expect_violation("freshness")
def await_clear_without_release(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.request_move(0, [0, 1], EXTENDED)
        history.request_move(0, [0], STANDING)
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x04"))


@expect_violation("rules")
def move_on_sight_without_permit(history: HistoryBuilder, is_faulty: bool) -> None:
    history.report_state(1, UNKNOWN)
    history.confirm_command(b"\x02" + encode_u32(0) + encode_list([1]))
    if is_faulty:
        history.send_command(b"\x03" + encode_u32(0), APPLIED)
    front = encode_held_block(1, UNKNOWN, is_on_sight=True)
    history.request_move(0, [0, 1], encode_reply(PATH_END, REAR, front))


@expect_violation("rules")
def confirm_own_proposal(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_command(BEGIN_REMOVAL, AWAITING_CONFIRMATION, dispatcher=int(not is_faulty))
    history.send_command(BEGIN_REMOVAL, APPLIED)


@expect_violation("rules")
def end_at_unmarked_block(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0, 1], marks=0)
    history.answer_input(sent, EXTENDED if is_faulty else encode_reply(UNMARKED, REAR))


@expect_violation("rules")
def accept_disconnected_path(history: HistoryBuilder, is_faulty: bool) -> None:
    grant = encode_reply(PATH_END, REAR, encode_held_block(5, CLEAR))
    history.request_move(0, [0, 5], grant if is_faulty else encode_reply(b"\x01\x06\x01", REAR))


@expect_violation("rules")
def append_trailing_byte(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0], STANDING + bytes(is_faulty))


@expect_violation("justification")
def refuse_valid_request(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], encode_reply(b"\x01\x0b", REAR) if is_faulty else EXTENDED)


@expect_violation("justification")
def end_before_reachable_mark(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [0, 1], encode_reply(UNMARKED, REAR) if is_faulty else EXTENDED)


@expect_violation("justification")
def cite_lifted_closure(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(7, CLOSURE)
    history.send_command(LIFT, APPLIED if is_faulty else None)
    history.request_move(0, [0, 1], encode_blocked_reply(b"\x01" + encode_u32(7)))


@expect_violation("justification")
def cite_wrong_holder(history: HistoryBuilder, is_faulty: bool) -> None:
    history.request_move(0, [], encode_reply(PATH_END))
    refusal = b"\x01\x08" + encode_u32(2) + encode_u32(0 if is_faulty else 1)
    history.request_registration(0, 2, encode_reply(refusal))


@expect_violation("justification")
def invent_revocation(history: HistoryBuilder, is_faulty: bool) -> None:
    if not is_faulty:
        history.send_command(b"\x07\x00" + encode_u32(3), None)
    history.open_session(3, outcome="keys_revoked", session=0)


@expect_violation("deadline")
def answer_late(history: HistoryBuilder, is_faulty: bool) -> None:
    sent = history.send_move(0, [0])
    history.now_us += 990_000 + is_faulty
    history.answer_input(sent, STANDING)


@expect_violation("deadline")
def answer_newer_input_late(history: HistoryBuilder, is_faulty: bool) -> None:
    history.send_move(0, [0])
    history.now_us += 995_000 if is_faulty else 900_000
    history.request_move(0, [0], STANDING)
    history.now_us += 2_000_000


@expect_violation("justification")
def name_block_stop_instead_of_own_stop(history: HistoryBuilder, is_faulty: bool) -> None:
    history.impose_restriction(3, STOP_BLOCKS + encode_list([1]))
    history.impose_restriction(9, STOP_ALL)
    closed = encode_obstruction(1, b"\x01" + encode_u32(3 if is_faulty else 9))
    history.request_move(0, [0, 1], encode_reply(closed, REAR, stop_order=9))


@expect_violation("deadline")
def stay_silent_outside_outage(history: HistoryBuilder, is_faulty: bool) -> None:
    sent_us = history.send_move(0, [0])["sent_us"]
    history.now_us += 2_000_000
    outage = {"start": sent_us - 100, "end": sent_us if is_faulty else sent_us + 1}
    history.header_overrides["excluded_intervals"] = [outage]


@pytest.mark.parametrize("is_faulty", [False, True], ids=["correct", "faulty"])
@pytest.mark.parametrize(("promise", "case"), CASES, ids=[case.__name__ for _, case in CASES])
def test_only_the_faulty_history_fails(
    tmp_path: Path, promise: str, case: Case, is_faulty: bool
) -> None:
    assert_verdict(tmp_path, promise, case, is_faulty)


def assert_verdict(tmp_path: Path, promise: str, case: Case, is_faulty: bool) -> None:
    history = build_railway()
    case(history, is_faulty)
    report = check_history(history.write_history(tmp_path / "history.jsonl"))
    if is_faulty:
        assert promise in report.violation_counts, report.violations
    else:
        assert report.violations == []
