# A replica with a new key and an empty disk exited if it started before its peers

**Found by** a model tester.

**Cause.** It asked its peers once for the change that has its key.

**Fix.** It asks until one shows it, and logs an error every 30 s. A key that was replaced, or is another replica's, still ends the start at once.
Giving up after 5 peers have responded was tried and dropped: a peer that is starting responds before it has loaded its links.

**Test.** `a_replica_with_a_new_key_waits_for_its_peers_and_the_change` in `crates/cli/tests/restart.rs`.

**Cost.** A key file of another cluster now gives a process that waits and logs, instead of exit status 1.
