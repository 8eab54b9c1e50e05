"""Rule 25: no train gets a block while the whole run of an earlier, waiting train is available."""

import numpy as np

from .encoding import OCCUPIED, UNKNOWN
from .freshness import COLUMN_COUNT, DetectionClaims, SensorReports
from .holdings import Holdings
from .model import Operation, Report
from .tickets import Ticket


def is_certainly_available(
    holdings: Holdings, reports: SensorReports, ticket: Ticket, operation: Operation
) -> bool:
    """Returns whether no entry of `ticket` can have an obstacle just before `operation`."""
    effects, position, detections = holdings.effects, operation.earliest, DetectionClaims()
    lifetimes = effects.list_stops(ticket.train, [*ticket.held_blocks, *ticket.entries])
    for block in ticket.entries:
        if holdings.may_have_holder(block, position) or effects.has_clamp(block, position):
            return False
        lifetimes += effects.closures.get(block, ())
        lifetimes += holdings.yield_orders.find_orders(ticket.train, block, position)
        at_batch_time = operation._replace(reference_height=0)
        detections.add_claim(at_batch_time, block, 1 << OCCUPIED | 1 << UNKNOWN)
    claims = np.frombuffer(detections.rows, np.int64).reshape(-1, COLUMN_COUNT).T.copy()
    is_clear = len(reports.find_contradictions(claims)) == len(ticket.entries)
    return is_clear and not any(position in each.possible for each in lifetimes)


def check_grant_order(holdings: Holdings, reports: SensorReports, report: Report) -> None:
    tickets, header = holdings.tickets, holdings.effects.header
    # A closure of an operator may keep a waiting train from its run.
    for operation, block, min_rank in () if header.has_operators else holdings.grants:
        for ticket in tickets.find_tickets(block, operation.earliest):
            if (
                ticket.train != header.get_index(operation.device)
                and not ticket.is_paused
                and ticket.issued_by < min_rank
                and tickets.is_certainly_first(ticket, operation.earliest)
                and is_certainly_available(holdings, reports, ticket, operation)
            ):
                message = f"it got block={block}, for which train={ticket.train} had asked earlier"
                report.add_violation("rules", f"{operation.describe()}: {message}")
