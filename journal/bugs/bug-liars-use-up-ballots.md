# Two liars used up the ballots of a tick, and one lengthened their timeout to 90 s

- **Found by:** A model tester.
- **Symptom:** Beside one disk that was 20 ms slower, ordering stopped for good, also after a restart. With one replica crashed and one paused for 3 s, nothing was
  answered for 90 s after the pause.
- **Cause:** Any 5 votes ended a ballot. After 4 correct no votes a liar voted yes, and the next coordinator, lacking the rejection, proposed no at once. That
  needed no timeout, so it reached ballot 63, or during an outage a ballot whose timeout follows from its number.
- **Fix:** Replicas exchange intents, and leave a ballot only if it is rejected or correct replicas disagree: see [progress](../progress.md).
- **Test:** `liars_cannot_use_up_ballots_beside_a_slow_disk` and `liar_cannot_lengthen_ballot_timeouts_during_an_outage` in `simulator/tests/schedules/progress.rs`, and the model check `progress`.
- **Cost:** One more hop in each ballot from the fourth on.
