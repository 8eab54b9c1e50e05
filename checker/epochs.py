"""Divides a history with recoveries into one total order per epoch: its own streams, and what it
has kept of the earlier ones."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from .model import INFINITY, Header, Mask, Recovery, Report
from .reader import Answers, History, Inputs


def check_recovery(
    history: History, previous_epoch: int, recovery: Recovery, report: Report
) -> None:
    """Checks that no answer is on the wrong side of the last kept batch."""
    answers, kept_height = history.answers, recovery.last_kept_height
    epochs = history.stream_epochs[answers.stream]

    def describe_answer(row: int) -> str:
        return (
            f"device={answers.device[row]} height={answers.height[row]} is in epoch={epochs[row]}, "
            f"but epoch={recovery.epoch} has last_kept_height={kept_height}"
        )

    is_early = (epochs == recovery.epoch) & (answers.height <= kept_height)
    report.add_violations("order", np.flatnonzero(is_early), describe_answer)
    if not recovery.may_have_lost_answers:
        is_lost = (epochs == previous_epoch) & (answers.height > kept_height)
        report.add_violations("durability", np.flatnonzero(is_lost), describe_answer)


def find_kept_rows(history: History, recovery: Recovery) -> tuple[Mask, Mask]:
    """Returns the inputs and the answers that `recovery` does not discard. An input that was sent
    after an answer from the last kept batch cannot be in a kept one."""
    inputs, answers, uncertainty_us = history.inputs, history.answers, history.clock_uncertainty_us
    received_us = answers.received_us + uncertainty_us[answers.stream]
    is_evidence = answers.height >= recovery.last_kept_height
    decided_us = received_us[is_evidence].min(initial=INFINITY)
    is_later_stream = history.stream_epochs >= recovery.epoch
    is_in_time = inputs.sent_us - uncertainty_us[inputs.stream] < decided_us
    is_kept = answers.height <= recovery.last_kept_height
    return is_later_stream[inputs.stream] | is_in_time, is_later_stream[answers.stream] | is_kept


def select_rows(history: History, input_mask: Mask, answer_mask: Mask) -> History:
    return replace(
        history,
        inputs=Inputs(*(column[input_mask] for column in history.inputs)),
        answers=Answers(*(column[answer_mask] for column in history.answers)),
    )


def restrict_header(header: Header, epoch: int, recoveries: list[Recovery]) -> Header:
    """Omits the changes of later epochs."""
    later_heights = (each.applied_height for each in header.configurations if each.epoch > epoch)
    end_height = min(later_heights, default=INFINITY)
    return replace(
        header,
        recoveries=recoveries,
        configurations=[each for each in header.configurations if each.epoch <= epoch],
        retired_heights={
            block: height for block, height in header.retired_heights.items() if height < end_height
        },
    )


def iterate_lineages(history: History, report: Report) -> Iterator[History]:
    """Yields the order of each epoch that has an input, with the recoveries that it has kept."""
    header = history.header
    if not header.recoveries:
        yield history
        return
    epoch, kept_recoveries = header.configurations[0].epoch, list[Recovery]()
    for recovery in [*header.recoveries, None]:
        input_epochs = history.stream_epochs[history.inputs.stream]
        if (input_epochs == epoch).any():
            answer_epochs = history.stream_epochs[history.answers.stream]
            lineage = select_rows(history, input_epochs <= epoch, answer_epochs <= epoch)
            yield replace(lineage, header=restrict_header(header, epoch, kept_recoveries))
        if recovery:
            check_recovery(history, epoch, recovery, report)
            history = select_rows(history, *find_kept_rows(history, recovery))
            epoch, height = recovery.epoch, recovery.last_kept_height
            earlier = [each for each in kept_recoveries if each.last_kept_height <= height]
            kept_recoveries = [*earlier, recovery]
