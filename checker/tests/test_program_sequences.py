"""After any sequence of the manual's procedures and of faults, all machines run the right program.

VUMARA_SEQUENCE_SEEDS=FIRST..END draws more sequences, with 12 steps each, and VUMARA_RELEASES names
two other builds to use, separated by a colon.
"""

import os
import random
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest
from local_cluster import REPOSITORY, build_programs

from .operated_cluster import MACHINES, OBSERVER, REPLICAS, OperatedCluster

SEEDS = os.environ.get("VUMARA_SEQUENCE_SEEDS")
STEP_COUNT = 12 if SEEDS else 5
MAX_FAULTY_COUNT = 2


@dataclass
class Releases:
    """`first` and `second` share no format. `patches` has a compatible program for each program."""

    first: Path
    second: Path
    patches: dict[Path, Path]
    failing: dict[Path, Path]


@pytest.fixture(scope="module")
def releases(tmp_path_factory: pytest.TempPathFactory):
    if paths := os.environ.get("VUMARA_RELEASES"):
        builds = [Path(it) for it in paths.split(":")]
    else:
        command = [sys.executable, REPOSITORY / "scripts/build_second_release.py"]
        second = Path(subprocess.check_output(command, text=True).strip()) / "vumara"
        builds = [Path(build_programs()["vumara"]), second]
    directory = tmp_path_factory.mktemp("releases")
    result = Releases(directory / "first", directory / "second", {}, {})
    for build, program in zip(builds, [result.first, result.second], strict=True):
        patch, failing = program.with_suffix(".patch"), program.with_suffix(".failing")
        shutil.copy(build, program)
        shutil.copy(program, patch)
        with patch.open("ab") as file:
            file.write(b"patch")
        failing.write_text(f'#!/bin/sh\n[ "$1" = upgrade ] || exit 9\nexec {program} "$@"\n')
        failing.chmod(0o755)
        result.patches |= {program: patch, patch: program}
        result.failing |= {program: failing, patch: failing}
    yield result
    shutil.rmtree(directory)


def finish_sequence(cluster: OperatedCluster) -> None:
    for machine in list(cluster.down):
        cluster.return_machine(machine)
    cluster.wait_for_health()


def test_machines_that_missed_upgrades_follow_with_any_installed_program(tmp_path, releases):
    with OperatedCluster(tmp_path, releases.first) as cluster:
        cluster.wait_for_health()
        cluster.take_down([6])
        cluster.upgrade_cluster(releases.second)
        # Its program cannot read its log.
        cluster.install_program([6])
        cluster.return_machine(6)
        # The installed program cannot read its directory.
        cluster.damage_record(5)
        cluster.deploy_observer()
        cluster.wait_for_health()
        cluster.wait_until("a record", (cluster.get_home(OBSERVER) / "audit/upgrade").exists)

        # Their recorded program is gone.
        cluster.take_down([4, OBSERVER])
        cluster.upgrade_cluster(releases.first)
        cluster.install_program([4, OBSERVER])
        finish_sequence(cluster)


def test_pins_replace_a_failing_release_also_where_it_was_missed(tmp_path, releases):
    with OperatedCluster(tmp_path, releases.first) as cluster:
        cluster.wait_for_health()
        cluster.save_backup(5)
        cluster.survive_failing_release(releases.failing[releases.first], lagging=[6, OBSERVER])
        cluster.wait_for_health()
        cluster.restore_backup(5)
        cluster.pin_program(OBSERVER, releases.patches[releases.first])
        # The replica no longer knows the upgrade that its pin must outlast.
        cluster.empty_data(4)
        cluster.pin_program(4, releases.patches[releases.first])
        cluster.wait_for_health()


def test_machines_follow_a_recovery_by_a_later_release_and_going_back(tmp_path, releases):
    with OperatedCluster(tmp_path, releases.first) as cluster:
        cluster.wait_for_health()
        cluster.take_down([6, OBSERVER])
        cluster.upgrade_cluster(releases.second)
        # Replica 6 has only the earlier release, and nobody stages another there.
        cluster.down.remove(6)
        cluster.recover_cluster(lost=[0, 1, 2])
        finish_sequence(cluster)

        cluster.save_backup(5)
        cluster.upgrade_cluster(releases.first)
        cluster.install_program(MACHINES)
        # Only the later release reads the genesis, and the recovery has pinned that.
        cluster.restore_backup(5)
        cluster.empty_data(4)
        cluster.wait_for_health()

        cluster.pin_program(3, releases.patches[releases.first])
        (cluster.get_programs(3) / cluster.digests[releases.first]).unlink()
        cluster.save_backup(3)
        cluster.program = releases.patches[releases.first]
        cluster.restore_backup(3)
        cluster.program = releases.first
        cluster.wait_for_health()


def perform_step(cluster: OperatedCluster, releases: Releases, generator: random.Random) -> str:
    """Perform a drawn step, and return its description. At most 2 replicas are faulty."""
    spare_count = MAX_FAULTY_COUNT - len(cluster.down - {OBSERVER})
    running = sorted(set(MACHINES) - cluster.down)
    machine = generator.choice([it for it in running if spare_count or it == OBSERVER] or [None])
    has_backup = machine in cluster.backups and (
        machine == OBSERVER or cluster.backups[machine][0][0] == cluster.epoch
    )
    steps = ["upgrade"] * 3 + ["recover", "restart"]
    steps += ["return"] * 2 * bool(cluster.down) + ["fail"] * (not cluster.down)
    if machine is not None:
        steps += ["miss"] * 3 + ["restore"] * 3 * has_backup
        # The replicas' majority keeps the cluster's program.
        steps += ["pin"] * (sum(it != cluster.program for it in cluster.pinned.values()) < 2)
        steps += ["deploy"] if machine == OBSERVER else ["empty", "damage"]
    step = generator.choice(steps)
    detail: object = machine
    if step == "upgrade":
        detail = generator.choice([it for it in releases.patches if it != cluster.program])
        cluster.upgrade_cluster(detail)
        cluster.install_program(it for it in MACHINES if generator.random() < 0.5)
    elif step == "fail":
        detail = generator.sample(MACHINES, generator.randrange(MAX_FAULTY_COUNT + 1))
        cluster.survive_failing_release(releases.failing[cluster.program], detail)
    elif step == "recover":
        detail = generator.sample(REPLICAS, 3)
        cluster.recover_cluster(detail)
    elif step == "restart":
        cluster.stop_machines(detail := running)
    elif step == "return":
        cluster.return_machine(detail := generator.choice(sorted(cluster.down)))
    elif step == "miss":
        cluster.take_down([machine])
    elif step == "restore":
        cluster.restore_backup(machine)
    elif step == "pin":
        cluster.pin_program(machine, releases.patches[cluster.program])
    elif step == "deploy":
        cluster.deploy_observer()
    elif step == "empty":
        cluster.empty_data(machine)
    else:
        cluster.damage_record(machine)
    return f"{step} {detail}"


@pytest.mark.parametrize("seed", range(*map(int, (SEEDS or "0..2").split(".."))))
def test_drawn_sequence_ends_with_7_healthy_replicas_and_an_observer(tmp_path, releases, seed):
    generator = random.Random(seed)
    with OperatedCluster(tmp_path, generator.choice([releases.first, releases.second])) as cluster:
        for _ in range(STEP_COUNT):
            cluster.wait_for_health()
            for machine in generator.sample(sorted(set(MACHINES) - cluster.down), 2):
                cluster.save_backup(machine)
            print(perform_step(cluster, releases, generator), flush=True)
        finish_sequence(cluster)
