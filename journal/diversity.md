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
(`docs/diversity.md`), and two seeded defects that the generator finds within 20 histories (a report that expires 1 ms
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
