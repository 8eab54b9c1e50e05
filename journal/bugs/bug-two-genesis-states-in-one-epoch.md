# Two runs of `recover` could give one epoch two genesis states

**Found by** a model's code review. Replicas from the outputs of two runs accepted each other's votes, so 3 of each could certify different answers. Nobody ran it on processes.

**Cause.** Signatures covered the epoch's number, but not its genesis.

**Fix.** In an epoch with `[inheritance]`, everything that replicas sign for each other ends with the genesis checkpoint. At most one of the two states has 5 replicas.

**Test.** `two_genesis_states_of_one_epoch_accept_no_votes_of_each_other`.

**Cost.** 96 more bytes are hashed per such signature, only after a recovery. Answers are not bound, so a device still needs the cluster file of the same run.

**Devices, by a second model's reading, not run.** At most one state answers, so no device counts votes of both. A device with the cluster file of the
discarded run differs only if that run inherited a link that the live one lost. It then keeps that link, and ignores the epoch's link of the same number.
Detecting this needs the genesis in the Hello or the seal. Delete the output of a discarded run.
