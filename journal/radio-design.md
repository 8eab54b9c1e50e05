# The design of the radio link, incarnations and journeys

[specifications/radio.md](specifications/radio.md) is the result.

## Problem

Behind an emulated radio, 0.5.0 got no session on GSM-R (4.8 kbit/s, 800 ms), and on GPRS a decision took 2,342 bytes up and 3,298 down. In 12 areas a train opened 84 connections, and waited 43 to 51 s at 64 kbit/s.
Seven known issues have one cause: no message says which process or journey it belongs to.

## The link

GSM-R carries 1,200 bytes per request period. Three signatures take 192, and any 5 replicas include 3 correct ones. The bytes below are computed, for a decision.

| Option | Up; down | Verdict |
|---|---|---|
| **Datagrams to 5 replicas** | 390; 635 | Chosen. No new machine, and no failover. |
| Two parallel relays that collect 3 signatures | 266; 758 | Runner-up. It tolerates one faulty relay, and the relays read every path. |
| Three relays | 399; 1,137 | Fills the link |
| TLS over TCP to 5 replicas | 760; 745 | Reconnects after each new address |
| QUIC | 6,140 to connect | Its handshakes exceed the radio's queue. |

| Question | Options | Choice |
|---|---|---|
| Handshake | None, with keys from a salt; Noise NN, NK or IK with the device key | NNpsk0. NK would delete the key proof, but a train that has missed a key replacement could not connect to learn of it, and a forged Initial would cost a curve operation. |
| Where the nonce goes | In the signed input; echoed; as associated data | Associated data. It costs one byte down, and each resend has a new one, so a request that waited through a lost call still counts. |
| Compression | Against the previous request; against the layout; against the handshake's values | The handshake's, which never change. |
| Amplification | QUIC's factor of 3; a factor of 1 | 1. A new address then costs a round trip, which overlaps the ordering. |

## Incarnations

| Option | Why not |
|---|---|
| A stored counter | A standby on another machine lacks it. |
| The wall clock alone | One wrong clock locks the train out. |
| A 96-bit incarnation in every input | It changes the header of 300,000 reports a second, and devices of 0.5.0 would need a second code path. The session number already orders inputs. |
| Break ties by the tag within an area | The loser's ordinary inputs would have the winner's number. |
| Any fenced process raises its number | Two live processes would take turns for ever. |
| A fence that expires in an area without holdings | A replayed registration would execute. |

The hard case is a running process that meets a higher number in a new area: a successor, or a dead predecessor with a wrong clock. A successor is the same train, so it goes where the train holds blocks, and it keeps sending.
The process therefore raises only if that number has been idle for a permission's lifetime, and its own area still executes its inputs.

Journeys were first to be ordered, as the incarnation and a counter. A raise would then have renumbered a running journey and voided its passages. They need no order, since sessions order the inputs.

No area can know that a journey is the current one, because the next may have begun in a dead area. Only the train can say so, which is why "covered" needs its acknowledgement.

## Overlooked at first

Frame 40 is frozen, and a replica of 0.5.0 that missed the upgrade sends it in plaintext. It writes before it reads, so a TLS port can still answer it.
