# Recycled log segments could exceed the reserved file descriptors

**Found by** a model's code review. Nobody ran it on processes.

**Cause.** Every pruned segment became a spare, and each spare is an open file. After a log of over 1 GiB was pruned at once, a replica at its connection limit
would have had no descriptor left, and a failure of the log ends the process.

**Fix.** At most 128 pruned segments are kept as spares.

**Test.** `pruning_a_long_log_keeps_a_limited_number_of_spare_segments`.

**Cost.** A log that grows by over 512 MiB per checkpoint creates the further segments anew. I did not measure that.
