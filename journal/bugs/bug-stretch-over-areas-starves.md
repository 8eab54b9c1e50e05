# A train that needed several areas starved

- **Found by:** The traffic test, whose limit and workload had then been loosened.
- **Symptom:** With its first workload restored, 17 of 600 runs had a wait of over 150 s, and one of 593 s.
- **Cause:** A train paused a whole part while another train passed in a later one, so further trains entered it. A ticket behind its claim also claimed track that the passing train needed.
- **Fix:** A claim [ends at the border after the first passing train](../crossing.md#claims-in-the-order-of-the-path), and a queued ticket is paused. Rule 29 lets a ticket widen again. The client also gives back a passed block that a ring's path names again, without which that workload deadlocked.
- **Test:** `crates/crossing/tests/crossing/traffic.rs`, and the vector `widened_claim_takes_the_holders_to_be_passing`.
- **Cost:** A train that waits behind another for several blocks sends two requests per period instead of one. The history checker no longer tests `Due` for a ticket that was widened.
