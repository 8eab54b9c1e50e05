# One resend of an ordered open locked its device out

- **Found by:** A model tester.
- **Symptom:** A train was refused for keys of a later generation, and then got no session with its valid keys.
- **Cause:** The resend was listed again in the period of the original, so no batch closed its pool entry, which kept out every open of a lower generation.
- **Fix:** [An entry yields](bug-unordered-open-locks-device-out.md) to other keys once the period of its listing has ended.
- **Test:** `resend_of_an_ordered_open_locks_no_device_out` in `consensus/src/pool/tests.rs`.
- **Cost:** The valid open waits for up to one period, and its next resend.
