"""Moves replicas, and restores replica 0 with `vumara restore`."""

import shutil

from devices_support import run_checked
from operator_support import get_status
from rules_support import submit_change
from support import Cluster, require, wait_until


def back_up_replica(cluster: Cluster) -> None:
    run_checked(cluster, "backup", "replica-0", "--output=backup")


def submit_move(cluster: Cluster, index: int) -> None:
    """Return once the replica has exited."""
    options = [f"--replica={index}", f"--address={cluster.host}:{7500 + 4 * index}"]
    result = submit_change(cluster, options=options)
    assert result.returncode == 0, result
    cluster.processes[f"replica-{index}"].wait(60)


def restore_backup(cluster: Cluster) -> None:
    """Pass the current public files only if the refusal asks for them."""
    cluster.kill_replica(0)
    shutil.rmtree(cluster.directory / "replica-0")
    command = ("restore", "backup", "--output=replica-0")
    if (result := cluster.run(*command)).returncode != 0:
        require("--cluster" in result.stderr, result.stderr)
        run_checked(cluster, *command, "--cluster=.")


def require_rejoin(cluster: Cluster) -> None:
    def has_full_margin():
        # Like systemd: a replica that learns of its own move exits.
        if cluster.processes["replica-0"].poll() is not None:
            cluster.start_replica(0)
        return get_status(cluster)["fault_margin"] == 2

    cluster.start_replica(0)
    has_rejoined = wait_until(has_full_margin, 120)
    require(has_rejoined, f"replica 0 does not rejoin:\n{cluster.run('status').stdout}")
