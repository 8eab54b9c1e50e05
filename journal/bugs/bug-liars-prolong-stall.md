# Beside 2 late owners, liars censored commands and expired proposals

**Found by** a model tester, on processes, with 2 correct replicas 150 ms away whose sets the liars kept out. `stop-all` got no answer for 20 s while trains kept their permissions.
With other lies, no second dispatcher could confirm anything.

**Cause.** An owner [states a stall](../elapsed-time.md) until it has applied recent readings of 5 owners, and only an owner's own heartbeats dated its reading. The liars were 2 of the 5 included owners,
so they chose who stated one. The commands of a single stalled owner do not count, and with 3 a liar's clock counts by itself.

**Fix.** A reading is also recent if its tick is over 32 above all that 5 replicas had signed 3 s ago. The 5 correct replicas state that in every heartbeat, whether or not their sets are included.

**Rejected on paper.** Dating ticks by the inclusion of the own set leaves a late owner stalled, and liars could include its set once to expire all proposals.
Raising the hop bound during a stall would let a liar slow the ordering. Counting a stalled owner's commands would let a confirmation pass on old readings.

**Test.** `liars_beside_2_late_owners_censor_no_command`, `liars_beside_2_late_owners_expire_no_proposal`, `set_is_recent_if_its_tick_was_not_open_3_s_ago_by_5_replicas`.

**Cost.** None on the links.

**What remains.** The rule needs 65 ticks within 3 s. So after an outage of over 1 s such liars can still hold commands for about 65 ticks, which is 2 s at the longest regular interval.
If 3 replicas are so short of processor time that ticks take over about 43 ms, they can for as long as that lasts.
