# A replacement of the recovery keys hid a manifest for good

**Found by** a model tester.

**Symptom.** The keys that had signed epoch 1 signed their replacement on a machine of epoch 0. A device that accepted it first never adopted epoch 1.

**Cause.** A key compared only manifests with its record. Copying the replacement's file also overwrote the replicas' only copy of the manifest.

**Fix.** A key signs no replacement for an epoch below its last manifest. Any two quorums share a key. Replicas keep all statements in their data directory too.

**Test.** `keys_that_signed_a_manifest_sign_no_replacement_for_an_earlier_epoch`, and the test of running replicas in `cli/tests/recover_running.rs`.

**Cost.** A key that has signed an abandoned manifest cannot sign a replacement until the next recovery.
