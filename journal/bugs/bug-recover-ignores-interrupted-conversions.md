# `recover` demanded `--accept-data-loss` after a disaster during an upgrade

**Found by** a model tester. All replicas had died while they converted their directories, so no log was intact.

**Cause.** Only a log made a survivor intact, although a pending record with the certified state shows that its replica has signed no later tick.

**Fix.** Such a survivor counts as if the conversion had finished, unless the record says that the vote history is lost.

**Test.** `a_recovery_during_the_conversion_loses_no_answer`.

**Cost.** None.
