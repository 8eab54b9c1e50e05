"""Stores verified links and manifests, so that a restart trusts no replaced key or earlier epoch.

Each has its own file, which is written atomically after its predecessor. So processes that share a
directory need no lock, and none can shorten the chain that another has stored. An empty file states
that the area is stopping a network's train.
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
from .statement_files import encode_statement_file, list_statement_files, load_stored_statements

RETRY_INTERVAL_MS = 1_000
PROBE_BYTES = 4_096
"""A smaller file may fit into the metadata of a full file system."""
FAILURE_WARNINGS = {
    ".link": "a restart would trust replaced keys until this link is stored",
    ".manifest": "sensors do not report, and a restart would trust the previous epoch, until this"
    " manifest is stored",
    ".stop": "a restart would not know whether the area is stopping the train",
    ".replacement": "a restart would trust replaced recovery keys until this file is stored",
}


def _get_file_name(cluster: Cluster, number: int) -> str:
    return f"{cluster.cluster_id.hex()}-{cluster.epoch}-{number}.link"


def find_stop_file(cluster: Cluster, device: int) -> Path | None:
    """Return the file that exists while `cluster` is stopping the train `device`."""
    directory = cluster.link_directory
    return directory and directory / f"{cluster.cluster_id.hex()}-{device}.stop"


def has_stop_file(file: Path) -> bool:
    """Return whether the result of `find_stop_file` exists, or may exist because `stat` fails."""
    try:
        file.stat()
    except OSError as error:
        return not isinstance(error, FileNotFoundError)
    return True


def load_stored_links(cluster: Cluster) -> Cluster:
    """Return `cluster` after the manifests and links in its `link_directory`.

    Raises `ConfigError` if one is damaged.
    """
    directory = cluster.link_directory
    if directory is None:
        return cluster
    cluster = load_stored_statements(cluster)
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
    """Writes links and statements on a thread, which starts with the first one."""

    def __init__(self, cluster: Cluster) -> None:
        """Make the loaded files durable. Raises `ConfigError` if no further one could be stored."""
        epochs = (epoch for _, _, epoch, _ in list_statement_files(cluster))
        self.stored_epoch = max([cluster.epoch, *epochs])
        """The epoch in which the client would restart."""
        if cluster.link_directory is not None:
            _probe_directory(cluster.link_directory)
        # Each file with its content, or `None` to delete it, and the epoch that it stores.
        self._files: deque[tuple[Path, bytes | None, int]] = deque()
        self._executor = ThreadPoolExecutor(1, "link-store")
        self._last_write: Future[None] | None = None
        self._retry_at_ms = 0
        self._last_warning: str | None = None

    def save_link(self, cluster: Cluster, encoding: bytes, now_ms: int) -> None:
        """Start to store the link that leads to `cluster`."""
        if cluster.link_directory is not None:
            name = _get_file_name(cluster, cluster.configuration_number)
            self._files.append((cluster.link_directory / name, encoding, 0))
            self._start_write(now_ms)

    def save_statement(self, cluster: Cluster, now_ms: int) -> None:
        """Start to store the statement that leads to `cluster`."""
        if cluster.link_directory is not None:
            name, content = encode_statement_file(cluster.statements[-1])
            self._files.append((cluster.link_directory / name, content, cluster.epoch))
            self._start_write(now_ms)
        elif cluster.epoch != self.stored_epoch:
            logging.getLogger("vumara").warning(
                "without a link directory, sensors need the cluster file of epoch=%d to report",
                cluster.epoch,
            )

    def save_stop(self, file: Path, is_stopping: bool, now_ms: int) -> None:
        """Start to create or delete the result of `find_stop_file`."""
        self._files.append((file, b"" if is_stopping else None, 0))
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
        while self._files:
            file, content, epoch = self._files[0]
            try:
                if content is None:
                    file.unlink(missing_ok=True)
                else:
                    _create_directory(file.parent)
                    _replace_file(file, content)
            except OSError as error:
                warning = FAILURE_WARNINGS[self._files[-1][0].suffix]
                if warning != self._last_warning:
                    logging.getLogger("vumara").warning("%s: %s", warning, error)
                self._last_warning = warning
                return
            self.stored_epoch, self._last_warning = max(self.stored_epoch, epoch), None
            self._files.popleft()


def _probe_directory(directory: Path) -> None:
    """Write, sync and delete a file in `directory`, or in its parent if it is missing."""
    existing = directory if os.path.exists(directory) else directory.parent
    file = existing / f".probe{secrets.token_hex(8)}"
    try:
        _replace_file(file, secrets.token_bytes(PROBE_BYTES))
        file.unlink()
    except OSError as error:
        raise ConfigError(
            f"{directory}: cannot store links, so a restart would trust replaced keys:"
            f" {error.strerror}; set VUMARA_LINK_DIRECTORY to a writable directory"
        ) from None


def _create_directory(directory: Path) -> None:
    # The parent of an existing directory may be unreadable, or on a read-only file system.
    if not directory.is_dir():
        directory.mkdir(exist_ok=True)
        _sync_directory(directory.parent)


def _replace_file(file: Path, content: bytes) -> None:
    temporary_file = file.with_name(f".tmp{secrets.token_hex(8)}")
    try:
        with temporary_file.open("xb") as writer:
            writer.write(content)
            writer.flush()
            os.fsync(writer.fileno())
        temporary_file.replace(file)
    finally:
        temporary_file.unlink(missing_ok=True)
    _sync_directory(file.parent)


def _sync_directory(directory: Path) -> None:
    # Other systems cannot open a directory.
    if os.name == "posix":
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
