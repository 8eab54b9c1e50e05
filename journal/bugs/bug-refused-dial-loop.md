# A crashed peer on the same host was dialled in a busy loop

**Found by** a model tester: each survivor sent 50 to 116 MB/s and used a core.

**Cause.** An ICMP error makes a socket readable, and every read made the connection's next transmission due at once. That provoked the next error.

**Fix.** An unanswered dial keeps its 25 ms timer. Only the listener's handshake or its first challenge ends the wait.

**Test.** `a_refused_dial_is_repeated_only_every_25_ms` in `crates/transport/src/tests/connections.rs` counted 500 dials in 500 ms before.

**Cost.** A restarted replica on the same host is dialled up to 25 ms later, as on any other host. It also dials itself.
