# Handover

## Problem

An answer took 46 ms on four sites, but a released block reached the next train after a median of 2.1 s and at most 4.1 s. Each step waited for a device's 2 s
period. [Notifications](notifications.md) remove those waits. This entry has their floor, and what each part gains.

## The floor

A **round** is one input from its device to a certified answer: 46 ms on four sites with ticks of 2 ms. Rule 8 needs a `Clear` that is dated after the release, so
the sensor must learn the release's height before it reports.

| Step | Rounds | Four sites |
|---|---|---|
| The release. Its batch notifies the sensor and the follower. | 1 | 46 ms |
| The sensor's `Clear`, and the follower's request. A batch executes reports first, so both can share it. | 1 | 92 ms |
| The request again, if it was ordered before the `Clear` | 0 or 1 | 138 ms |

The design expected three rounds. The measured median was 93 to 94 ms, so most handovers take two. Fewer would need a grant without the sensor's word, or
one that the follower did not request. A stop also takes two rounds: the command or report, and the request.

Under the adaptive attack a round takes up to 125 ms. That leaves room for four rounds in a handover's 500 ms, but for only two in a stop's 300 ms.

## What each part gains

Four sites, 500 trains, 8 s, 3 seeds with about 320 handovers each, on a busy machine where a round took 50 to 56 ms. `experiments/notification-parts.patch` disables the parts.

| Notifications | Handover: median; longest, ms | Stop: median; longest, ms |
|---|---|---|
| None | 2,015 to 2,032; 4,029 | 713 to 1,114; 2,034 |
| Only to trains | 1,155 to 1,188; 2,157 | 97 to 109; 129 |
| Only to sensors | 905 to 995; 2,114 | 569 to 1,155; 2,000 |
| **To both** | 105 to 113; 208 | 100 to 113; 141 |

Each kind removes one period from the longest wait, and only both together remove the last second of the median.

**The height in the notification** matters when the release is later than the sensor's last acknowledgement, so it was measured with trains that release in their
periodic request. A sensor that knew only its own acknowledged heights gave a median of 200 to 215 ms, and with the notified height 101 to 109 ms. It saves two rounds,
not the expected one: without it the follower's early request always fails, and it needs a round of its own.

## A saturated junction

`scripts/benchmark.py --duration-s 120 junction` runs 200 crossings of two loops in real time, on four sites. Each loop has 12 blocks of 400 m and 6 trains, which start from a
stand. One run each:

| Trains | Per hour and junction | Handover: median; longest, ms |
|---|---|---|
| Release in their next periodic request, and poll | 166.6 | 2,114; 4,074 |
| Release at once, and poll | 172.6 | 2,048; 4,063 |
| **Release at once, with notifications** | 196.5 | 101; 225 |

The headway falls from 21.6 to 18.3 s, so the junction carries 18% more. The rest is the trains' acceleration. A handover starts at the release call, so it hides
the second that a periodic release adds.

## Outliers

| Seen under attack | Cause | Change |
|---|---|---|
| Stops of up to 297 ms, and `StopAll` in 459 to 506 ms | The application's next request superseded the repetition whose answer carried the stop, which then took a third round. By the rate of calls that hits about one train in ten, and so always the last of 4,000. | A superseded certificate shrinks the permission. |
| Requests wait 125 to 145 ms in the second of a `StopAll`, even under the mildest fault | Each replica writes 4,000 notifications, reads 4,000 requests and writes 4,000 answers. The load generator does the same for 7 replicas, and its 8 threads fell up to 55 ms behind. | The generator has more threads, and so has a replica for direct trains. |

These changes were not measured apart. Together, and with slower ticks, they gave `StopAll` in 307 to 319 ms, and stops of up to 249, 220 and 299 ms. The longest `StopAll` was always under the adaptive attack.
One wait of 273 ms, in a run whose host withheld processor time, was not traced.

## Measuring it

| Question | Chosen | Reason |
|---|---|---|
| Who waits for a block? | The harness decides, from the applications' requests and the simulated track | A reply's obstacle is up to 2 s old without notifications, and names only the first block. |
| A handover that another obstacle interrupts | Counted apart, and in the longest wait | In the percentiles it would look like a fast handover, and dropping it would hide slow ones. It was at most 3 of 6,400. |
| Events that are unfinished at the end | Their devices keep polling in the drain | Dropping them would drop the slowest. |
| Disk writes from `/proc/PID/io` | Rejected | It counts a whole folio for each small append: 36,000 GB a day for an idle replica. The benchmark reads the block device's counter. |

## Cost

At 1x, with trains that move 5 times as fast as real ones, the clients add about 1,850 requests and 120 reports a second to 33,000 calls, and immediate releases add 1,250 requests. Most
repetitions follow a train's own entry into a block, which a replica cannot tell from an obstacle. With ticks of 2 ms, a replica took 1.39 to 1.41 cores instead of 1.22 to 1.28.
