# `recover` accepted a truncated audit log

**Found by** a model tester: after an interrupted copy, `recover` exited with 0 and lost a saved grant and a closure. `audit verify` refused the same copy.

**Cause.** `read_tail` never compared the newest segment with its extent, or with the previous segment's end in its header.

**Fix.** It returns the intact prefix and the damage: a length below the synced one, an invalid record within it, or a missing newest or
needed previous segment. `recover` then needs `--accept-data-loss`, unless 3 intact survivors make the audit log unnecessary.

**Tests.** `crates/observer/tests/observer/tail.rs`, and `a_damaged_audit_log_is_a_loss_unless_3_distinct_replicas_are_intact`.

**Cost.** None.
