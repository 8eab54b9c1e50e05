# One frozen copy of the released rules

## Problem

A stored batch must replay to the answers and checkpoints that were signed for it. Until version 3 every implementation did that itself, with
version switches on 88 lines of 32 files ([rules-of-stored-batches](rules-of-stored-batches.md)). Version 4 moves withheld blocks, retired blocks and
reused identifiers into the voted rules, changes the snapshot, and takes geometry off the replicas. None of the old logic could have been deleted.

## Options

| Option | Result |
|---|---|
| More switches | Not built. Six programs (four implementations, the monitor and the model) would each keep three sets of rules. |
| Require a clean stop at a checkpoint, and audit old logs with the old program | Not built. Replicas that crash stop at different heights, and one audit log spans the upgrade. |
| Depend on the released crates | Not built. Their `Layout`, `Batch` and `Cluster` would be other types than today's, and the build would need a second checkout. |
| One frozen copy, and a conversion | Chosen. |

The copy is the `records` implementation, whose clones share their pages, with execution, the handling of changes and the geometry. It has no
monitor and no prefetching. The reference model was unsuitable, because each of its look-ups is a scan.

| Execution, per input | 6 rounds in 3 alternating runs |
|---|---|
| Current rules (`tables`, with the monitor) | 419 to 617 ns |
| Frozen rules | 516 to 771 ns |

That is the `throughput` example of `execution` at 1x, in the development profile on a shared machine, with its batches changed to version 3 for
the second row. The slowest round replays 1x traffic 40 times faster than real time.

**The cost is diversity.** Batches that were final but not executed at the upgrade run through this one implementation on all 7 replicas, and
`recover` gets no majority from them. A defect there would be common to all. The converted state does pass the validation of every restore.

## The conversion

The first batch of version 4 converts the state before it executes, so the height is a fact of the log. Replicas that stopped earlier replay up to it.

The conversion is a function of the state alone. The first design converted within the batch, as version 3 did. But a recovery has no batch, and
must write its genesis in the current version. So it happens between two batches, through an image that is then restored.

| Part | Conversion | Why |
|---|---|---|
| `Clear` reports of version 1 | Deleted | Their timestamps cannot be ordered with heights. No later request could have counted them. |
| Proposals of commands and changes | Deleted | Their real age is unknown, and a change's encoding differs. |
| Withheld blocks | Dated at the earlier of their step and the last batch | Both are at or after the session opening. |
| Restrictions and removals | Serials of epoch 0, dated at the last batch | A command from before the upgrade may mean an earlier object. |
| Deleted identifiers | Lifted buckets; all of them if any was evicted, or if version 2 ran within the last 64 steps | Those deletions are not listed. |
| Permits and passages on retired blocks | Deleted | Version 2 allowed them, and no train can take such a block. |

`Layout::apply_changes` is not frozen. A restore of version 4 applies the same changes, and each amendment states the digest of the result.

## Tests

Each release has a recorded cluster under `crates/cli/tests/fixtures`. The earlier one of version 3 had only a grant. The new one has two epochs, four
changes of which the last is unpublished, and every part of the rules' state. Its replay gives the 706 recorded answers and each replica's snapshot.

## Test on processes

A model that had not written the conversion upgraded 6 clusters of each release, with 120 trains and 3 busy consoles. It paused up to 2 replicas for up to 65 s, and killed the others at different heights.
Most runs then had 4 power losses in the new program's first 2 s, and all resumed with only 5 replicas. Certified restrictions, held blocks and the old audit log's answers were kept in all 18.
So was a key replacement of `b7aab04` that the upgrade interrupted, at each of 3 stages.

No test covered the line that recognizes a genesis of version 1, since the simulator sets that flag itself. `replica_without_data_knows_whether_its_epoch_began_under_version_1` now does.

## Version 5

The rules of 0.4.0 are a second frozen copy of `records`, in `version_4`. Version 5 only appends variants and snapshot fields, so that copy uses the current types, and
the current execution drives it. A copy of the types and of execution, as for versions 1 to 3, would have had about 6,000 more lines.

- **The state converts at the first batch of version 5,** not in `import_snapshot`. A tick whose only sets are a liar's can form a batch of version 4 after the upgrade. A replica that had
  converted at once would execute it under other rules than an observer.
- **There is no way back to 0.4.0.** Its state cannot hold the new fields, continued opens or the new replies, and a newer program would replay its later batches under the wrong rules.
- **The frozen rules have no monitor and no diversity.** With `vumara upgrade`, the old program executes every batch up to the last tick, so that matters only if all replicas are stopped and replaced,
  and for the audit and `recover`. The remedy would be four frozen implementations and a monitor per release, about 20,000 lines, to vote on a few seconds of batches. No defect is known that it would mask.

That copy is gone: see [one-replay](one-replay.md).
