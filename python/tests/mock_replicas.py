"""Replicas that sign whatever a test asks for."""

import struct
from dataclasses import dataclass

from nacl.signing import SigningKey

from vumara import Cluster, DeviceKeys
from vumara.config import Replica
from vumara.crypto import compute_hash, compute_mac
from vumara.device import Device, DeviceContext
from vumara.heights import CertifiedHeights
from vumara.wire import FrameType, Input, InputKind, SessionOutcome, encode_frame

BATCH_TIME_MS = 1_700_000_000_000
SIGNING_KEYS = [SigningKey(bytes([index + 1]) * 32) for index in range(7)]
CLUSTER = Cluster(
    cluster_id=b"\xc1" * 16,
    epoch=1,
    sensor_count=4,
    train_count=2,
    dispatcher_count=2,
    report_interval_ms=2_000,
    report_max_age_ms=8_000,
    permission_lifetime_ms=20_000,
    replicas=tuple(Replica(bytes(key.verify_key), ("127.0.0.1", 0)) for key in SIGNING_KEYS),
    layout_digest=bytes(range(32)),
)


@dataclass
class ManualClock:
    now_ms: int = 5_000

    def __call__(self) -> int:
        return self.now_ms


def create_context(clock) -> DeviceContext:
    return DeviceContext(CLUSTER, clock, CertifiedHeights(CLUSTER), CLUSTER.layout_digest)


def derive_keys(device: int) -> DeviceKeys:
    message = struct.pack("<IH", device, 0)
    secrets = (bytes([0x11 * (index + 1)]) * 16 for index in range(7))
    return DeviceKeys(device, 0, tuple(compute_mac(secret, message) for secret in secrets))


def sign_answer(
    replica: int,
    sent: Input,
    decision: bytes = b"",
    *,
    outcome: SessionOutcome | None = None,
    session: int | None = None,
    height: int = 1,
    epoch: int = 1,
    signer: int | None = None,
) -> tuple[FrameType, bytes]:
    """Return the type and body of the frame with which `replica` answers `sent`."""
    is_open = sent.kind is InputKind.OPEN
    if outcome is None:
        outcome = SessionOutcome.SESSION_OPENED if is_open else SessionOutcome.EXECUTED
    if session is None:
        session = sent.session + is_open
    result = struct.pack("<BIQQ", outcome, session, height, BATCH_TIME_MS)
    signer = replica if signer is None else signer
    if sent.device < CLUSTER.sensor_count:
        contents = struct.pack("<II", sent.device, sent.sequence) + result
        message = struct.pack("<BI", 3, epoch) + sent.header + contents
        tag = compute_mac(derive_keys(sent.device).keys[signer], message)
        return FrameType.ACKNOWLEDGEMENT, contents + tag
    contents = struct.pack("<I", sent.device) + sent.digest + result
    contents += struct.pack("<I", len(decision)) + decision
    # Each replica has a different Merkle tree.
    sibling = bytes([replica * 40]) * 32
    pair = sorted([compute_hash(b"vumara answer", contents), sibling])
    root = compute_hash(b"vumara merkle node", b"".join(pair))
    message = b"\x09vumara-v1\x01" + CLUSTER.cluster_id + struct.pack("<I", epoch) + root
    signature = SIGNING_KEYS[signer].sign(message).signature
    return FrameType.ANSWER, contents + struct.pack("<B64sI", replica, signature, 1) + sibling


def seal_frame(key: bytes, challenge: bytes, nonce: bytes, frame: bytes, number: int = 0) -> bytes:
    """Return `frame` after its Seal, which states the configuration `number`."""
    fields = nonce + struct.pack("<I", number)
    tag = compute_mac(key, b"\x0c" + challenge + fields + frame)
    return encode_frame(FrameType.SEAL, fields + tag) + frame


def get_pending_input(device: Device) -> Input:
    assert device.pending is not None
    return device.pending.input


def send_votes(device: Device, replicas, decision=b"", sent=None, **fields) -> None:
    """Deliver equal answers from `replicas`, by default to the pending input."""
    sent = sent or get_pending_input(device)
    for replica in replicas:
        device.handle_frame(replica, *sign_answer(replica, sent, decision, **fields))


def certify_input(device: Device, decision=b"", **fields) -> None:
    send_votes(device, [2, 4, 6], decision, **fields)
