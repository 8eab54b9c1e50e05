"""The planner of a network train, with scripted replies and in virtual time."""

import dataclasses

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys

from vumara.area_train import AreaTrain, SessionId
from vumara.borsh import decode_value, encode_value
from vumara.crossing import Planner
from vumara.device import PROBE_SESSION
from vumara.movement import (
    RECALL_HOLDER,
    Accepted,
    AwaitingClear,
    Claim,
    Deregister,
    Described,
    Detection,
    Due,
    Enter,
    Held,
    HeldBlock,
    HeldBlockAfterGap,
    Move,
    NotRegistered,
    Obstructed,
    PathEnd,
    Queued,
    Ready,
    Refused,
    Register,
    Release,
    Request,
    TrainReply,
    Wait,
)
from vumara.wire import InputKind, SessionOutcome

PATH = [(0, 0), (0, 2), (1, 0), (1, 2), (1, 4)]
OBSTRUCTED, DUE, QUEUED = (kind(1, Held(1)) for kind in (Obstructed, Due, Queued))
WITHOUT_PART = [Enter((0,), 0), Release(())]
ATTEMPT = [Enter((0, 2), 2), Enter((0, 2), 2)]


class Script:
    """Two areas, of which area 0 has the lower `cluster_id`."""

    def __init__(self, holdings=((0,), ())):
        self.clock, self.height = ManualClock(), 0
        self.trains = [AreaTrain(create_context(self.clock), derive_keys(4)) for _ in range(2)]
        self.planner = Planner(dict(enumerate(self.trains)))
        for area, segments in enumerate(holdings):
            if segments is not None:
                self.open_session(area, segments)

    def open_session(self, area, segments):
        certify_input(self.trains[area], outcome=SessionOutcome.SESSION_MISMATCH, session=0)
        self.certify_reply(area, Described(), segments)

    def certify_reply(self, area, outcome, segments, stop_order=None, sent=None, is_stopped=False):
        blocks = tuple(
            HeldBlock(each, Detection.CLEAR, None, is_stopped, False) for each in segments
        )
        self.height += 1
        decision = encode_value(TrainReply, TrainReply(outcome, False, stop_order, blocks))
        # The mock replicas sign for one `cluster_id`, so the areas differ only for the planner.
        certify_input(self.trains[area], decision, sent=sent, height=self.height)

    def accept_request(self, area, end=None, segments=None, **fields):
        """By default, the area grants the whole path, or nothing to a claim."""
        if segments is None:
            segments = self.get_requests()[area].path if end is None else [(0,), ()][area]
        self.certify_reply(area, Accepted(end or PathEnd()), segments, **fields)

    def get_requests(self):
        """Return each area's unanswered request."""
        inputs = [train.pending and train.pending.input for train in self.trains]
        return [
            decode_value(Request, each.payload) if each and each.kind is InputKind.REQUEST else None
            for each in inputs
        ]

    def notify_train(self, area):
        for replica in range(3):
            self.trains[area].handle_notification(replica, self.height, True)
        self.trains[area].poll_transmission()

    def list_permitted(self, occupied=PATH[:1]):
        blocks = self.planner.get_permitted_path(occupied, self.clock())
        return [(each.area, each.block.segment) for each in blocks]

    def start_attempt(self):
        self.planner.request_path(PATH, [3, 4])
        assert self.get_requests() == [Wait((0, 2), 2), Wait((0, 2), 2)]
        self.accept_request(0, Ready())
        self.accept_request(1, Ready())
        assert self.get_requests() == ATTEMPT

    def obtain_path(self):
        self.start_attempt()
        for area in (0, 1, 1):
            self.accept_request(area)


@pytest.fixture(autouse=True)
def order_areas_by_index(monkeypatch):
    monkeypatch.setattr(Planner, "_get_cluster_id", lambda _, index: bytes([index]))


@pytest.fixture
def script():
    return Script()


def test_only_part_takes_the_marks_up_to_the_border_and_then_the_next_area_is_asked(script):
    script.planner.request_path(PATH, [1, 3, 4])
    assert script.get_requests() == [Enter((0, 2), 2), None]
    script.accept_request(0)
    assert script.get_requests() == [None, Enter((0, 2, 4), 6)]
    script.accept_request(1, OBSTRUCTED, (0, 2))
    assert (script.get_requests(), script.list_permitted()) == ([None, None], PATH[:4])


def test_parts_are_permitted_only_together(script):
    script.start_attempt()
    script.accept_request(0)
    assert script.list_permitted() == PATH[:1]
    script.accept_request(1)
    assert script.list_permitted() == PATH[:4]
    assert script.get_requests() == [None, Enter((0, 2, 4), 6)]


@pytest.mark.parametrize(
    ("ends", "expected"),
    [
        ((OBSTRUCTED, Ready()), (Claim, Wait)),
        ((DUE, Ready()), (Claim, Wait)),
        ((Ready(), DUE), (Claim, Claim)),
        ((DUE, DUE), (Claim, Wait)),
        ((Due(1, AwaitingClear()), Ready()), (Claim, Claim)),
        ((QUEUED, Ready()), (Wait, Wait)),
        ((Ready(), QUEUED), (Claim, Wait)),
        ((OBSTRUCTED, OBSTRUCTED), (Wait, Wait)),
    ],
)
def test_part_is_claimed_only_if_the_other_one_allows_it(script, ends, expected):
    script.planner.request_path(PATH, [3])
    for area, end in enumerate(ends):
        script.accept_request(area, end)
    assert tuple(type(train.request) for train in script.trains) == expected


def test_attempt_waits_for_the_claim_with_the_lowest_cluster_id(script):
    script.planner.request_path(PATH, [3])
    script.accept_request(0, Ready())
    script.accept_request(1, DUE)
    script.notify_train(1)
    script.accept_request(1, Ready())
    assert script.get_requests() == [Claim((0, 2), 2), None]
    script.accept_request(0, Ready())
    assert script.get_requests() == ATTEMPT


@pytest.mark.parametrize("cause", ["obstacle", "silence", "other stretch", "stop", "lapse"])
def test_failed_attempt_gives_its_blocks_back(script, cause):
    script.start_attempt()
    script.accept_request(0)
    if cause == "obstacle":
        script.accept_request(1, OBSTRUCTED)
    elif cause == "silence":
        script.clock.now_ms += 1_000
        script.planner.request_path(PATH, [3, 4])
    elif cause == "other stretch":
        script.planner.request_path(PATH, [4])
    else:
        script.notify_train(0)
        script.clock.now_ms += 20_000 * (cause == "lapse")
        script.accept_request(0, stop_order=1 if cause == "stop" else None)
    expected = Wait((0, 2), 2) if cause == "obstacle" else Release((), (0, 2))
    assert script.get_requests() == [Release((0,), (2,)), expected]
    assert len(script.list_permitted()) <= 1
    if cause == "obstacle":
        script.accept_request(0)
        assert script.get_requests()[0] == Wait((0, 2), 2)


def test_attempt_keeps_a_block_whose_switch_is_moving(script):
    script.start_attempt()
    script.accept_request(1, is_stopped=True)
    assert script.get_requests() == [ATTEMPT[0], None]


def test_derived_request_has_the_lifetime_of_the_applications_request(script):
    script.planner.request_path(PATH, [1, 4])
    script.clock.now_ms += 15_000
    script.accept_request(0)
    script.accept_request(1)
    script.clock.now_ms += 4_999
    assert script.list_permitted(PATH[2:3]) == PATH[2:]
    script.clock.now_ms += 1
    assert script.list_permitted(PATH[2:3]) == []


def test_lapsed_area_ends_the_permission_at_a_mark_and_under_any_part_of_the_train(script):
    script.obtain_path()
    script.clock.now_ms += 20_000
    script.planner.request_path(PATH, [0, 3, 4])
    script.accept_request(0)
    assert script.list_permitted() == PATH[:1]
    assert script.list_permitted(PATH[1:2]) == PATH[1:2]
    script.clock.now_ms += 20_000
    script.planner.request_path(PATH, [0, 3, 4])
    script.accept_request(1)
    assert script.list_permitted(PATH[2:3]) == PATH[2:]
    assert script.list_permitted(PATH[1:3]) == []
    assert script.list_permitted(PATH[1:2]) == []


def test_stop_of_an_area_applies_only_to_a_train_that_holds_a_block_there(script):
    script.planner.request_path(PATH, [1, 4])
    script.accept_request(0)
    script.accept_request(1, OBSTRUCTED, stop_order=1)
    assert script.list_permitted() == PATH[:2]


def test_stop_in_a_superseded_reply_applies_in_all_areas(script):
    script.obtain_path()
    script.notify_train(1)
    sent = script.trains[1].pending.input
    script.planner.request_path(PATH, [3, 4])
    script.accept_request(1, stop_order=1, sent=sent)
    assert script.list_permitted() == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/notified-events.md")
def test_repetition_extends_a_network_train_although_an_equal_request_follows(script):
    script.planner.request_path(PATH, [1, 3, 4])
    script.accept_request(0, OBSTRUCTED)
    script.notify_train(0)
    sent = script.trains[0].pending.input
    script.planner.request_path(PATH, [1, 3, 4])
    script.accept_request(0, sent=sent)
    assert script.list_permitted() == PATH[:2]


def test_equal_request_follows_the_answer_to_an_earlier_one(script):
    for _ in range(2):
        script.planner.request_path(PATH[:2], [1])
    script.accept_request(0)
    assert (script.get_requests(), script.list_permitted()) == ([Enter((0, 2), 0), None], PATH[:2])
    script.accept_request(0)
    assert script.get_requests() == [None, None]


def test_answer_to_an_earlier_equal_request_does_not_answer_the_call(script):
    for _ in range(2):
        script.planner.request_path(PATH[:2], [1])
    for is_current in (False, True):
        script.accept_request(0)
        assert script.planner.areas[0].is_current == is_current


def test_stored_stop_ends_while_each_answer_follows_the_next_call(script):
    script.planner.request_path(PATH[:2], [1])
    for stop_order in (1, None):
        script.planner.request_path(PATH[:2], [1])
        script.accept_request(0, stop_order=stop_order)
        assert script.get_requests()[0] is not None
        assert script.planner.find_stop_to_store(0) is (stop_order is not None)


def test_stop_of_an_area_beyond_a_gap_applies_after_a_restart():
    script = Script([(0,), None])
    script.planner.restore_stop(1)
    script.planner.request_path(PATH, [3])
    certify_input(script.trains[1], outcome=SessionOutcome.SESSION_MISMATCH, session=0)
    script.certify_reply(1, Described(), (0,), stop_order=1)
    script.accept_request(0)
    assert (script.get_requests()[1], script.list_permitted()) == (Enter((0,), 0), [])


def test_recall_ends_the_requests_for_more_track(script):
    script.planner.request_path(PATH, [1, 4])
    script.accept_request(0, Obstructed(1, Held(RECALL_HOLDER)), (0, 2))
    assert (script.get_requests(), script.list_permitted()) == ([None, None], PATH[:2])


def test_part_of_an_earlier_process_is_given_back_once_the_areas_before_it_have_answered():
    script = Script([None, (0, 2)])
    script.planner.request_path(PATH, [3])
    assert script.get_requests() == [None, Enter((0, 2), 0)]
    script = Script([(0,), (0, 2)])
    script.planner.request_path(PATH, [3])
    assert script.get_requests() == [Wait((0, 2), 2), WITHOUT_PART[1]]


def test_block_in_which_the_train_may_be_braking_is_kept_after_a_gap(script):
    script.obtain_path()
    script.notify_train(0)
    script.accept_request(0, OBSTRUCTED)
    script.planner.request_path(PATH, [3, 4])
    assert script.get_requests() == [Enter((0, 2), 2), Enter((0, 2, 4), 0)]


def test_refusal_that_blocks_a_release_is_followed_by_the_release_alone():
    script, path = Script([(0, 2, 4), ()]), [(0, 4), (0, 6), (0, 0)]
    script.planner.request_path(path[:1], [])
    script.planner.request_path(path, [2])
    assert script.get_requests()[0] == Enter((4, 6, 0), 4)
    script.certify_reply(0, Refused(HeldBlockAfterGap(2)), (0, 2, 4))
    assert script.get_requests()[0] == Enter((4,), 0)
    script.accept_request(0)
    assert script.get_requests()[0] == Enter((4, 6, 0), 4)


def test_request_survives_replace_keys_without_restoring_a_released_block(script):
    script.obtain_path()
    script.planner.request_path(PATH[1:], [3])
    train = script.trains[0]
    train.replace_keys(dataclasses.replace(train.keys))
    script.open_session(0, (0, 2))
    assert script.get_requests()[0] == Enter((2,), 0)
    assert script.planner.areas[0].held_blocks.keys() == {1}


def test_empty_path_releases_the_block_that_a_stop_would_keep(script):
    script.obtain_path()
    script.notify_train(0)
    script.accept_request(0, stop_order=1)
    script.planner.request_path(PATH[2:], [2])
    assert script.get_requests()[0] == Enter((2,), 0)
    script.planner.request_path([], [])
    assert script.get_requests() == [Deregister()] * 2


def test_block_of_a_successful_attempt_is_not_released_as_unused(script):
    script.obtain_path()
    script.planner.request_path(PATH[2:], [2])
    assert script.get_requests()[0] == Release(())


def test_block_that_is_kept_for_a_stop_ahead_is_at_the_border(script):
    script.obtain_path()
    script.notify_train(1)
    script.accept_request(1, stop_order=1)
    script.planner.request_path(PATH[:2], [1])
    assert script.get_requests()[1] == Enter((0,), 0)


def test_stop_outlasts_a_deregistration_that_its_area_has_not_answered(script):
    script.obtain_path()
    script.notify_train(0)
    script.accept_request(0, stop_order=1)
    script.planner.request_path([], [])
    script.accept_request(1)
    script.planner.register_path(PATH[2:3])
    script.accept_request(1)
    assert script.list_permitted(PATH[2:3]) == []
    script.accept_request(0, stop_order=1)
    assert script.list_permitted(PATH[2:3]) == PATH[2:3]


def test_deregistration_reaches_every_area_once_and_before_the_next_journey(script):
    script.planner.request_path([], [])
    assert script.get_requests() == [Deregister()] * 2
    script.accept_request(0)
    script.planner.request_path([], [])
    assert script.get_requests() == [None, Deregister()]
    script.planner.register_path(PATH[1:3])
    assert script.get_requests() == [Register((2,)), Deregister()]
    script.accept_request(1)
    assert script.get_requests() == [Register((2,)), Register((0,))]
    assert not script.planner.is_deregistering(1)


@pytest.mark.parametrize(("segments", "expected"), [((), Deregister()), ((0,), None)])
def test_restored_deregistration_is_sent_unless_the_train_holds_a_block(segments, expected):
    script = Script([(0,), None])
    script.planner.restore_deregistration(1)
    script.open_session(1, segments)
    assert script.get_requests() == [None, expected]


def replace_keys_after_deregistration(script, sessions, segments):
    """Return the request that area 1 gets once the opens have shown `sessions` and `segments`."""
    script.planner.request_path([], [])
    script.accept_request(0)
    script.planner.register_path(PATH[1:2])
    script.accept_request(0)
    train = script.trains[1]
    train.replace_keys(dataclasses.replace(train.keys, generation=1))
    for session in sessions:
        certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=session)
        script.planner.request_path(PATH[1:3], [1])
    script.certify_reply(1, Described(), segments)
    return script.get_requests()[1]


@pytest.mark.parametrize(("sessions", "segments"), [([0], (0,)), ([0, 0], ()), ([0, 0], (0,))])
def test_deregistration_outlasts_a_rotation_and_a_revocation(script, sessions, segments):
    assert replace_keys_after_deregistration(script, sessions, segments) == Deregister()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no answer shows a later journey")
def test_deregistration_spares_the_blocks_of_a_process_that_has_taken_over(script):
    assert replace_keys_after_deregistration(script, [0, 1], (0,)) != Deregister()


def test_path_without_a_held_segment_releases_nothing(script):
    script.planner.request_path(PATH[2:], [2])
    assert script.get_requests() == [None, Move((0, 2, 4), 0)]
    script.certify_reply(1, Refused(NotRegistered()), ())
    assert script.get_requests() == [None, None]


def test_new_process_waits_1_s_for_a_stop_of_a_slower_area():
    script = Script([(0,), None])
    script.planner.request_path(PATH[:2], [1])
    script.accept_request(0)
    script.clock.now_ms += 999
    assert script.list_permitted() == []
    script.clock.now_ms += 1
    assert script.list_permitted() == PATH[:2]


def test_part_that_the_reply_to_a_claim_shows_as_held_is_given_back(script):
    script.planner.request_path(PATH, [3])
    script.accept_request(0)
    assert script.get_requests()[0] == WITHOUT_PART[0]
    assert script.list_permitted() == PATH[:1]


def test_near_half_of_an_earlier_process_is_given_back_once_the_far_area_has_answered():
    script = Script([(0, 2), None])
    script.planner.request_path(PATH, [0, 3])
    script.accept_request(0)
    assert script.get_requests() == [None, None]
    script.open_session(1, ())
    assert script.get_requests() == [WITHOUT_PART[0], Wait((0, 2), 2)]


@pytest.mark.parametrize(
    ("far_segments", "expected"),
    [((), [None, Move((0, 2), 0)]), ((0,), [Release(()), Enter((0, 2), 2)])],
)
def test_path_in_an_area_that_has_not_answered_releases_nothing(far_segments, expected):
    script = Script([(0, 2), None])
    script.planner.request_path(PATH[2:4], [1])
    assert script.get_requests() == [None, None]
    script.open_session(1, far_segments)
    assert script.get_requests() == expected


@pytest.mark.parametrize(
    ("mark", "expected"), [(1, [Enter((0, 2), 2), None]), (3, [Enter((0,), 0), None])]
)
def test_stopped_block_prevents_only_a_stretch_with_a_part_in_another_area(script, mark, expected):
    script.planner.request_path(PATH[:1], [])
    script.accept_request(0, is_stopped=True)
    script.planner.request_path(PATH, [mark])
    assert script.get_requests() == expected


@pytest.mark.parametrize("is_noticed", [False, True])
def test_block_under_the_rear_permits_nothing_after_a_takeover(script, is_noticed):
    script.obtain_path()
    script.clock.now_ms += 21_000
    train, mismatch = script.trains[1], SessionOutcome.SESSION_MISMATCH
    if is_noticed:
        certify_input(train, sent=train._start_probe(), outcome=mismatch, session=2)
        script.planner.spread_fence()
    train.replace_keys(dataclasses.replace(train.keys, generation=int(is_noticed)))
    certify_input(train, outcome=mismatch, session=0 if is_noticed else 2)
    script.certify_reply(1, Described(), (0, 2, 4))
    script.planner.request_path(PATH[1:], [3])
    script.accept_request(1)
    assert script.list_permitted(PATH[2:3]) == PATH[2:]
    assert script.list_permitted(PATH[1:3]) == []


@pytest.mark.parametrize(("silence_ms", "is_permitted"), [(19_000, True), (21_000, False)])
def test_block_under_the_rear_needs_an_unlapsed_permission(script, silence_ms, is_permitted):
    script.obtain_path()
    script.clock.now_ms += silence_ms
    script.planner.request_path(PATH[1:], [3])
    script.accept_request(1)
    assert script.list_permitted(PATH[2:3]) == PATH[2:]
    assert script.list_permitted(PATH[1:3]) == PATH[1:] * is_permitted


def test_process_that_one_area_has_fenced_opens_no_session_in_another():
    script = Script(((0,), None))
    probe, mismatch = script.trains[0]._start_probe(), SessionOutcome.SESSION_MISMATCH
    certify_input(script.trains[0], sent=probe, outcome=mismatch, session=2)
    script.planner.spread_fence()
    certify_input(script.trains[1], outcome=mismatch, session=1)
    assert script.trains[1].pending.input.session == PROBE_SESSION


def test_process_that_has_not_noticed_a_takeover_confirms_its_session_before_a_late_open():
    script = Script(((0,), None))
    script.clock.now_ms += 12_000
    certify_input(script.trains[1], outcome=SessionOutcome.SESSION_MISMATCH, session=1)
    assert script.trains[1].pending.input.session == PROBE_SESSION


@pytest.mark.parametrize(
    ("other_session", "expected"), [(1, 1), (2, PROBE_SESSION), (None, 1)], ids=str
)
def test_late_open_follows_a_confirmation_or_its_timeout(other_session, expected):
    script, mismatch = Script(((0,), None)), SessionOutcome.SESSION_MISMATCH
    other, train = script.trains
    script.clock.now_ms += 1_000
    earlier_probe = other._start_probe()
    script.clock.now_ms += 1
    certify_input(train, outcome=mismatch, session=1)
    certify_input(other, sent=earlier_probe, outcome=mismatch, session=1)
    assert script.planner.confirm_sessions() == {0}
    probe = other.poll_probe()
    assert (probe.session, train.pending.input.session) == (PROBE_SESSION, PROBE_SESSION)
    if other_session is None:
        script.clock.now_ms += 5_000
    else:
        certify_input(other, sent=probe, outcome=mismatch, session=other_session)
    assert script.planner.confirm_sessions() == set()
    assert train.pending.input.session == expected


def test_late_open_that_follows_the_stored_session_needs_no_confirmation():
    script = Script(((0,), None))
    train = script.trains[1]
    script.planner.restore_session(1, SessionId(train.cluster.epoch + 1, 0, 3))
    script.clock.now_ms += 12_000
    certify_input(train, outcome=SessionOutcome.SESSION_MISMATCH, session=3)
    assert train.pending.input.session == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/late-opens.md")
def test_process_that_is_cut_off_from_its_sessions_fences_no_successor():
    script = Script(((0,), None))
    script.clock.now_ms += 12_000
    certify_input(script.trains[1], outcome=SessionOutcome.SESSION_MISMATCH, session=1)
    script.clock.now_ms += 60_000
    script.planner.confirm_sessions()
    assert script.trains[1].pending.input.session == PROBE_SESSION


def test_attempt_outlasts_a_request_of_the_application_if_its_areas_answer_slowly(script):
    script.planner.request_path(PATH, [3, 4])
    script.clock.now_ms += 1_400
    script.accept_request(1, Ready())
    script.clock.now_ms += 1_400
    script.accept_request(0, Ready())
    script.clock.now_ms += 1_100
    script.planner.request_path(PATH, [3, 4])
    assert script.get_requests() == ATTEMPT
    script.clock.now_ms += 7_000
    script.planner.request_path(PATH, [3, 4])
    assert script.get_requests() == [Release((0,), (2,)), Release((), (0, 2))]


def test_reversal_across_a_border_needs_the_answers_of_both_areas(script):
    script.obtain_path()
    path = [(1, 1), (0, 3)]
    script.planner.request_path(path, [1])
    script.accept_request(0)
    assert script.list_permitted(path) == []
    script.accept_request(1)
    assert script.list_permitted(path) == path
