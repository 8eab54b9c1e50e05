"""The warm-up of a client's certified heights."""

from types import SimpleNamespace

from vumara.heights import CertifiedHeights


def test_warm_up_counts_from_a_late_first_answer():
    heights = CertifiedHeights(SimpleNamespace(report_interval_ms=2000, report_max_age_ms=8000))
    # The second input follows a pause that is longer than the window.
    for sent_ms, height in [(0, 10), (20_000, 20)]:
        answered_ms = sent_ms + heights.warm_up_ms
        heights.record_answer(answered_ms, sent_ms, height)
        heights.record_answer(answered_ms + 2, answered_ms + 1, height + 1)
        assert heights.is_warming_up(answered_ms + heights.warm_up_ms - 1)
        assert not heights.is_warming_up(answered_ms + heights.warm_up_ms)
