# Two faulty replicas stopped all inputs with padded sets that they withheld

- **Found by:** A model tester.
- **Symptom:** They padded their sets, withheld them from one replica, and echoed the others as absent. That replica fell behind, and no correct set had 4 echoes.
- **Cause:** A replica accepted 8 MiB/s of sets per owner, but passed on only 2 MiB/s per peer. The recipient also charged them to the peer's own sets.
- **Fix:** A replica passes each set that it holds to each peer once, outside any budget. An awaited set costs its sender nothing unless it is false.
- **Test:** `replica_fetches_withheld_sets_as_fast_as_its_peers_accept_them` in `schedules/attacks.rs`: the longest simulated wait is 15 ms on near sites (2.9 s without the fix), and 349 ms on the national network.
- **Cost:** A faulty peer can draw one more copy of every set. Two faulty owners can make a link carry 16 MiB/s of their sets.
