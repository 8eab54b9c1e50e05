# Resends kept a device link congested for good

- **Found by:** A model tester, once in each client.
- **Symptom:** A Rust gateway of 2,000 sensors never completed its start on 2 Mbit/s, 12 times what it needs. After an outage of 3 s, 50 Python trains
  on a half-loaded link never got timely answers again.
- **Cause:** Both clients resent every 250 to 500 ms, and each copy caused 7 more answers. They measured a round trip only on a silent connection.
  Once the queues were 3 s long no seal was recent, so no answer counted.
- **Fix:** Each seal gives a lower bound on the round trip: the age of the nonce after its own. A resend waits for twice the third shortest, so 2 faulty
  replicas cannot lengthen it. Nonces and pings continue meanwhile, and the first recent seals end the wait. Python's probes wait as well.
  A fixed backoff would have delayed the resend that a healed partition needs.
- **Test:** `input_is_not_resent_while_the_queues_grow_and_is_resent_once_they_have_drained` in `crates/client/tests/slow_links.rs` and
  `python/tests/test_slow_links.py`. On 7 replica processes, with `tc` and with a proxy, the gateway started within 20 s, and the trains' waits were
  under 0.5 s from 8 s after the outage on.
- **Cost:** After a pause or partition, one resend can wait for a Pong. Python now resends less often on a path of over 250 ms.
- **Remains:** [Connection attempts](bug-reconnects-keep-link-congested.md) can do the same.
