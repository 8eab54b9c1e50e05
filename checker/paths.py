"""The part of rules 4 to 7 and 29 that depends only on a request and the train's own path."""

from .encoding import Variant
from .model import Header

MAX_PATH_LENGTH = 64
QUEUEING_REQUESTS = ("Claim", "Wait")
BORDER_REQUESTS = ("Enter", *QUEUEING_REQUESTS, "Release", "Deregister")
Path = tuple[int, ...]


def starts_at_border(header: Header, request: Variant, height: int) -> bool:
    """Returns whether `request` may begin with a block that the train has not reached."""
    entering = header.get_configuration(height).entering_segments
    return request[0] in BORDER_REQUESTS and not entering.isdisjoint(request[1][:1])


def find_path_refusal(header: Header, request: Variant, height: int) -> Variant | None:
    """Applies checks 6 to 8 of every request."""
    boundaries, path = header.segment_boundaries, request[1]
    entering = header.get_configuration(height).entering_segments
    for index, segment in enumerate(path):
        if not header.has_segment(segment, height):
            return ("UnknownSegment", index)
    for index in range(1, len(path)):
        if boundaries[path[index - 1]][1] != boundaries[path[index]][0] and (
            request[0] == "Move" or not entering >= {path[index - 1] ^ 1, path[index]}
        ):
            return ("Disconnected", index)
    blocks = set()
    for index, segment in enumerate(path):
        if header.segment_blocks[segment] in blocks:
            return ("RepeatedBlock", index)
        blocks.add(header.segment_blocks[segment])
    return None


def judge_request(header: Header, held: Path, request: Variant, height: int) -> Variant | int:
    """Returns the refusal for an active train, or else the number of segments that it retains."""
    is_register, path = request[0] == "Register", request[1]
    if len(path) > MAX_PATH_LENGTH:
        return ("PathTooLong",)
    if is_register == bool(held) and request[0] not in BORDER_REQUESTS:
        return ("AlreadyRegistered",) if held else ("NotRegistered",)
    if not path:
        return ("EmptyPath",) if is_register else 0
    if refusal := find_path_refusal(header, request, height):
        return refusal
    if is_register:
        return 0
    blocks = header.segment_blocks
    held_by_block = {blocks[segment]: segment for segment in held}
    is_held = [blocks[segment] in held_by_block for segment in path]
    retained_count = [*is_held, False].index(False)
    if retained_count == 0 and not starts_at_border(header, request, height):
        return ("FirstBlockNotHeld",)
    if True in is_held[retained_count:]:
        return ("HeldBlockAfterGap", is_held.index(True, retained_count))
    for index, segment in enumerate(path[:retained_count]):
        if held_by_block[blocks[segment]] >> 1 != segment >> 1:
            return ("SegmentMismatch", index)
    return retained_count


def list_results(request: Variant, retained_count: int) -> list[Path]:
    """Returns the paths that an accepted request can leave, whatever the obstacles."""
    path = request[1]
    if request[0] == "Register":
        return [path]
    if request[0] in QUEUEING_REQUESTS:
        return [path[:retained_count]]
    ends = [index + 1 for index in range(retained_count, len(path)) if request[2] >> index & 1]
    return [path[:end] for end in (retained_count, *ends)]
