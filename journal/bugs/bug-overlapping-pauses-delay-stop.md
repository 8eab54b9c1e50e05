# A long stop still waited after overlapping pauses

- **Found by:** A model's review of [the first fix](bug-paced-stop-waits-after-pause.md).
- **Symptom:** A console reached 3 replicas. One paused for 3.5 s, and another from 0.15 to 2.5 s. In 5 of 6 runs, a stop of 300 blocks was answered
  3.6 to 4.0 s after the pauses.
- **Cause:** A pause that began after the first copy still counted as the transfer time of the second.
- **Fix:** Both clients also ping before a long copy. A slow link spreads the two Pongs, and a paused replica sends them together. The transfer time
  counts up to 7 times that spread, since 7 connections share the link. This replaces the exception for a first copy. The stop was then answered within
  0.43 s in 6 of 6 runs with Python.
- **Test:** `pause_during_a_repeated_copy_does_not_delay_the_next_one` in `crates/client/tests/slow_links.rs`, and
  `test_only_a_slow_copy_delays_the_next_one_and_a_pause_does_not` in `python/tests/test_slow_links.py`.
- **Cost:** One more Ping per long copy.
