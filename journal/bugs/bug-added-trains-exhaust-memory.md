# One change could exhaust every replica's memory

- **Found by:** A model tester, by reading the code.
- **Symptom:** `--add-trains=400000` raised each replica's peak memory from about 32 MiB to between 271 and 325 MiB. One change could add 16 million, which would take about
  11 GiB; that was not run. A replica that lacks it would fail again at each replay, and no change deletes a device.
- **Cause:** The only limit was 50 million identifiers in all. The size of a change limits its added blocks, but a device count is one number.
- **Fix:** One change adds at most 65,536 trains and as many dispatchers, which takes about 45 MiB. `change prepare` and the replicas refuse more. Stored batches of version 2 replay as before.
- **Test:** `one_change_adds_at_most_65536_trains_and_65536_dispatchers` in `crates/execution/tests/replica/reconfiguration.rs`, which failed before.
- **Cost:** A larger addition needs several changes. Repeated ones can still exceed a machine's memory, but only gradually.
