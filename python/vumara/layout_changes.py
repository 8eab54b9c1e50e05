"""Applies the differences in `changes.bin` to a cluster's first layout.

No replica signs a difference. So the result is encoded again, and counts only if it has the digest
of the newest verified link. Values that the client does not interpret stay encoded.
"""

import struct
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import TypeVar

from blake3 import blake3

from .chain import decode_layout_digest, read_changes
from .config import LAYOUT_MAGIC, Cluster, read_layout_file
from .errors import ConfigError, EncodingError
from .layout import (
    BORDER_VERSION,
    ORIGIN_VERSION,
    LayoutReader,
    Topology,
    load_topology,
    parse_topology,
)

_T = TypeVar("_T")
_STATION_VERSION = 2
_NO_DETAILS = bytes(8)
_CHECKSUM_SIZE = 32


@dataclass
class _Block:
    name: bytes
    length_m: int
    links: bytes
    """Pairs of boundary numbers."""
    platform_flag: bytes = b"\0"
    station: bytes | None = None
    details: bytes = _NO_DETAILS


def _read_items(reader: LayoutReader, read_item: Callable[[], _T]) -> list[_T]:
    return [read_item() for _ in range(reader.read_count())]


def _read_numbers(reader: LayoutReader) -> list[int]:
    return _read_items(reader, reader.read_count)


def _read_flag(reader: LayoutReader) -> bool:
    return reader.read_bytes(1) != b"\0"


def _read_routes(reader: LayoutReader) -> list[bytes]:
    return _read_items(
        reader, lambda: _encode_list(reader.read_list(1)) + _encode_list(reader.read_list(4), 4)
    )


def _read_border(reader: LayoutReader) -> bytes:
    return _encode_list(reader.read_list(1)) + reader.read_bytes(16)


def _encode_count(count: int) -> bytes:
    return count.to_bytes(4, "little")


def _encode_list(data: bytes, item_size: int = 1) -> bytes:
    return _encode_count(len(data) // item_size) + data


def _encode_items(items: Collection[bytes]) -> bytes:
    return _encode_count(len(items)) + b"".join(items)


def _encode_numbers(numbers: Iterable[int]) -> bytes:
    return _encode_items([_encode_count(number) for number in sorted(numbers)])


class _Draft:
    """A layout as lists that can be edited."""

    def __init__(self, contents: bytes) -> None:
        reader = LayoutReader(contents)
        version = reader.read_count()
        self._positions = bytearray(reader.read_list(8))
        self._blocks = []
        for _ in range(reader.read_count()):
            name, length_m, flag = reader.read_list(1), reader.read_count(), reader.read_bytes(1)
            self._blocks.append(_Block(name, length_m, reader.read_list(8), flag))
        self._routes = _read_routes(reader)
        for _ in range(reader.read_count() if version >= _STATION_VERSION else 0):
            block = self._blocks[reader.read_count()]
            block.station = reader.read_list(1)
        self._origin, self._borders = b"", dict[int, bytes]()
        self._schematic_boundaries, self._nominal_boundaries = set[int](), set[int]()
        if version == ORIGIN_VERSION or (version == BORDER_VERSION and _read_flag(reader)):
            self._origin = reader.read_bytes(8)
            self._schematic_boundaries.update(_read_numbers(reader))
        if version == BORDER_VERSION:
            self._nominal_boundaries.update(_read_numbers(reader))
            self._borders.update(
                _read_items(reader, lambda: (reader.read_count(), _read_border(reader)))
            )
            for block in self._blocks:
                block.details = reader.read_details()

    def apply_difference(self, difference: bytes, file_version: int) -> None:
        """Apply a `LayoutChange` of crates/layout/src/change.rs. An unknown one changes nothing."""
        reader = LayoutReader(difference, _CHECKSUM_SIZE if file_version > 1 else 0)
        if not difference or (file_version == 1 and not _read_flag(reader)):
            return

        def read_labels(block: _Block) -> None:
            block.platform_flag = reader.read_bytes(1)
            block.station = reader.read_list(1) if _read_flag(reader) else None
            block.details = reader.read_details() if file_version > 1 else _NO_DETAILS

        retired_blocks = _read_numbers(reader)
        self._positions += reader.read_list(8)
        for block in retired_blocks:
            self._retire_block(block)
        for _ in range(reader.read_count()):
            added = _Block(reader.read_list(1), reader.read_count(), reader.read_list(8))
            read_labels(added)
            self._blocks.append(added)
        for _ in range(reader.read_count()):
            read_labels(self._blocks[reader.read_count()])
        removed_indexes = set(_read_numbers(reader))
        kept_routes = [it for index, it in enumerate(self._routes) if index not in removed_indexes]
        self._routes = kept_routes + _read_routes(reader)
        if file_version > 1:
            self._apply_marks(reader)

    def _retire_block(self, block: int) -> None:
        """It keeps its number of links, between two boundaries of its own."""
        links, number = self._blocks[block].links, len(self._positions) // 8
        offset = 8 * int.from_bytes(links[:4], "little")
        self._positions += 2 * self._positions[offset : offset + 8]
        retired_links = struct.pack("<II", number, number + 1) * (len(links) // 8)
        self._blocks[block] = _Block(b"#retired-%d" % block, 1, retired_links)

    def _apply_marks(self, reader: LayoutReader) -> None:
        for _ in range(reader.read_count()):  # Successions
            reader.read_count()
            reader.read_list(4)
            reader.read_bytes(1)
        reader.read_list(8)  # Separate blocks
        for _ in range(reader.read_count()):
            number = reader.read_count()
            self._borders.pop(number, None)
            if _read_flag(reader):
                self._borders[number] = _read_border(reader)
        self._schematic_boundaries.update(_read_numbers(reader))
        self._nominal_boundaries.update(_read_numbers(reader))
        if _read_flag(reader):
            self._origin = reader.read_bytes(8)

    def encode(self) -> bytes:
        """Return the binary form in the lowest version that can hold the layout."""
        stations = [
            _encode_count(index) + _encode_list(block.station)
            for index, block in enumerate(self._blocks)
            if block.station is not None
        ]
        has_details = any(block.details != _NO_DETAILS for block in self._blocks)
        if has_details or self._borders or self._nominal_boundaries:
            version = BORDER_VERSION
        else:
            version = ORIGIN_VERSION if self._origin else _STATION_VERSION if stations else 1
        blocks = [
            _encode_list(it.name)
            + _encode_count(it.length_m)
            + it.platform_flag
            + _encode_list(it.links, 8)
            for it in self._blocks
        ]
        parts = [LAYOUT_MAGIC, _encode_count(version), _encode_list(bytes(self._positions), 8)]
        parts += [_encode_items(blocks), _encode_items(self._routes)]
        if version >= _STATION_VERSION:
            parts.append(_encode_items(stations))
        if version == BORDER_VERSION:
            parts.append(bytes([bool(self._origin)]))
        if self._origin:
            parts += [self._origin, _encode_numbers(self._schematic_boundaries)]
        if version == BORDER_VERSION:
            borders = [_encode_count(it[0]) + it[1] for it in sorted(self._borders.items())]
            parts += [_encode_numbers(self._nominal_boundaries), _encode_items(borders)]
            parts += [block.details for block in self._blocks]
        body = b"".join(parts)
        return body + blake3(body).digest()


def load_current_topology(cluster: Cluster) -> Topology:
    """Return the layout of `cluster`, from the `layout.bin` and `changes.bin` beside its file.

    `layout.bin` may be any layout of the cluster. Raises `ConfigError` if the later differences
    are missing or wrong.
    """
    assert cluster.layout_file is not None
    contents = read_layout_file(cluster.layout_file)
    # An export can be newer than every known link. The replicas check its digest.
    is_outdated = contents.endswith(tuple(cluster.earlier_layout_digests - {cluster.layout_digest}))
    if not is_outdated:
        return load_topology(cluster.layout_file)
    file = cluster.layout_file.with_name("changes.bin")
    try:
        draft, (file_version, changes) = _Draft(contents), read_changes(file)
        del changes[cluster.configuration_number :]
        digests = enumerate((decode_layout_digest(link) for link, _ in changes), 1)
        applied_count = max((n for n, digest in digests if contents.endswith(digest)), default=0)
        for _, difference in changes[applied_count:]:
            draft.apply_difference(difference, file_version)
        if not (changed := draft.encode()).endswith(cluster.layout_digest):
            digest = cluster.layout_digest.hex()
            raise ValueError(f"the differences do not lead to layout_digest={digest}")
        return parse_topology(changed)
    except (OSError, EncodingError, ValueError, IndexError) as error:
        raise ConfigError(
            f"{file}: {error}; delete the file and run `vumara change sync`"
        ) from None
