# Revoked observers as replicated state

## Problem

Each `replica.toml` listed the revoked observers. A backup from before a revocation readmitted the observer, unless `restore` could ask the other replicas through two unauthenticated frames.

## Options

| Option | Result |
|---|---|
| A command or a change that two dispatchers confirm | Not built. It needs a new command in the console and both checkers, and still a second way to carry over the lists of 0.5.0. |
| Each set states its owner's list, and a batch records what 3 state | Chosen. The operators' procedure and files stay, so the upgrade needs no step of its own. |
| The same, in every period and without regard to the state | Not built. Each list would stay in the sets and the audit log for good. |

A set states only what its owner's state lacks, so a settled cluster sends no byte for it. It states at most 16, from a position that rotates with the tick. Otherwise 16 entries that only one replica has would hide its others.

## Consequences

- A revocation cannot be undone. There are 65,536 indexes.
- Two faulty replicas can revoke an observer for good if one correct replica lists it.
- A recovery used to give new machines every observer that any collected machine listed. Three new machines would now make one faulty list permanent, so all get those that 3 or half list.
- A replica cannot tell its own data from a restored copy, so it serves no observer until it first answers devices. Replicas that restart without a quorum serve none. One that loses its quorum later continues.
