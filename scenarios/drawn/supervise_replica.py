#!/usr/bin/env python3
"""Applies a schedule to this machine's replica, and logs what happened as JSON Lines.

Unlike `vumara-harness machine`, it resumes after a real power loss, and `clock_offset` sets the
machine's clock, which needs root. Run it only on a machine that serves nothing else.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
import tomllib
import urllib.request
from pathlib import Path
from typing import Any

from schedule import (
    BYZANTINE_KINDS,
    COLLUDING_KINDS,
    DISK_DAMAGE_KINDS,
    INJECTED_KINDS,
    REPLICAS,
    STOPPING_KINDS,
    Fault,
    get_end_s,
    load_schedule,
)

PROBE_PORT = 7590
TWIN_PORT = 7580
MIN_SILENCE_S = 0.25
DRAIN_S = 7
STATUS_FIELDS = ("phase", "tick", "final_height", "executed_height", "hop_bound_us")


def read_steal_s() -> float:
    """Returns the processor time that the host has withheld from this virtual machine."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


class Supervisor:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments, self.replica = arguments, int(arguments.index)
        schedule = load_schedule(arguments.schedule)
        self.seed, self.duration_s = schedule["seed"], schedule["duration_s"]
        self.all_faults: list[Fault] = schedule["faults"]
        self.faults = {
            index: fault
            for index, fault in enumerate(self.all_faults)
            if self.replica in fault["replicas"]
        }
        self.config_file = self.get_config_file(self.replica)
        config = tomllib.loads(self.config_file.read_text())
        self.data_directory = self.config_file.parent / config["data_directory"]
        self.backup_directory = self.config_file.parent / "backup"
        cluster = tomllib.loads((arguments.cluster / "cluster.toml").read_text())
        self.addresses = [entry["addresses"] for entry in cluster["replicas"]]
        # The monotonic time of the start survives this process, and steps of the wall clock.
        origin_file = arguments.log_directory / "origin"
        if not origin_file.exists():
            origin_file.write_text(str(arguments.start_unix_s - time.time() + time.monotonic()))
            shutil.copytree(self.data_directory, self.backup_directory)
        self.origin_s = float(origin_file.read_text())
        self.events = (arguments.log_directory / "events.jsonl").open("a", buffering=1)
        self.log_file = (arguments.log_directory / "replica.log").open("a")
        self.lock = threading.Lock()
        self.process: subprocess.Popen[bytes] | None = None
        self.twin: subprocess.Popen[bytes] | None = None
        self.is_paused = False
        self.clock_offset_s: float | None = None

    def get_config_file(self, replica: int) -> Path:
        return Path(self.arguments.cluster, f"replica-{replica}", "replica.toml")

    def read_elapsed_s(self) -> float:
        return time.monotonic() - self.origin_s

    def log_event(self, event: str, **fields: object) -> None:
        line = json.dumps({"at_s": round(self.read_elapsed_s(), 3), "event": event, **fields})
        with self.lock:
            print(line, file=self.events)

    def fetch_status(self, address: str) -> Any:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(Exception), opener.open(f"http://{address}/status", None, 1) as r:
            return json.load(r)
        return None

    def sample_statuses(self) -> None:
        while True:
            if status := self.fetch_status(self.addresses[self.replica]["http"]):
                values = [status["node"][name] for name in STATUS_FIELDS]
                self.log_event("status", values=[*values, status["node_age_ms"], *status["alarms"]])
            self.log_event("steal", total_s=read_steal_s())
            time.sleep(0.2)

    def probe_peers(self) -> None:
        """Logs the intervals in which nothing arrived from another machine, and a heartbeat."""
        hosts = [addresses["peer"].split(":")[0] for addresses in self.addresses]
        received_s: dict[int, float] = {}
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.bind((hosts[self.replica], PROBE_PORT))
            probe.setblocking(False)
            while True:
                for host in hosts:
                    with contextlib.suppress(OSError):
                        probe.sendto(bytes([self.replica]), (host, PROBE_PORT))
                now_s = round(self.read_elapsed_s(), 3)
                with contextlib.suppress(OSError):
                    while True:
                        peer = probe.recv(1)[0]
                        if now_s - received_s.get(peer, now_s) > MIN_SILENCE_S:
                            self.log_event("silence", peer=peer, since_s=received_s[peer])
                        received_s[peer] = now_s
                self.log_event("alive")
                time.sleep(0.04)

    def record_effects(self, process: "subprocess.Popen[bytes]") -> None:
        logged: set[int] = set()
        for line in process.stdout or ():
            for index, count in json.loads(line)["counts"]:
                if count > 0 and index not in logged:
                    logged.add(index)
                    self.log_event("effect", index=index)

    def send_control(self, message: object) -> None:
        if self.process and self.process.stdin:
            with contextlib.suppress(BrokenPipeError):
                os.write(self.process.stdin.fileno(), json.dumps(message).encode() + b"\n")

    def start_process(self, now_s: float) -> None:
        """Runs the product's binary, unless a fault must act inside this process."""
        stops_s = [f["at_s"] for f in self.faults.values() if f["kind"] in STOPPING_KINDS]
        stop_s = min((at_s for at_s in stops_s if at_s > now_s), default=self.duration_s)
        injected = [
            (index, fault)
            for index, fault in self.faults.items()
            if fault["kind"] in INJECTED_KINDS
            and get_end_s(fault) > now_s
            and fault["at_s"] <= stop_s
        ]
        self.log_event("start", is_product=not injected)
        self.is_paused = False
        if not injected:
            self.process = self.spawn_product(self.config_file)
            return
        command, pipe = [self.arguments.binaries / "vumara-harness", "serve-replica"], -1
        self.process = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=self.log_file)
        threading.Thread(target=self.record_effects, args=[self.process], daemon=True).start()
        byzantine = [fault for _, fault in injected if fault["kind"] in BYZANTINE_KINDS]
        colluders = {other for fault in byzantine for other in fault["replicas"]} - {self.replica}
        self.send_control({
            "config_file": str(self.config_file),
            "colluder_config_files": [str(self.get_config_file(other)) for other in colluders],
            "seed": self.seed, "faults": injected, "active_faults": [], "active_colluders": 0,
        })  # fmt: skip

    def spawn_product(self, config_file: Path) -> "subprocess.Popen[bytes]":
        command = [self.arguments.binaries / "vumara", "replica", "--config", config_file]
        return subprocess.Popen(command, stdout=self.log_file, stderr=self.log_file)

    def stop_process(self, is_power_loss: bool = False) -> None:
        if self.process:
            self.log_event("stop")
            if is_power_loss:
                self.send_control({"CutPower": {"seed": random.getrandbits(32)}})
            else:
                self.process.kill()
            self.process.wait()
            self.process = None

    def damage_disk(self, kind: str) -> None:
        self.log_event("damage", kind=kind)
        if kind != "corrupt_disk":
            shutil.rmtree(self.data_directory)
            self.data_directory.mkdir()
        if kind == "rollback_disk":
            shutil.copytree(self.backup_directory, self.data_directory, dirs_exist_ok=True)
        paths = list(self.data_directory.iterdir())
        if kind == "corrupt_disk":
            for path in random.sample(paths, random.randint(1, len(paths))):
                content = path.read_bytes().rstrip(b"\0")
                with path.open("r+b") as file:
                    for offset in random.sample(range(len(content)), min(len(content), 4)):
                        os.pwrite(file.fileno(), bytes([content[offset] ^ 16]), offset)
        subprocess.run(["sync", self.data_directory, *paths], check=True)

    def start_twin(self, replicas: list[int]) -> None:
        """A second process with an empty disk dials 3 correct replicas."""
        directory = self.config_file.parent
        for name in ("twin", "twin.archive"):
            shutil.rmtree(directory / name, ignore_errors=True)
        (directory / "twin").mkdir()
        reached = [other for other in REPLICAS if other not in replicas][:3]
        ports = enumerate(("peer", "device", "follower", "http"), TWIN_PORT)
        lines = [
            f'format_version = 1\nreplica_index = {self.replica}\ncluster_file = "cluster.toml"',
            'key_file = "replica.key"\ndata_directory = "twin"\n[listen]',
            *(f'{name} = "0.0.0.0:{port}"' for port, name in ports),
            "[dial_addresses]",
            *(
                f'{other} = "127.0.0.1:{TWIN_PORT + 5}"'
                for other in REPLICAS
                if other not in (*reached, self.replica)
            ),
        ]
        (directory / "twin.toml").write_text("\n".join(lines))
        self.twin = self.spawn_product(directory / "twin.toml")

    def end_fault(self, index: int, fault: Fault) -> None:
        self.log_event("end", index=index)
        if self.twin and fault["kind"] == "duplicate_identity":
            status = self.fetch_status(f"127.0.0.1:{TWIN_PORT + 3}")
            if status and len(status["disconnected_peers"]) < len(REPLICAS) - 1:
                self.log_event("effect", index=index)
            self.twin.kill()
            self.twin.wait()

    def begin_fault(self, index: int, fault: Fault) -> None:
        kind = fault["kind"]
        self.log_event("begin", index=index)
        if kind in STOPPING_KINDS:
            self.stop_process(kind == "power_loss")
        if kind in DISK_DAMAGE_KINDS:
            self.damage_disk(kind)
        elif kind == "crash" and fault["duration_s"] > 1:
            shutil.rmtree(self.backup_directory)
            shutil.copytree(self.data_directory, self.backup_directory)
        if kind == "duplicate_identity":
            self.start_twin(fault["replicas"])
        elif kind not in INJECTED_KINDS or kind == "power_loss":
            self.log_event("effect", index=index)

    def apply_state(self, now_s: float) -> None:
        """Derives the state of the process and the clock from the faults active at `now_s`."""
        active = {i: f for i, f in self.faults.items() if f["at_s"] <= now_s < get_end_s(f)}
        kinds = {fault["kind"] for fault in active.values()}
        offset_s = sum(fault.get("offset_s", 0) for fault in active.values())
        if offset_s != self.clock_offset_s:
            self.clock_offset_s = offset_s
            unix_s = self.arguments.start_unix_s + self.read_elapsed_s()
            time.clock_settime(time.CLOCK_REALTIME, unix_s + offset_s)
        if not self.process and not kinds & (STOPPING_KINDS | {"full_disk"}):
            self.start_process(now_s)
        colluding = [fault for fault in active.values() if fault["kind"] in COLLUDING_KINDS]
        mask = sum({1 << other for fault in colluding for other in fault["replicas"]})
        self.send_control({"SetActiveColluders": mask})
        self.send_control({"SetActiveFaults": list(active)})
        if self.process and self.is_paused != ("pause" in kinds):
            self.is_paused = not self.is_paused
            self.process.send_signal(signal.SIGSTOP if self.is_paused else signal.SIGCONT)

    def wait_until(self, event_s: float, previous_s: float) -> None:
        while (remaining_s := event_s - self.read_elapsed_s()) > 0:
            if self.process and (status := self.process.poll()) is not None:
                self.log_event("exit", status=status)
                self.process = None
                self.apply_state(previous_s)
            time.sleep(min(remaining_s, 0.02))

    def follow_schedule(self) -> None:
        previous_s = self.read_elapsed_s()
        self.log_event("boot")
        for target in (self.sample_statuses, self.probe_peers):
            threading.Thread(target=target, daemon=True).start()
        if self.arguments.damage:
            self.damage_disk(self.arguments.damage)
        self.apply_state(previous_s)
        times_s = {time_s for f in self.faults.values() for time_s in (f["at_s"], get_end_s(f))}
        for event_s in sorted(time_s for time_s in times_s if time_s > previous_s):
            self.wait_until(event_s, previous_s)
            for index, fault in self.faults.items():
                if fault["at_s"] == event_s:
                    self.begin_fault(index, fault)
            for index, fault in self.faults.items():
                if get_end_s(fault) == event_s:
                    self.end_fault(index, fault)
            self.apply_state(previous_s := event_s)
        self.wait_until(self.duration_s + DRAIN_S, previous_s)
        self.stop_process()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("schedule", type=Path)
    parser.add_argument("--cluster", type=Path, required=True, help="it is changed")
    parser.add_argument("--index", type=int, choices=REPLICAS, required=True)
    parser.add_argument("--start-unix-s", type=int, required=True)
    parser.add_argument("--binaries", type=Path, required=True, help="has both programs")
    parser.add_argument("--log-directory", type=Path, required=True, help="survives power losses")
    parser.add_argument("--damage", choices=sorted(DISK_DAMAGE_KINDS), help="before the start")
    Supervisor(parser.parse_args()).follow_schedule()


if __name__ == "__main__":
    main()
