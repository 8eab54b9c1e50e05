# Slow disks: few operations per second

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

With every disk limited to 80 operations a second, waits reached 1.31 s, with a peak every 8 s. The runs below are 1x for 50 s on 7 virtual
machines with 4 cores, 20 ms apart, with the history checked. The limit is the hypervisor's, and releases its operations every 100 ms, so most
syncs take under 1 ms and the rest about 100 ms. The data directory is ext4 on a loop device.

The block device's and the journal's counters, sampled every second, gave:

| Work | Journal commits | Device operations |
|---|---|---|
| One log sync | 0 | 3: the data, the flush, and the loop file's inode. A view has 2, so the log alone used all 80. |
| One journal commit | 1 | About 9, judging by the log syncs that it displaces |
| A snapshot of 1.2 MB: after the first MiB, at its end, and its directory | 3 | |
| Pruning: the manifest, and its directory | 2 | |
| A new segment: each of 4 MiB, the directory and the manifest | 7 | |

Between checkpoints the longest wait of each second was about 430 ms. A snapshot made it 800 ms, with pruning 1,100 ms, and a new segment
1,200 ms. The guess had been that checkpoints were the cause. With one a minute the longest wait was the same, 1,222 against 1,226 ms, because
the log then needs new segments all the time.

## Options

Replicas 0 and 1 are killed after about 18 s, so that every remaining disk is needed. Each figure is one run. The last two runs
of `a0ff9ec` at each limit alternated with those of `fe570d4`.

| Change | Operations a second | Report p50, ms | Longest wait, ms |
|---|---|---|---|
| None (`a0ff9ec`) | 80 | 197; 195; 195 | 1,389; 1,231; 1,459 |
| A background sync is followed by a pause of 3 times its duration | 80 | 199 | 1,015 |
| None | 60 | 256; 261; 266 | 2,629; 2,036; 1,637 |
| **Pacing:** on a slow disk, background syncs are 1 s or 512 KiB of log apart | 60 | 270 | 1,089 |
| Pacing, and a sync per 4 MiB | 60 | 254 | 990 |
| Pacing, a sync per 4 MiB, and **a write-back per MiB** | 60 | 264; 270; 268 | 975; 1,249; 1,155 |
| Those, and **a shared finalize sync** | 60 | 224; 224 | 947; 878 |
| The same with a fixed delay of 100 ms, and hysteresis between 3 and 8 ms | 60 | 216; 215; 214 | 966; 910; 869 |
| The changes in bold, with other work on timeouts (`fe570d4`) | 60 | 242; 228; 223 | 1,022; 1,233; 859 |
| The same | 80 | 189; 191; 188 | 708; 774; 657 |

- A pause by the sync's own duration failed because that duration says nothing: a commit that finds operations left takes 1 ms, and the
  log stalls afterwards. Three commits still ran within a second. The log's average sync is the better signal.
- A fixed gap of 1 s would let segments and snapshots fall behind at higher loads, so the log's progress ends it too. The cost on a slow disk at 1x
  is that a checkpoint is durable 1.3 to 1.6 s after it begins instead of 0.3 to 0.5 s. The same holds for a snapshot from peers.
- Pieces of 4 MiB without a write-back are as good here, but would put 4 MiB ahead of a log sync on a disk whose limit is bandwidth. No such
  disk was measured.
- With the commits apart, the rest of the wait was the log's own 2 syncs per view. Holding back the finished actions until the next sync was
  rejected by reasoning: a later message could carry a certificate with this replica's unsynced vote. Casting the finalize vote later changes
  only timing. It must be cast before the next notarization is stored, or with exactly 5 replicas no view might ever be finalized.
- The variant with hysteresis had the same longest waits as the row above it, and can stay on for a disk that is merely busy, so it was dropped.
  The later runs show that the spread between runs is larger than any difference that these few could reveal.

**At 60 operations a second with 2 replicas down, the deadline was still missed in some runs.** Back-to-back syncs then take 50 ms each. The log
still uses every operation, and the 5 disks stall at different moments. During the 1,233 ms the sampled replica was idle, so another one
stalled. The cause is not known: the kernel's periodic write-back of metadata is a guess. Staggering the replicas'
checkpoints was not built, because with 2 faults every quorum contains the busy replica.

`slow_disk` with `operations_per_s` models the counts above. With the pause by duration it gave a p50 of 204 ms and a longest wait of 1,026 ms,
against 199 and 1,015 ms on the machines. At `7d2de0f`, `scenarios/slow_disks.toml` had longest waits of 865, 790 and 755 ms with three seeds.

## 50 operations a second

On separate machines the longest wait was 1,132 ms with 4 such disks, and 1,114 ms with 7 and a paused site. To trace it, the simulator got
`Fault::LimitedDisk`: 5 operations every 100 ms at a different phase per replica, 3 per log sync, and 4 commits of 9 per checkpoint. It gave a p50 of
225 ms and longest waits near 1 s, as the machines did.

The simulator has few sensors, so the figures below are an upper bound computed from its messages: for every batch, an input that just misses it,
followed by a second that is sent on the first one's answer. Each row is 70 runs of 34 s: 10 seeds of 4 slow disks with 2 replicas crashed, late or
withholding proposals, and of 7 slow disks with no fault, or 2 replicas paused, late or withholding. *Typical* is the mean, over those 7 cases, of the
median seed's bound. *Counted* is the longest wait that the simulator's own devices had in any run. Differences under 30 ms in *typical* are noise.
*Before* is the same build with the six changes switched off.

The traces showed four parts:

- The log used every operation, so each sync waited for a refill, first the leader's and then that of the slowest of 4 voters.
- A commit stalls a sync for 200 to 300 ms, against a timeout of 150 ms. Replicas that had voted notarize then voted nullify, which cost the view its
  finalization and everyone another sync. They also took stalled peers for silent, skipped correct leaders, and cleared their suspicion of faulty ones.
- The worst waits began with a checkpoint, whose extra log sync directly preceded the snapshot's first commit.
- A skipped view costs a sync of its own, 20 ms after the previous one.

| Variant | p50, ms | Typical, ms | Worst bound, ms | Counted, ms |
|---|---|---|---|---|
| Before | 225 | 1,053 | 1,406 | 949 |
| **All six changes** | 195 | 845 | 1,094 | 825 |
| Without pacing views by 50 ms | 219 | 899 | 1,094 | 820 |
| Without 400 ms more after a notarize vote | 197 | 933 | 1,410 | 910 |
| Without 200 ms more for a leader that sends nothing | 197 | 858 | 1,224 | 922 |
| Without the silence limit of 350 ms | 195 | 891 | 1,202 | 851 |
| Without the finalize delay of 200 ms | 200 | 882 | 1,046 | 862 |
| Without 400 ms before a snapshot's first sync | 193 | 880 | 1,082 | 825 |
| Pacing by a period of 70 or 80 ms between sets instead | 202; 203 | 872; 871 | 1,040; 1,092 | 824; 836 |
| 80 operations a second: before; after | 144; 149 | 641; 544 | 804; 678 | 663; 559 |

With fast disks, and with a constant 20 ms per sync, every figure was the same before and after. **The aim of 750 ms is missed.** The 18 schedules
of `limited_disks_and_two_faulty_replicas_leave_a_margin_to_the_deadline` took 531 to 808 ms, so its limit is 850 ms. An earlier variant without any commits
still had a typical bound of 745 ms: an answer takes 3 views of 80 ms, and a changed report two answers.

The harness ran both versions side by side, at a load average of 130 to 170 and with its schedule up to 180 ms late, so only the differences mean
anything. The fourth runs kept their data in memory. Longest waits, in ms:

| 50 operations a second | Before | After |
|---|---|---|
| 7 disks, 2 replicas paused | 1,325; 1,406; 1,459; 1,394 | 1,278; 1,521; 1,437; 1,222 |
| `slow_disks_late_leaders.toml` | 1,388; 1,217; 1,513; 1,076 | 1,213; 1,112; 1,187; 1,376 |

Those maxima show no clear gain. With 7 disks the p99 fell in all 4 pairs, from 799-934 to 664-762 ms.

What failed, or was not built:

- Pacing was expected to be the main gain, and is one of the smaller. 75 ms was worse than 45 or 60. Views of 130 ms with an immediate finalize vote were
  worse than no change, with a typical bound of 1,095 ms.
- A longer timeout for every view, by 150 ms, let two withholding leaders cause bounds of 1,574 and 1,818 ms. The allowances therefore go only where a
  faulty leader gains little.
- Tolerating slow views in the suspicion rules, lowering a leader's level after a good view, and restarting the timeout after the replica's own stall
  each changed nothing beyond the noise. The first would also let a late leader go unsuspected.
- The average sync is a poor signal once views are paced, because pacing lowers it. Hence the count of stalls with a hold, and the hold in storage.
  Replicas with fast disks must allow for the others' stalls too, and the send times of heartbeats show those without a change to the peer protocol.
- At first any gap between a peer's time stamps was a stall. Heartbeats that were lost in repeated partitions then switched the allowances on with fast
  disks, and seed 6809 went from 111 to 696 ms. Now the stamps must be further apart than the arrivals. The tables and harness runs above predate that
  change. With it, the simulated figures were 195, 838, 1,054 and 865 ms.
- Seed 14164 missed the deadline, and the false stalls were the wrong guess. Replicas resent the vote of an old snapshot that they held only for serving,
  which made their peers drop the newest vote as one from before a repair. Without that resend the seed takes 214 ms instead of 1,174.
- The first version paced views whenever syncs were long. `timeouts_of_a_slow_cluster_do_not_outlast_it`, with a constant 250 ms, then took 632 ms against its
  450. Fewer syncs help only a disk that also has fast ones, so only a slow sync after a fast one counts.
- Sending the proposal before the leader's sync was not built. The proposal is the leader's notarize vote, so a notarization could consist of it, 2 faulty
  votes and only 2 durable ones. A restart could also look like an old disk to the start-up rule. It needs a proposal signature that is no vote, which is a
  new peer protocol version. It remains the most promising step, with syncs moved off the ordering thread: a leader's disk would then not affect timeouts.
- Fewer commits per checkpoint were not built. A snapshot's name holds its height, so it needs a rename, and the commits are already too far apart for one
  wait to include two of one replica.

## A cheaper sync on a normal disk: nothing found

Seven processes that sync 1,536 bytes every 1.5 ms on the shared machine, at load average 15, three alternating runs:

| Mode | p50, µs | CPU per sync, µs |
|---|---|---|
| **Buffered, `fdatasync`** | 1,014, 1,061, 745 | 251, 258, 195 |
| The same, zero-filled in 4 KiB writes to avoid large folios | 997, 898, 708 | 192, 182, 143 |
| `O_DSYNC` | 945, 737, 710 | 235, 184, 167 |
| `O_DIRECT`, `fdatasync` | 988, 949, 704 | 180, 170, 123 |
| `O_DIRECT` and `O_DSYNC` | 957, 724, 762 | 182, 139, 135 |

One process that syncs 20 KiB on an idle virtual machine took 125 µs buffered, 152 µs with small folios, and 118 µs with both flags. On its loop
device the figures were 321, 325 and 233 µs. Every mode is one write and one flush, which is the minimum without forced unit access, and the
flush dominates. The modes save up to 0.1 ms of CPU each, but their latencies overlap between runs, so the log is unchanged.
