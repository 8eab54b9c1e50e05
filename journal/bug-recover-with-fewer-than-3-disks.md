# `recover` can lose grants with fewer than 3 intact disks (no fix exists)

**Found by** a model's review of the documents, which state the limit.

**Why no fix exists.** The service must answer while any 2 replicas are unreachable, so an answer can rest on the disks of only 5. If those 5
are destroyed, the other 2 hold the same bytes whether or not the answer was given, and no program can tell the two runs apart. Waiting for 6
or 7 disks would lose the required tolerance of 2 faults. Waiting for an observer would only add a disk to the same argument. A train's certificate
proves that a grant was lost, but not the state in which it was given, and a train may be unreachable.

**What limits the harm.** Everything that an input proves beyond the last batch needs `--accept-data-loss`. All trains start stopped, permits
and passages are withdrawn, an occupied block is granted to nobody, and no lost link or device key is valid in the new epoch.

**Rejected.** Requiring `--accept-data-loss` for every such recovery would make the option routine, and so hide the losses that the inputs prove.
`recover` prints a warning instead.
