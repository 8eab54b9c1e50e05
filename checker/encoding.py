"""Decodes requests, commands and replies, as docs/authority-rules.md encodes them."""

import struct
from collections.abc import Callable
from functools import lru_cache
from typing import Any

# Decodes the value at an offset, and returns it with the offset after it.
Decoder = Callable[[bytes, int], tuple[Any, int]]
# The name of a variant, followed by its fields.
Variant = tuple[Any, ...]


class DecodeError(Exception):
    """The bytes are no value of the expected type."""


def define_scalar(code: str) -> Decoder:
    layout = struct.Struct("<" + code)
    return lambda data, offset: (layout.unpack_from(data, offset)[0], offset + layout.size)


def define_structure(*fields: Decoder) -> Decoder:
    def decode_structure(data: bytes, offset: int) -> tuple[Any, int]:
        values = []
        for decode_field in fields:
            value, offset = decode_field(data, offset)
            values.append(value)
        return tuple(values), offset

    return decode_structure


def define_variants(**variants: list[Decoder]) -> Decoder:
    """The tags follow the order of the arguments."""
    choices = [(name, define_structure(*fields)) for name, fields in variants.items()]

    def decode_variant(data: bytes, offset: int) -> tuple[Any, int]:
        name, decode_fields = choices[data[offset]]
        values, offset = decode_fields(data, offset + 1)
        return (name, *values), offset

    return decode_variant


def define_option(decode_value: Decoder) -> Decoder:
    return lambda data, offset: (
        decode_value(data, offset + 1) if (False, True)[data[offset]] else (None, offset + 1)
    )


def define_list(decode_element: Decoder) -> Decoder:
    def decode_list(data: bytes, offset: int) -> tuple[Any, int]:
        count, offset = U32(data, offset)
        if count > len(data):
            raise DecodeError(f"count={count} exceeds the message")
        return define_structure(*[decode_element] * count)(data, offset)

    return decode_list


def decode_identifiers(data: bytes, offset: int) -> tuple[Any, int]:
    count, offset = U32(data, offset)
    return struct.unpack_from(f"<{count}I", data, offset), offset + 4 * count


def decode_text(data: bytes, offset: int) -> tuple[Any, int]:
    count, offset = U32(data, offset)
    return struct.unpack_from(f"{count}s", data, offset)[0].decode(), offset + count


def decode_held_block(data: bytes, offset: int) -> tuple[Any, int]:
    """Returns (segment, detection, speed_limit_kmh, is_stopped, is_on_sight)."""
    if data[offset + 5] == 0:
        segment, detection, is_stopped, is_on_sight = UNLIMITED_BLOCK.unpack_from(data, offset)
        return (segment, detection, None, is_stopped, is_on_sight), offset + UNLIMITED_BLOCK.size
    return LIMITED_BLOCK.unpack_from(data, offset), offset + LIMITED_BLOCK.size


def decode_wrapped_command(data: bytes, offset: int) -> tuple[Any, int]:
    if data[offset] not in (1, 5, 6, 12):
        raise DecodeError(f"a command with tag={data[offset]} cannot have a serial")
    return COMMAND(data, offset)


def decode_reply_and_trailer(data: bytes, offset: int) -> tuple[Any, int]:
    reply, offset = TRAIN_REPLY(data, offset)
    if offset == len(data):
        return (*reply, 0), offset
    mask, offset = U64(data, offset)
    if mask == 0 or mask >> len(reply[3]):
        raise DecodeError(f"unconfirmed_mask={mask:#x} must name only held blocks, at least one")
    return (*reply, mask), offset


def decode_message(decode_value: Decoder, data: bytes) -> Variant:
    try:
        value, offset = decode_value(data, 0)
    except (IndexError, struct.error):
        raise DecodeError(f"{data.hex()} is truncated or has an unknown tag") from None
    except UnicodeDecodeError:
        raise DecodeError(f"{data.hex()} has text that is not UTF-8") from None
    if offset != len(data):
        raise DecodeError(f"{data.hex()} has trailing bytes")
    return tuple(value)


UNLIMITED_BLOCK = struct.Struct("<IBx??")
LIMITED_BLOCK = struct.Struct("<IBxH??")
BOOL, U8, U16, U32, U64 = (define_scalar(code) for code in "?BHIQ")
IDS, TEXT, OPTIONAL_ID = decode_identifiers, decode_text, define_option(U32)
CLEAR, OCCUPIED, UNKNOWN = range(3)

REQUEST = define_variants(
    Register=[IDS], Move=[IDS, U64], Enter=[IDS, U64], Claim=[IDS, U64], Wait=[IDS, U64],
    Release=[IDS, IDS], Deregister=[],
)  # fmt: skip
OBSTACLE = define_variants(Held=[U32], Closed=[U32], Occupied=[], Unknown=[], AwaitingClear=[])
AUTHORITY_END = define_variants(
    PathEnd=[], Unmarked=[], Obstructed=[U32, OBSTACLE], Ready=[], Due=[U32, OBSTACLE],
    Queued=[U32, OBSTACLE],
)  # fmt: skip
REQUEST_REFUSAL = define_variants(
    TrainRemoved=[], PathTooLong=[], AlreadyRegistered=[], NotRegistered=[], EmptyPath=[],
    UnknownSegment=[U8], Disconnected=[U8], RepeatedBlock=[U8], BlockHeld=[U32, U32],
    BlockClosed=[U32, U32], BlockNotOccupied=[U32], FirstBlockNotHeld=[], HeldBlockAfterGap=[U8],
    SegmentMismatch=[U8],
)  # fmt: skip
OUTCOME = define_variants(Accepted=[AUTHORITY_END], Refused=[REQUEST_REFUSAL], Described=[])
TRAIN_REPLY = define_structure(OUTCOME, BOOL, OPTIONAL_ID, define_list(decode_held_block))

RESTRICTION = define_variants(
    Closure=[IDS], StopBlocks=[IDS], StopTrain=[U32], StopAll=[], SpeedLimit=[IDS, U16]
)
DEVICE = define_variants(Sensor=[U32], Train=[U32], Dispatcher=[U32], Controller=[U32])
SERIAL = define_structure(U32, U64)
SWITCH_DETECTIONS = define_list(define_variants(Position=[U16], Undetected=[], Trailed=[]))
SWITCH_POSITIONS = define_list(define_structure(U16, U16))
SWITCH_COMMAND = define_structure(SERIAL, SWITCH_POSITIONS)
# It begins with the height that dates the detections.
SWITCH_REPORT = define_structure(U64, SWITCH_DETECTIONS, define_option(SERIAL))
SWITCH_REPLY = define_variants(Idle=[], Execute=[SWITCH_COMMAND], Deferred=[], Mismatch=[])
SWITCH_RECORD = define_structure(
    U32, define_option(define_structure(U64, SWITCH_DETECTIONS)), define_option(SWITCH_COMMAND),
    SWITCH_POSITIONS,
)  # fmt: skip
COMMAND: Decoder = define_variants(
    Impose=[U32, RESTRICTION], Lift=[U32], PermitOnSight=[U32, IDS], WithdrawOnSight=[U32],
    BeginRemoval=[U32], CompleteRemoval=[U32], ReinstateTrain=[U32], RevokeKeys=[DEVICE],
    ListRestrictions=[U32], ShowRestriction=[U32], ShowTrain=[U32], ShowBlock=[U32],
    PermitPassage=[U32, IDS, U16, OPTIONAL_ID, OPTIONAL_ID], NameTrain=[U32, TEXT],
    ImposeWithReason=[U32, RESTRICTION, TEXT], ListReasons=[U32], ListTrains=[U32],
    ListPassages=[U32], ListProposals=[U32], WithSerial=[SERIAL, decode_wrapped_command],
    ListRestrictionDetails=[U32], ShowTrainDetails=[U32], Yield=[U32, U32, OPTIONAL_ID],
    WithdrawYield=[U32], MoveSwitch=[U32, U16, U16], ClampSwitch=[U32, U16, define_option(U16)],
    ShowSwitches=[U32], WithdrawPermit=[U32], WithdrawPassages=[U32], ShowTrainHolding=[U32],
)  # fmt: skip
COMMAND_REFUSAL = define_variants(
    UnknownTrain=[], UnknownDevice=[], EmptyBlockList=[], TooManyBlocks=[], UnsortedBlocks=[],
    UnknownBlock=[U32], ZeroSpeed=[], IdentifierInUse=[], TooManyRestrictions=[],
    UnknownRestriction=[], TrainRemoved=[], NotRegistered=[], BlockNotUnknown=[U32], NoRemoval=[],
    RemovalTooEarly=[U64], TooManyProposals=[], SpeedTooHigh=[], UnknownClosure=[], InvalidGiver=[],
    BlockNotHeld=[U32], HandoverPending=[U32, U32], TextTooLong=[], UnprintableText=[],
    NameInUse=[U32], InvalidLeader=[], NotAuthorized=[], NoSwitchControl=[], UnknownSwitch=[],
    SwitchClamped=[], BlockHeld=[U32],
)  # fmt: skip
RESTRICTION_KIND = define_variants(
    Closure=[], StopBlocks=[], StopTrain=[U32], StopAll=[], SpeedLimit=[U16]
)
SUMMARY = define_structure(U32, U32, RESTRICTION_KIND, U16, BOOL)
TRAIN_RECORD = define_structure(define_variants(Active=[], Removing=[U64], Removed=[]), IDS, IDS)
YIELD_ORDER = define_structure(U32, U32, OPTIONAL_ID)
TRAIN_DETAILS = [TRAIN_RECORD, U64, define_option(SERIAL), define_option(YIELD_ORDER), IDS, U32]
COMMAND_REPLY = define_variants(
    Refused=[COMMAND_REFUSAL], AwaitingConfirmation=[U64], Applied=[], Imposed=[SUMMARY],
    KeysRevoked=[DEVICE], Restrictions=[define_list(SUMMARY), OPTIONAL_ID],
    Restriction=[SUMMARY, RESTRICTION], Train=[TRAIN_RECORD, U64],
    Block=[OPTIONAL_ID, U8, OPTIONAL_ID, define_option(U16), BOOL],
    Reasons=[define_list(define_structure(SUMMARY, TEXT)), OPTIONAL_ID],
    Trains=[define_list(define_structure(U32, TEXT, TRAIN_RECORD, U8)), OPTIONAL_ID],
    Passages=[define_list(define_structure(U32, U32, U16, OPTIONAL_ID, BOOL))],
    Proposals=[define_list(define_structure(U32, COMMAND, U64)), OPTIONAL_ID],
    PartlyImposed=[SUMMARY, IDS],
    RestrictionDetails=[define_list(define_structure(SUMMARY, SERIAL, TEXT)), OPTIONAL_ID],
    TrainDetails=TRAIN_DETAILS, Switches=[SWITCH_RECORD, BOOL], TrainHolding=[*TRAIN_DETAILS, BOOL],
)  # fmt: skip


# A train often repeats its request, and gets the same reply.
@lru_cache(maxsize=16)
def decode_request(data: bytes) -> Variant:
    """Returns (name, path, marks), but `Register` has no marks, and `Release` adds `unused`."""
    request = decode_message(REQUEST, data)
    if request[0] == "Release":
        return ("Release", request[1], 0, request[2])
    return ("Deregister", (), 0) if request[0] == "Deregister" else request


@lru_cache(maxsize=16)
def decode_train_reply(data: bytes) -> Variant:
    """Returns (outcome, is_removed, stop_order, authority, unconfirmed_mask)."""
    return decode_message(decode_reply_and_trailer, data)
