"""The faults of a schedule, as `draw_schedule.py` writes them."""

import tomllib
from pathlib import Path
from typing import Any

Fault = dict[str, Any]
Interval = tuple[float, float]

REPLICAS = range(7)
QUORUM = 5
DISK_DAMAGE_KINDS = {"wipe_disk", "rollback_disk", "corrupt_disk"}
STOPPING_KINDS = {"crash", "power_loss"} | DISK_DAMAGE_KINDS
COLLUDING_KINDS = {
    "equivocate", "late_proposal", "partial_proposal", "false_input_sets", "adaptive",
    "wrong_replies", "flood", "duplicate_identity",
}  # fmt: skip
# A replica under one of these does not count towards the quorum.
UNUSABLE_KINDS = COLLUDING_KINDS | {"implementation_bug"}
BYZANTINE_KINDS = UNUSABLE_KINDS | {"lying_state_transfer"}
# These act inside the replica, which then runs in the harness binary.
INJECTED_KINDS = BYZANTINE_KINDS - {"duplicate_identity"} | {
    "power_loss", "slow_disk", "full_disk", "slow_execution",
}  # fmt: skip


def load_schedule(path: Path) -> dict[str, Any]:
    return tomllib.loads(path.read_text())


def get_end_s(fault: Fault) -> float:
    return round(float(fault["at_s"] + fault["duration_s"]), 3)
