"""The areas of a network, and the paths through them, as in docs/areas.md."""

import logging
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeAlias

from .chain import load_cluster
from .config import (
    Cluster,
    DeviceKeys,
    check_fields,
    check_format_version,
    load_device_keys,
    locate_errors,
    parse_hex,
    parse_toml,
    read_text,
)
from .errors import ConfigError, EncodingError
from .layout import Border, Topology, load_topology
from .layout_changes import load_current_topology

MAX_AREA_COUNT = 256
MAX_AREA_NAME_BYTES = 64
# `\w` lacks the vowel signs of many scripts, which are letters too.
AREA_NAME = re.compile(r"(?![-_])(?:[-\w]|[^\x00-\x7f])+")

NetworkSegment: TypeAlias = tuple[int, int]
"""An area's index, and a segment of its layout."""


@dataclass(frozen=True)
class Area:
    """One cluster of a network, and the layout from which trains take their paths."""

    name: str
    cluster: Cluster
    topology: Topology
    layout_error: str | None = None
    """Why `topology` is only that of `layout.bin`. A console still starts, but no train."""


@dataclass(frozen=True)
class Network:
    """The contents of `network.toml`. An area's identifier is its index."""

    areas: tuple[Area, ...]

    def check_path(self, path: Sequence[NetworkSegment]) -> None:
        """Raise `EncodingError` unless each segment exists, follows the last, and has a new block.

        No area can check a join at a border, since it sees only its own segments.
        """
        for index, (area, segment) in enumerate(path):
            is_area = 0 <= area < len(self.areas)
            if not is_area or not 0 <= segment < len(self.areas[area].topology.entries):
                raise EncodingError(f"path[{index}]={path[index]} is not in the network")
        for index, (previous, following) in enumerate(pairwise(path), 1):
            if not self._is_successor(previous, following):
                raise EncodingError(f"path[{index}]={following} does not follow {previous}")
        blocks = [(area, self.areas[area].topology.blocks[it // 2]) for area, it in path]
        for index, block in enumerate(blocks):
            if block in blocks[:index]:
                raise EncodingError(
                    f"path[{index}]={path[index]} is in the block of an earlier segment"
                )

    def _is_successor(self, previous: NetworkSegment, following: NetworkSegment) -> bool:
        left, entered = self.areas[previous[0]], self.areas[following[0]]
        exit_boundary = left.topology.entries[previous[1] ^ 1]
        entry_boundary = entered.topology.entries[following[1]]
        if left is entered:
            blocks = left.topology.blocks
            is_other_block = blocks[previous[1] // 2] != blocks[following[1] // 2]
            return exit_boundary == entry_boundary and is_other_block
        border = left.topology.borders.get(exit_boundary)
        if border is None or border.cluster_id != entered.cluster.cluster_id:
            return False
        expected = Border(border.name, left.cluster.cluster_id)
        return entered.topology.borders.get(entry_boundary) == expected


def _check_entries(entries: Any) -> None:
    for index, entry in enumerate(entries):
        check_fields(entry, ("name", "cluster_id", "cluster_file", "guests"))
        name = entry["name"]
        is_valid = isinstance(name, str) and AREA_NAME.fullmatch(name) and name.isprintable()
        if not is_valid or len(name.encode()) > MAX_AREA_NAME_BYTES:
            raise ValueError(
                f"areas[{index}].name={name!r} must have 1 to {MAX_AREA_NAME_BYTES} bytes of"
                " letters, digits, `-` and `_`, and begin with a letter or digit"
            )
        for home in entry.get("guests", {}):
            if all(other["name"] != home for other in entries):
                raise ValueError(f"areas[{index}].guests has {home!r}, which is no area's name")


def _load_area(name: str, cluster: Cluster) -> Area:
    assert cluster.layout_file is not None
    try:
        return Area(name, cluster, load_current_topology(cluster))
    except ConfigError as error:
        area = Area(name, cluster, load_topology(cluster.layout_file), str(error))
    logging.getLogger("vumara").warning(
        "area %r has no current layout: %s", name, area.layout_error
    )
    return area


def load_network(path: str | os.PathLike[str]) -> Network:
    """Read a `network.toml` file, or the one in the directory `path`, and its areas' files."""
    file = Path(path, "network.toml") if Path(path).is_dir() else Path(path)
    areas = []
    with locate_errors(str(file)):
        table = parse_toml(read_text(file))
        check_format_version(table)
        check_fields(table, ("format_version", "areas"))
        if not 1 <= len(table["areas"]) <= MAX_AREA_COUNT:
            raise ValueError(f"areas has {len(table['areas'])} entries, not 1 to {MAX_AREA_COUNT}")
        _check_entries(table["areas"])
        for entry in table["areas"]:
            cluster = load_cluster(file.parent / entry["cluster_file"])
            if parse_hex("cluster_id", entry["cluster_id"], 16) != cluster.cluster_id:
                raise ValueError(
                    f"cluster_id={entry['cluster_id']} of area {entry['name']!r} differs from"
                    f" {cluster.cluster_id.hex()} in its cluster file"
                )
            areas.append(_load_area(entry["name"], cluster))
        names, ids = (
            {area.name.lower() for area in areas},
            {area.cluster.cluster_id for area in areas},
        )
        if min(len(names), len(ids)) < len(areas):
            raise ValueError("two areas have the same name or cluster_id")
    return Network(tuple(areas))


def load_network_keys(
    path: str | os.PathLike[str], network: Network
) -> list[dict[int, DeviceKeys]]:
    """Read a key file with sections by area. The result is indexed by area and device."""
    return [load_device_keys(path, area.cluster, is_required=False) for area in network.areas]
