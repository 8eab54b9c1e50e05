# Choosing checkpoints from batches alone

## Problem

Five replicas must checkpoint the same batch. The choice depended on a local median of `checkpoint_interval_ms`, which a lost link could split. It could not depend on the bytes of the sets,
which fill the log, because a replica that fetches batches never sees those.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| Round the setting to a power of 2, so that the longer intervals' checkpoints are common to all | The rules for ticks, inputs and bytes count from the last checkpoint, which would still differ. |
| An interval in the cluster file | It changes that file, and an operator would need a change to tune a disk. |
| Three owners request a checkpoint, by the size of their own logs | Liars can show the notarization of an excluded set to only 2 replicas, which alone log it. |
| One owner requests it | A liar could force a snapshot every few periods, and a late owner's request is never included. |
| Stop ordering at the limit without a pending checkpoint | No checkpoint could follow. |
| A period's last batch summarizes its ticks | Chosen. It has the median interval, and the bytes of the included and the excluded sets. |

## Excluded sets

A log also holds the sets that were notarized and then excluded. No batch can know their size, so each counts as the padding limit: 4 times the period's largest reference size, plus 32 KB.
Two stopped replicas therefore count as at least 66 KB per tick, and bring a checkpoint after at most about 2,900 ticks, which is more than the default interval has.
It is an estimate: a peak in an earlier period, or a large set of a correct owner that is excluded too, can admit larger sets. The checkpoint comes at half of the limit, and the reserve is 3 times that.

## A wrong guess

The first version added 2 bytes to each set, 1 to each batch and 16 to a period's last. Two simulated tests of overloaded links then failed. With only the batches' bytes,
`lifts_without_a_serial_from_a_near_console_keep_the_deadline_in_an_overload_of_the_links` still did. Without them its waits equal the earlier ones to the microsecond, so none of the new rules was the cause.
That test depends on its 8 seeds: with the earlier sizes, seeds 21 and 22 of the next 16 wait 1.4 and 1.1 s.

So sets and batches keep their sizes. Two booleans moved into a set's flags, and a mask replaced the tags of a batch's readings.
