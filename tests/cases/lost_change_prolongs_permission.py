"""A change that a recovery has lost prolongs no permission, in Python or Rust.

Trigger: the lost change raised `permission_lifetime_ms`. Trains 0 and 2 keep its `changes.bin`.
Trains 4 and 6 get its Link frame on a connection. All four then lose contact, and are removed.
Expected: none is permitted a block that its successor is permitted. The control omits both.
"""

import contextlib
import json
import shutil
import socket
import subprocess
import time

from clients_support import DeviceProxies, poll_for
from devices_support import (
    SensorGateway,
    issue_keys,
    list_permitted_segments,
    list_ring_states,
    read_single_keys,
    request_path,
)
from recovery_support import recover_from_survivors, stop_survivors
from rules_support import run_dispatch, submit_change
from support import Cluster, build_ring_layout, require, run_case, wait_until

import vumara
from vumara.wire import FrameType, encode_frame, pop_frame

PARAMETERS = "permission_lifetime_ms = 2000\nremoval_wait_ms = 3000\n"
RAISED_PARAMETERS = "permission_lifetime_ms = 120000\nremoval_wait_ms = 130000\n"
# Train `i` stands on block `4 * i` if `i` is even. Train `i + 1` faces it, 3 blocks ahead.
TRAIN_INDEXES = (0, 2, 4, 6)
BLOCK_COUNT = 32


def record_link_frame(cluster) -> bytes:
    """Return the Link frame that replica 0 sends after its Hello."""
    buffer = bytearray()
    with socket.create_connection((cluster.host, 7401), 30) as connection:
        while data := connection.recv(4096):
            buffer += data
            while frame := pop_frame(buffer):
                if frame[0] == FrameType.LINK:
                    return encode_frame(*frame)
    raise AssertionError("replica 0 sent no link")


def start_python_train(cluster, directory, index, on_connected, stack):
    """Return a function that lists the train's permitted segments without I/O."""
    keys = read_single_keys(cluster, issue_keys(cluster, f"--train={index}"))
    client = stack.enter_context(vumara.Client(vumara.load_cluster(directory), {keys.device: keys}))
    train, rear = client.add_train(index), 8 * index
    client.wait_for_answers(train, timeout_s=30)
    on_connected()
    poll_for(0.2, client)
    request_path(client, train, [rear, rear + 2, rear + 4], timeout_s=60)
    return lambda: list_permitted_segments(train, [rear])


def start_rust_train(cluster, directory, index, on_connected, _stack):
    """Like `start_python_train`."""
    command = [cluster.binary.with_name("examples") / "piped_train", directory / "cluster.toml"]
    command.append(issue_keys(cluster, f"--train={index}"))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    process, rear = cluster.start_process(f"train-{index}", command, **pipes), 8 * index
    assert process.stdout.readline(), cluster.read_log(f"train-{index}")
    on_connected()

    def list_segments(*path):
        print(rear, *path, file=process.stdin, flush=True)
        return json.loads(process.stdout.readline())

    path = [rear, rear + 2, rear + 4]
    assert wait_until(lambda: list_segments(*path) == path, 60), f"train={index} is not permitted"
    return list_segments


def remove_trains(cluster) -> None:
    for command in ("begin-removal", "complete-removal"):
        for index in TRAIN_INDEXES:
            words = (cluster, command, index)
            assert wait_until(lambda words=words: run_dispatch(*words).returncode == 4, 60), command
            assert run_dispatch(*words, dispatcher=1).returncode == 0, command


def check_exclusion(arguments):
    layout, options = build_ring_layout(BLOCK_COUNT), ["--train-count=8"]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(arguments, layout, PARAMETERS, options))
        cluster.start_replicas()
        stop_survivors(cluster)
        provisioning = (cluster.directory / "provisioning.key").read_bytes()
        assert submit_change(cluster, parameters=RAISED_PARAMETERS).returncode == 0
        frame, stale_directory = record_link_frame(cluster), arguments.directory / "stale"
        stale_directory.mkdir()
        if not arguments.control:
            shutil.copy(cluster.directory / "changes.bin", stale_directory)
        # If `recover` saw the lost link or its record, the fences would last for its removal wait.
        (cluster.directory / "changes.bin").unlink()
        (cluster.directory / "key-records.toml").unlink()
        (cluster.directory / "provisioning.key").write_bytes(provisioning)
        recover_from_survivors(cluster)
        for name in ("cluster.toml", "layout.bin"):
            shutil.copy(cluster.directory / name, stale_directory)

        occupied_blocks = [4 * index + offset for index in TRAIN_INDEXES for offset in (0, 3)]
        states = list_ring_states(occupied_blocks, BLOCK_COUNT)
        stack.enter_context(SensorGateway(cluster.directory, states))
        proxies = stack.enter_context(DeviceProxies(cluster))

        def replay_link():
            time.sleep(0.2)
            proxies.send_to_devices(6, b"" if arguments.control else frame)

        readers = {
            0: start_python_train(cluster, stale_directory, 0, lambda: None, stack),
            2: start_rust_train(cluster, stale_directory, 2, lambda: None, stack),
            4: start_python_train(cluster, proxies.directory, 4, replay_link, stack),
            6: start_rust_train(cluster, proxies.directory, 6, replay_link, stack),
        }
        remove_trains(cluster)
        client = stack.enter_context(cluster.connect_client())
        for index, list_segments in readers.items():
            path = [8 * index + 7, 8 * index + 5, 8 * index + 3]
            request_path(client, client.add_train(index + 1), path, timeout_s=60)
            segments = list_segments()
            require(not segments, f"the removed train={index} is permitted {segments=}")


run_case(check_exclusion)
