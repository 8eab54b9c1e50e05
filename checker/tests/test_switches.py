"""Rules 31 to 34. Block 1 has two switches, and its segments need position 0 of the first."""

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
    TRAIN_COUNT,
    UNKNOWN,
    HistoryBuilder,
    Line,
    build_railway,
    encode_held_block,
    encode_obstruction,
    encode_reply,
    encode_u32,
)
from .test_changes import FIRST_ADDED_DEVICE, apply_change
from .test_dispatching import HELD_BY_SECOND_TRAIN, queue_second_train
from .test_epochs import recover
from .test_violations import CLOSURE

CONTROLLER = FIRST_DISPATCHER + 2
ADDED_CONTROLLER = FIRST_ADDED_DEVICE + 2
RIGHT, WRONG, UNDETECTED, TRAILED = b"\x00\x00\x00", b"\x00\x01\x00", b"\x01", b"\x02"
IDLE, DEFERRED, MISMATCH = b"\x00", b"\x02", b"\x03"
FIRST = encode_held_block(0, OCCUPIED)
CLAMP_OBSTRUCTION = encode_obstruction(1, b"\x00" + encode_u32(2**32 - 2))
Script = Callable[[HistoryBuilder], object]


def encode_command(number: int, position: int | None = 0, epoch: int = 0) -> bytes:
    positions = encode_u32(0) if position is None else struct.pack("<IHH", 1, 0, position)
    return struct.pack("<IQ", epoch, number) + positions


def encode_execute(number: int, position: int | None = 0, epoch: int = 0) -> bytes:
    return b"\x01" + encode_command(number, position, epoch)


def encode_move(position: int = 0, block: int = 1, switch: int = 0) -> bytes:
    return struct.pack("<BIHH", 24, block, switch, position)


def encode_clamp(position: int | None, switch: int = 0) -> bytes:
    option = b"\x00" if position is None else struct.pack("<BH", 1, position)
    return struct.pack("<BIH", 25, 1, switch) + option


def report_switches(
    history: HistoryBuilder,
    detection: bytes,
    reply: bytes | None,
    executed_number: int | None = None,
    reference_height: int = 1,
    observation_height: int | None = None,
    device: int = CONTROLLER,
) -> None:
    serial = b"\x00" if executed_number is None else struct.pack("<BIQ", 1, 0, executed_number)
    height = history.height if observation_height is None else observation_height
    payload = struct.pack("<QI", height, 2) + detection + RIGHT + serial
    sent = history.send_input(device, "request", payload=payload)
    sent["reference_height"] = reference_height
    if reply is not None:
        history.answer_input(sent, reply)


def request_switch_block(
    history: HistoryBuilder, is_stopped: bool, speed_limit_kmh: int | None = None
) -> Line:
    held = encode_held_block(1, CLEAR, speed_limit_kmh, is_stopped)
    return history.request_move(0, [0, 1], encode_reply(PATH_END, FIRST, held))


def request_late(
    history: HistoryBuilder, held: bytes, mask: int = 0, value: int = 1, state: int = CLEAR
) -> None:
    """Sends a request for which the sensors' reports are fresh, and the controller's is not."""
    height = history.height
    history.report_state(1, state)
    sent = history.send_move(0, [0, 1])
    sent |= {"reference_height": height, "value": value}
    trailer = struct.pack("<Q", mask) if mask else b""
    history.answer_input(sent, encode_reply(PATH_END, FIRST, held) + trailer)


def release_switch_block(history: HistoryBuilder) -> None:
    history.request_move(0, [0], encode_reply(PATH_END, FIRST))


def show_switches(history: HistoryBuilder, detection: bytes, command: bytes | None) -> None:
    observation = struct.pack("<BQI", 1, 0, 2) + detection + RIGHT
    option = b"\x00" if command is None else b"\x01" + command
    record = encode_u32(1) + observation + option + encode_u32(0)
    history.send_command(b"\x1a" + encode_u32(1), b"\x10" + record + b"\x01")


def add_switches(history: HistoryBuilder) -> None:
    history.blocks[1]["switch_position_counts"] = [2, 2]
    for segment in history.blocks[1]["segments"]:
        segment["switch_positions"] = [[0, 0]]


def build_started() -> HistoryBuilder:
    """A change starts the control while the train is permitted over the switch."""
    history = build_railway()
    add_switches(history)
    request_switch_block(history, is_stopped=False)
    apply_change(history, device_counts=[BLOCK_COUNT, TRAIN_COUNT, 3])
    controller = [2, 1]
    history.header_overrides["changes"][0] |= {
        "controls_switches": True,
        "controllers": [controller],
    }
    history.open_session(ADDED_CONTROLLER, encode_u32(1))
    return history


def build_idle() -> HistoryBuilder:
    """The switch lies in the wrong position."""
    history = build_railway()
    counts = {"sensor_count": BLOCK_COUNT, "train_count": TRAIN_COUNT, "dispatcher_count": 3}
    history.header_overrides |= {
        "roster": counts,
        "controls_switches": True,
        "controllers": [[2, 1]],
    }
    add_switches(history)
    history.open_session(CONTROLLER, encode_u32(1))
    report_switches(history, WRONG, IDLE)
    return history


def build_granted() -> HistoryBuilder:
    history = build_idle()
    request_switch_block(history, is_stopped=True)
    return history


def build_moving() -> HistoryBuilder:
    history = build_granted()
    report_switches(history, WRONG, encode_execute(5))
    return history


def build_proven() -> HistoryBuilder:
    history = build_moving()
    report_switches(history, RIGHT, IDLE, executed_number=5)
    return history


def build_clamped() -> HistoryBuilder:
    """The switch is clamped in the wrong position."""
    history = build_idle()
    history.confirm_command(encode_clamp(1))
    return history


def build_recovered() -> HistoryBuilder:
    history = build_moving()
    recover(history, history.height, False)
    history.open_session(CONTROLLER, encode_u32(1))
    return history


def do_nothing(_: HistoryBuilder) -> None:
    pass


def answer_move(is_stopped: bool, speed_limit_kmh: int | None = None) -> Script:
    return lambda it: request_switch_block(it, is_stopped, speed_limit_kmh)


def answer_report(detection: bytes, reply: bytes | None, **fields: int) -> Script:
    return lambda it: report_switches(it, detection, reply, **fields)


def refuse_command(command: bytes, refusal: bytes) -> Script:
    return lambda it: it.send_command(command, b"\x00" + refusal)


def propose_command(command: bytes) -> Script:
    return lambda it: it.send_command(command, AWAITING_CONFIRMATION)


def confirm_command(command: bytes) -> Script:
    return lambda it: it.confirm_command(command)


def join_scripts(*scripts: Script) -> Script:
    return lambda it: [script(it) for script in scripts]


def open_train(it: HistoryBuilder, is_stopped: bool = True) -> None:
    held = encode_held_block(1, UNKNOWN, is_stopped=is_stopped)
    it.open_session(BLOCK_COUNT, encode_reply(DESCRIBED, FIRST, held))


def report_clear(it: HistoryBuilder) -> None:
    it.report_state(1, CLEAR)


def close_switch_block(it: HistoryBuilder) -> None:
    it.impose_restriction(7, b"\x00" + encode_u32(1) + encode_u32(1))


def request_inside(it: HistoryBuilder) -> None:
    request_late(it, encode_held_block(1, OCCUPIED, is_stopped=True), mask=2, state=OCCUPIED)


def lose_grant(it: HistoryBuilder) -> None:
    it.send_move(0, [0, 1])
    report_clear(it)


def impose_two_closures(it: HistoryBuilder) -> None:
    for identifier in (7, 8):
        it.impose_restriction(identifier, CLOSURE)


def show_serials(*numbers: int) -> Script:
    """Lists the restrictions 7 and 8 with these serial numbers."""
    entries = (struct.pack("<I8xIQI", 7 + index, 0, it, 0) for index, it in enumerate(numbers))
    reply = struct.pack("<BI", 14, len(numbers)) + b"".join(entries) + b"\x00"
    return lambda it: it.send_command(b"\x14" + encode_u32(0), reply)


def meet_clamp(it: HistoryBuilder) -> None:
    it.request_move(0, [0, 1], encode_reply(CLAMP_OBSTRUCTION, FIRST))


def meet_recall(it: HistoryBuilder) -> None:
    outcome = encode_obstruction(1, b"\x00" + encode_u32(2**32 - 1))
    held = encode_held_block(1, CLEAR, is_stopped=True)
    it.request_move(0, [0, 1], encode_reply(outcome, FIRST, held))


# The state, further steps, a correct last step, a defective one, and the promises that it breaks.
CASES: dict[str, tuple[Callable[[], HistoryBuilder], Script, Script, Script, str]] = {
    "wrong position": (build_idle, do_nothing, answer_move(True), answer_move(False), "rules"),
    "proven": (build_proven, do_nothing, answer_move(False), answer_move(True), "justification"),
    "recall of a jammed switch": (
        build_moving, answer_report(UNDETECTED, IDLE, executed_number=5),
        join_scripts(answer_report(WRONG, IDLE), meet_recall), meet_recall, "justification",
    ),
    "recall during a command": (
        build_moving, do_nothing, answer_move(True), meet_recall, "justification",
    ),
    "started control": (build_started, do_nothing, answer_move(True), answer_move(False), "rules"),
    "added controller": (
        build_started, answer_report(RIGHT, IDLE, device=ADDED_CONTROLLER),
        answer_move(False), answer_move(True), "justification",
    ),
    "unfinished command": (
        build_moving, answer_report(RIGHT, encode_execute(5)),
        answer_move(True), answer_move(False), "rules",
    ),
    "jam": (
        build_moving, answer_report(UNDETECTED, IDLE, executed_number=5),
        answer_move(True), answer_move(False), "rules",
    ),
    "lost detection": (
        build_proven,
        answer_report(UNDETECTED, IDLE), answer_move(True), answer_move(False), "rules",
    ),
    "lost detection at an open": (
        build_proven, answer_report(UNDETECTED, IDLE),
        open_train, lambda it: open_train(it, is_stopped=False), "rules",
    ),
    "undated observation": (
        build_proven, answer_report(RIGHT, IDLE, observation_height=2**64 - 1),
        answer_move(True), answer_move(False), "rules",
    ),
    "old observation": (
        build_proven, do_nothing,
        lambda it: request_late(it, encode_held_block(1, UNKNOWN), mask=2),
        lambda it: request_late(it, encode_held_block(1, CLEAR)), "rules",
    ),
    "old observation without a trailer": (
        build_proven, do_nothing,
        lambda it: request_late(it, encode_held_block(1, UNKNOWN), value=0),
        lambda it: request_late(it, encode_held_block(1, UNKNOWN)), "freshness rules",
    ),
    "unanswered report": (
        build_moving, do_nothing,
        join_scripts(answer_report(RIGHT, None, executed_number=5), answer_move(False)),
        join_scripts(answer_report(RIGHT, None, executed_number=4), answer_move(False)), "rules",
    ),
    "unanswered grant": (
        build_idle, do_nothing,
        join_scripts(lose_grant, answer_report(WRONG, encode_execute(5))),
        answer_report(WRONG, encode_execute(5)), "rules",
    ),
    "block of a session": (
        build_idle, do_nothing,
        lambda it: it.open_session(CONTROLLER, encode_u32(1)),
        lambda it: it.open_session(CONTROLLER, encode_u32(2)), "rules",
    ),
    "lost command": (
        build_granted, do_nothing,
        answer_report(WRONG, encode_execute(5)), answer_report(WRONG, IDLE), "rules",
    ),
    "other position": (
        build_granted, do_nothing,
        answer_report(WRONG, encode_execute(5)),
        answer_report(WRONG, encode_execute(5, 1)), "rules",
    ),
    "changed serial": (
        build_moving, do_nothing,
        answer_report(WRONG, encode_execute(5)), answer_report(WRONG, encode_execute(6)), "rules",
    ),
    "repeated command under a permitted train": (
        build_proven, answer_move(False),
        answer_report(UNDETECTED, IDLE), answer_report(UNDETECTED, encode_execute(5)), "rules",
    ),
    "reused serial": (
        build_proven,
        join_scripts(release_switch_block, report_clear, confirm_command(encode_move(1))),
        answer_report(RIGHT, encode_execute(6, 1)),
        answer_report(RIGHT, encode_execute(5, 1)), "rules",
    ),
    "occupied block": (
        build_granted, lambda it: it.report_state(1, OCCUPIED),
        answer_report(WRONG, DEFERRED), answer_report(WRONG, encode_execute(5)), "freshness",
    ),
    "occupied block with the right position": (
        build_granted, lambda it: it.report_state(1, OCCUPIED),
        answer_report(RIGHT, encode_execute(5, None)), answer_report(RIGHT, DEFERRED), "rules",
    ),
    "old clear report": (
        build_granted, do_nothing,
        answer_report(WRONG, DEFERRED, reference_height=20),
        answer_report(WRONG, encode_execute(5), reference_height=20), "freshness",
    ),
    "no report since the release": (
        build_proven, join_scripts(release_switch_block, confirm_command(encode_move(1))),
        answer_report(RIGHT, DEFERRED), answer_report(RIGHT, encode_execute(6, 1)), "freshness",
    ),
    "withheld block": (
        build_proven,
        join_scripts(
            lambda it: open_train(it, is_stopped=False), release_switch_block,
            answer_report(WRONG, IDLE), report_clear, answer_move(True),
        ),
        answer_report(WRONG, DEFERRED), answer_report(WRONG, encode_execute(6)), "exclusion",
    ),
    "open before the command": (
        build_granted, open_train,
        answer_report(WRONG, encode_execute(5)), answer_report(WRONG, IDLE), "rules",
    ),
    "move before a closure": (
        build_idle, join_scripts(confirm_command(encode_move()), close_switch_block),
        answer_report(WRONG, encode_execute(5, None)), answer_report(WRONG, encode_execute(5)),
        "rules",
    ),
    "old proof under the train": (
        build_proven, do_nothing,
        request_inside, join_scripts(answer_report(UNDETECTED, IDLE), request_inside), "rules",
    ),
    "trailed switch": (
        build_granted, do_nothing,
        answer_report(TRAILED, DEFERRED), answer_report(TRAILED, encode_execute(5)), "rules",
    ),
    "deferral without a cause": (
        build_granted, do_nothing,
        answer_report(WRONG, encode_execute(5)), answer_report(WRONG, DEFERRED), "freshness",
    ),
    "positions after a release": (
        build_granted, join_scripts(release_switch_block, report_clear),
        answer_report(WRONG, encode_execute(5, None)),
        answer_report(WRONG, encode_execute(5)), "rules",
    ),
    "unknown position": (
        build_idle, do_nothing,
        answer_report(b"\x00\x02\x00", MISMATCH), answer_report(b"\x00\x02\x00", IDLE), "rules",
    ),
    "serial of a recovered epoch": (
        build_recovered, do_nothing,
        answer_report(RIGHT, encode_execute(6, None, epoch=1)),
        answer_report(RIGHT, encode_execute(5, None)), "rules",
    ),
    "stop of a recovery": (
        build_recovered, do_nothing,
        answer_report(WRONG, DEFERRED),
        answer_report(WRONG, encode_execute(6, epoch=1)), "rules",
    ),
    "shown record": (
        build_moving, do_nothing,
        lambda it: show_switches(it, WRONG, encode_command(5)),
        lambda it: show_switches(it, WRONG, None), "durability",
    ),
    "shown observation": (
        build_proven, do_nothing,
        lambda it: show_switches(it, RIGHT, None),
        lambda it: show_switches(it, WRONG, None), "durability",
    ),
    "one dispatcher": (
        build_idle, do_nothing,
        confirm_command(encode_move()), lambda it: it.send_command(encode_move(), APPLIED), "rules",
    ),
    "move in a held block": (
        build_proven, do_nothing,
        refuse_command(encode_move(), b"\x1d" + encode_u32(0)),
        propose_command(encode_move()), "exclusion",
    ),
    "invented holder": (
        build_idle, do_nothing,
        propose_command(encode_move()),
        refuse_command(encode_move(), b"\x1d" + encode_u32(0)), "justification",
    ),
    "unknown switch": (
        build_idle, do_nothing,
        refuse_command(encode_move(switch=2), b"\x1b"),
        propose_command(encode_move(switch=2)), "rules",
    ),
    "no control": (
        build_railway, do_nothing,
        refuse_command(encode_move(), b"\x1a"), refuse_command(encode_move(), b"\x1b"), "rules",
    ),
    "denied control": (
        build_idle, do_nothing,
        propose_command(encode_move()), refuse_command(encode_move(), b"\x1a"), "justification",
    ),
    "move of a clamped switch": (
        build_clamped, do_nothing,
        refuse_command(encode_move(), b"\x1c"), propose_command(encode_move()), "rules",
    ),
    "grant against a clamp": (
        build_clamped, do_nothing, meet_clamp, answer_move(True, 20), "rules",
    ),
    "contradicted clamp": (
        build_clamped, answer_report(RIGHT, IDLE), answer_move(False), meet_clamp, "justification",
    ),
    "speed over a clamp": (
        build_idle, join_scripts(answer_report(UNDETECTED, IDLE), confirm_command(encode_clamp(0))),
        answer_move(False, 20), answer_move(False), "rules",
    ),
    "speed limit of a removed clamp": (
        build_idle,
        join_scripts(
            confirm_command(encode_clamp(1)), confirm_command(encode_clamp(None)),
            answer_report(RIGHT, IDLE),
        ),
        answer_move(False), answer_move(False, 20), "justification",
    ),
    "overtaking after a removed clamp": (
        build_clamped,
        join_scripts(
            confirm_command(encode_clamp(None)), answer_report(RIGHT, IDLE), queue_second_train,
        ),
        lambda it: it.request_move(0, [0, 1], HELD_BY_SECOND_TRAIN), answer_move(False), "rules",
    ),
    "shared serial of restrictions": (
        build_idle, impose_two_closures, show_serials(3, 5), show_serials(3, 3), "durability",
    ),
    "falling serial of restrictions": (
        build_idle, impose_two_closures, show_serials(3, 5), show_serials(5, 3), "durability",
    ),
    "delayed confirmation of a removed clamp": (
        build_clamped, confirm_command(encode_clamp(None)),
        propose_command(encode_clamp(1)),
        lambda it: it.send_command(encode_clamp(1), APPLIED), "rules",
    ),
}  # fmt: skip


@pytest.mark.parametrize("name", CASES)
def test_only_the_seeded_defect_is_a_violation(tmp_path: Path, name: str) -> None:
    build_state, prepare, correct, defective, promises = CASES[name]
    for script, expected in [(correct, []), (defective, promises.split())]:
        history = build_state()
        prepare(history)
        script(history)
        report = check_history(history.write_history(tmp_path / "history.jsonl"))
        assert sorted(report.violation_counts) == expected, report.violations
