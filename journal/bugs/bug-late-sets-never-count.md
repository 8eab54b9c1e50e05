# Liars censored a device that reached one near and 2 distant replicas

**Found by** a model tester, on processes: with 2 correct replicas 190 ms away, a train got no answer in 30 s.

**Cause.** A replica lists an input that 3 owners have listed in included or excluded sets, but it counted only the excluded sets that it held when it applied their tick.
False hop bounds removed the distant replicas' lead, so their sets always came later.

**Fix.** Such a set counts with the next tick, if it is of the same period. The conditions against padding and successive liars are the same.

**Test.** `device_that_reaches_3_replicas_is_served_while_2_of_their_sets_arrive_after_their_ticks`: 0.2 s, and no answer in 4 s without the fix.

**Cost.** A late set is decoded, like a timely excluded one.
