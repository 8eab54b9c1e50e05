"""What a train sends after `replace_keys`."""

import dataclasses

import pytest
from mock_replicas import certify_input
from test_rules import PATH, encode_reply
from test_seals import MockCluster

from vumara.borsh import decode_value
from vumara.movement import Described, Move, Register, Request
from vumara.wire import SessionOutcome


@pytest.fixture
def train():
    """A train in session 1 of generation 0."""
    train = MockCluster(is_sensor=False, is_train=True).device
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=0)
    certify_input(train, encode_reply(Described()), height=2)
    return train


@pytest.mark.parametrize(
    ("generation", "stated_session", "expected"),
    [(1, 0, True), (8, 0, True), (1, 1, False), (8, 1, False), (0, 1, False)],
)
def test_rotation_continues_only_the_session_of_this_process(
    train, generation, stated_session, expected
):
    train.replace_keys(dataclasses.replace(train.keys, generation=generation))
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=stated_session)
    sent = train.pending.input
    # Replicas of 0.4.0 close the connection after any other value.
    assert sent.value == 0
    assert (sent.reference_height == 0xC047_0000_0000_0001) == expected


@pytest.mark.parametrize(
    ("is_sent", "path", "stated_session", "expected"),
    [
        (True, PATH, 0, Move(tuple(PATH), 0)),
        (True, PATH, 1, Register(tuple(PATH))),
        (True, PATH[:1], 0, Register(tuple(PATH[:1]))),
        (False, PATH, 0, Register(tuple(PATH))),
    ],
)
def test_executed_registration_is_repeated_as_a_move(
    train, is_sent, path, stated_session, expected
):
    if is_sent:
        train.send_registration(path)
    train.replace_keys(dataclasses.replace(train.keys, generation=1))
    if not is_sent:
        train.send_registration(path)
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=stated_session)
    certify_input(train, encode_reply(Described()), height=3)
    assert decode_value(Request, train.pending.input.payload) == expected


@pytest.mark.parametrize("generation", [1, 8])
def test_rotation_keeps_the_permission(train, generation):
    train.send_move(PATH)
    certify_input(train, encode_reply(), height=3)
    train.replace_keys(dataclasses.replace(train.keys, generation=generation))
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=0, height=4)
    certify_input(train, encode_reply(Described()), height=5)
    assert train.get_permitted_path(PATH[:1])


@pytest.mark.parametrize("generation", [1, 8])
def test_refused_continuation_ends_the_permission(train, generation):
    train.send_move(PATH)
    certify_input(train, encode_reply(), height=3)
    train.replace_keys(dataclasses.replace(train.keys, generation=generation))
    for height in (4, 5):
        certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=0, height=height)
    assert train.pending.input.reference_height != 0xC047_0000_0000_0001
    certify_input(train, encode_reply(Described()), height=6)
    assert not train.get_permitted_path(PATH[:1])
