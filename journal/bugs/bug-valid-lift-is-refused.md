# A valid lift without a serial was refused

- **Found by:** A model developer, in `test_running_client_follows_two_recoveries_and_moved_replicas` on an overloaded machine.
- **Symptom:** A console that had seen a restriction could not lift it if its probe took over 2 s, or for 3 s after the identifier's reuse. An idle Python console also abandoned its first lift after a recovery.
- **Cause:** The client always stated the height from after the call, from which rule 24 subtracts the wait. Python did not replace ended connections before a command, as Rust does.
- **Fix:** After such a refusal, blocking calls send the command again with the height that the client had at the call, and no wait. Whatever existed at that height is older than the call.
  Choosing between the two heights beforehand was rejected: an answer states no logical time. Python now reconnects before a command that a recovery would abandon.
- **Test:** `console_that_has_seen_a_reused_identifier_lifts_it_without_a_serial`, `test_stalled_lift_applies_only_to_a_restriction_that_preceded_its_call` and `test_orders_reach_an_area_after_its_recovery`.
- **Cost:** The refusal of an unknown identifier takes one more ordering. A new console has no earlier height, so [it still needs the serial](../open-device-cases.md).
