"""One train of either client on a line of one or more areas, on a virtual clock.

`make_call` returns the call's result and the inputs that the train first sent during it, as
`(area, kind, session, payload)`. Segments are numbered through the whole line.
"""

import json
from dataclasses import replace

from mock_replicas import CLUSTER, ManualClock, certify_input, create_context, derive_keys

from vumara import Topology, Train
from vumara.area_train import AreaTrain
from vumara.borsh import decode_value
from vumara.crossing import Planner
from vumara.layout import compute_distance_m
from vumara.movement import HeldBlock
from vumara.wire import InputKind

LENGTHS_M = (100, 200, 300, 400, 500, 600)


def build_topology(lengths_m):
    count = len(lengths_m)
    return Topology(CLUSTER.layout_digest, (0,) * 2 * count, tuple(range(count)), {}, lengths_m)


class PythonTrain:
    def make_call(self, name, *numbers):
        result = getattr(self, name)(*numbers)
        if self.planner:
            self.planner.confirm_sessions()
        rows = []
        for area, train in enumerate(self.trains):
            if self.planner and (is_stopping := self.planner.find_stop_to_store(area)) is not None:
                self.stored_stops[area] = is_stopping
            if sent := train.poll_transmission():
                self.inputs.append((area, sent))
                rows.append((area, sent.kind, sent.session, sent.payload))
        return result, rows

    def start(self, area_count):
        self.stored_stops = [False] * area_count
        size = len(LENGTHS_M) // area_count
        self.segment_count = 2 * size
        self.topologies = [build_topology(LENGTHS_M[size * i :][:size]) for i in range(area_count)]
        self.restart()

    def restart(self):
        self.clock, self.inputs, self.planner = ManualClock(), [], None
        kind = Train if len(self.topologies) == 1 else AreaTrain
        self.trains = [kind(create_context(self.clock), derive_keys(4)) for _ in self.topologies]
        if kind is AreaTrain:
            self.planner = Planner(dict(enumerate(self.trains)), self.topologies)
            for area, has_stop in enumerate(self.stored_stops):
                if has_stop:
                    self.planner.restore_stop(area)

    def advance_clock(self, duration_ms):
        self.clock.now_ms += duration_ms

    def certify_input(self, index, outcome, session, height, *decision):
        area, sent = self.inputs[index]
        fields = {"outcome": outcome, "session": session, "height": height}
        certify_input(self.trains[area], bytes(decision), sent=sent, **fields)

    def convert_segments(self, segments):
        return [divmod(segment, self.segment_count) for segment in segments]

    def send_registration(self, *path):
        if self.planner:
            self.planner.register_path(self.convert_segments(path))
        else:
            self.trains[0].send_registration(path)

    def send_move(self, *path):
        if self.planner:
            self.planner.request_path(self.convert_segments(path), range(len(path)))
        else:
            self.trains[0].send_move(path, range(len(path)))

    def get_permission(self, front_offset_m, *occupied):
        if not self.planner:
            train, topology = self.trains[0], self.topologies[0]
            distance_m = train.get_permitted_distance_m(topology, occupied, front_offset_m)
            return train.get_permitted_path(occupied), distance_m
        permitted = self.planner.get_permitted_path(self.convert_segments(occupied), self.clock())
        blocks = [
            replace(it.block, segment=it.area * self.segment_count + it.block.segment)
            for it in permitted
        ]
        segments = [
            (self.topologies[it.area], it.block.segment, block.segment in occupied)
            for it, block in zip(permitted, blocks, strict=True)
        ]
        return blocks, compute_distance_m(segments, front_offset_m)


class RustTrain:
    def __init__(self, process):
        self.process = process

    def make_call(self, name, *numbers):
        print(name, *map(int, numbers), file=self.process.stdin, flush=True)
        result, rows = json.loads(self.process.stdout.readline())
        if result:
            result = decode_value(tuple[HeldBlock, ...], bytes(result[0])), result[1]
        return result, [(row[0], InputKind(row[1]), row[2], bytes(row[3:])) for row in rows]
