# `recover` advised discarding intact logs after going back a release

**Found by** a model tester.

**Symptom.** With one replica still on the later format, neither release completed a recovery. During the switch, `--accept-data-loss` gave an epoch from height 0.

**Cause.** Metadata of a later format was fatal, even for locking a directory. The error of an unreadable certified state was only a warning after the signature.

**Fix.** Such a directory counts as partial. `recover` refuses, even with `--accept-data-loss`, if another release would read more of the logs that it needs, or if a certified state above its result is unreadable.

**Test.** `logs_of_a_later_format_are_partial_and_are_not_discarded_for_fewer_others` and `a_certified_state_that_only_another_release_can_read_is_never_discarded`.

**Cost.** None.
