"""The client across configuration changes of 7 replica processes."""

import dataclasses
import hashlib
import json
import subprocess
import time

import pytest
from local_cluster import SHOULD_CHECK_DEADLINES, TIMEOUT_S, LocalCluster, build_programs
from mock_replicas import CLUSTER, SIGNING_KEYS, ManualClock, certify_input, derive_keys
from nacl import bindings
from test_cluster import LAYOUT, PARAMETERS, register_train, report_and_request_path, request_path

from vumara import Client, ConfigError, commands, load_cluster, load_device_keys, movement
from vumara.borsh import encode_value
from vumara.crypto import verify_cofactored_signature, verify_signature


def run_vumara(cluster, line, expected_status=0):
    command = [build_programs()["vumara"], *line.split(), "--cluster=."]
    has_session = line.startswith(("dispatch", "change confirm", "change sync"))
    if has_session and "--timeout-s" not in line and not SHOULD_CHECK_DEADLINES:
        command.append(f"--timeout-s={TIMEOUT_S}")
    result = subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)
    assert result.returncode == expected_status, result
    return result.stdout


def apply_change(cluster, name, options):
    run_vumara(cluster, f"change prepare {options} --output {name}")
    run_vumara(cluster, f"change confirm {name} --dispatcher 0", 4)
    run_vumara(cluster, f"change confirm {name} --dispatcher 1")


def upgrade_to_wrapper(cluster, program):
    """Upgrade to a script at the path `program`, which runs the present binary."""
    binary = build_programs()["vumara"]
    program.write_text(f'#!/bin/sh\nexec {binary} "$@"\n')
    for index in range(7):
        config = cluster.directory / f"replica-{index}/replica.toml"
        command = [binary, "upgrade", "stage", "--no-wait", f"--config={config}", program]
        output = subprocess.run(command, check=True, capture_output=True, text=True).stdout
    apply_change(cluster, "upgrade", f"--release {output.split('=')[1]}")


def test_a_client_follows_changes_and_rotates_its_keys(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, cluster.connect_client() as client:
        train = register_train(client)
        certificate = train.certificate
        longer = json.loads(json.dumps(LAYOUT))
        longer["boundaries"].append({"name": "end", "x_m": 9000, "y_m": 0})
        longer["blocks"].append({"name": "new", "length_m": 9, "links": [["n6", "end"]]})
        (cluster.directory / "longer.json").write_text(json.dumps(longer))
        apply_change(cluster, "first", "--layout longer.json --add-trains 1")
        output = run_vumara(cluster, "keys renew-replica --replica 0 --output renewed.key")
        public_key = output.split("public_key=")[1].strip()
        apply_change(cluster, "second", f"--replica 0 --public-key {public_key} --address [::1]:2")

        config = load_cluster(cluster.directory)
        assert config.replicas[0].public_key.hex() == public_key
        assert config.replicas[0].address == ("::1", 3)
        assert [key.public_key for key in config.replaced_keys] == [
            cluster.config.replicas[0].public_key
        ]
        assert certificate.answer.height < config.replaced_keys[0].last_height
        assert certificate.verify_proofs(config)
        with cluster.connect_client() as late_client:
            for follower in (client, late_client):
                follower.wait_until(lambda it=follower: it.cluster == config, TIMEOUT_S)
        assert report_and_request_path(client, train, [0, 2]) == [0, 2]

        run_vumara(cluster, "keys issue --train 0 --generation 1 --output next.keys")
        train.replace_keys(*load_device_keys(cluster.directory / "next.keys", config).values())
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
        assert len(train.get_permitted_path([0])) == 2
        assert report_and_request_path(client, train, [0, 2, 4]) == [0, 2, 4]

        added_train = config.train_count - 1
        run_vumara(cluster, f"keys issue --train {added_train} --sensor new --output added.keys")
        run_vumara(cluster, "change export-layout --output longer.bin")
        added_keys = load_device_keys(cluster.directory / "added.keys", config)
        # The added devices start from the original cluster file.
        with Client(cluster.config, added_keys) as added:
            sensor = added.add_sensor(6)
            sensor.report_state(1)
            added.wait_for_answers(sensor, timeout_s=TIMEOUT_S)
            other = added.add_train(added_train, cluster.directory / "longer.bin")
            other.send_registration([12])
            added.wait_for_answers(other, timeout_s=TIMEOUT_S)
            assert other.reply.outcome == movement.Accepted(movement.PathEnd())
        # They also start from the updated one.
        with Client(config, added_keys) as added:
            sensor = added.add_sensor(6)
            sensor.report_state(1)
            other = added.add_train(added_train, cluster.directory / "longer.bin")
            other.send_move([12])
            added.wait_for_answers(sensor, other, timeout_s=TIMEOUT_S)
            assert other.reply.outcome == movement.Accepted(movement.PathEnd())

    changes = cluster.directory / "changes.bin"
    changes.write_bytes(changes.read_bytes().replace(bytes.fromhex(public_key), bytes(32)))
    with pytest.raises(ConfigError, match="link number=2 has signer_count=0"):
        load_cluster(cluster.directory)


def test_unknown_is_returned_only_after_a_working_sensor_would_have_reported(monkeypatch):
    clock, keys = ManualClock(), {6: derive_keys(6)}
    cluster = dataclasses.replace(CLUSTER, report_interval_ms=20_000, report_max_age_ms=60_000)
    unknown = commands.BlockDetails(None, movement.Detection.UNKNOWN, None, None, False)
    with Client(cluster, keys, clock) as client:
        dispatcher, start_ms = client.add_dispatcher(0), clock.now_ms

        def answer_input(_):
            clock.now_ms += 100
            if dispatcher.pending:
                decision = encode_value(commands.CommandReply, unknown)
                certify_input(dispatcher, decision, height=clock.now_ms)

        monkeypatch.setattr(client, "poll", answer_input)
        monkeypatch.setattr(time, "monotonic", lambda: clock.now_ms / 1000)
        assert client.execute_command(dispatcher, commands.ShowBlock(0)) == unknown
    assert 35_000 <= clock.now_ms - start_ms <= 35_500


def test_a_signature_with_a_small_order_component_counts_in_a_link():
    key, nonce = SIGNING_KEYS[0], (7).to_bytes(32, "little")
    public_key = bytes(key.verify_key)
    secret = bindings.crypto_sign_ed25519_sk_to_curve25519(bytes(key) + public_key)
    point = bindings.crypto_scalarmult_ed25519_base_noclamp(nonce)
    point = bindings.crypto_core_ed25519_add(point, (2**255 - 20).to_bytes(32, "little"))
    digest = hashlib.sha512(point + public_key + b"link").digest()
    challenge = bindings.crypto_core_ed25519_scalar_reduce(digest)
    product = bindings.crypto_core_ed25519_scalar_mul(challenge, secret)
    signature = point + bindings.crypto_core_ed25519_scalar_add(nonce, product)
    assert not verify_signature(public_key, b"link", signature)
    assert verify_cofactored_signature(public_key, b"link", signature)
    assert not verify_cofactored_signature(public_key, b"other", signature)


def test_a_train_keeps_its_session_and_permission_through_an_upgrade(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, cluster.connect_client() as client:
        train = register_train(client)
        assert request_path(client, train, [0, 2]) == [0, 2]
        earlier = train.certificate
        upgrade_to_wrapper(cluster, tmp_path / "next")

        config = load_cluster(cluster.directory)
        client.wait_until(lambda: client.cluster == config, TIMEOUT_S)
        assert report_and_request_path(client, train, [0, 2, 4]) == [0, 2, 4]
        assert train.certificate.answer.session == earlier.answer.session
        assert earlier.verify_proofs(config)
        # The answer needs only 5 replicas.
        log_file = cluster.directory / "replica-0.log"
        client.wait_until(lambda: "directory is converted" in log_file.read_text(), TIMEOUT_S)
