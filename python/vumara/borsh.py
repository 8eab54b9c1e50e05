"""Borsh encoding, driven by type annotations.

A `Record` is a structure, `tuple[X, ...]` is a list, `str` is UTF-8 text and `X | None` is an
optional value. Any other union is a variant type, whose tags are the indexes of its members.
"""

import dataclasses
import functools
import types
import typing
from collections.abc import Callable
from enum import IntEnum
from typing import Annotated, Any, TypeAlias, dataclass_transform, get_args, get_origin

from .errors import EncodingError

# The annotation is the size in bytes.
U8: TypeAlias = Annotated[int, 1]
U16: TypeAlias = Annotated[int, 2]
U32: TypeAlias = Annotated[int, 4]
U64: TypeAlias = Annotated[int, 8]
TrailerU64: TypeAlias = Annotated[int, 8, "trailer"]
"""The last field of an encoding. It is absent if it is 0."""


@dataclass_transform(frozen_default=True)
class Record:
    """A base class that makes each subclass a frozen dataclass."""

    def __init_subclass__(cls) -> None:
        dataclasses.dataclass(frozen=True)(cls)


@functools.cache
def _get_field_types(record_type: type) -> dict[str, Any]:
    return typing.get_type_hints(record_type, include_extras=True)


def _is_union(schema: Any) -> bool:
    return get_origin(schema) in (types.UnionType, typing.Union)


def encode_value(schema: Any, value: Any, name: str = "value") -> bytes:
    """Encode `value` as the type `schema`. Errors refer to it as `name`."""
    members = get_args(schema)
    if get_origin(schema) is Annotated:
        size: int = members[1]
        if not isinstance(value, int) or not 0 <= value < 256**size:
            raise EncodingError(f"{name}={value!r} must be an integer from 0 to {256**size - 1}")
        return b"" if schema == TrailerU64 and value == 0 else value.to_bytes(size, "little")
    if get_origin(schema) is tuple:
        items = (encode_value(members[0], item, f"{name}[{i}]") for i, item in enumerate(value))
        return encode_value(U32, len(value)) + b"".join(items)
    if _is_union(schema):
        if types.NoneType in members:
            return b"\0" if value is None else b"\1" + encode_value(members[0], value, name)
        if type(value) not in members:
            expected = ", ".join(member.__name__ for member in members)
            raise EncodingError(f"{name}={value!r} must be one of {expected}")
        return bytes([members.index(type(value))]) + encode_value(type(value), value, name)
    if schema is str:
        try:
            text = str.encode(value)
        except (TypeError, UnicodeEncodeError) as error:
            raise EncodingError(f"{name}={value!r} must be Unicode text") from error
        return encode_value(U32, len(text)) + text
    if schema is bool or issubclass(schema, IntEnum):
        return bytes([schema(value)])
    fields = _get_field_types(schema).items()
    return b"".join(encode_value(kind, getattr(value, field), field) for field, kind in fields)


class _Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_integer(self, size: int) -> int:
        start, self.offset = self.offset, self.offset + size
        if self.offset > len(self.data):
            raise EncodingError(f"data is truncated at offset={start}")
        return int.from_bytes(self.data[start : self.offset], "little")

    def read_tag(self, tag_count: int) -> int:
        tag = self.read_integer(1)
        if tag >= tag_count:
            raise EncodingError(f"tag={tag} at offset={self.offset - 1} must be below {tag_count}")
        return tag

    def read_trailer(self) -> int:
        if self.offset == len(self.data):
            return 0
        if value := self.read_integer(8):
            return value
        raise EncodingError(f"the trailer before offset={self.offset} must not be 0")

    def read_text(self) -> str:
        length = self.read_integer(4)
        try:
            return self.read_integer(length).to_bytes(length, "little").decode()
        except UnicodeDecodeError as error:
            raise EncodingError(f"the text before offset={self.offset} is not UTF-8") from error


@functools.cache
def _compile_decoder(schema: Any, _: str) -> Callable[[_Reader], Any]:
    """The second argument is `repr(schema)`, since unions in different orders compare equal."""
    members = get_args(schema)
    if schema == TrailerU64:
        return _Reader.read_trailer
    if get_origin(schema) is Annotated:
        return lambda reader: reader.read_integer(members[1])
    if get_origin(schema) is tuple:
        read_item = _get_decoder(members[0])
        return lambda reader: tuple(read_item(reader) for _ in range(reader.read_integer(4)))
    if _is_union(schema):
        if types.NoneType in members:
            read_present = _get_decoder(members[0])
            return lambda reader: read_present(reader) if reader.read_tag(2) else None
        # Variants are compiled on use, since a command can contain a command.
        return lambda reader: _get_decoder(members[reader.read_tag(len(members))])(reader)
    if schema is str:
        return _Reader.read_text
    if schema is bool or issubclass(schema, IntEnum):
        values = (False, True) if schema is bool else tuple(schema)
        return lambda reader: values[reader.read_tag(len(values))]
    fields = [_get_decoder(kind) for kind in _get_field_types(schema).values()]
    return lambda reader: schema(*[read_field(reader) for read_field in fields])


def _get_decoder(schema: Any) -> Callable[[_Reader], Any]:
    return _compile_decoder(schema, repr(schema))


def decode_value(schema: Any, data: bytes) -> Any:
    """Decode all of `data` as the type `schema`."""
    reader = _Reader(data)
    value = _get_decoder(schema)(reader)
    if reader.offset != len(data):
        raise EncodingError(f"{len(data) - reader.offset} trailing bytes at offset={reader.offset}")
    return value
