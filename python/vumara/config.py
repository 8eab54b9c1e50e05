"""The cluster file, the layout's digest and device key files."""

import codecs
import contextlib
import json
import os
import re
import tomllib
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from blake3 import blake3

from .errors import ConfigError
from .rules_digest import DEFAULT_PARAMETERS, ROSTER_FIELDS, check_parameters, compute_rules_digest

REPLICA_COUNT = 7
RECOVERY_KEY_COUNT = 3
FORMAT_VERSION = 1
LAYOUT_MAGIC = b"VUMARALY"
CLUSTER_FIELDS = (
    "format_version",
    "cluster_id",
    "epoch",
    "layout_digest",
    "rules_digest",
    "roster",
    "parameters",
    "genesis",
    "inheritance",
    "guest_dispatchers",
    "controls_switches",
    "controller_blocks",
    "moved_replicas",
    "recovery_keys",
    "replicas",
)


@dataclass(frozen=True)
class Replica:
    """The public key and the device address of a replica."""

    public_key: bytes
    address: tuple[str, int]


@dataclass(frozen=True)
class ReplacedKey:
    """A replica's earlier public key, which counts for the answers up to `last_height`."""

    replica: int
    public_key: bytes
    last_height: int


@dataclass(frozen=True)
class RecoveryKeys:
    """The public keys of which 2 sign the manifest of a later epoch."""

    key_set: int
    public_keys: tuple[bytes, ...]

    def __post_init__(self) -> None:
        if not len(self.public_keys) == len(set(self.public_keys)) == RECOVERY_KEY_COUNT:
            raise ValueError(f"recovery_keys must have {RECOVERY_KEY_COUNT} distinct public_keys")


@dataclass(frozen=True)
class Cluster:
    """The public configuration that a device needs."""

    cluster_id: bytes
    epoch: int
    sensor_count: int
    train_count: int
    dispatcher_count: int
    report_interval_ms: int
    report_max_age_ms: int
    permission_lifetime_ms: int
    replicas: tuple[Replica, ...]
    layout_digest: bytes
    """The layout that sensors and dispatchers state. A train states its own."""
    layout_file: Path | None = None
    """Where `vumara init` puts the layout: beside the cluster file. It may not exist."""
    configuration_number: int = 0
    """How many changes the other fields reflect."""
    initial_counts: tuple[int, int, int] | None = None
    """The numbers of sensors, trains and dispatchers before any change."""
    genesis_height: int = 0
    """The height of the last batch that this epoch has taken over."""
    inherited_links: tuple[bytes, ...] | None = None
    """The digests of the links that this epoch starts with, if the cluster file names them."""
    replaced_keys: tuple[ReplacedKey, ...] = ()
    """The keys that changes have replaced, from the oldest."""
    link_directory: Path | None = None
    """Where a client stores verified links and manifests. Without one, a restart trusts replaced
    keys again, and sensors do not report in a later epoch."""
    recovery_keys: RecoveryKeys | None = None
    """Without them, a client adopts no later epoch."""
    moved_replicas: frozenset[int] = frozenset()
    """The replicas whose address a recovery or a change has set."""
    kept_heights: tuple[tuple[int, int], ...] = ()
    """Each earlier epoch that this one continues, and its last height that a recovery kept."""
    statements: tuple[bytes, ...] = field(default=(), repr=False)
    """The signed statements that lead here from the cluster file."""
    previous: "Cluster | None" = field(default=None, repr=False, compare=False)
    """The last configuration of the epoch that a running client has left for this one."""
    earlier_layout_digests: frozenset[bytes] = field(default=frozenset(), repr=False, compare=False)
    """Those of the configurations before this one."""

    def get_counts(self) -> tuple[int, int, int]:
        """Return the numbers of sensors, trains and dispatchers."""
        return self.sensor_count, self.train_count, self.dispatcher_count

    def get_initial_counts(self) -> tuple[int, int, int]:
        """Return the counts on which device identifiers depend."""
        return self.initial_counts or self.get_counts()

    def get_sensor_device(self, block: int) -> int:
        """Return the device identifier of the sensor of `block`."""
        return self.compute_device(0, _check_index("block", block, self.sensor_count))

    def get_train_device(self, train: int) -> int:
        """Return the device identifier of the train with the index `train`."""
        return self.compute_device(1, _check_index("train", train, self.train_count))

    def get_dispatcher_device(self, dispatcher: int) -> int:
        """Return the device identifier of the dispatcher with the index `dispatcher`."""
        return self.compute_device(2, _check_index("dispatcher", dispatcher, self.dispatcher_count))

    def has_device(self, class_index: int, device: int) -> bool:
        """Return whether the roster lists `device` in the class with `class_index`."""
        counts = self.get_initial_counts()
        if device < sum(counts):
            return 0 <= device - sum(counts[:class_index]) < counts[class_index]
        added_index, found_class = divmod(device - sum(counts), 3)
        added_count = self.get_counts()[class_index] - counts[class_index]
        return found_class == class_index and added_index < added_count

    def compute_device(self, class_index: int, index: int) -> int:
        """Return the identifier that a device has, or will have once a change has added it."""
        counts = self.get_initial_counts()
        if index < counts[class_index]:
            return sum(counts[:class_index]) + index
        return sum(counts) + 3 * (index - counts[class_index]) + class_index


@dataclass(frozen=True)
class DeviceKeys:
    """The secret keys of one device, by replica index."""

    device: int
    generation: int
    keys: tuple[bytes, ...] = field(repr=False)
    wrapping_key: bytes | None = field(default=None, repr=False)
    """Decrypts the keys of later master secrets. If absent, it follows from `keys`."""
    wrapped_keys: tuple[bytes, ...] = field(default=(), repr=False)
    """The keys of the later master secrets whose replicas may be unable to supply them."""


def load_initial_cluster(path: str | os.PathLike[str]) -> Cluster:
    """Read a `cluster.toml` file, or the one in the directory `path`, without any change."""
    file = Path(path, "cluster.toml") if Path(path).is_dir() else Path(path)
    with locate_errors(str(file)):
        cluster = parse_cluster(read_text(file))
    link_directory = os.environ.get("VUMARA_LINK_DIRECTORY") or file.with_name("links")
    return replace(
        cluster,
        layout_file=file.absolute().with_name("layout.bin"),
        link_directory=Path(link_directory).absolute(),
    )


def parse_cluster(text: str) -> Cluster:
    """Parse a cluster file. Call this within `locate_errors`."""
    table = parse_toml(text)
    check_format_version(table)
    check_fields(table, CLUSTER_FIELDS)
    roster, parameters = _parse_rules(table)
    replicas = tuple(_parse_replica(*entry) for entry in enumerate(table["replicas"]))
    # With a repeated key, one signer would count as several votes.
    key_count = len({replica.public_key for replica in replicas})
    if len(replicas) != REPLICA_COUNT or key_count != REPLICA_COUNT:
        raise ValueError(
            f"replicas has {len(replicas)} entries with {key_count} distinct public keys,"
            f" expected {REPLICA_COUNT}"
        )
    return Cluster(
        cluster_id=parse_hex("cluster_id", table["cluster_id"], 16),
        epoch=_get_integer(table, "epoch"),
        sensor_count=roster["sensor_count"],
        train_count=roster["train_count"],
        dispatcher_count=roster["dispatcher_count"],
        report_interval_ms=parameters["report_interval_ms"],
        report_max_age_ms=parameters["report_max_age_ms"],
        permission_lifetime_ms=parameters["permission_lifetime_ms"],
        replicas=replicas,
        layout_digest=parse_hex("layout_digest", table["layout_digest"], 32),
        genesis_height=_get_integer(table["genesis"]["batch"], "height", 2**64 - 1),
        inherited_links=_parse_inherited_links(table.get("inheritance")),
        recovery_keys=_parse_recovery_keys(table.get("recovery_keys")),
        moved_replicas=frozenset(table.get("moved_replicas", [])),
        kept_heights=tuple(
            (_get_integer(ancestor, "epoch"), _get_integer(ancestor, "height", 2**64 - 1))
            for ancestor in table.get("inheritance", {}).get("ancestors", [])
        ),
    )


def _parse_recovery_keys(table: Any) -> RecoveryKeys | None:
    if table is None:
        return None
    check_fields(table, ("key_set", "public_keys"))
    public_keys = tuple(parse_hex("public_keys", key, 32) for key in table["public_keys"])
    return RecoveryKeys(_get_integer(table, "key_set"), public_keys)


def _parse_inherited_links(table: Any) -> tuple[bytes, ...] | None:
    if table is None:
        return None
    check_fields(table, ("first_epoch", "link_digests", "retired_keys", "ancestors"))
    for ancestor in table.get("ancestors", []):
        check_fields(ancestor, ("epoch", "height", "time_ms", "digest"))
    for key in table.get("retired_keys", []):
        parse_hex("retired_keys", key, 32)
    return tuple(parse_hex("link_digests", digest, 32) for digest in table["link_digests"])


def read_layout_digest(path: str | os.PathLike[str]) -> bytes:
    """Return the digest of the binary layout file `path`, checked against its contents."""
    return read_layout_file(path)[-32:]


def read_layout_file(path: str | os.PathLike[str]) -> bytes:
    """Return the binary layout file `path`, checked against the digest at its end."""
    with locate_errors(f"layout={path}"):
        contents = Path(path).read_bytes()
        if not contents.startswith(LAYOUT_MAGIC):
            raise ValueError("expected the binary form, which `vumara layout import` writes")
        if blake3(contents[:-32]).digest() != contents[-32:]:
            raise ValueError("the contents do not match the digest at the end of the file")
        return contents


def load_device_keys(
    path: str | os.PathLike[str], cluster: Cluster, *, is_required: bool = True
) -> dict[int, DeviceKeys]:
    """Read the sections of `cluster` in a key file. The result is indexed by device identifier.

    A file without such a section is refused if `is_required`.
    """
    with locate_errors(str(path)):
        text = read_text(Path(path))
        # Only POSIX modes describe the access of other users.
        if os.name == "posix" and (mode := Path(path).stat().st_mode & 0o777) & 0o006:
            raise ValueError(f"mode={mode:04o} exposes a secret to all users; run chmod 600")
    lines = [(number, line) for number, line in enumerate(text.splitlines(), 1) if line.strip()]
    if not lines:
        raise ConfigError(f"{path}: the file is empty")
    devices: dict[int, DeviceKeys] = {}
    section_ids: list[bytes] = []
    for number, line in lines:
        with locate_errors(f"{path}:{number}"):
            entry = json.loads(line)
            if not section_ids or "cluster_id" in entry:
                check_format_version(entry)
                check_fields(entry, ("format_version", "cluster_id"))
                section_ids.append(parse_hex("cluster_id", entry["cluster_id"], 16))
                continue
            if section_ids[-1] != cluster.cluster_id:
                continue
            check_fields(entry, ("device", "generation", "keys", "wrapping_key", "wrapped_keys"))
            device = _get_integer(entry, "device")
            keys = tuple(parse_hex("keys", key, 16) for key in entry["keys"])
            if len(keys) != REPLICA_COUNT:
                raise ValueError(f"keys has {len(keys)} entries, expected {REPLICA_COUNT}")
            if device in devices:
                raise ValueError(f"device={device} is listed twice")
            wrapping_key = entry.get("wrapping_key")
            devices[device] = DeviceKeys(
                device,
                _get_integer(entry, "generation", 0xFFFE),
                keys,
                None if wrapping_key is None else parse_hex("wrapping_key", wrapping_key, 16),
                tuple(parse_hex("wrapped_keys", key, 16) for key in entry.get("wrapped_keys", [])),
            )
    if is_required and cluster.cluster_id not in section_ids:
        raise ConfigError(
            f"{path}:{lines[0][0]}: cluster_id={section_ids[0].hex()} differs from"
            f" {cluster.cluster_id.hex()}"
        )
    return devices


@contextlib.contextmanager
def locate_errors(location: str) -> Iterator[None]:
    try:
        yield
    except KeyError as error:
        raise ConfigError(f"{location}: missing field {error}") from None
    except (OSError, TypeError, ValueError) as error:
        raise ConfigError(f"{location}: {error}") from None


def read_text(file: Path) -> str:
    """Read UTF-8, or UTF-16 with a byte order mark."""
    data = file.read_bytes()
    is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    return data.decode("utf-16" if is_utf16 else "utf-8-sig")


def parse_toml(text: str) -> dict[str, Any]:
    """Parse a public file. An error quotes the line, in which the cause may be invisible."""
    try:
        return tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        if match := re.search(r"at line (\d+)", str(error)):
            line = text.split("\n")[int(match[1]) - 1].removesuffix("\r")
            raise ValueError(f"{error}: {line[:200]!r}") from None
        raise


def _parse_rules(table: Any) -> tuple[dict[str, int], dict[str, int]]:
    """Return the roster and the parameters, checked against `rules_digest`."""
    check_fields(table["roster"], ROSTER_FIELDS)
    check_fields(table["parameters"], DEFAULT_PARAMETERS)
    roster = {name: _get_integer(table["roster"], name) for name in ROSTER_FIELDS}
    parameters = DEFAULT_PARAMETERS | {
        name: _get_integer(table["parameters"], name) for name in table["parameters"]
    }
    check_parameters(parameters)
    expected_digest = parse_hex("rules_digest", table["rules_digest"], 32)
    controls_switches = table.get("controls_switches", False)
    if type(controls_switches) is not bool:
        raise ValueError(f"controls_switches={controls_switches!r} must be true or false")
    guests, blocks = (
        [_get_integer({name: value}, name) for value in table.get(name, [])]
        for name in ("guest_dispatchers", "controller_blocks")
    )
    digest = compute_rules_digest(roster, parameters, guests, controls_switches, blocks)
    if digest != expected_digest:
        raise ValueError(
            "rules_digest does not match: change roster and parameters with `vumara change`,"
            f" not in this file (found {roster} and {parameters})"
        )
    return roster, parameters


def _parse_replica(index: int, entry: Any) -> Replica:
    check_fields(entry, ("index", "public_key", "implementation", "addresses"))
    check_fields(entry["addresses"], ("peer", "device", "follower", "http"))
    if entry["index"] != index:
        raise ValueError(f"replicas[{index}].index={entry['index']!r} must be {index}")
    public_key = parse_hex("public_key", entry["public_key"], 32)
    return Replica(public_key, _parse_address(entry["addresses"]["device"]))


def check_fields(table: Any, known_names: Collection[str]) -> None:
    for name in table:
        if name not in known_names:
            # In a damaged key file, a name may be a secret.
            redacted_name = re.sub("[0-9a-fA-F]{12,}", "<redacted>", str(name))
            raise ValueError(
                f"unknown field {redacted_name!r}, expected one of {', '.join(known_names)}"
            )


def _check_index(name: str, index: int, count: int) -> int:
    if not 0 <= index < count:
        raise ConfigError(f"{name}={index} must be from 0 to {count - 1}")
    return index


def check_format_version(table: Any) -> None:
    if table["format_version"] != FORMAT_VERSION:
        raise ValueError(f"format_version={table['format_version']!r} must be {FORMAT_VERSION}")


def _get_integer(table: Any, name: str, maximum: int = 0xFFFF_FFFF) -> int:
    value = table[name]
    if type(value) is not int or not 0 <= value <= maximum:
        raise ValueError(f"{name}={value!r} must be an integer from 0 to {maximum}")
    return value


def parse_hex(name: str, text: Any, size: int) -> bytes:
    """The error omits `text`, which may be a secret."""
    with contextlib.suppress(TypeError, ValueError):
        if len(value := bytes.fromhex(text)) == size:
            return value
    raise ValueError(f"{name} must be {2 * size} hexadecimal digits")


def _parse_address(text: Any) -> tuple[str, int]:
    host, _, port = str(text).rpartition(":")
    if not host or not port.isdecimal() or int(port) > 0xFFFF:
        raise ValueError(f"addresses.device={text!r} must be IP:PORT")
    return host.strip("[]"), int(port)
