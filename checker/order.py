"""Builds the total order that the answers claim, and checks it against real time and sessions."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from .model import (
    CONTINUATION_PREFIX,
    INFINITY,
    MAX_HEIGHT,
    RANK_BITS,
    HistoryError,
    Integers,
    Kind,
    Mask,
    Operation,
    Outcome,
    Report,
)
from .reader import Answers, History, Inputs


@dataclass
class Order:
    """Its columns are parallel to `history.inputs`, which are sorted by device and version."""

    history: History
    # The row of each input in `history.answers`, or -1. A failed open counts as unanswered.
    answer_row: Integers
    # The heights at which the input may have executed. There are none if earliest > latest.
    earliest_height: Integers
    latest_height: Integers
    # When the first answer to the input arrived, failed opens included, or INFINITY.
    received_us: Integers
    # The heights that answers name, ascending from 0, and the bounds of their decision times.
    heights: Integers
    decided_from_us: Integers
    decided_by_us: Integers

    def get_earliest_decision(self, heights: Integers) -> Integers:
        """Returns a real time before which each of `heights` was not decided."""
        return self.decided_from_us[np.searchsorted(self.heights, heights, "right") - 1]

    def describe_input(self, row: int) -> str:
        return describe_input(self.history.inputs, row)

    def iterate_operations(self) -> Iterator[Operation]:
        """Yields the inputs of trains, controllers and dispatchers, by device and version."""
        history, inputs = self.history, self.history.inputs
        is_possible = self.earliest_height <= self.latest_height
        rows = np.flatnonzero((inputs.payload_index >= 0) & is_possible)
        decision_indexes = np.append(history.answers.decision_index, -1)[self.answer_row[rows]]
        columns = [
            inputs.device[rows], inputs.generation[rows], inputs.kind[rows], inputs.session[rows],
            inputs.sequence[rows], inputs.reference_height[rows], inputs.value[rows],
            inputs.payload_index[rows], decision_indexes,
            self.earliest_height[rows], self.latest_height[rows],
            inputs.sent_us[rows] - history.clock_uncertainty_us[inputs.stream[rows]],
            np.append(self.decided_by_us, INFINITY)[
                np.searchsorted(self.heights, self.latest_height[rows])
            ],
            inputs.sent_us[rows] + history.clock_uncertainty_us[inputs.stream[rows]],
            inputs.nonce[rows],
        ]  # fmt: skip
        compute_rank = history.header.compute_rank
        for row in zip(*(column.tolist() for column in columns), strict=True):
            device, generation, kind, session, sequence, reference_height, value = row[:7]
            payload_index, decision_index, earliest, latest, sent_from_us, decided_by_us = row[7:-2]
            yield Operation(
                device,
                generation,
                kind,
                session,
                sequence,
                reference_height,
                history.payloads[payload_index],
                history.decisions[decision_index] if decision_index >= 0 else None,
                earliest << RANK_BITS | compute_rank(device, kind, earliest),
                latest << RANK_BITS | compute_rank(device, kind, latest),
                sent_from_us,
                decided_by_us,
                value,
                row[-2],
                row[-1] % 2**64,
            )


def describe_input(inputs: Inputs, row: int) -> str:
    return (
        f"device={inputs.device[row]} session={inputs.session[row]} "
        f"sequence={inputs.sequence[row]} sent_us={inputs.sent_us[row]}"
    )


def compute_suffix_minimum(devices: Integers, values: Integers) -> Integers:
    """Returns the minimum over each row and the later rows of its device. `devices` ascend."""
    is_finite = values < INFINITY
    if not is_finite.any():
        return values
    base = int(values[is_finite].min())
    span = int(values[is_finite].max()) - base + 1
    if (span + 1) * (int(devices[-1]) + 1) >= INFINITY:
        raise HistoryError(f"times or heights span {span} units, which is too many for the roster")
    offsets = devices * (span + 1)
    shifted = np.minimum(values - base, span) + offsets
    minima = np.minimum.accumulate(shifted[::-1])[::-1] - offsets
    return np.where(minima < span, minima + base, INFINITY)


def match_answers(history: History, report: Report) -> Integers:
    """Sorts the inputs, drops the answers that name none, and returns each answer's input row."""
    inputs, answers = history.inputs, history.answers
    input_count = len(inputs.device)
    device, generation, session, sequence, nonce = (
        np.concatenate(pair) for pair in zip(inputs[:5], answers[:5], strict=True)
    )
    # An open sorts before the session that it would start.
    version = ((session + (sequence == 0)) << 32 | sequence).view(np.uint64)
    keys = (nonce, version, device << 16 | generation)
    del device, generation, session, sequence
    # The sort is stable, so each input is directly followed by its answers.
    permutation = np.lexsort(keys)
    is_input = permutation < input_count
    input_order = permutation[is_input]
    answer_order = permutation[~is_input]
    input_rows = (np.cumsum(is_input) - 1)[~is_input]
    is_known = input_rows >= 0
    for key in keys:
        is_known &= key[answer_order] == key[input_order[input_rows]]
    answer_order -= input_count
    report.add_violations(
        "certificate",
        answer_order[~is_known],
        lambda row: f"device={answers.device[row]} height={answers.height[row]} names no input",
    )
    for column in inputs:
        column[:] = column[input_order]
    kept_rows = answer_order[is_known]
    history.answers = Answers(*(column[kept_rows] for column in answers))
    return input_rows[is_known]


def collect_heights(answers: Answers, report: Report) -> Integers:
    heights = np.unique(np.append(answers.height, 0))
    indexes = np.searchsorted(heights, answers.height)
    times_ms = np.zeros_like(heights)
    times_ms[indexes] = answers.batch_time_ms
    report.add_violations(
        "order",
        np.unique(indexes[times_ms[indexes] != answers.batch_time_ms]),
        lambda index: f"height={heights[index]} has more than one batch time",
    )
    return heights


def bound_decision_times(
    history: History, input_rows: Integers, heights: Integers
) -> tuple[Integers, Integers]:
    """A batch is decided after its inputs and all lower ones are sent, and before any answer from
    it or a higher batch arrives."""
    inputs, answers, uncertainty_us = history.inputs, history.answers, history.clock_uncertainty_us
    indexes = np.searchsorted(heights, answers.height)
    from_us, by_us = np.full(len(heights), -INFINITY // 2), np.full(len(heights), INFINITY)
    by_us[0] = -INFINITY
    sent_us = inputs.sent_us[input_rows] - uncertainty_us[inputs.stream[input_rows]]
    np.maximum.at(from_us, indexes, sent_us)
    np.minimum.at(by_us, indexes, answers.received_us + uncertainty_us[answers.stream])
    return np.maximum.accumulate(from_us), np.minimum.accumulate(by_us[::-1])[::-1]


def check_answers(
    history: History, input_rows: Integers, seen_heights: Integers, report: Report
) -> Mask:
    """Checks each answer against its input. Returns which answers are the first with an effect."""
    inputs, answers = history.inputs, history.answers

    def describe_answer(row: int) -> str:
        return f"{describe_input(inputs, input_rows[row])} height={answers.height[row]}"

    def get_contents(row: int) -> tuple[int, bytes | None]:
        index = answers.decision_index[row]
        return answers.height[row], history.decisions[index] if index >= 0 else None

    report.add_violations(
        "order",
        np.flatnonzero(answers.height <= seen_heights[input_rows]),
        lambda row: (
            f"{describe_answer(row)}: height={seen_heights[input_rows[row]]} was seen earlier"
        ),
    )
    is_open = answers.sequence == 0
    has_effect = answers.outcome <= Outcome.SESSION_OPENED
    report.add_violations(
        "rules",
        np.flatnonzero(
            (is_open == (answers.outcome == Outcome.EXECUTED))
            | (has_effect & (answers.session != answers.input_session + is_open))
        ),
        lambda row: (
            f"{describe_answer(row)}: outcome={answers.outcome[row]} with "
            f"session={answers.session[row]} does not fit the input"
        ),
    )
    rows = np.flatnonzero(has_effect)
    is_repeated = np.diff(input_rows[rows]) == 0
    for earlier, later in zip(rows[:-1][is_repeated], rows[1:][is_repeated], strict=True):
        if get_contents(earlier) != get_contents(later):
            report.add_violation(
                "durability", f"{describe_answer(later)} has two different answers"
            )
        has_effect[later] = False
    return has_effect


def check_sessions(
    history: History, input_rows: Integers, has_effect: Mask, report: Report
) -> None:
    """Checks that no session is opened twice, or forgotten by the answer to a later open."""
    answers = history.answers
    is_mismatch = answers.outcome == Outcome.SESSION_MISMATCH
    rows = np.flatnonzero((answers.sequence == 0) & (has_effect | is_mismatch))
    sessions: dict[tuple[int, int], int] = {}
    for row in rows[np.argsort(answers.height[rows], kind="stable")].tolist():
        key = (int(answers.device[row]), int(answers.generation[row]))
        session, height = int(answers.session[row]), answers.height[row]
        message = f"device={key[0]} height={height}: session={session}"
        if session < sessions.get(key, 0) + int(has_effect[row]):
            report.add_violation("durability", f"{message} follows session={sessions.get(key, 0)}")
        elif is_mismatch[row] and session == answers.input_session[row] < 2**32 - 1:
            nonce = int(history.inputs.nonce[input_rows[row]])
            # A generation's first open may have named a session that is not the current one.
            if session or nonce % 2**64 >> 48 != CONTINUATION_PREFIX:
                report.add_violation("justification", f"{message} is no mismatch")
        sessions[key] = session


def build_order(history: History, report: Report) -> Order:
    input_rows = match_answers(history, report)
    inputs, answers = history.inputs, history.answers
    heights = collect_heights(answers, report)
    decided_from_us, decided_by_us = bound_decision_times(history, input_rows, heights)
    # Per input, the highest height that a client had certainly seen before its send.
    sent_us = inputs.sent_us - history.clock_uncertainty_us[inputs.stream]
    seen_heights = heights[np.searchsorted(decided_by_us, sent_us) - 1]
    has_effect = check_answers(history, input_rows, seen_heights, report)
    check_sessions(history, input_rows, has_effect, report)

    answered = input_rows[has_effect]
    answer_row = np.full(len(seen_heights), -1)
    answer_row[answered] = np.flatnonzero(has_effect)
    height = np.full(len(seen_heights), INFINITY)
    height[answered] = answers.height[has_effect]
    # One batch may execute an open and then another input of the same device.
    steps = np.diff(height[answered]) + (inputs.kind[answered[:-1]] == Kind.OPEN)
    report.add_violations(
        "order",
        answered[1:][(np.diff(inputs.device[answered]) == 0) & (steps <= 0)],
        lambda row: (
            f"{describe_input(inputs, row)} height={height[row]} is not after the "
            "device's older input"
        ),
    )
    received_us = np.full(len(seen_heights), INFINITY)
    np.minimum.at(received_us, input_rows, answers.received_us)
    next_height = np.minimum(compute_suffix_minimum(inputs.device, height), MAX_HEIGHT)
    earliest = np.where(answer_row >= 0, height, seen_heights + 1)
    latest = np.where(answer_row >= 0, height, next_height - 1)
    return Order(
        history, answer_row, earliest, latest, received_us, heights, decided_from_us, decided_by_us
    )
