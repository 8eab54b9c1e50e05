"""Decides whether the votes on one connection count. This module performs no I/O.

They count while the process that cast them is known to be running: for `VOTE_LIFETIME_MS` after the
client chose a nonce that the process has sealed. So the replicas of a certificate have all run
within that time, however long the network has held their frames.
"""

import hmac
import secrets
import struct
from collections import deque
from itertools import chain

from .config import Cluster, DeviceKeys
from .crypto import compute_hash, compute_mac, verify_signature
from .errors import EncodingError
from .voter import MAX_VOTES_PER_REPLICA
from .wire import NONCE, SEAL, FrameType, encode_frame

VOTE_LIFETIME_MS = 3_000
NONCE_INTERVAL_MS = 250
"""The nonce is renewed with the first input after this time."""
MAX_HELD_SIZE = 1 << 20
INPUT_NAME_SIZE = 36
"""An Answer begins with the device and the input's digest."""


class SealVerifier:
    """The seals of one connection, under the key of the first device that has sent on it."""

    def __init__(self, cluster: Cluster, replica: int, challenge: bytes, keys: DeviceKeys) -> None:
        self.expiry_ms: int | None = None
        """When the connection's votes stop counting. `None` if it has none that count."""
        self.is_behind = False
        """The last valid seal stated a link that the client lacks."""
        self.nonce_age_ms: int | None = None
        """The age of the last valid seal's nonce, which is an upper bound on the round trip."""
        self._cluster, self._replica, self._keys = cluster, replica, keys
        self._prefix = bytes([FrameType.SEAL]) + challenge
        self._needs_key_proof = any(each.replica == replica for each in cluster.replaced_keys)
        self._nonce_times_ms: dict[bytes, int] = {}
        self._next_nonce_ms: int | None = None
        self._next_seal: bytes | None = None
        # Frames whose seals were valid but old. They count once a seal is recent. Only the newest
        # are kept per input, which bounds the signatures that their release has verified.
        self._held_frames: dict[bytes, deque[tuple[int, bytes]]] = {}
        self._held_size = 0

    @property
    def key_name(self) -> tuple[int, int]:
        """The device and generation of the key."""
        return self._keys.device, self._keys.generation

    @property
    def unproven_names(self) -> set[tuple[int, int]]:
        """The device and generation of the key, unless the replica has proven that it is valid."""
        return {self.key_name} if self._needs_key_proof else set()

    def update_keys(self, keys: DeviceKeys) -> None:
        """Use `keys` if they replace the unproven ones."""
        if (keys.device, keys.generation) in self.unproven_names:
            self._keys = keys

    def follow_cluster(self, cluster: Cluster) -> None:
        """Adopt the next configuration. A replaced key may come with another master secret."""
        old, new = (each.replicas[self._replica] for each in (self._cluster, cluster))
        self._cluster = cluster
        if old.public_key != new.public_key:
            self._needs_key_proof, self._next_nonce_ms = True, None
            self._held_frames, self._held_size = {}, 0

    def poll_nonce(self, now_ms: int) -> bytes:
        """Return the frame with a new nonce if one is due, and otherwise no bytes."""
        if self._next_nonce_ms is not None and now_ms < self._next_nonce_ms:
            return b""
        nonce, keys = secrets.token_bytes(8), self._keys
        self._nonce_times_ms = {
            kept: chosen_ms
            for kept, chosen_ms in self._nonce_times_ms.items()
            if now_ms < chosen_ms + VOTE_LIFETIME_MS
        } | {nonce: now_ms}
        self._next_nonce_ms = now_ms + NONCE_INTERVAL_MS
        body = NONCE.pack(keys.device, keys.generation, self._needs_key_proof, nonce)
        return encode_frame(FrameType.NONCE, body)

    def record_seal(self, body: bytes) -> None:
        """Record the seal of the next frame."""
        if len(body) != SEAL.size:
            raise EncodingError(f"Seal has {len(body)} bytes, expected {SEAL.size}")
        self._next_seal = body

    def verify_key_proof(self, signature: bytes) -> None:
        """Check the replica's statement that the key of the seals is still its own."""
        if not self._needs_key_proof:
            return
        cluster, replica = self._cluster, self._replica
        message = b"\x09vumara-v1\x05" + cluster.cluster_id + struct.pack("<I", cluster.epoch)
        message += compute_hash(b"vumara device key", self._keys.keys[replica])
        public_key = cluster.replicas[replica].public_key
        if len(signature) != 64 or not verify_signature(public_key, message, signature):
            raise EncodingError(f"KeyProof is invalid for device={self._keys.device}")
        self._needs_key_proof = False

    def admit_frame(
        self, frame_type: int, body: bytes, now_ms: int, output: bytearray
    ) -> list[tuple[int, bytes]]:
        """Check the seal of a frame, and return the frames that count now.

        If the seal is old, appends the request for a recent one to `output`.
        """
        seal, self._next_seal = self._next_seal, None
        if seal is None:
            return []
        nonce, number, tag = SEAL.unpack(seal)
        frame = struct.pack("<HB", len(body) + 1, frame_type) + body
        expected_tag = compute_mac(self._keys.keys[self._replica], self._prefix + seal[:12] + frame)
        if not hmac.compare_digest(tag, expected_tag):
            return []
        chosen_ms = self._nonce_times_ms.get(nonce)
        self.nonce_age_ms = None if chosen_ms is None else now_ms - chosen_ms
        self.is_behind = number > self._cluster.configuration_number
        if self.is_behind or self._needs_key_proof:
            return []
        if chosen_ms is not None and now_ms < chosen_ms + VOTE_LIFETIME_MS:
            self.expiry_ms = max(self.expiry_ms or now_ms, chosen_ms + VOTE_LIFETIME_MS)
        if self.expiry_ms is not None and now_ms < self.expiry_ms:
            frames = [*chain.from_iterable(self._held_frames.values()), (frame_type, body)]
            self._held_frames, self._held_size = {}, 0
            return frames
        if frame_type in (FrameType.PONG, FrameType.RECEIPT) and not self._held_frames:
            return []
        # A resend could be as slow as the input was, but a ping is short.
        if (nonce_frame := self.poll_nonce(now_ms)) or not self._held_frames:
            output += nonce_frame + encode_frame(FrameType.PING)
        if self._held_size < MAX_HELD_SIZE:
            frames_of_input = self._held_frames.setdefault(
                body[:INPUT_NAME_SIZE], deque(maxlen=MAX_VOTES_PER_REPLICA)
            )
            frames_of_input.append((frame_type, body))
            self._held_size += len(frame) + len(seal)
        return []
