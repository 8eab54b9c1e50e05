"""The three primitives of the device protocol."""

import hashlib

import nacl.bindings
import nacl.exceptions
import nacl.signing
from blake3 import blake3

GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493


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
    """Check `8 * S * B = 8 * R + k * 8 * A` by the ZIP-215 rules, as replicas do.

    `R` and the key `A` may have a component of small order. No replica has a key of small order.
    """
    point, scalar = signature[:32], signature[32:]
    if len(scalar) != 32 or int.from_bytes(scalar, "little") >= GROUP_ORDER:
        return False
    digest = hashlib.sha512(point + public_key + message).digest()
    try:
        challenge = nacl.bindings.crypto_core_ed25519_scalar_reduce(digest)
        product = nacl.bindings.crypto_scalarmult_ed25519_noclamp(
            challenge, _multiply_by_cofactor(public_key)
        )
        expected = nacl.bindings.crypto_core_ed25519_add(_multiply_by_cofactor(point), product)
        actual = _multiply_by_cofactor(nacl.bindings.crypto_scalarmult_ed25519_base_noclamp(scalar))
    except nacl.exceptions.CryptoError:
        return False
    return bool(actual == expected)


def _multiply_by_cofactor(point: bytes) -> bytes:
    for _ in range(3):
        point = nacl.bindings.crypto_core_ed25519_add(point, point)
    return point
