# Tests changed with version 6

| Test | Before | Now | Why |
|---|---|---|---|
| `version_4_ignores_later_inputs_and_converts_like_an_export` | Also compared `export_snapshot` of a state of version 4 with its conversion | `version_4_ignores_later_inputs_until_it_converts`, and `a_state_is_exported_only_in_its_own_version` | A trial now waits for a snapshot of the current version, so no export converts. `recorded` converts states of versions 4 and 5 at every 13th height. |
| `test_upgrade_keeps_every_safety_promise_and_the_audit_log` | From the real 0.4.0; one checker per release | From the real 0.5.0; both checkers of each release | One previous release is supported. Stored data of 0.4.0 stays covered by `recorded` and `format-4`. |
| The tests of an unknown format version in `storage` and `observer` | Version 6 | Version 7 | Version 6 exists. |
| `a_restored_replica_refuses_an_observer_that_was_revoked_after_the_backup` | `restore` copied the running replicas' lists into `replica.toml` | An offline restore, after every list was emptied; also an open connection, and a replica that has not caught up | Revocations are replicated state. |
| `two_liars_hide_no_revocation_and_add_none_beside_3_correct_replicas`, and the unit test of frame 43 | | Deleted with their code | `an_observer_is_revoked_once_3_sets_state_it`, and the test above |
| `a_machine_with_restored_settings_gets_the_revoked_observers_that_the_others_confirm` | An uncollected machine also got an observer that only one machine lists | It does not | Three such machines would make a faulty one's list permanent. |
| `only_issued_keys_are_admitted_and_keyless_connections_lock_nobody_out` | One running replica | Five | A replica serves no observer before it has caught up. |
| `upgrade_withholds_the_blocks_of_a_train_that_has_had_another_session` | The current version withholds block 4 | It already refuses block 1. Versions 3 to 5 are as before. | That upgrade fences every block. |
