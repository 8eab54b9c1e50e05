# Radio links and overload, on the device side

## Problem

After a 40 s outage on a link with round trips of 450 ms, 4,000 trains took 10 s to be answered. The client connected at most 64 groups per
handshake, and closed every handshake and connection that exceeded a timeout from an estimate that grew slowly. Under overload it resent
everything whenever a queue drained, and small clients resent each report 8 times.

## Principle

A timeout starts an alternative, and closes nothing. Attempts last 2, 4, 8 or 16 intervals, by the trailing zeros of their number, so 5 sockets cover
every handshake duration without an estimate. A silent connection stays open beside them. A success releases all groups that were due when it started.
That replaced the handshake estimate, the window and the overdue attempt.

## Measurement

Separate 4-core virtual machines, 350 to 450 ms round trips, 0.5% loss each way, and 2 replicas silent. Four machines ran the 1x load, with one
connection set per train and 5,000 sensors per set. A fifth ran `scripts/radio_recovery.py`: 200 Rust and 50 Python trains, each with its own
client. These are all runs, in seconds from the end of the outage to the last train's answer.

| Version | Load generator, 4,000 trains | Rust, own client | Python, own client |
|---|---|---|---|
| Release 0.1.0 | 13.0 | not run | 2.88 |
| Parallel attempts | 3.05 | 1.96, 1.93 | 2.52 |
| Release on the first accepted connection, once per success | 2.99, 3.19, 3.17 | 2.09, 2.12, 2.07 | 2.73, 2.61, 2.56 |
| The same, once per 3 s without one (**chosen**) | 2.71 | 2.01 | 2.41 |

The floor is three round trips, 1.2 s. A shared client needs a fourth to learn that the link is back. Its tail is one retransmission.

- The third row gained nothing. An attempt that was accepted, and closed because the old connection resumed, had used up the release long before the outage.
- The old Python client already met 3 s for 50 trains in its one run. Most of the 10 s came from sharing one dialer.

## Overload

Grouped inputs are so small that the kernels' buffers hold seconds of them, and a request cannot overtake there. A busy connection now always has one
ping in flight, and gets no unchanged reports while that is overdue. A window on the number of inputs was rejected: synchronized sensors would exceed it every period.

With one core per replica and 8 s at 20x, which is about that capacity, replicas received 1.1%, 3.4% and 5.0% more inputs than were distinct.
The longest request waited 221, 323 and 452 ms, and the longest report 0.35, 1.6 and 1.7 s. Twice the capacity was not measured.

The first threshold was one round trip plus 150 ms, which every lost packet exceeds on radio. It is now three round trips. **Unresolved:** with
either threshold, a gateway of 5,000 sensors on that link had reports that waited 4 to 6 s. Whether shedding or TCP's congestion window causes that was not isolated.
