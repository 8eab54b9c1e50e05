# A change that no input showed outlasted the fence

**Found by** a model tester.

**Symptom.** Two replicas were down while a change raised `permission_lifetime_ms`, and the other five were then cut off. The recovery chose 7,400 ms, and two trains were permitted one block for 120 s.

**Cause.** Five replicas can apply a change, so no surviving disk need show it.

**Fix.** `change prepare` records a fence above every earlier one in `provisioning.key` before it writes the change, and `recover` needs that file whenever answers may be lost. [Fences](../fences.md#a-change-that-no-survivor-has) has the rejected options.

**Test.** `a_raise_that_no_input_shows_is_in_the_key_records` and `a_longer_fence_is_prepared_only_with_the_provisioning_file`.

**Cost.** Such a change must be prepared on the offline machine. Replicas do not enforce that, so a change that 0.4.0 prepares is not recorded.
