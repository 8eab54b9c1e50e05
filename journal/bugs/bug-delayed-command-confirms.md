# A delayed command confirmed a newer proposal

**Found by** a model tester. With a window of 3 s, a `PermitPassage` that a partition had delayed by 25 s confirmed a proposal that
another dispatcher had just made. `change confirm` did the same.

**Cause.** Row 1 of rule 19, and its copy for changes, checked the age of the proposal but not that of the confirming command.

**Fix.** A command confirms only if it is itself within the window. Otherwise it gets `AwaitingConfirmation` with an expiry in the past, as a
delayed first command always did. Stored batches keep the earlier rule.

**Tests.** The vector `delayed_command_confirms_no_newer_proposal`, and `a_delayed_change_confirms_no_newer_proposal` in `execution`.

**Cost.** The dispatcher must repeat such a command.
