# `restore` refused a current backup, or the cluster's release

**Found by** a model tester. After going back, both releases refused to restore a replica. A backup with a pinned program was refused as outdated.

**Cause.** `restore` required a readable genesis even when a certificate named the program, and looked only for the certificate's program in the backup.

**Fix.** It takes the first that the backup or the running command has of: the backup's pin, a program that 3 replicas run instead of the certified one, and the certified one.
It checks the genesis only in an epoch without an upgrade, or offline for a backup without programs.

The first fix pinned nothing in a recovered epoch, which has no certificate, so an older installed program never rejoined. A second model tester found that.

**Test.** `a_backup_from_before_a_recovery_is_pinned_to_the_recovering_program`, `test_machines_follow_a_recovery_by_a_later_release_and_going_back`, `test_pins_replace_a_failing_release_also_where_it_was_missed`.

**Cost.** None.
