# A restored replica readmitted a revoked observer

- **Found by:** A model that read the code.
- **Symptom:** After `restore`, the replica served its batches to an observer that was revoked since the backup. The command only printed a notice.
- **Cause:** `revoked_observers` is in each `replica.toml`, and no replica told its list.
- **Fix:** The device port serves it, since a firewall may keep a replica's machine from the other ports. `restore` adds each observer that 3 replicas revoke, or that one revokes
  and fewer than 3 admit. A plain union was rejected: one liar could cut all observers off, one restore after another. In a disaster, `restore` needs `--offline`, so
  `recover install` adds those of the evidence by the same rule. It used to keep an existing file as it was.
  There it also needs half of the machines: a second model tester stopped the audit log with one faulty machine of 3 (`one_of_3_collected_machines_revokes_no_observer_on_the_others`).
- **Test:** `a_restored_replica_refuses_an_observer_that_was_revoked_after_the_backup` and `a_machine_with_restored_settings_gets_the_revoked_observers_that_the_others_confirm`.
- **Limit:** `--offline` asks nobody, and replicas of 0.4.0 send no list. `restore` then still prints the notice. Like a Hello, the list is not authenticated.
- **Cost:** Two frames for tools. The list is public. A `replica.toml` that gains an observer loses its comments.

Version 6 replaced this fix by [replicated revocations](../observer-revocations.md).
