"""An observer and its audit log across two builds with different protocols and state formats."""

import json
import subprocess
import sys
import time
from pathlib import Path

from local_cluster import REPOSITORY, TIMEOUT_S, LocalCluster, build_programs
from test_changes import apply_change
from test_cluster import LAYOUT, PARAMETERS, register_train, report_and_request_path, request_path

SETTINGS = "\n[consensus]\ncheckpoint_interval_ms = 500\n"


def wait_until(is_done):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_done():
        assert time.monotonic() < deadline, f"timeout_s={TIMEOUT_S} has passed"
        time.sleep(0.1)


def upgrade_cluster(cluster, name, program):
    targets = [f"--config=replica-{index}/replica.toml" for index in range(7)]
    for options in [*([it, "--no-wait"] for it in targets), ["--log=audit"]]:
        command = [build_programs()["vumara"], "upgrade", "stage", *options, program]
        output = subprocess.check_output(command, cwd=cluster.directory, text=True)
    apply_change(cluster, name, f"--release {output.split('=')[1]}")


def count_segments_after(log_file, upgrade_count):
    parts = log_file.read_text().split("following an upgrade")
    return parts[-1].count("started a segment") if len(parts) == upgrade_count + 1 else 0


def test_an_observer_follows_to_another_release_and_back_without_a_gap(tmp_path):
    command = [sys.executable, REPOSITORY / "scripts/build_second_release.py"]
    second = Path(subprocess.check_output(command, text=True).strip()) / "vumara"
    first, log_file = build_programs()["vumara"], tmp_path / "observer.log"
    cluster = LocalCluster(tmp_path, LAYOUT, PARAMETERS)
    for config in cluster.directory.glob("replica-*/replica.toml"):
        config.write_text(config.read_text() + SETTINGS)

    def start_observer(*options):
        command = [first, "observer", "--cluster=.", "--listen=127.0.0.1:0", *options]
        with log_file.open("a") as log:
            return subprocess.Popen(command, cwd=cluster.directory, stdout=log, stderr=log)

    with cluster, cluster.connect_client() as client:
        # This limit starts a segment every 64 KiB, with a snapshot in the running release's format.
        observer = start_observer("--max-log-mib=1")
        try:
            train = register_train(client)
            wait_until(
                lambda: request_path(client, train, [0]) and count_segments_after(log_file, 0) > 1
            )
            upgrade_cluster(cluster, "up", second)
            wait_until(
                lambda: request_path(client, train, [0]) and count_segments_after(log_file, 1)
            )
            observer.terminate()
            observer.wait()
            # Now only the unreadable snapshot can end a segment.
            observer = start_observer()
            upgrade_cluster(cluster, "down", first)
            wait_until(lambda: count_segments_after(log_file, 2))
            assert report_and_request_path(client, train, [0, 2]) == [0, 2]
        finally:
            observer.terminate()
            observer.wait()

    command = [second, "audit", "verify", "--json", "--cluster=."]
    summary = json.loads(subprocess.check_output(command, cwd=cluster.directory))
    assert (summary["gaps"], summary["change_count"]) == ([], 2)
    assert summary["matched_checkpoint_count"] == summary["segment_count"] - 1 >= 3
