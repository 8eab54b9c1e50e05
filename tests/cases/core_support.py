"""Shared code of the cases about agreement, checkpoints and vote history."""

import json
import shutil
import urllib.request
from pathlib import Path

from support import REPLICA_COUNT, Cluster, wait_until

import vumara

FIRST_TICK = 1_000_000_000_000


def get_status(cluster: Cluster, index: int) -> dict | None:
    """Return the `/status` report of replica `index`, or None if it does not respond."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{cluster.host}:{7403 + 4 * index}/status", timeout=1) as response:
            return json.load(response)
    except (OSError, ValueError):
        return None


def is_ready(cluster: Cluster, index: int) -> bool:
    return bool((get_status(cluster, index) or {}).get("is_ready"))


def wait_until_ready(cluster: Cluster, indexes=range(REPLICA_COUNT), timeout_s: float = 30) -> bool:
    return wait_until(lambda: all(is_ready(cluster, index) for index in indexes), timeout_s)


def describe_replicas(cluster: Cluster) -> str:
    lines = []
    for index in range(REPLICA_COUNT):
        if (status := get_status(cluster, index)) is None:
            lines.append(f"replica {index}: no response")
            continue
        node = status["node"]
        lines.append(
            f"replica {index}: phase={node['phase']} is_ready={status['is_ready']}"
            f" tick=FIRST_TICK+{node['tick'] - FIRST_TICK} final_height={node['final_height']}"
            f" executed_height={node['executed_height']} stable_height={node['stable_height']}"
            f" transfer_count={node['transfer_count']} execution_alarm={node['execution_alarm']}"
        )
    return "\n" + "\n".join(lines)


def get_data_directory(cluster: Cluster, index: int) -> Path:
    return cluster.directory / f"replica-{index}" / "data"


def replace_replica(cluster: Cluster, index: int) -> None:
    """Follow "Replacing a replica" in docs/operations.md: start it without `data/`."""
    cluster.kill_replica(index)
    shutil.rmtree(get_data_directory(cluster, index))
    cluster.start_replica(index)


def is_answered(client: vumara.Client, device, timeout_s: float) -> bool:
    try:
        client.wait_for_answers(device, timeout_s=timeout_s)
    except TimeoutError:
        return False
    return True


def register_train(client: vumara.Client, index: int = 0):
    """Register train `index` on block `B{index}`, and return the block's sensor and the train."""
    sensor = client.add_sensor(index)
    sensor.report_state(vumara.SensorState.OCCUPIED)
    client.wait_for_answers(sensor, timeout_s=30)
    train = client.add_train(index)
    train.send_registration([2 * index])
    client.wait_for_answers(train, timeout_s=30)
    assert train.get_permitted_path(occupied_segments=[2 * index]), train.reply
    return sensor, train
