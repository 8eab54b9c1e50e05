# Devices that stay locked out or late

These cases have an expected failure and no fix. An option marked *paper* was not built.

| Case | Test | Options, and why each fails |
|---|---|---|
| `provisioning.key` and `key-records.toml` are both outdated | `a_stale_provisioning_file_without_key_records_locks_no_device_out` | See [master secrets](master-secret-replacement.md#a-stale-provisioning-file). |
| No address that a device knows survives, or it restarts with an intermediate manifest whose addresses are all gone | `test_restart_with_an_intermediate_manifest_finds_the_later_one` | The first leaves the device no source. A running device now [searches the former addresses](bugs/bug-intermediate-manifest-hides-later-one.md). Loading the cluster file applies the stored manifests, so a restarted client is not given those. |
| Keys from `keys issue --generation` were not yet in use at a recovery that may have lost answers | `test_keys_that_were_issued_in_advance_lock_no_device_out` | *Paper:* the files are the same as after a revocation that the recovery has lost, where keeping the old keys readmits a thief. `--next-generation` records no revocation, and `--revoke DEVICE=GENERATION` overrides one. |
| A recovery has lost the layout of a train or console | `test_train_with_the_layout_of_a_lost_change_gets_a_session` | *Paper:* stating the first layout, as sensors do, lets the next change give the train's added segment numbers to other track. Limiting it to the first layout's segments fails too, since a lost change can have retired or relabelled those. |
| A command other than a restriction was written to connections that had died unnoticed, after a recovery | `a_command_that_reached_no_replica_of_the_old_epoch_is_sent_to_the_new_one` | Blocking calls now [verify the connections first](bugs/bug-silent-connections-abandon-command.md). Once the command is written, no fix is possible: the client receives the same bytes, none, if cut-off replicas have executed it and the recovery has kept that batch. |
| A new console lifts without a serial within 3 s of an identifier's reuse | `new_console_lifts_a_reused_identifier_without_a_serial` | The height of the call fixed it for running consoles. A new one has none, and [cannot tell its start from a stall](bugs/bug-stalled-lift-deletes-first-use.md). |
| An idle console sees `Unknown` after an outage | `outage_while_the_client_is_idle_restarts_the_warm_up` | See [flow control](flow-control.md#what-remains). |
| A thin link needs seconds after an outage | `test_narrow_link_keeps_the_deadline_after_an_outage` | See [flow control](flow-control.md#an-outage-of-a-thin-link). The [long attempt](bugs/bug-attempts-fill-thin-link.md) ends the worst case, not the delay: the attempts that notice an outage's end within the deadline use most of such a link. |

## Leads of the testers

| Lead | Verdict |
|---|---|
| A restarted gateway fails for a lost sensor | [Fixed](bugs/bug-lost-sensor-stops-gateway.md) |
| An open whose answer was lost fences the device in the next epoch | [Fixed](bugs/bug-only-process-fences-itself.md) |
| Seals keep a rotated or revoked key | [Fixed](bugs/bug-revoked-key-still-seals-notifications.md) |
| A running Python train has no distance in a changed layout, or beyond its block | [Fixed](bugs/bug-python-ignores-layout-changes.md) |
| `run_for(Duration::ZERO)` does not poll | Fixed: the tester's case holds. |
| A Rust vote through another group outlives its connection | Fixed: `handle_answer` compares the group. |
| A failing `stat` of the stop file | Refuted by reading: it counts as a stop only until the area answers. |
| A second recovery does not name the first one's stop | Fixed: `recover` prints each earlier stop that is in force. |
| A train without storage ignores a later epoch's `changes.bin` | It needs the new cluster file, which the manual now says of every such device. |
| Python sends an unanswered repetition again after `replace_keys` | Refuted by reading: it keeps the request's lease, and is dropped once that has lapsed. |
| Consoles of 0.3.0 fail after a layout change, and its trains under switch control | The changelog's steps replace those programs first. |
| One replica makes a Rust notification urgent | It raises only the priority of a report that 3 replicas have asked for, and strands nothing. |
| Replicas that have moved to each other's addresses | [Fixed](bugs/bug-shifted-replicas-lock-clients-out.md) |

## Programs of 0.3.0

A client of 0.3.0 cannot obtain a replaced key, and only code that serves no other purpose could detect it. So `keys renew-replica` names the changelog's step instead.
With that step, the tester's train was answered with its old key file, after 3 key replacements and 2 crashes.
