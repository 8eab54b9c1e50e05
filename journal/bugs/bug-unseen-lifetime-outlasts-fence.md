# A change that no input showed outlasted the fence

**Found by** a model tester.

**Symptom.** Two replicas were down while a change raised `permission_lifetime_ms`, and the other five were then cut off. The recovery chose 7,400 ms, and two trains were permitted one block for 120 s.

**Cause.** Five replicas can apply a change, so no surviving disk need show it.

**Fix.** `change prepare` records a fence above every earlier one in `provisioning.key` before it writes the change, and `recover` needs that file whenever answers may be lost. [Fences](../fences.md#a-change-that-no-survivor-has) has the rejected options.

**Test.** `a_raise_that_no_input_shows_is_in_the_key_records` and `a_longer_fence_is_prepared_only_with_the_provisioning_file`.

**Cost.** Such a change must be prepared on the offline machine. `change confirm` enforces that, but replicas do not, so two consoles of 0.4.0 can still apply a raise without a record.

**A second model tester broke the first version in three ways.** A raise could be prepared for the old epoch after the recovery had chosen its fence. A file that 0.4.0 had prepared was confirmed
without a record. And a mistyped change that nobody confirmed lengthened every later fence. Now the record has each built epoch, the prepared file states that it is recorded, and the record of a change ends
once another has its number. The same tests cover these. An abandoned recovery prevents raises until the next one.
