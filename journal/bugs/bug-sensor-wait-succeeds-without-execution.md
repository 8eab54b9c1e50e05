# `wait_until_acknowledged` succeeded for a report that never executed

- **Found by:** A model tester.
- **Symptom:** After `KeysRevoked` and `replace_keys`, the wait returned at once, and the occupied block was granted.
- **Cause:** Any acknowledgement ended a sensor's wait if nothing was outstanding, including the refusal of its open.
- **Fix:** The wait ends only with `Executed` for the change's ticket or a later one. With a refused session it fails on every call, after the other
  sensors' changes are acknowledged.
- **Test:** `crates/client/tests/blocking_states.rs`: `state_that_is_set_under_revoked_keys_executes_before_a_wait_succeeds`.
- **Cost:** None.
