"""Divides a path among areas, and joins their answers, as in docs/protocol.md.

This module performs no I/O.
"""

import functools
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import pairwise, takewhile

from .area_train import SILENCE_MS, AreaTrain
from .movement import (
    Accepted,
    AuthorityEnd,
    AwaitingClear,
    BorderRequest,
    Claim,
    Deregister,
    Detection,
    Due,
    Enter,
    HeldBlock,
    Move,
    Queued,
    Ready,
    Register,
    Release,
    Request,
    Wait,
)
from .network import NetworkSegment
from .permission import BlockPermission, list_permitted_blocks

MAX_RELEASE_LENGTH = 125
"""The most segments that fit into the two lists of a `Release`."""

Parts = dict[int, list[int]]
"""By area, in the order in which the stretch enters them, the indexes of its missing segments."""


@dataclass(frozen=True)
class NetworkBlock:
    """A permitted block, and the index of its area."""

    area: int
    block: HeldBlock


@dataclass
class _Area:
    train: AreaTrain
    provisional_links: set[int] = field(default_factory=set)
    established_links: set[int] = field(default_factory=set)
    """Held without a gap before them, and not omitted since: the train may be in them."""
    unused_segments: tuple[int, ...] = ()
    """Those of this process's last attempt, unless they have been usable or were released."""
    border_link: int | None = None
    """The last one at a border that the application has named."""
    is_deregistering: bool = False
    """It has yet to accept a deregistration, which precedes every other request."""
    is_deregistration_restored: bool = False
    """That is an earlier process's, and ends if the train holds a block: it may be running."""
    deferred_registration: Register | None = None
    is_returning: bool = False
    """It gets no part until it has answered without `provisional_links`, and released the rest."""
    is_request_due: bool = False
    """It gets its next request even if that changes nothing."""
    has_restored_stop: bool = False
    """A stop applied to an earlier process, or before a release, and it has not answered since."""
    is_request_lost: bool = False
    """A recovery may have lost its last request, and it has not answered since."""
    is_claim_current: bool = False
    """Its last request is a `Claim` or `Wait` for the present stretch, since the last attempt."""
    claimed_links: set[int] = field(default_factory=set)
    """The part in its last request, if that is a `Claim` or `Wait`."""
    claim_end: AuthorityEnd | None = None
    """The state of its part. `None` counts as obstructed."""
    is_end_of_claim: bool = False
    """`claim_end` answers a `Claim`, not a `Wait`."""

    @property
    def kept_links(self) -> set[int]:
        """Those that are held, and not provisional."""
        return self.train.held_links - self.provisional_links

    @property
    def is_stopping(self) -> bool:
        """Whether a stop of this area applies."""
        permission = self.train.permission
        if self.has_restored_stop:
            return True
        return permission.is_removed or (permission.is_stopped and bool(self.kept_links))

    @property
    def forbids_extension(self) -> bool:
        """Whether it shows a stop or a recall."""
        reply = self.train.reply
        if reply is None:
            return self.has_restored_stop
        is_recalling = reply.recalled_block is not None and bool(self.train.held_links)
        return self.is_stopping or is_recalling

    @property
    def takes_requests(self) -> bool:
        """Whether it may get a request for the application's move."""
        return self.train.reply is not None and not self.is_deregistering

    @property
    def has_stopped_block(self) -> bool:
        """Whether a block is stopped and not provisional. The other areas know nothing of it."""
        blocks = self.train.permission.known_blocks
        return any(blocks[link].is_stopped for link in self.kept_links & blocks.keys())

    def get_detection(self, segment: int) -> Detection:
        """Return the detection of a held segment."""
        assert self.train.reply is not None
        blocks = self.train.reply.authority
        return next(block.detection for block in blocks if block.segment // 2 == segment // 2)

    def update_unused_segments(self) -> None:
        """Remove those that the train can use from `unused_segments`."""
        segments = self.unused_segments
        self.unused_segments = tuple(it for it in segments if it // 2 not in self.kept_links)

    def list_stopped_segments(self) -> tuple[int, ...]:
        """Return what the train keeps, so that a stop of this area outlasts a restart.

        That includes a block at a border, or a console would take the train to be in this area.
        """
        blocks = self.train.reply.authority if self.train.reply and self.is_stopping else ()
        links = self.kept_links & {self.border_link} or self.kept_links
        return tuple(block.segment for block in blocks if block.segment // 2 in links)

    def start_return(self, links: Collection[int] = ()) -> None:
        """Release what the application has given up, the provisional links, and `links`."""
        self.provisional_links.update(links)
        self.is_request_due |= bool(links) or not self.is_returning
        self.is_returning = True


class Planner:
    """Chooses each area's request, and tells on which blocks the train may move."""

    def __init__(self, trains: Mapping[int, AreaTrain]) -> None:
        self._areas = {index: _Area(train) for index, train in trains.items()}
        for area in self._areas.values():
            area.train.handle_reply = functools.partial(self._handle_reply, area)
            area.train.handle_recovery = functools.partial(self._handle_recovery, area)
        self.path: tuple[NetworkSegment, ...] = ()
        # An area for which the train has no keys was stopping an earlier process.
        self._has_unliftable_stop = False
        self._marks: frozenset[int] = frozenset()
        self._is_moving = False
        self._stretch: tuple[NetworkSegment, ...] = ()
        # By area, the links of the parts that the running attempt asks for.
        self._attempt: dict[int, set[int]] = {}

    def restore_stop(self, area: int) -> None:
        """Make a stop of `area`, which applied to an earlier process, apply until it answers."""
        if area in self._areas:
            self._areas[area].has_restored_stop = True
        else:
            self._has_unliftable_stop = True

    def restore_deregistration(self, index: int) -> None:
        """Send an area the deregistration that an earlier process could not deliver."""
        area = self._areas[index]
        area.is_deregistering = area.is_deregistration_restored = True

    def is_deregistering(self, area: int) -> bool:
        """Return whether `area` has yet to accept a deregistration, which must be stored."""
        return self._areas[area].is_deregistering

    def restore_blocks(self, area: int, blocks: Iterable[HeldBlock]) -> None:
        """Adopt what an earlier process last knew of its blocks in `area`, until that answers."""
        known_blocks = {block.segment // 2: block for block in blocks}
        self._areas[area].train.permission.known_blocks = known_blocks

    def list_blocks_to_store(self, area: int) -> tuple[HeldBlock, ...]:
        """Return what a later process must restore, which is nothing for a path within `area`."""
        if {each for each, _ in self.path} == {area}:
            return ()
        blocks = self._areas[area].train.permission.known_blocks.values()
        return tuple(replace(block, detection=Detection.UNKNOWN) for block in blocks)

    def find_stop_to_store(self, index: int) -> bool | None:
        """Return whether a later process must restore a stop, or `None` if no end is certified."""
        area = self._areas[index]
        is_certified = area.train.reply is not None and not area.train.is_unanswered
        return area.is_stopping if area.is_stopping or is_certified else None

    def register_path(self, path: Sequence[NetworkSegment]) -> None:
        """Register in each area that `path` names."""
        self._replace_path(path, (), is_moving=False)
        for index, area in self._areas.items():
            area.is_request_due |= area.is_deregistering
            if segments := tuple(self.path[i][1] for i in self._list_indexes(index)):
                area.train.start_lease()
                area.deferred_registration, area.unused_segments = Register(segments), ()
        self._send_journey_requests()

    def request_path(self, path: Sequence[NetworkSegment], marks: Collection[int]) -> None:
        """Plan for the application's next move. An empty path deregisters in every area."""
        is_new_deregistration = not path and (bool(self.path) or not self._is_moving)
        self._replace_path(path, marks, is_moving=True)
        for area in self._areas.values():
            area.train.start_lease()
            area.is_request_due = True
            if is_new_deregistration:
                area.is_deregistering, area.is_deregistration_restored = True, False
        self._send_journey_requests()
        self._send_requests()

    def _replace_path(
        self, path: Sequence[NetworkSegment], marks: Collection[int], is_moving: bool
    ) -> None:
        self.path, self._marks, self._is_moving = tuple(path), frozenset(marks), is_moving
        is_fenced = any(area.train.is_fenced for area in self._areas.values())
        for area in self._areas.values():
            # A late first open would fence the process that has taken over elsewhere.
            if is_fenced and area.train.reply is None and not area.train.is_fenced:
                area.train.fence_session()
            area.deferred_registration = None
        borders = [pair for pair in pairwise(path) if pair[0][0] != pair[1][0]]
        for index, segment in reversed([each for pair in borders for each in pair]):
            self._areas[index].border_link = segment // 2

    def _send_journey_requests(self) -> None:
        """Send each pending deregistration that is due, and the deferred registration after it."""
        for area in self._areas.values():
            is_due = area.is_request_due or area.train.request != Deregister()
            request = Deregister() if area.is_deregistering else area.deferred_registration
            if not area.is_deregistering:
                area.deferred_registration = None
            elif area.train.reply is None or not is_due:
                continue
            if request is not None:
                area.is_request_due = True
                self._send_request(area, request)

    def get_permitted_path(
        self, occupied_segments: Collection[NetworkSegment], now_ms: int
    ) -> tuple[NetworkBlock, ...]:
        """Return the permitted blocks, rear first, of a train on `occupied_segments`."""
        is_stopped = any(area.is_stopping for area in self._areas.values())
        if is_stopped or self._has_unliftable_stop or self.is_starting(now_ms):
            return ()
        path, links = self.path, [(area, segment // 2) for area, segment in self.path]

        def judge_index(index: int, front: int) -> BlockPermission | None:
            (area_index, segment), area = path[index], self._areas[path[index][0]]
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
            last = max((mark for mark in self._marks if front <= mark <= last), default=last)
        return tuple(NetworkBlock(path[i][0], block) for i, block in blocks.items() if i <= last)

    def is_starting(self, now_ms: int) -> bool:
        """Return whether a slower area may still show a stop in the reply to its first open."""
        times_ms = [area.train.first_reply_ms for area in self._areas.values()]
        first_ms = min((each for each in times_ms if each is not None), default=now_ms)
        return None in times_ms and now_ms < first_ms + SILENCE_MS

    def _handle_recovery(self, area: _Area) -> None:
        area.is_request_lost = area.train.request is not None
        area.is_deregistering |= area.train.request == Deregister()
        if any(self._areas[index] is area for index, _ in self._stretch):
            self._fail_attempt()

    def _handle_reply(self, area: _Area, is_request: bool) -> None:
        train = area.train
        area.is_request_due |= area.is_request_lost
        area.is_request_lost = area.has_restored_stop = False
        area.is_deregistering &= not (area.is_deregistration_restored and train.held_links)
        area.is_deregistration_restored = False
        if is_request and train.reply:
            outcome = train.reply.outcome
            if isinstance(outcome, Accepted) and isinstance(train.request, Release):
                area.unused_segments = ()
            area.is_deregistering &= not (
                isinstance(outcome, Accepted) and train.request == Deregister()
            )
            if area.is_claim_current:
                area.claim_end = outcome.end if isinstance(outcome, Accepted) else None
                area.is_end_of_claim = isinstance(train.request, Claim)
            # The repetition of a failed attempt's request may have obtained its part.
            obtained_links = area.claimed_links & train.held_links
            if obtained_links or train.is_release_refused:
                area.start_return(obtained_links)
            elif area.is_returning and not area.provisional_links & train.held_links:
                area.is_returning, area.provisional_links = False, set()
        area.update_unused_segments()
        self._send_journey_requests()
        if self._is_moving:
            self._send_requests()

    def _send_requests(self) -> None:
        self._settle_attempt()
        if self._is_path_detached():
            if all(self._areas[area].takes_requests for area, _ in self.path):
                # The refusal shows the application its error, and nothing is released.
                first = self.path[0][0]
                segments = tuple(segment for area, segment in self.path if area == first)
                self._send_request(self._areas[first], Move(segments, 0))
            return
        self._return_stray_links()
        parts = self._find_parts()
        stretch = tuple(self.path[i] for i in sorted(i for part in parts.values() for i in part))
        if stretch != self._stretch:
            self._stretch = stretch
            self._fail_attempt()
        if len(parts) > 1 and not self._attempt and self._is_attempt_due(parts):
            self._start_attempt(parts)
        for index, area in self._areas.items():
            if area.takes_requests:
                self._send_request(area, self._choose_request(index, parts))

    def _is_path_detached(self) -> bool:
        """Return whether the path is not empty, and no area has shown a segment of it as held."""
        return bool(self.path) and not any(
            segment // 2 in self._areas[area].train.held_links for area, segment in self.path
        )

    def _send_request(self, area: _Area, request: Request) -> None:
        train, is_claim = area.train, isinstance(request, Claim | Wait)
        if area.is_request_due or train.request is None:
            is_needed = bool(request.path) or train.is_involved or area.is_deregistering
        else:
            is_changed = _normalize(request, area) != _normalize(train.request, area)
            is_needed = is_changed or (is_claim and not area.is_claim_current)
        area.is_request_due = False
        if is_needed:
            area.has_restored_stop = area.is_stopping
            train.send_request(request)
            area.is_claim_current = is_claim
            links = {segment // 2 for segment in request.path}
            area.claimed_links = links - train.held_links if is_claim else set()
            area.established_links &= train.held_links

    def _list_indexes(self, area: int) -> list[int]:
        return [index for index, (each, _) in enumerate(self.path) if each == area]

    def _is_kept(self, index: int) -> bool:
        area, link = self._areas[self.path[index][0]], self.path[index][1] // 2
        return link in area.train.held_links and link not in area.provisional_links

    def _list_missing(self) -> list[int]:
        """An area that has not answered is taken to hold what precedes a held segment."""
        indexes = range(len(self.path))
        last_kept = max(filter(self._is_kept, indexes), default=-1)
        return [
            index
            for index in indexes
            if not self._is_kept(index)
            and (index > last_kept or self._areas[self.path[index][0]].train.reply is not None)
        ]

    def _find_parts(self) -> Parts:
        missing = self._list_missing()
        end = min((mark for mark in self._marks if missing and mark >= missing[0]), default=None)
        is_forbidden = any(area.forbids_extension for area in self._areas.values())
        if end is None or is_forbidden or self._has_unliftable_stop:
            return {}
        parts: Parts = {}
        for index in takewhile(lambda index: index <= end, missing):
            parts.setdefault(self.path[index][0], []).append(index)
        if any(
            area.has_stopped_block and parts.keys() - {index} for index, area in self._areas.items()
        ):
            return {}
        # An application that has stopped requesting gets no more track.
        return parts if all(self._areas[area].train.has_lease for area in parts) else {}

    def _return_stray_links(self) -> None:
        """Give back what an earlier process or a lost release has left, unless it may be in use."""
        path, areas = self.path, self._areas
        first_missing = next(iter(self._list_missing()), len(path))
        near_half = self._find_near_half(first_missing)
        for area in areas.values():
            area.established_links &= area.train.held_links
        for index in filter(self._is_kept, range(near_half.start)):
            areas[path[index][0]].established_links.add(path[index][1] // 2)

        def is_stray(index: int, detections: Collection[Detection]) -> bool:
            area, segment = areas[path[index][0]], path[index][1]
            if not self._is_kept(index) or segment // 2 in area.established_links:
                return False
            # A stop applies only while the train keeps a block in its area.
            return not area.is_stopping and area.get_detection(segment) in detections

        stray: set[int] = set()
        answered = takewhile(lambda index: areas[path[index][0]].train.reply, range(len(path)))
        if path and self._is_kept(0):
            unoccupied = (Detection.CLEAR, Detection.UNKNOWN)
            stray |= {i for i in answered if i > first_missing and is_stray(i, unoccupied)}
        if near_half and self._is_kept(0) and areas[path[first_missing][0]].train.reply:
            is_unused = all(is_stray(index, [Detection.CLEAR]) for index in near_half)
            stray.update(near_half if is_unused else ())
        for index in sorted(stray, reverse=True):
            # A request cannot omit a segment before one that it keeps.
            if index == max(filter(self._is_kept, self._list_indexes(path[index][0]))):
                areas[path[index][0]].start_return([path[index][1] // 2])

    def _find_near_half(self, first_missing: int) -> range:
        """Return the indexes between the last mark and a border before `first_missing`."""
        path, marks = self.path, [mark for mark in self._marks if mark < first_missing]
        if (
            marks
            and first_missing < len(path)
            and path[first_missing - 1][0] != path[first_missing][0]
        ):
            return range(max(marks) + 1, first_missing)
        return range(first_missing, first_missing)

    def _settle_attempt(self) -> None:
        parts = [(self._areas[index], links) for index, links in self._attempt.items()]
        lacking = [area.train for area, links in parts if not links <= area.train.held_links]
        if not lacking:
            for area, _ in parts:
                area.provisional_links.clear()
                area.update_unused_segments()
            self._attempt = {}
        elif any(not train.is_unanswered for train in lacking) or any(
            area.train.is_silent for area, _ in parts
        ):
            self._fail_attempt()

    def _start_attempt(self, parts: Parts) -> None:
        self._attempt = {
            area: {self.path[index][1] // 2 for index in part} for area, part in parts.items()
        }
        for index, links in self._attempt.items():
            self._areas[index].provisional_links = set(links)
            self._areas[index].unused_segments = tuple(self.path[i][1] for i in parts[index])

    def _fail_attempt(self) -> None:
        """End the attempt, if there is one, and forget the states of the parts."""
        for index, links in self._attempt.items():
            area = self._areas[index]
            if area.train.is_unanswered or links & area.train.held_links:
                area.start_return()
            elif not area.is_returning:
                area.provisional_links.clear()
        self._attempt = {}
        for area in self._areas.values():
            area.claim_end, area.is_claim_current = None, False

    def _get_state(self, index: int) -> AuthorityEnd | None:
        area = self._areas[index]
        return None if area.train.is_silent or area.is_returning else area.claim_end

    def _get_cluster_id(self, index: int) -> bytes:
        return self._areas[index].train.cluster.cluster_id

    def _is_attempt_due(self, parts: Parts) -> bool:
        if not all(isinstance(self._get_state(index), Ready) for index in parts):
            return False
        claiming = [index for index in parts if isinstance(self._areas[index].train.request, Claim)]
        return not claiming or self._areas[min(claiming, key=self._get_cluster_id)].is_end_of_claim

    def _must_wait(self, index: int, parts: Parts) -> bool:
        part, own_state = parts[index], self._get_state(index)
        is_due = isinstance(own_state, Due) and not isinstance(own_state.obstacle, AwaitingClear)
        for other in parts.keys() - {index}:
            match self._get_state(other):
                case Ready() | Due(_, AwaitingClear()):
                    continue
                case Due() if parts[other][0] > part[0 if is_due else -1]:
                    continue
                case Queued() if self._get_cluster_id(other) > self._get_cluster_id(index):
                    continue
            return True
        return False

    def _choose_request(self, area_index: int, parts: Parts) -> BorderRequest | Release:
        area, indexes = self._areas[area_index], self._list_indexes(area_index)
        end = max(filter(self._is_kept, indexes), default=-1)
        kind: type[BorderRequest] = Enter
        marks: set[int] = set()
        if area_index in parts and not area.is_returning:
            part_end = parts[area_index][-1]
            marks, end = {part_end}, max(end, part_end)
            if len(parts) > 1 and not self._attempt:
                kind = Wait if self._must_wait(area_index, parts) else Claim
            elif len(parts) == 1 and part_end in self._marks:
                rest = takewhile(indexes.__contains__, range(part_end, len(self.path)))
                run_end = max(rest)
                marks |= {mark for mark in self._marks if part_end < mark <= run_end}
                end = max(end, run_end)
        indexes = [index for index in indexes if index <= end]
        segments = tuple(self.path[index][1] for index in indexes)
        if self.path and not segments:
            segments = area.list_stopped_segments()
        if not marks and (area.unused_segments or not segments):
            return Release(segments, area.unused_segments[: MAX_RELEASE_LENGTH - len(segments)])
        return kind(segments, sum(1 << bit for bit, index in enumerate(indexes) if index in marks))


def _normalize(request: Request, area: _Area) -> tuple[type, tuple[int, ...], list[int]]:
    """Return what `request` would change now, without its marks on kept links."""
    if isinstance(request, Release | Deregister):
        request = Enter(request.path, 0)
    marks, kept_links = 0 if isinstance(request, Register) else request.marks, area.kept_links
    is_kept = [segment // 2 in kept_links for segment in request.path]
    indexes = range(len(is_kept))
    marked = [index for index in indexes if marks >> index & 1 and not is_kept[index]]
    end = max((index for index in indexes if is_kept[index] or index in marked), default=-1)
    return type(request), request.path[: end + 1], marked
