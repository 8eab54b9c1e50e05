# Two local clusters reserved the same port

- **Found by:** A model, in one run of `crates/cli/tests/restart.rs`: two tests got the same port.
- **Cause:** A reservation probed the TCP port and then bound the UDP port as its lock. Between the two, another launcher could reserve that number
  for a peer, which takes the TCP port and frees the UDP port. That this race caused the failed run is an inference.
- **Fix:** `lock_address` probes the TCP port again while it holds the lock.
- **Test:** `concurrent_reservations_for_both_protocols_do_not_share_a_port` in `crates/launcher/tests/process.rs`.
- **Cost:** One more socket per reserved port.
