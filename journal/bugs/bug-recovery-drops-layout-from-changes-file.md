# Devices and tools returned to the first layout after a recovery

**Found by** a model tester.

**Symptom.** After a change of a replica, a layout change and any recovery, a train's `changes.bin` gave the first layout. Installing the public files also deleted changes of the new epoch. `change export-layout` exited with 0 in both cases.

**Cause.** A recovery rewrites a link that changes a replica, so readers took the original for a lost one. The installation replaced `changes.bin` without reading it.

**Fix.** Both clients rewrite the link in the same way, and compare that digest. An installation merges the changes that verify under the manifest. `export-layout` fails while inherited changes are missing.

**Test.** `a_file_of_changes_from_the_old_epoch_keeps_the_links_that_the_recovery_has_rewritten`, `an_installation_keeps_the_changes_that_the_machine_has_of_the_new_epoch` and `python/tests/test_recovery.py`.

**Cost.** None.
