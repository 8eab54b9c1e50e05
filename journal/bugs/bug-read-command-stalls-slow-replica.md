# A read-only command stopped a slow replica from voting

- **Found by:** A model tester.
- **Symptom:** With 2 replicas down and one executing slowly, `vumara keys list` made every train wait 7 to 11 s.
- **Cause:** Ordering took every cluster command for a key replacement, and so signed at most 2,048 ticks above it until it was executed.
- **Fix:** The key schedule decodes the command. Only the last part of a proposal counts, and a proposal of one part only if it has a new key.
- **Test:** `layout_change_does_not_stop_a_slow_replica_in_a_quorum_of_five` in `schedules/changes.rs`.
- **Cost:** Ordering decodes cluster commands.

## A key's proposal still stopped it for 5.7 s

- **Cause:** It could learn the outcome only from the next periodic checkpoint, up to 8 s later.
- **Fix:** All replicas take a checkpoint within 512 ticks of a command that may replace a key, and the slow one fetches it.
- **Test:** `national_load_keeps_the_deadline_when_a_key_is_proposed_to_a_slow_quorum_of_five`.
- **Cost:** A faulty dispatcher can cause a checkpoint every 512 ticks. Writing, fetching and restoring it must take under 1,536 ticks, which is 3 s by default.
