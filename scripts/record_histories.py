#!/usr/bin/env python3
"""Records what the released programs compute for generated batches.

The test `recorded` of vumara-execution replays the result. The same seeds give the same file.
To replay other seeds, pass them with --output, and set VUMARA_HISTORIES to that file.
"""

import argparse
import lzma
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from build_second_release import REPOSITORY, extract_source, synchronize_files

TEST_DIRECTORY = REPOSITORY / "crates/execution/tests/recorded"
COMMITS_BY_VERSION = {
    4: "17b849f0e4105f6156670b5560d7c12fe2880665",  # 0.4.0
    5: "0053cc9095651bb9579d12244de554ecefe52abd",  # 0.5.0
}
# Together they show every kind of reply to every kind of input that seeds 0 to 599 show, and both
# sides of each condition on the version in crates/migration/src/replay.
SEEDS = [
    28, 55, 56, 88, 101, 122, 137, 144, 154, 158, 159, 160, 161, 165, 175, 187, 209, 239, 243, 256,
    260, 288, 320, 345, 361, 367, 369, 383, 398, 421, 445, 450, 462, 465, 468, 479, 513, 514, 518,
    521, 532, 541, 554, 591, 1003, 1016,
]  # fmt: skip


def write_recorder_source(commit: str, directory: Path) -> None:
    """Makes the recorder an example of the release's conformance crate, with its generator."""
    extract_source(commit, directory)
    crate = directory / "crates/conformance"
    shutil.copytree(REPOSITORY / "scripts/history-recorder", crate / "examples/record")
    shutil.copy(TEST_DIRECTORY / "history.rs", crate / "examples/record")
    dependencies = "".join(
        f'\nvumara-{name} = {{ path = "../{name}" }}'
        for name in ("change", "execution", "protocol")
    )
    for name, old, new in [
        ("Cargo.toml", "[dev-dependencies]", "[dev-dependencies]" + dependencies),
        ("src/lib.rs", "mod generator;", "pub mod generator;"),
        ("src/lib.rs", "mod coverage;", "#![allow(missing_docs)]\nmod coverage;"),
        ("src/generator/mod.rs", "pub(crate) struct", "pub struct"),
        ("src/model/mod.rs", "pub(crate) struct Model", "pub struct Model"),
    ]:
        (crate / name).write_text((crate / name).read_text().replace(old, new))


def record_histories(seeds: list[int]) -> bytes:
    target = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()
    histories = bytes(4)  # An empty list in Borsh.
    for version, commit in COMMITS_BY_VERSION.items():
        work_directory = target / f"history-recorder-{version}"
        with tempfile.TemporaryDirectory() as source:
            write_recorder_source(commit, Path(source))
            synchronize_files(Path(source), work_directory / "source")
        command = ["cargo", "run", "--package=vumara-conformance", "--example=record", "--"]
        directories = {
            "CARGO_TARGET_DIR": str(work_directory),
            "CARGO_BUILD_BUILD_DIR": str(target),
        }
        histories = subprocess.check_output(
            [*command, *map(str, [version, *seeds])],
            cwd=work_directory / "source",
            env=os.environ | directories,
            input=histories,
        )
    return histories


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", nargs="*", type=int, default=SEEDS)
    parser.add_argument("--output", type=Path, default=TEST_DIRECTORY / "histories.xz")
    arguments = parser.parse_args()
    arguments.output.write_bytes(lzma.compress(record_histories(arguments.seeds)))
