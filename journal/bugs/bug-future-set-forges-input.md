# A repaired liar's set for a future tick forged an input

- **Found by:** A model tester.
- **Symptom:** Its listing, 250 ticks ahead, was the third beside those of 2 later liars. A forged deregistration let two trains be permitted one block.
- **Cause:** Sets were kept for 256 ticks ahead, and their listings count for up to 63 more, which is longer than a liar counts as faulty.
- **Fix:** Sets are kept up to 64 ticks above the decided one, which is twice what a correct owner needs. A repaired replica counts as faulty for 128 ticks.
- **Test:** `no_set_is_kept_whose_listings_outlast_the_ticks_in_which_a_liar_counts_as_faulty` in `consensus/src/node/vote_lifetime_tests.rs`.
- **Cost:** A replica that is over 32 ticks behind and hears under 3 peers may have to fetch a set that it was sent.
