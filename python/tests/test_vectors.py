"""The vectors are read from the documents, so that neither can change alone."""

import re
from pathlib import Path

import pytest
from mock_replicas import BATCH_TIME_MS, CLUSTER, derive_keys

from vumara import EncodingError, commands, movement
from vumara.borsh import decode_value, encode_value
from vumara.crypto import compute_mac
from vumara.wire import (
    RECEIPT_REQUEST,
    Input,
    InputKind,
    SessionOutcome,
    parse_hello,
    parse_receipt,
    parse_signed_answer,
    pop_frame,
    verify_acknowledgement,
)

DOCUMENTS = Path(__file__).parents[2] / "docs"
CHALLENGE = bytes(range(8))
OPEN = Input(1, 0, InputKind.OPEN, 0, 0, 0, 0x1122334455667788, bytes.fromhex("b92b87261f2ad2a3"))
REPORT = Input(1, 0, InputKind.REPORT, 5, 1, 1, 1)
REGISTRATION = encode_value(movement.Request, movement.Register((2,)))
REQUEST = Input(4, 0, InputKind.REQUEST, 0, 1, 1, 1, REGISTRATION)


def read_vectors(document: str) -> dict[str, bytes]:
    """Parse the last code block: names in column 0, then hexadecimal fields, then comments."""
    block = (DOCUMENTS / document).read_text().split("```")[-2].partition("\n")[2]
    vectors: dict[str, bytes] = {}
    for line in filter(None, block.splitlines()):
        if not line.startswith(" "):
            name, line = line.split(maxsplit=1)
        fields = re.split(" {2,}", line.strip())[0]
        vectors[name] = vectors.get(name, b"") + bytes.fromhex(fields)
    return vectors


VECTORS = read_vectors("protocol.md") | read_vectors("authority-rules.md")


def get_body(name: str) -> bytes:
    buffer = bytearray(VECTORS[name])
    _, body = pop_frame(buffer)
    assert not buffer
    return body


def test_keys():
    assert compute_mac(bytes(range(16)), b"").hex() == "a3817f04ba25a8e66df67214c7550293"
    assert CLUSTER.replicas[0].public_key == VECTORS["public_key"]
    assert derive_keys(1).keys[0] == VECTORS["sensor_key"]
    assert derive_keys(4).keys[0] == VECTORS["train_key"]


def test_receipt():
    timestamp = 0x0102030405060708
    assert get_body("receipt_request") == RECEIPT_REQUEST.pack(timestamp)
    assert parse_receipt(get_body("receipt")) == (timestamp, 300, 128)


def test_hello():
    assert parse_hello(CLUSTER, 0, get_body("hello")) == CHALLENGE
    with pytest.raises(EncodingError, match="replica=0, expected 1"):
        parse_hello(CLUSTER, 1, get_body("hello"))


@pytest.mark.parametrize(
    ("name", "sent"), [("open", OPEN), ("report", REPORT), ("request", REQUEST)]
)
def test_inputs(name, sent):
    assert sent.encode_frame(derive_keys(sent.device).keys[0], CHALLENGE) == VECTORS[name]


def test_acknowledgements():
    key = VECTORS["sensor_key"]
    opened = verify_acknowledgement(get_body("open_acknowledged"), OPEN, key, 1)
    assert (opened.outcome, opened.session, opened.height) == (SessionOutcome.SESSION_OPENED, 1, 1)
    reported = verify_acknowledgement(get_body("report_acknowledged"), REPORT, key, 1)
    assert (reported.outcome, reported.batch_time_ms) == (
        SessionOutcome.EXECUTED,
        BATCH_TIME_MS + 2,
    )
    assert verify_acknowledgement(get_body("open_acknowledged"), REPORT, key, 1) is None


def test_signed_answer():
    digest, answer, proof = parse_signed_answer(get_body("answer"))
    assert digest == REQUEST.digest == VECTORS["input_digest"]
    assert proof.verify_contents(CLUSTER, answer.contents)
    block = movement.HeldBlock(2, movement.Detection.OCCUPIED, None, False, False)
    expected = movement.TrainReply(movement.Accepted(movement.PathEnd()), False, None, (block,))
    assert decode_value(movement.TrainReply, answer.decision) == expected


def test_every_changed_byte_invalidates_the_answer():
    body = get_body("answer")
    for index in range(len(body)):
        changed = body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :]
        try:
            _, answer, proof = parse_signed_answer(changed)
        except EncodingError:
            continue
        assert not proof.verify_contents(CLUSTER, answer.contents), index


def test_rules_example():
    assert encode_value(movement.Request, movement.Move((0, 2, 4), 6)) == VECTORS["Request"]
    reply = decode_value(movement.TrainReply, VECTORS["Reply"])
    assert reply.outcome == movement.Accepted(movement.Obstructed(2, movement.Held(7)))
    assert [block.speed_limit_kmh for block in reply.authority] == [None, 80]
    assert encode_value(movement.TrainReply, reply) == VECTORS["Reply"]


@pytest.mark.parametrize(
    ("name", "variant_type"),
    [
        ("Request", movement.Request),
        ("Outcome", movement.Outcome),
        ("AuthorityEnd", movement.AuthorityEnd),
        ("Obstacle", movement.Obstacle),
        ("RequestRefusal", movement.RequestRefusal),
        ("Command", commands.Command),
        ("Restriction", commands.Restriction),
        ("CommandRefusal", commands.CommandRefusal),
        ("SwitchDetection", commands.SwitchDetection),
        ("TrainStatus", commands.TrainStatus),
    ],
)
def test_tags_match_the_grammar(name, variant_type):
    text = (DOCUMENTS / "authority-rules.md").read_text()
    definition = re.search(rf"^{name} +(0 .*\n(?: .*\n)*)", text, re.MULTILINE)[1]
    expected = {int(tag): variant for tag, variant in re.findall(r"\b(\d+) (\w+)", definition)}
    assert dict(enumerate(member.__name__ for member in variant_type.__args__)) == expected


def test_decoder_rejects_truncation_trailing_bytes_and_unknown_tags():
    reply = VECTORS["Reply"]
    for data in [*(reply[:end] for end in range(len(reply))), reply + b"\0", b"\3" + reply[1:]]:
        with pytest.raises(EncodingError):
            decode_value(movement.TrainReply, data)


def test_encoder_names_the_field():
    command = commands.Impose(1, commands.SpeedLimit((0,), 70_000))
    with pytest.raises(EncodingError, match="speed_kmh=70000"):
        encode_value(commands.Command, command)


def test_text_is_utf8():
    command, data = commands.NameTrain(1, "é"), bytes.fromhex("0d 01000000 02000000 c3a9")
    assert encode_value(commands.Command, command) == data
    assert decode_value(commands.Command, data) == command
    with pytest.raises(EncodingError, match="not UTF-8"):
        decode_value(commands.Command, data[:-1] + b"\xff")
    for name in (b"bytes", "\ud800"):
        with pytest.raises(EncodingError, match="name="):
            encode_value(commands.Command, commands.NameTrain(1, name))
