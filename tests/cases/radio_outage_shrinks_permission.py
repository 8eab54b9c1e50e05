"""A radio outage that is shorter than the permission's lifetime does not shrink the permission.

Trigger: Python trains request 3 blocks every 2 s, through proxies that hold all bytes for 5, 8 and
15 s. During each outage, one train gets a stop order, and another's last block becomes disturbed.
Expected: the first answer after the outage has those two effects, and no permission over working
track ever shrinks. The control has outages of 1.5 s.
"""

import contextlib
import time
from dataclasses import dataclass

from clients_support import DeviceProxies, poll_for, read_all_keys
from support import Cluster, build_ring_layout, require, run_case

import vumara
from vumara import SensorState, commands

OUTAGES_S = (5, 8, 15)
BLOCK_COUNT = 3
EXPECTED_BLOCK_COUNTS = {"nothing": 3, "stop order": 0, "disturbance": 2}
REQUEST_INTERVAL_S = 2
# Twice the default, so that a slow machine cannot make it lapse.
PARAMETERS = "permission_lifetime_ms = 40000"


@dataclass
class Trial:
    index: int
    event: str
    train: vumara.Train
    outage_s: float
    certificate: vumara.Certificate | None = None
    """The last one before the outage."""

    @property
    def path(self) -> list[int]:
        return [2 * (BLOCK_COUNT * self.index + offset) for offset in range(BLOCK_COUNT)]

    def count_permitted_blocks(self) -> int:
        return len(self.train.get_permitted_path(self.path[:1]))

    def send_request(self) -> None:
        if self.train.reply and self.train.reply.authority:
            self.train.send_move(self.path)
        else:
            self.train.send_registration(self.path[:1])

    def check_permission(self) -> None:
        is_answered = self.train.certificate is not self.certificate
        # The answer to a superseded request can show the event before `certificate` changes.
        expected = {EXPECTED_BLOCK_COUNTS[self.event], *([] if is_answered else [BLOCK_COUNT])}
        require(
            self.count_permitted_blocks() in expected,
            f"after outage_s={self.outage_s} with {self.event}, {self.count_permitted_blocks()}"
            f" blocks are permitted, expected {expected}: {self.train.reply}",
        )


def check_outages(arguments):
    train_count = len(OUTAGES_S) * len(EXPECTED_BLOCK_COUNTS)
    layout, options = build_ring_layout(BLOCK_COUNT * train_count), [f"--train-count={train_count}"]
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(arguments, layout, PARAMETERS, options))
        cluster.start_replicas()
        clients, keys = [stack.enter_context(cluster.connect_client())], read_all_keys(cluster)
        dispatcher = clients[0].add_dispatcher(0)
        sensors = [clients[0].add_sensor(block) for block in range(BLOCK_COUNT * train_count)]
        states = [SensorState.OCCUPIED, SensorState.CLEAR, SensorState.CLEAR] * train_count
        links, trials = [], []
        for outage_s in (1.5,) * len(OUTAGES_S) if arguments.control else OUTAGES_S:
            proxies = stack.enter_context(DeviceProxies(cluster))
            links.append((proxies, outage_s))
            for event in EXPECTED_BLOCK_COUNTS:
                config = vumara.load_cluster(proxies.directory)
                clients.append(stack.enter_context(vumara.Client(config, keys)))
                trials.append(
                    Trial(len(trials), event, clients[-1].add_train(len(trials)), outage_s)
                )
        next_request_s = 0.0

        def run_cycle():
            nonlocal next_request_s
            for sensor, state in zip(sensors, states, strict=True):
                sensor.report_state(state)
            if time.monotonic() >= next_request_s:
                next_request_s = time.monotonic() + REQUEST_INTERVAL_S
                for trial in trials:
                    trial.send_request()

        def is_settled(trial):
            return trial.count_permitted_blocks() == BLOCK_COUNT and trial.train.pending is None

        poll_for(8, *clients, on_cycle=run_cycle)
        deadline_s = time.monotonic() + 60
        while not all(map(is_settled, trials)):
            assert time.monotonic() < deadline_s, [trial.train.reply for trial in trials]
            poll_for(0.1, *clients, on_cycle=run_cycle)

        for proxies, _ in links:
            proxies.hold_traffic()
        for trial in trials:
            trial.certificate = trial.train.certificate
            if trial.event == "disturbance":
                states[trial.path[-1] // 2] = SensorState.DISTURBED
            elif trial.event == "stop order":
                stop_order = commands.Impose(trial.index, commands.StopTrain(trial.index))
                clients[0].execute_command(dispatcher, stop_order, timeout_s=60)
        run_cycle()
        clients[0].wait_for_answers(*sensors, timeout_s=60)
        started_s = time.monotonic()

        def check_cycle():
            run_cycle()
            for proxies, outage_s in links:
                if time.monotonic() >= started_s + outage_s:
                    proxies.release_traffic()
            for trial in trials:
                trial.check_permission()

        poll_for(links[-1][1] + 8, *clients, on_cycle=check_cycle)
        for trial in trials:
            assert trial.train.certificate is not trial.certificate, f"{trial} got no answer"
            require(not trial.train.reply.unconfirmed_mask, f"{trial} stays unconfirmed")


run_case(check_outages)
