# Signatures

*The views in this entry belong to the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

A view costs each replica 4 signatures and about 14 verifications, and nearly all of them are in sequence on
a request's path. With ed25519-zebra that is about 0.7 ms of CPU per view.

## Options

Microseconds on the development machine, which has AVX-512 IFMA, as the best of 20 rounds of 100.

| Library | Sign | Verify | Verify 4 | Verify 6 | Notes |
|---|---|---|---|---|---|
| ed25519-zebra | 29.6 | 56.8 | 170 | 232 | ZIP-215 rules, so batch and single verification agree. |
| aws-lc-rs | 14.9 | 51.1 | | | Other validity rules, and no batches. |
| commonware-cryptography-curve25519 | 9.4 | 19.8 | 115 | 121 | ZIP-215 rules. Marked alpha, with over 100 dependencies. |

commonware's batch verification is slower than its single one below 7 signatures, which is all that a
quorum ever has. The first release used it one signature at a time where the processor has IFMA, and
ed25519-zebra elsewhere.

## Result of using both

In the ordering benchmark at 1x, on the development machine, a batch went from 504 to 412 µs per replica
(single runs, with a different pool).

**The idle benchmark machine showed no gain at all:** p50 was 5.3 to 5.5 ms before and 5.4 to 5.8 ms
after. That was a puzzle for two rounds of measurement, until one of them printed the processor flags: that
machine has no IFMA, so both versions ran ed25519-zebra.

## Decision: ed25519-zebra alone

With parallel sets, a replica signs 2 messages and verifies 2 groups of 4 signatures per 2 ms tick. These are microseconds per tick for
96-byte messages, in a release build on the development machine (IFMA) under other load. Each cell has 3 alternating runs of 40 rounds of 50.

| Library | Best round | Median round | Share of a core, best |
|---|---|---|---|
| ed25519-zebra, in batches of 4 | 233, 236, 285 | 249, 247, 362 | 12% |
| ed25519-zebra, one at a time | 308, 311, 313 | 321, 349, 436 | 15% |
| commonware, one at a time | 123, 140, 124 | 130, 176, 138 | 6% |

commonware saves about 110 µs per tick, only with IFMA, and the cost does not grow with the load. That does not justify a second, alpha
implementation of the rules on which replicas must agree. Without it, `vumara-client` builds from 88 packages instead of 170
(`cargo tree -e normal`).

A recurring key now also gets a [table of its multiples](tick-cost.md#changes), which only ever accepts what ed25519-zebra would.

## Not done

- Executing on 5 authenticated finalize votes before verifying their signatures. It saves one verification
  step, but leaves a final batch without a certificate if one is invalid.
- Sending the proposal before the leader's sync. It saves one sync, but a restarted leader must then never
  propose in the view that it resumes in, and the start-up rule must excuse that one unlogged vote.
