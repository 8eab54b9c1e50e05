"""Unconfirmed blocks, which keep the permission that they had."""

import pytest
from test_rules import ACCEPTED, PATH, PERMIT, encode_reply

from vumara import EncodingError
from vumara.borsh import decode_value
from vumara.movement import Described, Detection, TrainReply
from vumara.permission import Lease, Permission

LIFETIME_MS = 20_000
UNKNOWN, OCCUPIED = {"detection": Detection.UNKNOWN}, {"detection": Detection.OCCUPIED}


def apply_reply(permission, now_ms, unconfirmed=(), changes=None, **fields):
    changes = changes or {}
    changes |= {segment: UNKNOWN | changes.get(segment, {}) for segment in unconfirmed}
    mask = sum(1 << PATH.index(segment) for segment in unconfirmed)
    reply = decode_value(TrainReply, encode_reply(ACCEPTED, changes=changes, mask=mask, **fields))
    permission.retain_blocks(PATH)
    permission.apply_reply(reply, Lease(now_ms, LIFETIME_MS))


def list_segments(permission, now_ms, occupied_segments=(0,)):
    return [block.segment for block in permission.get_path(occupied_segments, now_ms)]


@pytest.fixture
def permission():
    permission = Permission()
    apply_reply(permission, 0)
    return permission


def test_unconfirmed_block_keeps_its_first_expiry_until_it_is_confirmed(permission):
    for now_ms in (8_000, 10_000, 19_999):
        apply_reply(permission, now_ms, unconfirmed=[4, 6])
        assert list_segments(permission, now_ms) == PATH
    assert list_segments(permission, 20_000) == [0, 2]
    apply_reply(permission, 20_000, unconfirmed=[4])
    assert list_segments(permission, 20_000) == [0, 2]
    apply_reply(permission, 21_000)
    assert list_segments(permission, 40_999) == PATH


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"stop_order": 1}, []),
        ({"is_removed": True}, []),
        ({"changes": {2: {"is_stopped": True}}}, [0]),
        ({"changes": {4: OCCUPIED}}, [0, 2]),
        ({"changes": {4: UNKNOWN}}, [0, 2]),
    ],
)
def test_rest_of_the_reply_applies_at_once_and_is_not_undone(permission, fields, expected):
    apply_reply(permission, 8_000, unconfirmed=[2, 6], **fields)
    assert list_segments(permission, 8_000) == expected
    apply_reply(permission, 9_000, unconfirmed=[2, 4, 6])
    assert list_segments(permission, 9_000) == (expected or [0])


def test_unconfirmed_block_takes_the_speed_limit_and_is_on_sight_if_either_reply_says_so(
    permission,
):
    apply_reply(permission, 1_000, changes={2: PERMIT})
    apply_reply(permission, 8_000, [2, 4], changes={4: PERMIT | {"speed_limit_kmh": 60}})
    blocks = permission.get_path([0], 8_000)
    assert [block.is_on_sight for block in blocks] == [False, True, True, False]
    assert blocks[2].speed_limit_kmh == 60


def test_superseded_reply_makes_an_unconfirmed_block_on_sight(permission):
    passage = UNKNOWN | {"is_on_sight": True, "speed_limit_kmh": 25}
    encoding = encode_reply(changes={2: passage}, mask=2)
    permission.apply_restrictions(decode_value(TrainReply, encoding))
    blocks = permission.get_path([0], 8_000)
    assert [block.is_on_sight for block in blocks] == [False, True, False, False]


def test_block_beyond_an_obstacle_was_not_permitted(permission):
    apply_reply(permission, 1_000, changes={2: OCCUPIED})
    for now_ms in (8_000, 9_000):
        apply_reply(permission, now_ms, unconfirmed=[4])
        assert list_segments(permission, now_ms) == [0, 2]
        assert list_segments(permission, now_ms, [0, 2]) == PATH


def test_given_up_or_lapsed_block_is_not_permitted_even_on_sight(permission):
    permission.retain_blocks(PATH[:2])
    apply_reply(permission, 8_000, unconfirmed=[2, 4], changes={4: PERMIT})
    assert list_segments(permission, 8_000) == [0, 2]
    apply_reply(permission, 9_000)
    apply_reply(permission, 29_000, unconfirmed=[2])
    assert list_segments(permission, 29_000) == [0]


def test_shorter_lifetime_applies_to_an_unconfirmed_block_also_after_an_open(permission):
    apply_reply(permission, 8_000, unconfirmed=[4])
    described = encode_reply(Described(), changes=dict.fromkeys(PATH[1:], UNKNOWN))
    assert permission.apply_description(decode_value(TrainReply, described))
    permission.limit_lifetime(10_000)
    assert list_segments(permission, 9_999) == PATH
    assert list_segments(permission, 10_000) == [0, 2]


def test_trailer_is_absent_or_not_zero():
    assert encode_reply(mask=2) == encode_reply() + (2).to_bytes(8, "little")
    for trailer in (bytes(8), b"\x02", bytes([2]) + bytes(8)):
        with pytest.raises(EncodingError):
            decode_value(TrainReply, encode_reply() + trailer)
