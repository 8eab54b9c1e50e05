# Liars that were never faulty together built a certificate at a device

**Found by** a model tester.

**How it showed.** Replicas 6, 5 and 4 each signed one false grant and were repaired, one after the other. The train collected the three
votes, on connections that a partition kept open or from frames that the network delivered on new ones, and entered an occupied block.

**Cause.** A vote was discarded only when its connection ended, and nothing tied a frame to a connection or to a time. Both clients had it.

**Fix.** Seals (docs/protocol.md). A device sends nonces, and the replica tags each answer with the newest one and the connection's
challenge. A connection's votes count for 3 s after the device chose the newest sealed nonce. A frame with an old seal is held until a ping
shows that the same process still runs, so a slow upload of a long command is still answered. The connection layer keeps this rule for every
kind of vote.

Rejected: expiry by arrival time, since the network can deliver three old frames together. Reissuing an old request, since a liar can sign
answers to predictable future inputs, and a command must not be reissued. A nonce in the signed root, since it needs a signature per connection.

**Tests.** `crates/client/tests/seals.rs`, `python/tests/test_seals.py`, and the vectors of docs/protocol.md.

**Cost.** 31 bytes and one SipHash on each side per answer frame or group, and 18 bytes per 250 ms of sending. Throughput was not measured.
A path whose round trip always exceeds 3 s gets no certificate, nor does an application that polls that rarely. The protocol stays at version 2: a device that sends no nonce works as before,
without the protection. A new client needs new replicas. A repaired replica still counts as faulty for 3 s after its process has ended.
