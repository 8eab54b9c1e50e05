# CPU per input outside ordering

*The runs in this entry used the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

At 50x on a quiet 32-core machine the run was invalid: the load generator fell 0.3 to 1.5 s behind
its schedule. Execution was 81 to 88% busy, a checkpoint paused it for 50 to 200 ms, and the history
check took 16 to 24 s. Profiles at 10x showed SipHash (31% of a device thread), `malloc`, and cache
misses on per-device state.

## Result

`scenarios/load_50x.toml` for 15 s with the crash at 10 s, on a quiet machine, 3 alternating runs.
"After" has all changes below, and thin LTO. Cores are sums over 7 replicas, before the crash.

| | Before | After |
|---|---|---|
| Valid runs | 0 of 3 | 3 of 3 |
| Generator's longest lag, ms | 1,492, 639, 738 | 81, 112, 103 |
| Request p50, ms | 909, 606, 528 | 389, 397, 311 |
| Longest request wait, ms | 3,339, 2,039, 1,579 | 1,032, 891, 614 |
| **Longest report wait, s** | 17.2, 15.7, 15.8 | **15.4, 14.8, 11.1** |
| Generator, cores | 8.8, 9.2, 8.9 | 7.5, 7.8, 7.3 |
| Execution, cores | 5.5, 5.6, 5.2 | 4.3, 4.4, 4.1 |
| Device threads, cores | 5.3, 5.3, 5.6 | 6.0, 6.2, 6.3 |
| One replica, cores | 2.39, 2.42, 2.41 | 2.35, 2.41, 2.30 |
| One replica, peak MiB | 2,661, 2,644, 2,561 | 3,279, 3,267, 3,223 |
| History check, s (million inputs) | 23.6 (66), 20.0 (50), 15.9 (44) | 9.3 (49), 8.6 (43), 6.6 (37) |

**50x is a miss**, and a replica's CPU time under that overload did not fall. The device threads use
more than before, which is not explained: the faster generator may resend more, and write smaller
packets from 15 threads instead of 11.

Load against wait, for 9 s with the crash at 6 s:

| Load | Runs | Report p50, ms | Longest wait, ms | Cores per replica |
|---|---|---|---|---|
| 30x | 6 | 65, 66, 67, 70, 100, 126 | 239, 242, 245, 292, 333, 965 | 1.56 to 1.72 |
| 40x | 1 | 594 | 5,399 | 1.99 |
| 40x, early input sets | 1 | 745 | 7,044 | 2.06 |
| 50x, early input sets | 1 | 1,860 | 10,188 | 2.36 |

The two slowest 30x runs came first, while the host withheld 3 to 4 s of CPU time. 65x and 80x did
not finish within 80 s.

Ordering is the limit. A set holds at most 131,072 inputs, and the cluster finalizes 9 to 10 batches
per second at 40x and 5.5 to 8 at 50x. No thread is more than 70% busy, so the time is in the steps
of a view, which run in sequence on different replicas. Requests have priority, so reports take the
backlog. [From 30x to 50x](load-on-one-machine.md) continues from here.

## Each change by itself

These figures are from the crates' benchmarks (`throughput --batch-interval-ms 50`, `client_cost`)
on a machine at load average 60 to 140, mostly from one run each. Differences under 30% are noise.

| Change | Figure | Before | After |
|---|---|---|---|
| mimalloc with huge pages | Execution per report, ns | 255 to 385 | 139 to 200 |
| | Execution per request, µs | 4.8 to 5.4 | 3.4 to 3.7 |
| | Checkpoint pause, ms | 209, 186, 126 | 25, 379, 44 |
| Cache of Merkle path hashes | Client's vote per request, µs | 6.6 to 8.1 | 3.7 to 7.4 |
| SipHash in SIMD lanes | Device thread per report, ns | 248 to 342 | 130 to 162 |
| | Client's send per report, ns | 394 to 542 | 254 to 525 |
| Verifying runs of acknowledgements | Client's vote per report, ns | 1,087 to 1,312 | 872 to 1,175 |
| Loading 32 requests' state together | Execution per request, µs | 2.8 to 4.7 | 2.8 to 3.3 |
| Mapping 512 bytes per device at start-up | Not measured by itself | | |
| Prefetching keys and due sensors | Not measured by itself | | |
| 15 generator threads instead of 11 | Not measured by itself | | |

At 1x, one pair of quiet runs gave a request p50 of 5.9 ms before and 5.5 ms after, and 70 MiB per
replica before and 105 MiB after.

## What failed

- **Huge pages make growth expensive.** On a virtual machine that returns free pages to its host, the
  first access costs about 4 ms per MiB. A checkpoint that reached new pages paused for up to 607 ms,
  against 25 to 62 ms otherwise. Delaying the purge by 20 s did not help. So the allocator never
  purges, and a replica maps its working memory on a background thread at start-up. At 30x its size
  then stayed constant. The price is that a process stays at its peak size. mimalloc also purges any
  block above 32 MiB at once unless purging is off.
- **Thin LTO gains nothing** once the tags are computed in lanes: 1.72, 1.57 and 1.56 cores per
  replica at 30x without it, and 1.63, 1.59 and 1.56 with it. It stays off. jemalloc was
  not tried.
- **A send interval of 10 ms instead of 4** saved 0.7 cores in the device threads and 0.5 in the
  generator at 50x, in one run, and left the reports' waits as they were. It is not the default.
- **Wrong guess: the generator and the checkpoint pause were the limit.** With both relieved, reports
  wait almost as long. The requests' waits had hidden that, and the harness's verdict does not depend
  on waits. Read the reports' row first.

## Other commands

[A later entry](other-measurements.md) has the complete measurement. One run each at load average 110:

| Command | 1x | 50x |
|---|---|---|
| `vumara init`, with device keys | 0.33 s | 4.5 s, for 1.1 GB |
| `vumara init --no-device-keys --layout` | | 1.2 s |
| `vumara layout check` | | 0.8 s |
