# Raising `report_max_age_ms` hid the alarms for unexpected occupancy

**Found by** a model tester. After a change from 8 s to 60 s, the control room showed no alarm for an occupied block without a holder,
for up to a minute.

**Cause.** A snapshot omits releases that are older than the age limit, so a change that raises it gives every block the latest release that
can have been omitted. The dashboard took those for releases by trains.

**Fix.** The dashboard counts only releases within the lowest age limit that the cluster has had. Every assumed release is older. The rules
still need those releases, and are unchanged.

**Test.** `a_higher_report_age_makes_no_block_recently_released` in `execution`.

**Cost.** After a raise, a block that stays occupied after its release still raises its alarm after the earlier, shorter time.
