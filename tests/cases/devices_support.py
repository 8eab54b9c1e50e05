"""Shared code of the cases about devices: sensors, requests and commands."""

import tempfile
import threading
import time
from pathlib import Path

from support import Cluster

import vumara

OCCUPIED = vumara.SensorState.OCCUPIED
DISTURBED = vumara.SensorState.DISTURBED


def run_checked(cluster: Cluster, *words, expected_status: int = 0) -> str:
    result = cluster.run(*words)
    assert result.returncode == expected_status, (words, result)
    return result.stdout


def confirm_command(cluster: Cluster, *words) -> None:
    """Send a two-dispatcher command as dispatchers 0 and 1."""
    run_checked(cluster, "dispatch", *words, "--dispatcher=0", expected_status=4)
    run_checked(cluster, "dispatch", *words, "--dispatcher=1")


def connect_client(directory: Path) -> vumara.Client:
    config, keys = vumara.load_cluster(directory), {}
    for key_file in sorted((directory / "devices").glob("*.keys")):
        keys |= vumara.load_device_keys(key_file, config)
    return vumara.Client(config, keys)


def list_permitted_segments(train: vumara.Train, occupied_segments) -> list[int]:
    return [block.segment for block in train.get_permitted_path(occupied_segments)]


class SensorGateway:
    """Reports `states`, by block, from its own thread. Other threads may edit `states`."""

    def __init__(self, directory: Path, states: dict[int, vumara.SensorState]):
        self.states = states
        self._client = connect_client(directory)
        self._sensors = {block: self._client.add_sensor(block) for block in states}
        self._is_stopped = False
        self._thread = threading.Thread(target=self._report_states, daemon=True)

    def __enter__(self):
        self._thread.start()
        self.wait_for_acknowledgements()
        return self

    def __exit__(self, *_):
        self._is_stopped = True
        self._thread.join()
        self._client.close()

    def wait_for_acknowledgements(self, timeout_s: float = 30) -> None:
        deadline = time.monotonic() + timeout_s
        while any(it.acknowledged_state != self.states[b] for b, it in self._sensors.items()):
            assert time.monotonic() < deadline, f"no acknowledgement within timeout_s={timeout_s}"
            time.sleep(0.02)

    def _report_states(self) -> None:
        while not self._is_stopped:
            for block, sensor in self._sensors.items():
                sensor.report_state(self.states[block])
            self._client.poll(0.02)


def request_path(client: vumara.Client, train: vumara.Train, path: list[int], timeout_s=15) -> None:
    """Register on `path[0]` if necessary, and repeat a move until all of `path` is permitted."""
    deadline = time.monotonic() + timeout_s
    client.wait_for_answers(train, timeout_s=timeout_s)
    while list_permitted_segments(train, path[:1]) != path:
        assert time.monotonic() < deadline, train.reply
        train.send_move(path) if train.reply.authority else train.send_registration(path[:1])
        client.wait_for_answers(train, timeout_s=timeout_s)
        time.sleep(0.05)


def list_ring_states(occupied_blocks, block_count: int = 8) -> dict[int, vumara.SensorState]:
    states = dict.fromkeys(range(block_count), vumara.SensorState.CLEAR)
    return states | dict.fromkeys(occupied_blocks, OCCUPIED)


def issue_keys(cluster: Cluster, *selection) -> Path:
    """Return a new key file outside `devices/`."""
    output = Path(tempfile.mkdtemp(dir=cluster.directory)) / "device.keys"
    run_checked(cluster, "keys", "issue", *selection, f"--output={output}")
    return output


def read_single_keys(cluster: Cluster, key_file: Path) -> vumara.DeviceKeys:
    (keys,) = vumara.load_device_keys(key_file, vumara.load_cluster(cluster.directory)).values()
    return keys
