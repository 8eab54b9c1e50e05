# A backup from before a replica's move never started

**Found by** a model tester. On the new machine, every start failed to listen on the old address.

**Cause.** A starting replica asked its peers for links only if its key was unknown.

**Fix.** It also asks once if it cannot bind its published address. Asking at every start would delay it by 0.5 s per unreachable peer.

**Test.** `a_backup_from_before_a_move_starts_at_the_new_address`.

**Cost.** None for a start that can bind.
