"""Sends one dispatcher's orders to the areas of a network, on the caller's thread."""

import enum
import selectors
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Self, TypeAlias, TypeVar

from . import commands
from .borsh import encode_value
from .client import (
    DEFAULT_TIMEOUT_S,
    MAX_POLL_TIMEOUT_S,
    QUERY_RETRY_INTERVAL_S,
    Client,
    poll_clients,
    read_monotonic_ms,
)
from .commands import Command, CommandReply, Restriction
from .config import DeviceKeys
from .device import Clock
from .dispatcher import Dispatcher, may_lack_reports
from .errors import ConfigError, RecoveredError, VumaraError
from .network import Network
from .train_location import is_train_confined

_T = TypeVar("_T")
_Steps: TypeAlias = Generator[None, None, _T]
"""Yields whenever it waits for a poll."""


class AreaStatus(enum.IntEnum):
    """What has become of an order in one area."""

    NOT_CONCERNED = 0
    """The order has no object there."""
    APPLIED = 1
    """It is in effect, possibly by an earlier attempt."""
    NOT_AUTHORIZED = 2
    """This dispatcher is a guest there, or has no keys. The area's own dispatchers must act."""
    AWAITING_CONFIRMATION = 3
    REFUSED = 4
    NOT_SENT = 5
    """No session could be opened, so it is not in effect."""
    UNKNOWN = 6
    """No certified reply arrived. It may still take effect, until the next session opens there."""


@dataclass(frozen=True)
class AreaResult:
    """One area's part of a result."""

    status: AreaStatus
    reply: CommandReply | None = None
    error: Exception | None = None
    """The cause of `NOT_SENT` or `UNKNOWN`."""
    train: commands.TrainRecord | None = None
    """For an order about a train, its state afterwards, if the area has stated it."""


@dataclass(frozen=True)
class TrainOrderResult:
    """The result of an order about a train, which addresses every area."""

    areas: dict[int, AreaResult]
    is_train_covered: bool
    """Whether the order is in effect wherever the train holds blocks."""


def _classify_reply(reply: CommandReply) -> AreaStatus:
    match reply:
        case commands.Refused(commands.NotAuthorized()):
            return AreaStatus.NOT_AUTHORIZED
        case commands.Refused():
            return AreaStatus.REFUSED
        case commands.AwaitingConfirmation():
            return AreaStatus.AWAITING_CONFIRMATION
    return AreaStatus.APPLIED


class _AreaConsole(Client):
    """One area's connections. Its steps never block, so that they delay no other area."""

    dispatcher: Dispatcher | None = None
    timeout_s = DEFAULT_TIMEOUT_S
    has_failed = False

    def get_index(self) -> int:
        """Return the dispatcher's index in this area, by inverting `Cluster.compute_device`."""
        (device,), counts = self._keys, self.cluster.get_initial_counts()
        if device < sum(counts):
            return device - sum(counts[:2])
        return counts[2] + (device - sum(counts)) // 3

    def await_condition(self, condition: Callable[[], bool]) -> _Steps[None]:
        deadline_s = time.monotonic() + self.timeout_s
        while not condition():
            if time.monotonic() >= deadline_s:
                self.has_failed = True
                status = self.describe_connections()
                raise TimeoutError(f"timeout_s={self.timeout_s} expired with {status}")
            yield

    def open_session(self) -> _Steps[None]:
        if self.dispatcher is None:
            yield from self.await_condition(
                lambda: self.get_index() < self.cluster.dispatcher_count
            )
            self.dispatcher = self.add_dispatcher(self.get_index())
        dispatcher = self.dispatcher
        yield from self.await_condition(lambda: not dispatcher.is_waiting)
        dispatcher.check_session()

    def send_once(self, command: Command) -> _Steps[AreaResult]:
        dispatcher = self.dispatcher
        assert dispatcher is not None
        dispatcher.send_command(command)
        yield from self.await_condition(lambda: not dispatcher.is_waiting)
        dispatcher.check_session()
        if dispatcher.reply is None:
            raise VumaraError(f"command={command!r} was abandoned, and may have executed")
        return AreaResult(_classify_reply(dispatcher.reply), dispatcher.reply)

    def send_command(self, command: Command) -> _Steps[AreaResult]:
        """Repeat a query until the sensors have had time to report, as `execute_command` does."""
        deadline_ms = self._clock() + max(1000 * self.timeout_s, self._heights.warm_up_ms)
        while True:
            now_ms = self._clock()
            is_last = not self._heights.is_warming_up(now_ms) or now_ms >= deadline_ms
            result = yield from self.send_once(command)
            assert result.reply is not None
            if is_last or not may_lack_reports(result.reply):
                return result
            retry_at_s = time.monotonic() + QUERY_RETRY_INTERVAL_S
            while time.monotonic() < retry_at_s:
                yield

    def impose(self, restriction_id: int, restriction: Restriction) -> _Steps[AreaResult]:
        """An idle console learns of a recovery only by this command, which it then repeats."""
        command = commands.Impose(restriction_id, restriction)
        try:
            result = yield from self.send_once(command)
        except RecoveredError:
            result = yield from self.send_once(command)
        if result.reply == commands.Refused(commands.IdentifierInUse()):
            stored = yield from self.send_once(commands.ShowRestriction(restriction_id))
            match stored.reply:
                case commands.RestrictionDetails(summary, other):
                    if (summary.owner, other) == (self.get_index(), restriction):
                        return stored
        return result

    def read_train(self, train: int) -> _Steps[commands.FullTrainDetails | None]:
        try:
            reply = (yield from self.send_once(commands.ShowTrainDetails(train))).reply
        except (TimeoutError, VumaraError):
            self.has_failed = True
            return None
        return reply if isinstance(reply, commands.FullTrainDetails) else None


class NetworkDispatcher:
    """One dispatcher, with a session in each area that an order has addressed.

    A call serves all areas at once, so an unreachable one delays only the call's return.
    `timeout_s` applies to each session opening and each reply. Every call can be repeated.
    An order that a recovery abandons is `UNKNOWN`, but a restriction is imposed in the new epoch.
    """

    def __init__(
        self,
        network: Network,
        keys: Sequence[Mapping[int, DeviceKeys]],
        clock: Clock = read_monotonic_ms,
    ) -> None:
        """`keys` is the result of `load_network_keys` for one dispatcher's key file."""
        counts = [len(each) for each in keys]
        if len(keys) != len(network.areas) or max(counts) != 1:
            raise ConfigError(
                f"keys has device_counts={counts}, expected one dispatcher in some of"
                f" {len(network.areas)} areas"
            )
        self.network, self._keys, self._clock = network, keys, clock
        self._selector = selectors.DefaultSelector()
        self._consoles: dict[int, _AreaConsole] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections. Restrictions stay."""
        while self._consoles:
            self._consoles.popitem()[1].close()
        self._selector.close()

    def send_commands(
        self, area_commands: Mapping[int, Command], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, AreaResult]:
        """Send each area its command."""
        _check_commands(area_commands.values())
        return self._run_in_areas(
            area_commands,
            lambda area, console: console.send_command(area_commands[area]),
            timeout_s,
        )

    def broadcast_command(
        self, command: Command, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, AreaResult]:
        """Send `command`, such as a query about a train, to every area."""
        return self.send_commands(dict.fromkeys(range(len(self._keys)), command), timeout_s)

    def restrict_blocks(
        self,
        restriction_id: int,
        blocks: Iterable[tuple[int, int]],
        create_restriction: Callable[[tuple[int, ...]], Restriction],
        timeout_s: float = DEFAULT_TIMEOUT_S,
    ) -> dict[int, AreaResult]:
        """Impose `create_restriction` of each area's part of the `(area, block)` pairs `blocks`."""
        parts: dict[int, set[int]] = {}
        for area, block in blocks:
            parts.setdefault(area, set()).add(block)
        restrictions = {area: create_restriction(tuple(sorted(parts[area]))) for area in parts}
        return self._impose_restrictions(restriction_id, restrictions, timeout_s)

    def stop_all(
        self, restriction_id: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, AreaResult]:
        """Stop every train in every area."""
        restrictions = dict.fromkeys(range(len(self._keys)), commands.StopAll())
        return self._impose_restrictions(restriction_id, restrictions, timeout_s)

    def stop_train(
        self, restriction_id: int, train: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> TrainOrderResult:
        """Stop `train` in every area, and then read what it holds there."""
        _check_commands([commands.Impose(restriction_id, commands.StopTrain(train))])

        def stop_in_area(_: int, console: _AreaConsole) -> _Steps[AreaResult]:
            result = yield from console.impose(restriction_id, commands.StopTrain(train))
            details = yield from console.read_train(train)
            return replace(result, train=details.record if details else None)

        return self._run_train_order(stop_in_area, timeout_s)

    def begin_removal(
        self, stop_id: int, train: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> TrainOrderResult:
        """Begin the removal of `train` wherever this dispatcher has full authority.

        As a guest, impose the stop `stop_id` instead, if the train holds or awaits a block there.
        """
        _check_commands([commands.Impose(stop_id, commands.StopTrain(train))])

        def remove_in_area(_: int, console: _AreaConsole) -> _Steps[AreaResult]:
            result = yield from console.send_once(commands.BeginRemoval(train))
            if (details := (yield from console.read_train(train))) is None:
                return result
            status = result.status
            if details.record.status != commands.Active():
                status = AreaStatus.APPLIED
            elif status is AreaStatus.NOT_AUTHORIZED:
                if details.record.path or details.awaited_blocks:
                    result = yield from console.impose(stop_id, commands.StopTrain(train))
                    status = max(status, result.status)
                else:
                    status = AreaStatus.NOT_CONCERNED
            return replace(result, status=status, train=details.record)

        return self._run_train_order(remove_in_area, timeout_s)

    def lift_restriction(
        self, restriction_id: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, AreaResult]:
        """Lift the restriction in every area for which the dispatcher has keys, and that has it."""
        _check_commands([commands.Lift(restriction_id)])

        def lift_in_area(_: int, console: _AreaConsole) -> _Steps[AreaResult]:
            stored = yield from console.send_once(commands.ShowRestriction(restriction_id))
            if stored.status is AreaStatus.REFUSED:
                return replace(stored, status=AreaStatus.NOT_CONCERNED)
            return (yield from console.send_once(commands.Lift(restriction_id)))

        areas = [area for area, keys in enumerate(self._keys) if keys]
        return self._run_in_areas(areas, lift_in_area, timeout_s)

    def _impose_restrictions(
        self, restriction_id: int, restrictions: Mapping[int, Restriction], timeout_s: float
    ) -> dict[int, AreaResult]:
        _check_commands(commands.Impose(restriction_id, each) for each in restrictions.values())
        return self._run_in_areas(
            restrictions,
            lambda area, console: console.impose(restriction_id, restrictions[area]),
            timeout_s,
        )

    def _run_train_order(
        self, execute: Callable[[int, _AreaConsole], _Steps[AreaResult]], timeout_s: float
    ) -> TrainOrderResult:
        results = self._run_in_areas(range(len(self._keys)), execute, timeout_s)
        paths = {
            area: result.train.path
            for area, result in results.items()
            if result.status is AreaStatus.APPLIED and result.train and self._has_layout(area)
        }
        is_settled = all(result.status <= AreaStatus.APPLIED for result in results.values())
        return TrainOrderResult(results, is_settled or is_train_confined(self.network, paths))

    def _has_layout(self, area: int) -> bool:
        """Return whether `network` has the area's current layout, and so all of its borders."""
        digest = self.network.areas[area].topology.digest
        return area in self._consoles and self._consoles[area].cluster.layout_digest == digest

    def _run_in_areas(
        self,
        areas: Iterable[int],
        execute: Callable[[int, _AreaConsole], _Steps[AreaResult]],
        timeout_s: float,
    ) -> dict[int, AreaResult]:
        results = dict.fromkeys(sorted(areas), AreaResult(AreaStatus.NOT_AUTHORIZED))
        if not all(0 <= area < len(self._keys) for area in results):
            raise ConfigError(f"areas={list(results)} must be from 0 to {len(self._keys) - 1}")
        pending = {
            area: self._serve_area(area, execute, timeout_s) for area in results if self._keys[area]
        }
        try:
            while pending:
                for area, steps in list(pending.items()):
                    try:
                        next(steps)
                    except StopIteration as stop:
                        results[area] = stop.value
                        del pending[area]
                if pending:
                    consoles = list(self._consoles.values())
                    poll_clients(consoles, self._selector, self._clock, MAX_POLL_TIMEOUT_S)
        finally:
            for area in pending.keys() & self._consoles.keys():
                self._consoles.pop(area).close()
        return results

    def _serve_area(
        self,
        area: int,
        execute: Callable[[int, _AreaConsole], _Steps[AreaResult]],
        timeout_s: float,
    ) -> _Steps[AreaResult]:
        failure_status = AreaStatus.NOT_SENT
        try:
            if area not in self._consoles:
                cluster, keys = self.network.areas[area].cluster, self._keys[area]
                self._consoles[area] = _AreaConsole(cluster, keys, self._clock, self._selector)
            console = self._consoles[area]
            console.timeout_s = timeout_s
            yield from console.open_session()
            failure_status = AreaStatus.UNKNOWN
            result = yield from execute(area, console)
            if not console.has_failed:
                return result
        except (TimeoutError, VumaraError) as error:
            result = AreaResult(failure_status, error=error)
        # The next session keeps an unanswered command from executing later.
        if area in self._consoles:
            self._consoles.pop(area).close()
        return result


def _check_commands(area_commands: Iterable[Command]) -> None:
    """Raise `EncodingError` before any area is sent anything."""
    for command in area_commands:
        encode_value(Command, command, "command")
