"""Moves replicas, and restores replica 0 as "Replacing a replica" says."""

import re
import shutil

from operator_support import get_status
from rules_support import submit_change
from support import Cluster, require, wait_until


def back_up_replica(cluster: Cluster) -> None:
    replica_path, backup_path = cluster.directory / "replica-0", cluster.directory / "backup"
    shutil.copytree(replica_path, backup_path, ignore=shutil.ignore_patterns("data*"))


def submit_move(cluster: Cluster, index: int) -> None:
    """Return once the replica has exited."""
    options = [f"--replica={index}", f"--address={cluster.host}:{7500 + 4 * index}"]
    result = submit_change(cluster, options=options)
    assert result.returncode == 0, result
    cluster.processes[f"replica-{index}"].wait(60)


def restore_backup(cluster: Cluster, arguments) -> None:
    """Copy the current `changes.bin` only if the manual mentions it."""
    assert arguments.source, "--source is required"
    replica_path = cluster.directory / "replica-0"
    cluster.kill_replica(0)
    shutil.rmtree(replica_path)
    shutil.copytree(cluster.directory / "backup", replica_path)
    sections = re.split(r"(?m)^## ", (arguments.source / "docs" / "operations.md").read_text())
    if "`changes.bin`" in next(it for it in sections if it.startswith("Replacing a replica")):
        shutil.copy(cluster.directory / "changes.bin", replica_path)


def require_rejoin(cluster: Cluster) -> None:
    def has_full_margin():
        # Like systemd: a replica that learns of its own move exits.
        if cluster.processes["replica-0"].poll() is not None:
            cluster.start_replica(0)
        return get_status(cluster)["fault_margin"] == 2

    cluster.start_replica(0)
    has_rejoined = wait_until(has_full_margin, 120)
    require(has_rejoined, f"replica 0 does not rejoin:\n{cluster.run('status').stdout}")
