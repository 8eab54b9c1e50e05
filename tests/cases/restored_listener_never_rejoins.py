"""A replica with `listen.peer` rejoins from a backup that precedes its move.

Trigger: replica 0 moves, and is then restored on its new machine.
Expected: the fault margin returns to 2. With `--control`, it has no `listen.peer`.
"""

import re

from clients_support import wait_for_full_margin
from restore_support import back_up_replica, require_rejoin, restore_backup, submit_move
from support import Cluster, run_case


def set_listen_address(cluster: Cluster, arguments) -> None:
    if not arguments.control:
        path = cluster.directory / "replica-0" / "replica.toml"
        text = re.sub(r"(?m)^\[listen\]\n", "", path.read_text())
        path.write_text(f'{text}\n[listen]\npeer = "{cluster.host}:7500"\n')


def check_restored_replica_rejoins(arguments):
    with Cluster(arguments) as cluster:
        back_up_replica(cluster)
        cluster.start_replicas()
        wait_for_full_margin(cluster)
        submit_move(cluster, 0)
        cluster.start_replica(0)
        wait_for_full_margin(cluster)
        restore_backup(cluster)
        set_listen_address(cluster, arguments)
        require_rejoin(cluster)


run_case(check_restored_replica_rejoins)
