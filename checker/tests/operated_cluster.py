"""Seven replicas and an observer under a supervisor, and the operator's procedures of the manual.

Machine 7 is the observer's. Each machine has an installed program, which its supervisor starts.
"""

import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import Any, Self

from local_cluster import PORTS_PER_REPLICA, TIMEOUT_S, format_addresses, reserve_ports

REPLICAS = range(7)
OBSERVER = 7
MACHINES = range(8)
RESTART_INTERVAL_S = 0.3
SETTINGS = "\n[consensus]\nmin_tick_interval_us = 1000\ncheckpoint_interval_ms = 1000\n"
DIGEST_PATTERN = "[0-9a-f]{64}"


class OperatedCluster:
    def __init__(self, directory: Path, program: Path, timeout_s: float = TIMEOUT_S) -> None:
        self.directory, self.timeout_s = directory / "cluster", timeout_s
        #: The program that the operator regards as the cluster's.
        self.program = program
        self.installed = dict.fromkeys(MACHINES, program)
        self.pinned: dict[int, Path] = {}
        self.down: set[int] = set()
        #: By machine, the epoch and upgrade number at its backup, and its pinned program then.
        self.backups: dict[int, tuple[tuple[int, int], Path | None]] = {}
        self.epoch = self.upgrade_number = self.change_count = 0
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.started_at: dict[int, float] = {}
        self.digests: dict[Path, str] = {}
        self.ports, self.port_lock = reserve_ports(7 * PORTS_PER_REPLICA + 1)
        addresses = format_addresses(self.ports[:-1])
        command = [program, "init", "--output=cluster", "--train-count=2", "--sensor-count=60"]
        subprocess.run([*command, f"--addresses={addresses}"], cwd=directory, check=True)
        for index in REPLICAS:
            with (self.get_home(index) / "replica.toml").open("a") as file:
                file.write(SETTINGS)
        self.deploy_observer()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_machines(MACHINES)
        self.port_lock.close()

    def get_home(self, machine: int) -> Path:
        return self.directory / ("observer" if machine == OBSERVER else f"replica-{machine}")

    def get_programs(self, machine: int) -> Path:
        return self.get_home(machine) / ("audit/programs" if machine == OBSERVER else "programs")

    def format_option(self, machine: int) -> str:
        home = self.get_home(machine).name
        return f"--log={home}/audit" if machine == OBSERVER else f"--config={home}/replica.toml"

    def supervise_machines(self) -> None:
        for machine in set(MACHINES) - self.down:
            process = self.processes.get(machine)
            if process and (
                process.poll() is None
                or time.monotonic() < self.started_at[machine] + RESTART_INTERVAL_S
            ):
                continue
            words = ["replica", self.format_option(machine)]
            if machine == OBSERVER:
                words = ["observer", "--cluster=observer", f"--listen=127.0.0.1:{self.ports[-1]}"]
            with (self.directory / f"machine-{machine}.log").open("a") as log:
                self.processes[machine] = subprocess.Popen(
                    [self.installed[machine], *words], cwd=self.directory, stdout=log, stderr=log
                )
            self.started_at[machine] = time.monotonic()

    def stop_machines(self, machines: Iterable[int]) -> None:
        """Kill their processes. The supervisor restarts those that are not in `down`."""
        processes = [self.processes.pop(it) for it in machines if it in self.processes]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline_s = time.monotonic() + self.timeout_s
        while not condition():
            assert time.monotonic() < deadline_s, f"expected {description}:\n{self.format_logs()}"
            self.supervise_machines()
            time.sleep(0.05)

    def format_logs(self) -> str:
        paths = sorted(self.directory.glob("machine-*.log"))
        return "\n".join(f"{it.name}: {it.read_text().splitlines()[-2:]}" for it in paths)

    def run_command(self, *words: object, status: int = 0, program: Path | None = None) -> str:
        command = [str(it) for it in (program or self.program, *words)]
        result = subprocess.run(command, cwd=self.directory, capture_output=True, text=True)
        assert result.returncode == status, result
        return result.stdout

    def fetch_page(self, port: int, path: str) -> str:
        with closing(HTTPConnection("127.0.0.1", port, timeout=2)) as connection:
            try:
                connection.request("GET", path)
                return connection.getresponse().read().decode()
            except (OSError, HTTPException):
                return ""

    def fetch_status(self, index: int) -> Any:
        port = self.ports[index * PORTS_PER_REPLICA + 3]
        return json.loads(self.fetch_page(port, "/status") or "{}")

    def is_healthy(self, index: int) -> bool:
        status = self.fetch_status(index)
        position = status.get("epoch"), status.get("upgrade", {}).get("number")
        return position == (self.epoch, self.upgrade_number) and status["is_ready"]

    def runs_program(self, machine: int, program: Path) -> bool:
        try:
            running = Path(f"/proc/{self.processes[machine].pid}/exe").stat()
        except (KeyError, OSError):
            return False
        # The tests' programs differ in their sizes.
        return running.st_size == program.stat().st_size

    def wait_for_health(self) -> None:
        """Wait until each running machine works, with its pinned program or the cluster's."""
        replicas = [index for index in REPLICAS if index not in self.down]
        for machine in set(MACHINES) - self.down:
            program = self.pinned.get(machine, self.program)
            self.wait_until(
                f"{program} on {machine=}", partial(self.runs_program, machine, program)
            )
        for index in replicas:
            self.wait_until(f"that replica {index} is healthy", partial(self.is_healthy, index))
        self.run_command("dispatch", "--cluster=.", "--dispatcher=0", "--timeout-s=60", "list")
        if OBSERVER not in self.down:
            height = self.fetch_status(replicas[0])["node"]["final_height"]
            self.wait_until(f"an audit log with {height=}", lambda: self.has_recorded(height))

    def has_recorded(self, height: int) -> bool:
        metrics = self.fetch_page(self.ports[-1], "/metrics")
        match = re.search(r"(?m)^vumara_observer_height (\d+)", metrics)
        names = (it.name for it in self.get_home(OBSERVER).glob("audit/*.audit"))
        has_epoch = any(int(name.split("-")[0]) == self.epoch for name in names)
        return has_epoch and match is not None and int(match[1]) >= height

    def deploy_observer(self) -> None:
        """Give the observer a new machine."""
        self.stop_machines([OBSERVER])
        home = self.get_home(OBSERVER)
        shutil.rmtree(home, ignore_errors=True)
        (home / "audit").mkdir(parents=True)
        for name in ("cluster.toml", "layout.bin", "genesis.snapshot", "observer.key"):
            shutil.copy(self.directory / name, home)
        self.installed[OBSERVER] = self.program
        self.pinned.pop(OBSERVER, None)

    def delete_older_programs(self, machine: int) -> None:
        kept = {self.digests.get(it) for it in (self.program, self.pinned.get(machine))}
        for path in self.get_programs(machine).glob("?" * 64):
            if path.name not in kept:
                path.unlink()

    def stage_program(self, machine: int, program: Path, awaits_trial: bool = False) -> None:
        if len(list(self.get_programs(machine).glob("?" * 64))) >= 4:
            self.delete_older_programs(machine)
        options = ["--no-wait"] * (machine != OBSERVER and not awaits_trial)
        output = self.run_command(
            "upgrade", "stage", self.format_option(machine), *options, program
        )
        self.digests[program] = re.findall(DIGEST_PATTERN, output)[0]

    def prepare_upgrade(self, program: Path, machines: Iterable[int]) -> str:
        """Stage `program` on `machines`, and return a change that excuses the others."""
        machines = list(machines)
        with ThreadPoolExecutor(len(machines)) as executor:
            list(executor.map(lambda it: self.stage_program(it, program, True), machines))
        self.change_count += 1
        name = f"upgrade-{self.change_count}.change"
        excused = [f"--excuse={index}" for index in REPLICAS if index not in machines]
        self.run_command("change", "--cluster=.", "sync")
        options = [f"--release={self.digests[program]}", *excused, f"--output={name}"]
        self.run_command("change", "--cluster=.", "prepare", *options)
        return name

    def confirm_upgrade(self, name: str, is_finished: Callable[[], object]) -> None:
        words = ["change", "--cluster=.", "confirm", name]
        self.run_command(*words, "--dispatcher=0", status=4)
        index = min(set(REPLICAS) - self.down)
        self.upgrade_number = self.fetch_status(index)["configuration_number"] + 1
        command = [str(self.program), *words, "--dispatcher=1"]
        with subprocess.Popen(command, cwd=self.directory, stdout=subprocess.DEVNULL) as console:
            try:
                self.wait_until("the end of the release", is_finished)
            finally:
                console.kill()
        self.pinned.clear()

    def upgrade_cluster(self, program: Path) -> None:
        """Follow steps 1 and 2 on the machines that are running."""
        name = self.prepare_upgrade(program, set(MACHINES) - self.down)
        self.confirm_upgrade(name, lambda: any(map(self.is_healthy, REPLICAS)))
        self.program = program
        self.wait_for_health()

    def pin_program(self, machine: int, program: Path) -> None:
        output = self.run_command("upgrade", "pin", self.format_option(machine), program)
        self.digests[program] = re.findall(DIGEST_PATTERN, output)[0]
        self.pinned[machine] = program
        self.stop_machines([machine])

    def survive_failing_release(self, program: Path, lagging: Iterable[int]) -> None:
        """Upgrade to `program`, which exits as a service, and pin the previous one everywhere.

        The machines in `lagging` stop after their trial, and so miss the certificate.
        """
        assert not self.down
        name = self.prepare_upgrade(program, MACHINES)
        self.take_down(lagging)
        paths = [self.get_home(it) / "data/upgrade-pending" for it in REPLICAS]
        self.confirm_upgrade(name, lambda: sum(it.exists() for it in paths) >= 5)
        self.stop_machines(MACHINES)
        for machine in MACHINES:
            self.pin_program(machine, self.program)
        self.down = set()

    def take_down(self, machines: Iterable[int]) -> None:
        self.down |= set(machines)
        self.stop_machines(self.down)

    def install_program(self, machines: Iterable[int]) -> None:
        """Follow step 3, and delete the older programs."""
        for machine in machines:
            self.installed[machine] = self.program
            self.delete_older_programs(machine)

    def return_machine(self, machine: int) -> None:
        """Start a machine that was down, with the program that it lacks."""
        self.stage_program(machine, self.program)
        self.down.discard(machine)

    def empty_data(self, index: int) -> None:
        self.stop_machines([index])
        shutil.rmtree(self.get_home(index) / "data", ignore_errors=True)

    def damage_record(self, index: int) -> None:
        self.stop_machines([index])
        for path in self.get_home(index).glob("data/upgrade*"):
            path.write_bytes(path.read_bytes()[1:])

    def save_backup(self, machine: int) -> None:
        home = self.get_home(machine).name
        shutil.rmtree(self.directory / f"backup-{machine}", ignore_errors=True)
        self.run_command("backup", home, f"--output=backup-{machine}")
        self.backups[machine] = (self.epoch, self.upgrade_number), self.pinned.get(machine)

    def restore_backup(self, machine: int) -> None:
        """Replace the machine by one that has the cluster's program installed."""
        self.stop_machines([machine])
        shutil.rmtree(self.get_home(machine))
        self.installed[machine] = self.program
        position, pin = self.backups[machine]
        self.pinned.pop(machine, None)
        if pin and position == (self.epoch, self.upgrade_number):
            self.pinned[machine] = pin
        self.run_command("restore", f"backup-{machine}", f"--output={self.get_home(machine).name}")

    def recover_cluster(self, lost: Iterable[int]) -> None:
        """Lose the disks `lost`, and follow steps 1 to 4. All replicas then run."""
        self.stop_machines(REPLICAS)
        for index in lost:
            self.empty_data(index)
        self.epoch += 1
        names = [f"evidence-{self.epoch}-{index}" for index in REPLICAS]
        for index, name in enumerate(names):
            self.run_command("recover", "collect", self.format_option(index), f"--output={name}")
        output = f"epoch-{self.epoch}"
        keys = [f"--recovery-key=recovery-{index}.key" for index in (0, 1)]
        options = ["--cluster=cluster.toml", *keys, f"--output={output}", "--accept-data-loss"]
        self.run_command("recover", *options, *names)
        for index in REPLICAS:
            source = f"{output}/replica-{index}"
            self.run_command("recover", "install", self.format_option(index), source)
            self.pinned.pop(index, None)
        self.run_command("recover", "install", "--cluster=cluster.toml", output)
        if self.pinned.pop(OBSERVER, None):
            self.stage_program(OBSERVER, self.program)
        self.upgrade_number = 0
        for index in self.down - {OBSERVER}:
            self.return_machine(index)
