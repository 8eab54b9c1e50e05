"""Follows the signed chain of configurations from a cluster file."""

import dataclasses
import ipaddress
import os
from itertools import zip_longest
from pathlib import Path
from typing import Annotated, TypeAlias

from .borsh import U8, U16, U32, U64, Record, decode_value, encode_value
from .config import REPLICA_COUNT, Cluster, ReplacedKey, Replica, load_initial_cluster
from .crypto import compute_hash, verify_cofactored_signature
from .errors import ConfigError, EncodingError
from .statement_files import try_load_stored_statements
from .voter import QUORUM_SIZE
from .wire import MAX_LINK_SIZE, Proof, SessionOutcome

CHANGES_PREAMBLE = b"VUMARACH\x02\0\0\0"
RELEASED_CHANGES_PREAMBLE = b"VUMARACH\x01\0\0\0"
CURRENT_LINK_TAG = 132

# Byte arrays, as little-endian integers.
Bytes4: TypeAlias = Annotated[int, 4]
Bytes16: TypeAlias = Annotated[int, 16]
Bytes32: TypeAlias = Annotated[int, 32]
Bytes64: TypeAlias = Annotated[int, 64]


class _Ipv4Address(Record):
    octets: Bytes4
    port: U16


class _Ipv6Address(Record):
    octets: Bytes16
    port: U16


class _Addresses(Record):
    peer: _Ipv4Address | _Ipv6Address
    device: _Ipv4Address | _Ipv6Address
    follower: _Ipv4Address | _Ipv6Address
    http: _Ipv4Address | _Ipv6Address


class _ReplicaChange(Record):
    index: U8
    public_key: Bytes32 | None
    implementation: tuple[U8, ...] | None
    addresses: _Addresses | None


class _Link(Record):
    tag: U8
    cluster_id: Bytes16
    number: U32
    layout_digest: Bytes32
    sensor_count: U32
    train_count: U32
    dispatcher_count: U32
    report_interval_ms: U64
    report_max_age_ms: U64
    report_max_lead_ms: U64
    permission_lifetime_ms: U64
    removal_wait_ms: U64
    max_batch_step_ms: U64
    confirmation_window_ms: U64
    max_restrictions_per_dispatcher: U32
    max_proposals_per_dispatcher: U32
    replica: _ReplicaChange | None
    epoch: U32
    height: U64
    first_tick: U64


class _Contents(Record):
    device: U32
    input_digest: Bytes32
    outcome: U8
    session: U32
    height: U64
    batch_time_ms: U64
    decision: tuple[U8, ...]


class _Proof(Record):
    replica: U8
    signature: Bytes64
    path: tuple[Bytes32, ...]


class _SignedLink(Record):
    epoch: U32
    contents: _Contents
    proofs: tuple[_Proof, ...]


class _LostLinkError(EncodingError):
    """The link is from a part of the history that a recovery has lost."""


def _check_inheritance(cluster: Cluster, signed: _SignedLink, link: _Link, encoding: bytes) -> bool:
    """Raise if a recovery has lost the link. Return whether the cluster file names it."""
    digests = cluster.inherited_links
    is_named, is_valid = False, signed.epoch == cluster.epoch
    if digests is None:
        # Without the table, only the height tells. That is exact after a single recovery.
        is_valid = is_valid or link.height <= cluster.genesis_height
    elif link.number <= len(digests):
        is_named = is_valid = compute_hash(b"vumara link", encoding) == digests[link.number - 1]
    if not is_valid:
        raise _LostLinkError(f"link number={link.number} of epoch={signed.epoch} was lost")
    return is_named


def follow_link(cluster: Cluster, encoding: bytes) -> Cluster:
    """Return the next configuration. Raises `EncodingError` unless `cluster` proves the link."""
    if len(encoding) > MAX_LINK_SIZE:
        raise EncodingError(f"the link has {len(encoding)} bytes, expected at most {MAX_LINK_SIZE}")
    signed: _SignedLink = decode_value(_SignedLink, encoding)
    link: _Link = decode_value(_Link, bytes(signed.contents.decision))
    number = cluster.configuration_number + 1
    if (link.tag, link.number) != (CURRENT_LINK_TAG, number) or signed.epoch > cluster.epoch:
        raise EncodingError(f"the link does not lead to configuration_number={number}")
    is_named = _check_inheritance(cluster, signed, link, encoding)
    if not is_named and (signer_count := _count_signers(cluster, signed)) < QUORUM_SIZE:
        raise EncodingError(f"link number={number} has signer_count={signer_count}")
    replicas, replaced_keys = list(cluster.replicas), cluster.replaced_keys
    moved_replicas = cluster.moved_replicas
    if change := link.replica:
        if change.addresses is not None:
            moved_replicas |= {change.index}
        if change.public_key is not None:
            old_key = replicas[change.index].public_key
            replaced_keys += (ReplacedKey(change.index, old_key, signed.contents.height),)
        replicas[change.index] = _change_replica(replicas[change.index], change)
    return dataclasses.replace(
        cluster,
        configuration_number=number,
        initial_counts=cluster.get_initial_counts(),
        sensor_count=link.sensor_count,
        train_count=link.train_count,
        dispatcher_count=link.dispatcher_count,
        report_interval_ms=link.report_interval_ms,
        report_max_age_ms=link.report_max_age_ms,
        permission_lifetime_ms=link.permission_lifetime_ms,
        layout_digest=link.layout_digest.to_bytes(32, "little"),
        earlier_layout_digests=cluster.earlier_layout_digests | {cluster.layout_digest},
        replicas=tuple(replicas),
        replaced_keys=replaced_keys,
        moved_replicas=moved_replicas,
    )


def decode_layout_digest(encoding: bytes) -> bytes:
    """Return the `layout_digest` of a signed link, without verifying it."""
    signed: _SignedLink = decode_value(_SignedLink, encoding)
    link: _Link = decode_value(_Link, bytes(signed.contents.decision))
    return link.layout_digest.to_bytes(32, "little")


def read_changes(file: Path) -> tuple[int, list[tuple[bytes, bytes]]]:
    """Return the version of `changes.bin`, and each change's link and layout's difference."""
    data = file.read_bytes() if file.exists() else CHANGES_PREAMBLE
    if not data.startswith((CHANGES_PREAMBLE, RELEASED_CHANGES_PREAMBLE)):
        raise EncodingError("expected a file of changes in format version 1 or 2")
    offset, strings = len(CHANGES_PREAMBLE) + 4, []
    while offset < len(data):
        start = offset + 4
        offset = start + int.from_bytes(data[offset:start], "little")
        strings.append(data[start:offset])
    version = 2 if data.startswith(CHANGES_PREAMBLE) else 1
    return version, list(zip_longest(strings[::2], strings[1::2], fillvalue=b""))


def load_cluster(path: str | os.PathLike[str]) -> Cluster:
    """Read a `cluster.toml` file, or the one in the directory `path`, and the changes beside it.

    The epoch is that of the newest manifest in the link directory, if there is one.
    """
    cluster = try_load_stored_statements(load_initial_cluster(path))
    file = Path(path, "changes.bin") if Path(path).is_dir() else Path(path).with_name("changes.bin")
    try:
        for encoding, _ in read_changes(file)[1]:
            if _needs_later_epoch(cluster, encoding):
                break
            cluster = follow_link(cluster, _find_inherited_form(cluster, encoding))
    except _LostLinkError:
        # The file is from before a recovery. Replicas send this epoch's later links.
        return cluster
    except (OSError, EncodingError) as error:
        raise ConfigError(f"{file}: {error}") from None
    return cluster


def _find_inherited_form(cluster: Cluster, encoding: bytes) -> bytes:
    """Return the unsigned link that the cluster file names in place of `encoding`, or `encoding`.

    A recovery removes the change of a replica, and publishes a link whose certificate it lacks.
    """
    signed: _SignedLink = decode_value(_SignedLink, encoding)
    link: _Link = decode_value(_Link, bytes(signed.contents.decision))
    decision = tuple(encode_value(_Link, dataclasses.replace(link, replica=None)))
    for height in (link.height, *(height for _, height in cluster.kept_heights)):
        contents = _Contents(0, 0, SessionOutcome.EXECUTED, 0, height, 0, decision)
        unsigned = encode_value(_SignedLink, _SignedLink(link.epoch, contents, ()))
        if compute_hash(b"vumara link", unsigned) in (cluster.inherited_links or ()):
            return unsigned
    return encoding


def _needs_later_epoch(cluster: Cluster, encoding: bytes) -> bool:
    """Return whether only a manifest that the client may yet adopt could make the link valid."""
    if cluster.recovery_keys is None:
        return False
    signed: _SignedLink = decode_value(_SignedLink, encoding)
    is_named = cluster.configuration_number < len(cluster.inherited_links or ())
    return signed.epoch > cluster.epoch or not (signed.proofs or is_named)


def _count_signers(cluster: Cluster, signed: _SignedLink) -> int:
    contents = encode_value(_Contents, signed.contents)
    signers = dataclasses.replace(cluster, epoch=signed.epoch)
    proofs = (
        Proof(
            proof.replica,
            proof.signature.to_bytes(64, "little"),
            tuple(sibling.to_bytes(32, "little") for sibling in proof.path),
        )
        for proof in signed.proofs[:REPLICA_COUNT]
    )
    # Another client collected them, so one may be valid only by the replicas' rules.
    verify = verify_cofactored_signature
    return len(
        {proof.replica for proof in proofs if proof.verify_contents(signers, contents, verify)}
    )


def _change_replica(replica: Replica, change: _ReplicaChange) -> Replica:
    public_key, address = replica.public_key, replica.address
    if change.public_key is not None:
        public_key = change.public_key.to_bytes(32, "little")
    if change.addresses is not None:
        device = change.addresses.device
        octets = device.octets.to_bytes(4 if isinstance(device, _Ipv4Address) else 16, "little")
        address = (str(ipaddress.ip_address(octets)), device.port)
    return Replica(public_key, address)
