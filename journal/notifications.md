# Notifications: the replica's side

## Problem

An answer took 4 ms, but a released block reached the next train after a median of 3.0 s, and a stop order after up to 2.0 s. Each of the three
rounds of a handover (the release, a `Clear` dated after it, the follower's request) waited for a device's 2 s period.

## Where they are derived

| Option | Result |
|---|---|
| Each implementation of the rules emits the affected devices | Rejected by reasoning: four copies of logic that grants nothing, and a vote on it. |
| Execute every waiting train's request again after each batch, without effect | Exact, but it needs a second entry point in four implementations, and 4,000 requests of about 1 µs per batch. Kept as the test's oracle. |
| **Shared code reads inputs and replies, outside the replicated state** | Chosen. A defect costs a period, and never a wrong answer. |

A reply names what it depends on: its held blocks with their detection, its obstacle, and its restrictions. So the notifier keeps one byte per block, which says
which sensor states outdate whom. An unchanged report reads only that byte. A request and reply that equal the previous pair cost one hash. [The cost](input-cost.md) is about 10% of execution.

## What the property test found

After each batch of a random history, the test executes each unnotified train's repetition on a copy of the state, and compares the permission.
The first version missed 7 or more of 1,500 histories, all with a block that is `Held` by a train that does not hold it:

| Miss | Fix |
|---|---|
| A restore rebuilt the watches from the stored answers, which do not say which blocks a claimant waits for | The restore also reads the tickets. |
| A deregistration deletes the yield orders that name the train, and a recall does not name its leader | A deregistration notifies the trains that it delayed, and all recalled ones. At first it notified every train behind any claim, which one train could flood. |
| Later, in 2 of 3,000 histories with border requests: a train's own extension makes the claimant wait for it, which ends the claim | A train that is extended up to a queued block is notified at once. |

Then 4,000 histories of 150 batches had no miss. CI runs 102.

That test had no time, switches or changes. [A later one](notified-events.md) has them.

## Choices

| Question | Chosen | Reason |
|---|---|---|
| Notify the follower of the release, although it will probably get `AwaitingClear`? | Yes | Reports precede requests in a batch, so its request can win the block in the sensor's round. |
| Which sensors does an `Unknown` obstacle refresh? | Every stale one on the requested path | The reply names only the first, and each further block would cost three rounds. |
| Pacing | One bucket per device, of which a command may take 12 tokens, other urgent events 8, and a refresh 4 | With one limit, a flapping sensor would delay a stop order by up to 100 ms. |
| The connection | The answered route stays in the device's cache line | A second table would cost a cache miss per report. |
| A probe, or an input under revoked keys, on another connection | It moves the listener to a map, and does not replace it | Otherwise the holder of a revoked key could divert a train's stop order. |

## Overload

The first version dropped refreshes only while the device thread shed inputs, and treated every `Clear` that ended an `Unknown` as urgent. In a profile of a cluster at 10x that
was starved of processors, the notifier took about 30% of the execution thread. A backlog makes blocks `Unknown`, each reply then refreshed about 10 sensors, and each of their reports
could cause a request. Now both are skipped at the source while ordering has a backlog. The bucket moved from a hash map, which was 7% of that profile, to an array.
