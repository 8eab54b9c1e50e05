# `recover` dropped what a change or a damaged `changes.bin` proved

**Found by** a model tester. `recover` exited with 0 although `changes.bin` held a link above its last batch. With one flipped bit in that
file it lacked a new key, and dropped every batch after the last snapshot.

**Cause.** Links served only as a source of keys, and came only from `changes.bin`.

**Fix.** Links come from every input, including snapshots and the audit log. If executing the batches reveals a further key, the
reconstruction repeats with it. A link that the last state lacks is a loss. Keys count for exactly their ticks, as on a replica.

**Tests.** `a_published_change_beyond_the_last_batch_is_a_loss` and `a_key_that_only_the_batches_show_verifies_later_certificates`.

**Cost.** One more execution of the last batches if they hold a change that no file has.
