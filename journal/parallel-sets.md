# Ordering by parallel sets

## Problem

The leader-based core kept its deadline by 69 timing rules, counted over `consensus`, `server` and `client`. A searching adversary got it to
1,618 ms on four sites, and a distant site, rolling restarts or rotating withholders took it to between 1.3 and 5.7 s. Two faulty leaders time
out one after the other, and a failure detector can be steered. The aim was a wait that is a formula.

## Options

| Option | Result |
|---|---|
| Simplex with one sync | Built and measured: see [ordering-candidate-a.md](ordering-candidate-a.md), which has the table of both. With withholding leaders it waits 183 to 185 ms on four sites and 1,070 to 1,078 ms at a 150 ms round trip, against 63 to 67 and 402 to 548 ms for parallel sets. It uses about half of the CPU time on four sites. |
| **Parallel sets** | Built and shipped. |
| A DAG with 7 leaders per round | On paper only. An undecided slot waits for a later anchor, which can be faulty twice in a row: about 12 rounds, each with a sync. |
| One agreement on the vector of all 7 sets | On paper only. The same bound, but one late packet splits the whole tick, and the fallback needs a leader. |
| Rounds timed by the fifth message, without a common clock | On paper only. It needs no clock alignment, but each round pays for twice the hop as skew: about 146 ms on four sites and 945 ms at 150 ms. |

## What differs from the paper design

| Paper design | Here | Why |
|---|---|---|
| Δ and the tick are settings per network, and Δ doubles by agreement | Both are measured and ranked | One set of defaults |
| A no vote in ballot 1 is not synced, with a restart rule to match | Every vote is synced | One more sync under attack, and one rule fewer |
| Listings never expire | They end with each period | The ledger needs no snapshot, and a faulty owner's listings are bounded |
| Sets are pushed to peers that echoed otherwise | They are requested after 3 equal echoes | False absent echoes cannot multiply traffic |
| Echo early if an owner missed the last deadline | Dropped | It changes only the median under a crash |
| An exclusion doubles the owner's lead | The lead follows the round trip | A doubled lead outlasts its cause |
| 3 signatures prove a prefix | 5, after a sync | Ticks can then be dropped without resting on one correct disk |
| An age clock with leases and eras | Heights ([real-time.md](real-time.md)) | No replica clock at all |

## Faults found in the paper design

- Rule 9 relays "the notarization". An echo covers all 7 owners, so a relay for one owner turns a late echo into a timely one for another.
- Rule 2's midpoint uses readings that are one hop old. With whole steps the clocks oscillated for ever at a 150 ms round trip.
- Rule 21 asks peers for "your newest messages". A resent old vote replaces the newest, a lost horizon shows only in an echo, and a rejoin
  before the answers hides the evidence for the next restart.
- Rule 22: while one needed replica abstains nothing can be notarized, so a whole window passes empty at the normal pace, for up to 2 s.
- Rule 14's timeouts cost 8Δ for each dead coordinator, and doubled while a replica merely lacked evidence.
- Nothing says where a replica that catches up gets the listings, or what the first tick extends after an upgrade.
- A lost log counts as a fault for a whole window. That includes every repaired liar, and it remains a limit.

## Wrong guesses

- **A yes vote need not hold the set,** because a quorum shares a correct replica with the echoers. That is safe but not live: after a power
  loss, one such vote prevents the rejection, and nobody has the set. Reading found it, and so did the simulator.
- **Any stall may skip to the highest abstention.** A flooder abstained from future ticks. The skip started 128 ticks at once, replicas
  reached their horizons at different times, ballots split, and that was the next stall. Waits were 1 to 8 s on a busy machine; without the
  trigger they were 0.25 to 0.87 s there.
- **Hold 256 unverified statements per sender.** Each step became quadratic: 6.3 s under a flood, and 2.2 s with 24.
- **Δ from the median round trip.** Stalls are not in the median. A high quantile replaced it together with other changes, so it has no figure of its own.
- **Padding can be judged by one tick.** An owner with a backlog looked padded, and listed the same inputs again. With the feedback on Δ, that
  tripled Δ on separate machines.

## Timing rules

`timing.rs` has 16 constants and 4 formulas. Counting as a rule each condition that reads a clock, `consensus` now has about 30: 3 deadlines
and their 2 floors, 3 for later ballots, 6 for the clock, Δ and the lead, 5 for start-up and skipping, 3 for repair, 3 for the listing window,
and about 6 for fetching. The first 5 and the clock decide the bound. The aim of under 15 was missed. Candidate A has 35 in the same crate.

## Final runs on one machine

docs/performance.md has the alternating runs of `0db79e0`. One further call ran 3 scenarios at a time on a host that withheld about 1,250
processor-seconds in each run of 95 s. There `30x:pause` and `10x:catch_up` gave no result, and the round's deadline cases waited: former
equivocators 2,834 ms, forged future votes 1,469 ms, a distant site 1,345 ms, a slow replica 818 and 449 ms, and rolling restarts 7.8, 9.4
and 10.6 s. Rotating withholding was invalid. None had a safety violation. The design needs processors: a starved replica's sets are excluded.

On a shared machine with a load average of 14 to 24, one at a time, the same cases waited: former equivocators 156 ms, forged future votes 68,
rotating withholding 229, a distant site 469 and 405, a slow replica 345 and 550, and rolling restarts 939. With the distant site the harness
took 2 minutes to begin in one run, and over 15 s in another, although all devices were served. It waits until every replica has executed a
batch at most 100 ms old, which replicas 75 ms away seldom show. That is not fixed.
