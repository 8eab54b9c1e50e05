"""Builds the scenario of each case of benchmark.py."""

import itertools
import json
import math
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

FOUR_SITES = """[network]
sites = [[0, 1], [2, 3], [4, 5], [6]]
site_round_trip_ms = 20
device_round_trip_ms = 10
"""
NETWORKS = {
    "direct": "",
    "four_sites": FOUR_SITES,
    "slow_disks": FOUR_SITES + '[[faults]]\nkind = "slow_disk"\nreplicas = [0, 1, 2, 3, 4, 5, 6]\n',
    "distant": FOUR_SITES.replace("= 20", "= 150"),
}
NOTIFICATION_FAULTS = ["withheld_notifications", "forged_notifications", "flooded_notifications"]
FAULT_SEQUENCES = {
    "attacked": "pause+late_proposal+adaptive+flood",
    "notifications": "+".join(NOTIFICATION_FAULTS),
}
ONE_CORE_DEVICE_FACTOR = 10
BEFORE_OVERLOAD_S = 6
AFTER_OVERLOAD_S = 10
NORMAL_SHARE_OF_CAPACITY = 0.9
RAMP_STEP_S = 3
RAMP_STEP_RATIO = 1.1
STOP_ALL_DURATION_S = 2.5
JUNCTION_COUNT = 200
JUNCTION_LENGTH_M = 100
BERTH_LENGTH_M = 400
BERTHS_PER_LOOP = 12
TRAINS_PER_LOOP = 6
LOOP_RADIUS_M = 800
# By case: the indexes of each loop's berths that are in the area of the junctions.
JUNCTION_AREA_BERTHS = {"junction_border": range(BERTHS_PER_LOOP // 2), "junction_split": range(0)}


@dataclass(frozen=True)
class Case:
    """`name` is the part of the case before the colon, and `fault` the part after it."""

    name: str
    fault: str
    duration_s: float

    @classmethod
    def parse(cls, text: str, duration_s: float) -> "Case":
        name, _, fault = text.partition(":")
        if name.startswith("overload_"):
            duration_s += BEFORE_OVERLOAD_S + AFTER_OVERLOAD_S
        return cls(name, FAULT_SEQUENCES.get(fault, fault), duration_s)

    def is_junction(self) -> bool:
        return self.name == "junction" or self.name in JUNCTION_AREA_BERTHS

    def get_load_factor(self) -> int:
        return int(self.name.rpartition("_")[2].removesuffix("x")) if self.name[-1] == "x" else 1

    def list_intervals(self) -> list[tuple[str, int, int]]:
        """Divides the run after its first 2 s among the kinds of a joined fault."""
        kinds = self.fault.split("+")
        length_s = int(self.duration_s - 2) // len(kinds)
        return [(kind, 2 + index * length_s, length_s) for index, kind in enumerate(kinds)]

    def list_steps(self) -> list[tuple[float, float]]:
        """Returns pairs of a start time and a multiple of 1x, for a case with one core."""
        factor = self.get_load_factor()
        if self.name.startswith("overload_"):
            normal, end_s = NORMAL_SHARE_OF_CAPACITY * factor, self.duration_s - AFTER_OVERLOAD_S
            return [(0, normal), (BEFORE_OVERLOAD_S, 2 * factor), (end_s, normal)]
        step_count = int(self.duration_s // RAMP_STEP_S) if self.name.startswith("ramp_") else 1
        return [(RAMP_STEP_S * it, factor * RAMP_STEP_RATIO**it) for it in range(step_count)]


def format_gateways(factor: int) -> str:
    return f"""[railway]
train_count = {4_000 * factor}
sensor_count = {60_000 * factor}
[connections]
trains_per_connection = {250 * factor}
sensors_per_connection = {1_250 * factor}
"""


def format_one_core(case: Case) -> str:
    entries = ", ".join(
        f"{{ at_s = {at_s}, factor = {load / ONE_CORE_DEVICE_FACTOR} }}"
        for at_s, load in case.list_steps()
    )
    return (
        f"{format_gateways(ONE_CORE_DEVICE_FACTOR)}{FOUR_SITES}"
        f"[replicas]\ncores_per_replica = 1\n[load]\nsteps = [{entries}]\n"
    )


def format_stop_all(case: Case) -> str:
    """Stops all trains at the moment at which each fault begins."""
    starts_s = [start_s for _, start_s, _ in case.list_intervals()]
    entries = ", ".join(
        f"{{ at_s = {at_s}, duration_s = {STOP_ALL_DURATION_S} }}"
        for at_s in (starts_s if "+" in case.fault else [case.duration_s / 3])
    )
    return f"{FOUR_SITES}[load]\nstop_all = [{entries}]\n"


def build_junction_layout() -> object:
    """Returns `JUNCTION_COUNT` pairs of loops. Each pair crosses in one block."""
    boundaries: list[object] = []
    blocks: list[object] = []
    routes: list[object] = []
    for junction in range(JUNCTION_COUNT):
        crossing_links = []
        for loop in (2 * junction, 2 * junction + 1):
            names = [f"{loop}/{index}" for index in range(BERTHS_PER_LOOP + 1)]
            for index, name in enumerate(names):
                angle = math.tau * index / len(names)
                x_m, y_m = LOOP_RADIUS_M * math.cos(angle), LOOP_RADIUS_M * math.sin(angle)
                boundaries.append({"name": name, "x_m": x_m, "y_m": y_m + 3 * LOOP_RADIUS_M * loop})
            for link in itertools.pairwise(names):
                blocks.append({"name": link[0], "length_m": BERTH_LENGTH_M, "links": [link]})
            crossing_links.append([names[-1], names[0]])
            routes.append({"name": f"loop {loop}", "boundaries": names})
        name = f"junction {junction}"
        blocks.append({"name": name, "length_m": JUNCTION_LENGTH_M, "links": crossing_links})
    contents = {"boundaries": boundaries, "blocks": blocks, "routes": routes}
    return {"format": "vumara-layout", "version": 1, **contents}


def divide_junctions(layout_file: Path, berth_indexes: range, binary: Path) -> Path:
    """Returns a partition whose second area has the junctions and those berths of each loop."""
    berths = [f"{loop}/{index}" for loop in range(2 * JUNCTION_COUNT) for index in berth_indexes]
    assignment_file = layout_file.with_suffix(".toml")
    assignment_file.write_text(
        '[[areas]]\nname = "approaches"\nblocks = ["*"]\n'
        f'[[areas]]\nname = "junctions"\nblocks = {json.dumps(["junction *", *berths])}\n'
    )
    directory = Path(tempfile.mkdtemp(dir=layout_file.parent))
    command = [binary, "layout", "partition", layout_file, "--assignment", assignment_file]
    subprocess.run([*map(str, command), "--output", directory], check=True, capture_output=True)
    return directory


def format_junction(case: Case, directory: Path, binary: Path) -> str:
    layout_path, area_count = directory.resolve() / "junction-layout.json", 1
    layout_path.write_text(json.dumps(build_junction_layout()))
    if case.name in JUNCTION_AREA_BERTHS:
        layout_path = divide_junctions(layout_path, JUNCTION_AREA_BERTHS[case.name], binary)
        area_count = 2
    return (
        f'[railway]\nlayout = "{layout_path}"\narea_count = {area_count}\n'
        f"train_count = {2 * JUNCTION_COUNT * TRAINS_PER_LOOP}\n"
        f"{FOUR_SITES}[load]\nstop_interval_ms = 0\n"
    )


def format_load(case: Case, directory: Path, binary: Path) -> str:
    if case.name in NETWORKS:
        return NETWORKS[case.name]
    if case.name == "stop_all":
        return format_stop_all(case)
    if case.is_junction():
        return format_junction(case, directory, binary)
    if case.name.startswith(("one_core_", "overload_", "ramp_")):
        return format_one_core(case)
    return format_gateways(case.get_load_factor())


def format_fault(kind: str, start_s: float, duration_s: float | None) -> str:
    variant = f'variant = "{kind}"\n' if kind in NOTIFICATION_FAULTS else ""
    return (
        f'[[faults]]\nkind = "{"wrong_replies" if variant else kind}"\n{variant}'
        f"replicas = [0, 1]\nat_s = {start_s}\n"
        + (f"duration_s = {duration_s}\n" if duration_s else "")
    )


def format_faults(case: Case) -> str:
    if "+" in case.fault:
        return "".join(
            format_fault(kind, start_s, length_s - 3)
            + 'variant = "withheld"\n' * (kind == "late_proposal")
            for kind, start_s, length_s in case.list_intervals()
        )
    third_s = case.duration_s / 3
    if case.fault == "catch_up":
        return (
            format_fault("lying_state_transfer", 0, None)
            + f'[[faults]]\nkind = "wipe_disk"\nreplicas = [2]\nat_s = {third_s}\n'
            + "duration_s = 0.5\n"
        )
    if case.fault == "upgrade":
        return (
            '[[faults]]\nkind = "upgrade"\nat_s = 1\nrepeat_count = 2\n'
            f"period_s = {case.duration_s / 2}\n"
            '[[faults]]\nkind = "adaptive"\nreplicas = [0]\n'
            '[[faults]]\nkind = "false_statements"\nreplicas = [0]\n'
        )
    if case.fault == "recover":
        return f'[[faults]]\nkind = "recover"\nreplicas = [0, 1, 6]\nat_s = {third_s}\n'
    duration_s = third_s if case.fault in ("crash", "pause") else None
    return format_fault(case.fault, third_s, duration_s) if case.fault else ""


def format_scenario(
    case: Case, seed: int, motion_speedup: float, directory: Path, binary: Path
) -> str:
    """Returns the scenario, and writes the files that it names into `directory`.

    `binary` is the `vumara` that divides a layout.
    """
    railway_table, tables = "[railway]\n", format_load(case, directory, binary)
    return (
        f"seed = {seed}\nduration_s = {case.duration_s}\ndrain_s = 10\n"
        f"startup_timeout_s = {30 + case.get_load_factor()}\n"
        f"{railway_table}motion_speedup = {1 if case.is_junction() else motion_speedup}\n"
        f"{tables.removeprefix(railway_table)}{format_faults(case)}"
    )
