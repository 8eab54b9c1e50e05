# Candidate A: Simplex with one sync

The release's longest wait rested on 69 timing rules. Two replacements were built as real replicas: A, described here, and B, parallel sets
without a leader. A is `experiments/simplex-one-sync.patch`.

**B is faster wherever the network has delay, and only B meets the four-site targets.** A pays for 2 faulty leaders one after the other,
about 4 hops each, which no tuning removes. A needs 40% less CPU on four sites without faults. When measured, it also withstood floods and
rolling restarts, and B did not yet.

## Design

1. A log thread syncs, and the node learns of it through `handle_persisted`. Only a finalize vote waits for it, with the notarization and all
   ancestors' bodies. A replica counts its own finalize vote only then.
2. Each sync reserves 8 views, and nothing is signed above the synced reservation. A replica that resumes from its log votes only nullify
   in them. One that rejoins by its nonce needs no such limit.
3. A notarization counts only once all bodies down to the final batch are held. They are requested from 3 signers at once.
4. The timeout is 3 hops to the proposal or 4 to the notarization, plus 10 ms and 2 µs per input. Every set is sent early, also in skipped
   views. A replica skips a leader only if it hears nothing from it, so nobody can accuse a leader.

Deleted: suspicion with its levels and recovery periods, the throttle, stall detection, all slow-disk rules, the discount, the justified
backoff and most waits for sets. `consensus/src` shrank from 6,414 to 5,504 lines, and its constants of type `Micros` from 64 to 34.

**35 timing rules remain in `consensus`**, by the count below. The 69 also cover `server` and `client`, whose rules A does not change.

| Part | Count | Rules |
|---|---|---|
| Views | 13 | View interval, idle interval, early set, timeout in hops, hop from the round trip, hop from the quorum delay, allowance per input, backoff, skipping a silent leader, joining 3 nullifying or silent replicas, the wait for late sets, its period for large sets, holding sets while 3 replicas lag |
| Repair | 8 | Heartbeat, resend, finalization for a lagging peer, requests for certificates, for notarized bodies and for final bodies, avoiding a peer, the delay after a refusal |
| Restart | 2 | Start request, resuming after 150 ms |
| Unchanged | 12 | Checkpoint request, 6 of state transfer, serving grace, outstanding batches, bans, busy polling, rate budgets |

## Faults in the design on paper

| Fault | Found by | Remedy |
|---|---|---|
| Nullifications are no longer synced, so a power loss can erase every copy. No later proposal then has a valid parent: a permanent halt. | Reading. A first remedy for only the last 32 views still halted in the simulator (2 seeds traced). | Each timeout also nullifies every earlier view that lacks a certificate. |
| If a quorum needs a restarted replica and 2 others withhold votes, every reserved view costs a timeout, and backoff compounds them. With 16 views, one seed waited over 4 s. | Simulator | Bounded only: 8 views, and doubling after every fourth failure. |
| A peer's newest vote no longer exposes an old disk, because a vote within the reservation hides a lost finalize vote. | Reading | The start answer also holds the newest finalize vote. |
| A checkpoint must wait for a sync too, or its snapshot can outlive its finalization. | Reading | One more sync every 8 s |
| A hidden body delays 2 correct replicas by a round trip, which can fail the next, correct leader's view. | Reading | Partial: the next set is sent without the body. |
| The round trip alone cannot time views. Near liars make the third highest too short, and the highest is theirs to raise. | Reading, for `distant_site` | The hop also follows the time from a notarize vote to its notarization. |

A wrong guess: that time was first measured in nullified views too. It then included the other replicas' timeouts, and fed back until
timeouts were 800 ms. With this and the first two faults, 14 of 2,000 seeds missed the deadline. After the three corrections, which were not
measured separately, **5,000 of 5,000 seeds pass**, and the longest counted wait is 839 ms. No seed broke safety in either version.

## Searching adversary

`adversary_search` controls 2 consecutive leaders. It mutates who gets their proposals, votes, sets, heartbeats and a late notarization, the
delays, false round trips, and a preparation that steers suspicion, fetches and the throttle. Figures are the longest wait of any input, in ms
of virtual time. The search starts from plain withholding and from the known scripted attack. It does not restart replicas.

| Conditions | Runs | Simplex with three syncs | A |
|---|---|---|---|
| One site | 194 | not run | 32 |
| Four sites | 482 | **1,618** (1,033 before any mutation) | **244** (180) |
| Four sites, 20 ms syncs | 482 | 1,748 | 288 |
| Four sites, 150 ms round trip | 482 | not run | 1,706 |

The gains of rules 1 to 4 were not measured one by one. The model had predicted 33, 249 and 268 ms for the first three rows.

## Both candidates

`scripts/benchmark.py` with default settings on an otherwise idle 32-core AMD EPYC. A and B alternated, 3 times each, with new seeds. Runs
lasted 5 to 9 s, not the 30 s that the targets require. Cells hold all runs in order. Faults hit replicas 0 and 1. B was c17582a in the
first six rows and 939ce83 in the others.

B also has device protocol 2, in which a `Clear` does not wait behind its `Occupied`. **Requests are therefore the fair comparison.**

| Longest wait, ms | Target | A, requests | B, requests | A, all inputs | B, all inputs |
|---|---|---|---|---|---|
| One machine, pause | 50 | 50, 32, 40 | 31, 51, 37 | 58, 37, 46 | 37, 59, 39 |
| One machine, withheld | 50 | 41, 42, 40 | 17, 18, 17 | 67, 73, 71 | 17, 19, 17 |
| One machine, flood | 50 | 51, 44, 40 | 1,013, 816, 1,213 | 74, 75, 70 | 1,040, 824, 1,223 |
| Four sites, pause | 150 | 146, 141, 117 | 89, 93, 128 | 165, 172, 165 | 96, 96, 131 |
| Four sites, withheld | 150 | 183, 184, 185 | 67, 63, 67 | 241, 248, 243 | 69, 65, 69 |
| Four sites, flood | 150 | 188, 188, 190 | 344, 358, 385 | 242, 254, 256 | 349, 369, 390 |
| 20 ms syncs; pause, then withheld | 300 | 248, 233, 220 | 121, 125, 126 | 386, 398, 333 | 132, 127, 130 |
| 150 ms round trip; pause, then withheld | 800 | 1,070, 1,073, 1,078 | 402, 541, 548 | 1,614, 1,673, 1,625 | 407, 550, 553 |

B's flood figures come from a defect that was being repaired: unverified votes in high ballots cost it CPU time.

| Without faults | A | B |
|---|---|---|
| p50, one machine (target 4 ms) | 4.3, 4.3, 4.3 | 3.6, 3.8, 3.7 |
| p50, four sites (target 55 ms) | 71.2, 71.2, 71.2 | 45.3, 45.3, 45.3 |
| p50, 10x gateway | 8.8, 8.2, 8.6 | 10.0, 10.1, 9.8 |
| µs of CPU per input and replica, 1x direct | 40.1, 40.2, 39.6 | 38.7, 41.4, 40.3 |
| The same, four sites | 20.3, 20.3, 20.4 | 35.8, 36.4, 35.9 |
| The same, 10x gateway | 4.24, 4.03, 4.13 | 4.19, 4.14, 4.05 |

The next schedules have 400 trains, and ran **on a busy machine** (load 47 to 59 on 32 cores). Cells are the longest request / report in ms.
A ran twice, and B (939ce83) once, alternating with A's second run.

| Schedule | A | B |
|---|---|---|
| Two former equivocators, then 2 others withhold; 20 ms syncs | 200 / 260, 212 / 279 | 585 / 586 |
| Forged future votes, then 2 others crash | 212 / 310, 183 / 186 | 136 / 138 |
| Withholding moves between pairs, 60 ms round trip | 434 / 591, 438 / 608 | 311 / 318 |
| One site is 150 ms away | 1,234 / 1,723, 1,132 / 1,634 | 510 / 511 |
| Some devices need a replica that takes 50 ms per batch | 7,468 / 9,037, 7,031 / 8,369 | 7,985 / 9,137 |
| One replica takes 150 ms per batch, and 2 others crash | 76 / 77, 121 / 124 | 116 / 128 |
| A pair restarts every 300 ms | 164 / 183, 607 / 612 | 9,030 / 9,778 |

## What A lacks

- The model checker does not cover the reservation, and no seeded defects were run.
- Backoff ends at 300 ms. If one needed replica's votes take 350 ms while its heartbeats are fast, nothing is finalized.
- Six old tests fail. One shows that limit, two assert deleted rules, one never reports a sync, and two no longer produce the state that
  they examine. The tests of deadlines, leader failures, slow disks, the set collector and the adversary's waits were deleted.
- Messages keep the unused fields `suspected` and `has_starved_input`, so that the adversary compiles unchanged.
