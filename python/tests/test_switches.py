"""A train, a switch controller and dispatchers against 7 replica processes.

           /--- Main
West --- Junction
           \\--- Branch
"""

import contextlib
import dataclasses
import subprocess
import sys
import time

import pytest
from local_cluster import REPOSITORY, TIMEOUT_S, LocalCluster
from test_adoption import copy_public_files, recover_cluster
from test_changes import apply_change, run_vumara, upgrade_to_wrapper
from test_cluster import PARAMETERS
from test_recovery import STOP_ORDER_ID

from vumara import (
    Client,
    ConfigError,
    KeysRevokedError,
    SensorState,
    commands,
    load_cluster,
    load_device_keys,
    load_topology,
)
from vumara.commands import Position, SwitchPosition, Undetected
from vumara.movement import CLAMP_HOLDER, Accepted, Held, Obstructed

JUNCTION, NORMAL, REVERSE = 1, 0, 1
# The paths from West, by the position that they need.
PATHS = {NORMAL: [0, 2, 6], REVERSE: [0, 4, 8]}
BOUNDARIES = {
    "west": (0, 0), "toe": (400, 0), "main": (460, 0), "branch": (460, 12),
    "main-end": (960, 0), "branch-end": (760, 12),
}  # fmt: skip
LAYOUT = {
    "format": "vumara-layout",
    "version": 4,
    "boundaries": [{"name": name, "x_m": x, "y_m": y} for name, (x, y) in BOUNDARIES.items()],
    "blocks": [
        {"name": "West", "length_m": 400, "links": [["west", "toe"]]},
        {
            "name": "Junction",
            "length_m": 60,
            "links": [["toe", "main"], ["toe", "branch"]],
            "switches": [{"name": "S1", "positions": ["normal", "reverse"]}],
            "link_details": [
                {"switch_positions": [{"switch": "S1", "position": position}]}
                for position in ("normal", "reverse")
            ],
        },
        {"name": "Main", "length_m": 500, "links": [["main", "main-end"]]},
        {"name": "Branch", "length_m": 300, "links": [["branch", "branch-end"]]},
    ],
}
# The fences of a recovery last about 14 s.
SHORT_FENCES = """
report_max_age_ms = 6000
permission_lifetime_ms = 5000
removal_wait_ms = 6000
confirmation_window_ms = 3600000
"""


class Junction:
    """The train stands in West. A movement of the switch lasts until `end_movement`."""

    def __init__(self, cluster, stack):
        self.stack, self.topology = stack, load_topology(cluster.directory / "layout.bin")
        self.client = stack.enter_context(cluster.connect_client())
        self.sensors = [self.client.add_sensor(block) for block in range(4)]
        # `apply_change` takes over the sessions of dispatchers 0 and 1.
        self.dispatchers = [self.client.add_dispatcher(index) for index in (2, 3)]
        self.train = self.client.add_train(0)
        self.controller_client = self.controller = self.path = None
        self.position, self.is_moving, self.is_detected = NORMAL, False, True
        self.commands, self.next_request_s = [], 0
        self.wait_until(lambda: self.sensors[0].acknowledged_state is SensorState.OCCUPIED)
        self.train.send_registration([0])
        self.wait_until(lambda: self.train.is_idle)

    def start_controller(self, config, keys):
        self.stop_controller()
        self.controller_client = self.stack.enter_context(Client(config, keys))
        self.controller = self.controller_client.add_controllers(keys, TIMEOUT_S)[JUNCTION]

    def stop_controller(self):
        if self.controller_client:
            self.controller_client.close()
        self.controller_client = self.controller = None

    def list_permitted(self):
        return [block.segment for block in self.train.get_permitted_path([0])]

    def run_controller(self):
        self.controller_client.poll(0.002)
        if command := self.controller.take_command():
            self.commands.append(command)
            for target in command.positions:
                self.is_moving |= target.position_index != self.position
                self.position = target.position_index
        is_detected = self.is_detected and not self.is_moving
        detections = [Position(self.position) if is_detected else Undetected()]
        if self.controller.running_command and not self.is_moving:
            self.controller.finish_command(detections)
        self.controller.report_detections(detections)

    def run_cycle(self):
        for block, sensor in enumerate(self.sensors):
            sensor.report_state(SensorState(block == 0))
        if self.path and not self.train.is_waiting and time.monotonic() >= self.next_request_s:
            self.next_request_s = time.monotonic() + 0.5
            self.train.send_move(self.path)
        self.client.poll(0.002)
        if self.controller:
            self.run_controller()
        if self.commands and len(permitted := self.list_permitted()) > 1:
            assert (permitted[1], self.is_moving) == (PATHS[self.position][1], False)

    def wait_until(self, condition):
        deadline_s = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline_s, (self.train.reply, self.commands)
            self.run_cycle()

    def request_path(self, path):
        self.path = path
        self.train.send_move(path)
        self.wait_until(lambda: not self.train.is_waiting)

    def wait_for_stop(self):
        """Wait until the train holds its path, and is stopped before the switch."""
        expected = [False, True, False]
        self.wait_until(lambda: [it.is_stopped for it in self.train.reply.authority] == expected)
        assert len(self.list_permitted()) <= 1

    def wait_for_permission(self):
        self.wait_until(lambda: self.list_permitted() == self.path)

    def end_movement(self):
        self.is_moving = False

    def execute_command(self, command, dispatcher=0):
        self.dispatchers[dispatcher].send_command(command)
        self.wait_until(lambda: self.dispatchers[dispatcher].reply)
        return self.dispatchers[dispatcher].reply

    def confirm_command(self, command):
        assert isinstance(self.execute_command(command, 1), commands.AwaitingConfirmation)
        assert self.execute_command(command) == commands.Applied()

    def read_detections(self):
        observation = self.execute_command(commands.ShowSwitches(JUNCTION)).observation
        return observation and observation.detections


def test_train_is_permitted_only_over_a_proven_switch_while_2_replicas_lie(tmp_path):
    cluster = LocalCluster(tmp_path, LAYOUT, PARAMETERS, (0, 1), ["--control-switches"])
    with cluster, contextlib.ExitStack() as stack:
        junction = Junction(cluster, stack)
        initial_keys = load_device_keys(
            cluster.directory / "devices/controllers.keys", cluster.config
        )
        junction.start_controller(cluster.config, initial_keys)
        junction.request_path(PATHS[REVERSE])
        junction.wait_until(lambda: junction.is_moving)
        junction.wait_for_stop()
        assert junction.train.get_permitted_distance_m(junction.topology, [0], 100) == 300

        # The new process gets the unfinished command again.
        junction.start_controller(cluster.config, initial_keys)
        junction.wait_until(lambda: junction.controller.running_command)
        junction.end_movement()
        junction.wait_for_permission()
        assert junction.train.get_permitted_distance_m(junction.topology, [0], 100) == 660
        first, repeated = junction.commands
        assert (first, first.positions) == (repeated, (SwitchPosition(0, REVERSE),))

        # Neither a lost detection nor a restart or new keys repeat a finished command.
        junction.is_detected = False
        junction.wait_for_stop()
        junction.start_controller(cluster.config, initial_keys)
        run_vumara(cluster, "keys issue --controller Junction --generation 1 --output next.keys")
        [keys] = load_device_keys(cluster.directory / "next.keys", cluster.config).values()
        junction.controller.replace_keys(keys)
        junction.is_detected = True
        junction.wait_for_permission()
        assert len(junction.commands) == 2

        move = commands.MoveSwitch(JUNCTION, 0, NORMAL)
        assert junction.execute_command(move) == commands.Refused(commands.BlockHeld(0))
        junction.request_path([0])
        junction.confirm_command(commands.ClampSwitch(JUNCTION, 0, REVERSE))
        junction.request_path(PATHS[NORMAL])
        assert junction.train.reply.outcome == Accepted(Obstructed(JUNCTION, Held(CLAMP_HOLDER)))
        junction.request_path([0])
        junction.confirm_command(commands.ClampSwitch(JUNCTION, 0, None))

        # The example's simulated switch starts in the normal position.
        junction.stop_controller()
        with (
            cluster.connect_client() as client,
            pytest.raises(ConfigError, match="no switch controller"),
        ):
            client.add_controllers([cluster.config.get_dispatcher_device(4)], TIMEOUT_S)

        # A refused device of a key file does not keep the other blocks from their controllers.
        revoked_device = cluster.config.get_dispatcher_device(4)
        revocation = commands.RevokeKeys(commands.DispatcherDevice(4))
        junction.execute_command(revocation, 1)
        assert isinstance(junction.execute_command(revocation), commands.KeysRevoked)
        run_vumara(cluster, "keys issue --dispatcher 4 --generation 0 --output revoked.keys")
        revoked_keys = load_device_keys(cluster.directory / "revoked.keys", cluster.config)
        with Client(cluster.config, revoked_keys | {keys.device: keys}) as client:
            with pytest.raises(KeysRevokedError):
                client.add_controllers([revoked_device], TIMEOUT_S)
            controllers = client.add_controllers([revoked_device, keys.device], TIMEOUT_S)
            assert list(controllers) == [JUNCTION]

        example = [sys.executable, REPOSITORY / "python/examples/control_switches.py"]
        example += [".", "next.keys", "--movement-s=0.1"]
        process = stack.enter_context(subprocess.Popen(example, cwd=cluster.directory))
        stack.callback(process.kill)
        junction.wait_until(lambda: junction.read_detections() == (Position(NORMAL),))
        junction.confirm_command(dataclasses.replace(move, position_index=REVERSE))
        junction.wait_until(lambda: junction.read_detections() == (Position(REVERSE),))


def test_controller_follows_the_change_that_adds_it_a_recovery_and_an_upgrade(tmp_path):
    with LocalCluster(tmp_path, LAYOUT, SHORT_FENCES) as cluster, contextlib.ExitStack() as stack:
        initial_config = load_cluster(copy_public_files(cluster, "device"))
        junction = Junction(cluster, stack)
        junction.request_path(PATHS[REVERSE])
        junction.wait_for_permission()
        apply_change(cluster, "control", "--control-switches")
        junction.wait_for_stop()

        run_vumara(cluster, "keys issue --controller Junction --output added.keys")
        keys = load_device_keys(cluster.directory / "added.keys", initial_config)
        junction.start_controller(initial_config, keys)
        junction.request_path([0])
        junction.request_path(PATHS[REVERSE])
        junction.wait_until(lambda: junction.is_moving)

        recover_cluster(cluster)
        junction.wait_until(lambda: junction.controller.cluster.epoch == 1)
        junction.wait_until(lambda: junction.train.reply.stop_order == STOP_ORDER_ID)
        junction.end_movement()
        junction.confirm_command(commands.Lift(STOP_ORDER_ID))
        junction.wait_for_permission()
        assert [command.serial.epoch for command in junction.commands[-2:]] == [0, 1]

        # The session and the running command outlast an upgrade.
        junction.request_path([0])
        junction.request_path(PATHS[NORMAL])
        junction.wait_until(lambda: junction.is_moving)
        session = junction.controller.certificate.answer.session
        command_count = len(junction.commands)
        upgrade_to_wrapper(cluster, tmp_path / "next")
        junction.wait_until(lambda: junction.controller.cluster.configuration_number == 2)
        junction.end_movement()
        junction.wait_for_permission()
        assert junction.controller.certificate.answer.session == session
        assert len(junction.commands) == command_count
