# `recover` counted emptied replicas as survivors

**Found by** a model tester: 5 replicas restarted on empty disks and copied old certificates from the other 2. `recover` listed 7 survivors
that agreed, and lost a certified closure without its warning.

**Cause.** Every directory with a certificate counted, also several copies of one.

**Fix.** A survivor counts if its log verifies as at a start, is of the old epoch, and has no record of a lost history. Each replica counts once.

**Test.** `a_damaged_audit_log_is_a_loss_unless_3_distinct_replicas_are_intact`.

**Cost.** None. Too few survivors [are refused](bug-recover-with-fewer-than-3-disks.md).
