# Histories across epochs and releases

## The problem

Both checkers assume one total order. A recovery breaks that: the old epoch's batches above the last kept one may have been answered, and its replicas may
only be cut off, so two batches share each later height. The Rust checker took a list of new keys, and then gave up what it could not know. It accepted
any stop, any signature of any epoch, and no lost answer at all. So it could not show that the hold was in force. The second checker refused such a history.

## Options

| Option | Result |
|---|---|
| Put the epoch into every position | Not built. Every check would have to know which earlier positions its epoch has kept. |
| Check each epoch alone, from an unknown state | Not built. It cannot find a lost grant or closure, which is the promise in question. |
| **Check each epoch with the prefix that it has kept** | Chosen. A filter on the streams does it, and the checks stay as they are. A kept answer is checked once per later epoch. |

The recovery's stops and withdrawals become commands of a dispatcher that does not exist. So the existing checks demand the hold, and a second
dispatcher for its lift. A real console lifts it in the harness, and no stream records that. The history states when the confirmation was called,
and the lift is an unanswered command from then on.

An input that was sent after an answer from the last kept batch cannot be in a kept one, so it is dropped too. Otherwise a session that the recovery
has lost would appear twice.

No order relates the two branches, so exclusion between them is checked in real time, from each reply's arrival until the permission lapses.

## The second release

A copy of the program with one appended byte has another digest, but converts nothing. `scripts/second-release.patch` reorders the peer messages,
changes a log record and the header of the state, and converts the state both ways. A switch in it loses all restrictions, which both checkers find.

| Build | CPU time |
|---|---|
| Cargo's default features, and the tests' optimization | 810 s |
| The tests' features, so that dependencies are shared, and no optimization | 126 s, but a replica took 0.6 cores, and a test timed out on a saturated machine |
| **The same, with `protocol` and `consensus` optimized** | 135 s |

A liar runs inside the harness binary. At an upgrade it executes the other release's harness, so that it keeps lying.

## What went wrong

- The first drawn schedules halted, because correct replicas followed a forged certificate. The forger had used the key of every replica that lies at
  any time in the schedule, which was all 7. It now uses only those of current liars.
- The outage of a recovery first had an allowance of 10 s for 64,000 new sessions. They took at most 1.4 s, so it has the usual 2 s.
- The load generator cannot show a conflict between epochs: each of its clients has its own track, and adopts as a whole. `cli/tests/cut_off_epoch.rs` does.
