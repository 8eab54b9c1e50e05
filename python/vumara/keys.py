"""Obtains a device's key for a replica's new master secret. This module performs no I/O."""

import dataclasses
import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from .config import Cluster, DeviceKeys
from .crypto import compute_hash, verify_signature
from .errors import EncodingError
from .wire import FrameType, encode_frame

MAX_REQUESTED_KEY_COUNT = 1_024
INITIAL_SECRET_ID = bytes(32)
KEY_NAME = struct.Struct("<IH")
RESPONSE_HEADER = struct.Struct("<32s64s")
KEY_ENTRY = struct.Struct("<IH16s16s")


class KeyEntry(NamedTuple):
    """What a replica tells anyone about one key."""

    device: int
    generation: int
    wrapped_key: bytes
    check_value: bytes


def may_have_new_secret(cluster: Cluster, replica: int) -> bool:
    """Return whether a link or a recovery has replaced the key file of `replica`."""
    is_recovered = cluster.inherited_links is not None
    return is_recovered or any(key.replica == replica for key in cluster.replaced_keys)


def encode_key_requests(names: Sequence[tuple[int, int]]) -> Iterator[bytes]:
    """Yield the frames that request the key of each device and generation in `names`."""
    for start in range(0, len(names), MAX_REQUESTED_KEY_COUNT):
        rows = (KEY_NAME.pack(*name) for name in names[start : start + MAX_REQUESTED_KEY_COUNT])
        yield encode_frame(FrameType.KEY_REQUEST, b"".join(rows))


def parse_key_response(cluster: Cluster, replica: int, body: bytes) -> tuple[bytes, list[KeyEntry]]:
    """Return the secret's identifier, and the entries if the newest key of `replica` signed it.

    A correct replica's signature is invalid while the client lacks its link.
    """
    rows = body[RESPONSE_HEADER.size :]
    if len(body) < RESPONSE_HEADER.size or len(rows) % KEY_ENTRY.size:
        raise EncodingError(f"KeyResponse is truncated at {len(body)} bytes")
    secret_id, signature = RESPONSE_HEADER.unpack_from(body)
    message = b"\x09vumara-v1\x0f" + cluster.cluster_id + struct.pack("<I", cluster.epoch)
    if not verify_signature(cluster.replicas[replica].public_key, message + secret_id, signature):
        return secret_id, []
    return secret_id, [KeyEntry(*row) for row in KEY_ENTRY.iter_unpack(rows)]


def unwrap_key(
    keys: DeviceKeys, replica: int, secret_id: bytes, entry: KeyEntry
) -> DeviceKeys | None:
    """Return `keys` with the key of `secret_id` for `replica`, or `None` if `entry` is invalid."""
    if secret_id == INITIAL_SECRET_ID:
        # The replica derives another key for a device whose change a recovery has lost. Its tags
        # would end the connection that it shares.
        return keys if _compute_check_value(keys.keys[replica]) == entry.check_value else None
    wrapping_key = (
        keys.wrapping_key or compute_hash(b"vumara wrapping key", b"".join(keys.keys))[:16]
    )
    pad = compute_hash(b"vumara key pad", wrapping_key + bytes([replica]) + secret_id)[:16]
    for wrapped_key in (entry.wrapped_key, *keys.wrapped_keys):
        key = (int.from_bytes(wrapped_key) ^ int.from_bytes(pad)).to_bytes(16)
        if _compute_check_value(key) == entry.check_value:
            new_keys = (*keys.keys[:replica], key, *keys.keys[replica + 1 :])
            return dataclasses.replace(keys, keys=new_keys, wrapping_key=wrapping_key)
    return None


def _compute_check_value(key: bytes) -> bytes:
    return compute_hash(b"vumara key check", key)[:16]
