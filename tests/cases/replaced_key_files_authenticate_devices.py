"""Replaced replica key files authenticate no device, and replacements lock no device out.

Trigger: all 7 keys are replaced in turn. One thief has all replaced files.
Expected: key files from before, between and after the replacements work in both clients and in an
observer, from the original cluster file. The thief's keys open no session.
"""

import itertools
import json
import shutil
import struct

from clients_support import (
    register_train,
    replace_replica_key,
    run_checked,
    run_with_two_dispatchers,
)
from sealing_support import read_master_secret
from support import REPLICA_COUNT, Cluster, require, run_case, wait_until

import vumara
from vumara.crypto import compute_mac


def copy_public_files(cluster, name):
    directory = cluster.directory / name
    directory.mkdir()
    for file_name in ("cluster.toml", "layout.bin", "genesis.snapshot"):
        shutil.copy(cluster.directory / file_name, directory)
    return directory


def issue_keys(cluster, config, *options):
    key_file = cluster.directory / "issued.keys"
    key_file.unlink(missing_ok=True)
    run_checked(cluster, "keys", "issue", *options, f"--output={key_file}")
    return vumara.load_device_keys(key_file, config)


def check_replacements(arguments):
    with Cluster(arguments) as cluster:
        cluster.start_replicas()
        config = vumara.load_cluster(copy_public_files(cluster, "train"))
        keys = vumara.load_device_keys(cluster.directory / "devices/sensors.keys", config)
        keys |= issue_keys(cluster, config, "--train=0")
        (rotated_keys,) = issue_keys(cluster, config, "--train=0", "--generation=1").values()
        stolen_secrets = [read_master_secret(cluster, index) for index in range(REPLICA_COUNT)]
        with cluster.connect_client() as running_client:
            running_train = register_train(running_client, 1, 2)
            for replica in range(REPLICA_COUNT):
                replace_replica_key(cluster, replica)
                run_checked(
                    cluster,
                    "keys",
                    "renew-replica",
                    f"--replica={replica}",
                    f"--output=abandoned-{replica}.key",
                )
                running_train.send_move([4])
                running_client.wait_for_answers(running_train, timeout_s=30)
        run_checked(cluster, "change", "prepare", "--add-trains=1", "--output=train.change")
        run_with_two_dispatchers(cluster, "change", "confirm", "train.change")
        keys |= issue_keys(cluster, config, "--train=4")

        device = config.get_dispatcher_device(0)
        stolen_keys = [
            compute_mac(each, struct.pack("<IH", device, 0)).hex() for each in stolen_secrets
        ]
        lines = [
            {"format_version": 1, "cluster_id": config.cluster_id.hex()},
            {"device": device, "generation": 0, "keys": stolen_keys},
        ]
        (cluster.directory / "stolen.keys").touch(0o600)
        (cluster.directory / "stolen.keys").write_text("\n".join(map(json.dumps, lines)))
        theft = cluster.run(
            "dispatch", "--keys=stolen.keys", "--timeout-s=3", "close", "B6", "--id=6"
        )
        require("cannot open" in theft.stderr, f"the replaced files open a session: {theft}")

        console = f"--cluster={copy_public_files(cluster, 'console')}"
        run_checked(
            cluster,
            "dispatch",
            console,
            "--keys=devices/dispatcher-0.keys",
            "close",
            "B7",
            "--id=7",
        )
        with vumara.Client(config, keys) as client:
            train = register_train(client, 0, 0)
            register_train(client, 4, 4)
            train.replace_keys(rotated_keys)
            train.send_move([0])
            client.wait_for_answers(train, timeout_s=30)
        cluster.start_observer()
        identifiers = itertools.count(8)

        def has_recorded_order():
            run_checked(cluster, "dispatch", "stop-train", "1", f"--id={next(identifiers)}")
            return cluster.run("audit", "export", "--allow-gaps").stdout

        is_recorded = wait_until(has_recorded_order, 60)
        require(is_recorded, f"the observer has no batches: {cluster.read_log('observer')}")


run_case(check_replacements)
