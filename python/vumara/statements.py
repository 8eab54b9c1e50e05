"""Verifies what the recovery keys sign, as in docs/protocol.md. This module performs no I/O."""

import struct
from dataclasses import dataclass, replace

from .config import RECOVERY_KEY_COUNT, Cluster, RecoveryKeys, locate_errors, parse_cluster
from .crypto import compute_hash, verify_cofactored_signature
from .errors import ConfigError, EncodingError
from .wire import FrameType, encode_frame

RECOVERY_QUORUM = 2
MAX_STATEMENT_SIZE = 1 << 20
PART_SIZE = 8_192
MANIFEST_TAG, REPLACEMENT_TAG = 0, 1
STATEMENT_HEADER = struct.Struct("<16sIIB")
LENGTH = struct.Struct("<I")
SIGNATURE = struct.Struct("<32s64s")
RECOVERY_REQUEST = struct.Struct("<III")
PART_HEADER = struct.Struct("<II")


@dataclass(frozen=True)
class Statement:
    """A manifest or a replacement of the recovery keys, whose signatures are not verified."""

    cluster_id: bytes
    key_set: int
    epoch: int
    is_manifest: bool
    content: bytes
    """The cluster file, or the next public keys."""
    signed_bytes: bytes
    signatures: tuple[tuple[bytes, bytes], ...]


def parse_statement(encoding: bytes) -> Statement:
    """Split a signed statement. Raises `EncodingError` if it is malformed."""
    try:
        cluster_id, key_set, epoch, tag = STATEMENT_HEADER.unpack_from(encoding)
        start, size = STATEMENT_HEADER.size, 32 * RECOVERY_KEY_COUNT
        if tag == MANIFEST_TAG:
            start, (size,) = start + LENGTH.size, LENGTH.unpack_from(encoding, start)
        end = start + size
        (count,), rows = LENGTH.unpack_from(encoding, end), encoding[end + LENGTH.size :]
    except struct.error:
        raise EncodingError(f"the statement is truncated at {len(encoding)} bytes") from None
    if tag > REPLACEMENT_TAG or count > RECOVERY_KEY_COUNT or len(rows) != count * SIGNATURE.size:
        raise EncodingError(f"the statement has an invalid tag={tag} or signature_count={count}")
    content, signatures = encoding[start:end], tuple(SIGNATURE.iter_unpack(rows))
    is_manifest = tag == MANIFEST_TAG
    return Statement(cluster_id, key_set, epoch, is_manifest, content, encoding[:end], signatures)


def is_next_statement(cluster: Cluster, key_set: int, epoch: int, is_manifest: bool) -> bool:
    """Return whether a statement with these fields would advance `cluster`."""
    keys = cluster.recovery_keys
    return keys is not None and keys.key_set == key_set and is_manifest == (epoch > cluster.epoch)


def follow_statement(cluster: Cluster, encoding: bytes) -> Cluster:
    """Return the configuration after a statement, or `cluster` itself if that is not the next.

    Raises `EncodingError` unless it is well-formed, and signed by 2 of the recovery keys.
    """
    statement, keys = parse_statement(encoding), cluster.recovery_keys
    key_set, epoch = statement.key_set, statement.epoch
    if statement.cluster_id != cluster.cluster_id:
        raise EncodingError(f"the statement has cluster_id={statement.cluster_id.hex()}")
    if keys is None or not is_next_statement(cluster, key_set, epoch, statement.is_manifest):
        return cluster
    digest = compute_hash(b"vumara recovery statement", statement.signed_bytes)
    signers = {
        key
        for key, signature in statement.signatures
        if key in keys.public_keys
        and verify_cofactored_signature(key, b"\x09vumara-v1\x20" + digest, signature)
    }
    if len(signers) < RECOVERY_QUORUM:
        raise EncodingError(
            f"the statement of epoch={epoch} has signer_count={len(signers)},"
            f" expected at least {RECOVERY_QUORUM}"
        )
    try:
        with locate_errors(f"the statement of epoch={epoch}"):
            following = _apply_statement(cluster, statement)
    except ConfigError as error:
        raise EncodingError(str(error)) from None
    return replace(following, statements=(*cluster.statements, encoding))


def _apply_statement(cluster: Cluster, statement: Statement) -> Cluster:
    content = statement.content
    if not statement.is_manifest:
        public_keys = tuple(content[start : start + 32] for start in range(0, len(content), 32))
        return replace(cluster, recovery_keys=RecoveryKeys(statement.key_set + 1, public_keys))
    new = parse_cluster(content.decode())
    fields = (new.cluster_id, new.epoch, new.recovery_keys and new.recovery_keys.key_set)
    if fields != (statement.cluster_id, statement.epoch, statement.key_set):
        raise ValueError("its cluster file has another cluster_id, epoch or key_set")
    # The device may reach any other replica through a proxy.
    moved_replicas = new.moved_replicas | cluster.moved_replicas
    return replace(
        new,
        replicas=tuple(
            entry if index in moved_replicas else replace(entry, address=own.address)
            for index, (entry, own) in enumerate(zip(new.replicas, cluster.replicas, strict=True))
        ),
        moved_replicas=moved_replicas,
        layout_file=cluster.layout_file,
        link_directory=cluster.link_directory,
    )


def encode_recovery_request(cluster: Cluster, offset: int = 0) -> bytes:
    """Return the request for a part of the next statement, or no bytes without recovery keys."""
    if cluster.recovery_keys is None:
        return b""
    body = RECOVERY_REQUEST.pack(cluster.recovery_keys.key_set, cluster.epoch, offset)
    return encode_frame(FrameType.RECOVERY_REQUEST, body)


def add_part(received: bytearray, body: bytes) -> bool:
    """Append a RecoveryPart to `received`, and return whether that completes the statement."""
    if len(body) <= PART_HEADER.size:
        raise EncodingError(f"RecoveryPart is truncated at {len(body)} bytes")
    (length, offset), part = PART_HEADER.unpack_from(body), body[PART_HEADER.size :]
    if offset == 0:
        received.clear()
    is_whole = len(part) == min(PART_SIZE, length - offset)
    if offset != len(received) or length > MAX_STATEMENT_SIZE or not is_whole:
        raise EncodingError(f"RecoveryPart has {len(part)} bytes at {offset=} of {length=}")
    received += part
    return len(received) == int(length)
