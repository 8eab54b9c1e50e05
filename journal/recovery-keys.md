# Recovery keys, and a recovery without visits

## Problem

A recovery took about 72 manual actions, and then a new file and a restart for each of 64,000 devices. A device could not learn an epoch from the network,
because the keys that it trusts are those that the disaster has taken. The options below were compared by reasoning, and only the chosen ones were built.

## Who signs

The first design had 2 of 3 offline keys sign a manifest, which counted once 5 of its replicas had signed too.

| Option | Verdict |
|---|---|
| 2 recovery keys and 5 replicas | The manifest names those replicas' keys itself, so they stop nobody who has 2 recovery keys. They need a round in which replicas or every device gather signatures. |
| 2 recovery keys, each of which records one manifest per epoch | Chosen. Any two quorums share a key, so an epoch has one manifest. The first installed replica already stops the devices and the old replicas. |

The price is that signing is the commit point. A manifest that one key has signed and that was then abandoned can be completed by a thief of a second key,
until a later epoch or a key replacement. And a key restored from a copy forgets its record. Both end in a stop, which a recovery with a higher epoch repairs.

## Counterexamples to the first design

| Design | Counterexample | Fix |
|---|---|---|
| Each manifest follows its predecessor, and replicas serve all | A device on a discarded epoch is on no chain to the next. | Any higher epoch counts. Only key replacements form a chain. |
| Devices accept a key replacement at any time | A liar sends it to a device that has missed the manifest which the old keys signed. That device then refuses the manifest for ever. | A replacement names its epoch, and waits for it. |
| A device asks only after a Hello with a higher epoch | A key replacement changes no Hello. | It asks after every Hello, and the request stays pending. |
| The manifest's addresses replace the device's | A device behind a proxy or address translation loses all 7 replicas. | `moved_replicas` records which ones ever moved. |
| One frame per manifest | Inherited links and retired keys grow without bound. | Parts of 8 KiB, up to 1 MiB. |
| The next epoch is the highest input's plus 1 | With old evidence and the old cluster file, the keys' records would silently choose epoch 2, and discard a running epoch 1 on every device. | Passing over a signed epoch needs `--epoch`. |

The statement carries the cluster file's text. A second, binary form would have needed a second parser and validator in both clients.

A frame that submits a key replacement to a replica was rejected: anyone could make the device threads verify signatures. Replicas watch a file instead, and
ask their peers, every second without a link and every 20 s with one. The same requests let a replica that was cut off find the manifest.

## The steps on a machine

`systemctl stop` and `start` would have made 4 commands per machine. So `collect` leaves a marker, on which the replica ends its threads and waits, and
`install` removes the marker last. That marker also replaced the replica's own activation of a new key, which existed only to survive an interrupted installation.

The offered key is now a whole key file. So `recover` sees which master secret it keeps, and replaces a stale one itself, where `install` used to refuse it and send the
operator back to the provisioning machine. `refused-keys.toml` is gone. An output no longer has a data directory, so only `install` creates a log that has never voted.

## Key generations

| Option for a device that is 2 or more generations ahead | Verdict |
|---|---|
| Raise the genesis to the last issued generation, minus 1 | Needs current records, and locks out a device whose next two keys were issued early. |
| An open may skip generations | Chosen. Only the provisioning file can make such keys, and it needs no record. |

Revocations do need records, and generations below 8 had none. `keys issue` now records each device's last generation, and whether it followed a revocation
(`--generation`) or prepares a rotation (`--next-generation`). An operator who prepares a rotation with `--generation` locks that device out in a recovery that may have
lost answers. That is the safe side, it is printed, and `--revoke DEVICE=GENERATION` overrides it.

## Measured

One run of a release build on a shared machine, with 64,000 devices in the roster but no load, and the directories on tmpfs: `collect` took up to 0.23 s,
`recover` 2.1 s with 3 new master secrets, `install` up to 0.35 s, and a console with the old cluster file was answered 1.1 s after the last start.

## Changed tests

| Test | Change |
|---|---|
| `revocation_fences_the_old_keys_and_admits_the_next_generation`, the Python checker's `skip_generation` | They required the refusal of generation 2. They now require that of 65,535, and another test that a skipped generation is revoked. |
| `the_master_secret_of_a_replaced_or_foreign_key_file_is_not_installed`, `evidence_cannot_give_a_key_to_a_second_epoch_or_two_keys_to_a_replica` | They required a refusal. They now require that the old secret or key is not in the epoch. |
| `recovery_loses_key_generations.py`, `lost_passage_gives_line_speed.py` | They followed the manual. The first now needs no step, and the second follows the printed ones. |
| `a_replica_or_a_data_directory_of_the_old_epoch_is_refused` | The old replica had to stay unready. It must now stop, and serve the manifest. |
