"""A client shows its highest certificate to a replica whose history may lack it."""

import shutil

import pytest
from local_cluster import TIMEOUT_S, LocalCluster
from mock_replicas import ManualClock, certify_input, create_context, derive_keys
from test_cluster import LAYOUT, PARAMETERS

from vumara import Dispatcher
from vumara.history import HISTORY


@pytest.mark.parametrize(
    ("start_height", "executed_height", "uptime_ms", "expected"),
    [(10, 50, 1_001, False), (10, 49, 1_001, True), (49, 60, 1_000, True), (50, 60, 0, False)],
)
def test_certificate_is_shown_only_to_a_replica_that_may_lack_it(
    start_height, executed_height, uptime_ms, expected
):
    clock = ManualClock()
    context = create_context(clock)
    certify_input(Dispatcher(context, derive_keys(6)), height=50)
    certify_input(Dispatcher(context, derive_keys(7)), height=5)
    body = HISTORY.pack(start_height, executed_height, uptime_ms)
    assert bool(context.highest_certificate.encode_response(body, clock() + 1_000)) == expected


def test_train_stops_a_cluster_that_was_restored_from_old_copies(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, cluster.connect_client() as client:
        directories = [cluster.directory / f"replica-{index}" for index in range(7)]
        cluster.kill_replicas()
        for directory in directories:
            shutil.copytree(directory / "data", directory / "copy")
        cluster.start_replicas()
        client.wait_for_answers(client.add_train(0), timeout_s=TIMEOUT_S)
        cluster.kill_replicas()
        for directory in directories:
            shutil.rmtree(directory / "data")
            (directory / "copy").rename(directory / "data")
        cluster.start_replicas()
        client.wait_until(
            lambda: len(list(cluster.directory.glob("replica-*/stopped-*"))) >= 3, TIMEOUT_S
        )
