# What the fault margin counts

## Problem

The margin counted only ordering: the largest fully linked group of healthy replicas, minus 5. With a firewall on 4 device ports it was 2,
and stopping one more replica ended the service. A device also needs 3 replicas that it reaches.

## Options

| Evidence that devices reach a replica | Result |
|---|---|
| A TCP connection to the device port | Rejected by argument: a proxy, a hung process or another cluster's replica accepts one. |
| The right Hello, and a Pong | Chosen. It needs no key and no traffic, but shows only the route from the probing machine. |
| A signed input through a real session | Rejected by argument: `status` and observers have no device keys. |
| The replica's connection count | Rejected by argument: one gateway serves thousands of devices, and a dead connection stays open for a while. |
| Input counts in two requests, 250 ms apart | Rejected by argument: a gateway's burst can fall between the requests to two replicas. |
| Input counts that each replica samples every second | Chosen. It shows the real devices' routes in one request. |

The first probe required the Pong directly after the Hello. It failed on all 7 replicas after any change, because a link then comes between them.

A replica serves devices if it passes both chosen checks. A group's margin is the smaller of its size minus 5 and its serving members minus 3.

A replica's count over its last 10 to 11 s is compared with the third greatest count over the inner 7 s, which 2 liars cannot raise.
The inner window tolerates different sampling times, and shrinks with the history of a restarted replica. It sets the threshold at about two thirds.

Arriving inputs do not override a failed probe, because they may come from other devices, or over connections that predate a firewall rule.
For the same reason the alert now takes the lowest margin of any observer, where it took the highest.

## Devices that reach under 3 replicas

The third greatest count is then 0, so the margin stayed 2 wherever the probe passed. Two rules were added.

- A replica whose count exceeds that of 5 others is not healthy. Either it lies, or those devices are unanswered, and a margin of 2 is false in both cases.
  Believing it, and blaming the 5, would let one liar report an outage. Now two liars cost what their failure costs.
- A replica whose steady inputs have ceased does not serve. Counting every idle replica so would fail each new cluster, so it needs 10,000 earlier inputs.

## What it cannot know

Devices that no replica has heard since its start look like devices that are switched off. A negative margin would fail every new cluster,
and a margin of 2 hid an outage after a restart, so `status` calls it unknown.
A route that fails for under a third of the inputs lowers only the margin that is measured on that network. `InputsMissing` warns from a tenth.
A faulty replica can claim inputs that it lacks. A faulty device that floods only 3 replicas lowers the margin.
