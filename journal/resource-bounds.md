# What peers can make a replica store, hold and transfer

## Problem

Two model testers showed that liars, and even slow correct peers, could drive a correct replica's disk use and catch-up time without limit. The code had rates per peer, but few totals,
and it assumed that checkpoints become stable. That needs 5 votes. With one replica down, 2 liars can supply the votes that order ticks and withhold those that prune them.
The promise of service does not cover 3 faults, but the promise to resume does.

A model listed the quantities below by reading `consensus`, `storage`, `transport` and the server's threads. Ballots, timeouts and the pace are not covered here.
D is 1 KiB per device, and at least 128 MiB. L is 3 D.

## The list

| Quantity | Who can move it | Bound before | Bound now |
|---|---|---|---|
| Bytes per logged set | Its owner | 4 times the third largest, plus 35 KB | The same |
| Log, while no checkpoint is stable | 2 liars and 1 absent replica | **None** | L, and the open ticks. [A checkpoint follows](checkpoint-choice.md) at L/2. |
| Log and batches of a replica that alone lacks the votes | The same | **None:** it stopped signing, and went on following | The same as above |
| Log across restarts | The same | **None:** each start allowed another interval | The stored log counts |
| Ticks between checkpoints | The same: under 5 sets keep batch time still | 32,768, or 2 GB of padding | 4,096 |
| Log that waits for the archive | The same, by withholding only finality votes | D of *batches*, so **none** for sets | L |
| Log during a key change | The same | **None** | 6,144 more ticks per change. A new key cannot sign an earlier checkpoint, so stopping at one could be final. |
| Log during an upgrade or a rejoin | The same | **None** | L. The last tick is a checkpoint, and signing one needs no admission. |
| Memory at a start | The same | **None** | The log, stored and decoded, and 5 snapshots |
| Spare log segments | Follows the log | The largest log so far | The same |
| Snapshot files | 3 slow peers, or withheld votes | **None** | 5, 2 that await deletion, and the one being written |
| Snapshots in memory | Any peer, by requesting one | 4, and 1 per peer and for observers | 5, and the same |
| Snapshot rate | 2 liars, if 2 correct wall clocks are over 8 s off | **One per period** | 2 per 1,000 ticks, besides one per interval |
| Archive | Nobody | Its budget | The same |
| Ticks in memory | 2 liars and 1 absent replica | 2,048 for a signer; **none** for one whose base they hold back | 4,288 |
| Sets in memory | Their sender | 2 per owner and tick; 8 MiB/s per peer | The same, and only notarized ones from 128 ticks after the tick is applied |
| Unverified statements, finality votes, checkpoint votes | Their sender | 24 per tick, 4 and 8 per peer | 24, 4 and 9 |
| Queues of a link | The peer, by not reading | Twice the largest message, for 1 or 5 s | The same |
| Results copied for a relay request | Any peer | 2 MiB/s of headers, each worth up to **20 KB** | 4 MiB/s of results |
| Ticks that a returning replica repairs | Liars, by withholding finality votes | **2,048, padded** | The 63 after the last period, and the open ones |
| Repair responses in flight | Nobody: the requester's own repeats | **None** for sets | 128 KiB or 1 byte per device, per peer |
| Duration of a batch fetch | Liars, by answering late | 50 ms and a round trip per turn, then a correct peer's | The same |
| Duration of a snapshot transfer | One liar with a deleted snapshot | **2.4 s per MiB** | That from one correct peer: 12 MiB/s for 16 MiB, then 2 MiB/s, or more with over 131,072 devices |
| The same for an observer | The same | **3 s per chunk** | The same as for a replica |
| Choice of an old checkpoint | 2 liars with its proof | Kept while they serve it | Left once 3 peers vote for a newer one, unless a correct peer serves it |
| Saving a fetched snapshot | Own pacing | **1 s per 4 MiB,** after up to 2 others | Unpaced, after the one in progress |
| Saving an own snapshot | Own pacing | **1 s per 4 MiB** | 6 s of gaps |
| Noticing a missed upgrade | One liar with old certificates | **Half of the absence** | 500 ms |
| Transfer at an upgrade | Liars | The new release starts from a checkpoint with 5 votes | The same |

## The log

| Option | Result |
|---|---|
| Drop sets and statements below the base, without a checkpoint | Rejected by reading. The log is pruned by whole segments, which also hold the batches, so it needs compaction. Batches would still need a limit. |
| A budget per owner for the slack of 32 KB | Rejected by reading. It lowers the rate but bounds nothing, and a correct owner must then predict it, so a faulty device could delay commands. |
| Stop signing at a limit | Not enough. Liars can give their votes to 3 replicas, which continue with them. The fourth kept logging their ticks: 23 MB against a limit of 16 MiB after 1.2 s in the simulator. |
| Pass on the 5 votes of a stable checkpoint | Rejected by reading. A replica with a slow disk may have skipped exactly the checkpoints that liars complete. |
| **Stop signing, and log nothing above the own horizon** | Chosen. Such a replica still fetches and signs snapshots. |

It resumes because every decided tick has 3 correct signers, whose horizons cover it. Those 3 therefore reach the newest checkpoint, and every replica saves its newest one. The other 2 fetch it, which gives 5 votes.

L must exceed what liars can log while checkpoints do become stable, or they could cause a stall in every interval. That is 4,096 ticks of about 75 KB, or 300 MB. With 384 MiB over 1,000 ticks remain for the snapshot. Larger padding makes the checkpoint come sooner.

## Snapshot files

Deleting a file with its image bounds the files, but fast replicas then never hold the checkpoint whose fifth vote arrives, and stop at L again and again. Slow replicas already prefer the waiting checkpoint with the lowest digest,
so every replica now also keeps that one. With snapshots that took 5 intervals, keeping the 4 newest gave no stable checkpoint in 27 s of simulation.

## Repair

A returning replica requested 128 ticks and their sets every 15 ms, whatever was in flight. Its own measure of the round trip was no help, because that depends on the heartbeats that the responses displace.
Only the responder knows the sizes, so the window is there. A heartbeat's returned challenge acknowledges what preceded it, so no message was added for that.
In simulation at 60 Mbit/s, about 115 missing sets were sent 822 times without the window, 145 times with it, and 115 times once each was requested only in every second round.
Sets that a running tick awaits stay outside the window, since the bound on the wait needs them at once.

The first version let a replica skip to a period with 3 live votes, and deadlocked in `a_replica_that_missed_an_unpublished_key_change_is_one_of_five`. After a skip the horizon waits for a certificate of the skipped ticks,
and the replica asked only for certificates above its applied tick. It now asks from the last tick that it can prove. A skip to a checkpoint had the same hole.

## What remains

- The padded sets of up to 95 ticks, 6.6 MB, must still cross the returning replica's link. In simulation 58 such ticks delayed the first new batch to 1.3 s after the start at 60 Mbit/s, and to 1.95 s at 40 Mbit/s, which misses the deadline.
- Liars that fill a thin link with padded sets make that replica slow for as long as they continue. `replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them` shows that, and passes only for most draws of its delays:
  8 seeds gave 273 to 654 ms against its 500 ms with the earlier repair, 399 to 572 ms with a request in every round, and 244 to 496 ms with nearly the final rule.
