# The replica side of switch controllers

The voted rules of switches existed, but no device could send a switch report. Device protocol 2 had to stay valid for every released client.

## Identifiers

| Option | Result |
|---|---|
| A fourth class of devices | Not built. A link has three counts, added identifiers alternate between three classes, and released clients decode both. |
| The block's sensor also reports its switches | Not built. A device has one slot in the pool, so the two reports would supersede each other, and one key would vouch for both. |
| An identifier of the dispatchers' class, with the block in the configuration | Chosen. Key tables, rotation, revocation, links and recovery needed no change. |

The price is that `dispatcher_count` includes controllers. The design listed them as guests, and I dropped that because execution passes on none of their commands.
That was a wrong guess: rule 14 counts the other dispatchers, and so counted controllers, until the rules subtracted them.

A controller's command is ignored by execution, and also refused on arrival. Otherwise one gateway's thousands of keys could fill the share of a set that is reserved for
dispatchers. Controllers' opens still use that share.

Links carry no roles, so a controller that a change adds cannot find its block in an old cluster file. A `block` field in the key file was the alternative. The answer to an
open has the block instead: it is certified, and no edit of a file can make a controller drive another block's switches.

## Turning control on

Keys exist only for identifiers of the roster, so one change would leave every junction unproven until the keys are installed. Hence `--add-controllers` comes first. A change that only starts control
alters no field of its link. A reader that has only the link therefore cannot assume that it has no roles, if the cluster has controllers and no control yet.

The first version checked only blocks that list switches. The tester found that a junction without them, as in every released layout, was permitted on either leg under control.
`init` and the replicas now refuse that.

## Notifications

The watcher keeps, per controlled block, what its holder knows of the proof: present, missing, or too old. A report notifies the holder only if it changes that. Notifying whenever the newest
reply had `is_stopped` would cost a request per periodic report for each train under a stop. The watcher reads the monitor's tables, so it serves all four implementations.

## Measurements

One 32-core machine, e6ae2c9c, 1x with control, one run each. All had no derailment and no violation in the history. Times are the median and the longest, in ms.

| Scenario | Longest wait for an answer | Grant to permission, without the movement | Lost detection to stop |
|---|---|---|---|
| `catch_up_empty_disk`, loopback | 63 | 48; 89 | 32; 52 |
| `change_layout`, loopback | 185 | 75; 185 | 50; 125 |
| `upgrade` (40 s), four sites, one adaptive liar | 762 | 172; 1,452 | 115; 550 |

The last run waited 22 s for the host's CPUs, against under 2 s in the others. A grant needs 3 answers in sequence, so whatever slows an answer counts three times.

Without control, `execution_cost --load-factor 10` took 206, 208 and 194 ns per input to execute before (72603dfc), and 218, 201 and 221 ns afterwards, in alternating runs.
The ranges overlap, so a cost of up to 5% is neither shown nor excluded.
