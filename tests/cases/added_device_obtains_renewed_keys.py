"""A device that is added after key replacements obtains the key of every replica.

Trigger: 5 replicas get new master secrets, and a change then adds two trains. One key file is
issued from a backup of `provisioning.key` that predates the replacements, the other after a
recovery.
Expected: both trains, and one with a key file from `init`, open sessions. A renewal that cannot
derive their keys is refused.
"""

import shutil

from clients_support import replace_replica_key, run_checked, run_with_two_dispatchers
from recovery_support import install_epoch, recover_cluster
from support import REPLICA_COUNT, Cluster, PromiseBrokenError, require, run_case


def issue_keys(cluster, train_index, *options):
    output = f"--output=devices/train-{train_index}.keys"
    run_checked(cluster, "keys", "issue", f"--train={train_index}", output, *options)


def require_sessions(cluster, train_indexes):
    with cluster.connect_client() as client:
        for index in train_indexes:
            try:
                client.wait_for_answers(client.add_train(index), timeout_s=30)
            except TimeoutError as error:
                raise PromiseBrokenError(f"train={index} has no session: {error}") from None


def check_added_devices(arguments):
    with Cluster(arguments, init_options=["--spare-train-count=0"]) as cluster:
        directory = cluster.directory
        cluster.start_replicas()
        shutil.copy(directory / "provisioning.key", directory / "backup.key")
        for replica in range(5):
            replace_replica_key(cluster, replica)
        run_checked(cluster, "change", "prepare", "--add-trains=2", "--output=trains.change")
        run_with_two_dispatchers(cluster, "change", "confirm", "trains.change")
        provisioning_file = "provisioning.key" if arguments.control else "backup.key"
        issue_keys(cluster, 4, f"--provisioning={provisioning_file}")
        require_sessions(cluster, [0, 4])

        recovered = recover_cluster(cluster, range(REPLICA_COUNT))
        assert recovered.returncode == 0, recovered.stderr
        install_epoch(cluster)
        (directory / "changes.bin").unlink()
        renewed = cluster.run("keys", "renew-replica", "--replica=6", "--output=unused.key")
        require(
            renewed.returncode != 0 and "changes.bin has change_count=0" in renewed.stderr,
            f"a renewal without the inherited changes was not refused: {renewed}",
        )
        shutil.copy(directory / "epoch-1/changes.bin", directory)
        cluster.start_replicas()
        issue_keys(cluster, 5)
        require_sessions(cluster, [0, 4, 5])


run_case(check_added_devices)
