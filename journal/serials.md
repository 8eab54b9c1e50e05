# Which restriction or removal a command means

## Problem

A delayed `lift 7` could delete a later restriction 7. Execution guessed from the last 4,096 deletions, so it missed older ones, those from before
an upgrade, and those that a recovery had lost. It answered a stale command falsely, as an expired proposal.

## Decision

Each object records a serial, and a command can name it. That is exact, whatever the delay. The open question was a command without one, which every
released program and `vumara dispatch lift 7` send.

| Rule for a command without a serial | Why not |
|---|---|
| Refuse it | Every documented program breaks. |
| The object predates the session, or was created by it | A console that stalls before its session opens lifts the later object, which `stalled_console_lifts_later_restriction.py` forbids. And a long-lived session could never complete a removal that another dispatcher confirmed. |
| The client reads the serial first | The same stall precedes the read. |
| The object is provably older than the call | A new console has no height from before its call, and logical time has a lead of 2 s. So `close --id 7` followed by `lift 7` would always be refused. |
| The same, with a tolerance of 1 or 2 s | A stall within the tolerance lifts the later object, which b7aab04 prevented. |
| **The object existed at the command's reference height. If its identifier was used before, it also predates the command's wait.** | Chosen |

So one inference stays: the wait. It counts for reused identifiers, and [for any](bugs/bug-stalled-lift-deletes-first-use.md) if it exceeds 2 s. Reuse itself is recorded, in 65,536 buckets that are never cleared. A collision costs only a
repetition 3 s later, or `--serial`.

A recovery can lose the record of an identifier's use. A command without a serial that is called while no such restriction exists, and that gets its first
height up to 7 s later, then applies to one that was imposed in between. That is also what a mistyped identifier does. A command that was called while its
object existed is refused, because that object's lift is recorded.

The refusals are the existing ones for an object that does not exist, which released clients decode.

## Naming what the sender saw

The wait infers what a sender meant from when it called. It misses a stall of up to 2 s on a first use of an identifier, refuses a new console for 3 s after a reuse, and cannot know that a dispatcher looked at the list minutes earlier.

| Option | Result |
|---|---|
| Require `--serial`, and refuse the rest in the replicas | Exact, but the documented `lift ID` and every console of 0.5.0 stop working. |
| The console reads the serial, and sends it | The wire always has a serial, but a stall before the read still lifts a later order. |
| The libraries remember the serials in replies | `Imposed` and `ShowRestriction` have none, so a remembered one can go stale unnoticed and refuse every later lift. |
| **The command line names the serial that it last printed, from a file that it reads at its start** | Chosen. Exact for any delay, and `close`, then `lift`, still works. |

A network client's `lift_restriction` chooses the restrictions itself, so it now lifts only the serials that it read after imposing them. That replaced its comparison of kinds, reasons and tags.

The costs: a console that has never shown a restriction needs `--serial` or a `list` first, and in a shared directory a dispatcher who has never seen an identifier uses what another was shown. That keeps two dispatchers' confirmations on one machine working. One table for all let another's `list` replace what a dispatcher had seen, as a tester found.

### Not adopted: removing the wait from the libraries

A library's command without a serial could take a height from before its call. Whatever existed then is older than the call, so it needs no probe, wait or repetition, and K11 and K63 end. That was built, and the clients' tests passed once adapted.
It changes the messages of every simulated run, though. Of 81 simulator tests, 4 pinned seeds no longer showed their known miss, and seed 9200000019 missed the deadline instead, so it needs those known issues reproduced by other means first. K55 stayed too: one seed still waited 1,038 ms.
