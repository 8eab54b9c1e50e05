# An upgrade without a quorum prevented the rollback of a cluster that had had a change

**Found by** a model tester, in 2 of 2 runs. After the rollback, the old program exited with `format_version=3, expected 1 to 2`.

**Cause.** [The earlier fix](bug-upgrade-without-quorum-prevents-rollback.md) took a state's first byte as its version. With a change or a proposal,
that byte is the tag 128, which was clamped to 3.

**Fix.** The version is decoded from the state's header.

**Test.** `a_snapshot_with_a_change_keeps_the_version_of_its_state`.

**Cost.** Saving a snapshot decodes its changes once.
