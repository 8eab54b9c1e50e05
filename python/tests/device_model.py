"""A cluster's sessions, and the invariants that a device of any client must keep against them.

A model draws events: calls of the application, answers that arrive at once, late or never,
revocations, other processes that take the session, and changes of the permission's lifetime.
"""

import random
from dataclasses import replace

from vumara import SensorState, commands
from vumara.borsh import decode_value, encode_value
from vumara.device import CONTINUATION_PREFIX, PROBE_SESSION
from vumara.movement import (
    Accepted,
    Described,
    Detection,
    Disconnected,
    HeldBlock,
    PathEnd,
    Refused,
    Request,
    TrainReply,
)
from vumara.sensor import CLEAR_AFTER_OCCUPIED
from vumara.wire import CHANGED_FLAG, InputKind
from vumara.wire import SessionOutcome as Outcome

OBSERVATION_LIFETIME_MS = 1_000
LINK_COUNT = 5


class DeviceModel:
    def __init__(self, device, seed):
        self.device, self.random = device, random.Random(seed)
        self.now_ms = self.height = 0
        # The cluster's generation and session, and the device's.
        self.current = self.own_session = (0, 0)
        self.generation = 0
        # Whether the device can tell from its next open that another process has had a session.
        self.is_takeover_known = False
        # Whether the pending open names a guessed session, and whether a later process fenced it.
        self.is_guess = self.is_fenced = False
        self.inputs, self.calls = [], []
        # The newest input without a certified answer, and its answer once it has executed.
        self.pending = self.stored_answer = self.probe = None

    def run(self, step_count):
        self.make_call("start", self.CLASS_INDEX)
        weights = {
            self.call_application: 12,
            self.answer_input: 18,
            self.execute_input: 3,
            self.advance_clock: 4,
            self.replace_keys: 3,
            self.offer_foreign_keys: 1,
            self.revoke_keys: 0.4,
            self.take_session: 0.8,
            self.change_lifetime: 2,
        }
        for _ in range(step_count):
            self.advance_clock(10)
            self.random.choices(list(weights), list(weights.values()))[0]()
            self.check_state()

    def make_call(self, name, *numbers):
        result, new_inputs = self.device.make_call(name, *numbers)
        self.calls.append((self.now_ms, name, numbers, new_inputs))
        for sent in new_inputs:
            self.inputs.append(sent)
            if sent.session == PROBE_SESSION and name not in ("start", "replace_keys"):
                self.probe = sent
                continue
            assert not self.is_fenced, "a fenced device took the session back"
            self.is_guess = name in ("start", "replace_keys")
            assert not (self.is_guess and self.CLASS_INDEX == 1) or sent.session == PROBE_SESSION
            self.pending, self.stored_answer = sent, None
            if sent.kind is not InputKind.OPEN:
                self.check_input(sent)
        return result

    def expect_refusal(self, name, *numbers):
        pending = self.pending
        assert self.make_call(name, *numbers) is False
        assert self.pending == pending, "a refused call sent an input"

    def advance_clock(self, duration_ms=None):
        duration_ms = duration_ms or self.random.choice([100, 900, 2_500, 6_000])
        self.now_ms += duration_ms
        self.probe = None
        self.make_call("advance_clock", duration_ms)
        if self.probe and self.random.random() < 0.7:
            self.deliver_answer(self.probe, self.decide_input(self.probe))

    def change_lifetime(self):
        self.lifetime_ms = self.random.choice([3_000, 20_000, 100_000])
        self.make_call("change_lifetime", self.lifetime_ms)

    def replace_keys(self):
        self.generation = self.current[0] + self.random.randrange(2)
        self.is_fenced = False
        self.handle_reopening()
        assert self.make_call("replace_keys", 0, self.generation)

    def offer_foreign_keys(self):
        self.expect_refusal("replace_keys", 1, self.generation + 1)

    def revoke_keys(self):
        self.current = (self.current[0] + 1, 0)

    def take_session(self):
        generation, session = self.current
        self.current = self.random.choice([(generation, session + 1), (generation + 1, 1)])
        if self.pending and self.pending.kind is InputKind.OPEN:
            # The open is no longer the last input, so a resend is decided again.
            self.stored_answer = None

    def decide_input(self, sent):
        """Return the outcome, session, height and decision, or `None` if `sent` is ignored."""
        self.height += 1
        if sent.kind is not InputKind.OPEN:
            if (sent.generation, sent.session) != self.current:
                return None
            return Outcome.EXECUTED, sent.session, self.height, self.apply_input(sent)
        if sent.generation - self.current[0] not in (0, 1):
            return Outcome.KEYS_REVOKED, 0, self.height, b""
        session = self.current[1] if sent.generation == self.current[0] else 0
        if sent.session != session or self.is_continuation_refused(sent):
            return Outcome.SESSION_MISMATCH, session, self.height, b""
        self.current = (sent.generation, session + 1)
        return Outcome.SESSION_OPENED, session + 1, self.height, self.describe_device()

    def is_continuation_refused(self, sent):
        prefix, name = divmod(sent.reference_height, 2**48)
        is_continuation = (self.CLASS_INDEX, sent.session, prefix) == (1, 0, CONTINUATION_PREFIX)
        return is_continuation and (divmod(name, 2**32) != self.current or not self.current[1])

    def execute_input(self):
        if self.pending and not self.stored_answer:
            self.stored_answer = self.decide_input(self.pending)

    def answer_input(self):
        self.execute_input()
        if self.pending and self.stored_answer:
            sent, self.pending = self.pending, None
            outcome, session, *_ = self.stored_answer
            is_overtaken = outcome is Outcome.SESSION_MISMATCH and session > sent.session + 1
            self.is_fenced = is_overtaken and not self.is_guess
            if self.is_fenced:
                self.pending = sent
            answer, self.stored_answer = self.stored_answer, None
            self.deliver_answer(sent, answer)

    def deliver_answer(self, sent, answer):
        outcome, session, height, decision = answer
        if outcome in (Outcome.SESSION_OPENED, Outcome.SESSION_MISMATCH):
            previous = (sent.generation, session - (outcome is Outcome.SESSION_OPENED))
            expected = (self.own_session, (self.own_session[0] + 1, 0))
            if self.CLASS_INDEX == 1 and previous[1] == 0:
                # A train's rotation shows a takeover only by the refusal of its continuation.
                is_known = outcome is Outcome.SESSION_MISMATCH and sent.session == 0
            else:
                is_known = previous not in expected
            self.is_takeover_known |= self.own_session[1] > 0 and is_known
        self.handle_answer(sent, outcome, height, decision)
        if outcome is Outcome.SESSION_OPENED:
            self.own_session, self.is_takeover_known = (sent.generation, session), False
        index = self.inputs.index(sent)
        self.make_call("certify_input", index, outcome, session, height, *decision)

    def is_idle(self):
        return self.pending is None and self.own_session == self.current

    def describe_device(self):
        return b""

    def handle_reopening(self):
        pass


class SensorModel(DeviceModel):
    CLASS_INDEX = 0

    def __init__(self, device, seed):
        super().__init__(device, seed)
        # `state` is what must execute: the observed one, unless that is an abandoned Clear.
        self.observed_state, self.state, self.stored_state = SensorState.CLEAR, None, None
        self.observed_ms, self.certified_heights = 0, [(0, 0)]
        self.is_occupied_unacknowledged = self.is_change_unacknowledged = False
        self.is_reopened_idle = self.is_observation_unsent = False
        # Whether the observation is older than the device's first session with its keys, and
        # another session may have preceded that one.
        self.precedes_generation = False

    def call_application(self):
        state = self.random.choice([*SensorState, SensorState.CLEAR, SensorState.OCCUPIED])
        self.is_change_unacknowledged |= state is not self.observed_state
        self.is_occupied_unacknowledged |= state is SensorState.OCCUPIED and state is not self.state
        self.state, self.observed_state, self.observed_ms = state, state, self.now_ms
        self.precedes_generation = self.is_reopened_idle = False
        self.is_observation_unsent = True
        self.make_call("report_state", state)

    def handle_reopening(self):
        self.is_reopened_idle |= self.is_idle()
        if self.generation != self.inputs[-1].generation and self.state is SensorState.CLEAR:
            self.state = SensorState.OCCUPIED if self.is_occupied_unacknowledged else None

    def check_input(self, sent):
        value = sent.value & ~CHANGED_FLAG
        if self.state is None and value == SensorState.OCCUPIED:
            # An unacknowledged repetition outlives the abandoned Clear.
            self.state = SensorState.OCCUPIED
        is_new = self.is_observation_unsent and value == self.observed_state != SensorState.CLEAR
        assert is_new or not self.is_reopened_idle, "an acknowledged report was sent again"
        self.is_reopened_idle = self.is_observation_unsent = False
        if self.is_occupied_unacknowledged:
            assert value in (SensorState.OCCUPIED, CLEAR_AFTER_OCCUPIED), "an Occupied was lost"
        if self.is_change_unacknowledged:
            assert sent.value & CHANGED_FLAG, "a change has no priority"
        if value in (SensorState.CLEAR, CLEAR_AFTER_OCCUPIED):
            assert self.state is SensorState.CLEAR, "the Clear is not the newest observation"
            limit_ms = self.observed_ms + OBSERVATION_LIFETIME_MS
            heights = [height for time_ms, height in self.certified_heights if time_ms <= limit_ms]
            assert sent.reference_height <= max(heights), "the Clear is dated too late"
            if self.precedes_generation:
                assert sent.reference_height == 0, "the Clear may override another process"

    def take_session(self):
        super().take_session()
        self.stored_state = None

    def apply_input(self, sent):
        self.stored_state = SensorState((sent.value & ~CHANGED_FLAG) % CLEAR_AFTER_OCCUPIED)
        return b""

    def handle_answer(self, sent, outcome, height, _):
        self.certified_heights.append((self.now_ms, height))
        if outcome is Outcome.EXECUTED:
            self.is_occupied_unacknowledged = self.is_change_unacknowledged = False
        is_first = self.own_session[0] != sent.generation or not self.own_session[1]
        if outcome is Outcome.SESSION_OPENED and is_first:
            self.precedes_generation |= (sent.generation, sent.session) != (0, 0)
        if (
            self.is_takeover_known
            and self.state is SensorState.CLEAR
            and sent is not self.probe
            and not self.is_fenced
        ):
            self.state = SensorState.OCCUPIED if self.is_occupied_unacknowledged else None

    def check_state(self):
        if self.is_idle():
            assert not self.is_occupied_unacknowledged, "an Occupied was never sent"
            if None not in (self.state, self.stored_state):
                assert self.stored_state is self.state, "the newest observation did not execute"


class TrainModel(DeviceModel):
    CLASS_INDEX = 1

    def __init__(self, device, seed):
        super().__init__(device, seed)
        self.lifetime_ms, self.held_segments = 20_000, []
        # When the newest and the last accepted request were sent, and when each lapses.
        self.newest = self.accepted = (0, 0)
        self.reply, self.blocks, self.is_refused = None, [], False
        self.sight_links = set()
        # Whether the application's newest request has an answer, so that only repetitions follow.
        self.is_answered = False

    def call_application(self):
        if self.random.random() < 0.05:
            self.expect_refusal("send_move", *[0] * 200)
            return
        first_link = self.random.randrange(2)
        path = [2 * link for link in range(first_link, self.random.randint(3, LINK_COUNT))]
        if self.random.random() < 0.15:
            del path[1]
        if self.random.random() < 0.15:
            path = [segment + 1 for segment in reversed(path)]
        self.path, self.is_answered = path, False
        self.retain_blocks(path)
        assert self.make_call("send_move", *path)

    def retain_blocks(self, path):
        blocks, self.blocks = {block.segment // 2: block for block in self.blocks}, []
        for index, segment in enumerate(path):
            if segment // 2 not in blocks or not is_connected(path[: index + 1]):
                break
            self.blocks.append(blocks[segment // 2])

    def check_input(self, _):
        if self.is_answered:
            assert self.now_ms < self.newest[1], "a lapsed request is repeated"
        else:
            self.newest = (self.now_ms, self.now_ms + self.lifetime_ms)

    def change_lifetime(self):
        super().change_lifetime()
        self.limit_lifetime(self.lifetime_ms)

    def limit_lifetime(self, lifetime_ms):
        self.newest, self.accepted = (
            (sent_ms, min(end_ms, sent_ms + lifetime_ms))
            for sent_ms, end_ms in (self.newest, self.accepted)
        )

    def take_session(self):
        super().take_session()
        del self.held_segments[self.random.randrange(LINK_COUNT) :]

    def apply_input(self, sent):
        path = list(decode_value(Request, sent.payload).path)
        if not is_connected(path):
            return self.encode_reply(Refused(Disconnected(1)), Detection.CLEAR)
        self.held_segments = path
        return self.encode_reply(Accepted(PathEnd()), Detection.CLEAR)

    def describe_device(self):
        return self.encode_reply(Described(), Detection.UNKNOWN)

    def encode_reply(self, outcome, usual_detection):
        def draw_block(segment):
            detections = [usual_detection] * 8 + [Detection.OCCUPIED, Detection.UNKNOWN]
            is_stopped, is_on_sight = (self.random.random() < 0.1 for _ in range(2))
            limit_kmh = self.random.choice([None, 40])
            detection = self.random.choice(detections)
            return HeldBlock(segment, detection, limit_kmh, is_stopped, is_on_sight)

        stop_order = 1 if self.random.random() < 0.05 else None
        blocks = tuple(map(draw_block, self.held_segments))
        return encode_value(TrainReply, TrainReply(outcome, False, stop_order, blocks))

    def handle_answer(self, sent, outcome, _, decision):
        if outcome is Outcome.KEYS_REVOKED or self.is_takeover_known or self.is_fenced:
            self.limit_lifetime(0)
        if sent is self.probe and sent.generation != self.current[0]:
            self.limit_lifetime(0)
        self.is_refused |= outcome is Outcome.KEYS_REVOKED
        if not decision:
            return
        self.reply, self.is_refused = decode_value(TrainReply, decision), False
        if outcome is Outcome.EXECUTED:
            self.is_answered = True
            self.record_sight(self.reply.authority)
            self.blocks = list(self.reply.authority)
            self.retain_blocks(self.path)
            if isinstance(self.reply.outcome, Accepted):
                self.accepted = self.newest
            return
        held = {block.segment // 2: block for block in self.reply.authority}
        for index, block in enumerate(self.blocks):
            if block.segment // 2 not in held:
                self.limit_lifetime(0)
                return
            described = held[block.segment // 2]
            if (block.detection, described.detection) == (Detection.CLEAR, Detection.UNKNOWN):
                described = replace(described, detection=Detection.CLEAR)
            is_stopped = block.is_stopped or described.is_stopped
            self.blocks[index] = replace(described, is_stopped=is_stopped)
        unknown_links = {link for link in held if held[link].detection is Detection.UNKNOWN}
        retained_links = self.sight_links & unknown_links
        self.record_sight(self.blocks)
        self.sight_links |= retained_links

    def record_sight(self, blocks):
        """Rule 12.1: `self.sight_links` are those in which the train runs on sight."""
        other_links = {block.segment // 2 for block in self.blocks} - self.sight_links
        self.sight_links = {
            block.segment // 2
            for block in blocks
            if block.is_on_sight
            or (
                (block.detection, block.speed_limit_kmh) == (Detection.OCCUPIED, 40)
                and block.segment // 2 not in other_links
            )
        }

    def check_state(self):
        if self.reply and not self.is_refused:
            reply = decode_value(TrainReply, self.make_call("get_reply"))
            assert reply == self.reply, "the reply is not the certified one"
        link = self.random.randrange(3)
        permitted = decode_value(tuple[HeldBlock, ...], self.make_call("list_permitted", link))
        assert list(permitted) == self.list_expected_blocks(link), "wrong permitted blocks"

    def list_expected_blocks(self, link):
        if self.now_ms >= self.accepted[1] or self.reply.stop_order:
            return []
        expected = []
        for block in (each for each in self.blocks if each.segment in self.path):
            if expected or block.segment // 2 == link:
                is_passable = block.detection is Detection.CLEAR or block.is_on_sight
                if block.is_stopped or (expected and not is_passable):
                    break
                expected.append(replace(block, is_on_sight=block.segment // 2 in self.sight_links))
        return expected


def is_connected(path):
    step = -2 if path[0] % 2 else 2
    return path == list(range(path[0], path[0] + step * len(path), step))


class DispatcherModel(DeviceModel):
    CLASS_INDEX = 2

    def __init__(self, device, seed):
        super().__init__(device, seed)
        self.command, self.executed = None, set()
        # A command waits until `waits_until_ms` for a height, which must be known by then.
        self.waits_until_ms = self.max_height = self.call_height = self.max_height_age_ms = 0
        self.certified_times_ms = {}
        self.answered_ms = self.answered_input = None

    def answer_input(self):
        sent = self.inputs[-1]
        if self.command and sent.session == PROBE_SESSION and sent is not self.answered_input:
            self.deliver_answer(sent, self.decide_input(sent))
        else:
            super().answer_input()

    def call_application(self):
        lift = commands.Lift(self.now_ms)
        command = self.random.choice([lift, commands.WithSerial(commands.Serial(0, 1), lift)])
        encoding = encode_value(commands.Command, command)
        if self.command:
            self.expect_refusal("send_command", *encoding)
            return
        self.command, self.waits_until_ms = encoding, self.now_ms + 7_000
        self.max_height = self.call_height = self.height
        self.max_height_age_ms = 0 if command is lift else 1_000
        assert self.make_call("send_command", *encoding)

    def handle_reopening(self):
        self.command = None

    def check_input(self, sent):
        assert sent.payload == self.command, "an abandoned command was sent"
        assert sent.reference_height <= self.max_height, "the command is dated too late"
        if sent.reference_height > self.call_height:
            wait_ms = self.certified_times_ms[sent.reference_height] - (self.waits_until_ms - 7_000)
            assert wait_ms <= 1_000 * sent.value <= 7_000, "the command misstates its wait"
        elif self.now_ms < self.waits_until_ms:
            assert self.max_height_age_ms, "a command without a serial is dated before its call"

    def apply_input(self, sent):
        assert sent.payload not in self.executed, "a command executed twice"
        self.executed.add(sent.payload)
        return encode_value(commands.CommandReply, commands.Applied())

    def handle_answer(self, sent, outcome, height, _):
        self.answered_input = sent
        self.certified_times_ms.setdefault(height, self.now_ms)
        sent_ms = next(call[0] for call in self.calls if sent in call[3])
        # Only an input that was sent at most `max_height_age_ms` before the call can date it.
        if sent_ms + self.max_height_age_ms >= self.waits_until_ms - 7_000:
            self.answered_ms = self.now_ms
        if self.now_ms < self.waits_until_ms:
            self.max_height = max(self.max_height, height)
        if outcome is Outcome.EXECUTED:
            self.command = None

    def check_state(self):
        may_wait = self.now_ms < self.waits_until_ms and self.answered_ms != self.now_ms
        assert may_wait or not (self.is_idle() and self.command), "a command was never sent"
