"""Controls the blocks of a key file until it is interrupted, with simulated switch machines.

Replace `SwitchMachines` by the driver of real ones.
"""

import argparse
import sys
import time

import vumara
from vumara.commands import Position, SwitchDetection, SwitchPosition, Undetected

CYCLE_S = 0.02


class SwitchMachines:
    """Each switch starts in position 0, and takes `movement_s` to reach another."""

    def __init__(self, switch_count: int, movement_s: float) -> None:
        self._movement_s = movement_s
        self._positions = [0] * switch_count
        self._arrival_times_s = [0.0] * switch_count

    def begin_movement(self, target: SwitchPosition) -> None:
        if self._positions[target.switch_index] != target.position_index:
            self._positions[target.switch_index] = target.position_index
            self._arrival_times_s[target.switch_index] = time.monotonic() + self._movement_s

    def is_moving(self) -> bool:
        return time.monotonic() < max(self._arrival_times_s)

    def read_detections(self) -> list[SwitchDetection]:
        now_s = time.monotonic()
        return [
            Undetected() if now_s < arrival_s else Position(position)
            for position, arrival_s in zip(self._positions, self._arrival_times_s, strict=True)
        ]


def run_cycle(controller: vumara.Controller, machines: SwitchMachines) -> None:
    if command := controller.take_command():
        for target in command.positions:
            machines.begin_movement(target)
        print(
            f"block={controller.block} serial={command.serial} positions={command.positions}",
            flush=True,
        )
    if controller.running_command and not machines.is_moving():
        controller.finish_command(machines.read_detections())
    else:
        controller.report_detections(machines.read_detections())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster", help="the cluster file, or its directory")
    parser.add_argument("keys", help="a key file of controllers")
    parser.add_argument("--switch-count", type=int, default=1, help="per block (default: 1)")
    parser.add_argument("--movement-s", type=float, default=3, help="per movement (default: 3)")
    arguments = parser.parse_args()

    cluster = vumara.load_cluster(arguments.cluster)
    keys = vumara.load_device_keys(arguments.keys, cluster)
    with vumara.Client(cluster, keys) as client:
        controllers = client.add_controllers(keys, timeout_s=120)
        machines = {
            block: SwitchMachines(arguments.switch_count, arguments.movement_s)
            for block in controllers
        }
        while controllers:
            client.poll(CYCLE_S)
            for block, controller in list(controllers.items()):
                try:
                    controller.check_session()
                except (vumara.KeysRevokedError, vumara.LayoutMismatchError) as error:
                    # The other blocks' controllers continue.
                    print(f"warning: block={block}: {error}", file=sys.stderr)
                    del controllers[block]
                else:
                    run_cycle(controller, machines[block])
    sys.exit("error: the cluster refuses every controller")


if __name__ == "__main__":
    main()
