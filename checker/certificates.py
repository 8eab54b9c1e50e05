"""Verifies that 3 distinct replicas signed an answer."""

import struct
from functools import lru_cache
from typing import Any

from blake3 import blake3

from .ed25519 import verify_signature
from .model import Header, KeySet

REQUIRED_SIGNER_COUNT = 3
INPUT_KEY = b"vumara input".ljust(32, b"\0")
ANSWER_KEY = b"vumara answer".ljust(32, b"\0")
NODE_KEY = b"vumara merkle node".ljust(32, b"\0")
INPUT_HEADER = struct.Struct("<IHBBIIQ")
ANSWER_HEADER = struct.Struct("<I32sBIQQI")


def hash_input(fields: tuple[int, ...], payload: bytes) -> bytes:
    """`fields` are those of the input's header, in order."""
    return blake3(INPUT_HEADER.pack(*fields) + payload, key=INPUT_KEY).digest()


def hash_answer(fields: tuple[int, bytes, int, int, int, int], decision: bytes) -> bytes:
    """`fields` are the device, input digest, outcome, session, height and batch time."""
    return blake3(ANSWER_HEADER.pack(*fields, len(decision)) + decision, key=ANSWER_KEY).digest()


@lru_cache(maxsize=1 << 16)
def hash_nodes(node: bytes, sibling_hex: str) -> bytes:
    sibling = bytes.fromhex(sibling_hex)
    return blake3(min(node, sibling) + max(node, sibling), key=NODE_KEY).digest()


@lru_cache(maxsize=1 << 16)
def verify_hex_signature(public_key: bytes, message: bytes, signature_hex: str) -> bool:
    try:
        return verify_signature(public_key, message, bytes.fromhex(signature_hex))
    except ValueError:
        return False


def find_epoch(header: Header, leaf: bytes, proofs: list[dict[str, Any]]) -> int | str:
    """Returns the epoch in which `proofs` certify the answer with the hash `leaf`, or a defect."""
    signers = [proof["replica"] for proof in proofs]
    if len(set(signers)) != len(signers) or len(signers) < REQUIRED_SIGNER_COUNT:
        return f"signers={signers} must be at least {REQUIRED_SIGNER_COUNT} distinct replicas"
    # All signers must be of one configuration. Most share their keys, so the cache has the result.
    defect: str | None = None
    for key_set in header.key_sets:
        if not (defect := find_invalid_proof(key_set, leaf, proofs)):
            return key_set.epoch
    return str(defect)


def find_invalid_proof(key_set: KeySet, leaf: bytes, proofs: list[dict[str, Any]]) -> str | None:
    _, signing_prefix, public_keys = key_set
    for proof in proofs:
        signer = proof["replica"]
        if not 0 <= signer < len(public_keys):
            return f"replica={signer} does not exist"
        node = leaf
        for sibling_hex in proof["path"]:
            node = hash_nodes(node, sibling_hex)
        message = signing_prefix + node
        if not verify_hex_signature(public_keys[signer], message, proof["signature"]):
            return f"the signature of replica={signer} is invalid"
    return None
