# An overload of the links misses the deadline with a quarter of the seeds

**Open.** The two link-overload tests in `crates/simulator/tests/schedules/load.rs` use one seed, and any change of a message's size draws another run.
A model ran both schedules with more seeds. A miss is a request or command over 1 s during the overload, or any such wait in the second that the test checks afterwards.

| Program | Misses at 300,000 reports a second | Misses at 600,000 | Longest request or command of each run at 300,000, ms |
|---|---|---|---|
| `b7aab04` | 6 of 24 | 5 of 24 | 610 to 1,319; 3 over 1 s |
| With serials | 8 of 12 | 6 of 12 | 807 to 1,453; 7 over 1 s |
| The same, with the earlier rule for probes | 4 of 12 | Not run | 652 to 866 |

There are two causes.

- **The overload itself,** as at `b7aab04`. Mostly a wait of 2 to 5 s ends more than 3 s after the overload. It was not traced, and no fix was tried.
  `every_seed_keeps_the_deadline_in_an_overload_of_the_links` is the expected failure.
- **The probe of a `Lift` without a serial,** which is new. It needs a height from after its call, so it is ordered twice. Sending it first and repeating it after a refusal
  would not help a lift that is rightly refused, and was not built.

The tests therefore have no margin. Two variants of the simulated dispatcher gave the seed at 600,000 a wait of 1,018 and 1,045 ms, where it had been 831 ms.
