"""Writes small signed histories on a straight line, where segment 2i runs through block i."""

import json
import struct
from collections.abc import Iterable, Sequence
from itertools import chain
from pathlib import Path
from typing import Any

from blake3 import blake3
from nacl.signing import SigningKey

BLOCK_COUNT, TRAIN_COUNT, DISPATCHER_COUNT = 8, 2, 2
FIRST_DISPATCHER = BLOCK_COUNT + TRAIN_COUNT
CLUSTER_ID = bytes([0xC1] * 16)
SIGNING_KEYS = [SigningKey(bytes([index + 1] * 32)) for index in range(7)]
KINDS = ["open", "report", "request", "command"]
OUTCOMES = ["executed", "session_opened", "session_mismatch", "keys_revoked", "layout_mismatch"]
CLEAR, OCCUPIED, UNKNOWN = range(3)
BATCH_INTERVAL_US = 10_000

PATH_END, UNMARKED, DESCRIBED = b"\x00\x00", b"\x00\x01", b"\x02"
APPLIED, AWAITING_CONFIRMATION = b"\x02", b"\x01" + bytes(8)
PARAMETERS = {
    "report_max_age_ms": 8000,
    "report_interval_ms": 2000,
    "permission_lifetime_ms": 20_000,
    "removal_wait_ms": 120_000,
}
Line = dict[str, Any]


def encode_u32(value: int) -> bytes:
    return struct.pack("<I", value)


def encode_list(values: Sequence[int]) -> bytes:
    return struct.pack(f"<I{len(values)}I", len(values), *values)


def encode_obstruction(block: int, obstacle: bytes) -> bytes:
    return b"\x00\x02" + encode_u32(block) + obstacle


def encode_held_block(
    block: int,
    detection: int,
    speed_limit_kmh: int | None = None,
    is_stopped: bool = False,
    is_on_sight: bool = False,
) -> bytes:
    limit = b"\x00" if speed_limit_kmh is None else struct.pack("<BH", 1, speed_limit_kmh)
    return struct.pack("<IB", 2 * block, detection) + limit + bytes([is_stopped, is_on_sight])


def encode_reply(
    outcome: bytes, *authority: bytes, stop_order: int | None = None, is_removed: bool = False
) -> bytes:
    stop = b"\x00" if stop_order is None else b"\x01" + encode_u32(stop_order)
    return outcome + bytes([is_removed]) + stop + encode_u32(len(authority)) + b"".join(authority)


def hash_labeled(label: str, message: bytes) -> bytes:
    return blake3(message, key=label.encode().ljust(32, b"\0")).digest()


def describe_block(block: int, first_boundary: int, second_boundary: int) -> Line:
    segments = [
        {"id": 2 * block, "entry": 2 * first_boundary, "exit": 2 * second_boundary},
        {"id": 2 * block + 1, "entry": 2 * second_boundary + 1, "exit": 2 * first_boundary + 1},
    ]
    return {"type": "block", "id": block, "segments": segments}


class HistoryBuilder:
    """Sends one input at a time. Each is answered in a batch of its own, unless it is lost."""

    def __init__(self) -> None:
        self.lines: list[Line] = []
        self.epoch = 0
        self.recoveries: list[Line] = []
        # The lines of the finished streams, each after its `stream` line.
        self.other_streams: list[list[Line]] = []
        self.height = 0
        self.now_us = 1_000_000_000
        self.generations: dict[int, int] = {}
        self.sessions: dict[int, int] = {}
        self.sequences: dict[int, int] = {}
        self.clock_uncertainty_us = 0
        self.header_overrides: Line = {}
        self.signing_keys = SIGNING_KEYS.copy()
        self.sensors = set(range(BLOCK_COUNT))
        self.blocks = [describe_block(block, block, block + 1) for block in range(BLOCK_COUNT)]

    def send_input(self, device: int, kind: str, value: int = 0, payload: bytes = b"") -> Line:
        self.sequences[device] = 0 if kind == "open" else self.sequences[device] + 1
        self.now_us += 1
        # Unless a test says otherwise, every report is fresh by its height.
        reference_height = {"open": self.now_us, "report": self.height}.get(kind, 1)
        line = {
            "type": "input", "device": device, "generation": self.generations.get(device, 0),
            "kind": kind, "value": value,
            "session": self.sessions.get(device, 0), "sequence": self.sequences[device],
            "reference_height": reference_height, "payload": payload.hex(),
            "scheduled_us": self.now_us, "sent_us": self.now_us,
        }  # fmt: skip
        self.lines.append(line)
        return line

    def answer_input(self, sent: Line, decision: bytes = b"", **overrides: Any) -> Line:
        """`overrides` replace fields of the answer before it is signed."""
        self.height += 1
        self.now_us += BATCH_INTERVAL_US
        is_open = sent["kind"] == "open"
        answer = {
            "device": sent["device"], "outcome": OUTCOMES[is_open],
            "session": sent["session"] + is_open, "height": self.height,
            "batch_time_ms": self.now_us // 1000, **overrides,
        }  # fmt: skip
        self.sessions[sent["device"]] = answer["session"]
        if sent["device"] in self.sensors:
            line = {
                "type": "acknowledgement", "generation": sent["generation"],
                "input_session": sent["session"], "sequence": sent["sequence"],
                "nonce": sent["reference_height"] * is_open, **answer,
            }  # fmt: skip
        else:
            line = self.sign_answer(sent, answer, decision)
        line["received_us"] = self.now_us
        self.lines.append(line)
        return line

    def sign_answer(self, sent: Line, answer: Line, decision: bytes) -> Line:
        header = struct.pack(
            "<IHBBIIQ", sent["device"], sent["generation"], KINDS.index(sent["kind"]),
            sent["value"], sent["session"], sent["sequence"], sent["reference_height"],
        )  # fmt: skip
        digest = hash_labeled("vumara input", header + bytes.fromhex(sent["payload"]))
        contents = struct.pack(
            "<I32sBIQQI", answer["device"], digest, OUTCOMES.index(answer["outcome"]),
            answer["session"], answer["height"], answer["batch_time_ms"], len(decision),
        )  # fmt: skip
        leaf = hash_labeled("vumara answer", contents + decision)
        proofs = []
        for replica in (0, 3, 6):
            sibling = bytes([replica * 40] * 32)
            root = hash_labeled("vumara merkle node", b"".join(sorted([leaf, sibling])))
            message = b"\x09vumara-v1\x01" + CLUSTER_ID + encode_u32(self.epoch) + root
            signature = self.signing_keys[replica].sign(message).signature.hex()
            proofs.append({"replica": replica, "signature": signature, "path": [sibling.hex()]})
        answer |= {"input_digest": digest.hex(), "decision": decision.hex()}
        return {"type": "certificate", "answer": answer, "proofs": proofs}

    def open_session(self, device: int, decision: bytes = b"", **overrides: Any) -> Line:
        return self.answer_input(self.send_input(device, "open"), decision, **overrides)

    def switch_keys(self, device: int, generation: int) -> None:
        self.generations[device], self.sessions[device] = generation, 0

    def report_for(self, duration_s: int) -> None:
        """Reports block 0 as occupied once a second."""
        for _ in range(duration_s):
            self.now_us += 1_000_000
            self.report_state(0, OCCUPIED)

    def report_state(self, block: int, state: int, **overrides: Any) -> Line:
        return self.answer_input(self.send_input(block, "report", state), **overrides)

    def send_move(self, train: int, blocks: Iterable[int], marks: int = 2**64 - 1) -> Line:
        path = encode_list([2 * block for block in blocks])
        payload = b"\x01" + path + struct.pack("<Q", marks)
        return self.send_input(BLOCK_COUNT + train, "request", payload=payload)

    def request_move(
        self, train: int, blocks: Iterable[int], reply: bytes, **overrides: Any
    ) -> Line:
        return self.answer_input(self.send_move(train, blocks), reply, **overrides)

    def request_registration(self, train: int, block: int, reply: bytes) -> None:
        payload = b"\x00" + encode_list([2 * block])
        self.answer_input(self.send_input(BLOCK_COUNT + train, "request", payload=payload), reply)

    def send_command(self, command: bytes, reply: bytes | None, dispatcher: int = 0) -> None:
        sent = self.send_input(FIRST_DISPATCHER + dispatcher, "command", payload=command)
        sent["reference_height"] = self.height
        if reply is not None:
            self.answer_input(sent, reply)

    def confirm_command(self, command: bytes) -> None:
        self.send_command(command, AWAITING_CONFIRMATION, dispatcher=1)
        self.send_command(command, APPLIED)

    def impose_restriction(self, identifier: int, restriction: bytes) -> None:
        reply = b"\x03" + encode_u32(identifier) + bytes(8)
        self.send_command(b"\x00" + encode_u32(identifier) + restriction, reply)

    def list_stream_lines(self) -> list[Line]:
        stream = {
            "type": "stream", "index": len(self.other_streams), "epoch": self.epoch,
            "clock_uncertainty_us": self.clock_uncertainty_us, "end_us": self.now_us,
        }  # fmt: skip
        return [stream, *self.lines]

    def write_history(self, path: Path) -> Path:
        header = {
            "type": "header", "version": 3, "cluster_id": CLUSTER_ID.hex(), "epoch": 0,
            "public_keys": [bytes(key.verify_key).hex() for key in SIGNING_KEYS],
            "roster": {
                "sensor_count": BLOCK_COUNT, "train_count": TRAIN_COUNT,
                "dispatcher_count": DISPATCHER_COUNT,
            },
            "parameters": PARAMETERS,
            "starts_at_genesis": True, "unrecorded_devices": [], "deadline_us": None,
            "excluded_intervals": [], "recoveries": self.recoveries,
            "stream_count": len(self.other_streams) + 1,
            **self.header_overrides,
        }  # fmt: skip
        streams = chain(*self.other_streams, self.list_stream_lines())
        lines = [header, *self.blocks, *streams, {"type": "end"}]
        path.write_text("".join(json.dumps(line) + "\n" for line in lines))
        return path


def build_railway() -> HistoryBuilder:
    """Train 0 stands on block 0, and train 1 on block 2. All other blocks are clear."""
    history = HistoryBuilder()
    for block in range(BLOCK_COUNT):
        history.open_session(block)
        history.report_state(block, OCCUPIED if block in (0, 2) else CLEAR)
    for dispatcher in range(DISPATCHER_COUNT):
        history.open_session(FIRST_DISPATCHER + dispatcher)
    for train in range(TRAIN_COUNT):
        history.open_session(BLOCK_COUNT + train, encode_reply(DESCRIBED))
        reply = encode_reply(PATH_END, encode_held_block(2 * train, OCCUPIED))
        history.request_registration(train, 2 * train, reply)
    return history
