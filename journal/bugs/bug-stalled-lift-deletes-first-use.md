# A stalled lift deleted a later stop

- **Found by:** A model tester.
- **Symptom:** A console stalled before its first height. Its `Lift` then deleted a stop that had been imposed during the stall, with an identifier that had never been used.
- **Cause:** Rule 24 counted a command's wait only for reused identifiers.
- **Fix:** It also counts any wait of over 2 s.
- **Test:** The vector `stalled_command_applies_to_no_later_object`.
- **Cost:** A shorter stall still cannot be told from a new console's start, which must be able to lift what was just imposed. Only a serial closes that window.
  A lift that stalls is now also refused for a restriction that is up to 3 s older than its call. So `stalled_console_lifts_later_restriction.py` lets its ordinary restriction age first,
  and the tests and the harness lift a recovery's stop by its serial.

**The rest has no fix that keeps programs of 0.4.0 working.** In one run, `stop --id 7` returns and `lift 7` starts at once. In the other, `lift 7` starts 1 s earlier and its first connection stalls. Replicas see the same inputs
in the same batches, and the console measures only its own wait, which an ordinary start on a slow link has too. Logical time has steps of 1 s and a lead of 2 s, so it cannot compare that wait with the restriction's age.
Any rule that refuses the second `lift` therefore refuses the first, which the manual allows. A height that the first console stores would separate them only on one machine.
The second run also needs a `lift` of an identifier that has never existed, and either two processes with one dispatcher's keys, or a second dispatcher's confirmation. `lift_that_waits_2_s_spares_the_first_use_of_its_identifier` stays an expected failure.

A later attempt counted every wait (`experiments/rule-variants.patch`). That test then passed, but a new console's `lift` of a restriction that was 1 s old was refused, as predicted, and the vector `command_without_a_serial_needs_an_older_object` failed.
