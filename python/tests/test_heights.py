"""The warm-up of a client's certified heights."""

from types import SimpleNamespace

from vumara.heights import CertifiedHeights


def test_warm_up_counts_from_a_late_first_answer():
    heights = CertifiedHeights(SimpleNamespace(report_interval_ms=2000, report_max_age_ms=8000))
    # The second input follows a pause that is longer than the window.
    for sent_ms, answered_ms, height in [(0, 2_900, 10), (20_000, 20_900, 20)]:
        heights.record_answer(answered_ms, sent_ms, height)
        heights.record_answer(answered_ms + 2, answered_ms + 1, height + 1)
        assert heights.is_warming_up(answered_ms + heights.warm_up_ms - 1)
        assert not heights.is_warming_up(answered_ms + heights.warm_up_ms)


def test_outage_restarts_the_warm_up_and_a_long_round_trip_does_not():
    for latency_ms in (1_500, 2_900):
        heights = CertifiedHeights(SimpleNamespace(report_interval_ms=2000, report_max_age_ms=8000))
        heights.record_answer(10, 0, 10)
        heights.record_answer(500 + latency_ms, 500, 11)
        heights.round_trip_ms = latency_ms
        heights.record_answer(500 + 2 * latency_ms, 500 + latency_ms, 12)
        end_ms = 500 + latency_ms + heights.warm_up_ms
        assert heights.is_warming_up(end_ms - 1)
        assert not heights.is_warming_up(end_ms)


def test_second_of_two_equal_outages_restarts_the_warm_up():
    heights = CertifiedHeights(SimpleNamespace(report_interval_ms=2000, report_max_age_ms=8000))
    for height, (sent_ms, answered_ms) in enumerate([(0, 10), (500, 2_500), (2_500, 4_500)], 1):
        heights.record_answer(answered_ms, sent_ms, height)
    assert heights.is_warming_up(4_500 + heights.warm_up_ms - 1)
