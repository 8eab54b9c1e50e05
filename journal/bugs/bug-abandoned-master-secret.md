# An abandoned key replacement left the wrong secret in `provisioning.key`

**Found by** a model tester.

**Cause.** `renew-replica --new-master-secret` overwrote the offline machine's only copy of the secret that the replica still used. If the change was never confirmed,
that replica refused all keys issued afterwards.

**Fix.** The command keeps the previous file, and says how to restore it. The new secret still applies at once: the offline machine cannot see a confirmation, and
would otherwise go on issuing keys from the stolen secret.

**Test.** `a_new_master_secret_can_be_abandoned`.

**Cost.** One more secret file, until the operator deletes it.
