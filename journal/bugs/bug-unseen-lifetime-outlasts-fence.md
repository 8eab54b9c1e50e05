# A change that no input showed outlasted the fence

**Found by** a model tester.

**Symptom.** Two replicas were down while a change raised `permission_lifetime_ms`, and the other five were then cut off. The recovery chose 7,400 ms, and two trains were permitted one block for 120 s.

**Cause.** Five replicas can apply a change, so no surviving disk need show it.

**Fix.** `change prepare` records a fence above every earlier one in `provisioning.key` before it writes the change, and `recover` needs that file whenever answers may be lost. [Fences](../fences.md#a-change-that-no-survivor-has) has the rejected options.

**Test.** `a_raise_that_no_input_shows_is_in_the_key_records` and `a_longer_fence_is_prepared_only_with_the_provisioning_file`.

**Cost.** Such a change must be prepared on the offline machine.

**A second model tester broke the first version in three ways.** A raise could be prepared for the old epoch after the recovery had chosen its fence. A file that 0.4.0 had prepared was confirmed
without a record. And a mistyped change that nobody confirmed lengthened every later fence. Now the record has each built epoch, the prepared file states that it is recorded, and the record of a change ends
once another has its number. The same tests cover these. An abandoned recovery prevents raises until the next one.

**Consoles of 0.4.0 made no such check.** The replicas now refuse a raise unless its confirmation is a `ProposeCheckedChange` that states the record. The test is `a_longer_fence_than_ever_before_needs_a_record`.
A raise that replicas of 0.4.0 have applied has no record, and counts only if an input of the recovery shows it.

**A raise that nobody confirms must lengthen the fence.** Cut-off dispatchers may have confirmed the prepared file on five cut-off replicas, or may do so later, and no input of the recovery would differ. The fence only delays grants.
`a_raise_that_nobody_confirms_does_not_lengthen_the_fence` therefore stays an expected failure.
