# An idle console abandoned its first stop after a recovery

- **Found by:** A model tester.
- **Symptom:** A `DispatcherClient` whose connections had died unnoticed failed with `Recovered`, and the stop was never sent to the new epoch.
- **Cause:** It learned of the recovery only by that command, and an adoption abandons every command but a query.
- **Fix:** `send_command`, and Python's `execute_command`, send a restriction again. If its identifier is then in use, they return the first error, since the first attempt may be the cause.
- **Test:** `running_programs_continue_after_3_replicas_are_replaced_at_other_addresses`, and `test_orders_reach_an_area_after_its_recovery`.
- **Cost:** Such a call can take its timeout twice.
