# A long queue of due tickets stalled every replica

- **Found by:** A model tester.
- **Symptom:** 100 trains that queued for one line of 63 blocks stalled all answers for 8 s. With 1,000, all 7 replicas exited, and replayed the same batches.
- **Cause:** All four implementations searched the dependencies anew for each claimant, and read every older ticket of every block for each dependency: the fourth power of the queue.
  They also evaluated any number of tickets that were not due. The control room listed the older tickets of each train for its position.
- **Fix:** A due ticket depends on the older due ones of its block, so one search serves all claimants of a block, and reads each entry once. Later claimants are searched
  only until their claim is recorded. Rule 25 now counts only the 65 oldest tickets of a block, which bounds the rest. `tables` and `records` delete expired tickets instead of skipping them.
  The frozen rules of 0.4.0 have the same search without that limit, so their results are unchanged. The control room counts positions with bit sets.
- **Rejected:** A cache of due tickets across requests, which any other train's grant would invalidate. A limit on the tickets that a block issues, which would end the order of arrival.
- **Test:** `crates/conformance/tests/long_queue.rs`. In units of one grant and release of the line, a request behind 1,000 due tickets cost 6,674 in `tables`, and now costs 1.1 to 3.1 in the four.
  Behind 64 or 900 tickets that are not due it costs 17 to 29.
- **Cost:** A due ticket behind 65 older ones in a block, whether those are due or not, has no claim there until one of them leaves. A grant still updates each ticket on its blocks.

With 1,000 trains on the line of 63 blocks, a train on separate track waited at most 0.8 s, in one run on a busy machine. Each replica's execution took 0.1 s of processor time in those 4 s.
