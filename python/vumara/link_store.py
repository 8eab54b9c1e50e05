"""Stores verified links and manifests, so that a restart trusts no replaced key or earlier epoch.

Each has its own file, which is written atomically after its predecessor. So processes that share a
directory need no lock, and none can shorten the chain that another has stored. An empty file states
that the area is stopping a network's train, and others have its deregistration and its session.
"""

import contextlib
import logging
import os
import secrets
import struct
from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from .area_train import SessionId
from .chain import follow_link
from .config import Cluster
from .errors import ConfigError, EncodingError
from .statement_files import encode_statement_file, list_statement_files, load_stored_statements

RETRY_INTERVAL_MS = 1_000
PROBE_BYTES = 4_096
"""A smaller file may fit into the metadata of a full file system."""
SESSION_FORMAT = struct.Struct("<IHI")
FAILURE_WARNINGS = {
    ".link": "a restart would trust replaced keys until this link is stored",
    ".manifest": "sensors do not report, and a restart would trust the previous epoch, until this"
    " manifest is stored",
    ".stop": "a restart would not know whether the area is stopping the train",
    ".deregistration": "a restart would not deliver the train's deregistration to the area",
    ".session": "a restart would take the train's stored state to be of an earlier journey",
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


def read_session_file(file: Path) -> SessionId | None:
    """Return what `LinkWriter.save_session` has stored. A damaged file names no opened session."""
    try:
        return SessionId(*SESSION_FORMAT.unpack(file.read_bytes()))
    except FileNotFoundError:
        return None
    except (OSError, struct.error):
        return SessionId()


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
        # Each file with its content, and the epoch that it stores.
        self._files: deque[tuple[Path, bytes, int]] = deque()
        # The required and the last written content of each train's files. `None` is no file.
        self._train_files: dict[Path, bytes | None] = {}
        self._written_train_files: dict[Path, bytes | None] = {}
        self._executor = ThreadPoolExecutor(1, "link-store")
        self._last_write: Future[None] | None = None
        self._retry_at_ms = 0
        self._last_warnings: set[str] = set()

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
        self._save_train_file(file, b"" if is_stopping else None, now_ms)

    def save_session(self, file: Path, session: SessionId | None, now_ms: int) -> None:
        """Start to store `session` in `file`, or to delete that for `None`."""
        self._save_train_file(file, SESSION_FORMAT.pack(*session) if session else None, now_ms)

    def _save_train_file(self, file: Path, content: bytes | None, now_ms: int) -> None:
        if (file, content) not in self._train_files.items():
            self._train_files[file] = content
            self._start_write(now_ms)

    def retry_writes(self, now_ms: int) -> None:
        """Repeat the writes that have failed, if that is due."""
        if (
            self._last_warnings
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
        errors: dict[str, OSError] = {}
        for file, content in self._train_files.copy().items():
            if (file, content) not in self._written_train_files.items():
                self._written_train_files.pop(file, None)
                try:
                    _write_train_file(file, content)
                    self._written_train_files[file] = content
                except OSError as error:
                    errors[FAILURE_WARNINGS[file.suffix]] = error
        while self._files:
            file, content, epoch = self._files[0]
            try:
                _create_directory(file.parent)
                _replace_file(file, content)
            except OSError as error:
                errors[FAILURE_WARNINGS[self._files[-1][0].suffix]] = error
                break
            self.stored_epoch = max(self.stored_epoch, epoch)
            self._files.popleft()
        for warning in errors.keys() - self._last_warnings:
            logging.getLogger("vumara").warning("%s: %s", warning, errors[warning])
        self._last_warnings = set(errors)


def _write_train_file(file: Path, content: bytes | None) -> None:
    if content is not None:
        _create_directory(file.parent)
        _replace_file(file, content)
    else:
        with contextlib.suppress(FileNotFoundError):
            file.unlink()
            _sync_directory(file.parent)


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
