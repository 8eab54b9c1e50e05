# The commits behind the figures of 0.4.0

The manual states current figures without commits. These are the builds that it measured.

| Figures | Commit |
|---|---|
| [Waits, cores and memory at 1x](../docs/performance.md#waits-at-1x-direct) | `d46a7367` |
| [Disk writes, capacity and overload](../docs/performance.md) | `e3f0f26d` and `376bb6af` |
| Their rows on notifications, idle replicas and real time | `c6828d06` |
| [Upgrade and recovery](../docs/performance.md#upgrade-and-recovery) | The upgrade: `c40cd502` with the notification after the last batch. The recovery: `65e86031`. |
| [The continental network](../docs/performance.md#networks) | `72603dfc`, with the later changes of its load generator |
| Version 0.3.0, for comparison | `b7aab04` |
| [The drawn schedule of 420 s](../docs/guarantees.md#results) | `a85d7ad` |
| [The model tester's 6 runs](../docs/guarantees.md#results), and [the search of seeds](../docs/simulation.md#results) | `e4323835` |
