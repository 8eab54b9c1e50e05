"""Rules 31 to 34 for one block, on a state whose logical times and new serials are invisible."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from .encoding import Variant
from .model import INFINITY, Operation, Positions, Promise, Report

Serial = tuple[int, int]
TRAILED = ("Trailed",)


class Observation(NamedTuple):
    detections: tuple[Variant, ...]
    # The height that dates it.
    reference_height: int
    # Real times: before which it cannot have expired, and at which its report was sent.
    unexpired_until_us: int
    sent_us: int


class PendingCommand(NamedTuple):
    positions: Positions
    # None until an answer has shown it.
    serial: Serial | None = None


class SwitchState(NamedTuple):
    observation: Observation | None = None
    command: PendingCommand | None = None
    clamps: Positions = ()

    def list_free_positions(self, needed: Positions) -> Positions:
        clamps = dict(self.clamps)
        return tuple(each for each in needed if each[0] not in clamps)

    def has_clamp_conflict(self, needed: Positions) -> bool:
        clamps = dict(self.clamps)
        return any(clamps.get(switch, position) != position for switch, position in needed)

    def may_lack_observation(self, operation: Operation) -> bool:
        observation = self.observation
        return observation is None or operation.decided_by_us > observation.unexpired_until_us


def shows_positions(detections: tuple[Variant, ...], positions: Positions) -> bool:
    return all(detections[switch] == ("Position", position) for switch, position in positions)


def contradicts_clamp(detections: tuple[Variant, ...], clamp: tuple[int, int]) -> bool:
    detection = detections[clamp[0]]
    return bool(detection[0] == "Position" and detection[1] != clamp[1])


def is_misaligned(state: SwitchState, needed: Positions) -> bool:
    """Applies rule 32 to a clear block, if its observation exists."""
    if state.command is not None or state.observation is None:
        return False
    detections = state.observation.detections
    return any(contradicts_clamp(detections, it) for it in state.list_free_positions(needed))


def is_proven(
    state: SwitchState, needed: Positions, switch_count: int, exists: bool, is_fresh: bool
) -> bool:
    """Applies rule 33, given whether the observation exists at `T`, and is fresh at `J`."""
    detections = state.observation.detections if state.observation and exists else None
    free = state.list_free_positions(needed)
    if state.has_clamp_conflict(needed) or (
        detections and any(contradicts_clamp(detections, it) for it in needed if it not in free)
    ):
        return False
    return len(state.clamps) == switch_count or bool(
        state.command is None and detections and is_fresh and shows_positions(detections, free)
    )


def take_segment(
    state: SwitchState, needed: Positions, operation: Operation, fresh_height: int
) -> Iterator[SwitchState]:
    """Applies rule 32 to an extension, for which an observation of `fresh_height` is fresh."""
    free, observation = state.list_free_positions(needed), state.observation
    if state.command:
        is_redundant = may_be_redundant = state.command.positions == free
    else:
        is_shown = observation and shows_positions(observation.detections, free)
        height = observation.reference_height if observation and is_shown else -1
        may_be_redundant = height >= operation.reference_height
        is_redundant = height >= fresh_height and not state.may_lack_observation(operation)
    if may_be_redundant:
        yield state
    if not is_redundant:
        yield state._replace(command=PendingCommand(free))


def clear_positions(state: SwitchState) -> Iterator[SwitchState]:
    """Applies rule 32 to a registration, a release or a closure."""
    yield state._replace(command=state.command and state.command._replace(positions=()))


def move_switch(state: SwitchState, switch: int, position: int) -> Iterator[SwitchState]:
    if switch not in dict(state.clamps):
        positions = dict(state.command.positions if state.command else ()) | {switch: position}
        yield state._replace(command=PendingCommand(tuple(sorted(positions.items()))))


def clamp_switch(state: SwitchState, switch: int, position: int | None) -> Iterator[SwitchState]:
    clamps, command = [each for each in state.clamps if each[0] != switch], state.command
    if position is not None:
        clamps.append((switch, position))
        if command:
            positions = tuple(each for each in command.positions if each[0] != switch)
            command = command._replace(positions=positions)
    yield SwitchState(state.observation, command, tuple(sorted(clamps)))


def recover_state(state: SwitchState, may_have_lost_answers: bool) -> Iterator[SwitchState]:
    """Applies rule 28."""
    command = state.command and PendingCommand(state.command.positions)
    yield SwitchState(None, command, () if may_have_lost_answers else state.clamps)


Transition = Callable[[SwitchState], Iterable[SwitchState]]


class Claim(NamedTuple):
    """What an answer says. `narrow` yields a state, perhaps with a serial, if it fits."""

    promise: Promise
    message: str
    narrow: Transition


class Event(NamedTuple):
    operation: Operation
    transition: Transition | None = None
    # An uncertain event may occur anywhere in its operation's window, or not at all.
    is_certain: bool = True
    # It applies to the result of `transition`.
    claim: Claim | None = None


def apply_transition(states: set[SwitchState], transition: Transition) -> set[SwitchState]:
    return {result for state in states for result in transition(state)}


def add_reachable_states(states: set[SwitchState], events: list[Event]) -> None:
    """Allows for each of the uncertain `events`, in any order."""
    added = states
    while added:
        results = (apply_transition(added, it.transition) for it in events if it.transition)
        added = set().union(*results) - states
        states |= added


def follow_events(block: int, events: list[Event], report: Report) -> Iterator[set[SwitchState]]:
    """Yields the states that `block` may have after each claim, and reports one that fits none."""
    states, uncertain, position = {SwitchState()}, list[Event](), -INFINITY
    for event in sorted(events, key=lambda each: each.operation.earliest):
        if not event.is_certain:
            uncertain.append(event)
            continue
        if uncertain := [each for each in uncertain if each.operation.latest >= position]:
            add_reachable_states(states, uncertain)
        position = event.operation.earliest
        if event.transition:
            states = apply_transition(states, event.transition) or states
        if event.claim:
            if not (fitting := apply_transition(states, event.claim.narrow)):
                example = min(states, key=repr)
                report.add_violation(
                    event.claim.promise,
                    f"{event.operation.describe()}: block={block} {event.claim.message}, which "
                    f"fits none of {len(states)} possible states, such as {example}",
                )
            states = fitting or states
            yield states
