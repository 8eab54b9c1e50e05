# Byzantine faults

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

A faulty replica that only sends garbage is disconnected at once, and proves little. The behaviours in `crates/adversary` were
written against the code, to stay just inside each limit. Five attacks succeeded. None broke safety; all raised waits.

## How it was measured

The machine had a load average of 60 to 120 on 32 cores. Fault-free runs at 1x had a p50 of 56, 91 and 1,045 ms, against 5.5 ms on a
quiet machine, so real processes could show violations but not a ratio of 1.5. `crates/adversary/tests/waits.rs` therefore runs 7 nodes
in virtual time: 0.2 ms per message, 0.4 ms per sync, no CPU limit, no client. Its fault-free p50 is 3.3 ms on one site and 68 ms
on four. The figures below are from it, with 6 s of faults on replicas 0 and 1, unless they say otherwise. The test now uses 3 s.

The first two fixes were measured together. They act on different attacks, and neither was measured alone.

## Attacks that succeeded

### A late leader that is never skipped

Skipping needs all 5 correct replicas, and a replica measured a view only if its proposal had arrived. The leader proposed just before
the timeout and left one correct replica out. That replica never suspected it.

| | Before | After |
|---|---|---|
| p50 ratio, one site | 10.4 | 1.13 |
| p50 ratio, one site, replicas 2 and 5 | 5.9 | 1.12 |
| p50 ratio, four sites | 1.15 | 1.09 |

Fix: measure every notarized view. The best remaining strategy on one site is to stay under the threshold for a slow leader: 1.19. With
early input sets on four sites, the first 3 s of the attack reach 1.28.

Wrong guess: completing the nullification after 3 timeouts was expected to hide a silent leader from the other 2 replicas. It did not
(1.02 and 1.05), probably because their timeouts expire before the certificate arrives. With less regular delays it could, so a view that
ends without a proposal after half of the timeout now counts as slow. That rule gained nothing measurable.

### Stalling every correct leader

A leader waited up to 10 ms for more sets when an input lacked votes twice in a row, and stopped waiting for 3 of its views if a wait
gained nothing. One colluder listed a forged input, and replaced its set after 8 ms by one without it, so the wait seemed to gain. The
other sent its set after 9 ms. Every view then took 10 ms more.

### Suppressing the waits

The opposite also worked. Forged or replayed inputs made every wait useless, so leaders stopped waiting, and inputs that really
reached only 3 correct replicas were delayed.

| | Before | After |
|---|---|---|
| `stall`: p50 ratio, one site | 4.5 | 1.10 |
| `replay`: longest wait of a 3-replica input, four sites | 718 ms | 98 ms |
| `replay`: the same, one site | 50 ms | 6 ms |

| Option | Verdict |
|---|---|
| Keep only a replica's first set of a view | Not built. A faulty device can supply a real gain instead. |
| A time budget per leader | Not built. All leaders would spend it in the same round, and then none would wait for most of a second. |
| The full wait in every `P`-th view, and an eighth of a view otherwise | Chosen. Faulty replicas do not choose the views, and it removed the miss counts and the suppression. |

### Messages that are costly to decode

The link allowed 160 MB/s per peer at 1x. One 6.5 MB response could hold 77,000 empty batches, each hashed during decoding. On real
processes at 1x, the p50 rose from 11 ms to between 300 and 1,130 ms in the seconds after the onset, the longest wait was 2.6 s, and each
correct replica used 9.3 s of CPU in 8 s, against 4.1 s in a fault-free run.

Fix: at most 4,096 batches per message, checked before decoding, and a sustained allowance of 8 MB/s plus 4 times the third highest
peer's rate. Disconnecting for unsolicited responses would not do, since valid sets of the largest size are always allowed. A limit on
measured decoding time would throttle correct peers whenever the thread is preempted.

The allowance has a unit test. The only 1x run after the fix was invalid, as was its fault-free reference, so its gain is not measured.

### Drawing responses without end

Two peers that only sent requests made each correct replica send 77 MB in 4 s, against 2 MB without them (real processes, 200 trains).
The catch-up rate of 32 MiB/s had no end. Fix: a second budget of 2 MiB/s at 1x, with a burst of 16 MiB.

Wrong guess: the first virtual model sent all of a replica's messages through one queue, and at 100 Mbit/s this attack then stopped the
cluster. TCP connections share a link instead, as they do in the harness's proxy. With that model the ratio is 1.04, and the longest wait
87 ms. A router with one deep queue would behave like the first model during the burst, so `serving_bytes_per_s` should be set below a
slow link's rate.

## Attacks found by reading the code

Each has a regression test, and none has a behaviour in `crates/adversary`.

| Attack | Fix |
|---|---|
| A compressed frame is padded with empty DEFLATE blocks, each of which rebuilds the decoder's tables. The limit on expansion did not apply, and 1 MB took 1.9 s to decode (development profile with optimized dependencies, one run). | Each block but the last must yield 16 KiB. |
| A holder of revoked keys sends an input whose pool tag equals that of the device's next one, which every replica then drops as final. | The tag has 3 bits of the key generation, so keys that are a multiple of 8 generations old still can. |
| One train authenticates every connection that a replica accepts. | Near the limit, only 4 connections per device thread may have the same first two senders. With only the first, a faulty device could displace its gateway. |
| A follower asks for final batches that were fetched and so have no finalization, and gets the whole history in one frame. | The response ends at the message limit. |

## Attacks that failed

| Attack | p50 ratio, one site | Longest wait, one and four sites |
|---|---|---|
| Withheld votes | 1.02 | 5 ms, 84 ms |
| Equivocation | 1.02 | 7 ms, 105 ms |
| Partial proposals, with fetches ignored | 1.05 | 22 ms, 104 ms |
| Forged, omitted, replayed or padded sets | 1.07 | 5 ms, 84 ms |
| No proposal | 1.02 | 85 ms, 270 ms |

These are the worst over the pairs tried. Two consecutive timeouts set the longest wait.

Three equivocating replicas did not fork the chain in the one real run, although each half of the correct replicas could reach a quorum.
The likely cause is that the halves relay the leader's signatures, and nullify before its certificates arrive. Three replicas with
`wrong_replies` or `false_input_sets` do cause violations, and the checker reports them.

## A limit of the virtual 100 Mbit/s test

A second reader compared its network with the harness proxy. It was weaker: it limited only what a replica sends, and fixed a message's
share of the link when it was queued. It now queues chunks of 500 µs on both replicas' lines, as the proxy does, and counts framing.
The flood of requests then has a ratio of 1.13 and a longest wait of 88 ms. It still has no CPU limit and no disconnection.

## Later work

[`longest-wait.md`](longest-wait.md) has the changes that followed the first runs on a quiet machine.
