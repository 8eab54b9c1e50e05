"""A longer lifetime does not apply to the requests that a network client derives from an older one.

Trigger: a Rust train requests a path across a border once, and its last block is occupied. Both
areas then raise `permission_lifetime_ms`, and the block clears, so that the client takes the path.
Expected: the permission lapses with the earlier lifetime. The control changes no parameter.
"""

import contextlib
import copy
import json
import subprocess
import time

from devices_support import OCCUPIED, SensorGateway
from rules_support import build_line_layout, submit_change
from support import Cluster, require, run_case, wait_until

from vumara import SensorState

# The next one is used only if the two changes took over half of the previous one.
LIFETIMES_S = (12, 24, 48)
PATH = [[0, 0], [0, 2], [1, 0]]
ASSIGNMENT = """areas = [
    { name = "west", blocks = ["B0", "B1"] },
    { name = "east", blocks = ["B2", "B3"] },
]"""


def create_areas(arguments, lifetime_s) -> list[Cluster]:
    (arguments.directory / "assignment.toml").write_text(ASSIGNMENT)
    options = [f"--assignment={arguments.directory / 'assignment.toml'}"]
    parameters = f"permission_lifetime_ms = {1000 * lifetime_s}"
    network = Cluster(arguments, build_line_layout(4), parameters, options, area_count=2)
    areas = [copy.copy(network), copy.copy(network)]
    for area, name in zip(areas, ("west", "east"), strict=True):
        area.directory, area.processes = network.directory / name, {}
    return areas


def try_lifetime(arguments, lifetime_s) -> bool:
    """Return False, without a check, if the changes leave less than half of `lifetime_s`."""
    with contextlib.ExitStack() as stack:
        areas = [stack.enter_context(area) for area in create_areas(arguments, lifetime_s)]
        for area in areas:
            area.start_replicas()
            gateway = SensorGateway(area.directory, {0: OCCUPIED, 1: SensorState.CLEAR})
            stack.enter_context(gateway)
        program = arguments.binary.with_name("examples") / "piped_network_train"
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        process = areas[0].start_process("train", [program, areas[0].directory.parent], **pipes)

        def list_permitted_segments(path=()):
            print(json.dumps(path), file=process.stdin, flush=True)
            return json.loads(process.stdout.readline())

        list_permitted_segments(PATH[:1])
        assert wait_until(lambda: list_permitted_segments(PATH) == PATH[:1], 30)
        lapse_time_s = time.monotonic() + lifetime_s
        parameters = f"permission_lifetime_ms = {1000 * (lifetime_s + 48)}"
        for area in [] if arguments.control else areas:
            result = submit_change(area, parameters=parameters)
            assert result.returncode == 0, result
        if lapse_time_s - time.monotonic() < lifetime_s / 2:
            return False
        gateway.states[0] = SensorState.CLEAR
        assert wait_until(lambda: list_permitted_segments() == PATH, lifetime_s)
        time.sleep(max(0, lapse_time_s - time.monotonic()))
        segments = list_permitted_segments()
        require(not segments, f"{segments} are permitted {lifetime_s} s after the last request")
    return True


def check_lifetime(arguments):
    is_checked = any(try_lifetime(arguments, lifetime_s) for lifetime_s in LIFETIMES_S)
    assert is_checked, f"the changes took over {LIFETIMES_S[-1] / 2} s"


run_case(check_lifetime)
