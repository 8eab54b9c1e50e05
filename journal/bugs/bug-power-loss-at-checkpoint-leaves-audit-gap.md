# A power loss at a checkpoint left a gap in every archive

**Found by** a model that repeated `keys_are_replaced_while_a_train_a_replica_and_an_observer_miss_changes` on busy cores. In 1 of 20 runs all 7 archives lacked the
6 batches before the power loss, so the audit log had a gap.

**Cause,** inferred from that run's logs. The replicas stopped after a checkpoint's last batch, but before its certificate. Batches are served only with a certificate. The next
one came with the next stable checkpoint, which pruned them before the archive asked again.

**Fix.** A stable checkpoint prunes only the batches that a certificate up to the previous one proves.

**Test.** `batches_outlast_the_checkpoint_that_first_proves_them`.

**Cost.** Such batches stay in memory for one more interval. The limit on retained bytes still prunes them.
