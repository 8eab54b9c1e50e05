# Discarding an epoch made a revoked key valid again

**Found by** a model tester.

**Symptom.** With the documented options, the stolen keys of a train opened a session in the new epoch. A warning followed the signature.

**Cause.** `provisioning.key` and `key-records.toml` were sought beside `before-epoch-1/cluster.toml`, and the recovery continued without them.

**Fix.** Both are sought above a `before-epoch-N`. A recovery that may lose answers refuses to continue without them, unless `--without-key-records` says that they are lost.

**Test.** `a_discard_finds_the_key_records_above_the_previous_cluster_file`.

**Cost.** None.
