"""The network dispatcher against the 3 areas of `test_network`."""

import contextlib
import dataclasses
import resource

import pytest
from local_cluster import TIMEOUT_S
from test_adoption import recover_cluster
from test_network import EASTBOUND, Railway
from test_recovery import STOP_ORDER_ID

import vumara
from vumara import AreaStatus, commands
from vumara.client import read_monotonic_ms
from vumara.train_location import is_train_confined

APPLIED, NOT_AUTHORIZED = AreaStatus.APPLIED, AreaStatus.NOT_AUTHORIZED


@pytest.fixture
def railway(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Railway(tmp_path, stack)


def create_dispatcher(railway, index, clock=read_monotonic_ms):
    key_file = railway.directory / f"west/devices/dispatcher-{index}.keys"
    keys = vumara.load_network_keys(key_file, railway.network)
    return railway.stack.enter_context(vumara.NetworkDispatcher(railway.network, keys, clock))


def list_statuses(results):
    return [result.status for result in results.values()]


def test_orders_about_a_train_state_whether_they_cover_it(railway):
    for paths, expected in [
        ({}, False),
        ({0: [0, 4]}, True),
        ({0: [4, 8], 1: []}, False),
        ({1: [0, 2]}, False),
        ({0: [0]}, False),
        ({0: [8], 1: [0, 2]}, False),
        ({0: [4, 8], 1: [0, 2]}, True),
        ({0: [4, 8], 2: [0]}, False),
        ({0: [0, 100]}, False),
    ]:
        assert is_train_confined(railway.network, paths) == expected, paths
    first, second = create_dispatcher(railway, 1), create_dispatcher(railway, 2)
    railway.register_train(0, EASTBOUND[1:4])
    railway.request_path(0, EASTBOUND[1:4])
    for train, expected in [(0, True), (1, False)]:
        stop = first.stop_train(1, train, TIMEOUT_S)
        assert list_statuses(stop.areas) == [APPLIED, APPLIED, NOT_AUTHORIZED]
        assert stop.is_train_covered == expected
        railway.wait_for_permission(0, EASTBOUND[1:4] if train else [])
        conflict = second.stop_train(1, train, TIMEOUT_S)
        assert list_statuses(conflict.areas)[:2] == [AreaStatus.REFUSED] * 2
        assert list_statuses(first.lift_restriction(1, TIMEOUT_S)) == [APPLIED] * 2
    removal = first.begin_removal(1, 0, TIMEOUT_S)
    assert list_statuses(removal.areas)[:2] == [AreaStatus.AWAITING_CONFIRMATION, NOT_AUTHORIZED]
    railway.wait_for_permission(0, [])
    for dispatcher in (second, first):
        removal = dispatcher.begin_removal(1, 0, TIMEOUT_S)
        assert (removal.areas[0].status, removal.is_train_covered) == (APPLIED, False)
    # Train 1 holds nothing yet, so it may enter any area.
    removal = first.begin_removal(2, 1, TIMEOUT_S)
    assert (removal.areas[1].reply.summary.kind, removal.is_train_covered) == (
        commands.StopTrain(1),
        False,
    )

    network = dataclasses.replace(railway.network, areas=railway.network.areas[:2])
    keys = vumara.load_network_keys(railway.directory / "west/devices/dispatcher-3.keys", network)
    with vumara.NetworkDispatcher(network, keys) as outdated:
        stop = outdated.stop_train(3, 1, TIMEOUT_S)
    assert (list_statuses(stop.areas), stop.is_train_covered) == ([APPLIED] * 2, False)


def test_holding_in_an_area_without_the_order_outweighs_a_path_of_an_earlier_journey(railway):
    railway.register_train(0, EASTBOUND[:2])
    # Missing keys are like a missing link to the area of the earlier journey.
    railway.keys = [{}, *railway.keys[1:]]
    railway.register_train(0, [(1, 2)])
    railway.execute_command(1, commands.Impose(1, commands.Closure((0,))))
    stop = create_dispatcher(railway, 1).stop_train(1, 0, TIMEOUT_S)
    assert list_statuses(stop.areas)[:2] == [APPLIED, AreaStatus.REFUSED]
    assert not stop.is_train_covered


def lift_listed_restriction(dispatcher, restriction_id):
    """Lift another client's restriction by the serials that the refusals state."""
    lifts = {
        area: commands.WithSerial(result.reply.entries[0].serial, commands.Lift(restriction_id))
        for area, result in dispatcher.lift_restriction(restriction_id, TIMEOUT_S).items()
        if result.status is AreaStatus.REFUSED
    }
    return list_statuses(dispatcher.send_commands(lifts, TIMEOUT_S))


def test_lift_ends_only_the_restriction_that_its_sender_saw(railway):
    owner = create_dispatcher(railway, 1)
    owner.restrict_blocks(7, [(1, 0)], commands.StopBlocks, TIMEOUT_S)
    owner.restrict_blocks(7, [(0, 0)], commands.Closure, TIMEOUT_S)
    refused = AreaStatus.REFUSED
    results = create_dispatcher(railway, 2).lift_restriction(7, TIMEOUT_S)
    assert list_statuses(results) == [refused] * 2
    assert list_statuses(owner.lift_restriction(7, TIMEOUT_S)) == [APPLIED, refused]

    # Another dispatcher has not seen the stop, and gets its serial.
    stop = owner.restrict_blocks(8, [(0, 0)], commands.StopBlocks, TIMEOUT_S)[0]
    result = create_dispatcher(railway, 2).lift_restriction(8, TIMEOUT_S)[0]
    assert (result.status, result.reply.entries[0].serial) == (refused, stop.serial)

    # A standby fences `owner`, whose queries must not take the session back.
    standby, query = create_dispatcher(railway, 1), {0: commands.ShowRestriction(8)}
    standby.send_commands(query, TIMEOUT_S)
    for expected, timeout_s in [(AreaStatus.UNKNOWN, 10), (AreaStatus.NOT_SENT, 2)]:
        assert list_statuses(owner.send_commands(query, timeout_s)) == [expected]
    for identifier, dispatcher in enumerate([standby, owner]):
        results = dispatcher.restrict_blocks(identifier, [(0, 0)], commands.StopBlocks, TIMEOUT_S)
        assert list_statuses(results) == [APPLIED]


def test_timeout_before_the_first_probe_takes_no_session_back(railway):
    earlier, later = (create_dispatcher(railway, 1) for _ in range(2))
    query = {0: commands.ShowTrain(0)}
    for dispatcher in (earlier, later):
        assert list_statuses(dispatcher.send_commands(query, TIMEOUT_S)) == [APPLIED]
    for expected, timeout_s in [(AreaStatus.UNKNOWN, 0.5), (AreaStatus.NOT_SENT, 2)]:
        assert list_statuses(earlier.send_commands(query, timeout_s)) == [expected]
    assert list_statuses(later.send_commands(query, 0)) == [AreaStatus.UNKNOWN]
    assert list_statuses(later.send_commands(query, TIMEOUT_S)) == [APPLIED]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a fence applies only in its area")
def test_fenced_dispatcher_opens_a_first_session_only_for_a_stop(railway):
    earlier, later = (create_dispatcher(railway, 1) for _ in range(2))
    for dispatcher, area, expected in [
        (earlier, 0, APPLIED),
        (later, 0, APPLIED),
        (later, 1, APPLIED),
        (earlier, 1, AreaStatus.NOT_SENT),
    ]:
        results = dispatcher.send_commands({area: commands.ShowTrain(0)}, TIMEOUT_S)
        assert list_statuses(results) == [expected]
    for identifier, dispatcher in enumerate([later, earlier]):
        assert list_statuses(dispatcher.stop_all(identifier, TIMEOUT_S))[:2] == [APPLIED] * 2


def test_dead_area_prevents_no_first_session_in_another(railway):
    dispatcher = create_dispatcher(railway, 1)
    for area in (0, 1):
        results = dispatcher.send_commands({area: commands.ShowTrain(0)}, TIMEOUT_S)
        assert list_statuses(results) == [APPLIED]
        railway.areas[area].kill_replicas()


def test_areas_take_turns_under_a_low_file_limit(railway, monkeypatch):
    monkeypatch.setattr(resource, "getrlimit", lambda _: (32, 32))
    open_counts = []

    def read_clock():
        open_counts.append(len(dispatcher._consoles))
        return read_monotonic_ms()

    dispatcher = create_dispatcher(railway, 1, read_clock)
    assert list_statuses(dispatcher.stop_all(1, TIMEOUT_S)) == [APPLIED, APPLIED, NOT_AUTHORIZED]
    assert max(open_counts) == 1


def test_repetition_completes_an_order_that_a_dead_area_missed(railway):
    dispatcher, blocks = create_dispatcher(railway, 1), [(1, 0), (0, 3), (0, 2)]
    results = dispatcher.restrict_blocks(2, blocks, commands.Closure, TIMEOUT_S)
    assert list_statuses(results) == [APPLIED, NOT_AUTHORIZED]
    with pytest.raises(vumara.EncodingError):
        dispatcher.restrict_blocks(1, [(0, 0), (1, -1)], commands.StopBlocks)
    railway.areas[0].kill_replicas()
    for expected in (AreaStatus.UNKNOWN, AreaStatus.NOT_SENT):
        results = dispatcher.restrict_blocks(1, blocks, commands.StopBlocks, timeout_s=4)
        assert list_statuses(results) == [expected, APPLIED]
    railway.areas[0].start_replicas()
    results = dispatcher.restrict_blocks(1, blocks, commands.StopBlocks, TIMEOUT_S)
    assert list_statuses(results) == [APPLIED] * 2
    results = dispatcher.broadcast_command(commands.ShowRestriction(1), TIMEOUT_S)
    assert results[0].reply.restriction == commands.StopBlocks((2, 3))
    for expected in (APPLIED, AreaStatus.NOT_CONCERNED):
        assert list_statuses(dispatcher.lift_restriction(1, TIMEOUT_S)) == [expected] * 2
    assert list_statuses(dispatcher.stop_all(3, TIMEOUT_S)) == [APPLIED, APPLIED, NOT_AUTHORIZED]


def test_orders_reach_an_area_after_its_recovery(railway):
    railway.register_train(0, EASTBOUND[:2])
    railway.trains.pop(0).close()
    dispatchers = [create_dispatcher(railway, index) for index in (1, 2)]
    for identifier, dispatcher in enumerate(dispatchers):
        results = dispatcher.restrict_blocks(
            identifier, [(0, 0), (1, 0)], commands.StopBlocks, TIMEOUT_S
        )
        assert list_statuses(results) == [APPLIED] * 2
    recover_cluster(railway.areas[0], "--accept-data-loss")

    command = commands.Impose(9, commands.StopAll())
    reply = railway.gateways[0].execute_command(railway.dispatchers[0], command, TIMEOUT_S)
    assert isinstance(reply, commands.Imposed)
    # Both consoles still have their sessions of epoch 0.
    stop = dispatchers[0].stop_train(2, 0, TIMEOUT_S)
    assert list_statuses(stop.areas) == [APPLIED, APPLIED, NOT_AUTHORIZED]
    assert (stop.areas[0].train.path, stop.is_train_covered) == ((0, 4), False)
    lift = {0: commands.Lift(STOP_ORDER_ID)}
    [result] = dispatchers[1].send_commands(lift, TIMEOUT_S).values()
    # Rule 24 refuses it if the recovery's stop may be newer than the call.
    assert result.status in (AreaStatus.AWAITING_CONFIRMATION, AreaStatus.REFUSED)

    for dispatcher, expected in zip(
        dispatchers[::-1], [AreaStatus.AWAITING_CONFIRMATION, APPLIED], strict=True
    ):
        assert lift_listed_restriction(dispatcher, STOP_ORDER_ID) == [expected]
    # A new process has the network's files of epoch 0.
    assert lift_listed_restriction(create_dispatcher(railway, 1), 0) == [APPLIED] * 2
