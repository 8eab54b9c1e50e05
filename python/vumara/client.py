"""Connects any number of devices to the 7 replicas, on the caller's thread."""

import selectors
import time
from collections.abc import Callable, Mapping
from typing import Self, TypeVar

from .commands import Command, CommandReply
from .config import Cluster, DeviceKeys
from .connection import Connection
from .device import Clock, Device
from .dispatcher import Dispatcher
from .errors import ConfigError, KeysRevokedError
from .sensor import Sensor
from .train import Train
from .wire import FrameType

MAX_POLL_TIMEOUT_S = 0.02
DEFAULT_TIMEOUT_S = 10.0

_DeviceT = TypeVar("_DeviceT", bound=Device)


def read_monotonic_ms() -> int:
    """Read a monotonic clock. On Linux it counts suspension too, so that a permission lapses."""
    if hasattr(time, "CLOCK_BOOTTIME"):
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000
    return time.monotonic_ns() // 1_000_000


class Client:
    """One set of 7 connections. I/O happens only inside its methods. It is not thread-safe."""

    def __init__(
        self, cluster: Cluster, keys: Mapping[int, DeviceKeys], clock: Clock = read_monotonic_ms
    ) -> None:
        self.cluster = cluster
        self._keys = keys
        self._clock = clock
        self._devices: dict[int, Device] = {}
        self._selector = selectors.DefaultSelector()
        self._connections = [
            Connection(cluster, replica, self._selector, self._handle_frame)
            for replica in range(len(cluster.replicas))
        ]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections. Trains keep their blocks."""
        for connection in self._connections:
            connection.close()
        self._selector.close()

    def add_sensor(self, block: int) -> Sensor:
        """Start the sensor of `block`."""
        return self._add_device(Sensor, self.cluster.get_sensor_device(block), block)

    def add_train(self, train: int) -> Train:
        """Start the train with the index `train`."""
        return self._add_device(Train, self.cluster.get_train_device(train), train)

    def add_dispatcher(self, dispatcher: int) -> Dispatcher:
        """Start the dispatcher with the index `dispatcher`."""
        device = self.cluster.get_dispatcher_device(dispatcher)
        return self._add_device(Dispatcher, device, dispatcher)

    def poll(self, timeout_s: float = 0.0) -> None:
        """Send what is due and process what has arrived, blocking for at most `timeout_s`."""
        now_ms = self._clock()
        for device in self._devices.values():
            for sent in filter(None, (device.poll_transmission(), device.poll_probe())):
                for connection in self._connections:
                    connection.queue_input(sent, device.keys, now_ms)
        for connection in self._connections:
            connection.write_output(now_ms)
        for key, _ in self._selector.select(min(timeout_s, MAX_POLL_TIMEOUT_S)):
            key.data.read_input(key.fileobj, self._clock())
        for connection in self._connections:
            connection.check_timeout(now_ms)

    def wait_until(
        self, condition: Callable[[], bool], timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> None:
        """Poll until `condition` holds, or raise `TimeoutError`. Pending inputs stay pending."""
        deadline = time.monotonic() + timeout_s
        while not condition():
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                ready_count = sum(connection.is_ready for connection in self._connections)
                errors = "".join(
                    f"; replica {connection.replica}: {connection.last_error}"
                    for connection in self._connections
                    if connection.last_error is not None
                )
                raise TimeoutError(
                    f"timeout_s={timeout_s} expired with {ready_count} replicas connected{errors}"
                )
            self.poll(remaining_s)

    def wait_for_answers(self, *devices: Device, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        """Poll until the newest input of each of `devices` has a certified answer."""
        self.wait_until(lambda: all(device.pending is None for device in devices), timeout_s)
        for device in devices:
            if device.is_revoked:
                keys = device.keys
                raise KeysRevokedError(
                    f"generation={keys.generation} of device={keys.device} is not the current one"
                )

    def execute_command(
        self, dispatcher: Dispatcher, command: Command, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> CommandReply:
        """Send `command` and return its certified reply. After a timeout it may still execute."""
        dispatcher.send_command(command)
        self.wait_for_answers(dispatcher, timeout_s=timeout_s)
        assert dispatcher.reply is not None
        return dispatcher.reply

    def _add_device(self, device_type: type[_DeviceT], device_id: int, index: int) -> _DeviceT:
        name = f"{device_type.__name__.lower()} {index} (device={device_id})"
        if device_id not in self._keys:
            raise ConfigError(f"keys has no entry for {name}")
        if device_id in self._devices:
            raise ConfigError(f"{name} was already added")
        device = device_type(self.cluster, self._keys[device_id], self._clock)
        self._devices[device_id] = device
        return device

    def _handle_frame(self, connection: Connection, frame_type: int, body: bytes) -> None:
        if frame_type == FrameType.HELLO:
            for device in self._devices.values():
                if device.pending is not None:
                    connection.queue_input(device.pending.input, device.keys, self._clock())
        elif addressee := self._devices.get(int.from_bytes(body[:4], "little")):
            addressee.handle_frame(connection.replica, frame_type, body)
