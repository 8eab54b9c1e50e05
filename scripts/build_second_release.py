#!/usr/bin/env python3
"""Builds this source with second-release.patch, for scenarios with the fault kind `upgrade`.

With --previous, it builds the previous release from the history instead. The programs go to
target/PROFILE/second-release or previous-release. Dependencies are shared with the first build.
"""

import argparse
import fcntl
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
PREVIOUS_RELEASE_COMMIT = "0053cc9095651bb9579d12244de554ecefe52abd"  # 0.5.0
PROGRAMS = ["vumara", "vumara-harness"]
# An example gives the dependencies the features of the tests' build. Only ticks need speed.
TEST_OPTIONS = [
    "--workspace", "--bins", "--example=piped_train", "--config=profile.dev.opt-level=0",
    "--config=profile.dev.debug=false", "--config=profile.dev.incremental=false",
    *(f"--config=profile.dev.package.vumara-{it}.opt-level=1" for it in ("protocol", "consensus")),
]  # fmt: skip


def write_patched_source(directory: Path) -> None:
    shutil.copytree(REPOSITORY / "crates", directory / "crates")
    shutil.copy(REPOSITORY / "Cargo.lock", directory)
    manifest = (REPOSITORY / "Cargo.toml").read_text()
    manifest = re.sub(r'^(version = "[^"]+)"', r'\1-second"', manifest, count=1, flags=re.MULTILINE)
    (directory / "Cargo.toml").write_text(manifest)
    patch_file = Path(__file__).resolve().with_name("second-release.patch")
    command = ["patch", "--strip=1", "--quiet", "--force", f"--input={patch_file}"]
    subprocess.run([*command, "--no-backup-if-mismatch"], cwd=directory, check=True)


def extract_source(commit: str, directory: Path) -> None:
    command = ["git", "archive", commit, "crates", "checker", "Cargo.toml", "Cargo.lock"]
    archive = subprocess.run(command, cwd=REPOSITORY, check=True, stdout=subprocess.PIPE).stdout
    subprocess.run(["tar", "--extract"], cwd=directory, check=True, input=archive)


def synchronize_files(source: Path, destination: Path) -> None:
    """Leaves equal files untouched, so that Cargo does not compile them again."""
    names = {path.relative_to(source) for path in source.rglob("*") if path.is_file()}
    for path in list(destination.rglob("*")):
        if path.is_file() and path.relative_to(destination) not in names:
            path.unlink()
    for name in names:
        path, content = destination / name, (source / name).read_bytes()
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def build_second_release(
    is_release: bool, directory_name: str, write_source: Callable[[Path], None]
) -> Path:
    """Returns the directory of the programs."""
    target = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target")).resolve()
    profile, work_directory = "release" if is_release else "debug", target / directory_name
    source, output_directory = work_directory / "source", target / profile / directory_name
    source.mkdir(parents=True, exist_ok=True)
    output_directory.mkdir(parents=True, exist_ok=True)
    with (work_directory / "lock").open("w") as lock, tempfile.TemporaryDirectory() as patched:
        fcntl.flock(lock, fcntl.LOCK_EX)
        write_source(Path(patched))
        synchronize_files(Path(patched), source)
        directories = {
            "CARGO_TARGET_DIR": str(work_directory),
            "CARGO_BUILD_BUILD_DIR": str(target),
        }
        command = ["cargo", "build", *(["--release"] if is_release else TEST_OPTIONS)]
        subprocess.run(command, cwd=source, env=os.environ | directories, check=True)
        for name in PROGRAMS:
            if not (link := output_directory / name).is_symlink():
                link.symlink_to(Path("../..") / work_directory.name / profile / name)
    return output_directory


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", action="store_true", help="use Cargo's release profile")
    parser.add_argument("--previous", action="store_true", help="build the previous release")
    arguments = parser.parse_args()
    if arguments.previous:
        write_source = partial(extract_source, PREVIOUS_RELEASE_COMMIT)
        print(build_second_release(arguments.release, "previous-release", write_source))
    else:
        print(build_second_release(arguments.release, "second-release", write_patched_source))
