"""Divides a path among areas, and joins their answers, as in docs/protocol.md.

This module performs no I/O.
"""

import functools
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from itertools import dropwhile, pairwise, takewhile

from .area_state import SILENCE_MS, AreaState, Deregistration, PartState
from .area_train import AreaTrain, SessionId
from .layout import Topology
from .movement import (
    Claim,
    Deregister,
    Described,
    Detection,
    Enter,
    HeldBlock,
    Move,
    Register,
    Request,
    TrainReply,
    Wait,
)
from .network import NetworkSegment
from .permission import BlockPermission, list_permitted_blocks

Parts = dict[int, list[int]]
"""By area, in the order in which the stretch enters them, the indexes of its missing segments."""

CONFIRMATION_TIMEOUT_MS = 5_000
"""How long a late first open waits for another area, which may be dead."""
_READY_STATES = (PartState.READY, PartState.CLAIMED)
_OBSTRUCTED_STATES = (PartState.OBSTRUCTED, PartState.HELD)


@dataclass(frozen=True)
class NetworkBlock:
    """A permitted block, and the index of its area."""

    area: int
    block: HeldBlock


class Planner:
    """Chooses each area's request, and tells on which blocks the train may move."""

    def __init__(
        self, trains: Mapping[int, AreaTrain], topologies: Sequence[Topology] | None = None
    ) -> None:
        """`trains` has the areas for which the train has keys, and `topologies` all of them."""
        self.areas = {
            index: AreaState(train, topologies[index] if topologies else None)
            for index, train in trains.items()
        }
        for index, train in trains.items():
            train.handle_reply = functools.partial(self._handle_reply, index)
            train.handle_superseded_reply = self.areas[index].record_stops
            train.handle_recovery = functools.partial(self._handle_recovery, index)
            train.defer_open = functools.partial(self._defer_open, index)
        self.path: tuple[NetworkSegment, ...] = ()
        # `None` for a registration, and before the first request.
        self._marks: frozenset[int] | None = None
        # An area for which the train has no keys was stopping an earlier process.
        self._has_unliftable_stop = False
        self._first_reply_ms: int | None = None
        # By area, the segments of the part to which its state refers.
        self._part_segments: dict[int, tuple[int, ...]] = {}
        self._is_attempt_open = False
        self._has_stored_sessions = False
        self._last_reply_area = 0
        # By area with a deferred open: the area that must confirm its session, and since when.
        self._confirmations: dict[int, tuple[int, int]] = {}

    @property
    def is_moving(self) -> bool:
        """Whether the application's newest request is a move."""
        return self._marks is not None

    def list_stretch_areas(self) -> list[int]:
        """Return the areas from which the train needs track to reach its next mark."""
        return list(self._part_segments)

    def restore_stop(self, area: int) -> None:
        """Make a stop of `area`, which applied to an earlier process, apply until it answers."""
        if area in self.areas:
            self.areas[area].has_restored_stop = True
        else:
            self._has_unliftable_stop = True

    def restore_deregistration(self, index: int) -> None:
        """Send an area the deregistration that an earlier process could not deliver."""
        self.areas[index].deregistration = Deregistration.RESTORED

    def is_deregistering(self, area: int) -> bool:
        """Return whether `area` lacks a deregistration that another has, which must be stored."""
        return self.areas[area].deregistration not in (None, Deregistration.REQUESTED)

    def restore_session(self, index: int, session: SessionId) -> None:
        """Let an area's first open tell whether the restored state may be of an earlier journey."""
        self.areas[index].stored_session, self._has_stored_sessions = session, True

    def get_last_session(self, index: int) -> SessionId:
        """Return the last session that this process has opened in an area, or the restored one."""
        area = self.areas[index]
        return area.train.opened_session or area.stored_session or SessionId()

    def find_stop_to_store(self, index: int) -> bool | None:
        """Return whether a later process must restore a stop, or `None` if no end is certified."""
        area = self.areas[index]
        is_answered = not area.is_unanswered or (area.has_answered and area.is_renewal_of_answer)
        return area.is_stopping if area.is_stopping or is_answered else None

    def register_path(self, path: Sequence[NetworkSegment]) -> None:
        """Register in each area that `path` names."""
        self._replace_path(path, None)
        self._end_attempt()
        for index, area in self.areas.items():
            if segments := tuple(segment for each, segment in path if each == index):
                area.train.start_lease()
                area.deferred_registration = Register(segments)
                area.provisional_links, area.unused_segments = set(), ()
        self._send_requests(is_renewal=True)

    def request_path(self, path: Sequence[NetworkSegment], marks: Collection[int]) -> None:
        """Plan for the application's next move. An empty path deregisters in every area."""
        is_new_deregistration = not path and (bool(self.path) or self._marks is None)
        self._replace_path(path, frozenset(marks))
        for index, area in self.areas.items():
            area.train.start_lease()
            area.is_current = False
            if is_new_deregistration and self.is_deregistering(index):
                area.deregistration = Deregistration.CONFIRMED
            elif is_new_deregistration:
                area.deregistration = Deregistration.REQUESTED
            if index in self._part_segments and area.is_silent():
                area.part_state, self._is_attempt_open = PartState.OBSTRUCTED, False
        self._send_requests(is_renewal=True)

    def spread_fence(self) -> None:
        """End the first opens if an area has fenced the train. They would fence a later process."""
        trains = [area.train for area in self.areas.values()]
        if any(train.is_fenced for train in trains):
            for train in trains:
                if train.reply is None and not train.is_fenced:
                    train.fence_session()

    def confirm_sessions(self) -> set[int]:
        """Send the deferred opens that are due, and return the areas that the others wait for."""
        self.spread_fence()
        for index, (other_index, since_ms) in list(self._confirmations.items()):
            train, other = self.areas[index].train, self.areas[other_index].train
            is_confirmed = other.confirmed_ms is not None and other.confirmed_ms >= since_ms
            is_expired = train.read_clock_ms() >= since_ms + CONFIRMATION_TIMEOUT_MS
            if train.has_deferred_open and not is_confirmed and not is_expired:
                other.request_probe()
                continue
            del self._confirmations[index]
            if train.has_deferred_open:
                train.resume_open()
        return {other_index for other_index, _ in self._confirmations.values()}

    def _defer_open(self, index: int, current: SessionId) -> bool:
        """Defer a late first open if the `current` session of its area may be a later process's."""
        now_ms = self.areas[index].train.read_clock_ms()
        # A recovery keeps the sessions' numbers.
        is_stored = current == self.get_last_session(index)._replace(epoch=current.epoch)
        if current.number == 0 or is_stored or self.is_starting(now_ms):
            return False
        self._confirmations[index] = self._last_reply_area, now_ms
        return True

    def _replace_path(self, path: Sequence[NetworkSegment], marks: frozenset[int] | None) -> None:
        self._drop_abandoned_segments(path)
        self.path, self._marks = tuple(path), marks
        self.spread_fence()
        for area in self.areas.values():
            area.deferred_registration = None
        borders = [pair for pair in pairwise(path) if pair[0][0] != pair[1][0]]
        for index, segment in reversed([each for pair in borders for each in pair]):
            self.areas[index].border_link = segment // 2

    def _drop_abandoned_segments(self, path: Sequence[NetworkSegment]) -> None:
        """Forget the segments in which the train cannot be braking.

        They are those that `path` omits, even if the train keeps them for a stop, and those that it
        has passed and that `path` names again after a gap, as on a ring.
        """
        if not any(map(self._is_usable, path)):
            return
        passed = self.path[: self.path.index(path[0])] if path[0] in self.path else ()
        for index, segment in list(filter(self._is_usable, dropwhile(self._is_usable, path))):
            if (index, segment) in passed and not self.areas[index].is_stopping:
                self.areas[index].provisional_links.add(segment // 2)
        for index, area in self.areas.items():
            area.reached_links &= {segment // 2 for each, segment in path if each == index}

    def get_permitted_path(
        self, occupied_segments: Collection[NetworkSegment], now_ms: int
    ) -> tuple[NetworkBlock, ...]:
        """Return the permitted blocks, rear first, of a train on `occupied_segments`."""
        is_stopped = any(area.is_stopping for area in self.areas.values())
        if is_stopped or self._has_unliftable_stop or self.is_starting(now_ms):
            return ()
        path, links = self.path, [(area, segment // 2) for area, segment in self.path]

        def judge_index(index: int, front: int) -> BlockPermission | None:
            (area_index, segment), area = path[index], self.areas[path[index][0]]
            if segment // 2 in area.provisional_links:
                return None
            links_ahead = [link for each, link in links[front + 1 : index] if each == area_index]
            return area.train.permission.judge_segment(segment, links_ahead, now_ms)

        occupied_links = {(area, segment // 2) for area, segment in occupied_segments}
        blocks = list_permitted_blocks(links, occupied_links, judge_index)
        last = max(blocks, default=len(path))
        if last + 1 < len(path) and path[last + 1][0] != path[last][0]:
            # The train stops before a dead area where it blocks no other.
            front = min(blocks) + len(occupied_links) - 1
            last = max((it for it in self._marks or () if front <= it <= last), default=last)
        return tuple(NetworkBlock(path[i][0], block) for i, block in blocks.items() if i <= last)

    def is_starting(self, now_ms: int) -> bool:
        """Return whether a slower area may still show a stop in the reply to its first open."""
        first_ms = now_ms if self._first_reply_ms is None else self._first_reply_ms
        is_answered = all(area.has_answered for area in self.areas.values())
        return not is_answered and now_ms < first_ms + SILENCE_MS

    def _handle_recovery(self, index: int) -> None:
        if index in self._part_segments:
            self._end_attempt()
        self.areas[index].record_recovery()

    def _check_stored_session(self, area: AreaState) -> None:
        """The journey is the same if the area's first session directly follows the stored one."""
        stored, opened, area.stored_session = area.stored_session, area.train.opened_session, None
        is_next = opened is not None and stored == opened._replace(number=opened.number - 1)
        if is_next and area.deregistration is Deregistration.RESTORED:
            area.deregistration = Deregistration.CONFIRMED

    def _handle_reply(self, index: int, reply: TrainReply) -> None:
        area, parts = self.areas[index], self._part_segments
        self._check_stored_session(area)
        self._last_reply_area = index
        is_new = area.deregistration is Deregistration.REQUESTED
        if is_new and area.train.request == Deregister() and reply.outcome != Described():
            for state in self.areas.values():
                state.deregistration = state.deregistration and Deregistration.CONFIRMED
        known_links = area.held_blocks.keys()
        was_stored = self._has_stored_sessions and not is_new and self.is_deregistering(index)
        area.record_reply(reply)
        if was_stored and reply.outcome != Described() and not self.is_deregistering(index):
            # The file names this session, and its deletion can fail.
            area.train.reopen_own_session()
        if area.is_request_lost and self.is_moving:
            # The recovery's stop must not apply through a block whose release it has lost.
            links = known_links | {segment // 2 for each, segment in self.path if each == index}
            area.held_blocks = {link: it for link, it in area.held_blocks.items() if link in links}
        if self._first_reply_ms is None:
            self._first_reply_ms = area.train.read_clock_ms()
        request = area.train.request
        if index in parts and len(parts) > 1 and isinstance(request, Claim | Wait):
            is_covered = request.path[request.marks.bit_length() - 1] == parts[index][-1]
            if area.part_state in _READY_STATES and not is_covered:
                area.part_state = PartState.NEARLY_READY
            # An earlier `Enter`, or a repetition of it, may have obtained this part alone.
            area.provisional_links |= {it // 2 for it in parts[index] if area.is_usable(it)}
        if not isinstance(reply.outcome, Described):
            self._is_attempt_open &= area.provisional_links <= area.held_blocks.keys()
            if area.provisional_links.isdisjoint(area.held_blocks):
                area.provisional_links.clear()
        states = [self.areas[each] for each in parts]
        if self._is_attempt_open and all(
            it.provisional_links <= it.held_blocks.keys() for it in states
        ):
            for state in states:
                state.provisional_links.clear()
        for state in self.areas.values():
            state.update_unused_segments()
        self._send_requests(is_renewal=False)

    def _end_attempt(self) -> None:
        """Forget the parts. Blocks that are still provisional are then given back."""
        self._is_attempt_open, self._part_segments = False, {}
        for area in self.areas.values():
            area.part_state = PartState.OBSTRUCTED

    def _send_requests(self, is_renewal: bool) -> None:
        for area in self.areas.values():
            area.send_journey_request(is_renewal)
        if self._marks is None:
            return
        self._mark_stale_segments(self._marks)
        if self.path and not any(map(self._is_usable, self.path)):
            self._end_attempt()
            self._send_refused_move(is_renewal)
            return
        parts = self._find_parts(self._marks)
        if is_new_stretch := self._is_new_stretch(parts):
            self._end_attempt()
            self._part_segments = self._select_segments(parts)
        self._begin_attempt()
        path_areas = {index for index, _ in self.path}
        for index, area in self.areas.items():
            if not area.takes_requests or (area.is_idle and index not in path_areas):
                continue
            request, last = self._build_request(index, parts, is_renewal), area.train.request
            if area.is_renewal_deferred and area.unanswered_since_ms is None:
                is_due = True
            elif area.is_idle:
                is_due = bool(request.path)
            elif area.is_request_lost or last is None:
                is_due = True
            elif is_renewal:
                is_due = not area.is_awaiting(request)
            else:
                is_changed = request != last or (is_new_stretch and isinstance(last, Wait))
                is_due = is_changed and not area.is_settled_at(request.path)
            if is_due:
                area.send_request(request)
            else:
                area.is_renewal_deferred |= is_renewal and bool(request.path)

    def _send_refused_move(self, is_renewal: bool) -> None:
        """Obtain a refusal of a path without a held segment. An `Enter` would release blocks."""
        if all(self.areas[area].takes_requests for area, _ in self.path):
            first = self.path[0][0]
            request = Move(tuple(segment for area, segment in self.path if area == first), 0)
            if is_renewal or request != self.areas[first].train.request:
                self.areas[first].send_request(request)

    def _is_usable(self, segment: NetworkSegment) -> bool:
        return self.areas[segment[0]].is_usable(segment[1])

    def _select_segments(self, parts: Parts) -> dict[int, tuple[int, ...]]:
        return {area: tuple(self.path[i][1] for i in part) for area, part in parts.items()}

    def _is_new_stretch(self, parts: Parts) -> bool:
        return list(self._select_segments(parts).items()) != list(self._part_segments.items())

    def _is_paused(self, part_areas: Collection[int]) -> bool:
        """Return whether a block is stopped, of which one of `part_areas` knows nothing.

        The train then takes no part, and only keeps its tickets.
        """
        areas = self.areas.items()
        return any(area.has_stopped_block and set(part_areas) - {index} for index, area in areas)

    def _find_parts(self, marks: Collection[int]) -> Parts:
        """An area that has not answered is taken to hold what precedes a held segment."""
        path = self.path
        last_usable = max((i for i, it in enumerate(path) if self._is_usable(it)), default=0)
        missing = [
            index
            for index, it in enumerate(path)
            if not self._is_usable(it) and (index >= last_usable or self.areas[it[0]].has_answered)
        ]
        end = min((mark for mark in marks if missing and mark >= missing[0]), default=None)
        is_forbidden = any(area.forbids_extension for area in self.areas.values())
        if end is None or is_forbidden or self._has_unliftable_stop:
            return {}
        parts: Parts = {}
        for index in takewhile(lambda index: index <= end, missing):
            parts.setdefault(path[index][0], []).append(index)
        is_queueing = not self._is_new_stretch(parts) and not self._is_attempt_open
        if self._is_paused(parts) and not is_queueing:
            return {}
        # An application that has stopped requesting gets no more track.
        return parts if all(self.areas[area].train.has_lease for area in parts) else {}

    def _mark_stale_segments(self, marks: Collection[int]) -> None:
        """Give back what an earlier process or a lost release has left, unless it may be in use."""
        path = self.path
        gap = next((i for i, it in enumerate(path) if not self._is_usable(it)), len(path))
        if gap == 0:
            # The gap may be behind the train.
            return
        is_at_border = gap < len(path) and path[gap][0] != path[gap - 1][0]
        reached_end = max((it + 1 for it in marks if is_at_border and it < gap), default=gap)
        for index, segment in path[:reached_end]:
            self.areas[index].reached_links.add(segment // 2)

        def is_stale(each: NetworkSegment, detections: Collection[Detection]) -> bool:
            area, link = self.areas[each[0]], each[1] // 2
            is_unreached = self._is_usable(each) and link not in area.reached_links
            return is_unreached and area.held_blocks[link].detection in detections

        stale = list(takewhile(lambda it: self.areas[it[0]].has_answered, path[gap:]))
        if stale and all(is_stale(it, [Detection.CLEAR]) for it in path[reached_end:gap]):
            stale[:0] = path[reached_end:gap]
        for index, segment in stale:
            # A stop applies only while the train keeps a block in its area.
            area, unoccupied = self.areas[index], (Detection.CLEAR, Detection.UNKNOWN)
            if is_stale((index, segment), unoccupied) and not area.is_stopping:
                area.provisional_links.add(segment // 2)

    def _get_cluster_id(self, index: int) -> bytes:
        return self.areas[index].train.cluster.cluster_id

    def _begin_attempt(self) -> None:
        states = {index: self.areas[index] for index in self._part_segments}
        claiming = [index for index, area in states.items() if area.is_claiming]
        if (
            len(states) > 1
            and not self._is_paused(states)
            and claiming
            and states[min(claiming, key=self._get_cluster_id)].part_state is PartState.CLAIMED
            and all(area.part_state in _READY_STATES for area in states.values())
        ):
            self._is_attempt_open = True
            for index, area in states.items():
                area.unused_segments = self._part_segments[index]
                area.provisional_links = {segment // 2 for segment in area.unused_segments}
                area.part_state = PartState.OBSTRUCTED

    def _build_request(self, index: int, parts: Parts, is_renewal: bool) -> Request:
        area = self.areas[index]
        indexes = [i for i, (each, _) in enumerate(self.path) if each == index]
        last_usable = max((i for i in indexes if self._is_usable(self.path[i])), default=-1)
        is_giving_back = bool(area.provisional_links) and not self._is_attempt_open
        if index not in parts or is_giving_back or area.has_failed_release:
            kept = tuple(self.path[i][1] for i in indexes if i <= last_usable)
            return area.build_release(kept or (area.list_stopped_segments() if self.path else ()))
        stretch_end = min(it for it in self._marks or () if it >= min(map(min, parts.values())))
        end = max(i for i in indexes if i <= stretch_end)
        marks: Collection[int] = {end}
        kind: type[Enter | Claim | Wait] = Enter
        if len(parts) == 1:
            kind = area.choose_only_request(len(parts[index]), is_renewal)
            if end == stretch_end:
                end, marks = self._find_run_end(end) - 1, self._marks or ()
        elif not self._is_attempt_open and not self._is_paused(parts):
            claim_end = self._find_claim_end(index, parts)
            kind, marks = (Wait, marks) if claim_end is None else (Claim, {claim_end})
        kind = Wait if self._is_paused(parts) else kind
        indexes = [i for i in indexes if i <= max(end, last_usable)]
        mask = sum(1 << bit for bit, i in enumerate(indexes) if i in marks)
        return kind(tuple(self.path[i][1] for i in indexes), mask)

    def _find_claim_end(self, own: int, parts: Parts) -> int | None:
        """Return the index of the last segment that the train may claim of one of several parts.

        A claim must delay neither the trains that the train waits for, nor one that has won its
        queue. So it ends before the track by which they leave their area.
        """
        limit = len(self.path)
        for index, part in parts.items():
            area = self.areas[index]
            if area.part_state in _OBSTRUCTED_STATES and index != own:
                return None
            if area.part_state is PartState.QUEUED:
                if self._get_cluster_id(index) <= self._get_cluster_id(own):
                    return None
                limit = min(limit, part[0])
            elif area.part_state is PartState.PASSING:
                passing = (i for i in part if area.is_in_passing_block(self.path[i][1]))
                limit = min(limit, self._find_run_end(next(passing, part[0])))
        end = max((i for i in parts[own] if i < limit), default=None)
        # The whole part claims nothing yet. A shorter claim would hide the obstacle, and the area
        # would then take its train to be passing.
        is_obstructed = self.areas[own].part_state in _OBSTRUCTED_STATES
        return parts[own][-1] if is_obstructed and end is not None else end

    def _find_run_end(self, start: int) -> int:
        """Return the index at which the path next leaves the area of the segment at `start`."""
        later = range(start, len(self.path))
        return next((i for i in later if self.path[i][0] != self.path[start][0]), len(self.path))
