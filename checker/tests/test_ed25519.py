"""The signatures on which ZIP-215 and libsodium differ, and those that both must refuse."""

from hashlib import sha512

import pytest
from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp
from nacl.exceptions import BadSignatureError
from nacl.signing import SigningKey, VerifyKey

from checker.certificates import verify_hex_signature
from checker.ed25519 import GROUP_ORDER, PRIME, verify_cofactored

MESSAGE = b"answer"
SECRET_SCALAR, NONCE = 0x1234_5678_9ABC, 0xFED_CBA9_8765
POINT_OF_ORDER_8 = bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")


def encode_integer(value: int) -> bytes:
    return value.to_bytes(32, "little")


PUBLIC_KEY = crypto_scalarmult_ed25519_base_noclamp(encode_integer(SECRET_SCALAR))
COMMITMENT = crypto_scalarmult_ed25519_base_noclamp(encode_integer(NONCE))


def sign_message(commitment: bytes, nonce: int, scalar_offset: int = 0) -> bytes:
    challenge = int.from_bytes(sha512(commitment + PUBLIC_KEY + MESSAGE).digest(), "little")
    scalar = (nonce + challenge * SECRET_SCALAR) % GROUP_ORDER
    return commitment + encode_integer(scalar + scalar_offset)


VALID_ONLY_BY_ZIP_215 = {
    "mixed_order": sign_message(crypto_core_ed25519_add(COMMITMENT, POINT_OF_ORDER_8), NONCE),
    "small_order": sign_message(POINT_OF_ORDER_8, 0),
    "unreduced_y": sign_message(encode_integer(PRIME + 1), 0),
    "negative_zero_x": sign_message(encode_integer(2**255 + 1), 0),
}
INVALID = {
    "wrong_scalar": sign_message(COMMITMENT, NONCE, scalar_offset=1),
    "unreduced_scalar": sign_message(COMMITMENT, NONCE, scalar_offset=GROUP_ORDER),
    "not_on_curve": sign_message(encode_integer(2), 0),
    "trailing_zero": sign_message(COMMITMENT, NONCE) + b"\0",
}


@pytest.mark.parametrize("name", VALID_ONLY_BY_ZIP_215)
def test_signature_that_libsodium_refuses_is_valid_for_its_message(name: str) -> None:
    signature = VALID_ONLY_BY_ZIP_215[name]
    with pytest.raises(BadSignatureError):
        VerifyKey(PUBLIC_KEY).verify(MESSAGE, signature)
    assert verify_hex_signature(PUBLIC_KEY, MESSAGE, signature.hex())
    assert not verify_hex_signature(PUBLIC_KEY, MESSAGE + b"!", signature.hex())


@pytest.mark.parametrize("name", INVALID)
def test_invalid_signature_is_refused(name: str) -> None:
    assert not verify_hex_signature(PUBLIC_KEY, MESSAGE, INVALID[name].hex())


@pytest.mark.parametrize("seed", range(8))
def test_cofactored_equation_accepts_a_libsodium_signature(seed: int) -> None:
    key = SigningKey(bytes([seed] * 32))
    assert verify_cofactored(bytes(key.verify_key), MESSAGE, key.sign(MESSAGE).signature)
