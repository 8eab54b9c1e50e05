# After a restart of all replicas at 10x, reports waited a whole period

- **Found by:** A model tester, at `17b849f0`. **Fixed** at 10x. Larger cases are [open](../return-under-load.md#what-stands-in-the-way).
- **Symptom:** All 7 replicas lost power for 1 s. Reports then waited 2.4 to 2.9 s from the fifth start, in 3 runs of 3.
- **Cause:** A new process had the smallest listing window, which admits a third of that load. The backlog lasted over 1 s, counted as an overload, and was shed.
- **Fix:** The window starts at the inputs of 1 s, a replay does not shrink it, and sets need no ramp after an outage. The start is also 1 s shorter.
- **Cost:** More frequent checkpoints above 2x, and one more kind of log record.
- **Tests:** `new_window_lists_an_input_of_every_device_within_the_target_latency`, `backlog_of_an_outage_needs_no_ramp_unless_the_peers_refuse_it`,
  `replay_ends_with_the_newest_logged_batch_whichever_tick_is_applied` and `checkpoints_bound_the_inputs_that_a_start_replays`.
