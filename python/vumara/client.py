"""Connects any number of devices to the 7 replicas, on the caller's thread."""

import contextlib
import dataclasses
import logging
import os
import selectors
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Self, TypeVar

from .address_search import AddressSearch
from .chain import follow_link
from .commands import Command, CommandReply, IdentifierInUse, Impose, ImposeWithReason, Refused
from .config import Cluster, DeviceKeys, read_layout_digest
from .connection import Connection
from .controller import Controller
from .device import Clock, Device, DeviceContext, PendingInput
from .dispatcher import Dispatcher, is_repeated_after_recovery, may_lack_reports
from .errors import ConfigError, KeysRevokedError, LayoutMismatchError, RecoveredError
from .flow import Copies, RoundTrips, compute_backoff_ms, compute_report_share, find_third_highest
from .heights import CertifiedHeights
from .history import HighestCertificate
from .keys import parse_key_response, unwrap_key
from .link_store import LinkWriter, load_stored_links
from .owner_process import OwnerProcess
from .sensor import Sensor
from .statements import follow_statement
from .train import Train
from .transfers import Transfers
from .voter import QUORUM_SIZE
from .wire import FrameType, Input, InputKind, parse_notification, parse_occupations

MAX_POLL_TIMEOUT_S = 0.02
# Fewer timeouts in a row delay no unchanged report, since a delay makes shorter waits time out.
MIN_RENEWAL_TIMEOUT_COUNT = 3
DEFAULT_TIMEOUT_S = 10.0
MAX_IDLE_MS = 1_000
"""After this time without an answer, a recovery may have ended the connections unnoticed."""
QUERY_RETRY_INTERVAL_S = 0.2
SESSION_WAIT_BUDGET_S = 1.0
"""The total time for which one client's calls of `add_sensor` wait for sessions."""
# By `sys.platform`. On macOS, `time.monotonic` stops during sleep and `CLOCK_MONOTONIC` does not.
SUSPENSION_CLOCK_NAMES = {"linux": "CLOCK_BOOTTIME", "darwin": "CLOCK_MONOTONIC"}

_DeviceT = TypeVar("_DeviceT", bound=Device)


def read_monotonic_ms() -> int:
    """Read a monotonic clock that counts suspension, so that a permission lapses during sleep."""
    name = SUSPENSION_CLOCK_NAMES.get(sys.platform)
    if name is None:
        raise ConfigError(
            f"platform={sys.platform!r} has no known monotonic clock that counts suspension:"
            " pass one to Client as clock"
        )
    return time.clock_gettime_ns(getattr(time, name)) // 1_000_000


def _get_due_ms(sent: PendingInput) -> int:
    """Return the time that a horizon must pass for `sent` to be resent."""
    assert sent.last_sent_ms is not None
    is_unchanged = sent.input.is_unchanged
    return sent.last_sent_ms + (compute_backoff_ms(sent.resend_count) if is_unchanged else 0)


class Client:
    """One set of 7 connections, which only its methods serve. It is not thread-safe.

    In a forked process, it and its devices raise `ForkedProcessError`, and it can only be closed.

    Every poll and wait follows notifications, with up to 8 repetitions of a device at once and then
    10 a second. A wait does not include a train's repetitions. The answer to a superseded request
    can shrink the permission, but leaves `Train.reply` unchanged.
    """

    def __init__(
        self,
        cluster: Cluster,
        keys: Mapping[int, DeviceKeys],
        clock: Clock = read_monotonic_ms,
        selector: selectors.BaseSelector | None = None,
    ) -> None:
        """Clients that share a `selector`, which the caller closes, use `poll_clients`."""
        self.cluster = cluster = load_stored_links(cluster)
        self._link_writer = LinkWriter(cluster)
        self._keys = keys
        self._owner = OwnerProcess()
        self._clock = self._owner.guard_clock(clock)
        self._heights = CertifiedHeights(cluster)
        self._highest_certificate = HighestCertificate()
        self._devices: dict[int, Device] = {}
        self._session_wait_budget_s = SESSION_WAIT_BUDGET_S
        self._next_renewal_ms = clock()
        self._renewal_timeout_count = 0
        self._round_trips, self._transfers = RoundTrips(), Transfers()
        self._selector, self._owns_selector = selector or selectors.DefaultSelector(), not selector
        self._connections = [
            Connection(
                cluster,
                replica,
                self._selector,
                self._handle_frame,
                self._discard_votes,
                self._round_trips,
                self._transfers,
            )
            for replica in range(len(cluster.replicas))
        ]
        self._address_search = AddressSearch(self._connections)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections, and wait until the links are stored. Trains keep their blocks."""
        self.disconnect()
        if self._owns_selector:
            self._selector.close()
        if self._owner.is_current:
            self._link_writer.close()

    def disconnect(self) -> None:
        """Close all connections until the next poll. Sessions stay open."""
        for connection in self._connections:
            if self._owner.is_current:
                connection.close()
            else:
                connection.close_inherited_sockets()

    @property
    def is_epoch_stored(self) -> bool:
        """Whether reports may be sent: the cluster file or a stored manifest has the epoch."""
        return self._link_writer.stored_epoch == self.cluster.epoch

    def describe_connections(self) -> str:
        """Return the number of connected replicas, and each one's last error."""
        ready_count = sum(connection.is_ready for connection in self._connections)
        summary = f"{ready_count} replicas connected"
        if not self.is_epoch_stored:
            summary += f"; reports wait until the manifest of epoch={self.cluster.epoch} is stored"
        return summary + "".join(
            f"; replica {connection.replica}: {error}"
            for connection in self._connections
            if (error := connection.last_error or connection.describe_missing_key())
        )

    def add_sensor(self, block: int) -> Sensor:
        """Start the sensor of `block`, and wait for its session within `SESSION_WAIT_BUDGET_S`.

        A `CLEAR` that is reported before the session is open may count as expired. Beside the keys
        of the cluster's sensors, that of a block which a recovery has lost waits for its return.
        """
        device = self.cluster.compute_device(0, block)
        has_keys = block >= self.cluster.sensor_count and device in self._keys
        if not (has_keys and any(self.cluster.has_device(0, each) for each in self._keys)):
            self._wait_for_roster(0, block)
            device = self.cluster.get_sensor_device(block)
        sensor = self._add_device(Sensor, device, block)
        started_s = time.monotonic()
        with contextlib.suppress(TimeoutError):
            self.wait_until(lambda: not sensor.is_waiting, self._session_wait_budget_s)
        self._session_wait_budget_s -= time.monotonic() - started_s
        return sensor

    def add_controllers(
        self, devices: Iterable[int], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> dict[int, Controller]:
        """Start the switch controllers `devices`, such as a key file's, and return them by block.

        It waits for their sessions, which state the blocks. After a timeout, call it again.
        A controller whose keys are revoked, or whose block is retired or lost in a recovery, is
        logged and left out, so that the other blocks keep theirs. If all are refused, it raises the
        first one's error.
        """
        controllers = [
            known
            if isinstance(known := self._devices.get(device), Controller)
            else self._add_device(Controller, device, None)
            for device in devices
        ]

        def is_settled() -> bool:
            # An answer counts only once the client has the replicas' roster.
            waiting = [it.keys.device for it in controllers if it.is_waiting]
            is_answered = len(waiting) < len(controllers) or not waiting
            return is_answered and not any(self.cluster.has_device(2, each) for each in waiting)

        self.wait_until(is_settled, timeout_s)
        by_block, refusals = {}, list[Exception]()
        for controller in controllers:
            if controller.is_waiting:
                refusals.append(ConfigError(f"the cluster has no device={controller.keys.device}"))
                continue
            try:
                controller.check_session()
            except (KeysRevokedError, LayoutMismatchError) as error:
                refusals.append(error)
                continue
            if controller.block is None:
                raise ConfigError(f"device={controller.keys.device} is no switch controller")
            by_block[controller.block] = controller
        if refusals and not by_block:
            raise refusals[0]
        for refusal in refusals:
            logging.getLogger("vumara").warning("a controller is left out: %s", refusal)
        return by_block

    def add_train(self, train: int, layout: str | os.PathLike[str] | bytes | None = None) -> Train:
        """Start the train with the index `train`.

        `layout` is the binary layout file from which it takes its paths, or that layout's digest.
        The default is `layout.bin` beside the cluster file. A train whose layout is not the
        cluster's gets no session.
        """
        self._wait_for_roster(1, train)
        device = self.cluster.get_train_device(train)
        source = self.cluster.layout_file if layout is None else layout
        if source is None:
            raise ConfigError(f"train {train} must state its layout: pass layout to add_train")
        digest = source if isinstance(source, bytes) else read_layout_digest(source)
        return self._add_device(Train, device, train, digest)

    def add_dispatcher(self, dispatcher: int) -> Dispatcher:
        """Start the dispatcher with the index `dispatcher`."""
        self._wait_for_roster(2, dispatcher)
        device = self.cluster.get_dispatcher_device(dispatcher)
        return self._add_device(Dispatcher, device, dispatcher)

    def poll(self, timeout_s: float = 0.0) -> None:
        """Send what is due and process what has arrived, blocking for at most `timeout_s`."""
        poll_clients([self], self._selector, self._clock, timeout_s)

    def wait_until(
        self, condition: Callable[[], bool], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        """Poll until `condition` holds, or raise `TimeoutError`. Pending inputs stay pending."""
        deadline = time.monotonic() + timeout_s
        while not condition():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                status = self.describe_connections()
                raise TimeoutError(f"timeout_s={timeout_s} expired with {status}")
            self.poll(remaining_s)

    def wait_for_answers(self, *devices: Device, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Poll until the newest input of each of `devices` has a certified answer.

        A sensor's newest observation is then acknowledged, unless it is an unchanged or abandoned
        `CLEAR`.
        """
        has_sent, is_delayed = False, self._clock() < self._next_renewal_ms

        def is_answered() -> bool:
            nonlocal has_sent
            for device in devices:
                if device.has_unsent_renewal and self._clock() >= self._next_renewal_ms:
                    device.send_renewal()
                    has_sent = True
            return not any(device.is_waiting or device.has_unsent_renewal for device in devices)

        try:
            self.wait_until(is_answered, timeout_s)
        except TimeoutError:
            # A delayed wait sends with part of `timeout_s` left, which says nothing about the link.
            if has_sent and not is_delayed:
                self._renewal_timeout_count += 1
                if self._renewal_timeout_count >= MIN_RENEWAL_TIMEOUT_COUNT:
                    # Waits that are too short for their answers would otherwise keep the link full.
                    self._next_renewal_ms = self._clock() + self.cluster.report_interval_ms
            raise
        self._renewal_timeout_count = 0
        for device in devices:
            device.check_session()

    def execute_command(
        self, dispatcher: Dispatcher, command: Command, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> CommandReply:
        """Send `command` and return its certified reply. After a timeout it may still execute.

        In a client's first seconds, a query that shows a block as unknown, or a closure as not in
        force, is repeated until the sensors have had time to report. `timeout_s` applies to each.
        A restriction that a recovery abandons is imposed in the new epoch. A command without a
        serial that is refused for its wait is sent again with the height of the call.
        """
        called_ms, wait_s = self._clock(), timeout_s
        if self._needs_reconnection(command):
            started_s = time.monotonic()
            with contextlib.suppress(TimeoutError):
                self.wait_until(self._is_connected, timeout_s)
            wait_s = max(timeout_s - (time.monotonic() - started_s), 0)
        # With a `report_max_age_ms` close to the interval, the warm-up never ends.
        deadline_ms = self._clock() + max(1000 * timeout_s, self._heights.warm_up_ms)
        while True:
            now_ms = self._clock()
            is_last = not self._heights.is_warming_up(now_ms) or now_ms >= deadline_ms
            dispatcher.send_command(command, called_ms)
            try:
                self.wait_for_answers(dispatcher, timeout_s=wait_s)
                if dispatcher.repeat_refused_command(command):
                    self.wait_for_answers(dispatcher, timeout_s=timeout_s)
            except RecoveredError:
                if not isinstance(command, Impose | ImposeWithReason):
                    raise
                dispatcher.send_command(command)
                self.wait_for_answers(dispatcher, timeout_s=timeout_s)
                if dispatcher.reply == Refused(IdentifierInUse()):
                    # The abandoned command may be the cause.
                    raise
            reply = dispatcher.reply
            assert reply is not None
            if is_last or not may_lack_reports(reply):
                return reply
            retry_at = time.monotonic() + QUERY_RETRY_INTERVAL_S
            while time.monotonic() < retry_at:
                self.poll(MAX_POLL_TIMEOUT_S)

    def _is_connected(self) -> bool:
        return any(connection.is_verified for connection in self._connections)

    def _needs_reconnection(self, command: Command) -> bool:
        """Return whether `command` should wait, since an idle client's connections may be dead.

        The client thereby adopts a recovery that preceded the call, which would abandon `command`.
        """
        if is_repeated_after_recovery(command):
            return False
        # The first poll reads a connection's last bytes, and the second its end.
        self.poll()
        self.poll()
        now_ms, certified_ms = self._clock(), self._heights.certified_ms
        is_idle = certified_ms is not None and now_ms >= certified_ms + MAX_IDLE_MS
        for connection in self._connections:
            connection.require_receipt(now_ms if is_idle else None)
        return not self._is_connected()

    def _close_retired_connections(self) -> None:
        """A replaced or revoked key's thief could seal notifications for all of the devices."""
        for connection in self._connections:
            name = connection.seal_name
            device = self._devices.get(name[0]) if name else None
            if device and (
                device.is_revoked or name != (device.keys.device, device.keys.generation)
            ):
                connection.close()

    def _send_inputs(self, now_ms: int) -> None:
        self._close_retired_connections()
        self._address_search.advance_search(self.cluster, self._heights.newest_height > 0, now_ms)
        self._link_writer.retry_writes(now_ms)
        connections, round_trip_ms = self._connections, self._round_trips.round_trip_ms
        self._heights.round_trip_ms = round_trip_ms
        receipts = [receipt for each in connections if (receipt := each.receipt)]
        report_share = compute_report_share(receipts, now_ms)
        unanswered: list[tuple[Device, PendingInput]] = []
        for device in self._devices.values():
            sent = device.poll_transmission(report_share)
            probe = device.poll_probe(2 * round_trip_ms)
            awaited = device.awaited_input
            for each in (sent, probe):
                if each and awaited:
                    copies = awaited.copies if each is awaited.input else {}
                    for connection in connections:
                        self._queue_input(connection, each, device, copies, now_ms)
            if awaited and awaited.last_sent_ms is not None:
                unanswered.append((device, awaited))
        if unanswered and receipts:
            self._resend_lost_inputs(unanswered, now_ms)
        unanswered_ms = min((_get_due_ms(awaited) for _, awaited in unanswered), default=None)
        for connection in connections:
            connection.write_output(now_ms, unanswered_ms)

    def _queue_input(
        self, connection: Connection, sent: Input, device: Device, copies: Copies, now_ms: int
    ) -> None:
        """A report waits for a resend while a restart could return its device to another epoch."""
        if sent.kind is InputKind.OPEN or not device.NEEDS_STORED_EPOCH or self.is_epoch_stored:
            connection.queue_input(sent, device.keys, copies, now_ms)

    def _resend_lost_inputs(
        self, unanswered: list[tuple[Device, PendingInput]], now_ms: int
    ) -> None:
        """Resend the inputs that 3 receipts show as lost."""
        horizons_ms = [self._compute_horizon_ms(is_unchanged) for is_unchanged in (False, True)]
        for device, awaited in unanswered:
            is_unchanged = awaited.input.is_unchanged
            horizon_ms = horizons_ms[is_unchanged]
            if horizon_ms is not None and horizon_ms > _get_due_ms(awaited):
                awaited.last_sent_ms = now_ms
                awaited.resend_count += 1
                for connection in self._connections:
                    if not connection.is_copy_queued(awaited.copies):
                        self._queue_input(connection, awaited.input, device, awaited.copies, now_ms)

    def _compute_horizon_ms(self, is_unchanged: bool) -> int | None:
        horizons_ms = (each.compute_horizon_ms(is_unchanged) for each in self._connections)
        return find_third_highest(each for each in horizons_ms if each is not None)

    def _wait_for_roster(self, class_index: int, index: int) -> None:
        """Follow the chain until it adds a device that has keys, and that the roster lacks.

        If the cluster has no such change, adding the device fails.
        """

        def is_listed() -> bool:
            return index < self.cluster.get_counts()[class_index]

        if self.cluster.compute_device(class_index, index) in self._keys:
            try:
                self.wait_until(is_listed)
            except TimeoutError:
                if sum(connection.is_ready for connection in self._connections) < QUORUM_SIZE:
                    raise

    def _add_device(
        self,
        device_type: type[_DeviceT],
        device_id: int,
        index: int | None,
        layout_digest: bytes | None = None,
    ) -> _DeviceT:
        name = device_type.__name__.removeprefix("Area").lower()
        name += f"{'' if index is None else f' {index}'} (device={device_id})"
        if device_id not in self._keys:
            raise ConfigError(f"keys has no entry for {name}")
        if device_id in self._devices:
            raise ConfigError(f"{name} was already added")
        digest = self.cluster.layout_digest if layout_digest is None else layout_digest
        context = DeviceContext(
            self.cluster, self._clock, self._heights, digest, self._highest_certificate
        )
        device = device_type(context, self._keys[device_id])
        self._devices[device_id] = device
        return device

    def _discard_votes(self, replica: int) -> None:
        for device in self._devices.values():
            device.discard_votes(replica)

    def _handle_link(self, sender: Connection, number: int, encoding: bytes) -> None:
        """Adopt the next link, and ask for those that precede a later one."""
        next_number = self.cluster.configuration_number + 1
        if number > next_number:
            sender.request_links(next_number, self._clock())
        elif number == next_number:
            self.cluster = follow_link(self.cluster, encoding)
            self._link_writer.save_link(self.cluster, encoding, self._clock())
            self._heights.set_parameters(self.cluster)
            for device in self._devices.values():
                device.follow_cluster(self.cluster)
            for connection in self._connections:
                connection.follow_cluster(self.cluster, self._clock())

    def _handle_statement(self, encoding: bytes) -> None:
        """Adopt the next recovery keys or a later epoch, whose inherited links are sent again."""
        old, new = self.cluster, follow_statement(self.cluster, encoding)
        if new is old:
            return
        if new.epoch != old.epoch:
            new = dataclasses.replace(new, previous=old)
            logging.getLogger("vumara").warning("a recovery has begun epoch=%d", new.epoch)
            self._address_search.begin_search(old, self._heights.newest_height > 0, self._clock())
            self._heights.begin_epoch(new)
            self._highest_certificate.discard_certificate()
        self.cluster = new
        self._link_writer.save_statement(new, self._clock())
        self._transfers.discard_parts()
        for connection in self._connections:
            connection.follow_statement(new)
        if new.epoch != old.epoch:
            for device in self._devices.values():
                device.begin_epoch(new)

    def _handle_key_response(self, connection: Connection, body: bytes) -> None:
        secret_id, entries = parse_key_response(self.cluster, connection.replica, body)
        for entry in entries:
            if (
                (device := self._devices.get(entry.device))
                and device.keys.generation == entry.generation
                and connection.lacks_key(device.keys)
            ):
                if keys := unwrap_key(device.keys, connection.replica, secret_id, entry):
                    device.update_keys(keys)
                    connection.confirm_key(keys)
                    self._resend_input(connection, device)
                else:
                    connection.report_missing_key(entry.device)

    def _resend_input(self, connection: Connection, device: Device) -> None:
        """Give `connection` the unanswered input of `device`, unless it has a copy."""
        awaited = device.awaited_input
        if awaited and awaited.last_sent_ms is not None and not connection.has_copy(awaited.copies):
            self._queue_input(connection, awaited.input, device, awaited.copies, self._clock())

    def _handle_frame(self, connection: Connection, frame_type: int, body: bytes) -> None:
        if frame_type == FrameType.HELLO:
            for device in self._devices.values():
                device.handle_connection(connection.replica)
                self._resend_input(connection, device)
        elif frame_type == FrameType.KEY_RESPONSE:
            self._handle_key_response(connection, body)
        elif frame_type == FrameType.HISTORY:
            connection.show_certificate(
                self._highest_certificate.encode_response(body, self._clock())
            )
        elif frame_type == FrameType.LINK:
            self._handle_link(connection, int.from_bytes(body[:4], "little"), body[4:])
        elif frame_type == FrameType.RECOVERY_PART:
            self._handle_statement(body)
        elif frame_type == FrameType.NOTIFICATION:
            height, is_urgent, devices = parse_notification(body)
            if self._admit_vote(connection):
                for device_id in self._devices.keys() & devices:
                    self._devices[device_id].handle_notification(
                        connection.replica, height, is_urgent
                    )
        elif frame_type == FrameType.OCCUPATION:
            height, entries = parse_occupations(body)
            if self._admit_vote(connection):
                for device_id, segment in entries:
                    if holder := self._devices.get(device_id):
                        holder.handle_occupation(connection.replica, height, segment)
        else:
            addressee = self._devices.get(int.from_bytes(body[:4], "little"))
            if addressee and self._admit_vote(connection):
                addressee.handle_frame(connection.replica, frame_type, body)

    def _admit_vote(self, voter: Connection) -> bool:
        """Discard the expired votes of all replicas, and return whether those of `voter` count."""
        now_ms = self._clock()
        return voter in [each for each in self._connections if each.expire_votes(now_ms)]


def poll_clients(
    clients: Sequence[Client], selector: selectors.BaseSelector, clock: Clock, timeout_s: float
) -> None:
    """Run one round of I/O for `clients`, which share `selector` and `clock`."""
    now_ms = clock()
    for client in clients:
        client._send_inputs(now_ms)
    keys = [key for key, _ in selector.select(min(timeout_s, MAX_POLL_TIMEOUT_S))]
    has_read = bool(keys)
    # Answers that stay unread cause resends, whose answers would lengthen the backlog.
    while keys:
        keys = [key for key in keys if key.data.read_input(key.fileobj, clock())]
    for client in clients:
        for connection in client._connections:
            connection.check_timeout(now_ms)
        if has_read:
            # An answer can release the next input, which must not wait for the next control cycle.
            client._send_inputs(clock())
