"""An observer keeps its key file across recoveries and key replacements.

Trigger: a replica's key is replaced in a recovered epoch.
Expected: an observer that reaches only this replica fetches its batches.
"""

from clients_support import replace_replica_key, run_checked
from operator_support import get_observer_metric
from recovery_support import install_epoch, kill_replicas, recover_cluster
from support import REPLICA_COUNT, Cluster, require, run_case, wait_until

import vumara


def check_observer(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        run_checked(cluster, "dispatch", "list")
        if not arguments.control:
            recovered = recover_cluster(cluster, range(REPLICA_COUNT))
            assert recovered.returncode == 0, recovered.stderr
            install_epoch(cluster)
            cluster.start_replicas()
        replace_replica_key(cluster, 0)
        kill_replicas(cluster, range(1, REPLICA_COUNT))
        cluster.start_observer()
        genesis_height = vumara.load_cluster(cluster.directory).genesis_height
        require(
            wait_until(lambda: (get_observer_metric(cluster, "height") or 0) > genesis_height, 60),
            f"the observer has fetched no batch:\n{cluster.read_log('observer')}",
        )


run_case(check_observer)
