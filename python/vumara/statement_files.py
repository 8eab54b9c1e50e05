"""The files in the link directory that have the statements which a client has adopted."""

import contextlib
import os
import re
from pathlib import Path

from .config import Cluster
from .errors import ConfigError, EncodingError
from .statements import follow_statement, is_next_statement, parse_statement

PREAMBLE = b"VUMARARC\x01\0\0\0\x01\0\0\0"
"""The magic, the format version, and the length of a list with one statement."""


def encode_statement_file(encoding: bytes) -> tuple[str, bytes]:
    """Return the name and the content of the file of a signed statement."""
    statement = parse_statement(encoding)
    extension = "manifest" if statement.is_manifest else "replacement"
    name = f"{statement.cluster_id.hex()}-{statement.key_set}-{statement.epoch}.{extension}"
    return name, PREAMBLE + len(encoding).to_bytes(4, "little") + encoding


def list_statement_files(cluster: Cluster) -> list[tuple[int, bool, int, Path]]:
    """Return each file's key set, whether it replaces that set, epoch and path, in order."""
    directory = cluster.link_directory
    if directory is None or not directory.exists():
        return []
    pattern = re.compile(rf"{cluster.cluster_id.hex()}-([0-9]+)-([0-9]+)\.(manifest|replacement)")
    return sorted(
        (int(match[1]), match[3] == "replacement", int(match[2]), directory / match[0])
        for match in map(pattern.fullmatch, os.listdir(directory))
        if match
    )


def load_stored_statements(cluster: Cluster) -> Cluster:
    """Return `cluster` after the statements in its `link_directory`, or raise `ConfigError`."""
    file = cluster.link_directory
    try:
        for key_set, is_replacement, epoch, file in list_statement_files(cluster):
            if is_next_statement(cluster, key_set, epoch, not is_replacement):
                cluster = follow_statement(cluster, file.read_bytes()[len(PREAMBLE) + 4 :])
    except (OSError, EncodingError) as error:
        raise ConfigError(f"{file}: {error}; install the cluster's newest cluster file") from None
    return cluster


def try_load_stored_statements(cluster: Cluster) -> Cluster:
    """Return `cluster` unchanged after a fault, which a client refuses unless it has opted out."""
    with contextlib.suppress(ConfigError):
        return load_stored_statements(cluster)
    return cluster
