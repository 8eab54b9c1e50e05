# After restarts, one burst still excluded correct replicas' sets

**Found by** a model tester, in the fix for a burst that excluded correct sets. With ticks of 10 ms, a train that needed those replicas got no answer.

**Cause.** The peak of recent set sizes decayed by a 128th, rounded down, so it stopped at 127. A restarted replica starts at 0, and accepted less than its peers listed.

**Fix.** The decay rounds up, so all replicas reach the same value.

**Test.** `two_owners_can_neither_raise_the_limit_nor_make_a_correct_set_look_padded` in `consensus/src/set_sizes.rs`.

**Cost.** None was measured. A replica that restarts just after a burst can still refuse large sets until its peers' peaks have decayed.
