"""Runs the commands of the tutorial, and compares their output with the excerpts that it shows."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

from local_cluster import REPOSITORY, build_programs, reserve_ports

SEPARATOR = "--- end of step ---"


def read_steps():
    """Return each `sh` block with the lines of the `text` block that follows it."""
    tutorial = (REPOSITORY / "docs/tutorial.md").read_text()
    steps = []
    for language, text in re.findall(r"^```(\w+)\n(.*?)^```$", tutorial, re.MULTILINE | re.DOTALL):
        if language == "sh":
            steps.append((text, []))
        elif language == "text":
            steps[-1][1].extend(text.splitlines())
    return steps


def test_commands_succeed_and_print_what_the_tutorial_shows(tmp_path):
    steps = read_steps()
    ports, lock = reserve_ports(28)
    addresses = ",".join(f"127.0.0.1:{port}" for port in ports[::4])
    script = f"echo '{SEPARATOR}'\n".join(commands for commands, _ in steps)
    script = script.replace("vumara init", f"vumara init --addresses {addresses}")
    script = script.replace("vumara observer", "vumara observer --listen 127.0.0.1:0")
    script = script.replace("vumara dispatch", "vumara dispatch --timeout-s 60")
    directories = [Path(build_programs()["vumara"]).parent, Path(sys.executable).parent]
    environment = os.environ | {"PATH": ":".join([*map(str, directories), os.environ["PATH"]])}
    output_file = tmp_path / "output.txt"
    with lock, output_file.open("w") as output:
        process = subprocess.Popen(
            ["bash", "-ec", script],
            cwd=tmp_path,
            env=environment,
            stdout=output,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            status = process.wait()
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
    print(output_file.read_text())
    assert status == 0
    outputs = output_file.read_text().split(SEPARATOR)
    for (_, expected_lines), step_output in zip(steps, outputs, strict=True):
        for line in expected_lines:
            pattern = ".*".join(map(re.escape, line.split("…")))
            assert re.search(f"^{pattern}$", step_output, re.MULTILINE), line
