# An unpublished key made the observer skip batches that replicas still served

- **Found by** a model tester, in 2 of 3 runs.
- **Symptom:** After a key replacement with 2 replicas down and a late `change sync`, the log permanently lacked 30 to 65 s, although 4 replicas
  had every batch.
- **Cause:** Finalizations had the new key's signature, so the observer rejected every replica that served them. A rejected replica counts as
  having missed the batch, so the 3 replicas without an archive established a gap. The limit of 2 minutes would have done the same.
- **Fix:** The certified snapshot after the supposed gap shows whether such a key exists. While it is unpublished, a gap needs misses of all 7
  replicas. If the snapshot has a published link that the observer lacked, it asks all replicas again with the new keys. Waiting for any run
  with 4 valid signatures was rejected, because a faulty replica could then stop the log forever.
- **Tests:** `leaves_no_gap_while_an_unpublished_key_signs_the_next_batches` and `asks_rejected_replicas_again_once_a_snapshot_shows_their_key`.
- **Cost:** A faulty replica can delay the resumption after a true gap until the link is published. A snapshot may be downloaded twice.
