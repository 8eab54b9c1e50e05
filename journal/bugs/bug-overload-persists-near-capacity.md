# An overload persists if the load returns to near the capacity

- **Found by:** A model's measurements of `883d7e0`. **Fixed** by [receipts and the report share](../overload.md#the-report-share). For gateways that ignore receipts, it has not shown in 5 seeds since the [changes for starved replicas](../starved-replicas.md). Which of those ended it is not traced.
- **Symptom:** With one core per replica, 18x kept the deadline, then 36x ran for 30 s. Back at 18x, the longest wait from 3 s on was 2,284, 898 and 1,006 ms.
  In 3 more runs, on a host that withheld 44 to 602 s of processor time, waits over 1 s went on for 17 to 20 s, nearly to the end of each run.
  Back at 10x instead, the longest wait from 3 s on was 698, 719 and 762 ms.
- **Cause:** Traced in the simulator only. Once waits exceed a gateway's resend timeout of 500 ms, resends add up to a fifth to the inputs. Authenticating them takes
  the core's spare time, so the waits stay that long. This fits the processes, whose throughput under overload is 12x to 14x, but they were not run without resends.
- **Attempt:** The simulator at first did not show it, because each thread had its own processor and the load was not authenticated. `has_single_core` changes both.
  The table has processors that are 8 times slower, and 94,000 reports a second that double for 4 s. At 92,000, it persisted with 3 of 4 seeds, and at 90,000 not with the one tried.
  Gateways cannot simply stop resending: a device that reaches only 3 replicas needs the resend for its deadline.
- **Test:** `load_near_the_capacity_keeps_the_deadline_after_an_overload` passes with receipts. `load_that_ignores_receipts_keeps_the_deadline_after_an_overload` failed until then:
  a report still waited 2.5 s between 4 and 8 s after the overload. `load_near_the_capacity_keeps_the_deadline_without_an_overload` is the control.
  On a dedicated machine, `scripts/benchmark.py overload_18x` prints `after_ms`.

| Run | Seeds | Longest wait from 8 to 12 s after the overload, ms |
|---|---|---|
| With the overload | 5 | 2,795 to 2,908 |
| Without it | 5 | 238 to 266 |
| With it, but without resends | 2 | 238, 239 |
