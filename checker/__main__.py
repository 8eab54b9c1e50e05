"""Checks a JSON Lines history. Exit status: 0 passed, 1 violations, 2 nothing was judged."""

import argparse
import json
import os
import sys
from pathlib import Path

from .check import check_history
from .model import HistoryError


def parse_interval(text: str) -> tuple[int, int]:
    start, _, end = text.partition(":")
    if not (start.isdecimal() and end.isdecimal() and int(start) <= int(end)):
        raise argparse.ArgumentTypeError(f"{text!r} must be START_US:END_US, in ascending order")
    return int(start), int(end)


def parse_positive_integer(text: str) -> int:
    if not text.isdecimal() or int(text) == 0:
        raise argparse.ArgumentTypeError(f"{text!r} must be a positive integer")
    return int(text)


def main() -> int:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("history", type=Path, help="the file that vumara-harness --history wrote")
    parser.add_argument(
        "--deadline-ms",
        type=parse_positive_integer,
        help="the longest allowed wait (default: the history's, or else 1000)",
    )
    parser.add_argument(
        "--exclude",
        type=parse_interval,
        action="append",
        default=[],
        metavar="START_US:END_US",
        help="an outage that the history does not list; waits that overlap it have no deadline",
    )
    parser.add_argument(
        "--process-count",
        type=parse_positive_integer,
        default=os.cpu_count() or 1,
        help="processes that parse and verify signatures (default: one per core)",
    )
    parser.add_argument(
        "--unregistered-trains",
        action="store_true",
        help="accept unrecorded trains, and assume that they never register, as faulty_devices do",
    )
    parser.add_argument(
        "--operators",
        action="store_true",
        help="accept unrecorded dispatchers, and assume that they only make changes and closures, "
        "as those of change_layout, replace_replica_key and upgrade do",
    )
    arguments = parser.parse_args()
    try:
        report = check_history(
            arguments.history,
            deadline_us=arguments.deadline_ms and arguments.deadline_ms * 1000,
            excluded_intervals=arguments.exclude,
            process_count=arguments.process_count,
            has_unregistered_trains=arguments.unregistered_trains,
            has_operators=arguments.operators,
        )
    except (HistoryError, OSError) as error:
        # The message can quote the file.
        message = f"error: {arguments.history}: {error}"
        print(
            "".join(it if it.isprintable() else ascii(it)[1:-1] for it in message), file=sys.stderr
        )
        return 2
    print(json.dumps(vars(report), indent=2))
    return 1 if report.violation_counts else 0


if __name__ == "__main__":
    sys.exit(main())
