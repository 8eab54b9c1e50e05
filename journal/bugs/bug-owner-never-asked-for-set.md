# Five correct replicas halted if only its owner held a notarized set

- **Found by:** A model tester, in an unreleased change of the repair.
- **Symptom:** After 4 replicas had crashed during a disk stall, 5 linked replicas answered nothing until a sixth started.
- **Cause:** The owner's yes prevented a rejection, and the others lacked the set. The only repeated request left the owner out, since it may be withholding.
- **Fix:** The owner is left out only once the set is included, and so on 3 correct disks.
- **Test:** `set_that_only_its_owner_holds_is_requested_again` in `simulator/tests/schedules/progress.rs`.
- **Cost:** One in 6 requests for an undecided set can go to an owner that withholds it.
