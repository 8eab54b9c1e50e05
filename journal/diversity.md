# Diverse implementations

## Problem

Output voting masks a wrong answer only if at most 2 replicas give it. With one implementation, a defect is
signed 7 times.

## Options

| Option | Verdict |
|---|---|
| 3 implementations over 7 replicas | One runs on 3 replicas and certifies its own defect. |
| 3 implementations voting inside every replica | An infinite loop or abort in one stops every replica. |
| **4 implementations, 2+2+2+1, and a monitor that can only veto** | Chosen. One defect may use up the whole fault margin. |

Replies must match byte for byte, so the specification fixes the precedence of every refusal, and the snapshot
omits expired data. That leaves the implementations free in structure only, so each was given a different technique.

## Disagreements

| Version | First conformance run | Ambiguities reported |
|---|---|---|
| Reference model against the 47 vectors | Passed | |
| `tables` | Passed | None |
| `records` | Passed | None |
| `bitsets` | Passed | None |
| `relations` | Passed | None |

The long differential run (seeds 10,000 to 25,999, 108 million inputs, 103 s on 8 threads) found none either. No rule
changed after the first implementation was started.

We expected disagreements, and meant to use them as a measure of independence. **Zero measures nothing about
independence.** It fits four correct versions, and it fits four versions that read the text in the same way, which is
likely, because one model wrote them all, and the specification, the vectors and the reference model too. A mistake in the
specification is in all of them. Two things do suggest that the tests would have seen a difference: mutation testing
(below), and two seeded defects that the generator finds within 20 histories (a report that expires 1 ms
late, and releases lost on a restore).

A clone detector finds several matching runs of 11 to 16 lines among the four versions and the model, in the trait's
methods and in the handling of commands and restrictions, although no version was written with another in view.

## The oracle for each crate's own tests

| Option | Verdict |
|---|---|
| Compare with the other implementations | Unavailable for the first one, and it makes the four crates depend on each other. |
| Recorded digests of agreed histories | Expected values would come from an implementation's output, and a mismatch would not say what differs. |
| **A reference model whose state is the snapshot** | Chosen. It also lets the generator read the state, and so produce nearly valid inputs. |

The first generator never built an authority of 64 segments in 200 histories, which the coverage check reported.
Now 6% of the histories have few trains and faults on long plain track.

Under mutation testing, the conformance suite alone caught every mutant of `records` and `bitsets` that compiled and terminated. It missed
two of `relations`, which changed only memory use. `tables` was first tested with its own `tests/rules` alone.

Prefetching was added after that run. It reads requests before their validation, yet no conformance test called it, so a panic there on an
invalid segment would have passed the suite. The differential run now prefetches every request, and found no panic. In the repeated mutation
run, the 4 mutants that remove or change a prefetch survive, as they must: no reply depends on one.

## The monitor

- It does not check stops, speed limits or maximal extension. That would make it a fifth implementation that runs on
  all 7 replicas, where any defect stops the service.
- Mutation testing of `crates/authority` with the conformance tests: 150 caught, 14 did not compile, 3 missed. All 3 changed
  when expired releases are pruned, which affects only memory. A test now bounds that table. The one that turns `<` into `<=`
  only prunes 1 ms sooner, and is equivalent.
- Its clone pauses execution for 27 to 56 ms at 50x. We guessed that the cause was one allocation per train, and tried inline
  paths (`SmallVec` of 16). In 3 alternating runs on a loaded machine: 46, 29 and 56 ms before, and 38, 31 and 43 ms after, with
  requests no faster. That is within the noise, so it was not kept. The likely cause is page faults on the 48 MB block table:
  copying the 83 MB of `tables` took 39 to 69 ms into new memory, and 5 to 9 ms into mapped memory.
  Copy-on-write pages, with which `records` clones in 2 to 5 ms, were not tried here.

## Measurements before rules 20 to 22

The long run finds no disagreement in 108 million inputs: 72.4 million reports, 25.8 million requests and
session openings, and 10.0 million commands. Its rarest case, an authority of 64 segments, occurs 2,182 times,
and every ordered pair of implementations exchanges over 11,000 snapshots.

| Mutation testing | Caught | Timed out | Missed | Did not compile |
|---|---|---|---|---|
| `tables` | 151 | 0 | 3 | 44 |
| `records` | 180 | 0 | 0 | 53 |
| `bitsets` | 246 | 2 | 1 | 31 |
| `relations` | 182 | 0 | 0 | 43 |

The 4 missed mutants remove or change a prefetch (`prefetch_requests`, and `BlockTable::get_report`, which only it calls). Its result is
discarded, so they affect only speed. The 2 timeouts are endless loops in `iter_bits`. With cargo-mutants 27.1, all 936 take 23 minutes
in 8 jobs on a loaded 32-core AMD EPYC.

Cost at 50x. The `throughput` example runs 200,000 trains and 3,000,000 blocks on one thread: 1.5 million reports and 100,000
requests per second, each for 8 blocks. These are ranges over 3 runs on a 32-core AMD EPYC whose load average
was 75 to 120 from other work. A replica runs one implementation and the monitor.

| | ns per report | µs per request | Share of a core | Clone, ms | Export, ms | Restore, ms |
|---|---|---|---|---|---|---|
| `tables` | 14 to 16 | 1.8 to 2.2 | 21 to 24% | 9 to 114 | 115 to 159 | 99 to 462 |
| `records` | 3 to 4 | 1.2 to 1.6 | 13 to 17% | 3 to 5 | 25 to 39 | 99 to 132 |
| `bitsets` | 15 to 20 | 1.9 to 2.1 | 21 to 24% | 11 to 51 | 47 to 71 | 113 to 175 |
| `relations` | 12 to 20 | 1.4 to 2.6 | 16 to 29% | 1 to 2 | 43 to 66 | 139 to 251 |
| Monitor | 11 to 17 | 0.8 to 1.0 | 10 to 13% | 51 to 54 | 76 to 97 (comparison) | 97 to 106 |

Only the clone pauses execution at a checkpoint. `records` and `relations` share pages with their clones, so
they pay for the copy in the following batches.
