"""The planners of both clients on the same drawn sequences. They must send the same requests.

A train runs round a ring of blocks in random areas. The areas keep rule 6, draw their obstacles,
and answer late or never. The sequences also have stops, recalls, restarts and recoveries.
"""

import json
import random
from collections import Counter
from dataclasses import dataclass, field

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys
from scripted_devices import start_rust_process
from scripted_trains import build_topology
from test_model import PRINTED_CALL_COUNT, SEED_COUNT

from vumara import movement
from vumara.area_train import AreaTrain
from vumara.borsh import decode_value, encode_value
from vumara.crossing import Planner
from vumara.device import PROBE_SESSION
from vumara.movement import Accepted, Claim, Detection, Held, HeldBlock, Refused, TrainReply, Wait
from vumara.wire import InputKind, SessionOutcome

AREA_COUNT, BLOCK_COUNT, STEP_COUNT = 3, 8, 200
LIFETIME_MS = 20_000


@dataclass
class Area:
    held_segments: list[int] = field(default_factory=list)
    is_dead: bool = False
    has_stop: bool = False
    is_open: bool = False
    superseded_input: object = None


class PlannerModel:
    def __init__(self, process, seed):
        self.process, self.random, self.clock = process, random.Random(seed), ManualClock()
        self.calls, self.counts, self.height = [], Counter(), 0
        self.ring = [(self.random.randrange(AREA_COUNT), 2 * it) for it in range(BLOCK_COUNT)]
        self.marked = {it for it in self.ring if self.random.random() < 0.35}
        self.areas, self.path = [Area() for _ in range(AREA_COUNT)], self.ring[:5]
        self.areas[self.ring[0][0]].held_segments = [0]
        self.planner, self.requested_ms = None, self.clock()
        self.restart_process()

    def run(self):
        weights = {
            self.answer_input: 40,
            self.send_move: 8,
            self.repeat_request: 8,
            self.advance_clock: 3,
            self.toggle_area: 1,
            self.toggle_stop: 0.5,
            self.restart_process: 0.5,
            self.recover_area: 0.3,
            self.change_journey: 0.3,
        }
        for _ in range(STEP_COUNT):
            self.random.choices(list(weights), list(weights.values()))[0]()

    def compare_call(self, name, *numbers):
        """Make the call that the Python planner has just got, and compare the results."""
        print(name, self.clock(), *numbers, file=self.process.stdin, flush=True)
        rows, states = json.loads(self.process.stdout.readline())
        requests = [(row[0], decode_value(movement.Request, bytes(row[1:]))) for row in rows]
        self.calls.append((self.clock(), name, numbers, requests))
        assert self.requests == requests
        stops = map(self.planner.find_stop_to_store, range(AREA_COUNT))
        assert states == [
            [2 if stop is None else stop, self.planner.is_deregistering(area)]
            for area, stop in enumerate(stops)
        ]
        for _, request in requests:
            self.counts[type(request).__name__] += 1
            is_short = isinstance(request, Claim) and request.marks < 1 << len(request.path) - 1
            self.counts["short claim"] += is_short
            self.counts["unused"] += bool(getattr(request, "unused", ()))
        self.requests = []

    def create_train(self, index):
        train = AreaTrain(create_context(self.clock), derive_keys(4))
        send_request = train.send_request

        def record_request(request):
            self.requests.append((index, request))
            sent = train.pending and train.pending.input
            if sent and sent.kind is InputKind.REQUEST:
                self.areas[index].superseded_input = (sent, self.clock())
            send_request(request)

        train.send_request = record_request
        return train

    def count_replies(self, handle_reply):
        def handle_counted_reply(reply):
            self.reply_count += 1
            handle_reply(reply)

        return handle_counted_reply

    def restart_process(self):
        old, self.requests = self.planner, []
        self.trains = [self.create_train(index) for index in range(AREA_COUNT)]
        topologies = [build_topology((100,) * BLOCK_COUNT)] * AREA_COUNT
        self.planner = Planner(dict(enumerate(self.trains)), topologies)
        self.reply_count = 0
        for train in self.trains:
            train.handle_reply = self.count_replies(train.handle_reply)
            train.handle_superseded_reply = self.count_replies(train.handle_superseded_reply)
        self.compare_call("start")
        for index, area in enumerate(self.areas):
            area.is_open, area.superseded_input = False, None
            if old and old.find_stop_to_store(index):
                self.planner.restore_stop(index)
                self.compare_call("restore_stop", index)
            if old and old.is_deregistering(index):
                self.planner.restore_deregistration(index)
                self.compare_call("restore_deregistration", index)

    def recover_area(self):
        index = self.random.randrange(AREA_COUNT)
        area, train = self.areas[index], self.trains[index]
        area.held_segments = area.held_segments[: self.random.randrange(3)]
        area.is_open, area.superseded_input = False, None
        train.begin_epoch(train.cluster)
        self.compare_call("recovery", index)

    def toggle_area(self):
        area = self.random.choice(self.areas)
        area.is_dead = not area.is_dead and self.random.random() < 0.5

    def toggle_stop(self):
        area = self.random.choice(self.areas)
        area.has_stop = not area.has_stop and self.random.random() < 0.5

    def advance_clock(self):
        self.clock.now_ms += self.random.choice([100, 700, 1_500, 5_000])
        # Only the Python planner knows when a request lapses.
        if self.clock() >= self.requested_ms + LIFETIME_MS:
            self.send_move()

    def is_held(self, segment):
        return segment[1] // 2 in {it // 2 for it in self.areas[segment[0]].held_segments}

    def send_move(self, path=None):
        if path is None and self.random.random() < 0.4:
            rear = self.path[len(self.path) > 1 and self.is_held(self.path[1])]
            is_reversed = rear[1] % 2 ^ (self.random.random() < 0.1)
            indexes = range(self.random.randint(1, BLOCK_COUNT))
            links = [(rear[1] // 2 + (-it if is_reversed else it)) % BLOCK_COUNT for it in indexes]
            self.path = [(self.ring[it][0], 2 * it + is_reversed) for it in links]
        path, self.requested_ms = self.path if path is None else path, self.clock()
        marks = [i for i, (area, it) in enumerate(path) if (area, it & ~1) in self.marked]
        self.planner.request_path(path, marks)
        self.compare_call("move", sum(1 << it for it in marks), *(n for it in path for n in it))

    def change_journey(self):
        self.send_move([])
        for _ in range(self.random.randrange(6)):
            self.answer_input()
        self.planner.register_path(self.path[:2])
        self.compare_call("register", *(number for it in self.path[:2] for number in it))

    def repeat_request(self):
        train = self.random.choice(self.trains)
        for replica in range(3):
            train.handle_notification(replica, self.height, True)
        train.poll_transmission()

    def answer_input(self):
        index = self.random.randrange(AREA_COUNT)
        area, train = self.areas[index], self.trains[index]
        if area.is_dead or not train.pending:
            return
        sent, name = train.pending.input, "reply"
        self.height += 1
        if sent.session == PROBE_SESSION:
            certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=0)
            return
        superseded, area.superseded_input = area.superseded_input, None
        if superseded and self.random.random() < 0.5 and self.clock() < superseded[1] + 1_000:
            sent, name = superseded[0], "superseded_reply"
        is_request = sent.kind is InputKind.REQUEST
        request = decode_value(movement.Request, sent.payload) if is_request else None
        outcome = self.execute_request(area, request) if request else movement.Described()
        detections = [Detection.CLEAR] * 8 + [Detection.OCCUPIED, Detection.UNKNOWN]
        blocks = tuple(
            HeldBlock(it, self.random.choice(detections), None, self.random.random() < 0.02, False)
            for it in area.held_segments
        )
        reply = TrainReply(outcome, False, 1 if area.has_stop else None, blocks)
        decision, reply_count = encode_value(TrainReply, reply), self.reply_count
        certify_input(train, decision, sent=sent, height=self.height)
        if self.reply_count > reply_count:
            self.calls.append((index, request, reply))
            self.compare_call(name, index, *decision)

    def execute_request(self, area, request):
        path, links = list(request.path), {it // 2 for it in area.held_segments}
        count = next((i for i, it in enumerate(path) if it // 2 not in links), len(path))
        if isinstance(request, movement.Register) and not links:
            area.held_segments = path
            return Accepted(movement.PathEnd())
        if isinstance(request, movement.Register | movement.Move):
            return Refused(movement.FirstBlockNotHeld())
        if any(it // 2 in links for it in path[count:]):
            return Refused(movement.HeldBlockAfterGap(count))
        area.held_segments = path[:count]
        marks = [i for i in range(count, len(path)) if getattr(request, "marks", 0) >> i & 1]
        if count > 1 and self.random.random() < 0.02:
            return Accepted(movement.Obstructed(path[1] // 2, Held(movement.RECALL_HOLDER)))
        if not marks:
            return Accepted(movement.PathEnd())
        block = path[self.random.randint(count, marks[0])] // 2
        ends = [movement.Obstructed(block, it) for it in (Held(1), movement.Occupied())]
        if isinstance(request, Claim | Wait):
            ends += [movement.Due(block, it) for it in (Held(1), Held(1), movement.AwaitingClear())]
            ends += [movement.Queued(block, Held(1)), *[movement.Ready()] * 8]
        elif not area.has_stop and self.random.random() < 0.6:
            area.held_segments, ends = path[: self.random.choice(marks) + 1], [movement.PathEnd()]
        return Accepted(self.random.choice(ends))


def test_both_planners_send_the_same_requests(monkeypatch: pytest.MonkeyPatch):
    monkeypatch.setattr(Planner, "_get_cluster_id", lambda _, index: bytes([index]))
    counts = Counter()
    with start_rust_process("scripted_planner") as process:
        for seed in range(SEED_COUNT):
            model = PlannerModel(process, seed)
            try:
                model.run()
            except AssertionError as error:
                print(*model.calls[-PRINTED_CALL_COUNT:], sep="\n")
                error.add_note(f"seed={seed}")
                raise
            counts += model.counts
    print(counts)
    kinds = ["Enter", "Claim", "Wait", "Release", "Move", "Register", "Deregister"]
    assert all(counts[it] >= SEED_COUNT // 10 for it in [*kinds, "short claim", "unused"]), counts
