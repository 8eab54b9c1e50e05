# `recover` could lose grants with fewer than 3 intact disks, and only warned

**Found by** a model's review of the documents, which stated the limit.

**Cause.** `recover` refused only a loss that its inputs proved. With fewer than 3 intact disks, it exited with 0 even if they all had lagged.

**Fix.** It refuses, and writes nothing, unless `--accept-data-loss` is given. An earlier attempt rejected this, because the option might become routine and
hide proven losses. But the refusal names those first, and a script cannot miss an exit status as it can miss a warning.

**Test.** `fewer_than_3_intact_survivors_are_refused_unless_the_loss_is_accepted`.

**Cost.** A recovery from an audit log alone needs the option too.

**Why the answers cannot be saved instead.** The service must answer while any 2 replicas are unreachable, so an answer can rest on the disks of only 5. If those 5
are destroyed, the other 2 hold the same bytes whether or not the answer was given. Waiting for 6 or 7 disks would lose the required tolerance of 2 faults,
and durability is promised only within that tolerance. A train's certificate proves that a grant was lost, but not the state in which it was given.

**What limits the harm.** All trains start stopped, permits and passages are withdrawn, an occupied block is granted to nobody, and no lost link or device key is
valid in the new epoch.
