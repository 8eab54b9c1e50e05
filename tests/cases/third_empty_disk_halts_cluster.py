"""Emptied disks are no faults, so 7 correct, connected replicas answer requests.

Trigger: replicas 5 and 6 lose their data directories. Before they have rejoined, replica 4 loses
its own. The 4 other replicas keep running, with intact disks.
Expected: without `vumara recover`, train 0 gets an answer within 30 s and still holds its block.
`--control` waits until replicas 5 and 6 have rejoined before it empties the third disk.
"""

import shutil

from core_support import (
    describe_replicas,
    get_data_directory,
    is_answered,
    register_train,
    replace_replica,
    wait_until_ready,
)
from support import Cluster, require, run_case


def check_service_resumes(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        with cluster.connect_client() as client:
            _, train = register_train(client)
            for index in (5, 6):
                cluster.kill_replica(index)
                shutil.rmtree(get_data_directory(cluster, index))
            if not arguments.control:
                replace_replica(cluster, 4)
            for index in (5, 6):
                cluster.start_replica(index)
            if arguments.control:
                assert wait_until_ready(cluster), describe_replicas(cluster)
                replace_replica(cluster, 4)
            train.send_move([0])
            require(
                is_answered(client, train, 30),
                f"all 7 replicas are correct, and a request has no answer after 30 "
                f"s{describe_replicas(cluster)}",
            )
            require(
                train.get_permitted_path(occupied_segments=[0]), f"train 0 lost B0: {train.reply}"
            )


run_case(check_service_resumes)
