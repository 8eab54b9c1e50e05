# A withheld block was granted while the earlier process could still be braking

- **Found by:** A model's review of [rule 23](bug-earlier-client-retakes-session.md).
- **Symptom:** A train's second process released a block. About 23 s after its open, another train was granted it. The first process starts to brake only
  when its permission lapses, after up to 20 s, and may stop in any block that it relied on.
- **Cause:** The rule was a lease of one permission lifetime, which [grant-validity.md](../grant-validity.md) rejects for this reason. Its end was also fixed at the open,
  although a client of 8392d80 applies a raised lifetime to its running permission.
- **Fix:** The block is withheld for `removal_wait_ms`, the time after which a removal takes the train to stand. The state keeps the start, so a later change of the wait applies.
  The implementations and the monitor know no sessions, so only execution and both history checkers change.
- **Rejected:** Freeing a block once the train has passed it, because the earlier process may reverse without an answer. Waiting for two dispatchers, because every restart would need them.
- **Test:** `released_block_is_granted_only_after_the_earlier_process_has_had_time_to_brake` and `wait_that_is_raised_after_the_open_applies_to_the_withheld_block` in
  `crates/execution/tests/replica/takeover.rs`. Both failed before. The checkers' tests now reject a grant after 118 s instead of 19 s.
- **Cost:** After a train's restart or key rotation, the blocks that it held reach other trains after about 125 s instead of 25 s.
- **Follow-up:** The withholding now outlasts the 60 s after which the control room lists a wait-for cycle. A wait for a released, withheld block no longer counts for one.
  `a_wait_for_a_withheld_block_is_no_cycle` failed before.

## A lifetime that was once long

After a lifetime of 1 h is lowered, `removal_wait_ms` must stay above 1 h, and so does the withholding. That is slow, but gives no wrong answer, and it stays.
No input states the lifetime that its client applies. Two liars and one replica that relays results without having executed the change can keep answering a train
under the old configuration, so no later request proves that the train knows the lower value. `lowered_lifetime_does_not_shorten_the_wait` tests it.
