"""Stores the links that a client has verified, so that it trusts no replaced key after a restart.

Each link has its own file, which is written atomically after its predecessor. So processes that
share a directory need no lock, and none can shorten the chain that another has stored.
"""

import logging
import os
import secrets
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from .chain import follow_link
from .config import Cluster
from .errors import ConfigError, EncodingError

RETRY_INTERVAL_MS = 1_000


def _get_file_name(cluster: Cluster, number: int) -> str:
    return f"{cluster.cluster_id.hex()}-{cluster.epoch}-{number}.link"


def load_stored_links(cluster: Cluster) -> Cluster:
    """Return `cluster` after the links in its `link_directory`.

    Raises `ConfigError` if one is damaged, or if no further one could be stored.
    """
    directory = cluster.link_directory
    if directory is None:
        return cluster
    existing = directory if os.path.exists(directory) else directory.parent
    if not (os.access(existing, os.W_OK) and existing.is_dir()):
        raise ConfigError(
            f"{directory}: cannot store links, so a restart would trust replaced keys;"
            " set VUMARA_LINK_DIRECTORY to a writable directory"
        )
    while True:
        file = directory / _get_file_name(cluster, cluster.configuration_number + 1)
        try:
            cluster = follow_link(cluster, file.read_bytes())
        except FileNotFoundError:
            return cluster
        except OSError as error:
            raise ConfigError(str(error)) from None
        except EncodingError:
            raise ConfigError(f"{file}: the link is invalid; delete the file") from None


class LinkWriter:
    """Writes links on a thread, which starts with the first one."""

    def __init__(self) -> None:
        self._files: deque[tuple[Path, bytes]] = deque()
        self._executor = ThreadPoolExecutor(1, "link-store")
        self._last_write: Future[None] | None = None
        self._retry_at_ms = 0
        self._has_warned = False

    def save_link(self, cluster: Cluster, encoding: bytes, now_ms: int) -> None:
        """Start to store the link that leads to `cluster`."""
        if cluster.link_directory is not None:
            name = _get_file_name(cluster, cluster.configuration_number)
            self._files.append((cluster.link_directory / name, encoding))
            self._start_write(now_ms)

    def retry_writes(self, now_ms: int) -> None:
        """Repeat the writes that have failed, if that is due."""
        if (
            self._files
            and now_ms >= self._retry_at_ms
            and self._last_write
            and self._last_write.done()
        ):
            self._start_write(now_ms)

    def close(self) -> None:
        """Wait for the last write, and repeat it once if it has failed."""
        self._executor.shutdown()
        self._write_files()

    def _start_write(self, now_ms: int) -> None:
        self._last_write = self._executor.submit(self._write_files)
        self._retry_at_ms = now_ms + RETRY_INTERVAL_MS

    def _write_files(self) -> None:
        try:
            while self._files:
                _replace_file(*self._files[0])
                self._files.popleft()
                self._has_warned = False
        except OSError as error:
            if not self._has_warned:
                logging.getLogger("vumara").warning(
                    "a restart would trust replaced keys until this link is stored: %s", error
                )
            self._has_warned = True


def _replace_file(file: Path, content: bytes) -> None:
    file.parent.mkdir(exist_ok=True)
    temporary_file = file.with_name(f".tmp{secrets.token_hex(8)}")
    try:
        with temporary_file.open("xb") as writer:
            writer.write(content)
            writer.flush()
            os.fsync(writer.fileno())
        temporary_file.replace(file)
    finally:
        temporary_file.unlink(missing_ok=True)
    # Other systems cannot open a directory.
    if os.name == "posix":
        for directory in file.parents[:2]:
            descriptor = os.open(directory, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
