# The feed kept a silent sensor clear

- **Found by:** A model tester, in the project's own records.
- **Symptom:** A sensor failed, and a consumer of `audit export --follow` showed its block as clear until the next `reset`.
- **Cause:** An expiry is no input, and the feed printed only inputs.
- **Fix:** Once per second of the log, and before each `progress`, the feed prints `silent` for each `Clear` that the rules have dropped. It is a new kind, because consumers ignore those, but may fail on a new `state`.
- **Test:** `the_feed_reports_a_sensor_that_falls_silent_and_its_return`.
- **Cost:** One export of the state per second of the log. Two followers can print the line at different heights.
