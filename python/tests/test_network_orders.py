"""The network dispatcher's orders, against areas that are objects in this process.

`fixtures/changed-layout` has the public files of a cluster of 0.4.0 after a change added a block.
"""

import dataclasses
import itertools
import shutil
from pathlib import Path

import pytest
from mock_replicas import derive_keys

import vumara
from vumara import AreaStatus, commands, network_dispatcher
from vumara.network_dispatcher import AreaResult

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/changed-layout"
ORDER_ID = 7


@pytest.fixture
def restrictions(monkeypatch):
    """Replace the areas' connections. Return each area's only restriction, by its cluster_id."""
    entries, numbers = {}, itertools.count()

    class MockConsole(network_dispatcher._AreaConsole):
        def __init__(self, cluster, *_):
            self.cluster = cluster

        def close(self):
            pass

        def get_index(self):
            return 0

        def open_session(self):
            yield from ()

        def add_train_state(self, result, _):
            yield from ()
            return result

        def send_once(self, command):
            yield from ()
            return AreaResult(AreaStatus.APPLIED, execute_command(self.cluster.cluster_id, command))

    def execute_command(cluster_id, command):
        match command:
            case commands.ImposeWithReason(restriction_id, restriction, reason):
                has_blocks = isinstance(restriction, commands.StopBlocks)
                kind = commands.StopBlocksKind() if has_blocks else restriction
                summary = commands.RestrictionSummary(restriction_id, 0, kind, 1, True)
                entries[cluster_id] = commands.RestrictionEntry(
                    summary, commands.Serial(0, next(numbers)), reason
                )
                return commands.Imposed(summary)
            case commands.ListRestrictionDetails():
                page = (entries[cluster_id],) if cluster_id in entries else ()
                return commands.RestrictionDetailsPage(page, None)
            case commands.WithSerial(serial, commands.Lift()):
                assert serial == entries[cluster_id].serial
                del entries[cluster_id]
                return commands.Applied()
        raise NotImplementedError(f"command={command!r}")

    monkeypatch.setattr(network_dispatcher, "_AreaConsole", MockConsole)
    return entries


def load_single_area(directory, has_change):
    shutil.copytree(FIXTURE_DIRECTORY, directory / "area")
    if not has_change:
        (directory / "area/changes.bin").unlink()
    cluster_id = vumara.load_cluster(directory / "area").cluster_id.hex()
    (directory / "network.toml").write_text(
        "format_version = 1\n[[areas]]\n"
        f'name = "area"\ncluster_id = "{cluster_id}"\ncluster_file = "area/cluster.toml"\n'
    )
    return vumara.load_network(directory)


def create_dispatcher(network):
    return vumara.NetworkDispatcher(network, [{0: derive_keys(0)} for _ in network.areas])


@pytest.mark.parametrize("has_change", [False, True])
@pytest.mark.usefixtures("restrictions")
def test_stop_in_every_area_covers_the_train_after_a_layout_change(tmp_path, has_change):
    with create_dispatcher(load_single_area(tmp_path, has_change)) as dispatcher:
        assert dispatcher.stop_train(ORDER_ID, 0).is_train_covered


def load_two_areas(directory):
    network = load_single_area(directory, has_change=False)
    (area,) = network.areas
    cluster = dataclasses.replace(area.cluster, cluster_id=bytes(16))
    other_area = dataclasses.replace(area, name="other", cluster=cluster)
    return dataclasses.replace(network, areas=(area, other_area))


def test_lift_ends_only_the_serials_that_its_dispatcher_has_imposed(tmp_path, restrictions):
    network = load_two_areas(tmp_path)
    with create_dispatcher(network) as owner, create_dispatcher(network) as other:
        owner.restrict_blocks(ORDER_ID, [(0, 0), (1, 0)], commands.StopBlocks)
        results = other.lift_restriction(ORDER_ID)
        assert [result.status for result in results.values()] == [AreaStatus.REFUSED] * 2
        # The mock lets it replace the part in area 1.
        other.restrict_blocks(ORDER_ID, [(1, 0)], commands.StopBlocks)
        results = owner.lift_restriction(ORDER_ID)
    assert [result.status for result in results.values()] == [
        AreaStatus.APPLIED,
        AreaStatus.REFUSED,
    ]
    assert list(restrictions) == [bytes(16)]


def test_tag_equals_that_of_the_rust_client(tmp_path, restrictions):
    with create_dispatcher(load_two_areas(tmp_path)) as dispatcher:
        dispatcher.stop_all(ORDER_ID)
    assert [entry.reason for entry in restrictions.values()] == ["[areas 0x3] [order c8e7c82e]"] * 2
