"""Shows a replica the highest certificate if its history may lack it, as after a restore."""

import struct

from .errors import EncodingError
from .voter import Certificate
from .wire import PROOF_HEADER, FrameType, encode_frame

HISTORY = struct.Struct("<QQQ")
MAX_SHOWN_DECISION_SIZE = 1_024


class HighestCertificate:
    """The signed certificate of one epoch with the highest height."""

    def __init__(self) -> None:
        # With the time at which its input was first sent.
        self._kept: tuple[Certificate, int] | None = None

    def discard_certificate(self) -> None:
        """Begin another epoch."""
        self._kept = None

    def record_certificate(self, certificate: Certificate, first_sent_ms: int) -> None:
        """Keep `certificate` if it is the highest that can be shown."""
        answer = certificate.answer
        is_higher = self._kept is None or self._kept[0].answer.height < answer.height
        if is_higher and certificate.proofs and len(answer.decision) <= MAX_SHOWN_DECISION_SIZE:
            self._kept = certificate, first_sent_ms

    def encode_response(self, body: bytes, now_ms: int) -> bytes:
        """Return the Certificate frame that the History frame with `body` calls for, if any."""
        if len(body) != HISTORY.size:
            raise EncodingError(f"History has {len(body)} bytes, expected {HISTORY.size}")
        if self._kept is None:
            return b""
        start_height, executed_height, uptime_ms = HISTORY.unpack(body)
        certificate, first_sent_ms = self._kept
        precedes_start = now_ms - first_sent_ms >= uptime_ms
        if certificate.answer.height <= (start_height if precedes_start else executed_height):
            return b""
        parts = [certificate.answer.contents, len(certificate.proofs).to_bytes(4, "little")]
        for proof in certificate.proofs:
            parts += [
                PROOF_HEADER.pack(proof.replica, proof.signature, len(proof.path)),
                *proof.path,
            ]
        return encode_frame(FrameType.CERTIFICATE, b"".join(parts))
