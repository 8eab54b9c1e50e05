# Tests on processes that were loosened, or could not fail

- **Found by:** a model tester, who compared the tests with those of `b7aab04`.
- **Cause:** each failure on a busy machine was answered with a longer limit, a retry or a skip, and its logs were deleted.

| How it showed | Fix |
|---|---|
| Clusters had a confirmation window of 1 h. | They have the default again. The long one [prevented no failure](../flaky-tests.md#verdicts-on-the-unconfirmed-causes). |
| A request after a change, a rotation or an upgrade was repeated until it was granted. | Fresh reports, and then one request |
| Any exception in 5 cases was a skip. | It fails the test. `longer_lifetime_prolongs_crossing` starts again with a longer lifetime only if its changes took over half of it. `consecutive_pauses_misdate_grant` needs 4 rounds with its trigger, of at most 16. |
| Tests of "every promise" had a deadline of 1 h. | Their names say "safety". `VUMARA_TEST_DEADLINES=1` asserts 1 s, there and in the harness's tests, and leaves consoles their default timeout. |
| 6 tests passed without root or their layout. | They are marked as ignored, and fail without it. `.ci/run` runs them if it can, and otherwise lists them. |
| A failure left no logs. | `TestDirectory` and `conftest.py` keep and print them, with the machine's load. |

- **Tests:** `failed_assertion_on_a_report_saves_the_logs_of_all_replicas`, `test_log_of_a_crashed_case_is_kept_and_printed`.
- **Not restored:** CI asserts no deadline on processes, and its consoles wait 60 s or more, because 2 busy cores have stalled ordering for 10 s. With `VUMARA_TEST_DEADLINES=1`, the upgrade, the recovery, the switches and the client's changes passed once on release builds. The other tests have not run with it.
  Two expected failures stay non-strict, since their trigger depends on timing. `old_disk_votes_twice` missed its bug in 2 of 2 runs under load.
