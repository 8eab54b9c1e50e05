# The last check of 0.5.0

All of this ran on 517f5515, after which only one test and documents changed. [The full size](full-size-phases.md#the-last-check) has its own entry.

## The record

A model tester wrote the load, the model of the rules and the checkers. Seven runs had 1,360,861 inputs, 1.24 million of them at 1x, and 231 faults, changes and orders, with recoveries and an upgrade from the real 0.4.0.
The checkers reported two things:

- One run had 433 differences from the model. The tool reads the stop that `change confirm` imposes from the audit log, and had asked a lagging replica up to which height to read. With that stop and its lift added from the log, the same record has no difference.
- Two network trains got over 30 replies in 2 s, once 92 in a second. That train's part alternated between `Queued` and `Due`, and each reply caused a request. No permission was wrong. It is not traced further, and is a known issue.

The machine was busy, so the record says nothing about the deadline. The longest request at 1x waited 2.3 s.

## The fault matrix

It ran with switch control in 2 areas, with 400 trains, in 5 concurrent streams. For a part of that time the host withheld 43% of the machine.

| Cases | Result |
|---|---|
| 150 | Passed, including the 2 with three colluders, which must have violations |
| 54 | Invalid, since the load generator fell behind |
| 6 | Invalid, since the seeded double grant had no effect at this load |
| 4 | Valid, with waits of 1.02 to 1.35 s |
| 18 | Refused: `partial_reach` needs one area |

No case other than those with three colluders had a safety violation.

## Seeds

Of 5,790 new seeds, 2 failed.

- 3051000030 has a command that waits over 1 s in an upgrade.
- 51000020 counts as a halt, also on e5f7f9e1. A client reaches only replicas 0, 4 and 6, and the monitor stops replica 0 for a seeded defect until the next checkpoint. The check allows that replica 9 s, and the client's inputs only 3 s. It is unchanged.
- In an earlier search, the network seeds 9000000011 and 4900000014 missed the deadline. The second does not on e5f7f9e1, and its cause was not found.
