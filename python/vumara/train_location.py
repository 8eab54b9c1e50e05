"""Decides from some areas' replies whether a train can also be in another area."""

from collections.abc import Mapping, Sequence

from .layout import Border
from .network import Network


def is_train_confined(network: Network, paths: Mapping[int, Sequence[int]]) -> bool:
    """Return whether the held `paths`, by area, have a connected path with a border at neither end.

    One that ends at a border proves nothing: the train may have passed through the next area, with
    its release still undelivered. One that starts at a border may be a provisional part. Nor does
    an area's only block prove where a path starts: a client keeps one for a stop wherever the train
    is, and its release can be lost too.
    """
    # By cluster and entry border, the exit border of each run of segments.
    runs: dict[tuple[bytes, Border | None], Border | None] = {}
    rears = []
    for index, path in paths.items():
        area = network.areas[index]
        entries, borders = area.topology.entries, area.topology.borders
        if any(segment >= len(entries) for segment in path):
            return False
        start = 0
        for end, segment in enumerate(path, 1):
            exit_border = borders.get(entries[segment ^ 1])
            if exit_border or end == len(path):
                key = area.cluster.cluster_id, borders.get(entries[path[start]])
                runs[key], start = exit_border, end
                if key[1] is None and len(path) > 1:
                    rears.append(key)
    for key in rears:
        while key in runs:
            if (border := runs.pop(key)) is None:
                return True
            key = border.cluster_id, Border(border.name, key[0])
    return False
