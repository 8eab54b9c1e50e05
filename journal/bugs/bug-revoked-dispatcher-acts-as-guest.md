# A revocation did not mention the dispatcher's keys as a guest

- **Found by:** A model tester.
- **Symptom:** In a network that had grown by changes, `revoke-keys dispatcher` exited with 0. The key file then lifted a stop next door.
- **Cause:** The console relied on `guests` in `network.toml`, which only `init` writes.
- **Fix:** It names every neighbour by the borders, and exits with 6, whether or not the file lists the guest. For a single cluster with guests it prints a reminder. It also refuses a controller's index.
- **Test:** `console_reaches_all_areas_and_names_the_cause_of_an_error` in `crates/cli/tests/crossing/orders.rs`, and `crates/cli/tests/switch_control.rs`.
- **Cost:** It also names a neighbour in which the dispatcher has no keys. Each area still revokes by itself.
