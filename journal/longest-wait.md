# The longest wait

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

At 1x, three floods exceeded 1 s on 8-core machines. On four sites, `flood`, `duplicate_identity` and withheld proposals missed
350 ms. A pause of 2 replicas cost more than at the tag `baseline`, and `false_input_sets` raised the p50 by 1.64.

Each cause was found in the stage traces of all 7 replicas (`RUST_LOG=vumara_consensus=trace`), by listing the views inside the
longest gap between two executions.

## Result

An idle 32-core machine, 1x direct, 3 alternating runs of 7 s (9 s for the pause) in run order, `a0ff9ec` against `2171894`.
Replicas 0 and 1 turn faulty mid-run. Figures are the longest wait in ms.

| Case | Before | After | Changes that act on it |
|---|---|---|---|
| One site, `flood` | 66, 64, 116 | 21, 25, 24 | Disconnection |
| Four sites, `flood` | 372, 331, 303 | 180, 178, 176 | Disconnection |
| One site, `duplicate_identity` | 61, 106, 65 | 28, 27, 26 | Abandoned views |
| Four sites, `duplicate_identity` | 358, 396, 465 | 203, 235, 219 | Abandoned views |
| Four sites, withheld proposals | 372, 293, 404 | 276, 261, 260 | Shorter timeouts, early sets |
| One site, pause: the return | 37, 43, 50 | 16, 18, 21 | Recovering peers |
| One site, pause: the onset | 33, 32, 32 | 45, 47, 43 | See [below](#a-pause) |
| One site, `false_input_sets`: p50 ratio | 1.13, 1.16, 1.16 | 1.05, 1.10, 1.11 | Padded sets |

These runs compare all changes at once. The last column is from the traces. Figures for one change alone are given below, where
they were measured. The ratio of 1.64 did not recur on this machine even before the change.

## Floods

A throttled peer kept its link. That had three costs:

- Its old messages kept arriving, so it seemed live while its proposals queued behind the flood. Both of its views timed out.
- Each correct replica decrypted and decoded 8 MB/s and more per peer for as long as the flood lasted, even from a banned peer.
- The sender's queue overflowed, so it reconnected again and again, with all its lanes.

| Option | Verdict |
|---|---|
| Recognize this flood's messages, such as a proposal without sets | Not built. The next flood would avoid them. |
| Suspect a throttled peer, and keep reading | Not built. It removes only the timeouts. |
| Disconnect a peer that sends far more than the third highest | Chosen. It does not depend on what is sent. |

The byte allowance takes most of a second to notice small messages, so frames have their own. The risk is disconnecting a correct
peer that a quorum needs. So only a replica that is finalizing and not catching up disconnects, a penalty ends after 500 ms if
finalization stalls, and the burst grows while a link stalls.

The limit opened a new attack, found while designing it. A faulty peer could change a victim's suspects with every message, each
change sent a heartbeat to all peers, and they would then disconnect the victim. In the simulator that drew 339 heartbeats in
200 ms. They are now at least 2 ms apart.

Longest wait in ms on 8-core machines, with multiplexed devices and tracing on. Each pair of columns is from alternating runs.

| Case | Before | Disconnection, and the changes below | The same | With a reduced burst |
|---|---|---|---|---|
| Four sites | 481, 471, 542 | 312, 310, 434 | 404, 361, 299 | 221, 230, 211 |
| Four sites, faulty devices | 1,393, 2,523, 1,765 | 626, 702, 569 | 747, 895, 693 | 389, 567, 590 |
| Four sites, beside `duplicate_identity` | 1,651, 1,066, 1,639 | 597, 797, 1,142 | 693, 814, 862 | 608, 661, 523 |
| One site, 100 Mbit/s | 173, 497, 729 | 114, 208, 154 | 155, 145, 139 | 146, 153, 111 |

Mistake: in the first version the peak moved from the onset to the peer's second return. Its credit had accrued during the penalty,
so it came back with more than it had started with. An offender now returns with a tenth of the burst.

The last column also includes retrying slow leaders one at a time. What remains on those machines is mostly CPU time: they run the
7 replicas, the senders of the flood, the proxy and the load generator on 8 cores.

### Floods that are tolerated

Disconnection made the default flood a weak test, so the matrix gained floods just below the limits. One of them failed at once: 4,096
requests per second on four sites with 100 Mbit/s links, at 1,545 ms. The requester poses as a replica that is catching up, which nothing
can disprove, so the only remedy is to make a catch-up cheaper. Each peer could draw 16 MiB at 32 MiB/s, and a snapshot at 1x has 1 MB.

| 8-core machines, alternating | 2 MiB/s sustained, 32 MiB/s peak | 1 MiB/s sustained, 6 MiB/s peak |
|---|---|---|
| Longest wait over 24 runs on 8 machines, ms | 395 to 2,186 | 319 to 1,264 |
| Runs over 1 s | 9 | 2, both on the slowest machine |
| Catch-up from an empty disk with 2 liars, 4 runs, ms | 327 to 555 | 379 to 562 |

Dropping responses while a link has a backlog was not built: the kernel's send buffer hides up to 4 MB of it, and a correct peer's
window is 1 MB.

### A repaired sender

A check on separate machines restarted a former flooder as a correct replica. Its proposals for future views were still buffered, and got
it banned 70 s later. They are now dropped with the link. Its penalty also outlasted the restart, so the longest one is now 8 s instead of
32. Reading that code showed a third leftover: peers returned its forged vote in their start-up answers, and it banned them for that.

The shorter penalty was not enough. The next check waited 1,081 ms when 2 repaired flooders were still disconnected and another replica
restarted, because penalties were lifted only after 400 ms without a finalization. They now end as soon as fewer than 4 links are up.

## Two timeouts on four sites

Withheld proposals of replicas 0 and 1, in virtual time, where each change can be switched off alone:

| Changes | Longest wait, ms | p50 ratio |
|---|---|---|
| Neither | 270 | 1.08 |
| The next set is sent with the nullify vote | 260 | 1.06 |
| The first two timeouts do not double the network's delay | 238 | 1.07 |
| Both | 217 | 1.05 |

A shorter timeout for the proposal alone was considered. A leader defeats it by proposing to 3 or 4 replicas, so the whole view has it.

A check on separate machines with 1% packet loss showed that with exactly 5 replicas, an early timeout only prevents a finalization.
The discount therefore does not apply while 2 other peers are silent.

Both leaders' suspicion used to expire together, so each retry repeated both timeouts, and was the longest wait in 2 of 3 runs on
8-core machines (391 and 416 ms, against 343 and 291 ms at the onset). The periods now end 500 ms apart. That helps with replicas that
stay slow. One that behaves until both are trusted again can still repeat the onset.

Not tried: nullify votes for future views, which would make a skipped view free. The start-up rule relies on a replica never voting
beyond its current view.

## Abandoned views

With `duplicate_identity`, 3 correct replicas lose the leader at once, and 2 still hear it. It cannot collect 5 sets, but skipping
needs 5 accusers, so both views timed out. Now the 3 vote nullify at once and the others join them. A view that 3 replicas nullify
cannot be finalized anyway. Faulty replicas can supply 2 of the 3, so the rule ends after two such views without a finalization.
It gains nothing against withheld proposals (217 ms with and without it).

On a saturated 8-core machine, starting the second processes can first make a correct leader's view time out, which uses up one of
the two. Allowing four gained nothing clear: 264 to 763 ms against 314 to 927 ms, over 36 alternating runs each on 12 machines
(four sites, partial reach). The bound stays at two. One earlier run of that case took 1,041 ms.

A peer behind a one-way partition was still heard, and so was not silent. It now is, once it stops echoing heartbeats.

## A pause

A resumed replica is heard at once, and its heartbeat says that it votes, because it does not know yet how far behind it is. It then
led views while it read 3 s of messages. The earlier fix relied on its own report. Now its peers keep suspecting it for as long as
it was silent, up to 1 s.

The onset was slower in all 3 runs after that change. Silence was only noticed at the next poll, and in a stalled view the polls
follow the heartbeats, 12 ms apart. A replica now wakes when the limit passes. That was not measured on an idle machine, so it is a likely
cause only.

## Padded sets

The leader left padded sets out, but decoded and hashed both whenever an input lacked votes twice in a row, to see whether they
helped. Under real load that is most views, and the virtual test has no CPU time to show it. From the third set to the proposal took
5.0 to 5.6 ms, against 2.0 to 2.3 ms before the onset (medians per leader, on a busy machine). They are now decoded only in views with
a full wait, which faulty replicas cannot prevent either.

## The scenarios afterwards

At `7d2de0f`, each file in `scenarios/` except `load_50x`, `overload` and the soak ran once, unchanged, on an 8-core machine. None had a
violation or a wait over 1 s, apart from `power_loss_without_syncs`, which must fail and did. In the direct profile those machines are
saturated, with a p50 of 26 to 61 ms on one site on most of them. `outage_60s` then took 1,299 ms to recover, against its limit of 1,000 ms, and
984 ms in an earlier run. On the 32-core machine it took 285 ms at `f7679a3`. In that earlier round, `crash_all` and `four_sites` were invalid on one
machine, because the load generator fell behind.
