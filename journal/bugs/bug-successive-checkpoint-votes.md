# Checkpoint votes of successive liars certified a forged state

- **Found by:** A model tester.
- **Symptom:** Three replicas in turn voted for a forged checkpoint and were repaired. All 7 then restored it, and two trains were granted one block.
- **Cause:** A replica, and an observer, kept a vote until its signer displaced it, so votes outlived the process that cast them.
- **Fix:** `consensus/src/live_votes.rs` keeps one invariant: a value that a replica has not computed itself is believed only if a quorum of
  votes for it is live at one instant. Each heartbeat names its sender's current votes, and returns the recipient's last challenge. Those votes
  count until the next heartbeat, for at most 150 ms after the arrival and 1 s after the challenge. An observer dates votes by its request.
- **Test:** `consensus/src/node/vote_lifetime_tests.rs`, `schedules/successive_liars.rs`, the unit test in `observer/src/follower/snapshots.rs`, and the
  simulator's drawn `forged_votes`.
- **Cost:** A heartbeat grows by 20 bytes, and by 16 per vote (normally 3). A replica that is behind needs one exchange of heartbeats before it
  believes a checkpoint, and cannot catch up over a round trip of 1 s or more. If its last messages are delayed, a repaired replica counts as faulty
  for up to 1 s.

## Alternatives

- An expiry by arrival time, as for relayed results, fails when a pause or a partition delivers old votes together.
- Dropping a peer's votes when it restarts misses a liar that stays down, or that only stops lying.
- No rule works without any bound on time: with unbounded delays, successive liars and simultaneous ones send the same messages.

## Other places that collect votes

| Place | State |
|---|---|
| Listings of inputs | [Fixed separately](bug-future-set-forges-input.md). |
| Signatures of a link | They are an answer's certificate, which the client collects. No replica collects them. |
| Relayed results | They expire 150 ms after their arrival, and are dropped unless their sender's last heartbeat is live. |
| A whole certificate from one sender | Liars that hand their signatures on can build one. That is a stolen key, which only its replacement ends. |
