# The design of the radio link, incarnations and journeys

[specifications/radio.md](specifications/radio.md) is the result.

## Problem

Behind an emulated radio, 0.5.0 got no session on GSM-R (4.8 kbit/s, 800 ms), and on GPRS a decision took 2,342 bytes up and 3,298 down. In 12 areas a train opened 84 connections, and waited 43 to 51 s at 64 kbit/s.
Seven known issues have one cause: no message says which process or journey it belongs to.

## The link

GSM-R carries 1,200 bytes per request period. Three signatures take 192, and any 5 replicas include 3 correct ones. The bytes below are for a decision, and computed except in the first row.

| Option | Up; down | Verdict |
|---|---|---|
| **Datagrams to 5 replicas** | 395; 625 | Chosen. No new machine, and no failover. |
| Two parallel relays that collect 3 signatures | 266; 758 | Runner-up. It tolerates one faulty relay, and the relays read every path. |
| Three relays | 399; 1,137 | Fills the link |
| TLS over TCP to 5 replicas | 760; 745 | Reconnects after each new address |
| QUIC | 6,140 to connect | Its handshakes exceed the radio's queue. |

### The runner-up, and when to resend

`cargo run -p vumara-radio --example link_designs` sends 300,000 requests of 200 trains through the emulated radios in virtual time, with gaps and on GSM-R lost calls. Replicas are a model with a fixed ordering time, no budget applies,
and 2 of the first 5 replicas, or 1 of the 2 relays, are silent. Waits are in ms, without the time in which a radio carries nothing.

| FRMCS, 100 trains per cell | Ordering of 100 ms: 99%; longest | Of 500 ms | Over 1 s, of both | Bytes at 500 ms |
|---|---|---|---|---|
| 5 asked | 916; 1,122 | 1,316; 1,688 | 5,962 | 444; 407 |
| 5 asked, resends after 150 ms | 516; 718 | 5,649; 13,649 | 299,785 | 2,610; 671 |
| 7 asked, 5 answer | 430; 918 | 814; 1,323 | 1,250 | 588; 409 |
| **7 asked, 5 answer, 2 receipts** | 430; 594 | 815; 865 | **0** | 596; 504 |
| 7 answer, 2 receipts | 239; 537 | 640; 804 | 0 | 577; 739 |
| 2 relays | 819; 1,085 | 816; 1,967 | 2,801 | 281; 387 |
| 2 relays, receipts | 394; 1,011 | 792; 1,667 | 33 | 281; 439 |

The first draft resent after the usual time of a decision. Under attack that overloaded the cell, since a timer cannot tell a loss from a slow ordering. Two receipts can, and no liar can confirm a nonce that it has not received.
The replicas that send receipts are not silent in this model.

| GSM-R, ordering of 100 ms | Median; 99%; longest | Bytes |
|---|---|---|
| **5 asked** | 2,193; 3,893; 7,393 | 395; 373 |
| The same, none silent | 1,930; 3,630; 5,285 | 395; 626 |
| 7 asked, 5 answer | 2,193; 3,893; 7,393 | 553; 376 |
| 2 relays | 1,988; 3,688; 5,343 | 270; 378 |
| 2 relays, each request sent twice | 1,988; 2,978; 4,665 | 540; 853 |

An ordering of 500 ms adds 400 ms, and made the longest wait with 5 replicas 9.8 s. **No design within 400 and 650 bytes has 99% within 3.5 s yet:** a gap destroys over 1% of the decisions, and their waits end with the next request.
Untried: one receipt in the bytes that silent replicas leave, and sending the next request early once an answer is overdue.

The first run showed no decision at all on GSM-R, because the next request superseded each one before its third answer. Rule 11 of 0.5.0 has that effect whenever the path changes, so the specification replaces it.

A replica's processor time, by the example `datagram_cost` on a busy machine: 4.3 µs for a request and its answer without the signature, 163 µs for a handshake, and 1.6 and 8.4 µs to drop a forged Data and Initial.

### Details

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

[The model check](../crates/radio/tests/incarnations.rs) explores two processes in two areas, with any clocks, losses and replays, and a dead predecessor: about 1.7 million states. It fails for each of 5 seeded defects, of which two were the first draft's rules:

- Both processes raised to one number, displaced each other, and ended. The winner of a tie now raises again.
- The delayed first `Start` of a dead process with a wrong clock fenced the live one for good. Only a confirmed session does that now.

It does not model journeys, the lists of other areas, keys or recoveries.

Journeys were first to be ordered, as the incarnation and a counter. A raise would then have renumbered a running journey and voided its passages. They need no order, since sessions order the inputs.

No area can know that a journey is the current one, because the next may have begun in a dead area. Only the train can say so, which is why "covered" needs its acknowledgement.

## Overlooked at first

Frame 40 is frozen, and a replica of 0.5.0 that missed the upgrade sends it in plaintext. It writes before it reads, so a TLS port can still answer it.
