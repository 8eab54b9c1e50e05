"""Links are stored despite a failed write, and an unusable directory is refused."""

import dataclasses
import time

import pytest
from mock_replicas import CLUSTER

from vumara import Client, ConfigError
from vumara.link_store import RETRY_INTERVAL_MS, LinkWriter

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
