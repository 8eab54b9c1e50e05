# Clients could not follow replicas that had moved to each other's addresses

- **Found by:** A model tester.
- **Symptom:** After all 7 replicas had moved, 6 of them to another's former address, a console with the first cluster file could not send a stop.
- **Cause:** Both clients closed a connection whose Hello named another replica, although links prove themselves. `vumara status` asked only replicas with a matching status.
- **Fix:** Such a connection stays open for 3 s, only for links. `status` asks every address if no status matches.
- **Test:** `links_count_from_an_address_that_another_replica_has_taken`, in both clients.
- **Cost:** With all replicas unreachable, `status` takes up to 3.5 s longer.
