# A change could never be confirmed beside many restrictions

- **Found by:** A model tester.
- **Symptom:** With 3,072 restrictions and round trips of 33 ms, both confirmations took 102 s and had expired, in a window of 1 h.
- **Cause:** The search for ending restrictions takes a query for each. The proposal was dated before it, and a date over 64 steps old becomes 0.
- **Fix:** The proposal is dated after the search, less the earlier waits and each query's time beyond 1 s, so an outage still counts. The search also rereads the list until no serial is new: it had
  missed restrictions that were imposed meanwhile. A query for the restrictions of some blocks would be faster, but needs a change of the replicas.
- **Test:** `search_of_many_restrictions_does_not_count_against_the_confirmation_window` in `crates/cli/tests/dispatch_changes.rs`, and `scan_finds_a_restriction_that_is_imposed_or_replaced_meanwhile`.
- **Cost:** One more pass over the list. Two dispatchers' calls can be further apart than the window, by the difference of their searches.
