# A correct replica that executes slowly

## Problem

A device needs 3 answers. If it reaches only 3 replicas and one of them takes 50 ms per batch, it waits for that replica's backlog. Ordering
makes up to 500 batches a second, so the backlog grows by 0.96 s each second, and only the next checkpoint, up to 8 s later, cuts it.

## Options

| Option | Result |
|---|---|
| Slow ordering down to the slow replica, as version 0.1.0 did | It still waited 12 to 15 s, and it makes every train wait for one machine. Removed with the leader. |
| Restore checkpoints more often | Not built. The state would have to be copied and sent about 4 times a second. |
| Forward the peers' signed answers in a new frame | Not built. Every client changes, and a faulty replica could replay the votes of a repaired one, which a device discards today with its connection. |
| Tunnel a device's connection to another replica | Not built, for the same reasons. |
| **Ask the peers for results, and sign one that 3 gave** | Chosen. One of the 3 is correct. Clients, frames and certificates do not change, and a connection still has one vote. |

The slow replica is the voter here, so it needs the devices' rule for repairs: a peer's result counts for 150 ms. With 2 faulty replicas
and one slow one, 4 correct peers remain, so a second slow one is also covered.

- **Who needs it.** A resent input shows that the other replicas did not suffice. Only such connections are served, so a slow replica
  that nobody needs sends nothing. The price is one resend, 250 ms, at the start and every 10 s.
- **Subscriptions, not only stored answers.** A failed open or a probe is not stored, so a peer also sends a device's results as it executes them.
  The executor's routes could have done that, but a faulty peer could then evict a device's route by naming a high key generation.
- **Keys.** A peer refuses a replica that has not executed the change of its own key, since that would sign later answers with the old one.
- **The listing window** counted inputs as complete when the replica itself had executed them. It now also accepts the third highest
  executed tick of the peers. Its gain was not measured by itself.

## Figures

The longest wait of any input, with 400 trains for 12 s on one shared 32-core machine under a load average of 70 to 190. Runs alternated.

| Scenario | Before | Relayed results | Also the two fixes below |
|---|---|---|---|
| 50 ms per batch; 4 connection sets reach only that replica and 2 others | 7.9 to 14.8 s in 6 runs, one with 1,239 unanswered inputs | 358, 375, 338 ms | 361, 344, 359 ms |
| 150 ms per batch; 2 other replicas crash | 1.3 to 3.9 s in 6 runs | 1,534, 311, 3,856 ms | 221, 138, 107 ms |

In the simulator, with 2 replicas down, a device that needs the slow one waits at most 346 ms at 50 ms per batch, and 418 ms at 150 ms.

## Wrong guesses

- The second scenario was thought to pass already, because ordering does not wait for execution. But a replica signs no tick more than 2,048
  above a pending restore, whose keys it cannot know, and that restore waited behind up to 64 batches, or 9.6 s. A restore now replaces them.
- The lag was first reported only while no restore was pending. During the same wait the relay stopped, and the simulator showed 2,026 ms.

## Limits

- Requests and results are handled between batches, so a wait is about one resend plus two batch durations. Above 300 ms per batch it can miss 1 s.
- A slow replica also stops signing 2,048 ticks after a configuration command that it has not executed. If exactly 5 replicas run, that stalls
  them until it restores the next checkpoint. This follows from the code, and was not measured.
