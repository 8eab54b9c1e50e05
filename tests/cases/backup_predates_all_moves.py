"""A replica that is restored from its backup rejoins, although every address in it is outdated.

Trigger: all 7 replicas move after the backup of replica 0, which is then restored.
Expected: the fault margin returns to 2. With `--control`, replica 6 stays.
"""

from clients_support import wait_for_full_margin
from restore_support import back_up_replica, require_rejoin, restore_backup, submit_move
from support import REPLICA_COUNT, Cluster, run_case


def check_restored_replica_rejoins(arguments):
    with Cluster(arguments) as cluster:
        back_up_replica(cluster)
        cluster.start_replicas()
        wait_for_full_margin(cluster)
        for index in range(REPLICA_COUNT - arguments.control):
            submit_move(cluster, index)
            cluster.start_replica(index)
            wait_for_full_margin(cluster)
        restore_backup(cluster)
        require_rejoin(cluster)


run_case(check_restored_replica_rejoins)
