# An upgrade missed the deadline on slow disks

**Found by** the simulator, with 300 ms per write of the state, and by a measurement with 10 ms per sync.

**Cause.** Devices waited for 3 writes of the state: the last checkpoint, the record and the converted snapshot. The conversion also had 13 syncs in series.

**Fix.** The record stays as `upgrade-source`, so the replica writes the converted snapshot while it runs, and a start without any snapshot takes the state from there.
The source is a hard link, because the tests' model disk can lose both names of a rename. The log, the metadata and the complete record are written in parallel, which leaves 6 syncs in series.

**What remains.** A vote needs the synced checkpoint, and the frozen record must hold the state after the certificate, whose length is unknown until then. So 2 writes remain, and 500 ms each still miss the deadline.
Reusing the checkpoint's file in place of the converted one was rejected: it helps only between releases with one state format.

**Test.** `upgrade_keeps_the_deadline_if_a_snapshot_takes_300_ms`, `a_conversion_writes_no_snapshot_and_has_6_syncs_in_series`. The variant with 500 ms is expected to fail.

**Cost.** None. The first version failed on a file system without hard links, as a model tester noticed. There the record is now copied, which is a third write: `a_file_system_without_hard_links_keeps_the_state_in_a_copy`.
