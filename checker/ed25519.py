"""Ed25519 verification by the ZIP-215 rules, which the replicas and the Rust client use."""

from hashlib import sha512

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

Point = tuple[int, int]

PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
COFACTOR = 8
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME
SQUARE_ROOT_OF_MINUS_ONE = pow(2, (PRIME - 1) // 4, PRIME)
IDENTITY = (0, 1)
ENCODED_BASE_POINT = b"\x58" + b"\x66" * 31
SIGNATURE_BYTE_COUNT = 64


def decode_point(encoded: bytes) -> Point | None:
    """Unlike RFC 8032, accepts y >= PRIME, and a set sign bit with x = 0."""
    sign, y = divmod(int.from_bytes(encoded, "little"), 2**255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, PRIME) % PRIME
    candidate = pow(x_squared, (PRIME + 3) // 8, PRIME)
    for x in (candidate, candidate * SQUARE_ROOT_OF_MINUS_ONE % PRIME):
        if x * x % PRIME == x_squared:
            return (x if x % 2 == sign else -x % PRIME), y % PRIME
    return None


def add_points(first: Point, second: Point) -> Point:
    (x1, y1), (x2, y2) = first, second
    product = CURVE_D * x1 * x2 * y1 * y2 % PRIME
    return (
        (x1 * y2 + x2 * y1) * pow(1 + product, -1, PRIME) % PRIME,
        (y1 * y2 + x1 * x2) * pow(1 - product, -1, PRIME) % PRIME,
    )


def multiply_point(scalar: int, point: Point) -> Point:
    result = IDENTITY
    for bit in f"{scalar:b}":
        result = add_points(result, result)
        if bit == "1":
            result = add_points(result, point)
    return result


def verify_cofactored(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Checks [8][s]B = [8]R + [8][k]A, for `signature` = R || s and `public_key` = A."""
    encoded_commitment, scalar = signature[:32], int.from_bytes(signature[32:], "little")
    base, key, commitment = map(decode_point, (ENCODED_BASE_POINT, public_key, encoded_commitment))
    if base is None or key is None or commitment is None or scalar >= GROUP_ORDER:
        return False
    challenge = int.from_bytes(sha512(encoded_commitment + public_key + message).digest(), "little")
    expected = add_points(commitment, multiply_point(challenge % GROUP_ORDER, key))
    return multiply_point(COFACTOR * scalar, base) == multiply_point(COFACTOR, expected)


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """libsodium is far faster, but refuses some valid signatures that a faulty replica can make."""
    if len(signature) != SIGNATURE_BYTE_COUNT:
        return False
    try:
        VerifyKey(public_key).verify(message, signature)
    except BadSignatureError:
        return verify_cofactored(public_key, message, signature)
    return True
