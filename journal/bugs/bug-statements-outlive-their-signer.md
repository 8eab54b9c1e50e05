# Statements about ticks outlived their signer

- **Found by:** A model's code review, and then a model tester.
- **Symptom:** A repaired liar's echo, 250 ticks ahead, let 2 later liars fork the history. A replica that was stalled at a tick added up statements of any age.
- **Cause:** Statements were kept for 256 ticks ahead, longer than a liar counts as faulty, and an unverified statement never expired.
- **Fix:** Statements are kept up to 64 ticks above the decided one. One that completes no quorum is dropped after 1 s, unless a repair brings it again.
- **Test:** `statements_of_successive_liars_decide_no_tick` and `no_statement_is_kept_above_the_ticks_in_which_a_liar_counts_as_faulty`.
- **Cost:** A replica that is over 32 ticks behind and hears under 3 peers gets later statements only by a repair.

Verified statements about one split ballot could still add up: see [bug-split-ballot-adds-successive-liars.md](bug-split-ballot-adds-successive-liars.md).
