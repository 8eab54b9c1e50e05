# `audit export --from-height 0` exited with 0 although the log lacked its start

**Found by** a model tester, in 2 of 2 runs after the oldest segments were moved away. `--from 0` did the same.

**Cause.** A start of 0 stood for "no start given", which means wherever the log starts.

**Fix.** A given start of 0 becomes 1, which selects the same batches.

**Test.** `an_export_from_0_is_incomplete_without_the_first_segment`.

**Cost.** None.
