# `recover` counted a directory that an earlier release had left behind

**Found by** a model tester, from the code. A constructed directory showed it.

**Cause.** Only `last-move.toml` showed that a replica had not started on a directory since its move or key replacement, and 8392d80 writes no such file.
The directory counted as one of the 3 intact survivors, so answers could be lost without `--accept-data-loss`. A damaged file had the same effect.

**Fix.** Without the file, a directory counts only if its replica has had no such change in the epoch, or if its log has a statement under the replica's newest key
and no move follows.

**Test.** `a_directory_of_an_earlier_release_is_intact_only_if_it_shows_a_start_after_its_change`.

**Cost.** The new directory of a replica that moved under 8392d80 counts as `partial` until the new program has started on it. Its records are still used.
