"""Links are stored despite a failed write, and an unusable directory is refused."""

import dataclasses
import os
import resource
import time

import pytest
from mock_replicas import CLUSTER

from vumara import Client, ConfigError
from vumara.link_store import RETRY_INTERVAL_MS, LinkWriter, has_stop_file

FIRST_FILE_NAME = f"{CLUSTER.cluster_id.hex()}-1-1.link"


def test_damaged_or_unusable_link_directory_is_refused(tmp_path):
    with pytest.raises(ConfigError, match="VUMARA_LINK_DIRECTORY"):
        Client(dataclasses.replace(CLUSTER, link_directory=tmp_path / "missing/links"), {})
    (tmp_path / FIRST_FILE_NAME).write_bytes(bytes(300))
    with pytest.raises(ConfigError, match="the link is invalid"):
        Client(dataclasses.replace(CLUSTER, link_directory=tmp_path), {})


def test_failed_write_is_logged_and_repeated(tmp_path, caplog):
    directory, writer, deadline = tmp_path / "links", LinkWriter(CLUSTER), time.monotonic() + 60
    directory.touch()
    cluster = dataclasses.replace(CLUSTER, link_directory=directory, configuration_number=1)
    writer.save_link(cluster, b"link", 0)
    while "would trust replaced keys" not in caplog.text:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    directory.unlink()
    while not (directory / FIRST_FILE_NAME).exists():
        assert time.monotonic() < deadline
        writer.retry_writes(RETRY_INTERVAL_MS)
        time.sleep(0.01)
    writer.close()
    assert [file.read_bytes() for file in directory.iterdir()] == [b"link"]


def test_full_disk_is_refused_at_the_start(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        with pytest.raises(ConfigError, match="cannot store links"):
            Client(dataclasses.replace(CLUSTER, link_directory=tmp_path), {})
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert list(tmp_path.iterdir()) == []


def test_existing_directory_is_synced_at_the_start_and_its_parent_never(tmp_path, monkeypatch):
    synced_inodes = []
    monkeypatch.setattr(os, "fsync", lambda file: synced_inodes.append(os.fstat(file).st_ino))
    cluster = dataclasses.replace(CLUSTER, link_directory=tmp_path, configuration_number=1)
    writer = LinkWriter(cluster)
    assert tmp_path.stat().st_ino in synced_inodes
    writer.save_link(cluster, b"link", 0)
    writer.close()
    assert [file.name for file in tmp_path.iterdir()] == [FIRST_FILE_NAME]
    assert tmp_path.parent.stat().st_ino not in synced_inodes


def test_stop_file_that_cannot_be_examined_counts_as_a_stop(tmp_path):
    file = tmp_path / "1.stop"
    assert not has_stop_file(file)
    file.symlink_to(file)
    assert has_stop_file(file)
