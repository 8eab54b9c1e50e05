"""The roster and parameters of a cluster file, and the digest that protects them from edits."""

import struct
from collections.abc import Mapping, Sequence

from .crypto import compute_hash

HOUR_MS = 3_600_000
# The fields of both tables are in the order of their encoding.
ROSTER_FIELDS = ("sensor_count", "train_count", "dispatcher_count")
DEFAULT_PARAMETERS = {
    "report_interval_ms": 2_000,
    "report_max_age_ms": 8_000,
    "report_max_lead_ms": 1_000,
    "permission_lifetime_ms": 20_000,
    "removal_wait_ms": 120_000,
    "max_batch_step_ms": 1_000,
    "confirmation_window_ms": 60_000,
    "max_restrictions_per_dispatcher": 1_024,
    "max_proposals_per_dispatcher": 16,
}


def check_parameters(parameters: Mapping[str, int]) -> None:
    """Raise `ValueError` for the first parameter outside its range."""
    min_removal_wait_ms = parameters["permission_lifetime_ms"] + parameters["max_batch_step_ms"]
    for name, minimum, maximum in (
        ("report_interval_ms", 1, 30_000),
        ("report_max_age_ms", parameters["report_interval_ms"] + 1, 60_000),
        ("report_max_lead_ms", 0, 60_000),
        ("permission_lifetime_ms", 1, HOUR_MS),
        ("max_batch_step_ms", 1, 60_000),
        ("removal_wait_ms", min_removal_wait_ms, 24 * HOUR_MS),
        ("confirmation_window_ms", 1, HOUR_MS),
        ("max_restrictions_per_dispatcher", 1, 65_536),
        ("max_proposals_per_dispatcher", 1, 256),
    ):
        if not minimum <= parameters[name] <= maximum:
            raise ValueError(
                f"parameters.{name}={parameters[name]} must be between {minimum} and {maximum}"
            )


def compute_rules_digest(
    roster: Mapping[str, int],
    parameters: Mapping[str, int],
    guests: Sequence[int] = (),
    controls_switches: bool = False,
    controller_blocks: Sequence[int] = (),
) -> bytes:
    """Return the `rules_digest` of a cluster file with these fields."""
    values = [roster[name] for name in ROSTER_FIELDS]
    values += [parameters[name] for name in DEFAULT_PARAMETERS]
    message = struct.pack("<3I7Q2I", *values)
    has_switch_fields = controls_switches or bool(controller_blocks)
    if guests or has_switch_fields:
        message += _encode_list(guests)
    if has_switch_fields:
        message += bytes([controls_switches]) + _encode_list(controller_blocks)
    return compute_hash(b"vumara cluster rules", message)


def _encode_list(values: Sequence[int]) -> bytes:
    return struct.pack(f"<{len(values) + 1}I", len(values), *values)
