"""Connects one train to the areas of a network, on the caller's thread."""

import contextlib
import selectors
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Self

from .area_state import AreaState, Deregistration
from .area_train import AreaTrain, SessionId
from .client import DEFAULT_TIMEOUT_S, Client, poll_clients, read_monotonic_ms
from .config import DeviceKeys
from .crossing import NetworkBlock, Planner
from .device import Clock
from .errors import ConfigError, EncodingError
from .layout import compute_distance_m
from .link_store import (
    find_stop_file,
    has_stop_file,
    read_session_file,
)
from .movement import MAX_PATH_LENGTH, TrainReply
from .network import Area, Network, NetworkSegment
from .owner_process import OwnerProcess
from .train import collect_marks

EPOCH_CHECK_INTERVAL_MS = 60_000
EPOCH_CHECK_DURATION_MS = 3_000
"""A train reconnects to each idle area, since a recovery may have lost its release."""


class _AreaClient(Client):
    _stop_file: Path | None = None
    _has_saved_stop = False
    _saved_deregistration: SessionId | None = None
    _saved_session: SessionId | None = None

    def add_area_train(self, train: int, area: Area) -> AreaTrain | None:
        """Start the train with the index `train`, unless the client has no keys for it."""
        device = self.cluster.compute_device(1, train)
        return (
            self._add_device(AreaTrain, device, train, area.topology.digest)
            if device in self._keys
            else None
        )

    def limit_attempts(self, is_limited: bool) -> None:
        """Set whether each replica is dialled with only one socket at a time."""
        for connection in self._connections:
            connection.has_concurrent_attempts = not is_limited

    def load_stop(self, train: int) -> bool:
        """Return whether the area was stopping `train` when an earlier process ended."""
        self._stop_file = find_stop_file(self.cluster, self.cluster.compute_device(1, train))
        self._has_saved_stop = self._stop_file is not None and has_stop_file(self._stop_file)
        return self._has_saved_stop

    def load_deregistration(self) -> SessionId | None:
        """Return the session of a deregistration of that train that the area had yet to answer."""
        file = self._stop_file and self._stop_file.with_suffix(".deregistration")
        self._saved_deregistration = read_session_file(file) if file else None
        return self._saved_deregistration

    def load_session(self) -> SessionId:
        """Return the session that the files of that train belong to."""
        file = self._stop_file and self._stop_file.with_suffix(".session")
        return (file and read_session_file(file)) or SessionId()

    def save_deregistration(self, session: SessionId | None) -> None:
        """Store the last `session` while the area has yet to answer a deregistration."""
        if self._stop_file and session != self._saved_deregistration:
            self._saved_deregistration = session
            file = self._stop_file.with_suffix(".deregistration")
            self._link_writer.save_session(file, session, self._clock())

    def save_session(self, session: SessionId | None) -> None:
        """Store the last `session` that this process has opened, if any."""
        if self._stop_file and session not in (None, self._saved_session):
            file, self._saved_session = self._stop_file.with_suffix(".session"), session
            self._link_writer.save_session(file, session, self._clock())

    def save_stop(self, is_stopping: bool | None) -> None:
        """Store whether the area is stopping that train, unless that is unknown."""
        if is_stopping in (None, self._has_saved_stop):
            self._link_writer.retry_writes(self._clock())
        elif self._stop_file:
            self._has_saved_stop = not self._has_saved_stop
            self._link_writer.save_stop(self._stop_file, self._has_saved_stop, self._clock())


class NetworkTrain:
    """A train whose paths cross borders. Only its methods serve its connections.

    It opens a session in every area for which it has keys, and then stays connected only to those
    that it needs. It is not thread-safe.
    """

    def __init__(
        self,
        network: Network,
        keys: Sequence[Mapping[int, DeviceKeys]],
        train: int,
        clock: Clock = read_monotonic_ms,
    ) -> None:
        """`keys` is the result of `load_network_keys`, and `train` the train's index."""
        if len(keys) != len(network.areas):
            raise ConfigError(f"keys has {len(keys)} areas, expected {len(network.areas)}")
        for each in network.areas:
            if each.layout_error:
                raise ConfigError(f"area {each.name!r} has no current layout: {each.layout_error}")
        self.network, self._clock = network, OwnerProcess().guard_clock(clock)
        with contextlib.ExitStack() as stack:
            self._selector = stack.enter_context(selectors.DefaultSelector())
            self._clients = [
                stack.enter_context(_AreaClient(area.cluster, area_keys, clock, self._selector))
                for area, area_keys in zip(network.areas, keys, strict=True)
            ]
            trains = [
                client.add_area_train(train, area)
                for client, area in zip(self._clients, network.areas, strict=True)
            ]
            self._trains = {area: each for area, each in enumerate(trains) if each}
            if not self._trains:
                raise ConfigError(f"keys has no entry for train {train} in any area")
            self._resources = stack.pop_all()
        self._planner = Planner(self._trains, [area.topology for area in network.areas])
        for area, client in enumerate(self._clients):
            # A stop also applies if the key file has lost the area's section.
            if client.load_stop(train):
                self._planner.restore_stop(area)
            if area in self._trains:
                # It has its own session: a process that only this area has fenced can store one.
                if session := client.load_deregistration():
                    self._planner.restore_deregistration(area)
                self._planner.restore_session(area, session or client.load_session())
        self._connected_areas = set(self._trains)
        self._has_requested = False
        # By area, when it was last needed.
        self._needed_ms: dict[int, int] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections. The train keeps its blocks."""
        self._resources.close()

    @property
    def replies(self) -> tuple[TrainReply | None, ...]:
        """Each area's newest certified reply. Only `get_permitted_path` is a permission to move."""
        trains = map(self._trains.get, range(len(self._clients)))
        return tuple(train.reply if train else None for train in trains)

    @property
    def epochs(self) -> tuple[int, ...]:
        """Each area's epoch, which rises when the train adopts a recovery."""
        return tuple(client.cluster.epoch for client in self._clients)

    @property
    def recalled_block(self) -> tuple[int, int] | None:
        """The area and the held block that a dispatcher asks the train to give back, if any."""
        blocks = ((area, train.recalled_block) for area, train in self._trains.items())
        return next(((area, block) for area, block in blocks if block is not None), None)

    @property
    def connected_areas(self) -> frozenset[int]:
        """The areas to which the last poll kept or attempted connections."""
        return frozenset(self._connected_areas)

    def send_registration(self, path: Sequence[NetworkSegment]) -> None:
        """Claim the segments on which the train stands, rear first."""
        if not path:
            raise EncodingError("path of a registration must not be empty")
        self._planner.register_path(self._check_path(path))
        self._has_requested = True

    def send_move(
        self, path: Sequence[NetworkSegment], marked_indexes: Iterable[int] | None = None
    ) -> None:
        """Ask for `path`, rear first, and release every other block, as `Train.send_move` does."""
        self._planner.request_path(self._check_path(path), collect_marks(len(path), marked_indexes))
        self._has_requested = True

    def get_permitted_path(
        self, occupied_segments: Collection[NetworkSegment]
    ) -> tuple[NetworkBlock, ...]:
        """Return the blocks on which the train may move now, as `Train.get_permitted_path` does.

        Every area that the train is on must have given an unlapsed permission.
        """
        return self._planner.get_permitted_path(occupied_segments, self._clock())

    def get_permitted_distance_m(
        self, occupied_segments: Collection[NetworkSegment], front_offset_m: float
    ) -> float:
        """Return the distance from the train's front to the end of `get_permitted_path`, or 0.

        The front is `front_offset_m` past the entry of the foremost occupied block.
        """
        links = {(area, segment // 2) for area, segment in occupied_segments}
        blocks = [
            (
                self.network.areas[each.area].topology,
                each.block.segment,
                (each.area, each.block.segment // 2) in links,
            )
            for each in self.get_permitted_path(occupied_segments)
        ]
        return compute_distance_m(blocks, front_offset_m)

    def replace_keys(self, area: int, keys: DeviceKeys) -> None:
        """Open a session in `area` with `keys`, as `Train.replace_keys` does."""
        self._trains[area].replace_keys(keys)

    def poll(self, timeout_s: float = 0.0) -> None:
        """Send what is due and process what has arrived, blocking for at most `timeout_s`."""
        needed_areas = self._planner.confirm_sessions() | {area for area, _ in self._planner.path}
        if not self._has_requested:
            needed_areas.update(self._trains)
        for area, train in self._trains.items():
            # Many unreachable areas would otherwise take the descriptors of those that it needs.
            is_urgent = area in needed_areas or self._planner.find_stop_to_store(area)
            self._clients[area].limit_attempts(train.reply is None and not is_urgent)
        needed_areas |= {
            area
            for area, state in self._planner.areas.items()
            if state.train.is_waiting or (state.has_answered and not state.is_idle)
        }
        now_ms = self._clock()
        self._needed_ms |= dict.fromkeys(needed_areas, now_ms)
        needed_areas |= {area for area in self._needed_ms if self._awaits_chain(area, now_ms)}
        for area in self._connected_areas - needed_areas:
            self._clients[area].disconnect()
        self._connected_areas = needed_areas
        clients = [self._clients[area] for area in needed_areas]
        poll_clients(clients, self._selector, self._clock, timeout_s)
        for area, train in self._trains.items():
            client, session = self._clients[area], self._planner.get_last_session(area)
            client.save_stop(self._planner.find_stop_to_store(area))
            client.save_deregistration(session if self._planner.is_deregistering(area) else None)
            client.save_session(train.opened_session)

    def wait_until(
        self, condition: Callable[[], bool], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        """Poll until `condition` holds, or raise `TimeoutError`. Pending requests stay pending."""
        deadline = time.monotonic() + timeout_s
        while not condition():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                errors = "".join(
                    f"; area {self.network.areas[area].name} has {client.describe_connections()}"
                    for area, client in enumerate(self._clients)
                    if area in self._trains and self._trains[area].is_waiting
                )
                raise TimeoutError(f"timeout_s={timeout_s} expired{errors}")
            self.poll(remaining_s)

    def wait_for_answers(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Poll until the areas of the newest path have answered, and those that get a release.

        A move needs an answer of one area of its path, and of each from which it needs track. It
        waits for no other that has become silent, which takes 1 s.
        A registration needs all of its areas, and a deregistration one area and
        all in which the train is known to hold a block.
        """
        planner = self._planner
        path_areas = [planner.areas[area] for area in {area for area, _ in planner.path}]

        def list_required() -> list[AreaTrain]:
            named = [area.train for area in path_areas]
            return named or [it for it in self._trains.values() if it.reply and it.reply.authority]

        def is_awaited(area: AreaState) -> bool:
            if not area.has_answered:
                return planner.is_starting(self._clock())
            return area.is_unanswered and not area.is_silent()

        def is_answered() -> bool:
            required = list_required()
            if any(each.is_revoked or each.has_layout_mismatch for each in required):
                return True
            areas = planner.areas.values()
            if any(is_awaited(it) or it.deregistration is Deregistration.REQUESTED for it in areas):
                return False
            if planner.is_moving and any(it.is_current for it in path_areas):
                required = [self._trains[area] for area in planner.list_stretch_areas()]
            return not any(each.is_waiting for each in required)

        self.wait_until(is_answered, timeout_s)
        for train in list_required():
            train.check_session()

    def _awaits_chain(self, area: int, now_ms: int) -> bool:
        """Return whether the train looks for a manifest or link of an idle area."""
        train = self._trains[area]
        if train.has_layout_mismatch and train.cluster.epoch > 0:
            return True
        if train.cluster.recovery_keys is None:
            return False
        idle_ms = now_ms - self._needed_ms[area]
        if idle_ms >= EPOCH_CHECK_INTERVAL_MS and area not in self._connected_areas:
            # The check lasts its whole duration, however late the poll is.
            self._needed_ms[area], idle_ms = (
                now_ms - EPOCH_CHECK_INTERVAL_MS,
                EPOCH_CHECK_INTERVAL_MS,
            )
        elif idle_ms >= EPOCH_CHECK_INTERVAL_MS + EPOCH_CHECK_DURATION_MS:
            self._needed_ms[area], idle_ms = now_ms, 0
        return idle_ms >= EPOCH_CHECK_INTERVAL_MS

    def _check_path(self, path: Sequence[NetworkSegment]) -> list[NetworkSegment]:
        segments = [(area, segment) for area, segment in path]
        self.network.check_path(segments)
        for area, count in Counter(area for area, _ in segments).items():
            if area not in self._trains:
                raise ConfigError(f"keys has no entry for this train in area={area}")
            if count > MAX_PATH_LENGTH:
                raise EncodingError(
                    f"path has {count} segments in area={area}, over {MAX_PATH_LENGTH}"
                )
        return segments
