"""A dispatcher console."""

from .borsh import decode_value, encode_value
from .commands import Command, CommandReply
from .config import DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import CommandPendingError
from .wire import InputKind


class Dispatcher(Device):
    """Sends one command at a time."""

    _INPUT_KIND = InputKind.COMMAND

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.reply: CommandReply | None = None
        """The certified reply to the newest command, or `None` until it arrives."""
        self._pending_command: Command | None = None

    def send_command(self, command: Command) -> None:
        """Send `command`, once the previous one has a reply or `reopen_session` abandoned it."""
        if self._pending_command is not None:
            raise CommandPendingError(f"command={self._pending_command!r} has no reply yet")
        self._submit_input(encode_value(Command, command, "command"))
        self._pending_command = command
        self.reply = None

    def reopen_session(self) -> None:
        """Abandon the pending command, which may have executed, and open a new session."""
        super().reopen_session()
        self._pending_command = None

    def _handle_answer(self, answered: PendingInput, decision: bytes) -> None:
        if answered.input.kind is InputKind.COMMAND:
            self.reply = decode_value(CommandReply, decision)
            self._pending_command = None
