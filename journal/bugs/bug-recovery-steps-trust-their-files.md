# The steps on a replica's machine trusted their files

A model tester found these on processes, except the fourth, which it found by reading. The tests are in `recovery/src/tests/machines.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| Machine 1 supplied the key of the lost replica 5, and was given a generated key for replica 1. Two such machines would hold 4 keys. | The evidence stated its own index. | The directory's name, which the operator chooses, must end in that index. A signature with the old key was rejected: a lost machine's key may be stolen, and a surviving machine may have lost its key file. |
| `install` accepted a key file that a change had replaced, with its master secret. | It overwrites the signing key, which was the only thing that identified the file. | `recover` lists the replaced keys and those of other replicas in `refused-keys.toml`. A list of allowed keys would exclude files that are created afterwards. |
| After a kill at 17 of 28 syncs of `install` and one start of the replica, `install` refused to run again, and the replica could not start or had no vote history. | A start activated the new key as soon as the cluster file was replaced. | It does so only with the new epoch's data directory. |
| Stale evidence gave a key of epoch 1 to epoch 3, if epochs 1 and 2 were discarded. A change could install any key of a discarded epoch. | Evidence listed only the current keys, and none were retired. | It lists the retired keys too, and the manifest retires them all. |
| `collect` copied `replica.key.bak` into the public evidence, where the data shares the replica's directory. There, `install` also deleted the new `changes.bin`. | It listed the files to leave out. | It lists the files to take. |
| `install` said that a second manifest from the same evidence was already installed. | It compared only the key. | It compares the manifests. |
