# A replica or an observer ran the wrong program, or waited for a deleted one

**Found by** model testers, in 8 ways, each after a documented procedure:

- A replica that had missed an upgrade, or had a damaged record, exited at every start, because the installed program could not read its data.
- An emptied replica waited for the deleted program of an old pin, and an observer for that of an old record.
- A replica that had missed the certificate of a failing release ignored the pin that replaced it. Observers could not be pinned at all.
- An observer that had missed an upgrade and a recovery kept the old release, since a new epoch has no certificate.

A drawn sequence then found that a replica without staged programs began a recovered epoch with an outdated installed one.

**Cause.** Five places chose the program, each from local files alone. None could ask the cluster before the chosen program ran.

**Fix.** One module chooses, for both roles, and asks the replicas when the local choice is missing, unreadable or in doubt. [program-selection](../program-selection.md) has the design.
A damaged record falls back to `upgrade-source`. `recover install` pins its program in every cluster that has ever upgraded. `upgrade pin` takes `--log`.

**Test.** `checker/tests/test_program_sequences.py`.

**Cost.** A replica whose data no local program can read counts as a lost disk. An observer asks 7 replicas a second instead of 2.
