"""Dispatcher commands and replies. The order of a union's members gives their tags.

Every `blocks` field must be strictly ascending.
"""

from typing import TypeAlias

from .borsh import U8, U16, U32, U64, Record
from .errors import EncodingError
from .movement import Detection, NotRegistered, TrainRemoved

RECOVERY_OWNER = 0xFFFF_FFFF
"""The `owner` of the restrictions that a recovery imposes. It is no dispatcher."""


class Closure(Record):
    """Forbids new grants and registrations on `blocks`."""

    blocks: tuple[U32, ...]


class StopBlocks(Record):
    """Stops trains inside and before `blocks`."""

    blocks: tuple[U32, ...]


class StopTrain(Record):
    """Stops one train."""

    train: U32


class StopAll(Record):
    """Stops every train."""


class SpeedLimit(Record):
    """Limits the speed on `blocks`."""

    blocks: tuple[U32, ...]
    speed_kmh: U16


Restriction: TypeAlias = Closure | StopBlocks | StopTrain | StopAll | SpeedLimit


class SensorDevice(Record):
    """The sensor of a block."""

    block: U32


class TrainDevice(Record):
    """A train, by its index."""

    train: U32


class DispatcherDevice(Record):
    """A dispatcher, by its index."""

    dispatcher: U32


class ControllerDevice(Record):
    """The controller of a block's switches."""

    block: U32


Device: TypeAlias = SensorDevice | TrainDevice | DispatcherDevice | ControllerDevice


class Impose(Record):
    """Stores a restriction under an unused `id`."""

    id: U32
    restriction: Restriction


class Lift(Record):
    """Deletes a restriction. It needs its owner, or two dispatchers."""

    id: U32


class PermitOnSight(Record):
    """Permits moving over blocks with unknown detection. It needs two dispatchers."""

    train: U32
    blocks: tuple[U32, ...]


class WithdrawOnSight(Record):
    """Empties the on-sight permit of a train, and deletes its passages outside its path."""

    train: U32


class BeginRemoval(Record):
    """Refuses all further requests of a train. It needs two dispatchers."""

    train: U32


class CompleteRemoval(Record):
    """Releases the blocks of a train after the removal wait. It needs two dispatchers."""

    train: U32


class ReinstateTrain(Record):
    """Makes a train active again. It needs two dispatchers."""

    train: U32


class RevokeKeys(Record):
    """Raises the key generation of a device. It needs two dispatchers."""

    device: Device


class ListRestrictions(Record):
    """Queries up to 32 restrictions, starting at `first_id`."""

    first_id: U32


class ShowRestriction(Record):
    """Queries one restriction."""

    id: U32


class ShowTrain(Record):
    """Queries one train."""

    train: U32


class ShowBlock(Record):
    """Queries one block."""

    block: U32


class PermitPassage(Record):
    """Lets `train` take `blocks` once, on sight, despite their detection and `closure`.

    With a `giver`, each block is reserved for `train` when the giver releases it. It needs two
    dispatchers.
    """

    train: U32
    blocks: tuple[U32, ...]
    speed_kmh: U16
    closure: U32 | None
    giver: U32 | None


class NameTrain(Record):
    """Sets the unique name of a train. An empty `name` deletes it."""

    train: U32
    name: str


class ImposeWithReason(Record):
    """Acts as `Impose`, and stores `reason` with the restriction."""

    id: U32
    restriction: Restriction
    reason: str


class ListReasons(Record):
    """Queries up to 32 restrictions with their reasons, starting at `first_id`."""

    first_id: U32


class ListTrains(Record):
    """Queries up to 32 trains, starting at `first_train`."""

    first_train: U32


class ListPassages(Record):
    """Queries all passages of a train."""

    train: U32


class ListProposals(Record):
    """Queries up to 32 commands that await confirmation, starting at `first_index`."""

    first_index: U32


class Serial(Record):
    """Names one restriction or removal for the life of a cluster."""

    epoch: U32
    number: U64

    def __str__(self) -> str:
        return f"{self.epoch}.{self.number}"


class WithSerial(Record):
    """Acts as `command`, but only on the restriction or removal with `serial`."""

    serial: Serial
    command: "Command"

    def __post_init__(self) -> None:
        if not isinstance(self.command, Lift | CompleteRemoval | ReinstateTrain | PermitPassage):
            raise EncodingError(
                f"command={self.command!r} must be one of "
                "Lift, CompleteRemoval, ReinstateTrain, PermitPassage"
            )


class ListRestrictionDetails(Record):
    """Queries up to 32 restrictions with their serials and reasons, starting at `first_id`."""

    first_id: U32


class ShowTrainDetails(Record):
    """Queries one train with its removal's serial, yield order and position in the queue."""

    train: U32


class Yield(Record):
    """Keeps `train` out of `block`, or asks it to give that back, until `leader` has taken it."""

    train: U32
    block: U32
    leader: U32 | None = None


class WithdrawYield(Record):
    """Deletes the yield order of a train."""

    train: U32


class MoveSwitch(Record):
    """Moves a switch of a block that has no holder. It needs two dispatchers."""

    block: U32
    switch_index: U16
    position_index: U16


class ClampSwitch(Record):
    """Declares a switch clamped in a position, or with None free. It needs two dispatchers."""

    block: U32
    switch_index: U16
    position_index: U16 | None


class ShowSwitches(Record):
    """Reads the state of a block's switches."""

    block: U32


class WithdrawPermit(Record):
    """Deletes a train's on-sight permit outside its path."""

    train: U32


class WithdrawPassages(Record):
    """Deletes a train's passages outside its path."""

    train: U32


class ShowTrainHolding(Record):
    """Queries what `ShowTrainDetails` does, and whether the train has confirmed its path."""

    train: U32


Command: TypeAlias = (
    Impose
    | Lift
    | PermitOnSight
    | WithdrawOnSight
    | BeginRemoval
    | CompleteRemoval
    | ReinstateTrain
    | RevokeKeys
    | ListRestrictions
    | ShowRestriction
    | ShowTrain
    | ShowBlock
    | PermitPassage
    | NameTrain
    | ImposeWithReason
    | ListReasons
    | ListTrains
    | ListPassages
    | ListProposals
    | WithSerial
    | ListRestrictionDetails
    | ShowTrainDetails
    | Yield
    | WithdrawYield
    | MoveSwitch
    | ClampSwitch
    | ShowSwitches
    | WithdrawPermit
    | WithdrawPassages
    | ShowTrainHolding
)


class UnknownTrain(Record):
    """The train does not exist."""


class UnknownDevice(Record):
    """The device does not exist."""


class EmptyBlockList(Record):
    """`blocks` is empty."""


class TooManyBlocks(Record):
    """`blocks` has more than 4,096 entries, or more than 64 in a permit or passage."""


class UnsortedBlocks(Record):
    """`blocks` is not strictly ascending."""


class UnknownBlock(Record):
    """The block does not exist."""

    block: U32


class ZeroSpeed(Record):
    """`speed_kmh` is 0."""


class IdentifierInUse(Record):
    """A restriction already has this `id`."""


class TooManyRestrictions(Record):
    """The sender owns `max_restrictions_per_dispatcher` restrictions."""


class UnknownRestriction(Record):
    """No restriction has this `id`, or it has another serial or may be newer than the command."""


class BlockNotUnknown(Record):
    """A permit named a block whose detection is not unknown."""

    block: U32


class NoRemoval(Record):
    """The removal is not in that stage, has another serial, or may be newer than the command."""


class RemovalTooEarly(Record):
    """The removal wait is not over."""

    remaining_wait_ms: U64


class TooManyProposals(Record):
    """The sender has `max_proposals_per_dispatcher` live proposals."""


class SpeedTooHigh(Record):
    """The `speed_kmh` of a passage exceeds 40."""


class UnknownClosure(Record):
    """`closure` names none, or one that has another serial or may be newer than the command."""


class InvalidGiver(Record):
    """`giver` does not exist or equals `train`."""


class BlockNotHeld(Record):
    """`giver` does not hold the block."""

    block: U32


class HandoverPending(Record):
    """The block is already being handed over to `receiver`."""

    block: U32
    receiver: U32


class TextTooLong(Record):
    """A name exceeds 32 UTF-8 bytes, or a reason 200."""


class UnprintableText(Record):
    """The text contains a control character, a line separator or a direction control."""


class NameInUse(Record):
    """`train` already has this name."""

    train: U32


class InvalidLeader(Record):
    """`leader` equals `train`, or already holds the block."""


class NotAuthorized(Record):
    """A guest may only query, impose stops and lift its own."""


class NoSwitchControl(Record):
    """The cluster does not control switches."""


class UnknownSwitch(Record):
    """The block has no such switch, or the switch no such position."""


class SwitchClamped(Record):
    """The switch is clamped."""


class BlockHeld(Record):
    """The block of the switch has a holder."""

    holder: U32


CommandRefusal: TypeAlias = (
    UnknownTrain
    | UnknownDevice
    | EmptyBlockList
    | TooManyBlocks
    | UnsortedBlocks
    | UnknownBlock
    | ZeroSpeed
    | IdentifierInUse
    | TooManyRestrictions
    | UnknownRestriction
    | TrainRemoved
    | NotRegistered
    | BlockNotUnknown
    | NoRemoval
    | RemovalTooEarly
    | TooManyProposals
    | SpeedTooHigh
    | UnknownClosure
    | InvalidGiver
    | BlockNotHeld
    | HandoverPending
    | TextTooLong
    | UnprintableText
    | NameInUse
    | InvalidLeader
    | NotAuthorized
    | NoSwitchControl
    | UnknownSwitch
    | SwitchClamped
    | BlockHeld
)


class ClosureKind(Record):
    """A `Closure` without its blocks."""


class StopBlocksKind(Record):
    """A `StopBlocks` without its blocks."""


class SpeedLimitKind(Record):
    """A `SpeedLimit` without its blocks."""

    speed_kmh: U16


RestrictionKind: TypeAlias = ClosureKind | StopBlocksKind | StopTrain | StopAll | SpeedLimitKind


class RestrictionSummary(Record):
    """A closure `is_in_force` only if its blocks are clear, and have no holder or passage."""

    id: U32
    owner: U32
    kind: RestrictionKind
    block_count: U16
    is_in_force: bool


class Active(Record):
    """The train may send requests."""


class Removing(Record):
    """The requests of the train are refused, and it keeps its blocks."""

    since_counted_ms: U64


class Removed(Record):
    """The blocks of the train were released."""


TrainStatus: TypeAlias = Active | Removing | Removed


class TrainRecord(Record):
    """The held segments of a train, and the blocks of its on-sight permit."""

    status: TrainStatus
    path: tuple[U32, ...]
    permit: tuple[U32, ...]


class Refused(Record):
    """The command changed nothing."""

    reason: CommandRefusal


class AwaitingConfirmation(Record):
    """Another dispatcher must send an equal command by this batch time."""

    expires_at_ms: U64


class Applied(Record):
    """The command took effect."""


class Imposed(Record):
    """The reply to `Impose`."""

    summary: RestrictionSummary


class KeysRevoked(Record):
    """The reply to a confirmed `RevokeKeys`."""

    device: Device


class RestrictionPage(Record):
    """The reply to `ListRestrictions`."""

    entries: tuple[RestrictionSummary, ...]
    next_id: U32 | None


class RestrictionDetails(Record):
    """The reply to `ShowRestriction`."""

    summary: RestrictionSummary
    restriction: Restriction


class TrainDetails(Record):
    """The reply to `ShowTrain`."""

    record: TrainRecord
    remaining_wait_ms: U64


class BlockDetails(Record):
    """The reply to `ShowBlock`."""

    holder: U32 | None
    detection: Detection
    closure: U32 | None
    speed_limit_kmh: U16 | None
    is_stopped: bool


class ReasonEntry(Record):
    """A restriction and its reason, which may be empty."""

    summary: RestrictionSummary
    reason: str


class ReasonPage(Record):
    """The reply to `ListReasons`."""

    entries: tuple[ReasonEntry, ...]
    next_id: U32 | None


class TrainEntry(Record):
    """A train and its name, which may be empty."""

    train: U32
    name: str
    record: TrainRecord
    passage_count: U8


class TrainPage(Record):
    """The reply to `ListTrains`."""

    entries: tuple[TrainEntry, ...]
    next_train: U32 | None


class Passage(Record):
    """The permission of one train to take one block on sight, at up to `speed_kmh`."""

    train: U32
    block: U32
    speed_kmh: U16
    closure: U32 | None
    is_handover: bool


class PassageList(Record):
    """The reply to `ListPassages`."""

    entries: tuple[Passage, ...]


class Proposal(Record):
    """A command that awaits a second dispatcher."""

    dispatcher: U32
    command: Command
    expires_at_ms: U64


class ProposalPage(Record):
    """The reply to `ListProposals`."""

    entries: tuple[Proposal, ...]
    next_index: U32 | None


class PartlyImposed(Record):
    """The reply to a stop order that is stored, but may not cover the track of `removed_blocks`.

    The order named them, and a change has retired them without complete successors.
    """

    summary: RestrictionSummary
    removed_blocks: tuple[U32, ...]


class RestrictionEntry(Record):
    """A restriction with its serial and its reason, which may be empty."""

    summary: RestrictionSummary
    serial: Serial
    reason: str


class RestrictionDetailsPage(Record):
    """The reply to `ListRestrictionDetails`."""

    entries: tuple[RestrictionEntry, ...]
    next_id: U32 | None


class YieldOrder(Record):
    """A stored `Yield`."""

    train: U32
    block: U32
    leader: U32 | None


class FullTrainDetails(Record):
    """The reply to `ShowTrainDetails`. `queue_position` is 0 unless the train waits."""

    record: TrainRecord
    remaining_wait_ms: U64
    removal_serial: Serial | None
    yield_order: YieldOrder | None
    awaited_blocks: tuple[U32, ...]
    queue_position: U32


class Position(Record):
    """A switch is at rest and locked in the position with this index."""

    index: U16


class Undetected(Record):
    """A switch is moving, is jammed or has lost its detection."""


class Trailed(Record):
    """A vehicle has forced a switch open."""


SwitchDetection: TypeAlias = Position | Undetected | Trailed


class SwitchPosition(Record):
    """One position of one of a block's switches."""

    switch_index: U16
    position_index: U16


class SwitchObservation(Record):
    """A controller's newest detections, one per switch."""

    date_ms: U64
    detections: tuple[SwitchDetection, ...]


class SwitchCommand(Record):
    """A command that a controller has yet to execute."""

    serial: Serial
    positions: tuple[SwitchPosition, ...]


class SwitchDetails(Record):
    """The reply to `ShowSwitches`."""

    block: U32
    observation: SwitchObservation | None
    command: SwitchCommand | None
    clamps: tuple[SwitchPosition, ...]
    controls_switches: bool


class TrainHolding(Record):
    """The reply to `ShowTrainHolding`.

    `is_confirmed` is false from a recovery that may have lost answers until the train's next
    accepted request. The train may then be outside its path.
    """

    details: FullTrainDetails
    is_confirmed: bool


CommandReply: TypeAlias = (
    Refused
    | AwaitingConfirmation
    | Applied
    | Imposed
    | KeysRevoked
    | RestrictionPage
    | RestrictionDetails
    | TrainDetails
    | BlockDetails
    | ReasonPage
    | TrainPage
    | PassageList
    | ProposalPage
    | PartlyImposed
    | RestrictionDetailsPage
    | FullTrainDetails
    | SwitchDetails
    | TrainHolding
)
