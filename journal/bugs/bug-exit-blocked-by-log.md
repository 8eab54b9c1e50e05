# A failed replica never exited while its standard error was blocked

**Found by** a model tester. With a full device there instead, it exited with 101.

**Cause.** `main` printed the error with `eprintln!`, which waits for the pipe and panics on a failure. The log library's guard can print too.

**Fix.** A process that has a logger flushes it and writes its last line on another thread, and waits 2 s for each. Failures to write are ignored.

**Test.** `a_failed_replica_exits_with_1_although_its_log_is_blocked_or_full` in `crates/cli/tests/restart.rs`.

**Cost.** The last line is lost if standard error stays blocked.
