# `recover` refused an audit log with a torn end

**Found by** a model tester: 6 of 8 power cuts left zeros after the last record, and `--accept-data-loss` did not help.

**Cause.** `read_tail` failed on any invalid record.

**Fix.** Invalid bytes after the synced length are a torn write, and end the tail. Within it they are damage, which the option accepts.

**Test.** `a_torn_write_after_the_synced_length_is_no_damage`.

**Cost.** None.
