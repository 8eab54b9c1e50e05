# Notifications and receipts in the Python client

The Python client was built from the same specification as the Rust one, without reading it. All figures are from one loaded 32-core machine.

## Notifications

40 trials per row, each train with its own client, all 82 clients in one thread. Three runs, with a tick interval of 10 ms.

| From an event to the permission | b7aab04: median; longest | Now |
|---|---|---|
| Stop order, from its certificate | 1.0; 2.0 s | 8 to 10; 17 to 24 ms |
| Unexpected `Occupied` | 1.0; 2.0 s | 23 to 26; 38 to 40 ms |
| Handover, if the leader releases at once | 3.0; 4.0 s | 28 to 29; 41 to 57 ms |

One round over all 82 clients takes a median of 4 to 5 ms, with the script's own work and 1 ms of sleep. So polls were not optimized.

An `Occupied` of 0.5 s inside a granted path reached the train in 31 of 120 trials before, and in 360 of 360 now. A fourth run, at a load average over 100,
ended early: a permission shrank after the pulse's window, which fits an answer that came over 1.5 s late.

Three first drafts were wrong:

- **Repeating any newest request.** A refusal lists the blocks that the request omitted, so they are usable again. A repetition that is then accepted releases them.
- **Waiting for repetitions** in `wait_for_answers`. A flapping sensor would make that wait time out on a slow link.
- **Ignoring superseded answers.** The application's own request hid the stop in a repetition's answer for one more round. Such an answer now shrinks the permission.
  The same vote counting acknowledges a sensor whose round trip exceeds its report interval.

## Receipts

| Case | Timers | Receipts |
|---|---|---|
| Connection attempts of one train in 16 s, lossless round trip of 0.5 s; 1 s | 51; 518 | 14; 32 |
| A train on 32 kbit/s is answered again after an outage of 3 s | 1 run of 6 | 14 of 14, within 6 s |

A connection was suspected after 200 ms plus its last round trip, which started at 0, and which any frame soon after any input lowered. Now only
a handshake, a receipt or the age of a sealed nonce sets it. Each is a true upper bound.

| Option for connection attempts | Result |
|---|---|
| A backoff without evidence | [Misses the deadline after a partition](bugs/bug-reconnects-keep-link-congested.md). |
| One attempt per 150 ms for all 7 replicas together | Not built: it adds a handshake to each recovery on radio. |
| 150 ms plus the round trip | Not built: a radio link would be probed at a quarter of the rate. |
| 150 ms plus the round trip's growth over its minimum (**chosen**) | The table above. An outage gives no sample, so it is probed as fast as before. |

Receipts replaced three resend timers, the seal lag, two rules for awaited reports and the pacing of long commands. Two rules stay:

- After one replacement during a long frame, a connection may be silent for 20 s. Handshakes measure only the queue, so each replacement would restart the frame.
- The delay of renewals after three timeouts limits the application's rate of new inputs, about which a receipt says nothing.

A program that polls once a second would measure round trips of 1 s, so at most 40 ms of a pause between polls counts. The client does not use
session hints: its trains start with a probe, and its sensors wait for their sessions before they report.
