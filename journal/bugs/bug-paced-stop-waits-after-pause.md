# A long stop waited after a pause of replicas

- **Found by:** A model tester, in the fix for [slow links](bug-slow-link-starves-long-frames.md).
- **Symptom:** A console reached 3 replicas, of which two paused for 1.2 and 2.7 s. Its stop of 300 blocks executed 5.8 s after the pauses.
- **Cause:** Both clients took the pause for the command's transfer time, and sent no copy for twice as long.
- **Fix:** Only the time of a repeated copy, which follows a response of the replica, delays the next one. The stop then executed within 0.74 s in 5 of 5 runs.
- **Test:** `pause_of_a_replica_does_not_delay_the_next_copy` in `crates/client/tests/slow_links.rs`.
- **Cost:** A slow link may carry one more copy per replica.
- **Later:** A pause during a repeated copy needed [another fix](bug-overlapping-pauses-delay-stop.md), which replaced this one.
