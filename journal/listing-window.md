# A long tick is no overload

## Problem

With one replica 150 ms away and another that stalls, 2 crashes made reports wait 9 s at 2x, while every replica was half idle. Beside 2 liars they waited 15 s.
A trace of each set showed that the replicas admitted 33,000 unchanged reports a second, of 58,000. Three rules caused that:

| Rule | Fault |
|---|---|
| The listing window was what completes in 350 ms. | Any longer tick shrank it to its minimum of 32,768, which carries too little. Shedding then cost each report 2 s. |
| Once a tick had waited 500 ms, owners listed their inputs with priority again in every set. | Liars make every tick that long. The repeated requests filled the window. |
| Sets may double once per latency. | When an attack begins, ticks become up to 12 times rarer at once, and the sets needed 2 long latencies to follow. |

## Decision

| Rule | Why liars cannot steer it |
|---|---|
| The window holds one input of every device, and closes as the queue delay rises to 100 ms. | Latency is no input. |
| The queue delay is the wait of decided sets for execution, or the fourth lowest excess of a peer's round trip over its lowest. | Ticks that liars release at once count as due at twice the pace of their listing. Two claims cannot raise that rank above a correct peer's. |
| The earlier window remains as a floor, and a queue in the links reduces it. | It only adds room. |
| A queue delay is forgotten at a tenth of the speed of time. | |
| Each owner admits by its own window. | No heartbeat states an admission time any more. |
| A set is listed again once it has lacked its notarization for 500 ms. | Four linked correct peers notarize it without any liar. |
| A set may list an eighth of the window per second that a tick has waited. | The limit at which peers refuse a padded set is unchanged. |

The blocked durations of sets, the slow disk's minimum window, the ranked admission time and the outage's threshold for set sizes are gone.

## Each rule's gain

These are simulated, with 100,000 reports a second at 2x, of which a quarter have priority, and devices at a round trip of 100 ms. Cells are the longest wait of 2 seeds in ms, from the
fault's start. The last three rows have an early form of the ordering with `max_hop_ms`.

| | 150 ms, 2 liars | 150 ms, a stalling replica, 2 crashes | That with 2 liars | 300 ms, 2 liars, 1x |
|---|---|---|---|---|
| 0.5.0 | 3,201 | 3,287 | 7,347 | 13,593 |
| All rules | 1,732 | 890 | 3,233 | 13,617 |
| With the new ordering | 863 | 751 | 917 | 1,065 |
| That, with the earlier rule for listing again | 3,661 | 633 | 4,408 | 4,969 |
| That, without the larger sets | 1,080 | 813 | 2,309 | 1,199 |

## Real overload

`scripts/benchmark.py --duration-s 10 overload_17x` offers 34x to replicas with one core each. Each row is one run on a quiet machine, unless it lists two.

| Window | Answered | Longest request; report, ms |
|---|---|---|
| 0.5.0 | 20.4x | 563; 3,755 |
| Only the queue delay, down to 32,768 | 18.3x | 454; 5,921 |
| With the floor | 21.4x, 21.4x | 564, 517; 3,709, 3,629 |
| That, and all owners admit by the median of their windows | 18.8x | 933; 4,946 |
| The floor ends at 100 ms in the links | 15.4x, 20.2x | 958, 432; 7,285, 4,229 |
| The floor ends at 200 ms in the links (**chosen**) | 21.3x | 478; 4,614 |

On simulated links of 12 Mbit/s, the median over 14 seeds of an overload's longest request was 790 ms with the whole floor, 570 ms as chosen, and 510 ms with the end at 100 ms. The worst was 887, 822 and 822.

### The recovery near the capacity

Sensors that ignore receipts overload a simulated core for 4 s, and then send 98% of its capacity. With the rules above, the backlog lasted 0.4 s longer than in 0.5.0, and its last reports were shed.
A trace showed a full core that ordered 85,000 inputs a second. Longer ticks return their fixed cost to the inputs. These runs have the new ordering.

| | Longest request, ms | Seeds without a late report from 4 s afterwards |
|---|---|---|
| Owners admit a count, at 32 ms | 1,065 to 1,126 | 0 of 5 |
| All admit by the median of their windows | 1,210 to 1,960 | 4 of 5 |
| A count, at 64 ms | 685 to 775 | 9 of 10 |
| Up to an arrival time, at 48 ms | 660 to 863 | 9 of 10 |
| Up to an arrival time, at 64 ms (**chosen**) | 613 to 759 | 10 of 10 |

A lower age for shedding, a larger or smaller minimum window, and a faster decay of the queue delay changed nothing, or made it worse.

### Two faults found on the way

- A replica whose execution lags answers with its peers' results only after a resend, and its receipts delayed that resend by its own lag. The longest wait of 10 seeds fell from 1,184 to 502 ms once they leave out what 3 peers have executed.
- A replica held back unchanged reports when 3 peers were ahead. Two liars and one distant replica so delayed reports to 1,377 ms. All peers but one must now be ahead, which gave 786 ms.

## What failed, and wrong guesses

- **A window that follows only the queue** switches between full and empty, since its gain is far above that of the queue. It lost a seventh of the throughput.
- **Without the slow decay,** the window opened whenever the queue had drained. A simulated overload of one core then delayed requests by 510 to 710 ms, instead of 370 to 440.
- **A burst rate that follows the open window** listed at the rate of a whole roster from the first set. On the slow links, 9 of 14 seeds then had a request over 1 s. The rate still doubles once per latency from what has completed.
- **Owners that follow their own windows** once [wasted most listings](overload.md), so a common admission time looked necessary. In one run on processes it was worse than none, and in simulation it delayed requests.
- **Listing again only if no tick was applied for 250 ms** was the first plan. Liars can release ticks in bursts, which triggers it, so it was not measured further.
- **The sender's own queue in the transport** needs no lowest round trip. It does not show a peer's busy processor, and was not built.

## What remains

- On overloaded links, a lift that needs two orderings can take 1.15 s even from a near console. In 0.5.0, 12 seeds of that case stayed under 1 s.
- A longer route to the quorum counts as a queue for 5 to 10 s. The window is then that of 0.5.0, or smaller.
- A disk's bandwidth is no input. At most one input of every device waits for it.
- A replica that is over half busy with execution sees a queue when liars release many ticks at once.
- A train that starts in a backlog still gets no refreshed sensors. A refresh is an unchanged report, so in an overload it would be skipped too, and priority for it was not tried.

## The pause of an upgrade

The outgoing release synced its last state twice: as the checkpoint, and inside the record for its successor. The record now names that snapshot file by a hard link, and the certificate's root verifies it.
A state that must be converted, as when going back to an earlier format, is still written twice. So is that of 0.5.0, whose program writes the record.

Voting on the state before it is synced would also save a write. But a replica that gets the certificate first deletes its log, so a power loss could leave the state on no disk.

## The replay after a restart

This is not changed. A restart replays at most 500,000 inputs, or one per device, and one more period. The open test makes execution 100 times slower only after the restart, and meeting the
deadline then needs a snapshot about every 50 batches, whatever they cost before. Owners could state a shorter checkpoint interval when their execution is slow, which would bound the replay in time on a
machine that stays slow. That was not built: it does not cover the test, and a batch takes much longer with its answers than in a replay, so a normal load would write more snapshots.
