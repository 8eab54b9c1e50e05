"""Runs 7 replica processes on loopback."""

import contextlib
import functools
import json
import os
import random
import socket
import subprocess
import time
from http.client import HTTPConnection
from pathlib import Path

from vumara import Client, load_cluster, load_device_keys

REPOSITORY = Path(__file__).parents[2]
TIMEOUT_S = 120
# Declares the machine idle, so that tests assert limits in real time.
SHOULD_CHECK_DEADLINES = os.environ.get("VUMARA_TEST_DEADLINES") == "1"
PORTS_PER_REPLICA = 4
# Each locks the ports up to the next one. All are below the product's defaults, the launcher's
# range, and the ephemeral range, from which an outgoing connection could take a port.
LOCK_PORTS = range(2_100, 7_000, 32)


@functools.cache
def build_programs() -> dict[str, str]:
    """Build the workspace's binaries and scripted devices, and return their paths by name."""
    # This selection has the features of the Rust tests' build. Another one would replace the
    # binaries while concurrent tests start them.
    scripted = ("scripted_device", "scripted_train", "scripted_planner")
    examples = (*scripted, "piped_train", "piped_network_train")
    selection = ["--workspace", "--bins", *(f"--example={name}" for name in examples)]
    command = ["cargo", "build", *selection, "--message-format=json"]
    output = subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout
    return {
        message["target"]["name"]: message["executable"]
        for message in map(json.loads, output.splitlines())
        if message.get("executable")
    }


def reserve_ports(port_count: int) -> tuple[range, socket.socket]:
    """Return free ports, and a listener that keeps other test processes from choosing them."""
    assert port_count < LOCK_PORTS.step, f"port_count={port_count} exceeds one lock's range"
    for lock_port in random.SystemRandom().sample(LOCK_PORTS, len(LOCK_PORTS)):
        ports = range(lock_port + 1, lock_port + 1 + port_count)
        with contextlib.suppress(OSError), contextlib.ExitStack() as stack:
            # Without the lock, a probe could occupy the port of another test's starting replica.
            lock = stack.enter_context(socket.create_server(("127.0.0.1", lock_port)))
            for port in ports:
                socket.create_server(("127.0.0.1", port)).close()
                with socket.socket(type=socket.SOCK_DGRAM) as probe:
                    probe.bind(("127.0.0.1", port))
            stack.pop_all()
            return ports, lock
    raise OSError(f"no {port_count} consecutive ports are free after any of {LOCK_PORTS}")


def format_addresses(ports: range) -> str:
    return ",".join(f"127.0.0.1:{port}" for port in ports[::PORTS_PER_REPLICA])


def fetch_node_status(host: str, port: int) -> dict:
    """Return the field `node` of a replica's status, or an empty dict if it does not respond."""
    with contextlib.closing(HTTPConnection(host, port, timeout=TIMEOUT_S)) as connection:
        try:
            connection.request("GET", "/status")
            return json.load(connection.getresponse())["node"]
        except OSError:
            return {}


class LocalCluster:
    """A cluster on `layout`, in which the replicas in `liars` send wrong replies."""

    def __init__(
        self, directory: Path, layout: dict, parameters: str = "", liars=(), init_options=()
    ) -> None:
        (directory / "layout.json").write_text(json.dumps(layout))
        (directory / "parameters.toml").write_text(f"# Overrides\n{parameters}")
        ports, port_lock = reserve_ports(7 * PORTS_PER_REPLICA)
        addresses = format_addresses(ports)
        command = [build_programs()["vumara"], "init", "--output=cluster", "--layout=layout.json"]
        command += ["--parameters=parameters.toml", "--train-count=2", f"--addresses={addresses}"]
        subprocess.run(
            [*command, *init_options], cwd=directory, check=True, stdout=subprocess.DEVNULL
        )
        self._load_directory(directory / "cluster", port_lock, liars)

    def _load_directory(self, directory: Path, port_lock: socket.socket, liars) -> None:
        self.directory, self._port_lock, self.liars = directory, port_lock, liars
        self.processes: list[subprocess.Popen] = []
        self.config = load_cluster(self.directory)
        self.keys = {}
        for key_file in (self.directory / "devices").glob("*.keys"):
            self.keys |= load_device_keys(key_file, self.config)
        self.choose_lie("contents")

    def choose_lie(self, variant: str) -> None:
        """Set the variant of `wrong_replies` for the liars that start later."""
        fault = f'kind = "wrong_replies"\nvariant = "{variant}"\nreplicas = {list(self.liars)}\n'
        (self.directory / "liars.toml").write_text(f"duration_s = 3600\n[[faults]]\n{fault}")

    def __enter__(self):
        try:
            self.start_replicas()
            self.wait_for_votes()
        except BaseException:
            self.kill_replicas()
            raise
        return self

    def __exit__(self, *_) -> None:
        self.kill_replicas()
        self._port_lock.close()

    def start_replicas(self) -> None:
        for index in range(7):
            command = [build_programs()["vumara"], "replica"]
            if index in self.liars:
                command = [build_programs()["vumara-harness"], "faulty-replica", "liars.toml"]
                command += [
                    f"--colluder-config=replica-{liar}/replica.toml"
                    for liar in self.liars
                    if liar != index
                ]
            command.append(f"--config=replica-{index}/replica.toml")
            with (self.directory / f"replica-{index}.log").open("a") as log:
                process = subprocess.Popen(command, cwd=self.directory, stdout=log, stderr=log)
            self.processes.append(process)
        self.wait_for_listeners()

    def wait_for_listeners(self) -> None:
        """Wait until all 7 replicas accept devices, and fail if one exits instead."""
        for index, replica in enumerate(self.config.replicas):
            while True:
                log_file = self.directory / f"replica-{index}.log"
                assert self.processes[index].poll() is None, log_file.read_text()
                try:
                    socket.create_connection(replica.address, TIMEOUT_S).close()
                    break
                except ConnectionRefusedError:
                    time.sleep(0.02)

    def wait_for_votes(self) -> None:
        """Wait until each replica has had its set included in a tick.

        An answer needs only 5 of them, and `vumara recover` does not count one with an empty log.
        """
        deadline_s = time.monotonic() + TIMEOUT_S
        for index, replica in enumerate(self.config.replicas):
            host, device_port = replica.address
            while (node := fetch_node_status(host, device_port + 2)).get("included_tick", 0) == 0:
                assert time.monotonic() < deadline_s, f"replica={index} has {node=}"
                time.sleep(0.02)

    def kill_replicas(self) -> None:
        for process in self.processes:
            process.kill()
        while self.processes:
            self.processes.pop().wait()

    def connect_client(self) -> Client:
        return Client(self.config, self.keys)


class LocalArea(LocalCluster):
    """One cluster of a network that `vumara init` has created."""

    def __init__(self, directory: Path, port_lock: socket.socket) -> None:
        self._load_directory(directory, port_lock, ())


def create_network(
    directory: Path, layout: dict, areas: dict, parameters: str, init_options=()
) -> list[LocalArea]:
    """Write `directory / "network"`. `areas` has each area's block names, by its name."""
    (directory / "layout.json").write_text(json.dumps(layout))
    (directory / "parameters.toml").write_text(parameters)
    entries = (
        f'[[areas]]\nname = "{name}"\nblocks = {json.dumps(areas[name])}\n' for name in areas
    )
    (directory / "assignment.toml").write_text("".join(entries))
    reservations = [reserve_ports(7 * PORTS_PER_REPLICA) for _ in areas]
    addresses = ",".join(format_addresses(ports) for ports, _ in reservations)
    command = [build_programs()["vumara"], "init", "--output=network", "--layout=layout.json"]
    command += ["--assignment=assignment.toml", "--parameters=parameters.toml", "--train-count=2"]
    command += [f"--addresses={addresses}", *init_options]
    subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
    return [
        LocalArea(directory / "network" / name, port_lock)
        for name, (_, port_lock) in zip(areas, reservations, strict=True)
    ]
