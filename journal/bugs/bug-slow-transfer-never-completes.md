# A replica on a slow link never finished fetching a snapshot

- **Found by:** A model tester: after a pause of two replicas, with a state of 15 MB and `serving_bytes_per_s = 262144`, the fault margin was not 2 again within 90 s.
- **Symptom:** The log says `fetching a snapshot` again at each checkpoint. In 5 runs on real processes, 2 started over twice.
- **Causes:**
  1. A transfer moved to a newer checkpoint after about 170 ms without a chunk. A peer at that rate sends one every 250 ms, and all peers start together.
  2. A valid chunk that arrived after its request's timeout, at most 1.2 s, was discarded.
  3. Peers held 4 snapshots in all, so one faulty replica that asked for the newer ones displaced the one that a correct replica was fetching.
- **Fix:** A transfer survives a pause as long as all attempts so far, up to 2 s, counted from its start or from when 3 peers last sent a chunk. Two
  liars cannot renew that. Late chunks count, and a copy of a verified one shows that its sender still serves. Each peer has its own slot for the snapshot that it fetches.
- **Tests:** The last three of `crates/simulator/tests/schedules/state_transfer.rs`.
- **Cost:** A replica can hold up to 6 superseded snapshots, one per peer. A long transfer notices up to 2 s later that its snapshot is gone.
