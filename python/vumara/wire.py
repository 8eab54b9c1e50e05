"""Frames, inputs, acknowledgements and signed answers, as in docs/protocol.md."""

import hmac
import struct
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property

from .config import Cluster
from .crypto import compute_hash, compute_mac, verify_signature
from .errors import EncodingError

PROTOCOL_VERSION = 2
LAYOUT_TAG_SIZE = 8
MAX_MERKLE_PATH_LENGTH = 32
MAX_LINK_SIZE = 4_096
CHANGED_FLAG = 4
HELLO = struct.Struct("<H16sIB8s")
INPUT_HEADER = struct.Struct("<IHBBIIQ")
ACKNOWLEDGEMENT = struct.Struct("<IIBIQQ")
ANSWER_HEADER = struct.Struct("<I32sBIQQI")
PROOF_HEADER = struct.Struct("<B64sI")
NONCE = struct.Struct("<IH?8s")
SEAL = struct.Struct("<8sI16s")
NOTIFICATION_HEADER = struct.Struct("<QB")
OCCUPATION_HEADER = struct.Struct("<Q")
OCCUPATION = struct.Struct("<II")
RECEIPT_REQUEST = struct.Struct("<q")
RECEIPT = struct.Struct("<qHB")
MAX_NOTIFIED_DEVICE_COUNT = 1_024
SUBSCRIBES_TO_NOTIFICATIONS = 1
SUBSCRIBES_TO_OCCUPATIONS = 4
SUBSCRIBES_TO_HISTORY = 8


class FrameType(IntEnum):
    """The byte after the length of a frame."""

    HELLO = 1
    INPUT = 2
    ACKNOWLEDGEMENT = 3
    ANSWER = 4
    PING = 5
    PONG = 6
    NONCE = 11
    SEAL = 12
    KEY_PROOF = 13
    KEY_REQUEST = 14
    KEY_RESPONSE = 15
    SUBSCRIBE = 16
    NOTIFICATION = 17
    RECEIPT_REQUEST = 18
    RECEIPT = 19
    OCCUPATION = 21
    HISTORY = 22
    CERTIFICATE = 23
    LINK_REQUEST = 32
    LINK = 33
    RECOVERY_REQUEST = 34
    RECOVERY_PART = 35


class InputKind(IntEnum):
    """The `kind` field of an input."""

    OPEN = 0
    REPORT = 1
    REQUEST = 2
    COMMAND = 3


class SessionOutcome(IntEnum):
    """The `outcome` field of an answer."""

    EXECUTED = 0
    SESSION_OPENED = 1
    SESSION_MISMATCH = 2
    KEYS_REVOKED = 3
    LAYOUT_MISMATCH = 4


def encode_frame(frame_type: FrameType, body: bytes = b"") -> bytes:
    """Prefix `body` with its length and type."""
    return struct.pack("<HB", len(body) + 1, frame_type) + body


SUBSCRIBE_FRAME = encode_frame(
    FrameType.SUBSCRIBE,
    bytes([SUBSCRIBES_TO_NOTIFICATIONS | SUBSCRIBES_TO_OCCUPATIONS | SUBSCRIBES_TO_HISTORY]),
)


def pop_frame(buffer: bytearray) -> tuple[int, bytes] | None:
    """Remove the first frame from `buffer`, if it is complete, and return its type and body."""
    end = 2 + int.from_bytes(buffer[:2], "little")
    if len(buffer) < end:
        return None
    if end == 2:
        raise EncodingError("frame length=0 must be at least 1")
    frame = buffer[2], bytes(buffer[3:end])
    del buffer[:end]
    return frame


def find_later_epoch(cluster: Cluster, body: bytes) -> int | None:
    """Return the epoch in a Hello of any replica of `cluster`, if the client could adopt it."""
    if len(body) != HELLO.size or cluster.recovery_keys is None:
        return None
    version, cluster_id, epoch, _, _ = HELLO.unpack(body)
    is_own = (version, cluster_id) == (PROTOCOL_VERSION, cluster.cluster_id)
    return int(epoch) if is_own and epoch > cluster.epoch else None


def find_sender(cluster: Cluster, body: bytes) -> int | None:
    """Return the replica that a Hello names, if all its other fields fit `cluster`."""
    if len(body) != HELLO.size:
        return None
    version, cluster_id, epoch, sender, _ = HELLO.unpack(body)
    is_member = (version, cluster_id, epoch) == (
        PROTOCOL_VERSION,
        cluster.cluster_id,
        cluster.epoch,
    )
    return int(sender) if is_member else None


def parse_hello(cluster: Cluster, replica: int, body: bytes) -> bytes:
    """Check the Hello of `replica` against `cluster`, and return its challenge."""
    if len(body) != HELLO.size:
        raise EncodingError(f"Hello has {len(body)} bytes, expected {HELLO.size}")
    version, cluster_id, epoch, sender, challenge = HELLO.unpack(body)
    for name, actual, expected in (
        ("version", version, PROTOCOL_VERSION),
        ("cluster_id", cluster_id.hex(), cluster.cluster_id.hex()),
        ("epoch", epoch, cluster.epoch),
        ("replica", sender, replica),
    ):
        if actual != expected:
            raise EncodingError(f"Hello has {name}={actual}, expected {expected}")
    return bytes(challenge)


@dataclass(frozen=True)
class Input:
    """What a device sends to all replicas. In an open, `reference_height` is the nonce."""

    device: int
    generation: int
    kind: InputKind
    value: int
    session: int
    sequence: int
    reference_height: int
    payload: bytes = b""

    @property
    def is_unchanged(self) -> bool:
        """Whether it is a report without priority, which an overloaded cluster may drop."""
        return self.kind is InputKind.REPORT and not self.value & CHANGED_FLAG

    @cached_property
    def header(self) -> bytes:
        """The encoding of every field except `payload`."""
        return INPUT_HEADER.pack(
            self.device,
            self.generation,
            self.kind,
            self.value,
            self.session,
            self.sequence,
            self.reference_height,
        )

    @cached_property
    def digest(self) -> bytes:
        """The hash by which a signed answer names this input."""
        return compute_hash(b"vumara input", self.header + self.payload)

    def encode_frame(self, key: bytes, challenge: bytes) -> bytes:
        """Return the frame for the connection with `challenge`, tagged with its replica's `key`."""
        message = self.header + self.payload
        tag = compute_mac(key, bytes([FrameType.INPUT]) + challenge + message)
        return encode_frame(FrameType.INPUT, message + tag)


@dataclass(frozen=True)
class Answer:
    """The result of an input. `contents` is the encoding that replicas must agree on."""

    contents: bytes
    outcome: int
    session: int
    height: int
    batch_time_ms: int
    decision: bytes = b""


@dataclass(frozen=True)
class Proof:
    """The signature of one replica on a Merkle root, and the path from an answer to that root."""

    replica: int
    signature: bytes
    path: tuple[bytes, ...]

    def verify_contents(
        self,
        cluster: Cluster,
        contents: bytes,
        verify: Callable[[bytes, bytes, bytes], bool] = verify_signature,
    ) -> bool:
        """Return whether the replica signed an answer with `contents`."""
        if not 0 <= self.replica < len(cluster.replicas):
            return False
        node = compute_hash(b"vumara answer", contents)
        for sibling in self.path:
            node = compute_hash(b"vumara merkle node", min(node, sibling) + max(node, sibling))
        message = b"\x09vumara-v1\x01" + cluster.cluster_id + struct.pack("<I", cluster.epoch)
        public_key = cluster.replicas[self.replica].public_key
        return verify(public_key, message + node, self.signature)


def verify_acknowledgement(body: bytes, sent: Input, key: bytes, epoch: int) -> Answer | None:
    """Return the acknowledgement in `body` if its tag is valid for the input `sent`."""
    contents, tag = body[: ACKNOWLEDGEMENT.size], body[ACKNOWLEDGEMENT.size :]
    prefix = struct.pack("<BI", FrameType.ACKNOWLEDGEMENT, epoch)
    expected_tag = compute_mac(key, prefix + sent.header + contents)
    if not hmac.compare_digest(tag, expected_tag):
        return None
    return Answer(contents, *ACKNOWLEDGEMENT.unpack(contents)[2:])


def parse_notification(body: bytes) -> tuple[int, bool, tuple[int, ...]]:
    """Return the height, the urgency and the devices of a Notification frame."""
    device_count, remainder = divmod(len(body) - NOTIFICATION_HEADER.size, 4)
    if remainder or not 1 <= device_count <= MAX_NOTIFIED_DEVICE_COUNT:
        raise EncodingError(f"Notification has an invalid size of {len(body)} bytes")
    height, is_urgent = NOTIFICATION_HEADER.unpack_from(body)
    if is_urgent > 1:
        raise EncodingError(f"Notification has is_urgent={is_urgent}, expected 0 or 1")
    devices = struct.unpack_from(f"<{device_count}I", body, NOTIFICATION_HEADER.size)
    return height, bool(is_urgent), devices


def parse_occupations(body: bytes) -> tuple[int, list[tuple[int, int]]]:
    """Return the height of an Occupation frame, and its pairs of a device and a segment."""
    entry_count, remainder = divmod(len(body) - OCCUPATION_HEADER.size, OCCUPATION.size)
    if remainder or not 1 <= entry_count <= MAX_NOTIFIED_DEVICE_COUNT:
        raise EncodingError(f"Occupation has an invalid size of {len(body)} bytes")
    (height,) = OCCUPATION_HEADER.unpack_from(body)
    return height, list(OCCUPATION.iter_unpack(body[OCCUPATION_HEADER.size :]))


def parse_receipt(body: bytes) -> tuple[int, int, int]:
    """Return `timestamp`, `delay_ms` and `report_share` of a Receipt frame."""
    if len(body) != RECEIPT.size:
        raise EncodingError(f"Receipt has {len(body)} bytes, expected {RECEIPT.size}")
    timestamp, delay_ms, report_share = RECEIPT.unpack(body)
    return timestamp, delay_ms, report_share


def parse_signed_answer(body: bytes) -> tuple[bytes, Answer, Proof]:
    """Split the body of an Answer frame into its input digest, answer and unverified proof."""
    try:
        _, digest, outcome, session, height, time_ms, length = ANSWER_HEADER.unpack_from(body)
        proof_offset = ANSWER_HEADER.size + length
        replica, signature, path_length = PROOF_HEADER.unpack_from(body, proof_offset)
    except struct.error:
        raise EncodingError(f"Answer is truncated at {len(body)} bytes") from None
    siblings = body[proof_offset + PROOF_HEADER.size :]
    if path_length > MAX_MERKLE_PATH_LENGTH or len(siblings) != 32 * path_length:
        raise EncodingError(f"Answer has path_length={path_length} and {len(siblings)} path bytes")
    contents = body[:proof_offset]
    answer = Answer(contents, outcome, session, height, time_ms, contents[ANSWER_HEADER.size :])
    path = tuple(siblings[offset : offset + 32] for offset in range(0, len(siblings), 32))
    return digest, answer, Proof(replica, signature, path)
