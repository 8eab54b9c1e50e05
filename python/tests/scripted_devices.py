"""One device of either client, behind the same calls and on a virtual clock.

`make_call` returns the call's result and the inputs that the device first sent during it. A call
that can be refused returns whether it was accepted.
"""

import dataclasses
import json
import subprocess

from local_cluster import build_programs
from mock_replicas import ManualClock, certify_input, create_context, derive_keys

from vumara import Dispatcher, Sensor, Train, VumaraError
from vumara.borsh import decode_value, encode_value
from vumara.commands import Command
from vumara.movement import HeldBlock, TrainReply
from vumara.wire import Input, InputKind


class PythonDevice:
    def make_call(self, name, *numbers):
        try:
            result = getattr(self, name)(*numbers)
        except VumaraError:
            result = False
        candidates = filter(None, (self.device.poll_transmission(), self.device.poll_probe()))
        new_inputs = [sent for sent in candidates if sent not in self.inputs]
        self.inputs += new_inputs
        return result, new_inputs

    def start(self, class_index):
        self.clock, self.inputs = ManualClock(), []
        device_type, device_id = ((Sensor, 0), (Train, 4), (Dispatcher, 6))[class_index]
        self.device = device_type(create_context(self.clock), derive_keys(device_id))

    def advance_clock(self, duration_ms):
        self.clock.now_ms += duration_ms

    def change_lifetime(self, lifetime_ms):
        cluster = dataclasses.replace(self.device.cluster, permission_lifetime_ms=lifetime_ms)
        self.device.follow_cluster(cluster)

    def certify_input(self, index, outcome, session, height, *decision):
        fields = {"outcome": outcome, "session": session, "height": height}
        certify_input(self.device, bytes(decision), sent=self.inputs[index], **fields)

    def replace_keys(self, device_offset, generation):
        keys = derive_keys(self.device.keys.device + device_offset)
        self.device.replace_keys(dataclasses.replace(keys, generation=generation))
        return True

    def report_state(self, state):
        self.device.report_state(state)

    def send_move(self, *path):
        self.device.send_move(path, [])
        return True

    def get_reply(self):
        return encode_value(TrainReply, self.device.reply) if self.device.reply else b""

    def list_permitted(self, link):
        return encode_value(tuple[HeldBlock, ...], self.device.get_permitted_path([2 * link]))

    def send_command(self, *encoding):
        self.device.send_command(decode_value(Command, bytes(encoding)))
        return True


class RustDevice:
    def __init__(self, process):
        self.process = process

    def make_call(self, name, *numbers):
        print(name, *map(int, numbers), file=self.process.stdin, flush=True)
        result, rows = json.loads(self.process.stdout.readline())
        inputs = [Input(0, row[0], InputKind(row[1]), *row[2:6], bytes(row[6:])) for row in rows]
        return bytes(result) if isinstance(result, list) else result, inputs


def start_rust_process(name="scripted_device"):
    program = build_programs()[name]
    return subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
