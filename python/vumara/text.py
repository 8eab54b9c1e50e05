"""Makes the text of errors and warnings safe for a terminal. It can quote a file or a path."""

import logging


def escape_unprintable(text: str) -> str:
    """Replace each control character, also a line break, by an escape such as `\\x1b`."""
    return "".join(it if it.isprintable() else ascii(it)[1:-1] for it in text)


def _escape_record(record: logging.LogRecord) -> bool:
    record.msg, record.args = escape_unprintable(record.getMessage()), ()
    return True


logging.getLogger("vumara").addFilter(_escape_record)
