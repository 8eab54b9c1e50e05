"""Certificates that another client has collected: saved answers, and links."""

from pathlib import Path

import pytest
from mock_replicas import CLUSTER, derive_keys, sign_answer
from nacl.signing import SigningKey
from test_seals import replace_key
from test_vectors import REQUEST

from vumara import EncodingError
from vumara.chain import follow_link
from vumara.crypto import verify_cofactored_signature
from vumara.voter import Voter
from vumara.wire import MAX_LINK_SIZE

PROTOCOL_SOURCE = Path(__file__).parents[2] / "crates/protocol/src"
SIGNATURE_VECTORS = (PROTOCOL_SOURCE / "signature/vectors.txt").read_text().splitlines()[1:]


@pytest.mark.parametrize("line", SIGNATURE_VECTORS, ids=lambda line: line.split()[0])
def test_signature_has_the_validity_that_replicas_give_it(line):
    _, validity, *fields = line.split()
    key, signature = map(bytes.fromhex, fields)
    is_valid = verify_cofactored_signature(key, b"\x09vumara-v1link", signature)
    assert is_valid == (validity == "valid")


@pytest.mark.parametrize(("height", "expected"), [(9, True), (10, True), (11, False), (21, False)])
def test_replaced_keys_certify_answers_up_to_their_replacement(height, expected):
    voter = Voter(CLUSTER, derive_keys(REQUEST.device), REQUEST)
    for replica in range(3):
        _, body = sign_answer(replica, REQUEST, height=height)
        certificate = voter.add_signed_answer(replica, body)
    cluster = replace_key(CLUSTER, 0, last_height=10)
    cluster = replace_key(cluster, 1, SigningKey(bytes([98]) * 32), last_height=20)
    assert certificate.verify_proofs(cluster) == expected


def test_link_above_the_replicas_limit_is_refused_before_it_is_decoded():
    expected = f"MAX_LINK_BYTES: usize = {MAX_LINK_SIZE >> 10} << 10;"
    assert expected in (PROTOCOL_SOURCE / "frame/link.rs").read_text()
    with pytest.raises(EncodingError, match="4097 bytes, expected at most 4096"):
        follow_link(CLUSTER, bytes(MAX_LINK_SIZE + 1))
