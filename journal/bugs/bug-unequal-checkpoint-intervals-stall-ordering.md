# Unequal checkpoint intervals stalled checkpoints, and then ordering

**Found by** a model that read the manual, which only warned of it.

**Cause.** Pruning needs 5 replicas to checkpoint the same batch, and each chose its batches by its own `checkpoint_interval_ms`.

**First fix.** Heartbeats stated the setting, and each replica used the median of its live peers. A model tester split the medians 3 to 3 by cutting one replica's links,
and checkpoints became stable only about once a minute.

**Fix.** Sets state the setting, and a period's last batch [states their median](../checkpoint-choice.md). So all replicas use the same value, whatever their settings and links.

**Test.** `replicas_with_unequal_settings_choose_the_same_checkpoints_also_after_a_restart`, `two_owners_do_not_move_the_checkpoint_interval`, `replicas_with_unequal_checkpoint_intervals_prune_at_the_median`.

**Cost.** None. Sets and heartbeats keep their sizes.
