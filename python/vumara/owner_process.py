"""Confines a client to the process that has created it.

A forked copy has the same session, sequence numbers and sockets, and lacks the threads. The cluster
cannot fence it, so one copy could release a block that the other is still permitted.
"""

import os

from .device import Clock
from .errors import ForkedProcessError


class OwnerProcess:
    """The process that has created this object."""

    def __init__(self) -> None:
        self._pid = os.getpid()

    @property
    def is_current(self) -> bool:
        """Whether the caller runs in that process."""
        return os.getpid() == self._pid

    def guard_clock(self, clock: Clock) -> Clock:
        """Return `clock`, except that it raises `ForkedProcessError` in any other process.

        Every poll, input, permission and switch command of a client begins by reading its clock.
        """

        def read_clock_ms() -> int:
            if os.getpid() != self._pid:
                raise ForkedProcessError(
                    f"the client was created in pid={self._pid} and cannot be used in the forked"
                    f" pid={os.getpid()}: create it after the fork"
                )
            return clock()

        return read_clock_ms
