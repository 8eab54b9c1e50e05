# One bound on the wait

## The problem

In 0.5.0 every timeout followed a measured hop bound. Two near liars hide a distant or slow correct replica from that measurement, so the bound also rose on exclusions
([progress](progress.md)). Liars control those too. Beside one replica at a round trip of 150 ms, they delayed inputs by 1.2 s in simulation and 3.5 s on processes. At 300 ms they delayed them by over 10 s.
Two releases added resets, limits and exceptions to that rise, and it still had 9 known issues.

## The design

[Design](../docs/design.md#the-longest-wait) has the rules. A measured bound δ can only end a tick early, and all deadlines follow from the setting Δ.

Waits are the longest in the simulator, with one seed, over 8 attacks of 6 s by 2 liars. Devices are near. The first two columns are from prototypes, with 7 attacks.

| Correct replicas | 0.5.0 | Only a constant Δ | This design, when first built with Δ = 160 |
|---|---|---|---|
| Four equal sites | 109 | 545 | 119 |
| National, 10 to 50 ms | 206 | 557 | **738** |
| One at 150 ms | 1,198 | 674 | 857 |
| Two at 150 ms | 1,916 | 679 | 704 |
| All at 150 ms | 548 | 674 | 696 |
| One at 300 ms | Over 10,000 | 1,352 | 883 |
| One with an eighth of a core | 906 | 599 | 743 |

A constant Δ is simpler, and its worst case is shorter: 3Δ instead of 4.25Δ. But any liar then costs 3Δ, also between equal sites, where a handover takes 2 s.
**The price of the fast phase is that liars can split ballot 1 with it.** Repairing that needs 3 more rounds, which is the lower bound for 2 traitors.

## Each change's own gain

| Change | Case | Before | After |
|---|---|---|---|
| Pending echoes, the schedule, and the relay of rejections | One at 300 ms | Over 10,000 | 883 |
| The same 5 owners throughout a window, instead of any 5 per tick | Liars choose which correct sets each tick excludes | 5,047, which is the whole attack | 438 |
| Intents at T+2δ instead of T+3δ | Equal sites, a stop of 2 orderings | 230 | At most 226, as in 0.5.0 |
| An absent echo at T+Δ, and an earlier intent for a set without 3 echoes | A crash beside an eighth of a core | 732 | 211, with the next row |
| Votes wait only for an echo that can settle a set, and a late replica may double the pace for longer | The same under load | 1,186 | Under 500 |
| Listing a period's last inputs again while ticks are slow | One at 150 ms, devices at 100 ms, slow exclusions | 1,133 | 637 to 762 |
| 3 reserved ticks, started by a peer's return | A partition ends beside 2 crashed replicas | 906 | 642 |
| Measured timeouts while a needed replica abstains | A restart after a disk stall, beside 2 silent replicas | Over 2,000 | Under 1,000 |
| Neither the tick clock nor the measured sync counts a pause of the process | Seed 4000000004 | 1,255 | Under 1,000 |
| Keeping the extended timeout while ticks are untimely | Δ = 40, one at 300 ms | Answers stop again after 2 s | They continue |

## What failed

- **Any 5 included sets do not order an input.** Owners list it in different ticks, and liars can exclude the ones that list it in each. No vote can tell a correct set that lacks a distant echo from a faulty one.
  Cumulative relisting fixes that, but multiplies the listings by the ticks in flight. The window costs nothing while δ holds.
- **Never excluding a held set** would make every near correct set safe. An equivocating owner then forces the slow path on equal sites, unless sets are signed, which adds about 75% to the verifications.
- **Treating any forwarded echo as a relay** is wrong, since repairs and decisions forward late echoes too. A relay is now an explicit intent.
- **An absent echo at T+δ for an owner that was recently excluded** would keep the old cost of a withheld set. If that owner is correct, 2 liars can notarize its set for one replica only, which needs a fourth round.
- **Voting no without intents** splits ballot 1 whenever a set is marginally late, and that costs the whole schedule even without liars.
- **Retrying within the fast phase** (ballots 2 and 3 by δ) adds a whole Δ to the bound.
- **Δ = 120 or 140** gives more margin at 150 ms (898 and 989, against 1,051 with 160 at the time). At 300 ms the hop then exceeds Δ, and attacks reach 2,452 and 2,101, against 1,591. The default is the lowest value that covers that hop.
- **Lengthening ticks by their count alone** raised the interval to 51 ms after any crash at the minimum interval. It is now also at most half of the oldest tick's age.
- **A wrong guess:** the starvation rule seemed independent. It took the schedule's wait for a queue, so liars beside a stalling replica raised the interval to 100 ms. That wait no longer counts.

## What is still missed

**Several orderings in a row.** A new session needs two, and a restarted train three. Liars can make each take the whole schedule, and outages add to that. So 8 to 9% of about 1,250 new seeds with unequal replicas or distant sites
have a wait over 1 s, and none of about 625 others. In 0.5.0, 10 of 200 with unequal replicas did, in a sample without networks. On a national network this is a regression, unless `max_hop_ms` fits the links.
The remedies are to send the first input with the open, or to stop waiting for a replica that has been late for Δ, which makes only the first slow tick expensive.

**High load on processes.** In 2 runs on a contended machine, a pause of 2 replicas at 32x gave waits of 13 and 15 s, and a quarter of a core beside 2 liars 1.8 and 1.9 s. In 0.5.0, on a quiet one, those were 344 and 598 ms.
The cause is not traced. One suspect is that early adoption decodes every set again while ticks are slow.

**Searched attacks between equal sites** reach 213 ms, against 106 in 0.5.0. At their onset the open ticks lengthen the interval in one step, which probably is what skews the clocks beyond δ.
Starting that rule only once a tick has outlasted the fast phase is untried.

**The strongest attack on processes.** Beside one replica at 150 ms and devices at 100 ms, the path through ballot 3 has a median of 930 ms, and a longest wait of 1,108 to 1,251 ms.
The bound has no room for a retransmission there. A constant Δ took 758 to 782 ms.

**After an outage** beside a replica at 150 ms, in hops of 75 ms:

| Step | Floor | Measured |
|---|---|---|
| The links reconnect, and the first heartbeats arrive | 3 | 5.5 |
| The open ticks, and at the same time a reserved one, beside crashes | 3 | 3 |
| The same beside liars, who withhold their sets or split the ballot | 3Δ + 2, which is 8.2 | 8.4, or more if they split it |
| A restarted replica first collects answers, catches up and resumes | 2 | 7 |

The longest waits from the end of an outage of 3 s, of the distant replica, a near one or both, in ms:

| Outage | 2 crashed | 6 obstructions | 2 adaptive attacks |
|---|---|---|---|
| Pause | 586 | 851 | 1,548 |
| Partition | 973 | 1,316 | 1,996 |
| Power loss | 1,320 | 2,383 | 2,509 |

In 0.5.0 the longest was 2,635 ms. Three causes remain:

- Reconnecting and one slow tick together exceed 1 s.
- A set that was sent while one link was still down is requested only once its tick is overdue. Sending the open ticks again on a peer's return, and keeping a return's reserved tick for 1 s,
  took the partition's row to 778, 1,099 and 1,471 ms. That is tried, but not in the code, since it has not run with the other tests.
- A restarted replica fetches each missing set from one peer every second round, and 2 of its 5 sources can be liars. Four ticks took 1.5 s that way.

**Unchanged reports that only 3 correct replicas have** are adopted only when their tick is applied, so they can take 3 slow orderings. Counting them on arrival would cost a second table of all listings.
