# Tests changed with version 6

| Test | Before | Now | Why |
|---|---|---|---|
| `version_4_ignores_later_inputs_and_converts_like_an_export` | Also compared `export_snapshot` of a state of version 4 with its conversion | `version_4_ignores_later_inputs_until_it_converts`, and `a_state_is_exported_only_in_its_own_version` | A trial now waits for a snapshot of the current version, so no export converts. `recorded` converts states of versions 4 and 5 at every 13th height. |
| `test_upgrade_keeps_every_safety_promise_and_the_audit_log` | From the real 0.4.0; one checker per release | From the real 0.5.0; both checkers of each release | One previous release is supported. Stored data of 0.4.0 stays covered by `recorded` and `format-4`. |
| The tests of an unknown format version in `storage` and `observer` | Version 6 | Version 7 | Version 6 exists. |
