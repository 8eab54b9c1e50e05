# Restored data directories, and hosts without a key

Two groups of limits were recorded without a test. A model reproduced the first of each, and only read the code for the others. A restored cluster now [stops when it is shown a lost answer](fork-detection.md). The others remain.

## Restoring all data directories

`restoring_all_data_directories_from_copies_keeps_one_history` rolls all 7 disks back by 1 s, and the cluster certifies a second history. It is an expected failure.

No replica can prevent that. Compare two runs: in one, all replicas lose power at time t; in the other they run on, and are later restored from copies of time t. Their disks are identical, and the devices that got the later answers
may be out of reach. The cluster must resume by itself in the first run, so it resumes in the second. A wall clock cannot tell them apart, since a power loss may last as long. Only state outside the copies could, such as a
hardware counter, which the product does not assume.

| Related limit | Status |
|---|---|
| A fork within a gap of the audit log goes unnoticed. | It needs such a rollback, or over 2 faults. The hash chain links the two sides only through the batches that nobody has any more. An accumulator of all batches in the state would show the fork, so a fix exists. It was not built. |
| Inputs of a recovery without a common height may hide a fork. | The same. |
| `recover` reads logs without live confirmation. | It runs when no quorum is left to ask. A false decision needs over 2 liars about one tick, and a survivor that was cut off meanwhile. Not reproduced. |

## Hosts without a key

`forged_packets_of_a_host_that_reads_the_link_do_not_delay_the_peer` sends 28 MB/s with a peer's address, port and connection identifier, and that peer's votes are late. It is an expected failure.

Only decrypting a packet shows its sender, and the budget exists to limit that work. Not charging failed packets would let one liar take the ordering thread from all peers. A [kernel filter](bugs/bug-forged-addresses-spend-a-peers-budget.md) on that identifier now stops
a host that cannot read the traffic. No program can stop a host that fills the link itself, and the same holds for new device connections.

Device and observer traffic is authenticated but not encrypted, and the control room has no authentication. Neither can change an answer. Both would be new features.
