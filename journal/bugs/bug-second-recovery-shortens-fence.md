# A second recovery shortened the fence

**Found by** a model tester.

**Symptom.** Five cut-off replicas had raised `permission_lifetime_ms`. The first recovery saw the link and chose 129,400 ms. A second one chose 7,400 ms, and two trains were permitted one block.

**Cause.** The duration came only from the old epoch's links, which lack a change that an earlier recovery has lost.

**Fix.** It is at least the recovered state's own duration, and the provisioning file records it for a recovery that discards that epoch. The report also names the stops of earlier recoveries that are still in force.

**Test.** `a_second_recovery_keeps_the_fence_of_a_lost_change_and_names_the_first_stop`.

**Cost.** A raised fence never becomes shorter again.
