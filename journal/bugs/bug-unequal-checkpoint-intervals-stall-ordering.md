# Unequal checkpoint intervals stalled checkpoints, and then ordering

**Found by** a model that read the manual, which only warned of it.

**Cause.** Pruning needs 5 replicas to checkpoint the same batch, and each chose its batches by its own `checkpoint_interval_ms`.

**Fix.** Heartbeats state the setting, and each replica uses the median of at least 5 values, so 2 liars cannot move it while the correct replicas agree.
A common checkpoint at every multiple of 4,096 ticks was rejected: it adds work to every cluster, and under load the log can fill sooner.

**What remains.** If under 4 correct replicas agree, liars can give them different medians.

**Test.** `replicas_with_unequal_checkpoint_intervals_prune_at_the_median`, `a_majority_moves_the_interval_and_two_peers_do_not`.

**Cost.** None. A heartbeat keeps its size, since a height needs only 6 bytes.
