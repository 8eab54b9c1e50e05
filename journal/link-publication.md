# Replicas publish their links

## Problem

The console that confirmed a change collected the link's certificate and sent it back as a command. If it failed in between, devices did not learn of the
change, no other change could follow, and an operator had to run `change sync`. In simulation, a device that needed the replica with the new key waited 3.6 s.

## Options

| Option | Result |
|---|---|
| Sign when the change is applied, 2,048 ticks before a new key counts | Rejected on paper. The certificate must state the last height of the old key, which is not yet known. A faulty replica could also show the link early, and so end the old key's process. |
| Exchange signatures in heartbeats | Rejected on paper. Each replica would hold another certificate, but snapshots must be equal, and the audit log needs it. |
| Keep single signatures in the state until there are 3 | Unnecessary, since every set repeats its owner's. Two faulty owners could also force a batch in every tick. |
| Order the signatures of a tick in which 3 sets state one answer | Chosen. The link's format is unchanged, so devices need nothing new. |

Ordering cannot verify the signatures, because they are under the previous configuration's keys. Execution, observers and recovery all try the choices of 3 in one order, so they
arrive at the same certificate.

## What remains

A change that replaces a key has no certificate for 2,048 ticks, and may also change the layout. A stop must not wait for that, so `ReadChange` answers for such a change too.
Refusing the combination would have removed that case, and a feature with it.

With only 5 replicas running, the certificate needs ticks that only the new key can complete. Its process used to read the link from a file of its own.
Now the old process exits only once a snapshot has the link, and the new one reads that.
