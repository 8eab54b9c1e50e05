# A new epoch accepted the links of changes that its recovery had lost

**Found by** a model tester. Devices kept a lost `permission_lifetime_ms` from their `changes.bin`, or took it from one replayed Link frame, so a
removed train was permitted its successor's blocks. `change sync` reported the lost change as in force.

**Cause.** Any correctly signed link of an earlier epoch was valid, and an epoch did not say which it had inherited.

**Fix.** `recover` writes `[inheritance]` into the cluster file, with the digest of every inherited link. Up to that number only those links are
valid, and above it only links of the epoch itself, in Rust and Python. Reading `changes.bin` stops at a lost link, so a device also adopts the new
epoch's link of the same number. A cluster file without the table accepts an earlier link only up to its genesis height. I first considered that
rule alone, but a second recovery can begin above a link that the first one lost.

**Tests.** `crates/server/src/disaster_recovery/tests/inheritance.rs` and `python/tests/test_recovery.py`.

**Cost.** Older Rust programs refuse the cluster file of a newly recovered epoch, so devices must be upgraded before a recovery.
