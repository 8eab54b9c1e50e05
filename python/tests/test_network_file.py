"""Python refuses the network files that Rust refuses."""

import pytest

import vumara


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ('name = ""', "must have 1 to 64 bytes"),
        ('name = "../west"', "must have 1 to 64 bytes"),
        ('name = "west\\u202e"', "must have 1 to 64 bytes"),
        ("name = 3", "must have 1 to 64 bytes"),
        ('name = "west"\nguests.east = [8]', "no area's name"),
        ('name = "दिल्ली"\nguests."दिल्ली" = [8]', "absent.toml"),
    ],
)
def test_names_of_areas_and_guests_are_checked_before_any_cluster_file(tmp_path, fields, expected):
    text = f'format_version = 1\n[[areas]]\ncluster_file = "absent.toml"\n{fields}'
    (tmp_path / "network.toml").write_text(text, encoding="utf-8")
    with pytest.raises(vumara.ConfigError, match=expected):
        vumara.load_network(tmp_path)


def test_a_syntax_error_shows_a_pasted_no_break_space(tmp_path):
    (tmp_path / "network.toml").write_bytes("# Areas\r\nformat_version =\xa01\r\n".encode())
    with pytest.raises(vumara.ConfigError, match=r"'format_version =\\xa01'$"):
        vumara.load_network(tmp_path)
