# A stop understated how long a train may go on

- **Found by** a model tester. After a change of `permission_lifetime_ms`, a train kept its permission beyond the printed time.
- **Cause.** The console printed the value in its own files. Those can be old, and a train can have missed a reduction.
- **Fix.** After the stop the console reads the links, and prints the longest lifetime that the cluster has had. Without a reply it prints
  no number.
- **Test.** `a_stop_states_the_longest_lifetime_that_a_train_may_use` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** One round trip after the stop. The time stays pessimistic after a reduction.
