# `audit holder` omitted the last release

- **Found by** a model tester.
- **Symptom:** The release was missing, with exit status 0, once a new segment had started.
- **Cause:** The backward search ended as soon as the grant was explained.
- **Fix:** It continues until it has the release, or reaches a gap or the log's start. The text output then says from where there was none.
- **Test:** `finds_the_last_release_in_an_earlier_segment`.
- **Cost:** For a block that was never released, the query replays the whole log.
