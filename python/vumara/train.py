"""A train: its requests, and their repetitions."""

from abc import abstractmethod
from collections.abc import Collection, Iterable, Sequence

from .borsh import decode_value, encode_value
from .config import REPLICA_COUNT, Cluster, DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import ConfigError, EncodingError
from .layout import Topology, compute_distance_m
from .movement import Accepted, HeldBlock, Move, PathEnd, Register, Request, TrainReply, Unmarked
from .notifications import OccupationVotes
from .permission import Lease, Permission
from .wire import Answer, InputKind

ACCEPTS_UNCONFIRMED = 1
"""The `value` of a request whose reply may mark blocks as unconfirmed."""
TICKET_RENEWAL_INTERVAL_MS = 4_000
"""A waiting train repeats its request this long after the last. A ticket lasts at least 6 s."""


def _is_waiting_in_queue(reply: TrainReply | None) -> bool:
    """Return whether a request with `reply` can have a position in the queue (rule 25)."""
    if reply is None or not isinstance(reply.outcome, Accepted):
        return False
    return not isinstance(reply.outcome.end, PathEnd | Unmarked) and reply.recalled_block is None


class BaseTrain(Device):
    """Sends requests to one cluster, and repeats them after notifications."""

    _INPUT_KIND = InputKind.REQUEST
    _CAN_CONTINUE_SESSION = True

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.reply: TrainReply | None = None
        """The newest certified reply. Only `get_permitted_path` is a permission to move."""
        self.permission = Permission()
        self.request: Request | None = None
        """The newest request that is no repetition."""
        # Its lease, which its repetitions share.
        self._lease = Lease()
        # Whether that request has become an input, which may have executed.
        self._is_request_sent = False
        # The height of the newest answer to that request, if it may be repeated.
        self._answer_height: int | None = None
        self._is_request_refused = False
        # The height of the newest certified reply, also to a refused or superseded request.
        self._reply_height = 0
        self._occupations = OccupationVotes()
        # The replicas whose connection or session is newer than the last request. Their
        # notifications of it may be lost, and they may send no later ones.
        self._reconnected: set[int] = set()
        # When a train that waits in the queue repeats its last request.
        self._queue_renewal_ms = 0

    @property
    def is_waiting(self) -> bool:
        """Whether the session or the application's request awaits its answer."""
        return super().is_waiting and not (self.is_open and self._answer_height is not None)

    @property
    def recalled_block(self) -> int | None:
        """The held block that the newest reply asks the train to give back, if any.

        The permission keeps it: end the path before the block once the train can stop there.
        """
        return self.reply.recalled_block if self.reply else None

    def follow_cluster(self, cluster: Cluster) -> None:
        """Adopt the next configuration.

        A longer lifetime applies only to later requests, since the train may have been removed
        under the earlier one.
        """
        super().follow_cluster(cluster)
        self._limit_lifetime(cluster.permission_lifetime_ms)

    def handle_connection(self, replica: int) -> None:
        """Count the new connection of `replica` as a notification."""
        self._reconnected.add(replica)

    def handle_occupation(self, replica: int, height: int, segment: int) -> None:
        """Count the statement of `replica`. Beyond its limit, it counts as a notification."""
        if self._occupations.add_vote(replica, height, segment):
            self._apply_occupations()
        else:
            self.handle_notification(replica, height, is_urgent=True)

    def discard_votes(self, replica: int) -> None:
        """Forget the votes of `replica`, also those about occupations."""
        super().discard_votes(replica)
        self._occupations.discard_votes(replica)

    def _apply_occupations(self) -> None:
        for segment in self._occupations.list_segments(self._reply_height):
            self.permission.mark_occupied(segment)

    def _send_request(self, request: Request) -> None:
        payload = encode_value(Request, request)
        self._check_payload(payload)
        self.request, self._answer_height, self._is_request_sent = request, None, False
        self.permission.retain_blocks(request.path)
        self._submit_input(payload)

    def _repeat_if_notified(self) -> None:
        """Repeat a request whose answer is outdated or whose ticket ages, while its lease lasts.

        A refused one is repeated only to show a stop to a train that keeps a permission. It is
        refused again, unlike a `Move` in place of a `Register`, which would release blocks.
        """
        request, height = self.request, self._answer_height
        if height is None or self.pending or not self.is_open:
            return
        now_ms = self._clock()
        is_renewal_due = now_ms >= self._queue_renewal_ms and _is_waiting_in_queue(self.reply)
        if not is_renewal_due and not self._notified.is_reached(height, self._reconnected):
            return
        if not request or not request.path or not self._lease.is_valid(now_ms):
            return
        if self._repetition_limit.claim_repetition(now_ms):
            if isinstance(request, Register) and not self._is_request_refused:
                request = self._convert_registration(request.path)
            self.permission.retain_blocks(request.path)
            self._submit_input(encode_value(Request, request))

    @abstractmethod
    def _convert_registration(self, path: tuple[int, ...]) -> Request:
        """Return the request that keeps `path`, and asks for nothing."""

    def _convert_executed_registration(self, reply: TrainReply) -> None:
        """Replace a `Register` that waits to be sent again, if `reply` shows its path as held.

        A second `Register` would be refused.
        """
        request, held_path = self.request, tuple(block.segment for block in reply.authority)
        if self._is_request_sent and isinstance(request, Register) and request.path == held_path:
            self._payload = encode_value(Request, self._convert_registration(held_path))

    def _handle_takeover(self) -> None:
        super()._handle_takeover()
        # The held path may be the other process's.
        self._is_request_sent = False

    def _send_deferred(self) -> None:
        if self._answer_height is not None and not self._lease.is_valid(self._clock()):
            self._is_deferred = False
        super()._send_deferred()

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        # The reply to this request covers all that correct replicas have stated so far.
        self._occupations, self._is_request_sent = OccupationVotes(), True
        self._reconnected.clear()
        self._queue_renewal_ms = now_ms + TICKET_RENEWAL_INTERVAL_MS
        return ACCEPTS_UNCONFIRMED, self._heights.find_oldest_height(now_ms)

    def _is_answer_useful(self, superseded: PendingInput, now_ms: int) -> bool:
        """A superseded answer may show a stop, for as long as an earlier permission lasts."""
        return now_ms < superseded.first_sent_ms + self.cluster.permission_lifetime_ms

    def _limit_lifetime(self, lifetime_ms: int) -> None:
        self.permission.limit_lifetime(lifetime_ms)
        self._lease = self._lease.limit_lifetime(lifetime_ms)

    def _handle_session_end(self) -> None:
        self._limit_lifetime(0)

    def _handle_superseded_answer(self, answered: PendingInput, answer: Answer) -> None:
        self._reply_height = answer.height
        self.permission.apply_restrictions(decode_value(TrainReply, answer.decision))

    def _handle_answer(self, answered: PendingInput, answer: Answer) -> None:
        reply: TrainReply = decode_value(TrainReply, answer.decision)
        self.reply, self._reply_height = reply, answer.height
        if answered.input.kind is InputKind.OPEN:
            self._reconnected.update(range(REPLICA_COUNT))
            self._convert_executed_registration(reply)
            if not self.permission.apply_description(reply):
                self._limit_lifetime(0)
            if self._is_deferred and self.request:
                self.permission.retain_blocks(self.request.path)
            return
        self.permission.apply_reply(reply, self._lease)
        is_repetition = self._answer_height is not None
        if not is_repetition:
            self._is_request_refused = not isinstance(reply.outcome, Accepted)
        has_permission = self.permission.permits_any_block(self._clock())
        if is_repetition or has_permission or not self._is_request_refused:
            self._answer_height = answer.height
        self._apply_occupations()


class Train(BaseTrain):
    """Requests blocks, and tells on which of them the train may move."""

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        # A repetition that only equal requests have superseded, and its lease.
        self._equal_repetition: tuple[PendingInput, Lease] | None = None

    def send_registration(self, path: Sequence[int]) -> None:
        """Claim the segments on which the train stands, rear first."""
        self._send_request(Register(tuple(path)))

    def send_move(self, path: Sequence[int], marked_indexes: Iterable[int] | None = None) -> None:
        """Ask for `path`, rear first, and release every other block. An empty path deregisters.

        An extension ends only at one of `marked_indexes`, where a waiting train must block no
        other. The default is the last index, so the train never waits part of the way.
        """
        indexes = collect_marks(len(path), marked_indexes)
        self._send_request(Move(tuple(path), sum(1 << index for index in indexes)))

    def get_permitted_path(self, occupied_segments: Collection[int]) -> tuple[HeldBlock, ...]:
        """Return the blocks on which the train may move now, rear first. Empty means brake.

        `occupied_segments` are those that the train stands on, in either direction. The direction
        of travel is that of the newest request. The caller must obey each block's `speed_limit_kmh`
        and `is_on_sight`, and call this again in every control cycle, since it lapses.
        """
        return self.permission.get_path(occupied_segments, self._clock())

    def get_permitted_distance_m(
        self, topology: Topology, occupied_segments: Collection[int], front_offset_m: float
    ) -> float:
        """Return the distance from the train's front to the end of `get_permitted_path`, or 0.

        `topology` is any layout that the cluster has had, from `load_topology`. Blocks count up to
        the first that it lacks. The front is `front_offset_m` past the entry of the foremost
        occupied block.
        """
        digests = self.cluster.earlier_layout_digests | {self.cluster.layout_digest}
        if topology.digest not in digests and not topology.digest.startswith(self._layout_tag):
            raise ConfigError(
                f"topology has digest={topology.digest.hex()}, but the train's layout begins with"
                f" {self._layout_tag.hex()}, and no verified change leads to that digest"
            )
        links = {segment // 2 for segment in occupied_segments}
        blocks = [
            (topology, block.segment, block.segment // 2 in links)
            for block in self.get_permitted_path(occupied_segments)
        ]
        return compute_distance_m(blocks, front_offset_m)

    def _convert_registration(self, path: tuple[int, ...]) -> Request:
        return Move(path, 0)

    def _submit_input(self, payload: bytes) -> None:
        if self._equal_repetition and self._equal_repetition[0].input.payload != payload:
            self._equal_repetition = None
        super()._submit_input(payload)
        if self._answer_height is not None and self.pending and self.is_open:
            self._equal_repetition = self.pending, self._lease

    def _limit_lifetime(self, lifetime_ms: int) -> None:
        super()._limit_lifetime(lifetime_ms)
        if self._equal_repetition:
            repetition, lease = self._equal_repetition
            self._equal_repetition = repetition, lease.limit_lifetime(lifetime_ms)

    def _handle_superseded_answer(self, answered: PendingInput, answer: Answer) -> None:
        """Adopt the reply to a repetition, unless a later request may give up one of its blocks."""
        if not self._equal_repetition or self._equal_repetition[0] is not answered:
            super()._handle_superseded_answer(answered, answer)
            return
        self._reply_height = answer.height
        self.reply = reply = decode_value(TrainReply, answer.decision)
        self.permission.apply_reply(reply, self._equal_repetition[1])
        self._apply_occupations()

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        if self._answer_height is None:
            self._lease = Lease(now_ms, self.cluster.permission_lifetime_ms)
        return super()._prepare_header(now_ms)


def collect_marks(path_length: int, marked_indexes: Iterable[int] | None) -> set[int]:
    """Return `marked_indexes`, checked against the path, or by default the last index."""
    indexes = set(range(path_length)[-1:] if marked_indexes is None else marked_indexes)
    if unknown_indexes := indexes.difference(range(path_length)):
        raise EncodingError(
            f"marked_indexes={sorted(unknown_indexes)} are not in a path of length {path_length}"
        )
    return indexes
