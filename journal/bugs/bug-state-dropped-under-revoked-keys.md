# `set_state` dropped an `Occupied` while the keys were revoked

- **Found by:** A model tester.
- **Symptom:** After `replace_keys`, the gateway repeated the earlier `Clear` as fresh.
- **Cause:** `set_state` returned the session's error before it stored the state.
- **Fix:** It always stores the state, which is sent in the next session. The blocking calls report the refusal.
- **Test:** `crates/client/tests/blocking_states.rs`: `state_that_is_set_under_revoked_keys_executes_before_a_wait_succeeds`.
- **Cost:** `set_state` no longer returns `KeysRevoked` or `LayoutMismatch`.
