"""What the replies of one cluster permit a train: rules 11 and 12. This module performs no I/O."""

from collections.abc import Callable, Collection, Hashable, Sequence
from dataclasses import dataclass, replace
from itertools import dropwhile, takewhile

from .movement import Accepted, Detection, HeldBlock, TrainReply

_PERMIT_CEILING_KMH = 40


@dataclass(frozen=True)
class Lease:
    """The time for which an accepted request permits movement."""

    sent_ms: int = 0
    """When the application's request was first sent."""
    lifetime_ms: int = 0

    def is_valid(self, now_ms: int) -> bool:
        """Return whether the lease has not lapsed at `now_ms`."""
        return self.lifetime_ms > 0 and now_ms < self.sent_ms + self.lifetime_ms

    def limit_lifetime(self, lifetime_ms: int) -> "Lease":
        """Return the lease with a lifetime of at most `lifetime_ms`."""
        return replace(self, lifetime_ms=min(self.lifetime_ms, lifetime_ms))


@dataclass(frozen=True)
class _UsableBlock:
    """A held block on which the train may rely."""

    state: HeldBlock
    """Its `is_on_sight` says how the train moves in the block, and does not admit the train."""
    is_admitted: bool
    earlier_lease: Lease | None = None
    """Present if the block is unconfirmed: it is admitted only under this lease."""
    barrier_links: frozenset[int] = frozenset()
    """The links before an unconfirmed block that the train could not enter under that lease."""

    @property
    def link(self) -> int:
        """Segments 2k and 2k + 1 are the two directions of link k."""
        return self.state.segment // 2

    def is_confirmed(self, now_ms: int) -> bool:
        """Return whether the block is not unconfirmed, or its earlier lease has not lapsed."""
        return self.earlier_lease is None or self.earlier_lease.is_valid(now_ms)

    def is_enterable(self, links_ahead: Collection[int] = ()) -> bool:
        """Return whether the train may enter the block, after the `links_ahead` of its front."""
        is_barred = not self.barrier_links.isdisjoint(links_ahead)
        return self.is_admitted and not self.state.is_stopped and not is_barred


@dataclass(frozen=True)
class BlockPermission:
    """What one cluster's unlapsed permission allows on one segment."""

    state: HeldBlock
    is_enterable: bool


def list_permitted_blocks(
    path_links: Sequence[Hashable],
    occupied_links: Collection[Hashable],
    judge_index: Callable[[int, int], BlockPermission | None],
) -> dict[int, HeldBlock]:
    """Return the blocks on which a train may move, by their index in its path, rear first.

    `judge_index` takes an index and that of the front. It returns `None` unless that segment has an
    unlapsed permission in the path's direction. The rear needs one like the front: an area that no
    longer answers may have stopped the train.
    """
    links = set(occupied_links)
    indexes = [index for index, link in enumerate(path_links) if link in links]
    if not links or len(indexes) != len(links) or indexes[-1] - indexes[0] >= len(links):
        return {}
    blocks, front = {}, indexes[-1]
    for index in indexes:
        block = judge_index(index, front)
        if not block or block.state.is_stopped:
            return {}
        blocks[index] = block.state
    for index in range(front + 1, len(path_links)):
        block = judge_index(index, front)
        if not (block and block.is_enterable):
            break
        blocks[index] = block.state
    return blocks


class Permission:
    """The blocks on which a train may move, and until when."""

    def __init__(self) -> None:
        # In the order and direction of the reply, for which alone the limits hold.
        self._blocks: tuple[_UsableBlock, ...] = ()
        # That of the newest request. It states the train's direction.
        self._path: tuple[int, ...] = ()
        self._lease = Lease()
        self.is_stopped = False
        """A reply has shown a stop order or a removal, and none has shown its end."""
        self.is_removed = False

    def is_valid(self, now_ms: int) -> bool:
        """Return whether the last accepted request has not lapsed."""
        return self._lease.is_valid(now_ms)

    def permits_any_block(self, now_ms: int) -> bool:
        """Return whether the train may be permitted at `now_ms`, depending on its position."""
        return self.is_valid(now_ms) and not self.is_stopped and bool(self._blocks)

    def judge_segment(
        self, segment: int, links_ahead: Collection[int], now_ms: int
    ) -> BlockPermission | None:
        """Judge `segment` of the train's path, which follows the `links_ahead` of its front."""
        block = next((each for each in self._blocks if each.state.segment == segment), None)
        if block and not self.is_stopped and self.is_valid(now_ms) and block.is_confirmed(now_ms):
            return BlockPermission(block.state, block.is_enterable(links_ahead))
        return None

    def get_path(self, occupied_segments: Collection[int], now_ms: int) -> tuple[HeldBlock, ...]:
        """Return the permitted blocks, rear first, of a train on `occupied_segments`."""
        links = [segment // 2 for segment in self._path[: len(self._blocks)]]

        def judge_index(index: int, front: int) -> BlockPermission | None:
            return self.judge_segment(self._path[index], links[front + 1 : index], now_ms)

        occupied_links = {segment // 2 for segment in occupied_segments}
        return tuple(list_permitted_blocks(links, occupied_links, judge_index).values())

    def limit_lifetime(self, lifetime_ms: int) -> None:
        """Shorten every lease to at most `lifetime_ms`. 0 ends the permission."""
        self._lease = self._lease.limit_lifetime(lifetime_ms)
        self._blocks = tuple(
            replace(block, earlier_lease=block.earlier_lease.limit_lifetime(lifetime_ms))
            if block.earlier_lease
            else block
            for block in self._blocks
        )

    def retain_blocks(self, path: Sequence[int]) -> None:
        """Rule 11.1: rely only on the leading held blocks of `path`, before it is transmitted.

        The retained blocks are adjacent, even if `path` is disconnected.
        """
        self._path = tuple(path)
        segments = [block.state.segment for block in self._blocks]
        if path and path[0] ^ 1 in segments:
            segments = [segment ^ 1 for segment in reversed(segments)]
        from_rear = dropwhile(lambda segment: segment not in path[:1], segments)
        pairs = takewhile(lambda pair: pair[0] == pair[1], zip(from_rear, path, strict=False))
        retained_links = {segment // 2 for segment, _ in pairs}
        self._blocks = tuple(block for block in self._blocks if block.link in retained_links)

    def apply_reply(self, reply: TrainReply, lease: Lease) -> None:
        """Adopt the certified reply to the newest request, which has `lease` if it is accepted."""
        previous = {block.link: block.state for block in self._blocks}
        permitted = self._freeze_blocks() if reply.unconfirmed_mask else {}
        blocks = []
        for index, held in enumerate(reply.authority):
            state = _update_state(reply, index, previous.get(held.segment // 2))
            if reply.unconfirmed_mask >> index & 1:
                earlier = permitted.get(held.segment, _UsableBlock(state, False, Lease()))
                is_admitted = earlier.is_admitted and _keeps_admission(reply, index)
                blocks.append(replace(earlier, state=state, is_admitted=is_admitted))
            else:
                blocks.append(_UsableBlock(state, _keeps_admission(reply, index)))
        self._blocks = tuple(blocks)
        # A refusal lists the earlier path, which may run the other way.
        self.retain_blocks(self._path)
        self.is_stopped, self.is_removed = _is_stop(reply), reply.is_removed
        if isinstance(reply.outcome, Accepted):
            self._lease = lease

    def apply_restrictions(self, reply: TrainReply) -> None:
        """Adopt what restricts the train in the certified reply to a superseded request."""
        self.is_stopped |= _is_stop(reply)
        self.is_removed |= reply.is_removed
        indexes = {state.segment // 2: index for index, state in enumerate(reply.authority)}

        def restrict_state(state: HeldBlock) -> HeldBlock:
            return _restrict_state(state, _update_state(reply, indexes[state.segment // 2], state))

        self._blocks = tuple(
            replace(
                block,
                state=restrict_state(block.state),
                is_admitted=block.is_admitted and _keeps_admission(reply, indexes[block.link]),
            )
            for block in takewhile(lambda block: block.link in indexes, self._blocks)
        )

    def mark_occupied(self, segment: int) -> None:
        """Adopt the statement of 3 replicas that `segment` has become occupied since the reply."""
        self._blocks = tuple(
            replace(
                block,
                state=replace(block.state, detection=Detection.OCCUPIED),
                is_admitted=block.is_admitted and block.state.is_on_sight,
            )
            if block.link == segment // 2 and block.state.detection is Detection.CLEAR
            else block
            for block in self._blocks
        )

    def apply_description(self, reply: TrainReply) -> bool:
        """Adopt the reply to an open, which adds no usable block.

        Returns false if another process or a removal has released a usable block.
        """
        self.is_stopped, self.is_removed = _is_stop(reply), reply.is_removed
        held = {state.segment // 2: state for state in reply.authority}
        if any(block.link not in held for block in self._blocks):
            return False
        self._blocks = tuple(_update_block(block, held[block.link]) for block in self._blocks)
        return True

    def _freeze_blocks(self) -> dict[int, _UsableBlock]:
        """Return the unstopped blocks by segment, each bound to its present lease and barriers."""
        if self.is_stopped:
            return {}
        frozen: dict[int, _UsableBlock] = {}
        barrier_links: frozenset[int] = frozenset()
        for block in self._blocks:
            barrier_links |= block.barrier_links
            if not block.state.is_stopped:
                lease = block.earlier_lease or self._lease
                frozen[block.state.segment] = replace(
                    block, earlier_lease=lease, barrier_links=barrier_links
                )
            if not block.is_enterable():
                barrier_links |= {block.link}
        return frozen


def _is_stop(reply: TrainReply) -> bool:
    return reply.is_removed or reply.stop_order is not None


def _keeps_admission(reply: TrainReply, index: int) -> bool:
    """Return whether the detection of the block at `index` is no reason to stop before it."""
    state, is_unconfirmed = reply.authority[index], bool(reply.unconfirmed_mask >> index & 1)
    is_clear = state.detection is (Detection.UNKNOWN if is_unconfirmed else Detection.CLEAR)
    return is_clear or state.is_on_sight


def _find_lowest_limit(*limits_kmh: int | None) -> int | None:
    return min((limit_kmh for limit_kmh in limits_kmh if limit_kmh is not None), default=None)


def _update_state(reply: TrainReply, index: int, previous: HeldBlock | None) -> HeldBlock:
    """Return the state of the block at `index` in the reply to a request."""
    state = reply.authority[index]
    if previous is None or not reply.unconfirmed_mask >> index & 1:
        return _derive_on_sight(state, previous)
    if state.detection is Detection.OCCUPIED:
        # Rule 33: its only stop is a proof that is older than the request.
        return _derive_on_sight(replace(state, is_stopped=False), previous)
    ceiling_kmh = previous.speed_limit_kmh if previous.is_on_sight else None
    return replace(
        state,
        detection=previous.detection,
        speed_limit_kmh=_find_lowest_limit(ceiling_kmh, state.speed_limit_kmh),
        is_on_sight=state.is_on_sight or previous.is_on_sight,
    )


def _restrict_state(previous: HeldBlock, newer: HeldBlock) -> HeldBlock:
    return replace(
        previous,
        detection=previous.detection if newer.detection is Detection.CLEAR else newer.detection,
        speed_limit_kmh=_find_lowest_limit(previous.speed_limit_kmh, newer.speed_limit_kmh),
        is_stopped=previous.is_stopped or newer.is_stopped,
        is_on_sight=previous.is_on_sight or newer.is_on_sight,
    )


def _describe_state(described: HeldBlock, previous: HeldBlock) -> HeldBlock:
    """An open shows no block as clear, so a block stays as clear as the last request showed it.

    A hidden `CLEAR` also hides a permit, so an unknown block stays on sight. An open proves no
    switch report fresh, so a stopped block stays stopped.
    """
    is_unknown = described.detection is Detection.UNKNOWN
    is_hidden = is_unknown and previous.detection is Detection.CLEAR
    described = replace(
        described,
        detection=Detection.CLEAR if is_hidden else described.detection,
        is_stopped=described.is_stopped or previous.is_stopped,
        is_on_sight=described.is_on_sight or (is_unknown and previous.is_on_sight),
    )
    return _derive_on_sight(described, previous)


def _update_block(usable: _UsableBlock, described: HeldBlock) -> _UsableBlock:
    state = _describe_state(described, usable.state)
    if state.segment != usable.state.segment:
        # A reversal whose answer was lost has executed, so the limit is the other direction's.
        state = _restrict_state(usable.state, state)
    is_admitted = state.detection is Detection.CLEAR or described.is_on_sight
    if usable.earlier_lease:
        is_admitted &= usable.is_admitted
    return replace(usable, state=state, is_admitted=is_admitted)


def _derive_on_sight(block: HeldBlock, previous: HeldBlock | None) -> HeldBlock:
    """Rule 12.1: set `is_on_sight` if `block` has a permit's ceiling.

    A speed limit looks the same, and is told apart by `previous`, the block's last state, which is
    then not on sight.
    """
    is_slow = block.speed_limit_kmh is not None and block.speed_limit_kmh <= _PERMIT_CEILING_KMH
    if block.detection is Detection.OCCUPIED and is_slow and (not previous or previous.is_on_sight):
        return replace(block, is_on_sight=True)
    return block
