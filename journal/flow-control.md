# Flow control

## Problem

A client could not tell a lost input from a queued one, or a dead connection from a slow one. Each bug had added a rule: a latency average, a resend
budget, the lag of seals, a pause between the copies of a long command, and three conditions for a report that a wait needs. They contradicted
each other. The budget protected an overloaded cluster, and left lost reports for the next period. Its resends still kept an overload alive.

## Decision

A [receipt](../docs/protocol.md#receipts) returns the device's timestamp, the cluster's delay and the share of unchanged reports that it takes. The replica keeps
no state for it. The client ranks the 7 receipts, resends only what 3 replicas have finished with, and scales its timeouts by the third shortest
round trip. All rules in the first paragraph are gone.

| Option | Why not |
|---|---|
| Receipts that the replica pushes | They pile up on a congested link. One request at a time clocks itself. |
| A count of received inputs | It needs a history per connection on both sides. A timestamp in the stream says the same. |
| A window of unanswered reports | The replica must divide its room among connections, a long round trip gets less, and a lone sensor has no window below 1. |
| A minimum interval between reports | With a period of 2 s, any longer interval halves the load for all sensors at once. |
| A queue of skipped reports in the client | It drains only at the spare capacity, [like the pool's](overload.md). |
| A share from an integrating controller | Seven integrators drift apart, and then their rank means nothing. |
| Sealed receipts only | Without a key there is no seal, so a dropped KeyRequest would never be repeated. |

None of these was built.

## Results

### A round trip of 400 ms to devices

4,000 trains and 100,000 sensors on four sites, 14 s, alternating on a quiet 32-core machine, seeds 7 to 9.

| Client | Longest report, ms | Longest request, ms |
|---|---|---|
| Timers | 2,461; 2,461; 2,461 | 558; 560; 540 |
| Receipts | 473; 470; 471 | 469; 467; 468 |

Which of the old rules lost those reports was not isolated.

### Simulator

The same two commits ran 4,000 seeds each, of which 2,000 were common. Timers missed the deadline twice (1,050 and 1,005 ms). Receipts and session
hints missed none, and their longest wait was 842 ms. That is too few seeds for a rate.

### An outage of a thin link

`examples/radio_trains.rs` ran behind a `tc` rate limit with a queue of 15 KB, or 60 KB for 20 trains. The link dropped everything for 3 s. A train
needs about 9 kbit/s. Cells are the seconds until every train is answered regularly again, one per run, on a busy machine. *Never* is over 29 s.

| Each step adds | 1 train, 32 kbit/s | 1 train, 20 kbit/s | 20 trains, 360 kbit/s |
|---|---|---|---|
| Timers | Never | Never | Never |
| Receipts, and timeouts that follow the round trip | 0.2 | Never; never | Never |
| Attempts take turns 50 ms apart; an accepted attempt is a sample, and is kept | 0.1; 0.1 | 0.2; 3.3; 17.7; never; never | 4.9; 12.5 |
| No height probe beside a request; a quiet connection measures its path with one request, not three | 0.2 | 0.2; 4.4; 7.4; 8.4 | 10.4 |
| The cap on the round trip, [below](#faults-that-the-simulator-found) | 0.1; 0.2 | 3.8; 5.2 | 11.2; 12.3 |

- The wrong guess was that measuring the link suffices. 20 trains' SYN packets alone were 70 KB/s on a link of 45 KB/s, so no handshake finished, and nothing was measured.
- With the handshakes gone, the link stayed full of the client's own probes. An answer that took over 1 s made the heights look old, and each probe doubled a cycle's bytes.
- The turns cost up to 100 ms more to notice the end of an outage, if only 3 replicas return.

### Overload

`scripts/benchmark.py --duration-s 15 overload_22x` offers 44x to replicas with one core each. These runs alternated on a quiet machine, before the fixes of the pool's set budget and share.

| Client | Answered | Longest request, s | Longest changed report, s | Longest wait from 3 s afterwards, s |
|---|---|---|---|---|
| Timers | 3.7x; 5.8x; 7.3x | 7.5; 2.9; 2.0 | 3.7; 1.3; 3.4 | 9.1; 6.9; 4.0 |
| Receipts | 6.2x; 6.8x; 7.3x | 2.2; 1.7; 2.0 | 0.6; 0.7; 0.7 | 7.6; 7.5; 9.6 |

So receipts alone did not end the overload. Inputs with priority fill the core, and no share limits them. After those fixes, `overload_14x` ran for 10 s on a slower
and very busy machine, with and without [skipping the trains' repetitions](../experiments/skipped-repetitions.patch) by the share:

| Repetitions | Answered | Longest request, ms | Longest report, s | Afterwards, ms |
|---|---|---|---|---|
| Sent (**chosen**) | 14.3x; 12.9x | 621; 872 | 6.2; 7.6 | 384; 358 |
| Skipped | 16.4x; 16.0x | 847; 1,257 | 4.7; 5.6 | 701; 333 |

Skipping them moves the room to unchanged reports, shortens no request, and lets a stop order wait for the train's next period.

### Faults that the simulator found

| Fault | Fix |
|---|---|
| Three paused replicas completed old handshakes, which made the round trip 2.5 s. The attempts on the others waited that long. | One recent short sample caps the round trip, and a fall advances the attempts. |
| A share applied for 1 s, and skipped reports caused no receipt. A new session lost its first 3 reports after the backlog had ended. | A skip asks for receipts, and a first report is always sent. |
| Two liars raise the third highest notified height in steps, so one notification causes a second report. | None. The acknowledgement of the first has a higher height, so there is no third. |

### Session hints

On disks of 50 operations a second, a restarted sensor's first report took 700 to 810 ms with a hint, and 1,028 ms without. At first replicas sent none during a batch, and all execute at the same time. A hinted number counts as a guess, since a
lagging replica and 2 liars can agree on an old one, and a certified number's mismatch stops the device for good.

### A sensor's long round trip

Counting all of a sensor's unanswered reports would take 80 entries per sensor in an outage, at an interval of 100 ms. A report now outlives 3 successors times
the power of 2 in its distance from the oldest, so the entries grow logarithmically.

## What remains

| Issue | Why |
|---|---|
| A new session takes two orderings, and can miss the deadline after a partition beside 2 liars. | In the test, the open alone took 918 ms after the heal. An input that follows its open unconfirmed could execute in another process's session of that number. An open that carries the input would be a new kind of replicated input, and was not tried. |
| A console that was idle during an outage can see `Unknown` once. | Nothing that it receives afterwards shows the outage. Treating every pause as one would make each query of a silent sensor take 4 s. |
| The delay of unchanged states after [waits that time out](bugs/bug-waits-keep-timing-out.md) | It limits what an application sends, and no resend. |
| A silence of 20 s during a long frame | A request queues behind the frame, so no receipt can arrive earlier. |
