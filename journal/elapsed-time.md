# Confirmation windows in real time

## Problem

Logical time is a lower bound: it stops in an outage. That is right for a removal's wait and wrong for a confirmation window, which needs an upper bound.
With 3 replicas down for 80 s, a passage was confirmed 81 s after a proposal that said 60 s.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| The batch's wall-clock label | A wrong clock would affect a decision, and a tick with under 5 sets keeps the old label. |
| A stall flag in each set, and 3 flags delete all proposals | Outages just under the threshold add up without a bound. One just over it deletes a proposal that has most of its window left. |
| The flag, raised by accumulated lag | Logical time always runs slow, by half on an idle cluster with 32 ms ticks. Healthy clusters would lose proposals at random. |
| One cluster clock that replicas synchronize | It needs a fault-tolerant clock protocol, and a replica that is out of step would have its commands ignored. |
| Each owner states its oldest unexpired height | Ordering would need the window, which changes, and which differs for one kind of change. |
| Each set states its owner's raw clock | Chosen. No clocks are compared with each other. A random origin per process makes a restart read as a very long time. |

## The first ticks after an outage

Taking the third highest age was not enough. Up to 32 ticks have sets from before the outage. If one correct owner lists the confirmation afterwards, and both
faulty ones list it too, the command has 3 listings in a batch with one true reading. That tick cannot be told from one in which the single owner lies, so some listing has to wait.

- Holding commands at their owner after an outage would delay stops by a latency.
- "Three stalled owners must vouch" fails, because a set that states a stall can itself be old.
- So the commands of 1 or 2 stalled owners are listed again, and with 3 the clock of each lister counts alone. Of 5 correct owners, 3 are in one of the two groups, so nothing waits if all are included.

An owner first ended its stall 32 ticks after one of its sets was included. Comparing the ordered readings with those in heartbeats ends it after one latency,
and a replica that returns to a running cluster has none. Liars [could prolong it](bugs/bug-liars-prolong-stall.md) by their heartbeats, so now a recent tick also counts.

## Result

A window ends at most 6 s late: 2 s as before, 1 s between samples, and 3 s until an owner states a stall. It costs 10 bytes per set, 8 per heartbeat,
64 in a batch that has a command or ends a period, and about 7 KB of state.

A hypervisor that hides a pause from every clock of 5 guests also hides it from this rule.

With this rule and [link publication](link-publication.md), 2,000 seeds from 70,000,000 pass. Of 300 with changes from 1,070,000,000, two miss the deadline
while an emptied replica rejoins (154 and 200). Without the rule, the simulator's check reports all 4 schedules with a long outage.

## After a restart

A running client dates a command by a height of up to 1 s ago. If 3 replicas have restarted since, no clock knows that height's age, so the command must be repeated.
A new console has no such height: in 20 restarts of all replicas, its first proposal was confirmed every time. A client test had allowed repetitions, and now obtains new heights and allows none.
