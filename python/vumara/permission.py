"""What the replies of one cluster permit a train: rules 11 and 12. This module performs no I/O."""

from collections.abc import Collection, Sequence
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

    def is_enterable(self, now_ms: int, links_ahead: Collection[int] = ()) -> bool:
        """Return whether the train may enter the block, after the `links_ahead` of its front."""
        if not self.barrier_links.isdisjoint(links_ahead):
            return False
        is_valid = self.earlier_lease is None or self.earlier_lease.is_valid(now_ms)
        return self.is_admitted and is_valid and not self.state.is_stopped


class Permission:
    """The blocks on which a train may move, and until when."""

    def __init__(self) -> None:
        self._blocks: tuple[_UsableBlock, ...] = ()
        self._lease = Lease()
        self.is_stopped = False
        """A reply has shown a stop order or a removal, and none has shown its end."""
        self.is_removed = False

    def is_valid(self, now_ms: int) -> bool:
        """Return whether the last accepted request has not lapsed."""
        return self._lease.is_valid(now_ms)

    def find_block(self, segment: int) -> HeldBlock | None:
        """Return the state of the block of `segment`, if the train may rely on holding it."""
        states = (block.state for block in self._blocks if block.link == segment // 2)
        return next((replace(state, segment=segment) for state in states), None)

    def admits_link(self, link: int, links_ahead: set[int], now_ms: int) -> bool:
        """Return whether the train may enter `link`, after the `links_ahead` of its front."""
        if self.is_stopped or not self.is_valid(now_ms):
            return False
        return any(
            block.link == link and block.is_enterable(now_ms, links_ahead) for block in self._blocks
        )

    def get_path(self, occupied_segments: Collection[int], now_ms: int) -> tuple[HeldBlock, ...]:
        """Return the permitted blocks, rear first, of a train on `occupied_segments`."""
        if self.is_stopped or not self._lease.is_valid(now_ms):
            return ()
        links, blocks = {segment // 2 for segment in occupied_segments}, self._blocks
        indexes = [index for index, block in enumerate(blocks) if block.link in links]
        if not links or len(indexes) != len(links) or indexes[-1] - indexes[0] >= len(links):
            return ()
        path = [block.state for block in blocks[indexes[0] : indexes[-1] + 1]]
        if any(state.is_stopped for state in path):
            return ()
        links_ahead: set[int] = set()
        for block in blocks[indexes[-1] + 1 :]:
            if not block.is_enterable(now_ms, links_ahead):
                break
            path.append(block.state)
            links_ahead.add(block.link)
        return tuple(path)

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
        blocks, first_segment = self._blocks, next(iter(path), None)
        if any(block.state.segment ^ 1 == first_segment for block in blocks):
            blocks = tuple(
                replace(block, state=replace(block.state, segment=block.state.segment ^ 1))
                for block in reversed(blocks)
            )
        from_rear = dropwhile(lambda block: block.state.segment != first_segment, blocks)
        pairs = zip(from_rear, path, strict=False)
        self._blocks = tuple(
            block for block, _ in takewhile(lambda pair: pair[0].state.segment == pair[1], pairs)
        )

    def apply_reply(self, reply: TrainReply, lease: Lease, now_ms: int) -> None:
        """Adopt the certified reply to the newest request, which has `lease` if it is accepted."""
        previous = {block.link: block.state for block in self._blocks}
        permitted = self._freeze_blocks(now_ms) if reply.unconfirmed_mask else {}
        blocks = []
        for index, state in enumerate(reply.authority):
            link = state.segment // 2
            if not reply.unconfirmed_mask >> index & 1:
                blocks.append(_create_block(state, previous.get(link)))
            elif earlier := permitted.get(link):
                is_on_sight = state.is_on_sight or earlier.state.is_on_sight
                state = replace(state, detection=earlier.state.detection, is_on_sight=is_on_sight)
                blocks.append(replace(earlier, state=state))
            else:
                was_on_sight = link in previous and previous[link].is_on_sight
                state = replace(state, is_on_sight=state.is_on_sight or was_on_sight)
                blocks.append(_UsableBlock(state, is_admitted=False))
        self._blocks = tuple(blocks)
        self.is_stopped, self.is_removed = _is_stop(reply), reply.is_removed
        if isinstance(reply.outcome, Accepted):
            self._lease = lease

    def apply_restrictions(self, reply: TrainReply) -> None:
        """Adopt what restricts the train in the certified reply to a superseded request."""
        self.is_stopped |= _is_stop(reply)
        self.is_removed |= reply.is_removed
        indexes = {state.segment // 2: index for index, state in enumerate(reply.authority)}
        blocks = []
        for block in takewhile(lambda block: block.link in indexes, self._blocks):
            index = indexes[block.link]
            is_unconfirmed = bool(reply.unconfirmed_mask >> index & 1)
            blocks.append(_restrict_block(block, reply.authority[index], is_unconfirmed))
        self._blocks = tuple(blocks)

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
        """Adopt the reply to an open, which adds no block.

        Returns false if another process or a removal has released a usable block.
        """
        self.is_stopped, self.is_removed = _is_stop(reply), reply.is_removed
        held = {state.segment // 2: state for state in reply.authority}
        if any(block.link not in held for block in self._blocks):
            return False
        self._blocks = tuple(_update_block(block, held[block.link]) for block in self._blocks)
        return True

    def _freeze_blocks(self, now_ms: int) -> dict[int, _UsableBlock]:
        """Return the enterable blocks by link, each bound to its present lease and barriers."""
        if self.is_stopped or not self._lease.is_valid(now_ms):
            return {}
        frozen: dict[int, _UsableBlock] = {}
        barrier_links: frozenset[int] = frozenset()
        for block in self._blocks:
            barrier_links |= block.barrier_links
            if block.is_enterable(now_ms):
                lease = block.earlier_lease or self._lease
                frozen[block.link] = _UsableBlock(block.state, True, lease, barrier_links)
            else:
                barrier_links |= {block.link}
        return frozen


def _is_stop(reply: TrainReply) -> bool:
    return reply.is_removed or reply.stop_order is not None


def _create_block(state: HeldBlock, previous: HeldBlock | None) -> _UsableBlock:
    is_admitted = state.detection is Detection.CLEAR or state.is_on_sight
    return _UsableBlock(_derive_on_sight(state, previous), is_admitted)


def _restrict_block(usable: _UsableBlock, newer: HeldBlock, is_unconfirmed: bool) -> _UsableBlock:
    limits_kmh = [each.speed_limit_kmh for each in (usable.state, newer) if each.speed_limit_kmh]
    state = replace(
        usable.state,
        speed_limit_kmh=min(limits_kmh, default=None),
        is_stopped=usable.state.is_stopped or newer.is_stopped,
        is_on_sight=usable.state.is_on_sight or newer.is_on_sight,
    )
    if is_unconfirmed:
        return replace(usable, state=state)
    block = _create_block(newer, usable.state)
    detection = state.detection if newer.detection is Detection.CLEAR else newer.detection
    is_on_sight = state.is_on_sight or block.state.is_on_sight
    state = replace(state, detection=detection, is_on_sight=is_on_sight)
    return replace(usable, state=state, is_admitted=usable.is_admitted and block.is_admitted)


def _update_block(usable: _UsableBlock, described: HeldBlock) -> _UsableBlock:
    """An open shows no block as clear, so a block stays as clear as the last request showed it.

    A hidden `CLEAR` also hides a permit, so an unknown block stays on sight. An open proves no
    switch report fresh, so a stopped block stays stopped.
    """
    previous, is_unknown = usable.state, described.detection is Detection.UNKNOWN
    is_hidden = is_unknown and previous.detection is Detection.CLEAR
    state = replace(
        described,
        segment=previous.segment,
        detection=Detection.CLEAR if is_hidden else described.detection,
        is_stopped=described.is_stopped or previous.is_stopped,
        is_on_sight=described.is_on_sight or (is_unknown and previous.is_on_sight),
    )
    is_admitted = state.detection is Detection.CLEAR or described.is_on_sight
    return replace(usable, state=_derive_on_sight(state, previous), is_admitted=is_admitted)


def _derive_on_sight(block: HeldBlock, previous: HeldBlock | None) -> HeldBlock:
    """Rule 12.1: set `is_on_sight` if `block` has a permit's ceiling.

    A speed limit looks the same, and is told apart by `previous`, the block's last state, which is
    then not on sight.
    """
    is_slow = block.speed_limit_kmh is not None and block.speed_limit_kmh <= _PERMIT_CEILING_KMH
    if block.detection is Detection.OCCUPIED and is_slow and (not previous or previous.is_on_sight):
        return replace(block, is_on_sight=True)
    return block
