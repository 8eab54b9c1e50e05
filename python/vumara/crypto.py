"""The three primitives of the device protocol."""

import hashlib

import nacl.bindings
import nacl.exceptions
import nacl.signing
from blake3 import blake3


def compute_mac(key: bytes, message: bytes) -> bytes:
    """Return SipHash-2-4 of `message` in its 128-bit output mode."""
    return nacl.bindings.crypto_shorthash_siphashx24(message, key)


def compute_hash(label: bytes, message: bytes) -> bytes:
    """Return the keyed BLAKE3 hash of `message`. The key is the zero-padded `label`."""
    return blake3(message, key=label.ljust(32, b"\0")).digest()


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Return whether `signature` is a valid Ed25519 signature of `message`."""
    try:
        nacl.signing.VerifyKey(public_key).verify(message, signature)
    except nacl.exceptions.BadSignatureError:
        return False
    return True


def verify_cofactored_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Check `8 * (S * B - k * A - R) = 0`, as replicas do. `public_key` must have prime order."""
    point, scalar = signature[:32], signature[32:]
    digest = hashlib.sha512(point + public_key + message).digest()
    try:
        challenge = nacl.bindings.crypto_core_ed25519_scalar_reduce(digest)
        expected = nacl.bindings.crypto_core_ed25519_sub(
            nacl.bindings.crypto_scalarmult_ed25519_base_noclamp(scalar),
            nacl.bindings.crypto_scalarmult_ed25519_noclamp(challenge, public_key),
        )
        difference = nacl.bindings.crypto_core_ed25519_sub(expected, point)
        for _ in range(3):
            difference = nacl.bindings.crypto_core_ed25519_add(difference, difference)
    except nacl.exceptions.CryptoError:
        return False
    return bool(difference == (1).to_bytes(32, "little"))
