# The feed kept a dead sensor clear during a fence

- **Found by** a model tester.
- **Symptom.** A sensor reported `Clear` within a recovery's fence, and failed. `audit export --follow` never printed `silent`.
- **Cause.** The feed took expiries from the state, which stores such a report as `Disturbed`, without a date.
- **Fix.** The feed keeps the batch time of each `Clear`. A resumed feed assumes that its reader has one for each disturbed block.
- **Test.** `the_feed_reports_a_fenced_sensor_that_falls_silent`.
- **Cost.** 16 bytes per block. After a resumption, a dead sensor whose last report was `Disturbed` is called `silent`.
