"""The layout that the client derives from `changes.bin` equals the one that `vumara` exports."""

import copy
import json
import shutil
import struct
from pathlib import Path

import pytest
from local_cluster import LocalCluster
from mock_replicas import derive_keys
from test_changes import run_vumara
from test_cluster import PARAMETERS

from vumara import ConfigError, NetworkTrain, load_cluster, load_network, load_topology
from vumara.chain import CHANGES_PREAMBLE, RELEASED_CHANGES_PREAMBLE, read_changes
from vumara.layout_changes import load_current_topology

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/changed-layout"


def create_block(name, start, end, length_m=400):
    return {"name": name, "length_m": length_m, "links": [[f"n{start}", f"n{end}"]]}


def list_layouts():
    """Return a line, and its states after changes that need versions 1, 2, 4 and 1 of the file."""
    boundaries = [{"name": f"n{x}", "x_m": 100 * x, "y_m": 0} for x in (0, 4, 8, 12)]
    blocks = [create_block(f"B{x // 4}", x, x + 4) for x in (0, 4, 8)]
    line = {"format": "vumara-layout", "version": 4, "boundaries": boundaries, "blocks": blocks}
    split = copy.deepcopy(line)
    split["boundaries"].append({"name": "n6", "x_m": 600, "y_m": 0})
    split["blocks"][1:2] = [create_block("B1a", 4, 6, 200), create_block("B1b", 6, 8, 200)]
    station = copy.deepcopy(split)
    station["blocks"][0] |= {"platform": True, "station": "Nord"}
    curved = copy.deepcopy(station)
    curved["blocks"][3]["link_details"] = [{"line_speeds_kmh": [40, None], "curve": [[1000, 3]]}]
    return [line, split, station, curved, split]


def test_each_change_leads_to_the_exported_layout(tmp_path):
    first, *others = list_layouts()
    with LocalCluster(tmp_path, first, PARAMETERS) as cluster:
        directory = cluster.directory
        run_vumara(cluster, "dispatch close B1")
        for number, layout in enumerate(others):
            (directory / "next.json").write_text(json.dumps(layout))
            run_vumara(cluster, f"change prepare --layout next.json --output {number}.change")
            run_vumara(cluster, f"change confirm {number}.change --dispatcher 0", 4)
            run_vumara(cluster, f"change confirm {number}.change --dispatcher 1")
            run_vumara(cluster, f"change export-layout --output {number}.bin")
            expected = load_topology(directory / f"{number}.bin")
            assert load_current_topology(load_cluster(directory)) == expected
            shutil.copy(directory / "changes.bin", directory / f"{number}.changes")
        for number in range(len(others)):
            shutil.copy(directory / f"{number}.bin", directory / "layout.bin")
            assert load_current_topology(load_cluster(directory)) == expected
        # The export is newer than the links.
        shutil.copy(directory / "2.bin", directory / "layout.bin")
        shutil.copy(directory / "0.changes", directory / "changes.bin")
        assert load_current_topology(load_cluster(directory)) == load_topology(directory / "2.bin")


def write_changes(file, preamble, link, difference):
    strings = (struct.pack("<I", len(it)) + it for it in (link, difference))
    file.write_bytes(preamble + struct.pack("<I", 1) + b"".join(strings))


def test_file_of_version_1_is_applied_and_a_wrong_difference_is_not(tmp_path, caplog):
    directory = shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "cluster")
    file, cluster = directory / "changes.bin", load_cluster(directory)
    ((link, difference),) = read_changes(file)[1]
    assert load_current_topology(cluster).digest == cluster.layout_digest
    # Version 1 has no checksum, and ends with the added block's station and 3 empty lists.
    released = b"\1" + difference[32:].rstrip(b"\0") + bytes(3 + 2 + 12)
    write_changes(file, RELEASED_CHANGES_PREAMBLE, link, released)
    assert load_current_topology(cluster).digest == cluster.layout_digest
    assert not caplog.text
    for wrong in (b"", released[:20], released[:9] + b"\x55" + released[10:]):
        write_changes(file, RELEASED_CHANGES_PREAMBLE, link, wrong)
        with pytest.raises(ConfigError, match="vumara change sync"):
            load_current_topology(cluster)


def test_network_with_a_missing_difference_loads_but_starts_no_train(tmp_path, caplog):
    directory = shutil.copytree(FIXTURE_DIRECTORY, tmp_path / "cluster")
    ((link, _),) = read_changes(directory / "changes.bin")[1]
    write_changes(directory / "changes.bin", CHANGES_PREAMBLE, link, b"")
    (tmp_path / "network.toml").write_text(
        'format_version = 1\n[[areas]]\nname = "a"\ncluster_file = "cluster/cluster.toml"\n'
        f'cluster_id = "{load_cluster(directory).cluster_id.hex()}"\n'
    )
    network = load_network(tmp_path)
    assert "vumara change sync" in caplog.text
    device = network.areas[0].cluster.get_train_device(0)
    with pytest.raises(ConfigError, match="area 'a' has no current layout"):
        NetworkTrain(network, [{device: derive_keys(device)}], 0)
