# Recovery keys that succeeded lost ones locked out every client

**Found by** a model tester.

**Symptom.** After one replacement and `keys create-recovery`, devices and consoles refused all 7 replicas, or did not start. Running replicas kept the lost keys, whose finder could stop them for good.

**Cause.** The new keys were numbered 0 again, so the stored replacement of set 0 counted as their damaged successor. Replicas read the cluster file's keys only once.

**Fix.** The number is the Unix time, or above every stored statement if that is higher. A counter in `provisioning.key` was rejected, because a replacement does not need that file. Replicas follow the keys in their cluster file.

**Test.** `keys_that_succeed_lost_ones_follow_no_statement_of_an_earlier_set` and `running_replicas_keep_the_statements_of_a_replaced_file_and_drop_lost_recovery_keys`.

**Cost.** Devices and observers read the new file only at their start.
