"""Measures the disk writes of a 1x cluster at the block layer, for benchmark.py.

The kernel counts them only per device, so nothing else may write to the temporary directory's.
"""

import contextlib
import os
import random
import socket
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

REPLICA_COUNT = 7
PORTS_PER_REPLICA = 4
# Below the ephemeral range, from which an outgoing connection could take a port.
FIRST_PORTS = range(23_000, 24_000, REPLICA_COUNT * PORTS_PER_REPLICA)
# An idle cluster slows its ticks 5 s after its start.
START_UP_S = 7
LOAD_START_UP_S = 15
SECTOR_BYTES = 512


@dataclass(frozen=True)
class Usage:
    """What one replica used. `written_bytes` is the mean of all replicas."""

    cpu_s: float
    written_bytes: int
    peak_rss_bytes: int


def find_first_port() -> int:
    for first_port in random.sample(FIRST_PORTS, len(FIRST_PORTS)):
        with contextlib.suppress(OSError):
            for port in range(first_port, first_port + FIRST_PORTS.step):
                for socket_type in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=socket_type) as probe:
                        probe.bind(("127.0.0.1", port))
            return first_port
    raise OSError(f"no {FIRST_PORTS.step} consecutive ports are free after any of {FIRST_PORTS}")


def read_usage(process_id: int, device: int) -> Usage:
    directory = Path(f"/proc/{process_id}")
    user_ticks, system_ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    status = dict(line.split(":", 1) for line in (directory / "status").read_text().splitlines())
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
    return Usage(
        cpu_s=(int(user_ticks) + int(system_ticks)) / os.sysconf("SC_CLK_TCK"),
        written_bytes=int(counters.split()[6]) * SECTOR_BYTES // REPLICA_COUNT,
        peak_rss_bytes=int(status["VmHWM"].split()[0]) << 10,
    )


def start_process(stack: contextlib.ExitStack, *command: str | Path) -> subprocess.Popen[bytes]:
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def measure_replicas(
    binary: Path, harness: Path | None, duration_s: float
) -> tuple[list[Usage], int]:
    """Returns each replica's use within `duration_s`: idle, or with `harness` at 1x direct.

    The second result is the exit status of the load, or else of `vumara status` afterwards.
    """
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cluster"
        first_port = find_first_port()
        ports = range(first_port, first_port + FIRST_PORTS.step, PORTS_PER_REPLICA)
        addresses = ",".join(f"127.0.0.1:{port}" for port in ports)
        options = [f"--output={directory}", f"--addresses={addresses}", "--no-device-keys"]
        subprocess.run([binary, "init", *options], check=True, stdout=subprocess.DEVNULL)
        replicas = [
            start_process(stack, binary, "replica", "--config", config_file)
            for config_file in sorted(directory.glob("replica-*/replica.toml"))
        ]
        time.sleep(START_UP_S)
        os.sync()
        load = None
        if harness:
            # The history stays in memory, so that its writes are not counted.
            history = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
            (history / "scenario.toml").write_text(f"duration_s = {duration_s}\n")
            start_unix_s = int(time.time()) + LOAD_START_UP_S
            options = [f"--cluster={directory}", f"--history-directory={history}"]
            options.append(f"--start-unix-s={start_unix_s}")
            load = start_process(stack, harness, "load", history / "scenario.toml", *options)
            time.sleep(start_unix_s - time.time())
        device = directory.stat().st_dev
        initial_usages = [read_usage(replica.pid, device) for replica in replicas]
        time.sleep(duration_s)
        usages = [read_usage(replica.pid, device) for replica in replicas]
        exit_status = (load.wait() if load else 0) or start_process(
            stack, binary, "status", f"--cluster={directory}"
        ).wait()
    return [
        Usage(end.cpu_s - start.cpu_s, end.written_bytes - start.written_bytes, end.peak_rss_bytes)
        for start, end in zip(initial_usages, usages, strict=True)
    ], exit_status
