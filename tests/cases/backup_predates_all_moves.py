"""A replica that is restored from its backup rejoins, although every address in it is outdated.

Trigger: all 7 replicas move after the backup of replica 0, which is then restored as "Replacing a
replica" says. It gets the current `changes.bin` only if that section mentions the file.
Expected: the fault margin returns to 2. With `--control`, replica 6 stays. Needs `--source`.
"""

import re
import shutil

from clients_support import wait_for_full_margin
from operator_support import get_status
from rules_support import submit_change
from support import REPLICA_COUNT, Cluster, require, run_case, wait_until


def is_changes_file_mentioned(arguments) -> bool:
    sections = re.split(r"(?m)^## ", (arguments.source / "docs" / "operations.md").read_text())
    return "`changes.bin`" in next(it for it in sections if it.startswith("Replacing a replica"))


def move_replica(cluster: Cluster, index: int) -> None:
    options = [f"--replica={index}", f"--address={cluster.host}:{7500 + 4 * index}"]
    result = submit_change(cluster, options=options)
    assert result.returncode == 0, result
    cluster.processes[f"replica-{index}"].wait(60)
    cluster.start_replica(index)
    wait_for_full_margin(cluster)


def check_restored_replica_rejoins(arguments):
    assert arguments.source, "--source is required"
    with Cluster(arguments) as cluster:
        replica_path, backup_path = cluster.directory / "replica-0", cluster.directory / "backup"
        shutil.copytree(replica_path, backup_path, ignore=shutil.ignore_patterns("data*"))
        cluster.start_replicas()
        wait_for_full_margin(cluster)
        for index in range(REPLICA_COUNT - arguments.control):
            move_replica(cluster, index)
        cluster.kill_replica(0)
        shutil.rmtree(replica_path)
        shutil.copytree(backup_path, replica_path)
        if is_changes_file_mentioned(arguments):
            shutil.copy(cluster.directory / "changes.bin", replica_path)
        cluster.start_replica(0)

        def has_full_margin():
            # Like systemd: a replica that learns of its own move exits.
            if cluster.processes["replica-0"].poll() is not None:
                cluster.start_replica(0)
            return get_status(cluster)["fault_margin"] == 2

        has_rejoined = wait_until(has_full_margin, 120)
        require(has_rejoined, f"replica 0 does not rejoin:\n{cluster.run('status').stdout}")


run_case(check_restored_replica_rejoins)
