"""The client in a recovered epoch."""

import copy
import dataclasses
import json
import shutil
import subprocess

import pytest
from local_cluster import TIMEOUT_S, LocalCluster, build_programs
from test_changes import apply_change, run_vumara
from test_cluster import LAYOUT, PARAMETERS

from vumara import Client, load_cluster, load_device_keys
from vumara.chain import follow_link
from vumara.config import load_initial_cluster
from vumara.errors import EncodingError, KeysRevokedError, LayoutMismatchError

STOP_ORDER_ID = 2**32 - 1


def install_epoch(cluster):
    for path in (cluster.directory / "epoch-1").iterdir():
        if path.is_dir():
            run_vumara(cluster, f"recover install --config {path.name}/replica.toml {path}")
        else:
            shutil.copy(path, cluster.directory)


def lift_recovery_stop(cluster):
    output = run_vumara(cluster, f"dispatch --json show-restriction {STOP_ORDER_ID}")
    lift = f"lift {STOP_ORDER_ID} --serial {json.loads(output)['results'][0]['serial']}"
    run_vumara(cluster, f"dispatch --dispatcher 0 {lift}", 4)
    run_vumara(cluster, f"dispatch --dispatcher 1 {lift}")


def test_client_with_only_the_manifest_follows_inherited_changes(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        apply_change(cluster, "kept", "--add-trains 1 --replica 6 --implementation relations")
        cluster.kill_replicas()
        stale_changes = (cluster.directory / "changes.bin").read_bytes()
        for index in range(7):
            options = f"--config replica-{index}/replica.toml --output evidence-{index}"
            run_vumara(cluster, f"recover collect {options}")
        evidence = " ".join(f"evidence-{index}" for index in range(7))
        assert "No answer is lost" in run_vumara(cluster, f"recover --output epoch-1 {evidence}")
        assert not list(cluster.directory.glob("e*/**/*.key"))
        install_epoch(cluster)
        (cluster.directory / "changes.bin").write_bytes(stale_changes)
        cluster.start_replicas()
        config = load_cluster(cluster.directory)
        old_keys = {replica.public_key for replica in cluster.config.replicas}
        assert not old_keys & {replica.public_key for replica in config.replicas}
        # The manifest names the stale file's link without its change of a replica.
        assert config.configuration_number == 1
        assert config.replicas == load_initial_cluster(cluster.directory).replicas
        (cluster.directory / "changes.bin").unlink()
        config = load_cluster(cluster.directory)
        assert config.configuration_number == 0
        keys = load_device_keys(cluster.directory / "devices/trains.keys", config)
        with Client(config, keys) as client:
            client.wait_for_answers(client.add_train(0), timeout_s=TIMEOUT_S)
            client.wait_until(lambda: client.cluster.configuration_number == 1, TIMEOUT_S)
        assert run_vumara(cluster, "change sync") == "Configuration 1 is in force.\n"
        lift_recovery_stop(cluster)


def test_links_and_device_keys_of_a_lost_change_are_invalid(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        directory, added_train = cluster.directory, cluster.config.train_count + 1
        apply_change(cluster, "kept", "--add-trains 1")
        cluster.kill_replicas()
        for index in range(3):
            shutil.copytree(directory / f"replica-{index}/data", directory / f"old-{index}")
        cluster.start_replicas()
        apply_change(cluster, "lost", "--add-trains 1 --replica 6 --implementation relations")
        run_vumara(cluster, f"keys issue --train {added_train} --output lost.keys")
        run_vumara(cluster, f"keys issue --train {added_train - 1} --output kept.keys")
        cluster.kill_replicas()
        stale_changes = (directory / "changes.bin").read_bytes()
        offline_directory = directory / "offline"
        offline_directory.mkdir()
        for name in ("cluster.toml", "layout.bin", "provisioning.key"):
            shutil.copy(directory / name, offline_directory)
        run_vumara(cluster, "recover --accept-data-loss --output epoch-1 old-0 old-1 old-2")
        # The files of the ended epoch would yield the lost change's keys again.
        run_vumara(cluster, f"keys issue --train {added_train} --output invalid.keys", 1)
        install_epoch(cluster)

        # Of the second change, only the replica's implementation remains, in the cluster file.
        config = load_cluster(directory)
        assert (config.configuration_number, config.train_count) == (1, added_train)
        (directory / "changes.bin").write_bytes(stale_changes)
        config = load_cluster(directory)
        assert (config.configuration_number, config.train_count) == (1, added_train)

        length = int.from_bytes(stale_changes[16:20], "little")
        first_link, initial = stale_changes[20 : 20 + length], load_initial_cluster(directory)
        without_table = dataclasses.replace(
            initial, inherited_links=None, replicas=cluster.config.replicas
        )
        assert follow_link(without_table, first_link).configuration_number == 1
        for other in (
            dataclasses.replace(initial, inherited_links=()),
            dataclasses.replace(without_table, genesis_height=0),
        ):
            with pytest.raises(EncodingError, match="number=1 of epoch=0 was lost"):
                follow_link(other, first_link)

        cluster.start_replicas()
        assert run_vumara(cluster, "change sync") == "Configuration 1 is in force.\n"
        apply_change(cluster, "repeated", "--add-trains 1")
        # The offline machine issues no keys for the repeated change without the new cluster file.
        command = [build_programs()["vumara"], "keys", "issue", f"--train={added_train}"]
        command += ["--cluster=offline", "--output=repeated.keys"]
        for name, expected_status in [("changes.bin", 1), ("cluster.toml", 0)]:
            shutil.copy(directory / name, offline_directory)
            assert subprocess.run(command, cwd=directory).returncode == expected_status
        # The identifier in a file of the lost change may now be another device's.
        for name, expected_status in [("lost", 1), ("kept", 0), ("repeated", 0)]:
            command = [build_programs()["vumara"], "keys", "issue", f"--devices-of={name}.keys"]
            command += ["--cluster=offline", "--next-generation", f"--output={name}-next.keys"]
            assert subprocess.run(command, cwd=directory).returncode == expected_status
            assert (directory / f"{name}-next.keys").exists() == (expected_status == 0)
        config = load_cluster(directory)
        lost, kept, repeated = (
            load_device_keys(directory / f"{name}.keys", config)
            for name in ("lost", "kept", "repeated")
        )
        assert lost.keys() == repeated.keys()
        [[lost_keys], [repeated_keys]] = lost.values(), repeated.values()
        assert not set(lost_keys.keys) & set(repeated_keys.keys)
        with Client(config, kept | repeated) as client:
            for index in (added_train - 1, added_train):
                client.wait_for_answers(client.add_train(index), timeout_s=TIMEOUT_S)


def test_the_stop_order_needs_no_quota(tmp_path):
    parameters = f"{PARAMETERS}\nmax_restrictions_per_dispatcher = 1"
    with LocalCluster(tmp_path, LAYOUT, parameters) as cluster:
        for index in range(cluster.config.dispatcher_count):
            run_vumara(cluster, f"dispatch --dispatcher {index} stop-train 0 --id {index + 1}")
        cluster.kill_replicas()
        survivors = " ".join(f"replica-{index}/data" for index in range(7))
        run_vumara(cluster, f"recover --output epoch-1 {survivors}")
        install_epoch(cluster)
        cluster.start_replicas()
        lift_recovery_stop(cluster)
        for owner, identifier in [(0, 1), (1, 2)]:
            run_vumara(cluster, f"dispatch --dispatcher {owner} lift {identifier}")
        config = load_cluster(cluster.directory)
        keys = load_device_keys(cluster.directory / "devices/trains.keys", config)
        with Client(config, keys) as client:
            client.wait_for_answers(client.add_train(0), timeout_s=TIMEOUT_S)


def recover_from_copies(cluster, lose_answers):
    """Recover from 3 data directories, which are copied before `lose_answers` is called."""
    cluster.kill_replicas()
    for index in range(3):
        directory = cluster.directory
        shutil.copytree(directory / f"replica-{index}/data", directory / f"old-{index}")
    cluster.start_replicas()
    lose_answers()
    cluster.kill_replicas()
    run_vumara(cluster, "recover --accept-data-loss --output epoch-1 old-0 old-1 old-2")
    install_epoch(cluster)
    cluster.start_replicas()


@pytest.mark.xfail(strict=True, raises=KeysRevokedError, reason="journal/open-device-cases.md")
def test_keys_that_were_issued_in_advance_lock_no_device_out(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        run_vumara(cluster, "dispatch list")
        command = "keys issue --train 0 --generation 1 --output next.keys"
        recover_from_copies(cluster, lambda: run_vumara(cluster, command))
        with Client(load_cluster(cluster.directory), cluster.keys) as client:
            client.wait_for_answers(client.add_train(0), timeout_s=TIMEOUT_S)


@pytest.mark.xfail(strict=True, raises=LayoutMismatchError, reason="journal/open-device-cases.md")
def test_train_with_the_layout_of_a_lost_change_gets_a_session(tmp_path):
    def change_layout():
        layout = copy.deepcopy(LAYOUT)
        layout["blocks"][0]["platform"] = True
        (cluster.directory / "next.json").write_text(json.dumps(layout))
        apply_change(cluster, "lost", "--layout next.json")
        run_vumara(cluster, "change export-layout --output lost.bin")

    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        run_vumara(cluster, "dispatch list")
        recover_from_copies(cluster, change_layout)
        with Client(load_cluster(cluster.directory), cluster.keys) as client:
            train = client.add_train(0, cluster.directory / "lost.bin")
            client.wait_for_answers(train, timeout_s=TIMEOUT_S)
