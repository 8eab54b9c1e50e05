# An added dispatcher's stop was not sent during a short outage

- **Found by** a model tester. On a console without `changes.bin`, `stop-all` exited after 3.6 s and blamed the key file. Two paused replicas delayed it by 1 s.
- **Cause.** The console asked each replica once for the missing link, one after another, whatever `--timeout-s` said.
- **Fix.** It asks all at once, until one has sent the link or the timeout ends. The error then says so.
- **Test.** `an_added_dispatcher_waits_for_the_replicas_like_any_other` in crates/cli/tests/dispatch_changes.rs.
- **Cost.** Keys for a device that no change has added are refused only after the timeout.
