"""Reads from a binary layout file which segments follow each other, and their lengths."""

import os
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from .config import LAYOUT_MAGIC, read_layout_file
from .errors import ConfigError

BORDER_VERSION = 4


@dataclass(frozen=True)
class Border:
    """A boundary at which the track continues in the cluster with `cluster_id`."""

    name: bytes
    cluster_id: bytes


@dataclass(frozen=True)
class Topology:
    """The connections of one layout."""

    digest: bytes
    entries: tuple[int, ...]
    """The boundary at which each segment starts. It ends where its reverse starts."""
    blocks: tuple[int, ...]
    """The block of each link."""
    borders: Mapping[int, Border]
    """By boundary."""
    lengths_m: tuple[int, ...]
    """By block."""

    def get_length_m(self, segment: int) -> int:
        """Return the length of the block of `segment`."""
        if not 0 <= segment < len(self.entries):
            raise ConfigError(f"segment={segment} must be from 0 to {len(self.entries) - 1}")
        return self.lengths_m[self.blocks[segment // 2]]


def compute_distance_m(
    segments: Sequence[tuple[Topology, int, bool]], front_offset_m: float
) -> float:
    """Return the distance from a train's front to the end of its permitted `segments`, or 0.

    Each has its topology, and states whether the train stands on it.
    """
    if not front_offset_m >= 0:
        raise ValueError(f"front_offset_m={front_offset_m} must be at least 0")
    front = max((i for i, (_, _, is_occupied) in enumerate(segments) if is_occupied), default=None)
    if front is None:
        return 0
    lengths_m = [topology.get_length_m(segment) for topology, segment, _ in segments[front:]]
    return max(sum(lengths_m) - front_offset_m, 0)


class _Reader:
    def __init__(self, data: bytes) -> None:
        self._data, self._offset = data, len(LAYOUT_MAGIC)

    def read_bytes(self, size: int) -> bytes:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._data):
            raise ValueError(f"the layout is truncated at offset={start}")
        return self._data[start : self._offset]

    def read_count(self) -> int:
        return int.from_bytes(self.read_bytes(4), "little")

    def read_list(self, item_size: int) -> bytes:
        return self.read_bytes(item_size * self.read_count())


def load_topology(path: str | os.PathLike[str]) -> Topology:
    """Read the binary layout file `path`, as in docs/layouts.md."""
    contents = read_layout_file(path)
    try:
        return _parse_topology(_Reader(contents[:-32]), contents[-32:])
    except ValueError as error:
        raise ConfigError(f"layout={path}: {error}") from None


def _parse_topology(reader: _Reader, digest: bytes) -> Topology:
    version = reader.read_count()
    if version > BORDER_VERSION:
        raise ValueError(f"version={version} must be at most {BORDER_VERSION}")
    reader.read_list(8)  # Boundaries
    links, blocks, lengths_m = bytearray(), [], []
    for block in range(reader.read_count()):
        reader.read_list(1)  # Name
        lengths_m.append(reader.read_count())
        reader.read_bytes(1)  # Platform flag
        pairs = reader.read_list(8)
        links += pairs
        blocks += [block] * (len(pairs) // 8)
    entries = struct.unpack(f"<{len(links) // 4}I", links)
    borders = _parse_borders(reader) if version == BORDER_VERSION else {}
    return Topology(digest, entries, tuple(blocks), borders, tuple(lengths_m))


def _parse_borders(reader: _Reader) -> dict[int, Border]:
    for _ in range(reader.read_count()):  # Routes
        reader.read_list(1)
        reader.read_list(4)
    for _ in range(reader.read_count()):  # Stations
        reader.read_bytes(4)
        reader.read_list(1)
    if reader.read_bytes(1) != b"\0":  # Origin
        reader.read_bytes(8)
        reader.read_list(4)
    reader.read_list(4)  # Nominal boundaries
    return {
        reader.read_count(): Border(reader.read_list(1), reader.read_bytes(16))
        for _ in range(reader.read_count())
    }
