# Input voting

*This entry describes the leader-based ordering protocol of 0.1.0, which [parallel sets](../docs/design.md#agreement) replaced.*

## Problem

Every replica must know that an input came from its device, and a leader must not be able to forge, alter
or omit one. At 50x that is 1.6 million inputs a second per replica.

## Options

| Option | Cost per input and replica | Verdict |
|---|---|---|
| Agreement on each input | Hundreds of microseconds | Saturates the network at 1x. |
| A signature on every input | 8 to 28 µs, batch-verified | Saves one message delay, but a leader can omit inputs, and 50x would need 13 to 45 cores per replica. |
| A MAC vector that voters check | One MAC | One device whose MAC is valid only at the leader invalidates every proposal. |
| A gateway signs for its sensors | Small | The gateway could report any of its blocks clear. |
| Replicas sign sets of the inputs whose MACs they checked | One MAC, and hashing | Chosen. |

## Decisions made while writing it

- **SipHash-2-4 with 128-bit tags, and keys derived per message.** A keyed BLAKE3 MAC cost 190 to 290 ns,
  partly in cache misses on the key table. Deriving the key takes one more short SipHash and no table.
- **Every input's MAC covers the connection's challenge,** not only a session opening's. A replay on another
  connection then fails authentication, so no binding message and no routing race exist.
- **The pool is a sorted vector, merged once per view,** because sets must be sorted anyway. The only random
  access is to a 12-byte version per device, which keeps late arrivals out of the sets.
- **That version compares only within a session.** Comparing across sessions would let a device that once
  sent a wrong, high session number lock itself out after its repair.
- **Oversized sets are left out.** "The leader includes every valid set" lets 2 replicas pad their sets to
  the limit, and at 100 Mbit/s the correct leader then needs about 400 ms to send its own proposal.
- **A wait for late sets that gains nothing suspends waiting for 3 turns.** Otherwise one device that
  reaches only 2 replicas makes every view wait.
