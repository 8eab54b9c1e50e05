"""Train requests and replies. The order of a union's members gives their tags."""

from enum import IntEnum
from typing import TypeAlias

from .borsh import U8, U16, U32, U64, Record, TrailerU64

MAX_PATH_LENGTH = 64
RECALL_HOLDER = 0xFFFF_FFFF
"""The `holder` in a recall. It is no train."""
CLAMP_HOLDER = 0xFFFF_FFFE
"""The `holder` of a segment that needs another position of a clamped switch. It is no train."""


class Detection(IntEnum):
    """What the replicas conclude from the newest report of a block."""

    CLEAR = 0
    OCCUPIED = 1
    UNKNOWN = 2


class Register(Record):
    """Claims the segments on which the train stands."""

    path: tuple[U32, ...]


class Move(Record):
    """Asks for `path`, rear first. Bit `i` of `marks` lets an extension end at index `i`."""

    path: tuple[U32, ...]
    marks: U64


class Enter(Record):
    """A `Move` whose path may start at a border, and have gaps between borders."""

    path: tuple[U32, ...]
    marks: U64


class Claim(Record):
    """Queues for the blocks up to the next mark, without taking them."""

    path: tuple[U32, ...]
    marks: U64


class Wait(Record):
    """Keeps the position in the queue like `Claim`, but delays no other train."""

    path: tuple[U32, ...]
    marks: U64


class Release(Record):
    """An `Enter` without marks that never deregisters. `unused` segments keep their passages."""

    path: tuple[U32, ...]
    unused: tuple[U32, ...] = ()

    @property
    def marks(self) -> int:
        """The marked indexes: none."""
        return 0


class Deregister(Record):
    """Ends the train's journey, even if it holds nothing in this area."""

    @property
    def path(self) -> tuple[int, ...]:
        """The segments that the request names: none."""
        return ()

    @property
    def marks(self) -> int:
        """The marked indexes: none."""
        return 0


BorderRequest: TypeAlias = Enter | Claim | Wait
Request: TypeAlias = Register | Move | Enter | Claim | Wait | Release | Deregister


class Held(Record):
    """`holder` holds the block or has a claim on it, or a yield order or clamp applies."""

    holder: U32


class Closed(Record):
    """The restriction `id` closes the block, or stops the train."""

    id: U32


class Occupied(Record):
    """The sensor reports the block as occupied."""


class Unknown(Record):
    """The sensor is disturbed, or has no fresh report."""


class AwaitingClear(Record):
    """The block has no clear report that is dated after its release."""


Obstacle: TypeAlias = Held | Closed | Occupied | Unknown | AwaitingClear


class PathEnd(Record):
    """The whole path is granted."""


class Unmarked(Record):
    """The authority ends at the last marked segment."""


class Obstructed(Record):
    """`block` is the first one of the path that cannot be granted."""

    block: U32
    obstacle: Obstacle


class Ready(Record):
    """An `Enter` would be granted the blocks of this `Claim` or `Wait` now."""


class Due(Record):
    """Only running trains that asked later, or a missing report, are in the way at `block`."""

    block: U32
    obstacle: Obstacle


class Queued(Record):
    """`block` is free, but an older ticket claims it."""

    block: U32
    obstacle: Obstacle


AuthorityEnd: TypeAlias = PathEnd | Unmarked | Obstructed | Ready | Due | Queued


class TrainRemoved(Record):
    """Dispatchers are removing the train, or have removed it."""


class PathTooLong(Record):
    """The path has more than 64 segments."""


class AlreadyRegistered(Record):
    """A registered train sent `Register`."""


class NotRegistered(Record):
    """The train holds no block."""


class EmptyPath(Record):
    """`Register` named no segment."""


class UnknownSegment(Record):
    """`path[index]` does not exist."""

    index: U8


class Disconnected(Record):
    """`path[index]` does not follow its predecessor."""

    index: U8


class RepeatedBlock(Record):
    """`path[index]` is in the block of an earlier segment."""

    index: U8


class BlockHeld(Record):
    """`Register` named a block that another train holds."""

    block: U32
    holder: U32


class BlockClosed(Record):
    """`Register` named a closed block."""

    block: U32
    id: U32


class BlockNotOccupied(Record):
    """`Register` named a block that is not reported as occupied."""

    block: U32


class FirstBlockNotHeld(Record):
    """The train does not hold `path[0]`."""


class HeldBlockAfterGap(Record):
    """The train holds the block of `path[index]`, but not every earlier one."""

    index: U8


class SegmentMismatch(Record):
    """The train holds a different link in the block of `path[index]`."""

    index: U8


RequestRefusal: TypeAlias = (
    TrainRemoved
    | PathTooLong
    | AlreadyRegistered
    | NotRegistered
    | EmptyPath
    | UnknownSegment
    | Disconnected
    | RepeatedBlock
    | BlockHeld
    | BlockClosed
    | BlockNotOccupied
    | FirstBlockNotHeld
    | HeldBlockAfterGap
    | SegmentMismatch
)


class Accepted(Record):
    """The request executed, and renews the permission to move."""

    end: AuthorityEnd


class Refused(Record):
    """The request changed nothing."""

    reason: RequestRefusal


class Described(Record):
    """The reply to a session opening. It is no permission to move."""


Outcome: TypeAlias = Accepted | Refused | Described


class HeldBlock(Record):
    """One block of an authority, with the restrictions on it."""

    segment: U32
    detection: Detection
    speed_limit_kmh: U16 | None
    is_stopped: bool
    is_on_sight: bool


class TrainReply(Record):
    """The state of a train after its input."""

    outcome: Outcome
    is_removed: bool
    stop_order: U32 | None
    authority: tuple[HeldBlock, ...]
    unconfirmed_mask: TrailerU64 = 0
    """Bit `i` says that `authority[i]` is unknown only because the request's height is too new."""

    @property
    def recalled_block(self) -> int | None:
        """The held block that a dispatcher asks the train to give back, if any."""
        match self.outcome:
            case Accepted(Obstructed(block, Held(holder))) if holder == RECALL_HOLDER:
                return block
        return None
