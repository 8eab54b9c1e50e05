# An overload persists if the load returns to near the capacity

- **Found by:** A model's measurements of `883d7e0`. **Open.**
- **Symptom:** With one core per replica, 18x kept the deadline, then 36x ran for 30 s. Back at 18x, the longest wait from 3 s on was 2,284, 898 and 1,006 ms.
  In 3 more runs, on a host that withheld 44 to 602 s of processor time, waits over 1 s went on for 17 to 20 s, nearly to the end of each run.
  Back at 10x instead, the longest wait from 3 s on was 698, 719 and 762 ms.
- **Cause:** Not traced. Throughput under overload is 12x to 14x, since shed reports are still authenticated and resent. A load above that probably sustains the overload.
- **Attempt:** The simulator does not show it. With processors 12 times slower, 130,000, 150,000 and 175,000 reports a second were doubled for 6 s. Waits exceeded 2 s, and
  were under 750 ms from 3 s afterwards. Its load enters the pools directly, so it has no cost of device connections. No fix was tried.
- **Test:** None in CI, since it needs a dedicated machine. `scripts/benchmark.py overload_18x` prints `after_ms`.
