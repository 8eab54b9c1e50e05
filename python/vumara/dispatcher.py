"""A dispatcher console."""

from . import commands
from .borsh import decode_value, encode_value
from .commands import Command, CommandReply
from .config import Cluster, DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import CommandPendingError, RecoveredError
from .flow import FULL_SHARE
from .movement import Detection
from .wire import Answer, Input, InputKind

MAX_HEIGHT_AGE_MS = 1_000
"""The confirmation window starts at a command's reference height, so an older one needs a probe."""
MAX_HEIGHT_WAIT_MS = 7_000
"""A command that has waited this long takes the height of its call, so that the wait counts."""
CONFIRMED_COMMANDS = (
    commands.Lift,
    commands.PermitOnSight,
    commands.PermitPassage,
    commands.BeginRemoval,
    commands.CompleteRemoval,
    commands.ReinstateTrain,
    commands.RevokeKeys,
    commands.WithSerial,
    commands.MoveSwitch,
    commands.ClampSwitch,
)
"""The commands that may need a second dispatcher."""
SERIAL_REFUSALS = (
    commands.Refused(commands.UnknownRestriction()),
    commands.Refused(commands.UnknownClosure()),
    commands.Refused(commands.NoRemoval()),
)
"""Those of rule 24."""
QUERIES = (
    commands.ListRestrictions,
    commands.ListRestrictionDetails,
    commands.ListReasons,
    commands.ListTrains,
    commands.ListPassages,
    commands.ListProposals,
    commands.ShowRestriction,
    commands.ShowTrain,
    commands.ShowTrainDetails,
    commands.ShowBlock,
    commands.ShowSwitches,
)


def may_lack_reports(reply: CommandReply) -> bool:
    """Return whether `reply` answers a query, and might differ with more provably fresh reports."""
    match reply:
        case commands.BlockDetails():
            return reply.detection is Detection.UNKNOWN
        case commands.RestrictionDetails():
            return not reply.summary.is_in_force
        case commands.RestrictionPage():
            return not all(summary.is_in_force for summary in reply.entries)
        case commands.ReasonPage() | commands.RestrictionDetailsPage():
            return not all(entry.summary.is_in_force for entry in reply.entries)
    return False


def _lacks_serial(command: Command) -> bool:
    """Return whether rule 24 refuses `command` if its object is newer than its reference height."""
    if isinstance(command, commands.PermitPassage):
        return command.closure is not None
    return isinstance(command, commands.Lift | commands.CompleteRemoval | commands.ReinstateTrain)


def is_repeated_after_recovery(command: Command) -> bool:
    """Return whether a blocking call sends `command` again if a recovery abandons it."""
    return isinstance(command, (*QUERIES, commands.Impose, commands.ImposeWithReason))


class Dispatcher(Device):
    """Sends one command at a time."""

    _INPUT_KIND = InputKind.COMMAND

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.reply: CommandReply | None = None
        """The certified reply to the newest command, or `None` until it arrives."""
        self._pending_command: Command | None = None
        # The command that a recovery has abandoned, until a wait has raised that.
        self._abandoned_command: Command | None = None
        # Of the newest command, if it is one of `CONFIRMED_COMMANDS`.
        self._called_ms: int | None = None
        self._known_height = 0
        # Whether the newest command has stated a wait, which rule 24 may have counted against it.
        self._has_stated_wait = False
        self._uses_known_height = False
        # How long before `_called_ms` the input behind the reference height may have been sent.
        self._max_height_age_ms = MAX_HEIGHT_AGE_MS

    @property
    def is_taken_over(self) -> bool:
        """Whether a certified answer has shown that another process has fenced this one."""
        return self._is_taken_over

    def send_command(self, command: Command, called_ms: int | None = None) -> None:
        """Send `command`, once the previous one has a reply or `reopen_session` abandoned it.

        `called_ms` is the client's clock when the user decided on it, by default now. The time
        since then counts against its confirmation window, and it applies to no later object.
        """
        if self._pending_command is not None:
            raise CommandPendingError(f"command={self._pending_command!r} has no reply yet")
        payload, heights = encode_value(Command, command, "command"), self._heights
        called_ms = self._clock() if called_ms is None else called_ms
        self._called_ms = called_ms if isinstance(command, CONFIRMED_COMMANDS) else None
        self._known_height = (
            heights.newest_height if (heights.certified_ms or 0) <= called_ms else 0
        )
        self._max_height_age_ms = 0 if _lacks_serial(command) else MAX_HEIGHT_AGE_MS
        self._has_stated_wait = self._uses_known_height = False
        self._submit_input(payload)
        if self._is_awaiting_probe():
            # An earlier probe may be too old to date the command.
            self._probes.clear()
        self._pending_command = command
        self.reply = self._abandoned_command = None

    def repeat_refused_command(self, command: Command) -> bool:
        """Send the newest `command` again, if rule 24 may have refused it for its wait.

        It gets the height that the client had at its call. Whatever existed then is older than the
        call. Returns whether it was sent.
        """
        if not (self.reply in SERIAL_REFUSALS and _lacks_serial(command) and self._has_stated_wait):
            return False
        if self._known_height == 0 or self._called_ms is None:
            return False
        self._has_stated_wait, self._uses_known_height = False, True
        self._submit_input(encode_value(Command, command, "command"))
        self._pending_command, self.reply = command, None
        return True

    def begin_epoch(self, cluster: Cluster) -> None:
        """Open a session in the epoch of `cluster`, and abandon a command that is no query."""
        super().begin_epoch(cluster)
        self._known_height = 0
        if self._pending_command is not None and not isinstance(self._pending_command, QUERIES):
            self._abandoned_command, self._pending_command = self._pending_command, None
            self._is_deferred, self._called_ms = False, None

    def check_session(self) -> None:
        """Also raise, once, if a recovery has abandoned the newest command."""
        command, self._abandoned_command = self._abandoned_command, None
        if command is not None:
            raise RecoveredError(
                f"a recovery has begun epoch={self.cluster.epoch}, so command={command!r} is"
                " abandoned and may have executed: check the state, and repeat it"
            )
        super().check_session()

    def reopen_session(self) -> None:
        """Abandon the pending command, which may have executed, and open a new session."""
        super().reopen_session()
        self._pending_command = None

    def abandon_command(self) -> None:
        """Like `reopen_session`, but it takes no session back from another process."""
        self._is_deferred, self._pending_command, self._abandoned_command = False, None, None
        self.reopen_own_session()

    def poll_transmission(self, report_share: int = FULL_SHARE) -> Input | None:
        """Return the input that is due for its first transmission, if any."""
        self._send_deferred()
        return super().poll_transmission(report_share)

    def poll_probe(self, delay_ms: int = 0) -> Input | None:
        """Return a probe to send to all replicas, also for a command that awaits a height."""
        if not self._is_awaiting_probe():
            return super().poll_probe(delay_ms)
        return None if self._probes else self._start_probe()

    def _is_awaiting_probe(self) -> bool:
        return self._called_ms is not None and self.is_open and self._is_deferred

    def _is_awaiting_height(self) -> bool:
        now_ms, certified_ms = self._clock(), self._heights.certified_ms
        if self._called_ms is None or self._uses_known_height:
            return False
        if now_ms >= self._called_ms + MAX_HEIGHT_WAIT_MS:
            return False
        # A delayed answer carries a height that can be as old as its input.
        sent_ms = self._heights.newest_sent_ms
        if sent_ms is None or self._called_ms > sent_ms + self._max_height_age_ms:
            return True
        return certified_ms is None or now_ms > certified_ms + MAX_HEIGHT_AGE_MS

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        if self._called_ms is None:
            return super()._prepare_header(now_ms)
        height, certified_ms = self._heights.newest_height, self._heights.certified_ms
        is_overdue = self._uses_known_height or now_ms >= self._called_ms + MAX_HEIGHT_WAIT_MS
        if is_overdue or certified_ms is None or height == self._known_height:
            return 0, self._known_height
        # Rule 24 needs an upper bound on the wait for `height`, and clock readings are truncated.
        wait_s = (certified_ms - self._called_ms) // 1000 + 1
        self._has_stated_wait = True
        return wait_s, height

    def _handle_probe_answer(self, answer: Answer) -> None:
        super()._handle_probe_answer(answer)
        self._send_deferred()

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        if answered.input.kind is InputKind.COMMAND:
            self.reply = decode_value(CommandReply, answer.decision)
            self._pending_command = None
