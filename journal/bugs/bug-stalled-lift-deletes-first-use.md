# A stalled lift deleted a later stop

- **Found by:** A model tester.
- **Symptom:** A console stalled before its first height. Its `Lift` then deleted a stop that had been imposed during the stall, with an identifier that had never been used.
- **Cause:** Rule 24 counted a command's wait only for reused identifiers.
- **Fix:** It also counts any wait of over 2 s.
- **Test:** The vector `stalled_command_applies_to_no_later_object`.
- **Cost:** A shorter stall still cannot be told from a new console's start, which must be able to lift what was just imposed. Only a serial closes that window.
  A lift that stalls is now also refused for a restriction that is up to 3 s older than its call. So `stalled_console_lifts_later_restriction.py` lets its ordinary restriction age first,
  and the tests and the harness lift a recovery's stop by its serial.
