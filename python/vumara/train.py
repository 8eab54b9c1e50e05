"""A train: rules 11 and 12."""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import replace
from itertools import takewhile

from .borsh import decode_value, encode_value
from .config import DeviceKeys
from .device import Device, DeviceContext, PendingInput
from .errors import EncodingError
from .movement import Accepted, Detection, HeldBlock, Move, Register, Request, TrainReply
from .wire import InputKind


class Train(Device):
    """Requests blocks, and tells on which of them the train may move."""

    _INPUT_KIND = InputKind.REQUEST

    def __init__(self, context: DeviceContext, keys: DeviceKeys) -> None:
        super().__init__(context, keys)
        self.reply: TrainReply | None = None
        """The newest certified reply. Only `get_permitted_path` is a permission to move."""
        self._usable_blocks: tuple[HeldBlock, ...] = ()
        self._permission_end_ms: int | None = None
        self._is_rotating = False

    def replace_keys(self, keys: DeviceKeys) -> None:
        """Open a session with `keys`, and keep the permission to move."""
        self._is_rotating = not self.is_revoked
        super().replace_keys(keys)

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
        reply, end_ms = self.reply, self._permission_end_ms
        if reply is None or end_ms is None or self._clock() >= end_ms:
            return ()
        if self.is_revoked or self.has_layout_mismatch:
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
        return entered + tuple(takewhile(_is_enterable, ahead))

    def _send_request(self, request: Request) -> None:
        self._submit_input(encode_value(Request, request))
        self._retain_blocks(request.path)

    def _retain_blocks(self, path: Sequence[int]) -> None:
        """Rule 11.1: rely only on the leading held blocks of `path`, before it is transmitted."""
        blocks = {block.segment: block for block in self._usable_blocks}
        self._usable_blocks = tuple(blocks[s] for s in takewhile(blocks.__contains__, path))

    def _handle_answer(self, answered: PendingInput, decision: bytes) -> None:
        reply: TrainReply = decode_value(TrainReply, decision)
        self.reply = reply
        is_rotation, self._is_rotating = self._is_rotating, False
        if is_rotation and not self._has_changed(reply):
            # An open shows no block as clear, so the last request's reply stays in use.
            return
        if answered.input.kind is InputKind.OPEN:
            # Another process may have used the identifier since the previous session.
            self._permission_end_ms = None
        elif isinstance(reply.outcome, Accepted):
            self._permission_end_ms = answered.first_sent_ms + self.cluster.permission_lifetime_ms
        self._usable_blocks = reply.authority

    def _has_changed(self, reply: TrainReply) -> bool:
        """Return whether the reply to an open lacks or restricts a usable block."""
        hidden = (
            replace(block, detection=Detection.UNKNOWN)
            if block.detection is Detection.CLEAR
            else block
            for block in self._usable_blocks
        )
        return not set(hidden) <= set(reply.authority)


def _is_enterable(block: HeldBlock) -> bool:
    return not block.is_stopped and (block.detection is Detection.CLEAR or block.is_on_sight)
