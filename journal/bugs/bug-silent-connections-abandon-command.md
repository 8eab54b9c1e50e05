# An idle console's first command after a recovery "may have executed"

- **Found by:** A model tester, as the remainder of [an earlier bug](bug-idle-console-abandons-stop-after-recovery.md).
- **Symptom:** The replicas had lost power, so the console saw no connection end. Its next command, long after the recovery, failed with `Recovered`.
- **Cause:** It wrote the command to the dead connections, and learned of the recovery only from their silence.
- **Fix:** After 1 s without a certified answer, a blocking call first waits for a receipt from any replica. Silent connections are replaced meanwhile, which reveals the epoch.
  Restrictions and queries do not wait, since they are sent again. The command keeps the time of its call, so a lift from before the recovery is refused,
  [unless it has waited under 2 s](bug-stalled-lift-deletes-first-use.md), as on connections that have ended. A first version of that test missed this: its recovery took 1.5 s.
  A probe would cost an ordering, and closing idle connections would give up working ones while a flood blocks new ones.
- **Test:** `an_idle_console_whose_connections_are_silent_sends_its_command_to_the_new_epoch`, and `python/tests/test_idle_console.py`.
- **Limit:** A command that was written before the adoption still fails, because a cut-off replica may have read it. That remains after `Client::send_command` and Python's `send_command`,
  which cannot wait, and if a cut-off or faulty replica of the old epoch sends the receipt first.
- **Cost:** One round trip to the nearest replica for such a command.
