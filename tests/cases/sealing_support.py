"""Proxies through which the holder of a replica's key file sends frames with valid seals."""

import struct
import tomllib

from clients_support import DeviceProxies

from vumara.crypto import compute_mac
from vumara.wire import HELLO, NONCE, FrameType, encode_frame, pop_frame


def read_master_secret(cluster, replica: int) -> bytes:
    key_file = cluster.directory / f"replica-{replica}/replica.key"
    return bytes.fromhex(tomllib.loads(key_file.read_text())["master_secret"])


class SealingProxies(DeviceProxies):
    """Also reads each replica's newest challenge and nonce, whether or not it forwards them."""

    def __init__(self, cluster):
        super().__init__(cluster)
        self._buffers, self._challenges, self._nonces, self._used_sockets = {}, {}, {}, {}

    def _read_stream(self, stream) -> None:
        chunk_count = len(stream.chunks)
        super()._read_stream(stream)
        if len(stream.chunks) == chunk_count:
            return
        due_time, data = stream.chunks.pop()
        buffer = self._buffers.setdefault(stream, bytearray())
        buffer += data
        while frame := pop_frame(buffer):
            if frame[0] == FrameType.HELLO:
                self._challenges[stream.source] = HELLO.unpack(frame[1])[-1]
            elif frame[0] == FrameType.NONCE:
                self._nonces.setdefault(stream.destination, []).append(NONCE.unpack(frame[1]))
                self._used_sockets[stream.replica] = stream.destination
            if self.is_forwarded(frame[0]):
                stream.chunks.append((due_time, encode_frame(*frame)))

    def is_forwarded(self, frame_type: int) -> bool:
        return True

    def has_nonce(self, replica: int) -> bool:
        return replica in self._used_sockets

    def seal_frame(self, replica: int, master_secret: bytes, frame: bytes, number=0) -> bytes:
        """Return `frame` after the seal that the holder of `master_secret` can make now."""
        with self._lock:
            used = self._used_sockets[replica]
            challenge, nonces = self._challenges[used], self._nonces[used]
        key = compute_mac(master_secret, struct.pack("<IH", *nonces[0][:2]))
        fields = nonces[-1][-1] + struct.pack("<I", number)
        tag = compute_mac(key, bytes([FrameType.SEAL]) + challenge + fields + frame)
        return encode_frame(FrameType.SEAL, fields + tag) + frame
