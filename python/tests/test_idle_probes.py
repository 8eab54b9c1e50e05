"""An idle device whose answers take longer than the interval between its probes."""

import pytest
from mock_replicas import (
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    get_pending_input,
    send_votes,
)

from vumara import Dispatcher, commands
from vumara.heights import NO_HEIGHT
from vumara.wire import SessionOutcome

INTACT_SESSION = {"outcome": SessionOutcome.SESSION_MISMATCH, "session": 1}
LOST_SESSION = {"outcome": SessionOutcome.SESSION_MISMATCH, "session": 0}


def start_idle_device(duration_ms):
    clock, probes = ManualClock(0), []
    device = Dispatcher(create_context(clock), derive_keys(6))
    certify_input(device)
    while clock.now_ms < duration_ms:
        clock.now_ms += 100
        probes.extend(filter(None, [device.poll_probe()]))
    assert len(probes) == duration_ms // 3_000
    return device, clock, probes


@pytest.mark.parametrize(
    ("query_ms", "expected"), [(9_999, 500), (10_000, 600), (13_000, NO_HEIGHT)]
)
def test_idle_probe_counts_after_the_next_one_and_dates_its_own_height(query_ms, expected):
    device, clock, probes = start_idle_device(6_500)
    certify_input(device, sent=probes[0], height=500, **INTACT_SESSION)
    certify_input(device, sent=probes[1], height=600, **INTACT_SESSION)
    clock.now_ms = query_ms
    device.send_command(commands.ShowBlock(0))
    assert get_pending_input(device).reference_height == expected


def test_idle_probe_ends_with_its_window_and_with_its_session():
    device, _, probes = start_idle_device(12_500)
    certify_input(device, sent=probes[0], **LOST_SESSION)
    assert device.is_open
    certify_input(device, sent=probes[1], **LOST_SESSION)
    assert not device.is_open
    certify_input(device)
    certify_input(device, sent=probes[2], **LOST_SESSION)
    assert device.is_open


def test_vote_on_an_earlier_probe_ends_with_its_connection():
    device, _, probes = start_idle_device(6_500)
    send_votes(device, [0, 1], sent=probes[0], **LOST_SESSION)
    device.discard_votes(0)
    send_votes(device, [2], sent=probes[0], **LOST_SESSION)
    assert device.is_open
    send_votes(device, [3], sent=probes[0], **LOST_SESSION)
    assert not device.is_open
