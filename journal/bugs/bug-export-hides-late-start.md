# A query without a start did not say that the log begins late

- **Found by** a model tester.
- **Symptom.** `audit export --train 0` had a lift without its stop, and exited with 0 in silence. The manual said that it covers a whole epoch.
- **Cause.** No start means the log's start, which retention or a late observer moves.
- **Fix.** The query names the first height on standard error. The status stays 0, or every such query would fail after 90 days. `--from-height 0` still exits with 1.
- **Test.** `an_export_from_0_is_incomplete_without_the_first_segment`.
- **Cost.** None.
