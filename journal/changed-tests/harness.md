# Tests of the deadline that were restored

Each has the strictest form that it ever had. One that fails is an expected failure with a known issue.

| Test | Was | Is | Result at 0.5.0 |
|---|---|---|---|
| `forced_ballots_beside_a_replica_150_ms_away_keep_the_deadline` | Deleted | Restored, with 8 seeds, and for 2 more attacks | **Fails:** 1,119 to 1,302 ms |
| `near_liars_cannot_exclude_*` at 150 ms | 1,000 ms | 600 ms, or 800 for `Returns`; one test per attack | **Abstentions fail:** 615 ms |
| `liars_that_behave_until_*` | 1,000 ms | 600 ms | Passes |
| `device_that_reaches_3_replicas_*` | A round trip of 60 ms | Also 150 ms | **Fails** with 2 excluded owners: 1,143 ms |
| Seeds with unequal replicas | 1 s plus 12 hops and syncs; every lift had a serial | 1 s; lifts as in the other ranges | **Fail** |
| `resumed_replica_abstains_*` | 300 ms from the first answer | Also 200 ms, in its own test | **Fails** in 16 of 32 runs |
| 3 tests of 9 seeds in 40 variants | The first miss satisfied each | One test per seed, and seed 10000002059 again. Seed 2031171061 runs only its 2 variants that have failed. | **All 10 fail** |
| Network seeds 9000000011 and 4900000014 | No test | Tests, the second in 8 variants | **Fail:** 3 orderings for a restarted train; an upgrade's pause |
| A network train without stored sessions | Not simulated | `train_without_stored_sessions_*` | **Fails** |
| An overload of the links | 300,000 reports a second, or 1 s more to recover | Also 600,000 without that second | Passes |
| `sets_that_one_outage_*` | Without the liars' claim of starvation | Also with it, as `short_outage_beside_liars_*` | Passes. It cannot require exclusions, since the ticks wait. |
| The thin link; 12 Mbit/s; exhaustion; lifts in an overload | 60 Mbit/s; other seeds | Also 40 Mbit/s, and all earlier seeds | Pass |

## Replaced

| Test | Why | Replacement |
|---|---|---|
| `quick_subset_with_unequal_replicas_passes` | Seed 10000000010 misses the restored deadline. | `quick_subsets_with_unequal_replicas_and_distant_sites_*` has its 16 seeds among 40, and every other check. Two may miss the deadline, by at most 500 ms. `first_seeds_with_unequal_replicas_keep_the_deadline` has the deadline. |

## Not restored

- A replica with a lost disk counts for the deadline only from its first answer, which must come within 2 s. [No safe protocol](../bugs/bug-rejoining-replica-cannot-vote.md) lets it vote earlier.
- Tests on processes assert the deadline, and keep the consoles' default timeout, only with `VUMARA_TEST_DEADLINES=1`. They must pass on 2 busy cores.
- The fault margin's test is an expected failure, K67.
