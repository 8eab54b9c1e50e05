# `show-restriction` printed `in force` for a closure that a train had entered

- **Found by** a model tester. A train with a passage took the last of 300 closed blocks 9 s before the command printed `in force`.
- **Cause.** The console read the holders once, and then each block's detection in its own round trip. No order of such queries is enough,
  because a vehicle can move from an unread block to a read one.
- **Fix.** The new query `CheckClosure` judges all live blocks in one state, through each implementation's own `ShowBlock`.
  `TrackState::evaluate` is the one definition. The console accepts the reply only for the blocks that it prints. `close` now checks areas
  of any size.
- **Test.** `a_closure_is_judged_by_its_live_blocks_in_one_state` in crates/execution, and
  `only_clear_track_is_in_force_and_a_stop_states_its_delay` in crates/cli.
- **Cost.** A new command, which batches of earlier versions ignore. Consoles must be upgraded with the replicas.
