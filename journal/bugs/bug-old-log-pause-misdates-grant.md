# Queries by time were wrong around a pause in a log of commit 8392d80

- **Found by** a model tester, in 2 of 3 runs.
- **Symptom:** For the first 0.6 s of an 8 s pause under that release, `audit holder --at` named a train whose grant was decided after the pause,
  and `export --from` omitted the grant. Both exited with 0.
- **Cause:** The [pause detection](bug-pause-misdates-audit-queries.md) assumed 32 open ticks. That release opened up to 128.
- **Fix:** It assumes 128 for batches of version 2, and for the ticks after the last one that the old release can have labelled. So many ticks of
  16 ms exceed the 2 s tolerance without any pause. Short jumps therefore count as a pause only above 20 ms per tick, or every query about an idle
  cluster's old log could be refused.
- **Tests:** `a_pause_under_version_2_covers_128_ticks`; `the_longest_ticks_of_version_2_are_no_pause` guards against false refusals.
- **Cost:** In old logs, queries are refused for 96 more ticks before a pause and before the log's end. Consecutive pauses of under 2 s each can
  still shift a time there by 20 ms per open tick, because labels cannot tell them from slow ticks.
