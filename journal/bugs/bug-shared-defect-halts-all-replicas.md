# A panic of the watcher, or one long reply, would have halted all replicas

- **Found by:** A model tester, by reading. No input is known that reached either.
- **Symptom:** All 7 replicas would fail at the same batch, and again at every replay.
- **Cause:** The watcher grants nothing and is the same on all replicas, but its panic counted as a failure of execution. So did a reply above 20,000 bytes, and the longest has 19,990.
- **Fix:** A watcher that panics is discarded, built again within 256 batches, and then notifies every train. A query whose reply is too long gets a refusal. Other commands' replies are bounded by the command's own size.
- **Test:** `a_panic_of_the_watcher_stops_no_answer` and `an_oversized_reply_to_a_query_becomes_a_refusal` in `crates/execution/tests/replica/failures.rs`, and the test in `watcher/guard.rs`.
  The case `OversizedReply` of `failed_batch_releases_no_answer_*` now sends a command that is no query, with the same assertions.
- **Cost:** Without a watcher, stops and handovers wait for a train's period.
