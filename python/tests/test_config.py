"""The cluster file and key files are read and refused as the `vumara` program does."""

import json
import shutil

import pytest
from local_cluster import REPOSITORY

from vumara import ConfigError, load_cluster, load_device_keys

FIXTURE = REPOSITORY / "crates/cli/tests/fixtures/format-1/cluster.toml"


@pytest.fixture
def cluster_file(tmp_path):
    return shutil.copyfile(FIXTURE, tmp_path / "cluster.toml")


@pytest.fixture
def key_file(cluster_file):
    header = {"format_version": 1, "cluster_id": load_cluster(cluster_file).cluster_id.hex()}
    entry = {"device": 4, "generation": 0, "keys": ["ab" * 16] * 7}
    file = cluster_file.with_name("train.keys")
    file.write_text(f"{json.dumps(header)}\n{json.dumps(entry)}\n")
    file.chmod(0o600)
    return file


def replace_text(file, old, new):
    assert old in file.read_text()
    file.write_text(file.read_text().replace(old, new, 1))


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("lifetime_ms = 20000", "lifetime_ms = 90000", "rules_digest does not match"),
        ("max_age_ms = 6000", "max_age_ms = 60000", "rules_digest does not match"),
        ("train_count = ", "train_count = 1", "rules_digest does not match"),
        ("lifetime_ms = 20000", "lifetime_ms = 0", "lifetime_ms=0 must be between 1 and 3600000"),
        ("lifetime_ms = 20000", "lifetime_ms = 200000", "removal_wait_ms=120000 must be between"),
        ("lifetime_ms", "lifetime_s", "unknown field 'permission_lifetime_s'"),
        ("[roster]", "[roster]\nspare_count = 1", "unknown field 'spare_count'"),
        ("epoch = ", "guest_dispatchers = [1]\nepoch = ", "rules_digest does not match"),
        ("epoch = ", "era = 1\nepoch = ", "unknown field 'era'"),
        ("index = 0", "index = 0\nsite = 1", "unknown field 'site'"),
        ("index = 0", "index = 1", r"replicas\[0\].index=1 must be 0"),
        ("device = ", "admin = 1\ndevice = ", "unknown field 'admin'"),
    ],
)
def test_edited_cluster_file_is_refused(cluster_file, old, new, expected):
    replace_text(cluster_file, old, new)
    with pytest.raises(ConfigError, match=expected):
        load_cluster(cluster_file)


def test_missing_parameter_has_its_default(cluster_file):
    replace_text(cluster_file, "permission_lifetime_ms = 20000\n", "")
    assert load_cluster(cluster_file).permission_lifetime_ms == 20_000


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_byte_order_mark_selects_the_encoding(cluster_file, key_file, encoding):
    cluster = load_cluster(cluster_file)
    keys = load_device_keys(key_file, cluster)
    for file in (cluster_file, key_file):
        file.write_bytes(f"\ufeff{file.read_text()}".encode(encoding))
    assert (load_cluster(cluster_file), load_device_keys(key_file, cluster)) == (cluster, keys)


@pytest.mark.parametrize("mode", [0o644, 0o602])
def test_key_file_that_all_users_can_access_is_refused(cluster_file, key_file, mode):
    cluster = load_cluster(cluster_file)
    key_file.chmod(0o660)
    assert list(load_device_keys(key_file, cluster)) == [4]
    key_file.chmod(mode)
    with pytest.raises(ConfigError, match=f"mode={mode:04o} exposes a secret"):
        load_device_keys(key_file, cluster)


@pytest.mark.parametrize("next_field", ['"cluster_id"', '"generation"'])
def test_key_file_with_an_unknown_field_is_refused(cluster_file, key_file, next_field):
    replace_text(key_file, next_field, f'"note": 1, {next_field}')
    with pytest.raises(ConfigError, match="unknown field"):
        load_device_keys(key_file, load_cluster(cluster_file))


def test_key_file_yields_only_the_sections_of_the_cluster(cluster_file, key_file):
    cluster, section = load_cluster(cluster_file), key_file.read_text()
    foreign_section = section.replace(cluster.cluster_id.hex(), "0" * 32).replace("ab", "cd")
    second_section = section.replace('"device": 4', '"device": 5')
    key_file.write_text(foreign_section + section + foreign_section + second_section)
    keys = load_device_keys(key_file, cluster)
    assert {device: each.keys[0][0] for device, each in keys.items()} == {4: 0xAB, 5: 0xAB}
