# A Rust gateway waited 10 s after replicas had rejoined their peers

- **Found by:** A model tester, in [the fix for a gateway's wait](bug-short-stall-blocks-gateway.md), in 7 of 16 rounds.
- **Symptom:** A gateway of 20 sensors reached 4 replicas, of which 2 briefly lost their peers. After the heal its wait took 9.5 to 10.3 s.
- **Cause:** The resend budget sent the lost reports one by one. Each acknowledgement counted as a draining queue, and postponed the others by a report interval.
- **Fix:** An acknowledgement that directly follows such a copy postpones nothing. Python has no such budget.
- **Test:** `acknowledged_resends_of_the_budget_do_not_postpone_the_other_reports` in `crates/client/tests/gateway.rs` failed before.
  In 9 rounds of the tester's script, the longest wait is now 1.46 s, and 1.56 s in Python. The script still fails for that reason.
- **Cost:** A flag per device.
- **Later:** [Receipts](../flow-control.md) tell this loss from an overload, and replaced the budget.
  The test is `awaited_reports_keep_the_deadline_after_a_loss_that_the_client_cannot_see`.
