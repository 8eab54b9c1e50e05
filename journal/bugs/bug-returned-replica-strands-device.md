# A device with older files dropped its only reachable replica halfway through the chain

- **Found by:** A model tester, in both clients.
- **Symptom:** Replica 0 moved away, the other 6 moved later, and replica 0 returned. A train and a console with the original files reached it, and were
  never answered.
- **Cause:** A client closed the connection at the link that moved its replica, although that connection had announced later links.
- **Fix:** Such a connection stays until the client has those links, or has adopted none for 3 s. Without that limit, a stolen machine at the former
  address could keep the connection by announcing a link that does not exist.
- **Test:** `moved_replica_keeps_its_connection_only_while_it_serves_later_links` in `crates/client/tests/chain.rs` and `python/tests/test_seals.py`.
- **Cost:** Such a machine delays the connection to the new address by 3 s. If the only connection fails within those links, the device must restart.
