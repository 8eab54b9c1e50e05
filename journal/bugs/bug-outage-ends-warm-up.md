# An outage after a console's first answer counted as warm-up

- **Found by:** A model tester.
- **Symptom:** 3 replicas paused for 3.5 s just after a console had opened its session. `ShowBlock` returned `Unknown` for a working sensor with a round trip of 300 ms.
- **Cause:** The [earlier fix](bug-warm-up-ends-early.md) restarted the warm-up only after an outage of the whole window, 7 s.
- **Fix:** In both clients it also restarts at an answer that took an eighth of `report_max_age_ms` longer than the previous one. A limit on the latency itself was
  rejected: on a slow link the warm-up would never end. A client still cannot notice an outage during which it awaits no answer, or which delays its answer no more than the previous one.
- **Test:** `outage_restarts_the_warm_up_and_a_constant_latency_does_not`, in both clients.
  `second_of_two_equal_outages_restarts_the_warm_up` covers a [later fix](../flow-control.md), which compares the latency with the round trip of receipts.
- **Cost:** After such a delay, a query of a silent sensor takes another warm-up, within its timeout.
