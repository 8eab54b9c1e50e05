"""The distance to the end of a train's permission."""

import dataclasses

import pytest
from mock_replicas import CLUSTER, certify_input
from test_rules import ACCEPTED, clock, encode_reply, train  # noqa: F401 - fixtures

from vumara import ConfigError, Topology

# Segment 2i runs through block i.
TOPOLOGY = Topology(CLUSTER.layout_digest, (0,) * 8, (0, 1, 2, 3), {}, (100, 200, 400, 800))


@pytest.mark.parametrize(
    ("occupied_segments", "changes", "expected_m"),
    [
        ([0], {}, 1_470),
        ([0, 3], {}, 1_370),
        ([6], {}, 770),
        ([0], {4: {"is_stopped": True}}, 270),
        ([0], {0: {"is_stopped": True}}, 0),
        ([], {}, 0),
    ],
)
def test_distance_runs_from_the_front(train, occupied_segments, changes, expected_m):  # noqa: F811
    certify_input(train, encode_reply(ACCEPTED, changes=changes))
    assert train.get_permitted_distance_m(TOPOLOGY, occupied_segments, 30) == expected_m


def test_lapse_gives_0_and_wrong_arguments_are_refused(train, clock):  # noqa: F811
    certify_input(train, encode_reply(ACCEPTED))
    for front_offset_m in (-1, float("nan")):
        with pytest.raises(ValueError, match="must be at least 0"):
            train.get_permitted_distance_m(TOPOLOGY, [0], front_offset_m)
    with pytest.raises(ConfigError, match="the train's layout"):
        train.get_permitted_distance_m(dataclasses.replace(TOPOLOGY, digest=bytes(32)), [0], 0)
    clock.now_ms += CLUSTER.permission_lifetime_ms
    assert train.get_permitted_distance_m(TOPOLOGY, [0], 30) == 0


def test_any_layout_of_the_cluster_gives_the_distance_over_its_blocks(train):  # noqa: F811
    certify_input(train, encode_reply(ACCEPTED))
    digests = frozenset([bytes(32)])
    changed = dataclasses.replace(
        CLUSTER, layout_digest=bytes([1] * 32), earlier_layout_digests=digests
    )
    train.follow_cluster(changed)
    newer = dataclasses.replace(TOPOLOGY, digest=changed.layout_digest)
    assert train.get_permitted_distance_m(newer, [0], 30) == 1_470
    older = Topology(bytes(32), (0,) * 4, (0, 1), {}, (100, 200))
    assert [train.get_permitted_distance_m(older, [it], 30) for it in (0, 4)] == [270, 0]
