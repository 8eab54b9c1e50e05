"""A replica signs no conflicting statements across restarts, also with an old disk.

docs/guarantees.md counts such a disk as one of the 2 faults, so this shows a documented limit.
Trigger: replica 6 is paused and its data directory is copied. Replicas 0 to 3 crash, replicas 4 and
5 are paused, and replica 6 runs on and votes. Then it restarts from the copy, with replicas 0 to 3.
Expected: its two logs hold no yes and no vote for one owner in one ballot, in any of 12 attempts.
`--control` restarts replica 6 from its current data directory. Reads format version 4 of the log.
"""

import io
import shutil
import signal
import struct
import time
from pathlib import Path

from core_support import FIRST_TICK, describe_replicas, get_data_directory, wait_until_ready
from support import Cluster, require, run_case

SECTOR_BYTES, PAYLOAD_BYTES = 512, 488
STATEMENTS_TAG, ECHO_TAG, VOTES_TAG = 6, 0, 2
SET_ENTRY_TAG = 1


def decompress_write(payload: bytes) -> bytes:
    """Return the records of a write, which may be one LZ4 block."""
    if payload[:1] != b"\x02":
        return payload
    (length,) = struct.unpack_from("<I", payload, 1)
    block, output = io.BytesIO(payload[5 : 5 + length]), bytearray()

    def read_length(nibble: int) -> int:
        total, is_continued = nibble, nibble == 15
        while is_continued:
            (byte,) = block.read(1)
            total, is_continued = total + byte, byte == 255
        return total

    while token := block.read(1):
        output += block.read(read_length(token[0] >> 4))
        if distance := int.from_bytes(block.read(2), "little"):
            for _ in range(4 + read_length(token[0] & 15)):
                output.append(output[-distance])
    return bytes(output)


def iter_writes(data_directory: Path):
    """Yield the payload of each write that lies within one segment."""
    for path in data_directory.glob("log-*-*"):
        segment, payload, expected_index = path.read_bytes(), b"", 0
        for offset in range(0, len(segment), SECTOR_BYTES):
            index, sector_count = struct.unpack_from("<II", segment, offset + PAYLOAD_BYTES)
            if index == 0:
                payload, expected_index = b"", 0
            if index == expected_index:
                payload, expected_index = (
                    payload + segment[offset : offset + PAYLOAD_BYTES],
                    index + 1,
                )
                if expected_index == sector_count:
                    yield decompress_write(payload)


def read_votes(data_directory: Path, signer: int) -> set[tuple[int, int, int, bool]]:
    """Return `(tick, ballot, owner, is_yes)` of each logged vote of `signer`."""
    votes = set()
    for payload in iter_writes(data_directory):
        while payload[:1] == b"\x01":
            (length,) = struct.unpack_from("<Q", payload, 9)
            record, payload = payload[17 : 17 + length], payload[17 + length :]
            if record[:1] != bytes([STATEMENTS_TAG]) or len(record) != length:
                continue
            offset = 5
            while offset < length:
                tick, statement_signer, tag = struct.unpack_from("<QBB", record, offset)
                offset += 10
                if tag == ECHO_TAG:
                    for _ in range(7):
                        offset += 1 + 32 * (record[offset] == SET_ENTRY_TAG)
                elif tag == VOTES_TAG:
                    ballot, yes, no = record[offset : offset + 3]
                    offset += 3
                    if statement_signer == signer:
                        owners = (owner for owner in range(7) if (yes | no) >> owner & 1)
                        votes.update(
                            (tick, ballot, owner, bool(yes >> owner & 1)) for owner in owners
                        )
                offset += 64
    return votes


def check_votes_do_not_conflict(arguments):
    has_read_votes = False
    for attempt in range(12):
        with Cluster(arguments) as cluster:
            cluster.start_replicas()
            assert wait_until_ready(cluster), describe_replicas(cluster)
            time.sleep(1)
            data_directory = get_data_directory(cluster, 6)
            copy_directory = data_directory.with_name("copy")
            cluster.signal_replica(6, signal.SIGSTOP)
            time.sleep(0.02)
            for index in range(6):
                cluster.signal_replica(index, signal.SIGKILL if index < 4 else signal.SIGSTOP)
            shutil.copytree(data_directory, copy_directory)
            cluster.signal_replica(6, signal.SIGCONT)
            time.sleep(0.3)
            for index in (0, 1, 2, 3, 6):
                cluster.kill_replica(index)
            first_votes = read_votes(data_directory, 6)
            has_read_votes |= bool(first_votes)
            if not arguments.control:
                shutil.rmtree(data_directory)
                copy_directory.rename(data_directory)
            for index in (0, 1, 2, 3, 6):
                cluster.start_replica(index)
            wait_until_ready(cluster, (0, 1, 2, 3, 6), timeout_s=4)
            cluster.kill_replica(6)
            conflicts = [
                f"tick=FIRST_TICK+{tick - FIRST_TICK} ballot={ballot} owner={owner}"
                for tick, ballot, owner, is_yes in sorted(read_votes(data_directory, 6))
                if (tick, ballot, owner, not is_yes) in first_votes
            ]
            require(
                not conflicts,
                f"attempt={attempt}: replica 6 voted both yes and no in {conflicts[:4]}",
            )
    assert has_read_votes, "no attempt found votes of replica 6 in its log"


run_case(check_votes_do_not_conflict)
