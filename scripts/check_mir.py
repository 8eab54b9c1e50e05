#!/usr/bin/env python3
"""Fails if the compiler has deleted a comparison whose result is still read.

Rust 1.95 does that in some optimized builds of safe code (rust-lang/rust#158206), for example to
`count -= usize::from(is_member)` in an inlined function whose caller branches on `is_member`. All
four implementations share the compiler, and tests are built without that inlining. So this checks
the intermediate code (MIR) of a release build and its dependencies, which `check-compiler` builds.
"""

import argparse
import re
from collections.abc import Iterator
from pathlib import Path

BODY = re.compile(r"^fn (.*?)\n(.*?)^}", re.MULTILINE | re.DOTALL)
DECLARATION = re.compile(r"^ +let (?:mut )?(_\d+): bool;", re.MULTILINE)
ASSIGNMENT = re.compile(r"^ +(_\d+) = ", re.MULTILINE)
READ = re.compile(r"(?:copy |move |&|&mut |&raw const )(_\d+)\b")


def find_unassigned_reads(mir: str) -> Iterator[str]:
    """Yields each Boolean local that a function reads and never assigns, with that function."""
    for signature, body in BODY.findall(mir):
        if unassigned := set(DECLARATION.findall(body)) - set(ASSIGNMENT.findall(body)):
            statements = "".join(line for line in body.splitlines() if line.endswith(";"))
            for local in sorted(unassigned & set(READ.findall(statements))):
                yield f"{local} in {signature}"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("paths", nargs="+", type=Path)
    paths = parser.parse_args().paths
    findings = [
        f"{path}: {finding}"
        for path in paths
        for finding in find_unassigned_reads(path.read_text())
    ]
    print(*findings, f"file_count={len(paths)} miscompiled_count={len(findings)}", sep="\n")
    return 1 if findings else 0


if __name__ == "__main__":
    raise SystemExit(main())
