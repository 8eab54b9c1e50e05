"""A console whose connections have died unnoticed before a recovery."""

import contextlib
import dataclasses
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from local_cluster import TIMEOUT_S, LocalCluster
from test_adoption import copy_public_files, recover_cluster
from test_cluster import LAYOUT, PARAMETERS
from test_recovery import STOP_ORDER_ID

from vumara import Client, commands, load_cluster


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65_536):
            destination.sendall(data)


def start_relay(stack, target):
    """Return the address of a relay that hides the end of a connection, as a power loss does."""
    listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
    stack.callback(listener.shutdown, socket.SHUT_RDWR)

    def accept_clients():
        with contextlib.suppress(OSError):
            while True:
                client = stack.enter_context(listener.accept()[0])
                with contextlib.suppress(OSError):
                    server = stack.enter_context(socket.create_connection(target))
                    for pair in [(client, server), (server, client)]:
                        threading.Thread(target=copy_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_clients, daemon=True).start()
    return listener.getsockname()


@contextlib.contextmanager
def connect_through_relays(cluster):
    with contextlib.ExitStack() as stack:
        config = load_cluster(copy_public_files(cluster, "console"))
        replicas = [
            dataclasses.replace(replica, address=start_relay(stack, replica.address))
            for replica in config.replicas
        ]
        with Client(dataclasses.replace(config, replicas=tuple(replicas)), cluster.keys) as client:
            yield client


def test_idle_console_with_silent_connections_sends_its_command_to_the_new_epoch(tmp_path):
    with (
        LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster,
        connect_through_relays(cluster) as client,
    ):
        dispatcher, command = client.add_dispatcher(0), commands.WithdrawOnSight(0)
        expected = client.execute_command(dispatcher, command, TIMEOUT_S)
        recover_cluster(cluster)
        time.sleep(1)
        assert client.execute_command(dispatcher, command, TIMEOUT_S) == expected
        assert client.cluster.epoch == 1


def test_lift_that_waits_for_a_connection_spares_the_stop_of_a_later_recovery(tmp_path):
    with (
        LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster,
        connect_through_relays(cluster) as client,
        ThreadPoolExecutor() as executor,
    ):
        dispatcher = client.add_dispatcher(0)
        client.wait_for_answers(dispatcher, timeout_s=TIMEOUT_S)
        cluster.kill_replicas()
        time.sleep(1)
        lift = commands.Lift(STOP_ORDER_ID)
        reply = executor.submit(client.execute_command, dispatcher, lift, 4 * TIMEOUT_S)
        # Rule 24 ignores a wait of up to 2 s for an identifier that was never used.
        time.sleep(2)
        recover_cluster(cluster)
        assert isinstance(reply.result(), commands.Refused)
