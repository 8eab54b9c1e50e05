# Half-open connections kept trains out for 60 s

- **Found by:** A model tester.
- **Symptom:** After a NAT restart, 12 of 14 trains got no answer for 59 s from replicas with `max_connection_count = 16`. The required
  64,000 devices use a larger share of the default limit.
- **Cause:** The replica's ends stayed open until the idle timeout, and at the limit a connection was refused before it could authenticate.
- **Fix:** At the limit, the device threads close every connection whose senders all have newer ones, and a new connection waits up to 500 ms
  for such a slot. That needs one free slot. TCP keepalive ends the other half-open connections after 5 to 10 s; no test covers that part.
- **Test:** `devices_that_connect_again_displace_their_half_open_connections_at_the_limit` in `crates/cli/tests/replica.rs`.
- **Cost:** The first refusal comes up to 500 ms later. A silent connection gets a probe every 5 s, and ends in an outage of 10 s.
