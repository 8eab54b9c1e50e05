# Unequal checkpoint intervals stalled checkpoints, and then ordering

**Found by** a model that read the manual, which only warned of it.

**Cause.** Pruning needs 5 replicas to checkpoint the same batch, and each chose its batches by its own `checkpoint_interval_ms`.

**Fix.** Heartbeats state the setting, and each replica uses the median of at least 5 values, so 2 liars cannot move it while the correct replicas agree.
A common checkpoint at every multiple of 4,096 ticks was rejected: it adds work to every cluster, and under load the log can fill sooner.

**What remains.** While the settings differ, a lost link or a liar can give replicas different medians. A model tester split them 3 to 3 by cutting one replica's links, and checkpoints became stable only about once a minute.
Remembering silent peers' values would not help after a restart, or against liars. Only an interval in the replicated state would, which changes the cluster file.
`replicas_with_unequal_settings_and_different_live_peers_agree` is expected to fail.

**Test.** `replicas_with_unequal_checkpoint_intervals_prune_at_the_median`, `a_majority_moves_the_interval_and_two_peers_do_not`.

**Cost.** None. A heartbeat keeps its size, since a height needs only 6 bytes.
