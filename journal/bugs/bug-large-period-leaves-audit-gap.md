# One large period left a gap in the audit log

- **Found by** a model tester.
- **Symptom:** 24,000 trains sent a request of 509 bytes at once. No replica served that period, the archives skipped it without a message,
  and the observer recorded a gap.
- **Cause:** A response had to reach a batch with its own finalization within the message limit, and was empty otherwise.
- **Fix:** Such a run is served in parts, of which only the last has a finalization. The observer joins each replica's parts, up to twice
  the bytes that a replica retains, and writes nothing before the proof. The archive stores the parts as records, and logs heights that it
  skips.
- **Test:** `serves_a_period_above_the_message_limit_in_parts` (consensus), `serves_the_parts_of_a_run_across_files` (server),
  `joins_the_parts_of_a_run` (observer).
- **Cost:** A faulty replica can make the observer hold up to 256 MiB (2 KiB per device above 131,072 devices) until it is rejected.
