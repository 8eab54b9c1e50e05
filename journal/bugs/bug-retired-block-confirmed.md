# Inputs for a retired block were confirmed

**Found by** model testers. A sensor with the keys of a retired block had its `Occupied` acknowledged, which counted for nothing. Permits,
passages and revocations for a retired block printed "Applied", and `show-block` gave its old `clear`. An area stop that named one was
refused as a whole, and its trains ran on.

**Cause.** The rules do not know retired blocks, and execution filtered only requests and restrictions.

**Fix.** `execution/src/state/retired_track.rs` decides every input that names one. The sensor's opens get `LayoutMismatch`, and its reports
no acknowledgement. Commands and `ShowBlock` are refused. A stop order instead covers the live successors of its retired blocks, so a
console needs no newer layout to stop them. Closures and speed limits are still refused: track workers must know which blocks are theirs.

**Tests.** `no_report_command_or_query_for_a_retired_block_is_confirmed` and `a_stop_order_covers_the_live_successors_of_its_retired_blocks`.
Each also runs under the earlier rules, where it asserts the earlier results. The history checker has the same rules, and it and the simulator
expect no acknowledgement for a retired sensor.

**Cost.** A restore builds the layout once more for each change that replaced a block. A running sensor learns that it is retired only from its
probe, seconds after its first unacknowledged report.
