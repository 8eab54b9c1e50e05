"""Clients that a forked process has inherited."""

import contextlib
import os
import signal
import traceback

import pytest
from local_cluster import TIMEOUT_S
from test_network import EASTBOUND, Railway

import vumara
from vumara import SensorState, commands

# The child uses no lock of the other threads.
pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


def check_in_child(check):
    if (child_pid := os.fork()) == 0:
        signal.alarm(TIMEOUT_S)
        try:
            check()
        except BaseException:
            traceback.print_exc()
            os._exit(1)
        os._exit(0)
    assert os.waitpid(child_pid, 0)[1] == 0


def list_registrations(selector):
    """Return the descriptors that the kernel watches, which all processes of a selector share."""
    with open(f"/proc/self/fdinfo/{selector.fileno()}") as file:
        return sorted(line.split()[1] for line in file if line.startswith("tfd:"))


def test_forked_process_gets_errors_and_leaves_the_parent_running(tmp_path):
    with contextlib.ExitStack() as stack:
        railway, position = Railway(tmp_path, stack), EASTBOUND[2:4]
        network_train = railway.register_train(0, position)
        gateway, sensor, dispatcher = (
            railway.gateways[0],
            railway.sensors[0, 0],
            railway.dispatchers[0],
        )
        train = gateway.add_train(1)
        query = commands.ShowTrain(0)
        key_file = railway.directory / "west/devices/dispatcher-1.keys"
        keys = vumara.load_network_keys(key_file, railway.network)
        network_dispatcher = stack.enter_context(vumara.NetworkDispatcher(railway.network, keys))
        network_dispatcher.broadcast_command(query, TIMEOUT_S)
        calls = [
            lambda: network_dispatcher.stop_all(1),
            gateway.poll,
            lambda: gateway.add_dispatcher(1),
            lambda: gateway.wait_for_answers(sensor),
            lambda: gateway.execute_command(dispatcher, query),
            lambda: dispatcher.send_command(query),
            lambda: sensor.report_state(SensorState.CLEAR),
            lambda: train.send_move([0]),
            lambda: train.get_permitted_path([0]),
            lambda: network_train.get_permitted_path(position),
            lambda: network_train.send_move([]),
            lambda: network_train.send_registration(position),
            network_train.poll,
        ]

        def use_and_close_clients():
            for call in calls:
                with pytest.raises(vumara.ForkedProcessError, match="create it after the fork"):
                    call()
            for client in (gateway, network_train, network_dispatcher):
                client.close()

        selectors = [gateway._selector, network_train._selector, network_dispatcher._selector]
        expected = list(map(list_registrations, selectors))
        assert all(expected)
        check_in_child(use_and_close_clients)
        assert list(map(list_registrations, selectors)) == expected
        railway.request_path(0, EASTBOUND[2:])
        railway.wait_for_permission(0, EASTBOUND[2:])
