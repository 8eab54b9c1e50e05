"""Parses a JSON Lines history into columns, in parallel, and verifies its certificates."""

import struct
from array import array
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

import numpy as np
import orjson

from .certificates import find_epoch, hash_answer, hash_input
from .model import (
    INFINITY,
    MAX_HEIGHT,
    Configuration,
    DeviceClass,
    Header,
    HistoryError,
    Integers,
    KeySet,
    Kind,
    Outcome,
    Parameters,
    Recovery,
    Report,
)

CHUNK_BYTE_COUNT = 32 << 20
KINDS = {kind.name.lower(): kind.value for kind in Kind}
OUTCOMES = {outcome.name.lower(): outcome.value for outcome in Outcome}
PARSE_ERRORS = (ValueError, LookupError, TypeError, OverflowError, struct.error)


class Inputs(NamedTuple):
    """One row per input. The first five columns name it."""

    device: Integers
    generation: Integers
    session: Integers
    sequence: Integers
    nonce: Integers
    kind: Integers
    value: Integers
    reference_height: Integers
    scheduled_us: Integers
    sent_us: Integers
    # An index into History.payloads, or -1 for a sensor.
    payload_index: Integers
    stream: Integers


class Answers(NamedTuple):
    """One row per acknowledgement or valid certificate. The first five columns name its input."""

    device: Integers
    generation: Integers
    input_session: Integers
    sequence: Integers
    nonce: Integers
    outcome: Integers
    session: Integers
    height: Integers
    batch_time_ms: Integers
    received_us: Integers
    # An index into History.decisions, or -1 for a sensor.
    decision_index: Integers
    stream: Integers


@dataclass
class History:
    header: Header
    inputs: Inputs
    answers: Answers
    payloads: list[bytes]
    decisions: list[bytes]
    # By stream.
    clock_uncertainty_us: Integers
    end_us: Integers
    stream_epochs: Integers


@dataclass
class Chunk:
    """Consecutive lines. Indexes count from the chunk's start; stream 0 began before it."""

    inputs: "array[int]" = field(default_factory=lambda: array("Q"))
    answers: "array[int]" = field(default_factory=lambda: array("Q"))
    payloads: list[bytes] = field(default_factory=list)
    payload_digests: list[bytes] = field(default_factory=list)
    decisions: list[bytes] = field(default_factory=list)
    decision_digests: list[bytes] = field(default_factory=list)
    decision_epochs: list[int] = field(default_factory=list)
    streams: list[tuple[int, int, int]] = field(default_factory=list)
    defects: list[str] = field(default_factory=list)
    has_end: bool = False

    def add_input(self, header: Header, line: dict[str, Any]) -> None:
        device, generation, kind = line["device"], line["generation"], KINDS[line["kind"]]
        value, session, sequence = line["value"], line["session"], line["sequence"]
        reference_height = line["reference_height"]
        payload_number = 0
        if not header.is_sensor(device):
            payload = bytes.fromhex(line["payload"])
            fields = (device, generation, kind, value, session, sequence, reference_height)
            self.payloads.append(payload)
            self.payload_digests.append(hash_input(fields, payload))
            payload_number = len(self.payloads)
        nonce = 0 if kind else reference_height
        self.inputs.extend((
            device, generation, session, sequence, nonce, kind, value,
            min(reference_height, INFINITY), line["scheduled_us"], line["sent_us"], payload_number,
            len(self.streams),
        ))  # fmt: skip

    def add_acknowledgement(self, header: Header, line: dict[str, Any]) -> None:
        if not header.is_sensor(line["device"]):
            self.defects.append(f"device={line['device']} is no sensor, so it needs signatures")
            return
        self.answers.extend((
            line["device"], line["generation"], line["input_session"], line["sequence"],
            line["nonce"], OUTCOMES[line["outcome"]], line["session"], line["height"],
            line["batch_time_ms"], line["received_us"], 0, len(self.streams),
        ))  # fmt: skip

    def add_certificate(self, header: Header, line: dict[str, Any]) -> None:
        answer = line["answer"]
        device, digest = answer["device"], bytes.fromhex(answer["input_digest"])
        outcome, session, height = OUTCOMES[answer["outcome"]], answer["session"], answer["height"]
        time_ms, decision = answer["batch_time_ms"], bytes.fromhex(answer["decision"])
        leaf = hash_answer((device, digest, outcome, session, height, time_ms), decision)
        result = find_epoch(header, leaf, line["proofs"])
        if isinstance(result, str):
            self.defects.append(f"device={device} height={height}: {result}")
            return
        self.decision_epochs.append(result)
        self.decisions.append(decision)
        self.decision_digests.append(digest)
        # `name_certified_inputs` replaces the zeros.
        self.answers.extend((
            device, 0, 0, 0, 0, outcome, session, height, time_ms, line["received_us"],
            len(self.decisions), len(self.streams),
        ))  # fmt: skip


def read_parameters(fields: dict[str, int]) -> Parameters:
    return Parameters(*(int(fields[name]) for name in Parameters._fields))


def read_track_fields(
    fields: dict[str, Any],
) -> tuple[frozenset[int], dict[int, int], bool, dict[int, int]]:
    """Returns the last fields of a `Configuration`, from the header or a change."""
    return (
        frozenset(fields.get("entering_segments", ())),
        dict(fields.get("line_speeds", ())),
        fields.get("controls_switches", False),
        dict(fields.get("controllers", ())),
    )


def read_configurations(line: dict[str, Any]) -> list[Configuration]:
    changes = line.get("changes", [])
    roster = line["initial_roster" if changes else "roster"]
    counts = [roster[f"{each.name.lower()}_count"] for each in DeviceClass]
    parameters = read_parameters(line["parameters"])
    configurations = [
        Configuration(0, line["epoch"], counts, parameters, [], *read_track_fields(line))
    ]
    for change in changes:
        amendment, epoch = change["amendment"], max(change["epoch"], line["epoch"])
        counts, parameters = amendment["device_counts"], read_parameters(amendment["parameters"])
        pairs = [(each["retired_blocks"], each["added_blocks"]) for each in change["replacements"]]
        configurations.append(
            Configuration(
                change["height"], epoch, counts, parameters, pairs, *read_track_fields(change)
            )
        )
    return configurations


def read_key_sets(line: dict[str, Any]) -> Iterator[KeySet]:
    for start in [line, *line["recoveries"]]:
        epoch, keys = start["epoch"], [bytes.fromhex(key) for key in start["public_keys"]]
        prefix = b"\x09vumara-v1\x01" + bytes.fromhex(line["cluster_id"]) + struct.pack("<I", epoch)
        yield KeySet(epoch, prefix, keys)
        for change in line.get("changes", []):
            replica = change["amendment"]["replica"]
            if replica and replica["public_key"] and max(change["epoch"], line["epoch"]) == epoch:
                keys = keys.copy()
                keys[replica["index"]] = bytes.fromhex(replica["public_key"])
                yield KeySet(epoch, prefix, keys)


def read_header(file: BinaryIO, has_unregistered_trains: bool, has_operators: bool) -> Header:
    """Reads the `header` and `block` lines, and leaves `file` at the first other line."""
    line = orjson.loads(file.readline())
    configurations = read_configurations(line)
    sensor_count, train_count, dispatcher_count = configurations[0].device_counts
    first_dispatcher = sensor_count + train_count
    for is_admitted, start, end in [
        (has_unregistered_trains, sensor_count, first_dispatcher),
        (has_operators, first_dispatcher, first_dispatcher + dispatcher_count),
    ]:
        line["unrecorded_devices"] = [
            each
            for each in line["unrecorded_devices"]
            if not is_admitted or each["start"] < start or each["end"] > end
        ]
    for name, supported_value in [
        ("type", "header"),
        ("version", 3),
        ("starts_at_genesis", True),
        ("unrecorded_devices", []),
    ]:
        if line[name] != supported_value:
            raise HistoryError(
                f"{name}={line[name]!r} is unsupported: expected {supported_value!r}"
            )
    header = Header(
        key_sets=list(read_key_sets(line)),
        recoveries=[
            Recovery(*map(each.__getitem__, Recovery._fields)) for each in line["recoveries"]
        ],
        configurations=configurations,
        has_operators=has_operators,
        deadline_us=line["deadline_us"],
        excluded_intervals=[(each["start"], each["end"]) for each in line["excluded_intervals"]],
        stream_count=line["stream_count"],
        guests=frozenset(line.get("guest_dispatchers", ())),
    )
    for _ in range(header.final_counts[DeviceClass.SENSOR]):
        block = orjson.loads(file.readline())
        if "retired_height" in block:
            header.retired_heights[block["id"]] = block["retired_height"]
        if counts := block.get("switch_position_counts"):
            header.position_counts[block["id"]] = tuple(counts)
        for segment in block["segments"]:
            if pairs := segment.get("switch_positions"):
                header.switch_positions[segment["id"]] = tuple(sorted(map(tuple, pairs)))
            header.segment_blocks[segment["id"]] = block["id"]
            header.segment_boundaries[segment["id"]] = (segment["entry"], segment["exit"])
    return header


def split_lines(file: BinaryIO, size: int) -> Iterator[tuple[int, int]]:
    """Yields byte ranges of whole lines, from the current offset to `size`."""
    start = file.tell()
    while start < size:
        file.seek(start + CHUNK_BYTE_COUNT)
        file.readline()
        end = min(file.tell(), size)
        yield start, end
        start = end


def parse_chunk(path: Path, header: Header, byte_range: tuple[int, int]) -> Chunk:
    chunk = Chunk()
    start, end = byte_range
    with path.open("rb") as file:
        file.seek(start)
        lines = file.read(end - start).splitlines()
    for text in lines:
        try:
            line = orjson.loads(text)
            match line["type"]:
                case "input":
                    chunk.add_input(header, line)
                case "acknowledgement":
                    chunk.add_acknowledgement(header, line)
                case "certificate":
                    chunk.add_certificate(header, line)
                case "stream":
                    chunk.streams.append(
                        (line["clock_uncertainty_us"], line["end_us"], line["epoch"])
                    )
                case "end":
                    chunk.has_end = True
                case unknown:
                    raise ValueError(f"type={unknown!r} is unknown")
        except PARSE_ERRORS as error:
            raise HistoryError(f"the line {text[:200]!r} is malformed: {error!r}") from None
    return chunk


def convert_rows(rows: "array[int]", byte_string_count: int, stream_count: int) -> Integers:
    """Returns columns whose last two are rebased from a chunk's numbers to the file's indexes."""
    columns = np.frombuffer(rows, np.int64).reshape(-1, len(Inputs._fields)).T.copy()
    columns[-2] = np.where(columns[-2] > 0, columns[-2] + byte_string_count, 0) - 1
    columns[-1] += stream_count - 1
    return columns


def name_certified_inputs(whole: Chunk, inputs: Inputs, answers: Answers) -> None:
    """Copies the name of each certificate's input. An unknown digest leaves sequence=-1."""
    payload_rows = np.flatnonzero(inputs.payload_index >= 0).tolist()
    rows_by_digest = dict(zip(whole.payload_digests, payload_rows, strict=True))
    rows = np.array([rows_by_digest.get(each, -1) for each in whole.decision_digests], np.int64)
    certificates = np.flatnonzero(answers.decision_index >= 0)
    for answer_column, input_column in zip(answers[1:5], inputs[1:5], strict=True):
        answer_column[certificates] = input_column[rows]
    is_unknown = (rows < 0) | (answers.device[certificates] != inputs.device[rows])
    answers.sequence[certificates[is_unknown]] = -1


def read_history(
    path: Path,
    process_count: int,
    has_unregistered_trains: bool,
    has_operators: bool,
    report: Report,
) -> History:
    with path.open("rb") as file:
        try:
            header = read_header(file, has_unregistered_trains, has_operators)
        except PARSE_ERRORS as error:
            raise HistoryError(f"the header or a block is malformed: {error!r}") from None
        byte_ranges = list(split_lines(file, path.stat().st_size))
    whole = Chunk()
    input_columns, answer_columns = [], []
    small_header = replace(header, segment_blocks={}, segment_boundaries={}, switch_positions={})
    with ProcessPoolExecutor(min(process_count, len(byte_ranges) or 1)) as executor:
        for chunk in executor.map(partial(parse_chunk, path, small_header), byte_ranges):
            stream_count = len(whole.streams)
            input_columns.append(convert_rows(chunk.inputs, len(whole.payloads), stream_count))
            answer_columns.append(convert_rows(chunk.answers, len(whole.decisions), stream_count))
            whole.payloads += chunk.payloads
            whole.payload_digests += chunk.payload_digests
            whole.decisions += chunk.decisions
            whole.decision_digests += chunk.decision_digests
            whole.decision_epochs += chunk.decision_epochs
            whole.streams += chunk.streams
            whole.has_end = chunk.has_end
            for defect in chunk.defects:
                report.add_violation("certificate", defect)
    if not whole.has_end or len(whole.streams) != header.stream_count:
        raise HistoryError(
            f"it is truncated: has_end={whole.has_end}, and {len(whole.streams)} streams "
            f"of stream_count={header.stream_count}"
        )
    inputs = Inputs(*np.concatenate(input_columns, axis=1))
    input_columns.clear()
    answers = Answers(*np.concatenate(answer_columns, axis=1))
    if len(inputs.device) == 0:
        raise HistoryError("it has no input")
    last_device = max(
        header.get_device(each, header.final_counts[each] - 1) for each in DeviceClass
    )
    for name, column, limit in [
        ("height", answers.height, MAX_HEIGHT),
        ("batch_time_ms", answers.batch_time_ms, INFINITY),
        ("device", inputs.device, last_device + 1),
    ]:
        if (largest := int(column.view(np.uint64).max(initial=0))) >= limit:
            raise HistoryError(f"{name}={largest} must be below {limit}")
    for device in np.unique(inputs.device[inputs.device >= header.initial_device_count]).tolist():
        device_class, index = header.classify_device(device)
        if index >= header.final_counts[device_class]:
            raise HistoryError(f"no change adds device={device}")
    name_certified_inputs(whole, inputs, answers)
    uncertainty_us, end_us, epochs = np.array(whole.streams, np.int64).T
    if unknown_epochs := set(epochs.tolist()) - {each.epoch for each in header.key_sets}:
        raise HistoryError(f"no recovery begins epoch={min(unknown_epochs)} of a stream")
    rows = np.flatnonzero(answers.decision_index >= 0)
    report.add_violations(
        "certificate",
        rows[epochs[answers.stream[rows]] != whole.decision_epochs],
        lambda row: (
            f"device={answers.device[row]} height={answers.height[row]}: "
            "it is signed for another epoch than that of its stream"
        ),
    )
    return History(
        header, inputs, answers, whole.payloads, whole.decisions, uncertainty_us, end_us, epochs
    )
