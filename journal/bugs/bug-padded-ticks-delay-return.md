# Padded ticks kept the fifth replica from catching up

- **Found by:** A model tester.
- **Symptom:** Liars padded about 1,000 ticks and withheld their finality votes. After they were killed, a replica on a link of 100 Mbit/s had not caught up within 60 s.
- **Cause:** Without a certificate it could not fetch batches, and had to repair every tick. That repair had no flow control, and its duplicates displaced the heartbeats.
- **Fix:** Three live finality votes name a batch to fetch, as three checkpoint votes do. Each peer limits its unacknowledged repair responses, and a decided tick asks only for its sets. See [resource-bounds](../resource-bounds.md#repair).
- **Test:** `returning_replica_fetches_the_batches_of_padded_periods_without_a_certificate` and `repair_over_a_thin_link_sends_each_set_about_once`.
- **Cost:** One more peer message, `SetRepair`. A repair of over 128 KiB per peer takes further round trips.
