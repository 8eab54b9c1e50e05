# The manifest of a recovered epoch

## Problem

`recover` inferred each replica's key from the links of lost and discarded epochs, and audit inferred an epoch's parent from batch times. Both had been
refined several times, and each still had an expected-failure test: a [replaced key stayed valid](bugs/bug-renumbered-repetition-revives-key.md), and a
[query omitted batches](bugs/bug-slow-clocks-hide-missing-end.md). The options below were compared by reasoning, and only the chosen ones were built.

## Where the new keys go

| Option | Verdict |
|---|---|
| 7 unsigned links after the inherited ones | A device with the new cluster file and without `changes.bin` would start by trusting the first keys that the cluster ever had. |
| New keys in the cluster file, and every reader skips the replica part of inherited links | A special case in the chain, the key schedule, execution, the observer and both clients. |
| New keys in the cluster file, and `recover` removes that part from the inherited links | Chosen. No reader changes. Such a link loses its signatures, but the manifest already names each inherited link by digest. |

A device's old `changes.bin` is now valid only up to its first change of a replica. It fetches the remaining links.

The links of a discarded epoch can no longer be verified, because its keys are in its own manifest. They are only hints: they can lengthen the printed
wait, and cause a warning about a move. Assuming the longest allowed lifetime instead would stop the railway for an hour.

## Who creates the keys

[Recovery keys](recovery-keys.md) later changed these steps.

`recover collect` creates a key on the replica's machine, in a file named after the public key, so repeating it invalidates nothing. Requiring all 7 would
delay a recovery until lost sites have new machines. So `recover` generates the missing ones, as `init` does for all. Only the signing key is replaced
in `replica.key`. Its master secret is the newest that the machine has, whether or not the change that announced it was lost.

Reused evidence would bring the bug back: a key of a discarded epoch would enter the next. So the evidence lists the keys of its machine's cluster file, and
`recover` refuses those. `install` refuses a key that is already active, which also keeps it from giving a replica a second empty log in one epoch.

A model tester found [six faults in these steps](bugs/bug-recovery-steps-trust-their-files.md).

## Review of the changed tests

| Tests | Result |
|---|---|
| Ten tests of key inference | Their successor, `no_key_of_a_discarded_epoch_stays_valid`, compared random keys with old ones, so it could not fail. It now requires that no change can install those keys, which did fail. The old tests also implied that a replaced key file cannot start, which had been lost. |
| Two tests of exact heights after two recoveries by 8392d80 or earlier | They now expect the epoch's number instead of the heights. The query is incomplete in the same cases. The heights came from clocks. |
| `no_history_of_epochs_without_recorded_ancestors_hides_kept_batches` | It allows a needless refusal only where the log lacks the continued batch. It still allows no omission. |
| `check_missing_end` | It no longer required exact heights of any history with an unrecorded end. It does again, unless an epoch after the first continues that end without ancestors. |

## The format

The manifest is the cluster file, and a segment's header has it as TOML. A Borsh structure would need a new audit log version for each added field. Signatures
of recovery keys and replicas can be added as optional tables. Key generations are in the genesis, whose root the manifest names.

Ancestors gained a digest, by which a query notices that a successor kept another batch than the log's. The cost is that older clients refuse the file.
