# A reachable peer did not expose an old disk

- **Found by:** A model's code review.
- **Symptom:** In a unit test, a replica trusted a log that lacked its last vote, although a peer that answered it held that vote.
- **Cause:** A peer showed the vote that had arrived last. Datagrams overtake each other, and votes also come through third replicas.
- **Fix:** A peer also shows the newest votes that it holds of the starting replica, and the log must have all of them.
- **Test:** `peer_exposes_an_unlogged_vote_that_overtook_a_logged_one`.
- **Cost:** Longer start answers. If only unreachable peers hold the vote, the [old disk still votes](bug-old-disk-votes-twice.md).
