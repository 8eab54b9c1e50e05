"""Shared set-up of the cases: arguments, exit codes, and a cluster of separate processes."""

import argparse
import json
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import vumara

REPLICA_COUNT = 7


class PromiseBrokenError(Exception):
    """The product broke the promise that the case checks."""


def require(condition: object, message: str) -> None:
    """Report the bug unless `condition` holds. Set-up checks use `assert` instead."""
    if not condition:
        raise PromiseBrokenError(message)


def run_case(check: Callable[[argparse.Namespace], None]) -> None:
    """Exit with 0 if the promise holds, 1 if it is broken, and 2 if the set-up failed.

    Unless the promise holds, the temporary directory remains, with the logs of all processes.
    """
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)

    def resolve(text):
        return Path(text).resolve()

    parser.add_argument("binary", type=resolve, help="vumara, with vumara-harness beside it")
    parser.add_argument("--control", action="store_true", help="leave the trigger out")
    parser.add_argument("--source", type=resolve, help="the checkout, for Rust programs")
    parser.add_argument("--old-binary", type=resolve, help="vumara of an earlier release")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    arguments.directory = Path(tempfile.mkdtemp(prefix="case-"))
    try:
        check(arguments)
    except PromiseBrokenError as error:
        print(f"BUG: {error}\nThe logs are in {arguments.directory}")
        sys.exit(1)
    except Exception:
        traceback.print_exc()
        print(f"UNDECIDED: the set-up failed\nThe logs are in {arguments.directory}")
        sys.exit(2)
    shutil.rmtree(arguments.directory)
    print("HOLDS")


def wait_until(condition: Callable[[], object], timeout_s: float) -> bool:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def build_ring_layout(block_count: int = 8) -> dict:
    """Segment 2i runs forward through block `Bi`, and segment 2i + 1 backward."""
    return {
        "format": "vumara-layout",
        "version": 2,
        "boundaries": [
            {"name": f"n{i}", "x_m": 400 * i, "y_m": 900 * (i == 0)} for i in range(block_count)
        ],
        "blocks": [
            {"name": f"B{i}", "length_m": 400, "links": [[f"n{i}", f"n{(i + 1) % block_count}"]]}
            for i in range(block_count)
        ],
    }


class Cluster:
    """7 replicas on a random loopback address. Leaving the `with` block kills its processes."""

    def __init__(
        self, arguments, layout=None, parameters="", init_options=(), binary=None, area_count=1
    ):
        self.binary = binary or arguments.binary
        generator = random.SystemRandom()
        self.host = "127." + ".".join(str(generator.randrange(1, 255)) for _ in range(3))
        parent = Path(tempfile.mkdtemp(dir=arguments.directory))
        self.directory = parent / "cluster"
        self.processes: dict[str, subprocess.Popen] = {}
        (parent / "parameters.toml").write_text(f"# Overrides\n{parameters}")
        addresses = ",".join(
            f"{self.host}:{7400 + 4 * i}" for i in range(area_count * REPLICA_COUNT)
        )
        command = [self.binary, "init", "--output=cluster", "--parameters=parameters.toml"]
        command += [f"--addresses={addresses}", "--expose-http", *init_options]
        if not any(option.startswith("--sensor-count") for option in init_options):
            (parent / "layout.json").write_text(json.dumps(layout or build_ring_layout()))
            command.append("--layout=layout.json")
        if not any(option.startswith("--train-count") for option in init_options):
            command.append("--train-count=4")
        subprocess.run(command, cwd=parent, check=True, stdout=subprocess.DEVNULL)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_process(name)

    def start_process(self, name: str, command: list, **options) -> subprocess.Popen:
        """Its output goes to `NAME.log` in the cluster's directory."""
        assert name not in self.processes or self.processes[name].poll() is not None, name
        with (self.directory / f"{name}.log").open("a") as log:
            options = {"cwd": self.directory, "stdout": log, "stderr": log} | options
            self.processes[name] = subprocess.Popen(command, **options)
        return self.processes[name]

    def kill_process(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def start_replica(self, index: int, program=None, **options) -> subprocess.Popen:
        command = [*(program or [self.binary, "replica"]), f"--config=replica-{index}/replica.toml"]
        return self.start_process(f"replica-{index}", command, **options)

    def kill_replica(self, index: int) -> None:
        self.kill_process(f"replica-{index}")

    def signal_replica(self, index: int, number: signal.Signals) -> None:
        self.processes[f"replica-{index}"].send_signal(number)

    def start_replicas(self) -> None:
        for index in range(REPLICA_COUNT):
            self.start_replica(index)
        assert wait_until(lambda: self.run("status").returncode == 0, 60), self.read_log(
            "replica-0"
        )

    def start_observer(self, *options: str) -> subprocess.Popen:
        command = [self.binary, "observer", "--cluster=.", f"--listen={self.host}:7480", *options]
        return self.start_process("observer", command)

    def run(self, subcommand: str, *options, timeout_s: float = 120) -> subprocess.CompletedProcess:
        """Run `vumara SUBCOMMAND OPTIONS` in the cluster's directory, on its cluster file."""
        command = ["env", "VUMARA_CLUSTER=.", self.binary, subcommand, *map(str, options)]
        return subprocess.run(
            command, cwd=self.directory, capture_output=True, text=True, timeout=timeout_s
        )

    def connect_client(self) -> vumara.Client:
        config = vumara.load_cluster(self.directory)
        keys = {}
        for key_file in (self.directory / "devices").glob("*.keys"):
            keys |= vumara.load_device_keys(key_file, config)
        return vumara.Client(config, keys)
