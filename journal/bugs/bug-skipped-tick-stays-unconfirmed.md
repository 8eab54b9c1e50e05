# A replica that had skipped a tick kept 4 others from applying it

- **Found by:** A model's review of [confirmed decisions](bug-split-ballot-adds-successive-liars.md), which introduced it.
- **Symptom:** In the simulator, 5 correct, connected replicas answered nothing after 2 others had crashed.
- **Cause:** One had skipped tick `t` by a checkpoint with 3 votes, and signed `t + 128`. It could make neither statement about `t`, and the checkpoint had lost 2 voters.
- **Fix:** Until 5 replicas have synced the skipped ticks, a replica signs at most 128 ticks above the last one that it has applied or that they have synced.
- **Test:** `five_replicas_confirm_a_tick_that_one_of_them_has_skipped`.
- **Cost:** Without a recent finality certificate, such a replica waits for the checkpoint's fifth vote.
