# The baseline

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

Tag `baseline`, commit `b76cf6c58ff0e418b6cec50d9537c537af680af7`: the first commit on which the whole main job was shown to work on real
processes. It has all four implementations and no tuning. Later versions are measured against it.

## Figures

`vumara-harness run scenarios/NAME.toml`, one run each, at 1x with 4,600 connection sets and the whole history checked. Every run was
valid, answered every input, and had no violation, collision or deadlock. Waits are those of requests, and the longest is over all inputs.

| Scenario | Duration | p50 | p99.9 | Longest wait | Recovery | Catch-up | Trains that entered a released block |
|---|---|---|---|---|---|---|---|
| `national` | 120 s | 17.5 ms | 76 ms | 122 ms | | | 99.4% |
| `crash_two_leaders` | 120 s | 16.4 ms | 77 ms | 121 ms | | 212 ms | 99.3% |
| `crash_all` | 30 s | 25.6 ms | 81 ms | 121 ms | 1,152 ms | 639 ms | 45.4% |
| `partition_four_three` | 30 s | 22.3 ms | 73 ms | 111 ms | 393 ms | | 44.2% |

In `national` a replica used 0.91 cores and at most 78 MiB, and checking 4.3 million inputs took 1.7 s. During the partition the executed
height of all 7 replicas stayed at 1,612.

On a fresh clone, `cargo test --workspace` passed. `vumara dev`, confined to 4 cores with a soft limit of 1,024 open files, served every
device after 2.8 s, with a p50 of 22 ms and a longest wait of 73 ms over 10 s, and resumed on the same directory.

**These waits measure a busy machine.** Its 32 cores were also compiling, at a load average of 55 to 80, and the runs had a raised scheduler
weight. Compare versions only by alternating runs on a quiet machine.

## Runs that did not count

| Scenario | Commit | Scheduling | Result |
|---|---|---|---|
| `national` | `bf426ef` | default, load average 41 to 64 | Valid: p50 11.5 ms, longest wait 629 ms |
| `crash_all` | `bf426ef` | default, 41 | Valid: recovery 828 ms |
| `crash_two_leaders` | `bf426ef` | default, 37 to 47 | Invalid: the generator fell 2.6 s behind, and waits reached 10.6 s, 28 s after the replicas had returned |
| `crash_two_leaders` | `bf426ef` | default, 102 | Unknown: a later run overwrote its output |
| `partition_four_three` | `bf426ef` | default, 43 to 67 | Invalid: 3.1 s behind, and 9,137 inputs unanswered, beside a 50x run |
| `partition_four_three` | `b76cf6c` | `nice -15`, 75 to 93 | Invalid: 0.6 s behind; the replicas got 0.3 cores each |

None had a violation. The wrong guess was that `nice` would help: with the kernel's autogroups it only ranks processes within one
terminal's group. Raising the weight of the run's own group did help. A third `crash_two_leaders` run was stopped when that became clear.
