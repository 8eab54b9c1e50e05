# New machines admitted a revoked observer

**Found by** a model tester.

**Symptom.** After a recovery onto 3 empty machines, a revoked observer recorded the new epoch.

**Cause.** Those machines got the default `replica.toml`, which also reset `checkpoint_interval_ms`.

**Fix.** The evidence has both settings. A new machine gets every observer that any machine has revoked, and the most frequent interval. `recover` prints both.

**Test.** `a_new_machine_gets_the_revoked_observers_and_the_checkpoint_interval_of_the_others`.

**Cost.** A faulty machine can revoke an observer on the new machines, until the operator edits them. Without any collected machine, the operator must set both again.
