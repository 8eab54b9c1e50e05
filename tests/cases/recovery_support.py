"""Shared code of the cases about `vumara recover` and backups."""

import json
import re
import shutil
import signal
import subprocess
import urllib.request
from pathlib import Path

from support import REPLICA_COUNT, Cluster, wait_until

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
        )
    return "\n" + "\n".join(lines)


def get_data_directory(cluster: Cluster, index: int) -> Path:
    return cluster.directory / f"replica-{index}" / "data"


def kill_replicas(cluster: Cluster, indexes=range(REPLICA_COUNT)) -> None:
    """Send SIGKILL to all running replicas of `indexes` before waiting for any."""
    indexes = [index for index in indexes if f"replica-{index}" in cluster.processes]
    for index in indexes:
        cluster.signal_replica(index, signal.SIGKILL)
    for index in indexes:
        cluster.kill_replica(index)


def run_machine_step(cluster: Cluster, index: int, *arguments: str) -> None:
    result = cluster.run("recover", *arguments, f"--config=replica-{index}/replica.toml")
    assert result.returncode == 0, result.stderr


def recover_cluster(cluster: Cluster, survivor_indexes, *options) -> subprocess.CompletedProcess:
    """Perform steps 1 and 2 of "Recovering from 3 or more lost disks". The output is `epoch-1`."""
    kill_replicas(cluster)
    for index in set(range(REPLICA_COUNT)) - set(survivor_indexes):
        shutil.rmtree(get_data_directory(cluster, index), ignore_errors=True)
    survivors = [f"evidence-{index}" for index in range(REPLICA_COUNT)]
    for index, name in enumerate(survivors):
        run_machine_step(cluster, index, "collect", f"--output={name}")
    return cluster.run(
        "recover", "--cluster=cluster.toml", "--output=epoch-1", *options, *survivors
    )


def install_epoch(cluster: Cluster) -> None:
    """Install `epoch-1` for all replicas and as the public files, without starting any process."""
    for index in range(REPLICA_COUNT):
        run_machine_step(cluster, index, "install", f"epoch-1/replica-{index}")
    result = cluster.run("recover", "install", "--cluster=cluster.toml", "epoch-1")
    assert result.returncode == 0, result.stderr


def lift_recovery_stop(cluster: Cluster) -> None:
    """Let trains move after the first recovery."""
    result = cluster.run("dispatch", "--json", "show-restriction", 2**32 - 1)
    assert result.returncode == 0, result.stderr
    lift = ["lift", 2**32 - 1, f"--serial={json.loads(result.stdout)['results'][0]['serial']}"]
    for dispatcher, expected in [(0, 4), (1, 0)]:
        result = cluster.run("dispatch", f"--dispatcher={dispatcher}", *lift)
        assert result.returncode == expected, result.stderr


def stop_observer_at_height(cluster: Cluster, height: int) -> None:
    """Stop the observer once its audit log has `height`. The log lacks all later batches."""

    def has_height():
        options = ("--log=audit", "--block=B0", f"--height={height}")
        return cluster.run("audit", "holder", *options).returncode == 0

    assert wait_until(has_height, 90), cluster.read_log("observer")
    cluster.kill_process("observer")


def recover_from_audit_log(cluster: Cluster) -> str:
    """Perform steps 1 to 3 of the recovery procedure without survivors. Returns the report."""
    result = recover_cluster(cluster, [], "--audit-log=audit", "--accept-data-loss")
    assert result.returncode == 0, result.stderr
    install_epoch(cluster)
    cluster.start_replicas()
    return result.stdout


def prepare_key_replacement(cluster: Cluster, index: int) -> str:
    """Write `renewed-INDEX.key`, confirm its change as dispatcher 0, and return its name."""
    renewed = cluster.run(
        "keys", "renew-replica", f"--replica={index}", f"--output=renewed-{index}.key"
    )
    assert renewed.returncode == 0, renewed.stderr
    public_key, name = re.search(r"[0-9a-f]{64}", renewed.stdout)[0], f"key-{index}.change"
    options = (f"--replica={index}", f"--public-key={public_key}", f"--output={name}")
    prepared = cluster.run("change", "prepare", *options)
    assert prepared.returncode == 0, prepared.stderr
    confirmed = cluster.run("change", "confirm", name, "--dispatcher=0")
    assert confirmed.returncode == 4, confirmed.stderr
    return name


def start_with_renewed_key(cluster: Cluster, index: int) -> None:
    kill_replicas(cluster, [index])
    (cluster.directory / f"renewed-{index}.key").rename(
        cluster.directory / f"replica-{index}/replica.key"
    )
    cluster.start_replica(index)


def replace_replica_key(cluster: Cluster, index: int) -> None:
    """Follow "Replacing a replica's key" in docs/reconfiguration.md."""
    confirmed = cluster.run(
        "change", "confirm", prepare_key_replacement(cluster, index), "--dispatcher=1"
    )
    assert confirmed.returncode == 0, confirmed.stderr
    start_with_renewed_key(cluster, index)
    assert wait_until_ready(cluster), describe_replicas(cluster)


def stop_survivors(cluster: Cluster) -> None:
    """Kill replicas 5 and 6, so that `recover_from_survivors` loses all later commands."""
    assert wait_until_ready(cluster), describe_replicas(cluster)
    assert cluster.run("dispatch", "list").returncode == 0
    kill_replicas(cluster, (5, 6))


def recover_from_survivors(cluster: Cluster) -> None:
    """Start an epoch from the disks of replicas 5 and 6, without `changes.bin` or a stop order."""
    result = recover_cluster(cluster, (5, 6), "--accept-data-loss")
    assert result.returncode == 0, result.stderr
    install_epoch(cluster)
    (cluster.directory / "changes.bin").unlink(missing_ok=True)
    cluster.start_replicas()
    lift_recovery_stop(cluster)
