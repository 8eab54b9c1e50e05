# After a pause, a replica never listed some inputs that it held

- **Found by:** A model tester.
- **Symptom:** With shared reports, a sensor that needed that replica got no answer, however often it resent.
- **Cause:** Catching up dropped only the queued inputs. One that awaited other owners' turns stayed in the pool without a turn, and its resends were ignored.
- **Fix:** Every waiting input is dropped.
- **Test:** `dropped_input_that_awaited_other_owners_is_taken_again_when_it_is_resent` in `consensus/src/pool/tests.rs`.
- **Cost:** One pass over the pool when a replica skips over 128 ticks.
