"""The client against 7 replica processes."""

import dataclasses
import json
import re
import subprocess
import sys

import pytest
from local_cluster import REPOSITORY, TIMEOUT_S, LocalCluster

from vumara import (
    ConfigError,
    KeysRevokedError,
    LayoutMismatchError,
    Sensor,
    SensorState,
    commands,
    load_cluster,
    load_device_keys,
    movement,
)

BLOCK_COUNT = 6
# Segment 2i runs forward through block i.
LAYOUT = {
    "format": "vumara-layout",
    "version": 1,
    "boundaries": [{"name": f"n{i}", "x_m": 400 * i, "y_m": 0} for i in range(BLOCK_COUNT + 1)],
    "blocks": [
        {"name": f"B{i}", "length_m": 400, "links": [[f"n{i}", f"n{i + 1}"]]}
        for i in range(BLOCK_COUNT)
    ],
}
# The largest values, so that nothing expires on a slow machine.
PARAMETERS = """
report_max_age_ms = 60000
permission_lifetime_ms = 3600000
removal_wait_ms = 7200000
confirmation_window_ms = 3600000
"""


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, PARAMETERS) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.connect_client() as client:
        yield client


def register_train(client):
    """Put train 0 on block 0. Block 4 is occupied, block 5 is silent, and the others are clear."""
    sensors = [client.add_sensor(block) for block in range(5)]
    for block, sensor in enumerate(sensors):
        sensor.report_state(SensorState.OCCUPIED if block in (0, 4) else SensorState.CLEAR)
    client.wait_for_answers(*sensors, timeout_s=TIMEOUT_S)
    train = client.add_train(0)
    train.send_registration([0])
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    assert train.reply.outcome == movement.Accepted(movement.PathEnd())
    return train


def request_path(client, train, path):
    train.send_move(path, range(len(path)))
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    return [block.segment for block in train.get_permitted_path([0])]


def report_and_request_path(client, train, path):
    """Renew the reports of `register_train`, which expire after 60 s, and send one request."""
    sensors = [device for device in client._devices.values() if isinstance(device, Sensor)]
    for sensor in sensors:
        sensor.report_state(sensor.acknowledged_state)
    client.wait_for_answers(*sensors, timeout_s=TIMEOUT_S)
    return request_path(client, train, path)


def test_grant_survives_a_restart_of_all_replicas_and_of_the_train(cluster, client):
    train = register_train(client)
    assert request_path(client, train, [0, 2, 4, 6, 8]) == [0, 2, 4, 6]
    assert train.reply.outcome == movement.Accepted(movement.Obstructed(4, movement.Occupied()))
    assert train.certificate.verify_proofs(cluster.config)

    cluster.kill_replicas()
    train.send_move([0, 2, 4])
    with pytest.raises(TimeoutError, match="replica 0: "):
        client.wait_for_answers(train, timeout_s=0.5)
    cluster.start_replicas()
    client.wait_for_answers(train, timeout_s=TIMEOUT_S)

    with cluster.connect_client() as second_client:
        restarted = second_client.add_train(0)
        second_client.wait_for_answers(restarted, timeout_s=TIMEOUT_S)
        assert restarted.reply.outcome == movement.Described()
        assert [block.segment for block in restarted.reply.authority] == [0, 2, 4]
        assert restarted.get_permitted_path([0]) == ()


def test_train_with_another_layout_or_none_gets_no_session(cluster, client, tmp_path):
    (tmp_path / "other").mkdir()
    other = LocalCluster(tmp_path / "other", {**LAYOUT, "blocks": LAYOUT["blocks"][::-1]})
    train = client.add_train(0, other.directory / "layout.bin")
    train.send_registration([0])
    with pytest.raises(LayoutMismatchError, match="layout of device=6"):
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    assert train.reply is None
    (cluster.directory / "layout.bin").unlink()
    with pytest.raises(ConfigError, match=r"layout\.bin"):
        client.add_train(1)


def test_documented_example(cluster):
    document = (REPOSITORY / "docs/clients.md").read_text()
    example = re.search("```python\n(.*?)```", document, re.DOTALL)[1]
    output = subprocess.check_output([sys.executable, "-c", example], cwd=cluster.directory.parent)
    assert output == b"[0, 2]\n"


def test_restarted_sensor_is_clear_after_one_report(cluster, client, monkeypatch):
    monkeypatch.setattr("vumara.client.SESSION_WAIT_BUDGET_S", TIMEOUT_S)
    train = register_train(client)
    with cluster.connect_client() as gateway:
        sensor = gateway.add_sensor(1)
        sensor.report_state(SensorState.CLEAR)
        gateway.wait_for_answers(sensor, timeout_s=TIMEOUT_S)
    assert request_path(client, train, [0, 2]) == [0, 2]


def test_wait_for_a_repeated_occupied_succeeds_only_until_the_sensor_is_fenced(cluster):
    def report_state(gateway, sensor, state, timeout_s=TIMEOUT_S):
        sensor.report_state(state)
        gateway.wait_for_answers(sensor, timeout_s=timeout_s)

    with cluster.connect_client() as gateway, cluster.connect_client() as successor:
        # No repetition is ever due.
        gateway.cluster = dataclasses.replace(gateway.cluster, report_interval_ms=10**9)
        sensor = gateway.add_sensor(1)
        for _ in range(2):
            report_state(gateway, sensor, SensorState.OCCUPIED)
        report_state(successor, successor.add_sensor(1), SensorState.CLEAR)
        with pytest.raises(TimeoutError):
            report_state(gateway, sensor, SensorState.OCCUPIED, timeout_s=0.5)


def test_every_command(client):
    train = register_train(client)
    dispatchers = [client.add_dispatcher(0), client.add_dispatcher(1)]

    def execute(command, sender=0):
        return client.execute_command(dispatchers[sender], command, TIMEOUT_S)

    def confirm(command):
        assert isinstance(execute(command), commands.AwaitingConfirmation)
        return execute(command, sender=1)

    restrictions = [
        (commands.Closure((3,)), commands.ClosureKind()),
        (commands.StopBlocks((2,)), commands.StopBlocksKind()),
        (commands.SpeedLimit((1, 2), 40), commands.SpeedLimitKind(40)),
        (commands.StopTrain(1), commands.StopTrain(1)),
        (commands.StopAll(), commands.StopAll()),
    ]
    assert request_path(client, train, [0, 2, 4]) == [0, 2, 4]
    summaries = []
    for index, (restriction, kind) in enumerate(restrictions):
        block_count = len(getattr(restriction, "blocks", ()))
        summary = commands.RestrictionSummary(index, 0, kind, block_count, True)
        assert execute(commands.Impose(index, restriction)) == commands.Imposed(summary)
        details = execute(commands.ShowRestriction(index))
        assert details == commands.RestrictionDetails(summary, restriction)
        summaries.append(summary)
    assert execute(commands.ListRestrictions(0)) == commands.RestrictionPage(tuple(summaries), None)
    assert request_path(client, train, [0, 2, 4, 6]) == []
    assert execute(commands.Lift(4)) == commands.Applied()
    assert request_path(client, train, [0, 2, 4, 6]) == [0, 2]
    expected = commands.BlockDetails(0, movement.Detection.CLEAR, None, 40, True)
    assert execute(commands.ShowBlock(2)) == expected
    assert execute(commands.ShowBlock(9)) == commands.Refused(commands.UnknownBlock(9))

    assert confirm(commands.PermitOnSight(0, (5,))) == commands.Applied()
    record = commands.TrainRecord(commands.Active(), (0, 2, 4), (5,))
    assert execute(commands.ShowTrain(0)) == commands.TrainDetails(record, 0)
    assert execute(commands.WithdrawOnSight(0)) == commands.Applied()
    assert confirm(commands.BeginRemoval(0)) == commands.Applied()
    assert isinstance(execute(commands.ShowTrain(0)).record.status, commands.Removing)
    assert isinstance(execute(commands.CompleteRemoval(0)).reason, commands.RemovalTooEarly)
    assert request_path(client, train, [0, 2]) == []
    assert confirm(commands.ReinstateTrain(0)) == commands.Applied()
    assert request_path(client, train, [0, 2]) == [0, 2]

    device = commands.TrainDevice(0)
    assert confirm(commands.RevokeKeys(device)) == commands.KeysRevoked(device)
    train.send_move([0, 2])
    with pytest.raises(KeysRevokedError, match="generation=0"):
        client.wait_for_answers(train, timeout_s=TIMEOUT_S)
    assert train.get_permitted_path([0]) == ()


def test_files_with_bom_crlf_and_blank_lines_are_read(tmp_path):
    cluster = LocalCluster(tmp_path, LAYOUT)
    key_file = cluster.directory / "devices/trains.keys"
    for file in (cluster.directory / "cluster.toml", key_file):
        file.write_bytes(b"\xef\xbb\xbf" + file.read_bytes().replace(b"\n", b"\r\n\r\n"))
    assert load_cluster(cluster.directory) == cluster.config
    assert load_device_keys(key_file, cluster.config)[BLOCK_COUNT] == cluster.keys[BLOCK_COUNT]


def test_invalid_files_are_refused_with_the_cause(tmp_path):
    cluster = LocalCluster(tmp_path, LAYOUT)
    key_file = cluster.directory / "devices/dispatcher-0.keys"
    header, line = key_file.read_text().splitlines()
    secret = json.loads(line)["keys"][0]
    for text, expected in [
        (
            f"{header}\n{line.replace(secret, secret[2:])}",
            ":2: keys must be 32 hexadecimal digits$",
        ),
        (f"{header}\n{line}\n{line}", ":3: device=.* is listed twice"),
        (header.replace(cluster.config.cluster_id.hex(), "0" * 32), ":1: cluster_id=0+ differs"),
        (line, ":1: missing field 'format_version'"),
    ]:
        key_file.write_text(text)
        with pytest.raises(ConfigError, match=expected):
            load_device_keys(key_file, cluster.config)

    cluster_file = cluster.directory / "cluster.toml"
    first_key, second_key = re.findall('public_key = "(.*)"', cluster_file.read_text())[:2]
    cluster_file.write_text(cluster_file.read_text().replace(second_key, first_key))
    with pytest.raises(ConfigError, match="6 distinct public keys"):
        load_cluster(cluster_file)
