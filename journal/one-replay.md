# One replay for version 4 and later

## Problem

Version 5 kept the rules of 0.4.0 as a second copy of `records`, 4,223 lines, which the current execution drove through the current types.
That copy was not frozen: three later commits edited it, and only a fixture with one grant and a 20 s upgrade checked it. Version 6 will change sessions, requests,
replies and the snapshot, so the next copy could not have used the current types at all.

## Options

| Option | Result |
|---|---|
| A copy per release | About 4,200 lines each, and about 2,500 more once execution and the types change. |
| Conditions on the version in the current execution, as in 0.5.0 | Every change of sessions or of a reply's type would have to keep two more behaviours, on the hot path. |
| One self-contained replay, with conditions on the version | Chosen. Versions 4 and 5 differ in 23 conditions. |

The replay has its own types, sessions, change log and image. It shares what stored files fix anyway: identifiers, `Parameters`, `Change`, `Link`, `Chain`, `Batch`, `Input::validate` and the layout.
A change of those can still alter a result, and the recorded digests are there to show it. Its snapshots pass the current validation after a conversion, which saves a copy of 580 lines.
The current execution lost all conditions on the version, and its monitor is no longer optional.

## The recorded digests

`scripts/record_histories.py` compiles a recorder inside the real commits of 0.4.0 and 0.5.0. It puts the conformance generator's inputs into sessions and batches, and adds rotations, malformed
payloads, owners' clocks, changes, links and recoveries. For each batch it records a digest of all answers and acknowledgements, and one of the whole image. Each history of 0.4.0 continues under 0.5.0.

The inputs are committed, not the generator. It reads the state through the current types, so it would have needed freezing too.

| Run | Histories of 300 or 330 batches | Differences |
|---|---|---|
| The real 0.5.0 replays the real 0.4.0 | 400 | 0 |
| The new replay, seeds 0 to 599 and 1,000 to 1,199 | 800 | 0 |
| Committed: 1.0 MB, 2.4 s | 46 | 0 |

A greedy search chose the committed seeds. They show all 690 combinations of version, input variant and reply variant that the first 600 show.

### Seeded defects

Each of the then 24 conditions was forced to true, and to false: 48 defects.

| Histories | Defects found | Missed |
|---|---|---|
| Seeds 0 to 599 | 44 | The limit of 65 tickets in a block, and the expiry of a claim at a renewal, each both ways |
| With 100 trains at one border, from seed 1,000 | 47 | That expiry under version 4 |

The last one changes no result: version 4 adds no overtaken entry, so the later expiry clears the same flags. That condition was deleted, and the committed histories find all 46 defects of the other 23.
The rarest, the restorable blocks and the merging of switch movements under version 4, showed in only 2 of 300 histories. Random seeds of the committed size would have missed them.

Not recorded: limits that need thousands of blocks, such as `MAX_INHERITED_BLOCK_COUNT` and replies above 20,000 bytes. That code is copied unchanged, and has no condition.

## Cost

At an upgrade a replica restores the frozen state, and then converts it through an image. The frozen rules build their indexes only if a stored batch arrives first.
A state of 0.5.0 with 4,000 running trains took these times, in 3 runs per implementation, in the development profile on a busy machine:

| Step | ms |
|---|---|
| Restore of version 5 | 13 to 21 |
| Conversion | 27 to 39 |
| For comparison, a restore of version 6 | 15 to 24 |

`migration` grew by about 3,400 lines once. A later release adds only its differences.

## What failed

The recorder of 0.5.0 first shared its build directory with a tree that was also at version 0.5.0. Cargo then took one's libraries for the other's. Raise the package version before recording.
