"""What a train may be permitted, from its requests, its certified replies and its position.

The model draws moves, reversals and registrations, replies that are refused, superseded, late or
lost, dead areas, and restarts with and without stored files.
"""

import random
from dataclasses import dataclass, field, replace

from scripted_trains import LENGTHS_M

from vumara.borsh import decode_value, encode_value
from vumara.device import PROBE_SESSION
from vumara.movement import (
    Accepted,
    Described,
    Detection,
    FirstBlockNotHeld,
    HeldBlock,
    Move,
    PathEnd,
    Refused,
    Register,
    Request,
    TrainReply,
)
from vumara.wire import InputKind
from vumara.wire import SessionOutcome as Outcome

LIFETIME_MS, STARTUP_WAIT_MS = 20_000, 1_000
COUNTED_INPUT_COUNT = 3


@dataclass
class Block:
    """What the train knows of a block that it holds."""

    state: HeldBlock
    is_enterable: bool = False
    valid_until_ms: int = 0
    """Until when any part of the train may be in it."""


@dataclass
class Input:
    index: int
    request: Request | None
    session: int
    requested_ms: int


@dataclass
class Area:
    segments: range
    held_segments: list[int]
    is_dead: bool = False
    session: int = 0
    # The rest is what the train's process has seen.
    unanswered: list[Input] = field(default_factory=list)
    is_open: bool = False
    valid_until_ms: int = 0
    has_stop_order: bool = False


class PermissionModel:
    def __init__(self, train, area_count, seed):
        self.train, self.random, self.calls = train, random.Random(seed), []
        self.now_ms = self.height = self.requested_ms = 1
        size = 2 * len(LENGTHS_M) // area_count
        spans = [range(size * index, size * (index + 1)) for index in range(area_count)]
        self.areas = [Area(span, [it for it in (2, 4, 6) if it in span]) for span in spans]
        self.stopping_areas = set()
        # How often the train was permitted, and how often only its rear's area had lapsed.
        self.permitted_count = self.lapsed_rear_count = 0
        self.start_process("start", area_count)

    def run(self, step_count):
        weights = {
            self.send_request: 10,
            self.answer_input: 12 * len(self.areas),
            self.advance_clock: 4,
            self.toggle_area: 1,
            self.restart_process: 0.7,
        }
        for _ in range(step_count):
            self.random.choices(list(weights), list(weights.values()))[0]()
            self.check_permission()

    def make_call(self, name, *numbers):
        result, rows = self.train.make_call(name, *numbers)
        self.calls.append((self.now_ms, name, numbers, result, rows))
        for area_index, kind, session, payload in rows:
            area, self.input_count = self.areas[area_index], self.input_count + 1
            request = decode_value(Request, payload) if kind is InputKind.REQUEST else None
            if request:
                self.retain_blocks(area, [area.segments[it] for it in request.path])
            if request or not area.is_open:
                area.unanswered.append(
                    Input(self.input_count - 1, request, session, self.requested_ms)
                )
        return result

    def start_process(self, *call):
        self.path, self.input_count, self.first_reply_ms = [], 0, None
        self.areas = [
            Area(it.segments, it.held_segments, it.is_dead, it.session) for it in self.areas
        ]
        self.blocks = {}
        self.make_call(*call)

    def restart_process(self):
        if self.random.random() < 0.25:
            self.stopping_areas = set()
            self.start_process("start", len(self.areas))
        else:
            self.start_process("restart")

    def toggle_area(self):
        area = self.random.choice(self.areas)
        area.is_dead = not area.is_dead and len(self.areas) > 1

    def advance_clock(self):
        duration_ms = self.random.choice([300, 2_000, 2_000, 12_000])
        self.now_ms += duration_ms
        self.make_call("advance_clock", duration_ms)

    def send_request(self):
        if not any(area.is_open for area in self.areas):
            return
        held = [it for area in self.areas for it in area.held_segments]
        rear = self.random.randrange(2 * len(LENGTHS_M))
        if held and self.random.random() < 0.95:
            direction = (self.path or held)[0] % 2 ^ (self.random.random() < 0.1)
            links = sorted({it // 2 for it in held}, reverse=bool(direction))
            rear = 2 * self.random.choice([links[0]] * 8 + links) + direction
        segments = range(rear, -1, -2) if rear % 2 else range(rear, 2 * len(LENGTHS_M), 2)
        self.path, self.requested_ms = list(segments[: self.random.randint(2, 6)]), self.now_ms
        is_registration = self.random.random() < 0.08 and all(it.is_open for it in self.areas)
        self.make_call("send_registration" if is_registration else "send_move", *self.path)

    def retain_blocks(self, area, path):
        """Rule 11.1."""
        links = [segment // 2 for segment in path]
        for link in {segment // 2 for segment in area.segments} - set(links):
            self.blocks.pop(link, None)
        for index, link in enumerate(links):
            if link not in self.blocks or not self.blocks[link].valid_until_ms:
                for later in self.blocks.keys() & links[index:]:
                    self.blocks[later].valid_until_ms = 0

    def answer_input(self):
        area = self.random.choice(self.areas)
        if area.is_dead or not area.unanswered:
            return
        sent = self.random.choice(area.unanswered[-COUNTED_INPUT_COUNT:] + area.unanswered[-1:] * 3)
        is_newest = sent is area.unanswered[-1]
        del area.unanswered[: area.unanswered.index(sent) + 1]
        self.height += 1
        if sent.session == PROBE_SESSION:
            fields = (Outcome.SESSION_MISMATCH, area.session, self.height)
            self.make_call("certify_input", sent.index, *fields)
            return
        reply = self.execute_input(area, sent.request)
        if not is_newest and self.now_ms >= sent.requested_ms + LIFETIME_MS:
            return
        self.calls.append((area.segments, sent, is_newest, reply))
        self.record_reply(area, sent, reply, is_newest)
        blocks = tuple(
            replace(it, segment=it.segment % len(area.segments)) for it in reply.authority
        )
        decision = encode_value(TrainReply, replace(reply, authority=blocks))
        outcome = Outcome.EXECUTED if sent.request else Outcome.SESSION_OPENED
        self.make_call("certify_input", sent.index, outcome, area.session, self.height, *decision)

    def execute_input(self, area, request):
        draw_number = self.random.random
        if request is None:
            outcome, area.session = Described(), area.session + 1
        elif draw_number() < 0.1 or (isinstance(request, Move) and len(self.areas) > 1):
            outcome = Refused(FirstBlockNotHeld())
        else:
            path = [area.segments[it] for it in request.path]
            held_links = {it // 2 for it in area.held_segments}
            is_obstructed = draw_number() < 0.15 and not isinstance(request, Register)
            while is_obstructed and path and path[-1] // 2 not in held_links:
                path.pop()
            outcome, area.held_segments = Accepted(PathEnd()), path
        usual = Detection.CLEAR if request else Detection.UNKNOWN
        blocks = [
            HeldBlock(
                segment,
                self.random.choice([usual] * 12 + [Detection.OCCUPIED, Detection.UNKNOWN]),
                self.random.choice([None, None, 60, 120]),
                is_stopped=draw_number() < 0.06,
                is_on_sight=draw_number() < 0.06,
            )
            for segment in area.held_segments
        ]
        is_unconfirmed = bool(request and blocks) and draw_number() < 0.15
        if is_unconfirmed and draw_number() < 0.5:
            blocks[0] = replace(blocks[0], detection=Detection.UNKNOWN)
        elif is_unconfirmed:
            blocks[0] = replace(blocks[0], detection=Detection.OCCUPIED, is_stopped=True)
        is_known = any(it.segment // 2 in self.blocks for it in blocks) and area.is_open
        stop_order = 1 if is_known and draw_number() < 0.03 else None
        return TrainReply(outcome, False, stop_order, tuple(blocks), int(is_unconfirmed))

    def record_reply(self, area, sent, reply, is_newest):
        was_stopped, previous_blocks = area.has_stop_order, dict(self.blocks)
        area.has_stop_order = reply.stop_order is not None or (was_stopped and not is_newest)
        if area.has_stop_order:
            self.stopping_areas.add(area.segments)
        if isinstance(reply.outcome, Accepted) and is_newest:
            area.valid_until_ms = sent.requested_ms + LIFETIME_MS
        if self.first_reply_ms is None:
            self.first_reply_ms = self.now_ms
        area.is_open = True
        self.retain_blocks(area, [])
        for index, state in enumerate(reply.authority):
            previous = previous_blocks.get(state.segment // 2)
            if sent.request is None:
                block = describe_block(state, previous)
            elif is_newest:
                is_enterable = state.detection is Detection.CLEAR or state.is_on_sight
                # A validity of 1 has lapsed, but the train still relies on the block.
                block = Block(state, is_enterable, max(area.valid_until_ms, 1))
                if reply.unconfirmed_mask >> index & 1:
                    block = keep_block(state, previous, was_stopped)
            else:
                block = previous and restrict_block(
                    state, previous, reply.unconfirmed_mask >> index
                )
            if block:
                self.blocks[state.segment // 2] = block
        if sent.request and is_newest:
            self.retain_blocks(area, [area.segments[it] for it in sent.request.path])

    def find_area(self, segment):
        return next(area for area in self.areas if segment in area.segments)

    def list_expected_blocks(self, occupied):
        """The specification."""
        is_starting = not all(area.is_open for area in self.areas) and (
            self.first_reply_ms is None or self.now_ms < self.first_reply_ms + STARTUP_WAIT_MS
        )
        is_stopped = any(area.has_stop_order for area in self.areas)
        if is_starting or is_stopped or not set(occupied) <= set(self.path):
            return []
        expected = []
        for segment in self.path[self.path.index(occupied[0]) :]:
            block = self.blocks.get(segment // 2)
            is_usable = block and block.state.segment == segment and not block.state.is_stopped
            is_usable = is_usable and self.now_ms < block.valid_until_ms
            if segment in occupied and not is_usable:
                return []
            if segment not in occupied and not (is_usable and block.is_enterable):
                break
            expected.append(replace(block.state, segment=segment))
        return expected

    def check_permission(self):
        if not self.path:
            return
        step = -2 if self.path[0] % 2 else 2
        rear = self.random.choice([*self.path, *self.path[:1] * 4, self.path[0] - step])
        segments = range(rear, rear + step * self.random.randint(1, 3), step)
        occupied = [it for it in segments if 0 <= it < 2 * len(LENGTHS_M)] or self.path[:1]
        front_offset_m = self.random.choice([0, 50, 450])
        blocks, distance_m = self.make_call("get_permission", front_offset_m, *occupied)
        expected = self.list_expected_blocks(occupied)
        # The end of a stop is stored only once its area has answered every request.
        if any(not it.is_open and it.segments in self.stopping_areas for it in self.areas):
            expected = expected if blocks else []
        assert list(map(get_terms, blocks)) == list(map(get_terms, expected))
        lengths_m = [LENGTHS_M[it.segment // 2] for it in expected[len(occupied) - 1 :]]
        assert distance_m == max(0, sum(lengths_m) - front_offset_m)
        self.permitted_count += bool(blocks)
        rear_area, front_area = self.find_area(occupied[0]), self.find_area(occupied[-1])
        self.lapsed_rear_count += (
            0 < rear_area.valid_until_ms <= self.now_ms < front_area.valid_until_ms
        )


def get_terms(state):
    return state.segment, state.speed_limit_kmh, state.is_on_sight


def find_lowest_limit(*states):
    return min(filter(None, (state.speed_limit_kmh for state in states)), default=None)


def describe_block(state, previous):
    """An open permits nothing, and ends no stop."""
    if previous is None:
        return Block(state)
    is_hidden = previous.state.is_on_sight and state.detection is Detection.UNKNOWN
    is_stopped = state.is_stopped or previous.state.is_stopped
    return Block(replace(state, is_stopped=is_stopped, is_on_sight=state.is_on_sight or is_hidden))


def keep_block(state, previous, was_stopped):
    """An unconfirmed block is permitted only as before."""
    if previous is None or not previous.valid_until_ms:
        return Block(state, valid_until_ms=1)
    if state.detection is Detection.OCCUPIED:
        state = replace(state, is_stopped=False)
    elif previous.state.is_on_sight:
        limit_kmh = find_lowest_limit(state, previous.state)
        state = replace(state, is_on_sight=True, speed_limit_kmh=limit_kmh)
    is_enterable = previous.is_enterable and (
        state.detection is Detection.UNKNOWN or state.is_on_sight
    )
    was_permitted = previous.state.segment == state.segment and not previous.state.is_stopped
    valid_until_ms = previous.valid_until_ms if was_permitted and not was_stopped else 1
    return Block(state, is_enterable, valid_until_ms)


def restrict_block(state, previous, is_unconfirmed):
    """A superseded reply adds, renews and lifts nothing."""
    is_old_proof = is_unconfirmed and state.detection is Detection.OCCUPIED
    is_clear = state.detection is Detection.CLEAR or (is_unconfirmed and not is_old_proof)
    restricted = replace(
        previous.state,
        speed_limit_kmh=find_lowest_limit(state, previous.state),
        is_stopped=previous.state.is_stopped or (state.is_stopped and not is_old_proof),
        is_on_sight=previous.state.is_on_sight or state.is_on_sight,
    )
    is_enterable = previous.is_enterable and (is_clear or state.is_on_sight)
    return replace(previous, state=restricted, is_enterable=is_enterable)
