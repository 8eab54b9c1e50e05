# A replica that was cut off added up the votes of successive liars

- **Found by:** A model's code review.
- **Symptom:** In a unit test, replica 0 decided a ballot that its peers could reject, from the votes of 2 pairs of liars 60 s apart.
- **Cause:** A verified statement never expires, because it is evidence that peers and logs pass on.
- **Fix:** The statements stay undated, and applying a tick needs [dated reports](../../docs/design.md#recovery) of 5 replicas: either the tick's liars
  all still count as faulty, or a correct replica has applied the same sets. It does not matter who collected the statements.
- **Test:** `statements_of_successive_liars_decide_no_split_ballot` and the two after it in `consensus/src/node/confirmation_tests.rs`. It now asserts on
  the applied tick, and also tries false and delayed reports.
- **Cost:** Heartbeats keep their size, since an age now takes 4 bytes, and have up to 524 more for a replica that asks. A replica that hears fewer than 3 peers, or only over round trips above 1 s, applies
  no tick. That includes the last 128 ticks of its own log after a restart.

## Rejected

| Option | Why |
|---|---|
| Let verified statements expire | A repaired liar serves its predecessor's logged vote again, as a fresh one. |
| Count a late statement only if 3 peers pass it on | Correct peers hold different quorums, so no 5 statements need have 3 holders. |
| Let a late replica wait for a finality certificate | In a quorum of exactly 5, that certificate needs its own vote. |

## Limits

A replica that holds a false decision leaves that tick only by a later certificate or checkpoint. A peer that has skipped a tick by a checkpoint cannot confirm it.
`vumara recover` reads logs without any confirmation.

## What the first encodings showed

Longer heartbeats redraw every simulated run on limited links, and some named schedules pass only for most draws. No test was changed, and these misses are not fixed.

| Extra bytes | Test | Result |
|---|---|---|
| 22 | `requests_cannot_fill_a_slow_link` | 152 ms against 120 ms; no tick waited for a confirmation. Without this fix, at least 4 of 72 seeds exceed that limit too. |
| 11 | `requests_keep_the_deadline_while_the_links_are_overloaded` | The new cluster's first answer missed the deadline; no tick waited for a confirmation. |
| 11 | `replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them` | 609 ms against 500 ms; only the cluster's first tick waited for a confirmation. |

## Measured cost

`scripts/benchmark.py` at 1x on a 32-core AMD EPYC. Each pair of builds alternated 3 times. `f5f4c90` has this fix and others.

| Figure | `8392d80` | `ca81fa7` | `ca81fa7`, second pair | `f5f4c90` |
|---|---|---|---|---|
| Longest wait with 2 liars, one machine, ms | 42, 54, 145 | 53, 42, 52 | 55, 50, 64 | 51, 46, 47 |
| The same on four sites, ms | 189, 116, 117 | 154, 120, 122 | 122, 121, 123 | 136, 126, 118 |
| p50 without faults, ms | 3.7, 3.6, 3.7 | 3.6, 3.7, 3.7 | 3.7, 3.7, 3.6 | 3.8, 3.6, 3.6 |
| Cores per replica | 1.36, 1.30, 1.34 | 1.29, 1.33, 1.35 | 1.40, 1.37, 1.33 | 1.40, 1.30, 1.34 |
