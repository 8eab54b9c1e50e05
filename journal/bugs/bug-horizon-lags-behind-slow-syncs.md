# One disk that suddenly became slow cost 5 syncs instead of 4

- **Found by:** A model's code review, in a test whose warm-up had been added after it failed.
- **Symptom:** With exactly 5 voters, one of which starts to take 250 ms per sync, a report waited 1,212 ms.
- **Cause:** The durable horizon leads the open ticks by twice as many as opened during a recent sync. When the ticks wait for this replica's own votes, none
  opens during a sync, and up to 32 open at its end. So the horizon rose by one tick in one sync, and the replica's sets needed a further one.
- **Fix:** A sync counts as at least the ticks that its duration covers at the longest interval.
- **Test:** `slow_syncs_of_one_among_exactly_five_replicas_cost_4_syncs_from_their_onset`, unchanged.
- **Cost:** After syncs of 32 ms or more, a successor that resumes abstains from 2 more ticks per 32 ms.
