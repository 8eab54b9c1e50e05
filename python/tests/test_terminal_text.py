"""Control characters of files and paths reach no terminal through an error or a warning."""

import logging

import pytest

import vumara

CONTROL_TEXT = "\x1b[2J\x9b2J\u202e\nforged line"
ESCAPED_TEXT = r"\x1b[2J\x9b2J\u202e\nforged line"


def test_an_error_escapes_the_path_that_a_network_file_names(tmp_path):
    (tmp_path / "network.toml").write_text(
        "format_version = 1\n[[areas]]\nname = 'west'\n"
        f"cluster_id = '{'c1' * 16}'\n"
        r'cluster_file = "\u001b[2J\u009b2J\u202e\nforged line"'
    )
    with pytest.raises(vumara.ConfigError) as caught:
        vumara.load_network(tmp_path)
    assert ESCAPED_TEXT in str(caught.value)
    assert str(caught.value).isprintable()


def test_a_warning_escapes_its_arguments(caplog):
    logging.getLogger("vumara").warning("100%% of %s", CONTROL_TEXT)
    assert caplog.messages == [f"100% of {ESCAPED_TEXT}"]
