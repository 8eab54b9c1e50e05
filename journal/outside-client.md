# An outside client, and SUMO as an outside check

## Problem

The Rust client, the simulated railway and the replicas share types and assumptions. An error common to them passes every test, and nothing
showed that the protocol documents suffice for a vendor.

## The Python client

It was model-written from `docs/protocol.md` and `docs/authority-rules.md` before any Rust source was read. Its first run passed all 67 tests,
including every command on 7 real processes, so no documented byte was wrong. The documents were silent on five points, now stated:

- A `Disturbed` report or a new session must not carry away an unacknowledged `Occupied` either.
- A block that one request omitted stays unusable when the next one names it again.
- "Has entered that block itself" means that the train stands on it.
- A dispatcher abandons an unanswered command by opening a new session.
- `cluster.toml` has every parameter, and the numbers of blocks and segments come from the layout file.

| Decision | Chosen | Rejected |
|---|---|---|
| Concurrency | One thread and `poll()`, which fits a control loop or a simulator's step | A background thread that repeats reports: it would keep a block `Clear` after the program that reads the detector has hung |
| Borsh | About 100 lines driven by type annotations, so that each message is declared once as a typed dataclass | A schema library, which needs a second, untyped declaration |
| Reconnection | A fixed handshake timeout of 400 ms, and one overdue attempt that stays open for 3 s, as in the Rust client. | Doubling the timeout up to 6.4 s: after a long partition a device waited that long to reconnect |
| Lost session | A probe, as in the Rust client. At first the application had to call `reopen_session`, so a device stayed silent after disaster recovery. | Reopening after a timeout: two processes with one key would fence each other forever |

## SUMO

Simulated time stops during each exchange with the cluster. Running in real time would also test latency, but would fail on a loaded machine.

What went wrong first: in the head-on case both trains ended on the single track, 185 m apart, with no collision reported. The grants were right.
The second train had been inserted at 44 m/s, because no `departSpeed` was given, and could not stop. Only the arrival assertion caught it. Trains
now start from rest, and the driver asserts at every step that a train is inside its authority.

A liar that is configured but silent would make the check empty. Each case therefore counts the grants of the other train's block that both liars
signed identically: 53 to 183 per case in one run.

## Dispatcher identifiers

`vumara dispatch` picks random six-digit restriction identifiers. The lowest free number would be easier to read, but needs up to 32 list
queries per dispatcher before an emergency stop, and a `lift` repeated after a timeout could remove a newer restriction that reused it.
