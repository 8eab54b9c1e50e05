"""Clients that keep the files of epoch 0 through recoveries of replica processes."""

import contextlib
import dataclasses
import shutil
import struct
from types import SimpleNamespace

import pytest
from local_cluster import TIMEOUT_S, LocalCluster, format_addresses, reserve_ports
from mock_replicas import CLUSTER, SIGNING_KEYS, derive_keys, sign_answer
from simulated_network import SimulatedNetwork
from test_changes import apply_change, run_vumara
from test_cluster import LAYOUT, PARAMETERS, register_train
from test_network import EASTBOUND, Railway
from test_recovery import STOP_ORDER_ID

from vumara import Client, ConfigError, RecoveredError, SensorState, commands, load_cluster
from vumara.address_search import SEARCH_INTERVAL_MS, AddressSearch
from vumara.config import RecoveryKeys
from vumara.crypto import compute_hash
from vumara.device import PROBE_SESSION
from vumara.errors import EncodingError
from vumara.statements import SIGNATURE, follow_statement, parse_statement
from vumara.wire import FrameType

SILENCE_S = 3


def copy_public_files(cluster, name):
    """Return the directory of a device with the cluster's present files."""
    directory = cluster.directory / name
    directory.mkdir()
    for file in ("cluster.toml", "layout.bin", "changes.bin"):
        with contextlib.suppress(FileNotFoundError):
            shutil.copy(cluster.directory / file, directory)
    return directory


def save_replicas(cluster):
    """Return a function that stops the replicas, and gives them their present files again."""
    names = [f"replica-{index}" for index in range(7)]
    cluster.kill_replicas()
    for name in names:
        shutil.copytree(cluster.directory / name, cluster.directory / "saved" / name)
    cluster.start_replicas()

    def restore_replicas():
        cluster.kill_replicas()
        for name in names:
            shutil.rmtree(cluster.directory / name)
            shutil.copytree(cluster.directory / "saved" / name, cluster.directory / name)

    return restore_replicas


def recover_cluster(cluster, options=""):
    """Replace replicas 0 to 2 by machines with new master secrets."""
    cluster.kill_replicas()
    output = f"epoch-{cluster.config.epoch + 1}"
    for index in range(3, 7):
        config = f"replica-{index}/replica.toml"
        run_vumara(cluster, f"recover collect --config {config} --output {output}-from-{index}")
        options += f" {output}-from-{index}"
    for index in range(3):
        shutil.rmtree(cluster.directory / f"replica-{index}")
    run_vumara(cluster, f"recover --output {output} {options}")
    run_vumara(cluster, f"recover install {output}")
    for name in (f"replica-{index}" for index in range(7)):
        run_vumara(cluster, f"recover install --config {name}/replica.toml {output}/{name}")
    cluster.config = load_cluster(cluster.directory)
    cluster.start_replicas()


def test_running_client_follows_two_recoveries_and_moved_replicas(tmp_path):
    ports, port_lock = reserve_ports(12)
    addresses = enumerate(format_addresses(ports).split(","))
    moves = " ".join(f"--address {index}={address}" for index, address in addresses)
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, port_lock:
        device_directory = copy_public_files(cluster, "device")
        config = load_cluster(device_directory)
        with Client(config, cluster.keys) as client:
            train, sensor = register_train(client), client.add_sensor(5)
            sender, reader = client.add_dispatcher(0), client.add_dispatcher(1)
            client.wait_for_answers(sender, reader, timeout_s=TIMEOUT_S)
            old_certificate, path = train.certificate, train.request.path
            assert train.get_permitted_path(path)
            cluster.kill_replicas()
            # It would count towards lifting the hold, which its sender has never seen.
            sender.send_command(commands.Lift(STOP_ORDER_ID))
            reader.send_command(commands.ShowTrain(0))
            sensor.report_state(SensorState.OCCUPIED)
            recover_cluster(cluster, moves)

            client.wait_for_answers(train, reader, sensor, timeout_s=TIMEOUT_S)
            with pytest.raises(RecoveredError, match=r"epoch=1.*may have executed"):
                client.wait_for_answers(sender, timeout_s=TIMEOUT_S)
            assert (sender.reply, type(reader.reply)) == (None, commands.TrainDetails)
            assert sensor.acknowledged_state is SensorState.OCCUPIED
            assert (client.cluster.epoch, train.permission.is_valid(client._clock())) == (1, False)
            reply = client.execute_command(reader, commands.Lift(STOP_ORDER_ID), TIMEOUT_S)
            assert isinstance(reply, commands.AwaitingConfirmation)
            reply = client.execute_command(sender, commands.Lift(STOP_ORDER_ID), TIMEOUT_S)
            assert reply == commands.Applied()
            train.send_move(path)
            client.wait_for_answers(train, timeout_s=TIMEOUT_S)
            assert train.get_permitted_path(path)
            client.wait_until(lambda: "7 replicas" in client.describe_connections(), TIMEOUT_S)

            for certificate in (old_certificate, train.certificate):
                assert certificate.verify_proofs(config)
                assert certificate.verify_proofs(client.cluster)
            assert not dataclasses.replace(train.certificate, statements=()).verify_proofs(config)
            lost = dataclasses.replace(client.cluster, kept_heights=((0, 0),))
            assert not old_certificate.verify_proofs(lost)
            assert_forgeries_are_refused(config, client.cluster.statements[0])
        assert load_cluster(device_directory).replicas == cluster.config.replicas

        run_vumara(cluster, "keys replace-recovery --output next")
        shutil.copy(cluster.directory / "next/recovery.bin", cluster.directory)
        keys = "--recovery-key next/recovery-0.key --recovery-key next/recovery-1.key"
        recover_cluster(cluster, keys)
        for link_directory in (config.link_directory, tmp_path / "empty"):
            stale = dataclasses.replace(config, link_directory=link_directory)
            with Client(stale, cluster.keys) as client:
                client.wait_for_answers(client.add_train(0), timeout_s=TIMEOUT_S)
                assert (client.cluster.epoch, client.cluster.recovery_keys.key_set) == (2, 1)


def assert_forgeries_are_refused(config, encoding):
    statement = parse_statement(encoding)
    content, (first, second) = statement.signed_bytes, statement.signatures[:2]
    for signed_bytes, signatures in [
        (content, [first]),
        (content, [first, first]),
        (content, [first, (second[0], first[1])]),
        (content.replace(b"127.0.0.1", b"127.0.0.2", 1), [first, second]),
    ]:
        rows = b"".join(SIGNATURE.pack(*each) for each in signatures)
        with pytest.raises(EncodingError, match="signer_count"):
            follow_statement(config, signed_bytes + struct.pack("<I", len(signatures)) + rows)
    for size in range(0, len(encoding), 7):
        with pytest.raises(EncodingError):
            follow_statement(config, encoding[:size])


@pytest.mark.parametrize("signer_count", [None, 1, 2])
def test_two_replicas_replace_the_recovery_keys_only_with_2_signatures(monkeypatch, signer_count):
    public_keys = tuple(bytes(key.verify_key) for key in SIGNING_KEYS)
    cluster = dataclasses.replace(CLUSTER, recovery_keys=RecoveryKeys(0, public_keys[:3]))
    network = SimulatedNetwork(monkeypatch, cluster=cluster)
    network.replicas[0].hello_epoch = 2**32 - 1
    if signer_count:
        statement = struct.pack("<16sIIB", CLUSTER.cluster_id, 0, 1, 1) + b"".join(public_keys[4:])
        message = b"\x09vumara-v1\x20" + compute_hash(b"vumara recovery statement", statement)
        signed = statement + struct.pack("<I", signer_count)
        for key in SIGNING_KEYS[:signer_count]:
            signed += SIGNATURE.pack(bytes(key.verify_key), key.sign(message).signature)
        network.configure_replicas(
            [0, 1], recovery_part=struct.pack("<II", len(signed), 0) + signed
        )
    dispatcher = network.client.add_dispatcher(0)
    network.run_for(10_000)
    dispatcher.send_command(commands.WithdrawOnSight(0))
    network.run_until(lambda: dispatcher.reply, 100)
    cluster = network.client.cluster
    assert (cluster.epoch, cluster.recovery_keys.key_set) == (1, signer_count == 2)
    assert network.counts["attempts"] < 150


@pytest.mark.parametrize(
    ("silent_count", "reset_interval_ms", "max_duration_ms"),
    [(0, None, 50_000), (2, None, 50_000), (6, None, 25_000), (0, 12_000, 200_000)],
)
def test_long_manifest_crosses_a_thin_link(
    monkeypatch, silent_count, reset_interval_ms, max_duration_ms
):
    """One copy takes 15 s."""
    public_keys = tuple(bytes(key.verify_key) for key in SIGNING_KEYS)
    cluster = dataclasses.replace(CLUSTER, recovery_keys=RecoveryKeys(0, public_keys[:3]))
    network = SimulatedNetwork(monkeypatch, kbit_per_s=32, cluster=cluster)
    statement, received = bytes(range(250)) * 228, []
    network.configure_replicas(hello_epoch=2)
    network.configure_replicas(range(silent_count, 7), statement=statement)
    monkeypatch.setattr(network.client, "_handle_statement", received.append)
    for elapsed_ms in range(1_000, max_duration_ms + 1, 1_000):
        network.run_for(1_000)
        if received:
            break
        if reset_interval_ms and elapsed_ms % reset_interval_ms == 0:
            network.client.disconnect()
    assert received[:1] == [statement]


def test_gateway_starts_with_the_keys_of_devices_that_the_cluster_lacks(monkeypatch):
    network = SimulatedNetwork(monkeypatch)
    client, device = network.client, CLUSTER.compute_device(0, CLUSTER.sensor_count)
    client._keys = {**client._keys, device: derive_keys(device)}
    monkeypatch.setattr(client, "_wait_for_roster", lambda *_: None)
    assert client.add_sensor(CLUSTER.sensor_count).keys.device == device
    with pytest.raises(ConfigError, match="block=5"):
        client.add_sensor(CLUSTER.sensor_count + 1)


def test_controller_that_the_cluster_lacks_is_left_out(monkeypatch, caplog):
    network = SimulatedNetwork(monkeypatch)
    client, answer_input = network.client, network.answer_input
    listed, missing = (CLUSTER.compute_device(2, index) for index in (0, CLUSTER.dispatcher_count))

    def answer_listed_device(replica, sent):
        if sent.device == missing:
            return (FrameType.PONG,)
        if sent.session == PROBE_SESSION:
            return answer_input(replica, sent)
        return sign_answer(replica, sent, struct.pack("<I", 3), height=9)

    client._keys = {device: derive_keys(device) for device in (listed, missing)}
    monkeypatch.setattr(network, "answer_input", answer_listed_device)
    monkeypatch.setattr(client, "wait_until", lambda it, _: network.run_until(it, 1_000))
    assert list(client.add_controllers([listed, missing])) == [3]
    assert f"the cluster has no device={missing}" in caplog.text


@contextlib.contextmanager
def adopt_intermediate_manifest(tmp_path):
    """Yield a cluster that two recoveries have moved away and back, and a client of the first."""

    def format_moves(addresses):
        return " ".join(f"--address {index}={it}" for index, it in enumerate(addresses))

    ports, port_lock = reserve_ports(28)
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, port_lock:
        config = load_cluster(copy_public_files(cluster, "device"))
        peer_addresses = [f"{it.address[0]}:{it.address[1] - 1}" for it in config.replicas]
        recover_cluster(cluster, format_moves(format_addresses(ports).split(",")))
        run_vumara(cluster, "dispatch list")
        stored = (cluster.directory / "recovery.bin").read_bytes()
        recover_cluster(cluster, format_moves(peer_addresses))
        with Client(config, cluster.keys) as client:
            # This is what a liar serves before any other replica has answered.
            client._handle_statement(stored[stored.index(config.cluster_id) :])
            assert client.cluster.epoch == 1
            yield cluster, client


def test_only_moved_replica_is_dialled_at_its_present_address_between_searches():
    addresses = []
    former, present = (
        SimpleNamespace(replicas=[SimpleNamespace(address=it)]) for it in ("former", "present")
    )
    search = AddressSearch([SimpleNamespace(is_ready=False, redial_replica=addresses.append)])
    search.begin_search(former, True, 0)
    for index, expected in enumerate(["former", None, "former"], 1):
        search.advance_search(present, False, index * SEARCH_INTERVAL_MS)
        assert addresses[-1] == expected


def test_intermediate_manifest_whose_addresses_are_gone_hides_no_later_one(tmp_path):
    with adopt_intermediate_manifest(tmp_path) as (cluster, client):
        client.wait_for_answers(client.add_dispatcher(0), timeout_s=TIMEOUT_S)
        assert client.cluster.replicas == cluster.config.replicas


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="journal/open-device-cases.md")
def test_restart_with_an_intermediate_manifest_finds_the_later_one(tmp_path):
    with adopt_intermediate_manifest(tmp_path) as (cluster, client):
        client._link_writer.close()
        with Client(load_cluster(cluster.directory / "device"), cluster.keys) as restarted:
            assert restarted.cluster.epoch == 1
            restarted.wait_until(lambda: restarted.cluster.epoch == 2, 8)


def report_occupancy(cluster, config, timeout_s):
    with Client(config, cluster.keys) as client:
        sensor = client.add_sensor(0)
        sensor.report_state(SensorState.OCCUPIED)
        client.wait_until(lambda: client.cluster.epoch >= cluster.config.epoch, TIMEOUT_S)
        client.wait_for_answers(sensor, timeout_s=timeout_s)


def test_sensor_reports_only_after_storing_the_manifest_and_never_to_the_old_epoch(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        config = load_cluster(copy_public_files(cluster, "device"))
        unstored = dataclasses.replace(config, link_directory=None)
        report_occupancy(cluster, config, TIMEOUT_S)
        restore_replicas = save_replicas(cluster)
        recover_cluster(cluster)
        with pytest.raises(TimeoutError, match="until the manifest of epoch=1 is stored"):
            report_occupancy(cluster, unstored, SILENCE_S)
        report_occupancy(cluster, config, TIMEOUT_S)

        restore_replicas()
        cluster.config = config
        cluster.start_replicas()
        report_occupancy(cluster, unstored, TIMEOUT_S)
        with pytest.raises(TimeoutError, match="epoch=0, expected 1"):
            report_occupancy(cluster, config, SILENCE_S)
        [manifest] = config.link_directory.iterdir()
        manifest.write_bytes(manifest.read_bytes()[:-1])
        with pytest.raises(ConfigError, match="install the cluster's newest cluster file"):
            Client(config, cluster.keys)


def test_fenced_process_stays_fenced_and_a_lost_link_is_forgotten(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster, contextlib.ExitStack() as stack:
        config = load_cluster(copy_public_files(cluster, "device"))
        old, new = (stack.enter_context(Client(config, cluster.keys)) for _ in range(2))
        trains = []
        for client in (old, new):
            trains.append(client.add_train(0))
            client.wait_for_answers(trains[-1], timeout_s=TIMEOUT_S)
        restore_replicas = save_replicas(cluster)
        apply_change(cluster, "lost", "--add-trains 1")
        new.wait_until(lambda: new.cluster.configuration_number == 1, TIMEOUT_S)
        restore_replicas()
        (cluster.directory / "changes.bin").unlink()
        recover_cluster(cluster, "--accept-data-loss")

        new.wait_until(lambda: new.cluster.epoch == 1 and trains[1].is_open, TIMEOUT_S)
        assert new.cluster.configuration_number == 0
        old.wait_until(lambda: old.cluster.epoch == 1, TIMEOUT_S)
        with pytest.raises(TimeoutError):
            old.wait_for_answers(trains[0], timeout_s=SILENCE_S)
        trains[1].send_move([])
        new.wait_for_answers(trains[1], timeout_s=TIMEOUT_S)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_train_that_has_left_an_area_repeats_the_release_that_its_recovery_has_lost(
    tmp_path, monkeypatch, is_restarted
):
    monkeypatch.setattr("vumara.network_train.EPOCH_CHECK_INTERVAL_MS", 1_000)
    with contextlib.ExitStack() as stack:
        railway = Railway(tmp_path, stack)
        train = railway.register_train(0, EASTBOUND[5:6])
        railway.request_path(0, EASTBOUND[5:])
        railway.wait_for_permission(0, EASTBOUND[5:])
        restore_replicas = save_replicas(railway.areas[1])
        railway.place_train(0, EASTBOUND[6:7])
        railway.request_path(0, EASTBOUND[6:])
        railway.wait_until(lambda: 1 not in train.connected_areas)
        if is_restarted:
            # This process sends the area no request, since its old epoch shows no block.
            train = railway.start_process(0)
            railway.wait_until(lambda: all(train.replies))
            railway.request_path(0, EASTBOUND[6:])
            railway.wait_until(lambda: 1 not in train.connected_areas)
        restore_replicas()
        recover_cluster(railway.areas[1], "--accept-data-loss")

        def count_held_blocks():
            return len(railway.execute_command(1, commands.ShowTrain(0)).record.path)

        gateway, dispatcher = railway.gateways[1], railway.dispatchers[1]
        reply = gateway.execute_command(dispatcher, commands.ShowTrain(0), TIMEOUT_S)
        assert len(reply.record.path) == 1
        railway.wait_until(lambda: count_held_blocks() == 0)
        assert train.epochs == (0, 1, 0)
        railway.wait_for_permission(0, EASTBOUND[6:])
