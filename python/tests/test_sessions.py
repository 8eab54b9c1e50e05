"""Opens that follow a refusal, or that race with another process."""

import pytest
from mock_replicas import ManualClock, certify_input, create_context, derive_keys

from vumara import Dispatcher
from vumara.wire import SessionOutcome


@pytest.mark.parametrize("outcome", [SessionOutcome.KEYS_REVOKED, SessionOutcome.LAYOUT_MISMATCH])
def test_refusal_of_an_earlier_open_is_forgotten(outcome):
    dispatcher = Dispatcher(create_context(ManualClock()), derive_keys(6))
    certify_input(dispatcher, outcome=outcome, session=0)
    dispatcher.reopen_session()
    certify_input(dispatcher)
    assert dispatcher.is_idle
    assert (dispatcher.is_revoked, dispatcher.has_layout_mismatch) == (False, False)
