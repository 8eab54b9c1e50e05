"""Passages and removals on the dashboard."""

import itertools

import pytest
from dashboard_support import (
    register_trains,
    report_states,
    request_path,
    search_for,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S
from playwright.sync_api import expect

from vumara import SensorState, commands


def confirm_command(client, dispatchers, command):
    """Returns the reply to the second dispatcher."""
    return [client.execute_command(each, command, TIMEOUT_S) for each in dispatchers][1]


@with_long_lifetimes
def test_shows_a_passage_through_an_occupied_block_with_its_speed(cluster, page):
    selection = page.locator("#selection")
    search_for(page, "0")
    with cluster.connect_client() as client:
        (train,), sensors = register_trains(client, [0])
        sensors |= {block: client.add_sensor(block) for block in (1, 2)}
        states = {0: SensorState.OCCUPIED, 1: SensorState.CLEAR}
        report_states(client, sensors, {2: SensorState.OCCUPIED})
        for path in ([0, 2], [0, 2, 4]):
            request_path(client, train, sensors, path, states)
        expect(selection).to_contain_text("Further ahead: Tunnel is occupied")
        expect(page.locator("#alarms")).to_contain_text("TunnelOccupied without a holder")
        dispatchers = [client.add_dispatcher(index) for index in range(2)]
        passage = commands.PermitPassage(0, (2,), 20, None, None)
        assert confirm_command(client, dispatchers, passage) == commands.Applied()
        request_path(client, train, sensors, [0, 2, 4], states | {2: SensorState.OCCUPIED})
    for expected in ("Passage on: Tunnel", "20 km/h from Tunnel", "ends after: Tunnel, 800 m"):
        expect(selection).to_contain_text(expected)
    expect(page.locator("#alarms")).not_to_contain_text("Tunnel")


@with_long_lifetimes
def test_an_occupancy_of_a_withheld_block_is_an_alarm(cluster, page):
    states = {0: SensorState.OCCUPIED, 1: SensorState.CLEAR}
    with cluster.connect_client() as client:
        (train,), sensors = register_trains(client, [0])
        request_path(client, train, sensors | {1: client.add_sensor(1)}, [0, 2], states)
    with cluster.connect_client() as client:
        train, sensors = client.add_train(0), {block: client.add_sensor(block) for block in states}
        request_path(client, train, sensors, [0], {0: SensorState.OCCUPIED})
        for state in (SensorState.CLEAR, SensorState.CLEAR, SensorState.OCCUPIED):
            report_states(client, sensors, {1: state})
        expect(page.locator("#alarms")).to_contain_text("Occupied without a holder")


@pytest.mark.parametrize(
    "parameters",
    ["permission_lifetime_ms = 3000\nremoval_wait_ms = 4000\nconfirmation_window_ms = 3600000\n"],
    ids=["short"],
)
def test_shows_each_step_of_a_removal(cluster, page):
    selection = page.locator("#selection")
    search_for(page, "0")
    with cluster.connect_client() as client:
        register_trains(client, [2])
        expect(page.locator("#standing")).to_contain_text("Train 0No contact")
        dispatchers = [client.add_dispatcher(index) for index in range(2)]
        confirm_command(client, dispatchers, commands.BeginRemoval(0))
        expect(selection).to_contain_text("Dispatchers have begun its removal")
        expect(selection).to_contain_text("Authority: none, it must not move")
        expect(page.locator("#counts")).to_contain_text("1 stopped")
        # Either dispatcher's command may be the one that confirms, once the wait has ended.
        command, senders = commands.CompleteRemoval(0), itertools.cycle(dispatchers)
        applied = commands.Applied()
        wait_until(lambda: client.execute_command(next(senders), command, TIMEOUT_S) == applied)
    expect(selection).to_contain_text("Not registeredRemoved by dispatchers")
    expect(page.locator("#alarms")).to_contain_text("BridgeOccupied without a holder")
