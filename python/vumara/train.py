"""A train: rules 11 and 12."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from itertools import dropwhile, takewhile

from .borsh import decode_value, encode_value
from .config import Cluster, DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import EncodingError
from .movement import Accepted, Detection, HeldBlock, Move, Register, Request, TrainReply
from .wire import InputKind

_PERMIT_CEILING_KMH = 40


class Train(Device):
    """Requests blocks, and tells on which of them the train may move."""

    _INPUT_KIND = InputKind.REQUEST

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.reply: TrainReply | None = None
        """The newest certified reply. Only `get_permitted_path` is a permission to move."""
        # Their `is_on_sight` says how the train moves in a block. Only the reply's flag admits it.
        self._usable_blocks: tuple[HeldBlock, ...] = ()
        # When the last accepted request was first sent, and how long its permission lasts.
        self._accepted_sent_ms = self._accepted_lifetime_ms = 0
        # The shortest lifetime that has applied since the newest request was first sent.
        self._request_lifetime_ms = 0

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

    def send_registration(self, path: Sequence[int]) -> None:
        """Claim the segments on which the train stands, rear first."""
        self._send_request(Register(tuple(path)))

    def send_move(self, path: Sequence[int], marked_indexes: Iterable[int] | None = None) -> None:
        """Ask for `path`, rear first, and release every other block. An empty path deregisters.

        An extension ends only at one of `marked_indexes`, where a waiting train must block no
        other. The default is the last index, so the train never waits part of the way.
        """
        indexes = set(range(len(path))[-1:] if marked_indexes is None else marked_indexes)
        if unknown_indexes := indexes.difference(range(len(path))):
            raise EncodingError(
                f"marked_indexes={sorted(unknown_indexes)} are not in a path of length {len(path)}"
            )
        self._send_request(Move(tuple(path), sum(1 << index for index in indexes)))

    def get_permitted_path(self, occupied_segments: Collection[int]) -> tuple[HeldBlock, ...]:
        """Return the blocks on which the train may move now, rear first. Empty means brake.

        `occupied_segments` are those that the train stands on, in either direction. The caller must
        obey each block's `speed_limit_kmh` and `is_on_sight`, and call this again in every control
        cycle, because the permission lapses.
        """
        reply, lifetime_ms = self.reply, self._accepted_lifetime_ms
        if not reply or not lifetime_ms or self._clock() >= self._accepted_sent_ms + lifetime_ms:
            return ()
        if reply.is_removed or reply.stop_order is not None:
            return ()
        # Segments 2k and 2k + 1 are the two directions of link k.
        links = {segment // 2 for segment in occupied_segments}
        blocks = self._usable_blocks
        indexes = [index for index, block in enumerate(blocks) if block.segment // 2 in links]
        if not links or len(indexes) != len(links):
            return ()
        entered, ahead = blocks[indexes[0] : indexes[-1] + 1], blocks[indexes[-1] + 1 :]
        if len(entered) != len(links) or any(block.is_stopped for block in entered):
            return ()
        admitted_links = {block.segment // 2 for block in reply.authority if block.is_on_sight}
        return entered + tuple(takewhile(lambda it: _is_enterable(it, admitted_links), ahead))

    def _send_request(self, request: Request) -> None:
        self._submit_input(encode_value(Request, request))
        self._retain_blocks(request.path)

    def _retain_blocks(self, path: Sequence[int]) -> None:
        """Rule 11.1: rely only on the leading held blocks of `path`, before it is transmitted.

        The retained blocks are adjacent, even if `path` is disconnected.
        """
        blocks, first_segment = self._usable_blocks, next(iter(path), None)
        if any(block.segment ^ 1 == first_segment for block in blocks):
            blocks = tuple(replace(block, segment=block.segment ^ 1) for block in reversed(blocks))
        from_rear = dropwhile(lambda block: block.segment != first_segment, blocks)
        pairs = takewhile(
            lambda pair: pair[0].segment == pair[1], zip(from_rear, path, strict=False)
        )
        self._usable_blocks = tuple(block for block, _ in pairs)

    def _prepare_header(self, now_ms: int) -> tuple[int, int]:
        self._request_lifetime_ms = self.cluster.permission_lifetime_ms
        return super()._prepare_header(now_ms)

    def _limit_lifetime(self, lifetime_ms: int) -> None:
        self._accepted_lifetime_ms = min(self._accepted_lifetime_ms, lifetime_ms)
        self._request_lifetime_ms = min(self._request_lifetime_ms, lifetime_ms)

    def _handle_session_end(self) -> None:
        self._limit_lifetime(0)

    def _handle_answer(self, answered: PendingInput, decision: bytes) -> None:
        reply: TrainReply = decode_value(TrainReply, decision)
        self.reply = reply
        if answered.input.kind is InputKind.OPEN:
            self._adopt_description(reply)
            return
        if isinstance(reply.outcome, Accepted):
            self._accepted_sent_ms = answered.first_sent_ms
            self._accepted_lifetime_ms = self._request_lifetime_ms
        previous = {block.segment // 2: block for block in self._usable_blocks}
        self._usable_blocks = tuple(
            _derive_on_sight(block, previous.get(block.segment // 2)) for block in reply.authority
        )

    def _adopt_description(self, reply: TrainReply) -> None:
        """Update the usable blocks from the reply to an open, which adds none."""
        held = {block.segment // 2: block for block in reply.authority}
        if all(block.segment // 2 in held for block in self._usable_blocks):
            self._usable_blocks = tuple(
                _update_block(block, held[block.segment // 2]) for block in self._usable_blocks
            )
        else:
            # Another process or a removal has released a block.
            self._limit_lifetime(0)


def _update_block(usable: HeldBlock, described: HeldBlock) -> HeldBlock:
    """An open shows no block as clear, so a block stays as clear as the last request showed it.

    A hidden `CLEAR` also hides a permit, so an unknown block stays on sight.
    """
    if usable.is_on_sight and described.detection is Detection.UNKNOWN:
        described = replace(described, is_on_sight=True)
    is_hidden = (usable.detection, described.detection) == (Detection.CLEAR, Detection.UNKNOWN)
    detection = Detection.CLEAR if is_hidden else described.detection
    return _derive_on_sight(replace(described, segment=usable.segment, detection=detection), usable)


def _derive_on_sight(block: HeldBlock, previous: HeldBlock | None) -> HeldBlock:
    """Rule 12.1: set `is_on_sight` if `block` has a permit's ceiling.

    A speed limit looks the same, and is told apart by `previous`, the block's last state, which is
    then not on sight.
    """
    is_slow = block.speed_limit_kmh is not None and block.speed_limit_kmh <= _PERMIT_CEILING_KMH
    if block.detection is Detection.OCCUPIED and is_slow and (not previous or previous.is_on_sight):
        return replace(block, is_on_sight=True)
    return block


def _is_enterable(block: HeldBlock, admitted_links: Collection[int]) -> bool:
    is_admitted = block.detection is Detection.CLEAR or block.segment // 2 in admitted_links
    return is_admitted and not block.is_stopped
