"""Sends one dispatcher's orders to the areas of a network, on the caller's thread."""

import contextlib
import enum
import resource
import selectors
import struct
import time
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from itertools import islice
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
from .crypto import compute_hash
from .device import Clock
from .dispatcher import Dispatcher, may_lack_reports
from .errors import ConfigError, RecoveredError, VumaraError
from .network import Network
from .owner_process import OwnerProcess
from .train_location import is_train_confined

_T = TypeVar("_T")
_Steps: TypeAlias = Generator[None, None, _T]
"""Yields whenever it waits for a poll."""
_AreaOrder: TypeAlias = Callable[[int, "_AreaConsole"], _Steps["AreaResult"]]

_FILES_PER_AREA = 32
"""Covers an area's 7 connections, concurrent attempts to connect, and the application's share."""
_STOPS = (commands.StopAll, commands.StopBlocks, commands.StopTrain)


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
    """It is not in effect, or by `PartlyImposed` only for some of its track."""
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
    is_train_confirmed: bool = False
    """Whether `train` is present, and no recovery may have restored a path that it has left."""
    serial: commands.Serial | None = None
    """For a restriction that is imposed, its serial, if the area has stated it."""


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
        case commands.Refused() | commands.PartlyImposed():
            return AreaStatus.REFUSED
        case commands.AwaitingConfirmation():
            return AreaStatus.AWAITING_CONFIRMATION
    return AreaStatus.APPLIED


class _AreaConsole(Client):
    """One area's connections. Its steps never block, so that they delay no other area."""

    dispatcher: Dispatcher | None = None
    timeout_s = DEFAULT_TIMEOUT_S
    called_ms = 0
    """The time of the application's call, at which its commands are dated."""
    has_failed = False
    _has_opened = False

    def has_session(self) -> bool:
        dispatcher = self.dispatcher
        return dispatcher is not None and dispatcher.is_open and not dispatcher.is_taken_over

    def may_regain_session(self) -> bool:
        """Return whether it has had a session, and the area has not refused it since."""
        dispatcher = self.dispatcher
        if dispatcher is None or dispatcher.is_revoked or dispatcher.has_layout_mismatch:
            return False
        return self._has_opened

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
        self._has_opened, self.has_failed = True, False

    def send_once(self, command: Command) -> _Steps[AreaResult]:
        dispatcher = self.dispatcher
        assert dispatcher is not None
        if self._needs_reconnection(command):
            yield from self.await_condition(self._is_connected)
        dispatcher.send_command(command, self.called_ms)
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

    def impose(
        self, restriction_id: int, restriction: Restriction, reason: str
    ) -> _Steps[AreaResult]:
        """An idle console learns of a recovery only by this command, which it then repeats."""
        command = commands.ImposeWithReason(restriction_id, restriction, reason)
        try:
            result = yield from self.send_once(command)
        except RecoveredError:
            result = yield from self.send_once(command)
        if isinstance(result.reply, commands.Imposed | commands.PartlyImposed):
            with contextlib.suppress(TimeoutError, VumaraError):
                serial = yield from self.read_own_serial(restriction_id, reason)
                return replace(result, serial=serial)
            self.has_failed = True
        elif result.reply == commands.Refused(commands.IdentifierInUse()):
            serial = yield from self.read_own_serial(restriction_id, reason)
            stored = yield from self.send_once(commands.ShowRestriction(restriction_id))
            match stored.reply:
                case commands.RestrictionDetails(summary, other) if serial is not None:
                    if (summary.owner, other) == (self.get_index(), restriction):
                        return replace(stored, serial=serial)
        return result

    def read_own_serial(self, restriction_id: int, reason: str) -> _Steps[commands.Serial | None]:
        """Return that restriction's serial, if this dispatcher has imposed it for `reason`.

        It is no later restriction's, since only this session can give it this owner again.
        """
        entry = _get_first_entry((yield from self.find_restriction(restriction_id)))
        if entry is None or (entry.summary.owner, entry.reason) != (self.get_index(), reason):
            return None
        return entry.serial

    def add_train_state(self, result: AreaResult, train: int) -> _Steps[AreaResult]:
        """Return `result` with the state of `train`, or with none if the area does not state it."""
        result = replace(result, train=None, is_train_confirmed=False)
        try:
            reply = (yield from self.send_once(commands.ShowTrainHolding(train))).reply
        except (TimeoutError, VumaraError):
            self.has_failed = True
            return result
        match reply:
            case commands.TrainHolding(details, is_confirmed):
                return replace(result, train=details.record, is_train_confirmed=is_confirmed)
        return result

    def find_restriction(self, restriction_id: int) -> _Steps[AreaResult]:
        """Return a page that starts with that restriction, or `NOT_CONCERNED`."""
        result = yield from self.send_once(commands.ListRestrictionDetails(restriction_id))
        entry = _get_first_entry(result)
        is_present = entry is not None and entry.summary.id == restriction_id
        return result if is_present else AreaResult(AreaStatus.NOT_CONCERNED)


class NetworkDispatcher:
    """One dispatcher, with a session in each area that an order has addressed.

    A call serves all areas at once, so an unreachable one delays only the call's return.
    `timeout_s` applies to each session opening and each reply. Every call can be repeated.
    An order that a recovery abandons is `UNKNOWN`, but a restriction is imposed in the new epoch.
    In an area where another process has taken the session, only a stop order takes it back.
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
        self.network, self._keys, self._clock = network, keys, OwnerProcess().guard_clock(clock)
        self._selector = selectors.DefaultSelector()
        self._consoles: dict[int, _AreaConsole] = {}
        # By area, as of its last result.
        self._layout_digests: dict[int, bytes] = {}
        # By area and identifier, those of the restrictions that it has imposed and not lifted.
        self._serials: dict[tuple[int, int], commands.Serial] = {}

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
            all(map(_is_stop_order, area_commands.values())),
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
        stop = commands.StopTrain(train)
        _check_commands([commands.Impose(restriction_id, stop)])
        areas = range(len(self._keys))
        reason = self._create_reason(restriction_id, dict.fromkeys(areas, stop))
        results = self._stop_train_in_areas(restriction_id, stop, reason, areas, timeout_s)
        self._record_serials(restriction_id, results)
        return TrainOrderResult(results, self._is_train_covered(results))

    def begin_removal(
        self, stop_id: int, train: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> TrainOrderResult:
        """Begin the removal of `train` wherever this dispatcher has full authority.

        As a guest, impose the stop `stop_id` instead, unless the train is proven to be elsewhere.
        """
        stop = commands.StopTrain(train)
        _check_commands([commands.Impose(stop_id, stop)])
        reason = self._create_reason(stop_id, dict.fromkeys(range(len(self._keys)), stop))

        def remove_in_area(_: int, console: _AreaConsole) -> _Steps[AreaResult]:
            result = yield from console.send_once(commands.BeginRemoval(train))
            result = yield from console.add_train_state(result, train)
            if result.train and result.train.status != commands.Active():
                return replace(result, status=AreaStatus.APPLIED)
            if result.train is None or result.status is not AreaStatus.NOT_AUTHORIZED:
                return result
            if not result.train.path:
                return replace(result, status=AreaStatus.NOT_CONCERNED)
            result = yield from console.impose(stop_id, stop, reason)
            result = replace(result, status=max(result.status, AreaStatus.NOT_AUTHORIZED))
            return (yield from console.add_train_state(result, train))

        results = self._run_in_areas(range(len(self._keys)), remove_in_area, timeout_s, True)
        if not self._is_train_confined(results):
            areas = [area for area in results if results[area].status is AreaStatus.NOT_CONCERNED]
            stops = self._stop_train_in_areas(stop_id, stop, reason, areas, timeout_s)
            for area, result in stops.items():
                is_holder = result.train is not None and bool(result.train.path)
                minimum = AreaStatus.NOT_AUTHORIZED if is_holder else AreaStatus.APPLIED
                results[area] = replace(result, status=max(result.status, minimum))
        self._record_serials(stop_id, results)
        return TrainOrderResult(results, self._is_train_covered(results))

    def lift_restriction(
        self, restriction_id: int, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, AreaResult]:
        """Lift the newest order with that identifier that this object has imposed, by serials.

        Any other may be another order, or a later one. It is `REFUSED`, and is the first entry of
        its `reply`, with the serial for a `WithSerial`.
        """
        lift = commands.Lift(restriction_id)
        _check_commands([lift])

        def lift_in_area(area: int, console: _AreaConsole) -> _Steps[AreaResult]:
            stored = yield from console.find_restriction(restriction_id)
            if (entry := _get_first_entry(stored)) is None:
                return stored
            if entry.serial != self._serials.get((area, restriction_id)):
                return replace(stored, status=AreaStatus.REFUSED)
            return (yield from console.send_once(commands.WithSerial(entry.serial, lift)))

        areas = [area for area, keys in enumerate(self._keys) if keys]
        results = self._run_in_areas(areas, lift_in_area, timeout_s)
        for area, result in results.items():
            if result.status <= AreaStatus.APPLIED:
                self._serials.pop((area, restriction_id), None)
        return results

    def _impose_restrictions(
        self, restriction_id: int, restrictions: Mapping[int, Restriction], timeout_s: float
    ) -> dict[int, AreaResult]:
        _check_commands(commands.Impose(restriction_id, each) for each in restrictions.values())
        reason = self._create_reason(restriction_id, restrictions)
        results = self._run_in_areas(
            restrictions,
            lambda area, console: console.impose(restriction_id, restrictions[area], reason),
            timeout_s,
            any(isinstance(each, _STOPS) for each in restrictions.values()),
        )
        self._record_serials(restriction_id, results)
        return results

    def _stop_train_in_areas(
        self,
        restriction_id: int,
        stop: commands.StopTrain,
        reason: str,
        areas: Iterable[int],
        timeout_s: float,
    ) -> dict[int, AreaResult]:
        def stop_in_area(_: int, console: _AreaConsole) -> _Steps[AreaResult]:
            result = yield from console.impose(restriction_id, stop, reason)
            return (yield from console.add_train_state(result, stop.train))

        return self._run_in_areas(areas, stop_in_area, timeout_s, True)

    def _create_reason(self, restriction_id: int, restrictions: Mapping[int, Restriction]) -> str:
        """Return the tag of an order for several areas, as the Rust client does, or no text."""
        areas = [area for area in range(len(self._keys)) if area in restrictions]
        description = struct.pack("<II", restriction_id, len(areas)) + b"".join(
            struct.pack("<I", area) + encode_value(Restriction, restrictions[area])
            for area in areas
        )
        digest = compute_hash(b"vumara order tag", description)
        mask = sum(1 << area for area in areas)
        return f"[areas {mask:#x}] [order {digest[:4].hex()}]" if len(areas) > 1 else ""

    def _record_serials(self, restriction_id: int, results: Mapping[int, AreaResult]) -> None:
        """Also forget another order with that identifier, in the areas that this one lacks."""
        for area in set(range(len(self._keys))) - results.keys():
            self._serials.pop((area, restriction_id), None)
        for area, result in results.items():
            if result.serial is not None:
                self._serials[area, restriction_id] = result.serial

    def _is_train_confined(self, results: Mapping[int, AreaResult]) -> bool:
        paths = {
            area: result.train.path
            for area, result in results.items()
            if result.train and result.is_train_confirmed and self._has_layout(area)
        }
        return is_train_confined(self.network, paths)

    def _is_train_covered(self, results: Mapping[int, AreaResult]) -> bool:
        applied = {area: it for area, it in results.items() if it.status is AreaStatus.APPLIED}
        # A confining path may be that of an earlier journey.
        if any(it.train and it.train.path for area, it in results.items() if area not in applied):
            return False
        areas = self.network.areas
        cluster_ids = {area.cluster.cluster_id for area in areas}
        neighbour_ids = {it.cluster_id for area in areas for it in area.topology.borders.values()}
        has_all_areas = neighbour_ids <= cluster_ids and all(map(self._has_layout, applied))
        return (len(applied) == len(areas) and has_all_areas) or self._is_train_confined(applied)

    def _has_layout(self, area: int) -> bool:
        """Return whether `network` has the area's current layout, and so all of its borders."""
        return self._layout_digests.get(area) == self.network.areas[area].topology.digest

    def _run_in_areas(
        self, areas: Iterable[int], execute: _AreaOrder, timeout_s: float, is_stop: bool = False
    ) -> dict[int, AreaResult]:
        results = dict.fromkeys(sorted(areas), AreaResult(AreaStatus.NOT_AUTHORIZED))
        if not all(0 <= area < len(self._keys) for area in results):
            raise ConfigError(f"areas={list(results)} must be from 0 to {len(self._keys) - 1}")
        called_ms, key_count = self._clock(), sum(map(bool, self._keys))
        file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        max_open_count = max(1, file_limit // _FILES_PER_AREA) if file_limit >= 0 else key_count
        queued = (area for area in list(results) if self._keys[area])
        pending: dict[int, _Steps[AreaResult]] = {}
        try:
            while True:
                for area in islice(queued, max_open_count - len(pending)):
                    if (
                        is_stop
                        and area in self._consoles
                        and not self._consoles[area].has_session()
                    ):
                        self._close_console(area)
                    pending[area] = self._serve_area(area, execute, timeout_s, called_ms)
                if not pending:
                    return results
                for area, steps in list(pending.items()):
                    try:
                        next(steps)
                    except StopIteration as stop:
                        results[area] = stop.value
                        del pending[area]
                        if key_count > max_open_count:
                            self._close_console(area)
                if pending:
                    consoles = list(self._consoles.values())
                    poll_clients(consoles, self._selector, self._clock, MAX_POLL_TIMEOUT_S)
        finally:
            for area in pending:
                self._close_console(area)

    def _serve_area(
        self, area: int, execute: _AreaOrder, timeout_s: float, called_ms: int
    ) -> _Steps[AreaResult]:
        failure_status = AreaStatus.NOT_SENT
        try:
            if area not in self._consoles:
                cluster, keys = self.network.areas[area].cluster, self._keys[area]
                self._consoles[area] = _AreaConsole(cluster, keys, self._clock, self._selector)
            console = self._consoles[area]
            console.timeout_s, console.called_ms = timeout_s, called_ms
            yield from console.open_session()
            failure_status = AreaStatus.UNKNOWN
            result = yield from execute(area, console)
            self._layout_digests[area] = console.cluster.layout_digest
            if not console.has_failed:
                return result
        except (TimeoutError, VumaraError) as error:
            result = AreaResult(failure_status, error=error)
        # The next session keeps an unanswered command from executing later.
        failed = self._consoles.get(area)
        if failed and failed.dispatcher and failed.may_regain_session():
            failed.dispatcher.abandon_command()
        else:
            self._close_console(area)
        return result

    def _close_console(self, area: int) -> None:
        if area in self._consoles:
            self._consoles.pop(area).close()


def _get_first_entry(result: AreaResult) -> commands.RestrictionEntry | None:
    page = result.reply
    return (
        next(iter(page.entries), None)
        if isinstance(page, commands.RestrictionDetailsPage)
        else None
    )


def _is_stop_order(command: Command) -> bool:
    return isinstance(command, commands.Impose | commands.ImposeWithReason) and isinstance(
        command.restriction, _STOPS
    )


def _check_commands(area_commands: Iterable[Command]) -> None:
    """Raise `EncodingError` before any area is sent anything."""
    for command in area_commands:
        encode_value(Command, command, "command")
