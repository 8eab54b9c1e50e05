# `recover` failed at the highest quota, and left its stop orders' owners without any

**Found by** a model tester.

**Symptom.** With 65,536 restrictions per dispatcher, `recover` failed, or wrote a single stop order if one dispatcher had room. Otherwise its stop orders could
fill their owners' quota, whose `stop` was then refused.

**Cause.** The quota was raised by only 1, and only within the parameter's range.

**Fix.** The 2 owners keep room for one more restriction, and the quota rises as far as that needs. An inherited quota is valid above the range, and a change
can keep or lower it.

**Tests.** `a_recovery_raises_the_highest_quota_and_later_changes_keep_it`, `stop_orders_avoid_used_identifiers_and_leave_their_2_owners_below_the_quota` and
`test_stop_orders_raise_an_exhausted_quota`.

**Cost.** The quota rises by up to 2 per recovery.
