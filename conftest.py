"""Adds the logs of a failed test's processes to its report."""

from collections.abc import Generator
from pathlib import Path

import pytest

PRINTED_LINE_COUNT = 60
LOAD_FILES = [Path("/proc", name) for name in ("loadavg", "pressure/cpu", "pressure/io")]


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """Print the end of each `*.log` below `tmp_path`, which pytest keeps after a failed call."""
    report = yield
    directory = getattr(item, "funcargs", {}).get("tmp_path")
    if report.failed and directory and (log_files := sorted(directory.rglob("*.log"))):
        for path in LOAD_FILES + log_files:
            try:
                lines = path.read_text(errors="replace").splitlines()
            except OSError as error:
                lines = [str(error)]
            report.sections.append((str(path), "\n".join(lines[-PRINTED_LINE_COUNT:])))
    return report
