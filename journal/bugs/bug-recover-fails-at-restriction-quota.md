# `recover` was impossible when every dispatcher was at its quota

**Found by** a model tester: with 3 intact survivors it failed with "no dispatcher can own the stop order".

**Cause.** The new epoch's stop orders count against `max_restrictions_per_dispatcher`, and a halted cluster can neither lift a restriction nor raise that.
With room at only one dispatcher, that one could start all trains alone.

**Fix.** `recover` raises the quota by 1 with an inherited link, and says so. Exempting the stop orders would have changed which stored states and changes are valid.

**Test.** `test_stop_orders_raise_an_exhausted_quota`.

**Cost.** The quota stays raised. [A later fix](bug-recover-leaves-no-restriction-quota.md) raises it further, also above 65,536.
