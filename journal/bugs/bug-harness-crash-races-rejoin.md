# Five fault tests raced a rejoin against real time

- **Found by:** A model's runs of the tests on an overloaded machine.
- **Symptom:** `wiped_replicas_recover` and `corrupted_replicas_recover` each ended once with thousands of unanswered inputs.
- **Cause:** The tests were wrong. They crashed 2 replicas for good at a fixed time, 5.8 s after 2 others had lost their disks. The machine had produced only 146 and 166 batches in
  the whole run, and the emptied replicas had needed over 4 s just to catch up. With 3 replicas left that can vote, [a halt is required](bug-third-lost-vote-history.md).
- **Fix:** `after_voting` holds the schedule until the named replicas vote, for up to 120 s. The three disk tests, `repaired_flooders_complete_every_quorum` and
  `a_wiped_replica_recovers_among_liars_and_then_completes_the_quorum` use it. Their times and assertions are unchanged, so a replica that does not rejoin still fails them.
  The simulator asserts a rejoin's duration, in virtual time.
- **Test:** `a_fault_waits_until_its_required_replicas_vote` schedules the crash 10 ms after the restart. All six tests passed 20 runs on 2 busy cores.
- **Cost:** None in the product.
