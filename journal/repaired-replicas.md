# Repaired replicas and returning sites

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## The problem

On separate machines, 2 replicas flooded their peers and were restarted as correct processes. When 2 others restarted 3 s later, a wait
reached 1,324 ms: the repaired replicas were still disconnected for their predecessors' flood ([separate-machines.md](separate-machines.md)).
`scenarios/repaired_flooders.toml` reproduces it on one machine, without packet loss.

All figures here are from a 32-core virtual machine with a load average of 60 to 190 from other work. Fault-free waits on four sites were
already 200 to 600 ms, so only large differences mean anything. Nothing here was measured on separate machines.

## Options

| Option | Verdict |
|---|---|
| Lift the penalty when the peer announces a new process | Not built. A flooder can announce one. Rationing that lets it use up its successor's share. |
| Throttle instead of disconnecting | Not built. [longest-wait.md](longest-wait.md) found that a throttled flooder seems live, and that its views time out. |
| A short fixed penalty | Not built. Every return would have its messages decoded and its requests served. |
| A probation: a connection whose frames are only counted | Chosen. The ordering logic never sees a peer that fails it, and the old penalty remains as the fallback. |

That scenario, shortened to 13 s. The first two rows alternated, and the third ran 20 minutes later.

| Version | Start to ready of the slower repaired replica, ms | Longest wait in the 2 s from the repair on, outage included, ms |
|---|---|---|
| Before | 1,420; 1,326; 1,255 | 982; 1,755; 1,035 |
| Retry after 200 ms, limit of 64 KiB + 2 times the reference rate | 377; 580; 665 | 425; 706; 905 |
| **Retry after 350 ms, limit of 32 KiB + 1.25 times** | 539; 542; 595 | 441; 612; 360 |

The old figure is bounded only by the second crash, which lifts the penalty. Without it, the replicas stay out for up to 8 s.

## What a probation costs

Longest wait in ms of `run_matrix.py` cases, in alternating runs. The last 3 of 6 runs used multiplexed devices.

| Case | Before | Retry after 200 ms |
|---|---|---|
| `one_site/consecutive/flood` | 180, 273, 117, 163, 177, 149 | 144, 210, 170, 130, 175, 140 |
| `one_site/100_mbit/flood` | 161, 309, 184, 347, 146, 251 | 203, 357, 323, 399, 278, 465 |
| `four_sites/consecutive/flood` | 466, 397, 315 | 344, 519, 395 |
| `four_sites/100_mbit/flood` | 305, 313, 413, 389, 498, 318 | 327, 395, 358, 618, 484, 326 |
| `four_sites/variant/flood:oversized` | 344, 465, 401 | 332, 484, 520 |
| `four_sites/100_mbit/tolerated_flood:requests` | 711, 854, 804, 526, 733, 851 | 739, **1,141**, 546, 579, 649, 715 |

Wrong guess: "the differences are noise". `one_site/100_mbit/flood` was worse in all 6 pairs, and in 4 more in the opposite order, with a
median wait about 40% higher. The likely cause is that each attempt lets the flood onto a correct replica's line. With the final constants,
3 pairs gave 346, 313 and 242 ms before, and 242, 373 and 194 ms after. The other cases were not repeated with them.

A flooder that stalled for a whole probation passed it, so only an arrival now ends one. A flooder that pauses on purpose is admitted about
twice a second, each time with a tenth of the burst. That is within the allowance that it could use without any penalty. It was not measured.

## What else a faulty process leaves behind

| Leftover | Effect | Change |
|---|---|---|
| Forged votes for up to 256 future views | They held the slots of the successor's votes. With exactly 5 replicas, waits were about 400 ms until those views had passed, and 240 to 310 ms after the change (one run each). | A new link drops the peer's unverified votes from the current view on. |
| A ban of 1 s | Start to ready took 765 ms after `invalid_signatures`, and 321 ms after the change (one run each). | A new link shortens the ban to 250 ms. A peer that reconnects can thus cause 4 violations a second instead of 1. |
| 4 checkpoint votes for unreachable heights | The highest were kept, so the successor's votes never counted again. Found by reading. | The last 7 to arrive are kept. |
| A spent serving budget | Start to ready from an empty disk took 427 ms, and 499 ms after the default flood (one run each). | None. |
| A conviction, or suspicion as slow | Crashed replicas rank higher, so the repaired ones lead. Start to ready took 425 and 295 ms (one run each). | None. |
| False results for up to 1,024 future heights | The successor is counted as outvoted at those heights. Found by reading. | **None.** It affects only the status. |

Mistake: the first fix for checkpoint votes evicted the highest vote when one arrived below 3 others, assuming that no correct replica sends
such a vote. One did: it resent the vote of an old snapshot that it still served. 2,000 simulator seeds passed, but in seed 14164 four
replicas had no certified checkpoint for 1.1 s.

## A returning site at 10x

A trace from separate machines, in which waits reached 10.8 s, shows this sequence:

1. While the site caught up, sets held 25,000 to 60,000 inputs. Then 3 views of other leaders took 180 to 300 ms each, for an unknown reason.
2. The site's suspicion ended 1 s after its catch-up, in the middle of that backlog. Its first proposals had 93,000 and 131,000 inputs.
3. They were the first proposals on new lanes, and took 0.7 to 1.2 s to arrive. Both views timed out in a row.
4. Views of the largest size carried less than the offered load on that network, so the backlog never drained.

The change addresses steps 2 and 3: a returning replica stays skipped while over half a set is pending, for at most 8 s, and the two replicas
of a site resume 1 s apart. **Its gain is not measured.** The harness and the simulator have no congestion control, and a 10x run on the
shared machine exceeded 1 s before any fault. Steps 1 and 4 remain. Not tried: pacing new lanes.
