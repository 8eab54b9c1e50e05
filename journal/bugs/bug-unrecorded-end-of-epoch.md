# Audit queries were silent about the batches before a recovery

**Found by** a model tester. The observer was down when the cluster halted, and the disks held later batches. A grant was in force in the new epoch but in
neither log, and `audit holder` and `audit export` exited with 0.

**Cause.** Nothing compared an epoch's last recorded batch with the start of the next.

**Fix.** A query without an end now reports those heights and exits with 1, and `recover` warns of them. `audit verify` prints them and still exits with 0:
the last batches before a halt usually have no proof of finality, so no observer can record them. For the same reason no alert fires.

**Test.** `a_query_reports_the_batches_that_only_the_next_epoch_inherited`.

**Cost.** An export of a whole old epoch usually needs `--allow-gaps`. The batches are not added to the log.
