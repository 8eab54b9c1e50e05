# An overload of the links missed the deadline with a quarter of the seeds

The link-overload tests in `crates/simulator/tests/schedules/load.rs` offer 300,000 or 600,000 reports a second to links of 1.5 MB/s. At `b7aab04`, 11 of 48 seeds
had a request over 1 s, or a late report 3 s after the overload.

## Cause

A model counted each kind of message on one link, every 250 ms. The link was idle for about half of the time, in a cycle of about 700 ms:

1. The latency rises from 60 to 350 ms faster than the interval follows, so 24 ticks are open and the clocks start to double their intervals, each at another time.
2. That skew makes sets late. Their exclusions need relays and ballots, which took up to 214 of the link's 375 KB per sample, ahead of the sets.
3. One such tick stalls all others for 3Δ. The links drain, and Δ falls from 256 to 40 ms.
4. The next burst of sets is late by that Δ.

Echoes and votes of 6 ms ticks also took a fifth of the link. So about 70,000 reports a second were listed instead of 130,000, and the backlog outlasted the overload.

## Options

Means over the seeds of each run's longest waits, at 300,000 a second. Rows of one group alternated with the same seeds. Six seeds show only large differences.

| Group | Change | Request, ms | Report, ms | Failing seeds |
|---|---|---|---|---|
| Before paced ticks | None | 958 | 5,164 | 4 of 6 |
| | Half the least listing window | 638 | 4,408 | 3 of 6 |
| | Bursts of 1.25 times the mean instead of 2 | 747 | 4,689 | 1 of 6 |
| | Repairs 3 times later while the links queue | 691 | 4,634 | 1 of 6 |
| | Admission falls with the queueing delay (3 variants) | 514 to 660 | 4,308 to 4,874 | 2 or 3 of 6 |
| | Δ falls slowly under overload | 730 | 3,382 | 2 of 6 |
| | I rises with the backlog's duration | 716 | 3,149 | 0 of 6 |
| | The last two | 662 | 2,610 | 0 of 6 |
| With paced ticks | Both, ending whenever the queue is empty, and I limited by the listing window | 840 | 3,079 | 2 of 12 |
| | I alone, with the decay of `saturation.rs` | 794 | 3,876 | 1 of 12 |
| | **Both, with that decay** | **635** | **2,399** | **0 of 12** |
| | The same at 600,000 | 651 | 4,009 | 0 of 12 |

**Wrong guess:** that the queues were too long. Control by delay shortened them, and lowered the throughput further.

**Cost:** A backlog adds up to 32 ms to a request's wait. While replicas are silent, each tick waits for a Δ that stays near its recent peak.
The interval is limited by the sets' fill, or a backlog behind full sets would lengthen the ticks and so never end.

## Still open

A `Lift` without a serial needs a height from after its call, so it is ordered twice, and two orderings of up to 700 ms exceed the deadline. Sending it first and
repeating it after a refusal would not help a lift that is rightly refused. `lifts_without_a_serial_keep_the_deadline_in_an_overload_of_the_links` is the expected failure. Next to the replicas, 11 seeds waited 676 to 894 ms and another build missed, so its console is now 150 ms away.
