"""A replica that is restored from its backup rejoins, and the fault margin returns to 2.

Trigger: the operator follows the manual to the letter. The backups are made at deployment. The key
of replica 3 is replaced, and the cluster is recovered. After each of the two, one replica loses its
disk, and is restored as "Replacing a replica" says. A backup is renewed only after a procedure
whose section of the manual mentions a backup.
Expected: both restored replicas rejoin. `--control` renews the backups after both procedures. Needs
`--source`.
"""

import re
import shutil

from recovery_support import (
    install_epoch,
    kill_replicas,
    recover_cluster,
    replace_replica_key,
    wait_until_ready,
)
from support import Cluster, require, run_case


def is_backup_mentioned(arguments, file_name: str, heading: str) -> bool:
    sections = re.split(r"(?m)^## ", (arguments.source / "docs" / file_name).read_text())
    section = next(section for section in sections if section.startswith(heading))
    return bool(re.search(r"(?i)\bback(s| it| them)? ?up", section))


def create_backups(cluster) -> None:
    for index in range(7):
        backup_path = cluster.directory / f"backup-{index}"
        shutil.rmtree(backup_path, ignore_errors=True)
        shutil.copytree(
            cluster.directory / f"replica-{index}",
            backup_path,
            ignore=shutil.ignore_patterns("data*"),
        )


def find_restore_failure(cluster, index: int) -> str | None:
    """Restore replica `index` from its backup, and return the end of its log unless it rejoins."""
    kill_replicas(cluster, [index])
    shutil.rmtree(cluster.directory / f"replica-{index}")
    shutil.copytree(cluster.directory / f"backup-{index}", cluster.directory / f"replica-{index}")
    cluster.start_replica(index)
    if wait_until_ready(cluster, timeout_s=120):
        return None
    return "\n".join(cluster.read_log(f"replica-{index}").splitlines()[-3:])


def check_restored_replicas_rejoin(arguments):
    assert arguments.source, "--source is required"
    failures = {}
    with Cluster(arguments) as cluster:
        create_backups(cluster)
        cluster.start_replicas()
        replace_replica_key(cluster, 3)
        if arguments.control or is_backup_mentioned(
            arguments, "reconfiguration.md", "Replacing a replica's key"
        ):
            create_backups(cluster)
        failures["a key replacement"] = find_restore_failure(cluster, 3)
    with Cluster(arguments) as cluster:
        create_backups(cluster)
        cluster.start_replicas()
        assert wait_until_ready(cluster)
        # A ready replica may have no batch yet, and `recover` refuses an epoch without one.
        assert cluster.run("dispatch", "--timeout-s=60", "list").returncode == 0
        recovered = recover_cluster(cluster, [4, 5, 6])
        assert recovered.returncode == 0, recovered.stderr
        install_epoch(cluster)
        cluster.start_replicas()
        if arguments.control or is_backup_mentioned(arguments, "operations.md", "Recovering"):
            create_backups(cluster)
        failures["a recovery"] = find_restore_failure(cluster, 1)
    messages = [
        f"after {name} the restored replica does not rejoin:\n{log}"
        for name, log in failures.items()
        if log
    ]
    require(not messages, "\n".join(messages))


run_case(check_restored_replicas_rejoin)
