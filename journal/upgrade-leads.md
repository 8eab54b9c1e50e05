# Verdicts on the testers' leads about upgrades, backups and recoveries

## Leads

| Lead | Verdict |
|---|---|
| `stage` fails with `state_version=128`; a cached trial failure; a trial across `exec`; the listener on descriptor 0; a trial's memory | [Fixed](bugs/bug-leftovers-of-trials-and-exec.md) |
| `recover` counts no intact log after a disaster during the conversion | [Fixed](bugs/bug-recover-ignores-interrupted-conversions.md) |
| A damaged `data/upgrade` stops a replica; an observer cannot execute its program, as on a `noexec` volume | [Fixed](bugs/bug-wrong-program-after-missed-steps.md). In the second case, install the program, or pin another. `noexec` was not run. |
| A backup omits `before-epoch-N` | [Fixed](bugs/bug-backup-drops-earlier-cluster-file.md) |
| A backup's update drops `.labels` and `.fork` | Fixed earlier: it deletes no saved file of the log. |
| With a long checkpoint interval, `prepare --release` gives up before the trials | It changes nothing and can be repeated, and `stage` waits for the trial. The message now names the cause. |
| `stage` waited for 3 minutes on a liar's machine | It ends after 300 s with the cause. A correct replica tries the program once it answers devices. |
| `exec` restores the default of SIGPIPE while other threads run | True by reading, and not preventable without `unsafe`. The record is then synced, so it is a crash, which an upgrade survives. |
| An interrupted step 2 of a recovery leaves a directory that blocks its repetition | Fixed: the message says whether to delete it, or to complete it with `recover sign`. A signed epoch is never built again, since it may have run. |
| A changed digit in `observer.key` replaces the good copy in a backup | Fixed: a key that nearly equals the saved one is refused. `an_observers_key_with_a_changed_digit_is_refused_but_another_key_is_saved` |
| An old backup of a replica readmits an observer that was revoked since | True by reading. Revocations are local settings, which no peer serves. The manual now asks for a backup after each change of them, and `restore` prints the list. |
| Once retention deletes the last saved segment, every update is refused | True by reading, and intended: the backup cannot tell that log from another. It loses nothing, and the message asks for another `--output`. |
| A recovery omits the stops of an earlier one | Fixed earlier: it lists them. |
| "No answer is lost" for plain data directories, whose replicas may have run on | Fixed: the sentence then has that condition. |
| A collected replica that moves to a new machine cannot be installed | The key file can be moved, so no new signature is needed. The message and step 2 now say so. |
| An observer that gets its epoch by `install --cluster` stores no manifest | By reading, a query with the first cluster file now says that the log continues in a later epoch. |
| `audit export --follow --epoch OLD` is refused after the cluster file is replaced | The message is clear. The earlier cluster file is in `before-epoch-N`, which backups now keep. Not run. |
| Liars were not tested across an upgrade | `test_upgrade_there_and_back_keeps_every_promise` has one, and `crates/cli/tests/upgrade.rs` two. |

## What stays open

**A release that fails after its trial halts the area until it is pinned.** Two automatic ways back were worked out, and neither was built.

- A replica whose record is still pending has signed nothing in the new release, and could start the previous program. But where the new one works on other machines, both then execute the same ticks
  under different rules, and that replica and 2 liars certify answers that conflict with the others'.
- Five such replicas could certify that they abandon the upgrade. A signer must then never run the new release, so with 3 failing and 2 working replicas, 2 silent liars block both ways, and pinning is no longer safe.
  It also misses every failure after the conversion.

`the_service_continues_after_a_release_that_fails_after_its_trial` is expected to fail. The pin now also works on a machine that missed the certificate, and on observers.

**A key replacement while 2 other replicas are down stops the service until the new key starts.** Letting the old key order until the new one appears would leave a stolen key valid for as long as its thief can
keep the new process away. So 3 replicas are out, which no quorum of 5 survives.
The change could instead stay pending until a period includes the sets of 5 other owners, which a thief and one more liar cannot prevent. That was not built: 2 replicas can still stop in the 2,048 ticks
that follow, and the old key would stay valid while 2 are down. `the_service_continues_through_a_key_replacement_while_2_others_are_down` is expected to fail.

**A defect in the safety monitor stops the service.** A replica cannot tell a false veto from a true one, and overriding it by 3 agreeing implementations would remove the only check against their shared misreading.
No test shows it, since that needs a defective monitor.
