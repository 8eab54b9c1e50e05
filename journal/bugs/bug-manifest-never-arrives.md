# Devices never finished fetching a long manifest

- **Found by:** A model tester.
- **Symptom:** On 32 kbit/s, neither client adopted a manifest of 57 KB within 330 s. On a fast link, one of over 512 KiB stalled at 64 parts.
- **Cause:** Clients fetched from all 7 replicas at once, closed a connection whose part queued for 3 s, and began again at offset 0. A replica dropped the 65th request of 100 ms, and the 33rd of an observer, which adds a ping to each.
- **Fix:** Clients fetch from 3 replicas at a time, keep the parts across connections, and wait up to 20 s while other transfers fill the link. A replica pauses the connection before it would drop a request,
  and restarts a transfer whose offset is beyond the end. A stopped replica waits 20 s instead of 2 s after a part.
  One replica at a time needs a timeout that tells a liar from a slow link. Of 3, one is correct. A turn of over 60 s no longer counts, so one correct replica of 7 still suffices.
- **Test:** `a_thin_link_carries_a_long_manifest_at_most_three_times`, `a_long_manifest_arrives_despite_resets_or_six_liars`, `test_long_manifest_crosses_a_thin_link` and `no_request_for_a_part_of_the_longest_statement_is_dropped`.
- **Cost:** In the tester's case, adoption takes 43 to 49 s, where one copy takes 14 s. A manifest of 650 KB takes up to 67 s at 256 kbit/s. A transfer of over 2 minutes runs 7 times in parallel.
