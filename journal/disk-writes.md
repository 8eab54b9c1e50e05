# Disk writes

## Problem

A replica wrote 344 GB a day when idle and 530 GB at 1x. After [pacing](tick-pace.md), a tick of 8 ms at 1x logged 12.3 kB of sets, 4.4 kB for its batch and 2.0 kB of statements. The page cache added
about a page to each write, and the archive stored the batch again.

## Changes

GB per replica and day, from each thread's I/O counters over 5 to 8 s, without the file system's journal. The machine had a load average of 50 to 270, and each figure is one run. The load has 5,100 requests a second,
and runs of one build differ by a quarter. Snapshots add 13 at 1x, and 2 to 4 when idle.

| Change | Idle log | Log at 1x | Archive at 1x |
|---|---|---|---|
| Paced ticks, without the rest of each page | 9.8 | About 155, from the records' lengths | 45 |
| Each write as one LZ4 block, by direct I/O | 4.9 | 112, 131 | 45, 52 |
| Batches of version 4 hold packed inputs | | 82, 103 | 19, 21 |
| A tick's sets as differences from the first | | 75, 81, 91 | |

With trains in real time, the last build wrote 40 to the log, 11 to the archive and 13 of snapshots.

- **LZ4** replaces a rule for equal echoes, and also finds the sets' equal payloads. It takes under 0.2% of the replica's processor time. zlib would have given 9.3 kB instead of 13.7 kB per tick, and was not timed.
- **Direct I/O** was not measured by itself. By calculation it saves 3.5 KiB per sync, which is 10 GB a day when idle and 39 GB at 1x. A disk with physical sectors of 4 KiB still rewrites those internally.
- **Packed batches** needed no transcoding, because the batch itself changed. The cost is that the packing is now part of a batch's digest, and cannot change without a version.
- **Differences** cost about 0.03 cores, mostly for packing each set again to check that its bytes can be restored. They gain less than expected: on the loaded machine 4.5 of a tick's 7 sets differed too much, because
  an input reached the owners in different ticks. Sites at different distances from the devices will do the same.

## Not built

- **No batch in the log.** Once packed, a batch is a fifth of the log. Every start, the recovery of lost disks and the simulator's check of durability would have to derive batches.
- **Differences across ticks** would also cover skewed arrivals, but a write could then no longer be read without the earlier ones, which pruning and the salvage of damaged logs rely on.
- **Compressed snapshots.** zlib halves them, which is 7 GB a day.

## Result

On a quiet 32-core machine, at the block layer, in 3 runs of `scripts/benchmark.py idle disk`: 16 to 18 GB a day when idle, and 137 to 139 GB at 1x. **The target of 130 GB is missed.** The same method
gave 364 and 521 GB for b7aab04. The difference from the threads' counters was not traced. It includes the file system's journal, and a short run also counts the first filling of log segments.
