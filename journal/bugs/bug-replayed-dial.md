# A host without a key halted the cluster by replaying dials

**Found by** a model's code review. Repeating the first 26 bytes of recorded dials, 1,000 times a second, stopped all answers.

**Cause.** A dial's MAC can be replayed, but the listener charged each handshake to the peer that the dial named. That peer's link was then not read.
A replay also displaced the peer's real handshake, and what the outsider sent to the new socket was charged to the peer too.

**Fix.** Nothing is charged to a peer before it has proven itself. An unproven dial takes one of 4 slots per peer for 2 s, has its own 3 ms of reading, and
displaces nothing. With no slot free, the listener sends a challenge to the dial's address, and a dial with the answer has a slot of its own.

| Rejected | Why |
|---|---|
| Remember the dials that were seen | A replica that is down for a day is sent 43,000 different ones. |
| A timestamp in the dial | A clock that steps back, or a liar's future time, locks out a correct process. |
| Challenge every dial | Every restart would take a third round trip. |
| The address in the MAC | The dialer does not know its address behind NAT or a proxy. |

**Tests.** `replayed_dials_delay_no_link` and `replayed_dials_delay_a_restart_by_one_round_trip` in `crates/transport/src/tests/floods.rs`.

**Cost.** Under such a flood a new link takes 3 round trips instead of 2, and up to 24 more sockets are open. Two small datagrams were added to peer protocol 4.
