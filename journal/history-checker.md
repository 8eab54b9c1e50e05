# The history checker

## Problem

The checker must find every broken promise from what clients saw, and raise no false alarm. Two things make
that hard. Inputs without an answer may or may not have been executed, and they are most common during the
faults that matter. And a 30 s run at 50x has 48 million inputs.

## How to decide

Only the last option was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Search for a linearization, as Knossos and Porcupine do | Exponential in the concurrent inputs, and thousands are concurrent. It is also unnecessary: answers carry a height, so the order only has to be verified. |
| Replay the answered inputs on a fifth implementation | One lost answer makes the replay diverge. It is also sequential, and would repeat the implementations' structure and so their mistakes. |
| Replay the replicas' own batch log | Exact, but it believes the system about what was sent, and cannot see a batch that was answered and then lost. |
| Skip every check near an unanswered input | Blind exactly during an outage. |
| **Chosen:** derive what is certain and what is possible, per block and train, and test each answer | Candidates of different devices are independent, so it is not complete. The mutation figures below bound the loss. |

## Evidence

Random histories run through the real state machine: 12 blocks, 4 trains, 3 dispatchers, 300 batches, and a
probability from 0 to 0.7 that an input is delayed or an answer is lost.

| Test, with `VUMARA_HISTORY_SEED_COUNT=6000` | Result |
|---|---|
| Correct histories: from genesis, on existing state, and with unrecorded devices (6,000 each) | No violation |
| One byte of one reply to a train altered, still well-formed and signed again; nothing lost | 60,000 of 60,000 detected |
| The same, with a tenth of the answers lost | 99.7% of 60,000 detected |

Many single-byte changes make a reply inconsistent in itself, so these rates overstate the power against a
consistent liar. The seeded violations cover that case: they answer from a copy of the state machine and
then discard the copy.

## Wrong guesses

An unanswered command was assumed to take effect within its own window or never. With an unrecorded
dispatcher that is false: the command can become a proposal, which that dispatcher confirms later. The first
100 seeds passed, and the run of 6,000 found it. The window now extends to the proposal's expiry.

A power loss without syncs was expected to show as lost grants. On real processes the run passed instead. All
7 replicas returned at genesis and silently dropped the inputs of sessions that they no longer knew, so no
answer contradicted anything, and the endless recovery was excluded from the waits. The harness now restarts
devices that are ignored, so that their opens expose the loss, and fails a run whose service never resumes.

## Size and speed

The totals are at the end. The parts were not measured separately, except by
these counts:

- Each distinct signature is verified once. At 50x that is 51,975 instead of 8.9 million, which at 22 µs
  each is 1 s of CPU instead of 196 s.
- The first pass groups events by device but keeps them encoded. Decoded, the 48 million inputs would take
  over 5 GB at once. Only 24 bytes per report outlive their shard.
- No stage replays the history in order, except for dispatchers' commands. Trains are checked in parallel
  against read-only indexes. Only observations that several reports could explain are revisited in order,
  per block.

## Cost, measured before the checks of real time

`cargo run --release -p vumara-history --example benchmark -- LOAD_FACTOR DURATION_S` drives the simulated
railway through one state machine, with 250 batches a second, 7 signers and 1% of the answers lost. On a
32-core AMD EPYC that had other load, over 3 checks:

| History | Inputs | Certificates | Size | Load and check | Peak memory, with the generator |
|---|---|---|---|---|---|
| 1x, 30 s | 960,000 | 59,400 | 43 MB | 0.19 to 0.30 s | 0.25 GB |
| 50x, 30 s | 48,000,000 | 2,970,000 | 1.8 GB | 4.6 to 9.4 s | 8.1 GB |
| 1x, 30 min | 57,600,000 | 3,564,000 | 2.6 GB | 14 to 46 s (load average 83) | 11.6 GB |

Recording costs 18 to 36 ns per input or acknowledgement, and 0.5 to 1.2 µs per certificate.

## Passes

With notifications the checker held 266 bytes per input, so 30 s at 64x would have taken over 30 GB.

| Option | Result |
|---|---|
| Windows of time | The only bound that holds for every railway. Not built: an unanswered input, a ticket and a withholding all reach across any cut, so every index would need its own carry-over. |
| Spill the partition to a file | Not built. It saves the encoded events, a quarter of the memory by estimate. |
| **Read chunks on demand, and check groups of devices that share no block in turn** | Chosen. No check changes, and each seeded violation gives the same report in one pass and in many. |

One history of 15.3 million inputs at 16x (747 MB), checked once by each version on a busy machine, with equal statistics:

| Version | Passes | Peak memory | CPU time |
|---|---|---|---|
| All in memory | 1 | 4.06 GB | 30 s |
| Passes | 7 | 0.88 GB | 38 s |

At 64x, 184 million inputs took 32 passes and 43 s.
