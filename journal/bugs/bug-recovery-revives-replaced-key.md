# A recovery revived a replaced key, and could deadlock on a pending one

**Found by** a model's code review (the revived key) and a model tester (the deadlock).

**How it showed.** If the recovery lost a key replacement, the stolen key counted again, and the replica could not start with its new one. If
the replacement was applied but unpublished, the old key no longer counted and the new one was refused, so 5 machines had no quorum to publish it.

**Cause.** Only a running cluster could make a link valid.

**Fix.** The cluster file names each inherited link by its digest, so such a link needs no signatures. `recover` publishes a pending link that way.
It also repeats the replica's part of every lost change that any input shows. A change of which no input holds a trace cannot be repeated.

**Tests.** `a_lost_change_does_not_revive_a_replaced_key` and `a_pending_key_replacement_is_finished`.

**Cost.** A device of another implementation must know the rule for inherited links to follow such an epoch.
