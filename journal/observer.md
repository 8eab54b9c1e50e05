# The observer and its audit log

## Problem

The audit log must convince someone who has only the public keys, also after retention has deleted its beginning. Replicas keep 8 to
16 s of batches, so anything that stalls the observer for longer loses history for good.

## What a segment starts from

None of these alternatives was built; they were rejected on paper.

| Option | Outcome |
|---|---|
| The observer's own snapshot | Nobody signed it. Once the previous segment is deleted, the whole log rests on the observer's word. |
| Its own snapshot at the replicas' checkpoint heights, plus their votes | Needs the checkpoint interval, which is not in the cluster file, and makes the log depend on the observer's implementation being right. |
| **Download the newest certified snapshot, and record again the batches after it** | Chosen. A first start, a rotation and a gap are one code path, and the log never depends on execution. |

The cost is one snapshot per segment, and a short overlap: 3 batches in the rotation that was inspected. A side effect
is that `verify` checks each implementation against the signed state at every segment boundary.

The dashboard reads the log from disk instead of from a channel. Slow or failed execution then cannot cause a gap, and a restart first
scans only checksums and resumes following, while the dashboard replays the segment in the background. An observer that was killed for
2 s at 1x left no gap.

## Interrupted write or tampering

A changed length field can make a record look cut off by a crash, which recovery would silently truncate. So the length is stored
twice, and a wrong checksum moves the bytes to a separate file instead of deleting them. The test that changes each byte runs twice,
the second time with recomputed checksums, so that it tests the signatures and not the checksum. For the same reason the end of the
previous segment is recorded as its finalization, not as a number. Removing the newest records or the oldest segments stays
undetectable without an outside reference.

## The map

The whole state is 76 kB at 1x (a byte per block, 4 per train), so it is sent twice a second and there are no deltas to get wrong.
Above 2,500 visible links the page writes pixels itself, and below that it strokes paths. Stroking all links was not tried, and the
threshold is a guess that held: the median frame took 16 to 22 ms at every zoom level without a GPU, on an overloaded machine.

## Wrong guesses, found in screenshots at 1x

- **Every cycle in the wait-for graph is a deadlock.** Two of the screenshots of a deadlock-free railway showed a cycle of two trains,
  which vanished within seconds. The likely cause is two trains that enter a passing loop, each with its tail still on the switch that
  the other needs. An edge now counts only if the block is under the holder's front, or the holder has waited for 60 s. After that, 0
  of 100 samples over 10 s had a cycle.
- Drawing all trains equally large made the hubs solid white, and hid the waiting ones. Running trains are now 1 pixel in the overview.
- "Released, and not yet confirmed clear" was shown for blocks that might already be clear, because a reply is up to 2 s old.
- A train's label could sit on top of the next train's arrow. Labels now have a line to their train.

## A timeout in a test was a livelock

The test of a gap in the log timed out in 2 of 9 runs on 2 cores, which looked like load. The observer starts a snapshot transfer on the
third checkpoint vote, and kept the 4 votes that arrived afterwards. If the snapshot was pruned meanwhile, it waited 3 s and then
started again from those votes, now 3 s old, while the fresh ones were stored for the next attempt. With a checkpoint interval well below
3 s it never caught up. It now discards the votes together with the transfer.

## Cost at the first release

Measured in two runs of `vumara dev` (4,000 trains, 60,000 blocks) of about 30 s each, with a development build, on 32 shared AMD EPYC
cores at load averages of 65 and 110. Larger railways have not been measured.

| Quantity | Value |
|---|---|
| Observer, with one browser | 0.08 cores, 42 MB |
| Age of the data at the observer | Median 0.23 s, maximum 0.39 s |
| Transfer per browser | 94 kB, twice a second |
| Time per frame while panning, at 7 zoom levels, in headless Chromium without a GPU | Median 16 to 19 ms, 95th percentile 21 to 44 ms |

## Block labels and waiting times

Labels were always 21 pixels below their track. Parallel tracks are 12 m apart, so at most zoom levels a name stood on or beyond the
neighbouring track, and a dispatcher could close the wrong one. Moving labels to the outer side would fix only double track. Now a label
is tried on both sides and on the track itself, and is omitted unless all of it is nearest to its own block. In the middle of a large
station names therefore appear only after zooming in. Bands use the same index of visible lines, and end halfway to the next track.

Two first attempts failed in screenshots: the selection's circle crossed the selected block's label, and naming every station hid the
overview of Cologne. A long selected block is now dotted instead, and named stations are 120 pixels apart, largest first.

To keep waiting times over a restart, the observer could store them, but a stored time is wrong if the train moved during the outage.
Instead the viewer samples a frame per 2 s of batch time while it replays the newest segment, and marks older starts as lower bounds.

Time per frame while panning, in headless Chromium without a GPU on a shared machine, as the median of 30 frames in one run: 17 ms at
1280x720. At 3840x2160 it was 20 ms in Cologne's main station, and 71 ms with the whole largest generated hub in view.
