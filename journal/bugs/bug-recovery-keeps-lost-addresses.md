# A recovery could not replace machines that changes had named

**Found by** a model tester, from the code.

**Cause.** An address from a change overrides the cluster file, and the new epoch inherits it. With 3 such machines lost, the other 4 replicas cannot confirm a move.

**Fix.** `recover --address INDEX=HOST:PORT` adds the move as an inherited link. Only the operator knows the new machines, so there is no default.

**Test.** `the_new_epoch_starts_on_other_machines_than_a_change_had_named`. Earlier programs refuse the option.

**Cost.** None.
