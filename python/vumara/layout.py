"""Reads from a binary layout file which segments follow each other, and their lengths."""

import itertools
import os
import struct
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

from .config import LAYOUT_MAGIC, read_layout_file
from .errors import ConfigError
from .lengths import IMPORT_NAME_PATTERN, PointDm, compute_safe_lengths_m, measure_polyline_m

ORIGIN_VERSION = 3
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
    safe_lengths_m: tuple[float, ...] = ()
    """By link. It is empty unless the layout is an import."""
    line_speeds_kmh: Mapping[int, int] = field(default_factory=dict)
    """By segment, for those that have one."""

    def get_length_m(self, segment: int) -> int:
        """Return the length of the block of `segment`."""
        if not 0 <= segment < len(self.entries):
            raise ConfigError(f"segment={segment} must be from 0 to {len(self.entries) - 1}")
        return self.lengths_m[self.blocks[segment // 2]]

    def get_safe_length_m(self, segment: int) -> float:
        """Return at most the real length of `segment`, which in an import is below its block's."""
        length_m = self.get_length_m(segment)
        return self.safe_lengths_m[segment // 2] if self.safe_lengths_m else length_m


def compute_distance_m(
    segments: Sequence[tuple[Topology, int, bool]], front_offset_m: float
) -> float:
    """Return the distance from a train's front to the end of its permitted `segments`, or 0.

    Each has its topology, and states whether the train stands on it. They count up to the
    first one that its topology lacks.
    """
    if not front_offset_m >= 0:
        raise ValueError(f"front_offset_m={front_offset_m} must be at least 0")
    front = max((i for i, (_, _, is_occupied) in enumerate(segments) if is_occupied), default=None)
    if front is None:
        return 0
    known_segments = itertools.takewhile(lambda it: it[1] < len(it[0].entries), segments[front:])
    lengths_m = [topology.get_safe_length_m(segment) for topology, segment, _ in known_segments]
    if not lengths_m:
        return 0
    # An offset between the safe length and the block's length is still within the block.
    topology, segment, _ = segments[front]
    overrun_m = max(front_offset_m - topology.get_length_m(segment), 0)
    return max(max(lengths_m[0] - front_offset_m, -overrun_m) + sum(lengths_m[1:]), 0)


class LayoutReader:
    """Reads the Borsh values of a layout from `offset` on. Raises `ValueError` beyond the end."""

    def __init__(self, data: bytes, offset: int = len(LAYOUT_MAGIC)) -> None:
        self._data, self._offset = data, offset

    def read_bytes(self, size: int) -> bytes:
        """Read `size` bytes."""
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._data):
            raise ValueError(f"the layout is truncated at offset={start}")
        return self._data[start : self._offset]

    def read_count(self) -> int:
        """Read a `u32`."""
        return int.from_bytes(self.read_bytes(4), "little")

    def read_list(self, item_size: int) -> bytes:
        """Read a list of items of `item_size` bytes, and return them without their count."""
        return self.read_bytes(item_size * self.read_count())

    def read_details(self) -> bytes:
        """Read one block's details, and return their encoding."""
        start = self._offset
        _parse_links(self)
        return self._data[start : self._offset]


def load_topology(path: str | os.PathLike[str]) -> Topology:
    """Read the binary layout file `path`, as in docs/layouts.md."""
    contents = read_layout_file(path)
    try:
        return parse_topology(contents)
    except ValueError as error:
        raise ConfigError(f"layout={path}: {error}") from None


@dataclass
class _Drawing:
    """What the binary form says about the positions of boundaries."""

    positions: bytes
    origin_latitude: float | None = None
    invented_boundaries: frozenset[int] = frozenset()
    """The schematic and the nominal ones."""

    def measure_links_m(self, boundaries: Sequence[int], curves: Sequence[bytes]) -> list[float]:
        """Return the drawn lengths of a block's links, each of which has two of `boundaries`."""
        link_count = len(boundaries) // 2
        if (
            link_count == 1
            or self.origin_latitude is None
            or not self.invented_boundaries.isdisjoint(boundaries)
        ):
            return [0] * link_count
        lengths_m = []
        for index, curve in enumerate(curves or [b""] * link_count):
            start, end = (self.positions[8 * it : 8 * it + 8] for it in boundaries[2 * index :][:2])
            points: list[PointDm] = list(struct.iter_unpack("<ii", start + curve + end))
            lengths_m.append(measure_polyline_m(points, self.origin_latitude))
        return lengths_m


def _unpack_numbers(data: bytes | bytearray) -> tuple[int, ...]:
    return struct.unpack(f"<{len(data) // 4}I", data)


def parse_topology(contents: bytes) -> Topology:
    """Parse the binary form of a layout, whose digest is verified. Raises `ValueError`."""
    reader, digest = LayoutReader(contents[:-32]), contents[-32:]
    version = reader.read_count()
    if version > BORDER_VERSION:
        raise ValueError(f"version={version} must be at most {BORDER_VERSION}")
    drawing = _Drawing(reader.read_list(8))
    links, blocks, lengths_m, is_import = bytearray(), [], [], False
    for block in range(reader.read_count()):
        is_import |= IMPORT_NAME_PATTERN.search(reader.read_list(1)) is not None
        lengths_m.append(reader.read_count())
        reader.read_bytes(1)  # Platform flag
        pairs = reader.read_list(8)
        links += pairs
        blocks += [block] * (len(pairs) // 8)
    entries = _unpack_numbers(links)
    borders = _parse_marks(reader, version, drawing) if version >= ORIGIN_VERSION else {}
    safe_lengths_m: list[float] = []
    speeds_kmh: dict[int, int] = {}
    is_import |= drawing.origin_latitude is not None or bool(drawing.invented_boundaries)
    end = 0
    for block, group in itertools.groupby(blocks):
        start, end = end, end + 2 * len(list(group))
        curves, speeds = _parse_links(reader) if version == BORDER_VERSION else ([], [])
        speeds_kmh |= {i: int.from_bytes(it, "little") for i, it in enumerate(speeds, start) if it}
        if is_import:
            drawn_lengths_m = drawing.measure_links_m(entries[start:end], curves)
            safe_lengths_m += compute_safe_lengths_m(lengths_m[block], drawn_lengths_m)
    return Topology(
        digest, entries, tuple(blocks), borders, tuple(lengths_m), tuple(safe_lengths_m), speeds_kmh
    )


def _parse_marks(reader: LayoutReader, version: int, drawing: _Drawing) -> dict[int, Border]:
    """Complete `drawing`, and return the borders."""
    for _ in range(reader.read_count()):  # Routes
        reader.read_list(1)
        reader.read_list(4)
    for _ in range(reader.read_count()):  # Stations
        reader.read_bytes(4)
        reader.read_list(1)
    if version == ORIGIN_VERSION or reader.read_bytes(1) != b"\0":
        drawing.origin_latitude = struct.unpack("<ii", reader.read_bytes(8))[1] / 1e7
        drawing.invented_boundaries |= frozenset(_unpack_numbers(reader.read_list(4)))
    if version == ORIGIN_VERSION:
        return {}
    drawing.invented_boundaries |= frozenset(_unpack_numbers(reader.read_list(4)))
    return {
        reader.read_count(): Border(reader.read_list(1), reader.read_bytes(16))
        for _ in range(reader.read_count())
    }


def _parse_links(reader: LayoutReader) -> tuple[list[bytes], list[bytes]]:
    """Read one block's details. Return each link's curve and each segment's line speed, if any."""
    for _ in range(reader.read_count()):  # Switches
        reader.read_list(1)
        for _ in range(reader.read_count()):
            reader.read_list(1)
    curves, speeds = [], []
    for _ in range(reader.read_count()):
        curves.append(reader.read_list(8))
        speeds += [reader.read_bytes(2 * reader.read_bytes(1)[0]) for _ in range(2)]
        reader.read_list(4)  # Switch positions
    return curves, speeds
