# A replica whose disk hung grew by 300 MiB a minute

**Found by** a model's code review.

**Cause.** Ordering never waits for the disk. It went on following its peers, and queued every record for a log thread that did not return.

**Fix.** A sync that takes 30 s ends the process like one that fails. Time in which the whole process was paused does not count.

**Test.** `a_sync_that_hangs_fails_the_replica_and_a_pause_of_the_process_does_not` in `crates/server/src/status/tests.rs`, in virtual time.

**Cost.** A disk that is frozen for over 30 s now costs a restart. A disk on which only snapshots hang is still noticed only by `VumaraCheckpointsStalled`.
