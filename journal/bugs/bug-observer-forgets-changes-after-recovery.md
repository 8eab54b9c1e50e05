# After a recovery the observer forgot every change

**Found by** a model tester: once all 7 replicas had moved, the observer recorded nothing of the new epoch.

**Cause.** It stored links per epoch, and read only the current epoch's file.

**Fix.** It also reads the previous epoch's file, as far as the new cluster file names its links. The procedure now installs `changes.bin`.

**Test.** `an_observer_keeps_the_links_that_a_new_epoch_inherits`.

**Cost.** None.
