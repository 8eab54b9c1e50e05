# Restarting `vumara dev` after a replica's change rewrote the cluster files

**Found by** a model tester. After a key replacement the cluster no longer started.

**Cause.** The launcher moves listeners whose ports are taken. It compared and wrote the current configuration, but the files hold the first one.

**Fix.** It edits and compares only the first configuration.

**Test.** `reopening_a_changed_local_cluster_edits_no_cluster_file` in `crates/cli/tests/restart.rs`.

**Cost.** None.
