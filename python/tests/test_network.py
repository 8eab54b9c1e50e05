"""The network client against 3 areas of 7 replica processes.

area 0                      area 1                  area 2
W1 ---\\                |        /--- E1 ---|--- C1 --- C2
        SW --- S1 -----|-- S2 --- SE
W2 ---/                 |        \\--- E2
"""

import contextlib
import re
import subprocess
import sys
import time

import pytest
from local_cluster import REPOSITORY, TIMEOUT_S, create_network
from test_cluster import PARAMETERS

import vumara
from vumara import EncodingError, SensorState, commands, movement

POSITIONS = {
    "w0": (0, 0), "w1": (4, 0), "v0": (0, 1), "v1": (4, 1), "s0": (8, 0), "s1": (12, 0),
    "s2": (16, 0), "e1": (20, 0), "e0": (24, 0), "f1": (20, 1), "f0": (24, 1), "c1": (28, 0),
    "c2": (32, 0),
}  # fmt: skip
BLOCKS = {
    "W1": ["w0 w1"], "W2": ["v0 v1"], "SW": ["w1 s0", "v1 s0"], "S1": ["s0 s1"],
    "S2": ["s1 s2"], "SE": ["s2 e1", "s2 f1"], "E1": ["e1 e0"], "E2": ["f1 f0"],
    "C1": ["e0 c1"], "C2": ["c1 c2"],
}  # fmt: skip
LAYOUT = {
    "format": "vumara-layout",
    "version": 1,
    "boundaries": [{"name": n, "x_m": 100 * x, "y_m": 20 * y} for n, (x, y) in POSITIONS.items()],
    "blocks": [
        {"name": name, "length_m": 400, "links": [link.split() for link in links]}
        for name, links in BLOCKS.items()
    ],
}
AREAS = {"west": ["W*", "SW", "S1"], "middle": ["S2", "SE", "E*"], "east": ["C*"]}
# From W1 to C2, and from E2 to W2.
EASTBOUND = [(0, 0), (0, 4), (0, 8), (1, 0), (1, 2), (1, 6), (2, 0), (2, 2)]
WESTBOUND = [(1, 9), (1, 5), (1, 1), (0, 9), (0, 7), (0, 3)]
MARKS = {(0, 0), (1, 6), (2, 2), (0, 3), (0, 1), (1, 8)}


class Railway:
    """The areas, their sensors, and trains that request every 500 ms."""

    def __init__(self, directory, stack):
        self.directory, self.stack = directory / "network", stack
        self.areas = [
            stack.enter_context(area)
            for area in create_network(directory, LAYOUT, AREAS, PARAMETERS)
        ]
        self.network = vumara.load_network(self.directory)
        self.keys = vumara.load_network_keys(self.directory / "trains.keys", self.network)
        self.gateways = [stack.enter_context(area.connect_client()) for area in self.areas]
        self.sensors = {
            (area, block): gateway.add_sensor(block)
            for area, gateway in enumerate(self.gateways)
            for block in range(gateway.cluster.sensor_count)
        }
        self.dispatchers = [gateway.add_dispatcher(0) for gateway in self.gateways]
        self.trains, self.paths, self.positions, self.next_request_s = {}, {}, {}, 0

    def get_block(self, area, segment):
        return area, self.network.areas[area].topology.blocks[segment // 2]

    def start_process(self, index):
        if index in self.trains:
            self.trains[index].close()
        train = vumara.NetworkTrain(self.network, self.keys, index)
        self.trains[index] = self.stack.enter_context(train)
        return train

    def place_train(self, index, segments):
        self.positions[index] = segments
        sensors = [self.sensors[self.get_block(*segment)] for segment in segments]
        self.wait_until(lambda: all(s.acknowledged_state is SensorState.OCCUPIED for s in sensors))

    def register_train(self, index, segments):
        self.place_train(index, segments)
        train = self.start_process(index)
        train.send_registration(segments)
        train.wait_for_answers(TIMEOUT_S)
        self.wait_for_permission(index, segments)
        return train

    def request_path(self, index, path):
        self.paths[index] = path
        self.trains[index].send_move(path, [i for i, each in enumerate(path) if each in MARKS])

    def list_permitted(self, index):
        blocks = self.trains[index].get_permitted_path(self.positions[index])
        return [(each.area, each.block.segment) for each in blocks]

    def list_held(self, index, area):
        return [block.segment for block in self.trains[index].replies[area].authority]

    def run_cycle(self):
        occupied = {self.get_block(*each) for own in self.positions.values() for each in own}
        for block, sensor in self.sensors.items():
            sensor.report_state(SensorState(block in occupied))
        if time.monotonic() >= self.next_request_s:
            self.next_request_s = time.monotonic() + 0.5
            for index, path in self.paths.items():
                self.request_path(index, path)
        for client in (*self.gateways, *self.trains.values()):
            client.poll(0.001)
        blocks = [self.get_block(*each) for i in self.trains for each in self.list_permitted(i)]
        assert len(blocks) == len(set(blocks)), f"a block of {blocks} is permitted to two trains"

    def wait_until(self, condition):
        deadline_s = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline_s, [each.replies for each in self.trains.values()]
            self.run_cycle()

    def wait_for_permission(self, index, expected):
        self.wait_until(lambda: self.list_permitted(index) == expected)

    def advance_train(self, index):
        """Move by one block if that is permitted, and return whether the path has ended."""
        if len(permitted := self.list_permitted(index)) > 1:
            assert permitted[-1] in MARKS, f"the permission {permitted} ends on the single track"
            self.positions[index] = permitted[1:2]
            self.request_path(index, self.paths[index][1:])
        return len(self.paths[index]) == 1

    def execute_command(self, area, command):
        self.dispatchers[area].send_command(command)
        self.wait_until(lambda: self.dispatchers[area].reply)
        return self.dispatchers[area].reply


@pytest.fixture
def railway(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Railway(tmp_path, stack)


def reverse_path(path):
    return [(area, segment ^ 1) for area, segment in reversed(path)]


def test_opposing_trains_take_the_single_track_in_turn(railway):
    paths = [EASTBOUND[:6], WESTBOUND]
    for index, path in enumerate(paths):
        railway.register_train(index, path[:1])
    for _ in range(6):
        for index, path in enumerate(paths):
            railway.request_path(index, path)
        railway.wait_until(lambda: min(railway.advance_train(0), railway.advance_train(1)))
        paths = [reverse_path(path) for path in paths]
    railway.wait_until(lambda: railway.trains[0].connected_areas == {0})
    assert railway.list_held(0, 1) == []


def test_train_waits_before_a_dead_area_and_leaves_another_one(railway):
    train = railway.register_train(0, EASTBOUND[:1])
    railway.wait_until(lambda: train.connected_areas == {0})
    railway.areas[1].kill_replicas()
    railway.request_path(0, EASTBOUND)
    railway.wait_until(lambda: train.replies[0].outcome == movement.Accepted(movement.Ready()))
    with pytest.raises(TimeoutError, match="area middle has 0 replicas connected"):
        train.wait_for_answers(timeout_s=1)
    assert (railway.list_permitted(0), railway.list_held(0, 0)) == (EASTBOUND[:1], [0])
    railway.areas[1].start_replicas()
    railway.wait_for_permission(0, EASTBOUND)

    # A new process cannot know the state of its rear in the dead area.
    railway.areas[0].kill_replicas()
    railway.place_train(0, EASTBOUND[3:4])
    railway.positions[0] = EASTBOUND[2:4]
    train = railway.start_process(0)
    railway.request_path(0, EASTBOUND[2:])
    end_s = time.monotonic() + 3
    railway.wait_until(lambda: railway.list_permitted(0) or time.monotonic() >= end_s)
    assert railway.list_permitted(0) == []
    railway.positions[0] = EASTBOUND[3:4]
    railway.request_path(0, EASTBOUND[3:])
    railway.wait_for_permission(0, EASTBOUND[3:])
    train.wait_for_answers(TIMEOUT_S)
    railway.areas[0].start_replicas()
    railway.wait_until(lambda: train.connected_areas == {1, 2})
    assert railway.list_held(0, 0) == []


def test_stop_order_follows_a_train_across_the_border_and_through_a_restart(railway):
    railway.register_train(0, EASTBOUND[4:6])
    railway.request_path(0, EASTBOUND[4:])
    railway.wait_for_permission(0, EASTBOUND[4:])
    assert railway.trains[0].get_permitted_distance_m(EASTBOUND[4:6], 150) == 250 + 2 * 400
    railway.execute_command(1, commands.Impose(1, commands.StopTrain(0)))
    railway.wait_for_permission(0, [])
    assert railway.trains[0].get_permitted_distance_m(EASTBOUND[4:6], 150) == 0
    railway.place_train(0, EASTBOUND[6:7])
    for is_restarted in (False, True):
        train = railway.start_process(0) if is_restarted else railway.trains[0]
        railway.wait_until(lambda train=train: train.replies[1])
        railway.request_path(0, EASTBOUND[6:])
        train.wait_for_answers(TIMEOUT_S)
        assert railway.list_permitted(0) == []
        # That wait omits the release if its area takes over 1 s.
        railway.wait_until(lambda: railway.list_permitted(0) or railway.list_held(0, 1) == [6])
        assert (railway.list_permitted(0), railway.list_held(0, 1)) == ([], [6])
    railway.execute_command(1, commands.Lift(1))
    railway.wait_for_permission(0, EASTBOUND[6:])
    railway.wait_until(lambda: train.connected_areas == {2})


def test_stop_order_of_a_dead_area_applies_after_a_restart_until_its_end_is_certified(railway):
    railway.register_train(0, EASTBOUND[5:6])
    railway.request_path(0, EASTBOUND[5:])
    railway.wait_for_permission(0, EASTBOUND[5:])
    railway.execute_command(1, commands.Impose(1, commands.StopTrain(0)))
    railway.wait_for_permission(0, [])
    railway.wait_until(lambda: railway.trains[0].replies[1].stop_order)
    railway.place_train(0, EASTBOUND[6:7])
    railway.areas[1].kill_replicas()
    all_keys = railway.keys
    for keys in ([all_keys[0], {}, all_keys[2]], all_keys):
        railway.keys = keys
        railway.start_process(0)
        railway.request_path(0, EASTBOUND[6:])
        end_s = time.monotonic() + 3
        railway.wait_until(lambda s=end_s: railway.list_permitted(0) or time.monotonic() >= s)
        assert railway.list_permitted(0) == []

    railway.areas[1].start_replicas()
    railway.execute_command(1, commands.Lift(1))
    railway.wait_until(lambda: railway.trains[0].connected_areas == {2})
    railway.areas[1].kill_replicas()
    railway.start_process(0)
    railway.wait_for_permission(0, EASTBOUND[6:])


def test_deregistration_of_a_new_process_ends_a_passage_in_a_dead_area_after_a_restart(railway):
    railway.register_train(0, EASTBOUND[5:6])
    for dispatcher in (railway.dispatchers[2], railway.gateways[2].add_dispatcher(1)):
        dispatcher.send_command(commands.PermitPassage(0, (0,), 20, None, None))
        railway.wait_until(lambda dispatcher=dispatcher: dispatcher.reply)
    assert railway.execute_command(2, commands.ListPassages(0)).entries
    railway.areas[2].kill_replicas()
    train = railway.start_process(0)
    train.send_move([])
    train.wait_for_answers(TIMEOUT_S)
    assert train.replies[1] is None or railway.list_held(0, 1) == []
    railway.wait_until(lambda: train.replies[1] and not railway.list_held(0, 1))
    train = railway.start_process(0)
    railway.areas[2].start_replicas()
    railway.wait_until(lambda: not railway.execute_command(2, commands.ListPassages(0)).entries)


def test_documented_example(railway):
    railway.place_train(0, [(1, 6)])
    document = (REPOSITORY / "docs/clients.md").read_text()
    example = re.findall("```python\n(.*?)```", document, re.DOTALL)[1]
    command, directory = [sys.executable, "-c", example], railway.directory.parent
    with subprocess.Popen(command, cwd=directory, stdout=subprocess.PIPE) as process:
        railway.wait_until(lambda: process.poll() is not None)
        assert process.stdout.read() == b"[(1, 6), (2, 0), (2, 2)]\n"


def test_path_that_returns_to_a_block_is_refused(tmp_path):
    names = ["w0", "w1", "v1", "v0", "w0"]
    layout = LAYOUT | {
        "boundaries": [it for it in LAYOUT["boundaries"] if it["name"] in names],
        "blocks": [
            {"name": f"R{i}", "length_m": 400, "links": [names[i : i + 2]]} for i in range(4)
        ],
    }
    create_network(tmp_path, layout, {"west": ["R0", "R1"], "east": ["R2", "R3"]}, PARAMETERS)
    network = vumara.load_network(tmp_path / "network")
    ring = [(0, 0), (0, 2), (1, 0), (1, 2)]
    network.check_path(ring)
    with pytest.raises(EncodingError, match=r"path.4.=.0, 0. is in the block of an earlier"):
        network.check_path([*ring, ring[0]])


def test_disconnected_path_missing_keys_and_foreign_cluster_file_are_refused(tmp_path):
    create_network(tmp_path, LAYOUT, AREAS, PARAMETERS)
    network = vumara.load_network(tmp_path / "network")
    for path in (EASTBOUND, WESTBOUND, reverse_path(EASTBOUND)):
        network.check_path(path)
    for path, expected in [
        ([(0, 4), (1, 0)], "does not follow"),
        ([(0, 8), (1, 7)], "does not follow"),
        ([(0, 8), (2, 0)], "does not follow"),
        ([(1, 6), (1, 0)], "does not follow"),
        ([(0, 4), (0, 7)], "does not follow"),
        ([(3, 0)], "is not in the network"),
        ([(2, 4)], "is not in the network"),
    ]:
        with pytest.raises(EncodingError, match=expected):
            network.check_path(path)
    keys = vumara.load_network_keys(tmp_path / "network/west/devices/trains.keys", network)
    with (
        vumara.NetworkTrain(network, keys, 0) as train,
        pytest.raises(vumara.ConfigError, match="no entry for this train in area=1"),
    ):
        train.send_move(EASTBOUND)
    file = tmp_path / "network/network.toml"
    file.write_text(file.read_text().replace('"west/', '"east/'))
    with pytest.raises(vumara.ConfigError, match="of area 'west' differs"):
        vumara.load_network(file)
