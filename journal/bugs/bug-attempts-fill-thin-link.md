# Connection attempts kept a thin link full for good

- **Found by:** A model developer, when the fix for [long manifests](bug-manifest-never-arrives.md) passed the tester's case only in some runs.
- **Symptom:** After an outage of 20 or 40 s and a recovery, a Rust train on 32 kbit/s had 28 sockets in `SYN-SENT` and no connection for 150 s. Both queues of 32 KB stayed full.
- **Cause:** The manifest's parts queued for over 3 s, and no attempt lived longer. The attempts of 2 channels, the kernel's retransmissions and the resets of late responses then filled the other direction.
  Only a finished handshake measured the round trip that would have slowed them down. Python's longest attempt lasted 4.8 s, but it escaped in these runs.
- **Fix:** One attempt per replica lasts 60 s in both clients, and in Rust so does an accepted one. Rust also takes a part's duration as a round trip.
  Dialling slowly while a transfer receives bytes was rejected, since a liar could keep one running.
- **Test:** `handshake_behind_the_full_queues_of_a_thin_link_succeeds`, in both clients. After outages of 0, 5, 20 and 40 s, both adopted the epoch within 44, 43, 43 and 49 s.
- **Cost:** Rust has one more socket per unreachable replica.
