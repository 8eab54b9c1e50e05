# Two processes of one train let two trains be permitted one block

- **Found by:** A model tester.
- **Symptom:** A train's first process was cut off during its open. A second one was granted two blocks. After the outage the first opened a session and
  released them, and another train was granted them while the second process still permitted them.
- **Cause:** A delayed first open looks like a restart, to the replicas and to the process itself. And any open, also a plain restart, let its session
  release blocks on which the fenced process could rely for up to `permission_lifetime_ms`.
- **First attempt:** A client whose open named a certified number, and is answered with one that is higher by 2 or more, opens no other. That stays, but it
  cannot recognise a delayed probe or guess.
- **Fix:** It no longer matters which process wins. A fenced process relies only on blocks that the train held at the open, and only for one lifetime after
  it. Rule 23 keeps those blocks from other trains for that time (`execution/src/state/takeover.rs`). It is in the replicas, so it covers released clients.
  Making the winner wait instead would have missed the deadline at every restart.
- **Test:** `crates/execution/tests/replica/takeover.rs`, and the case `earlier_client_still_retakes_session`.
- **Cost:** After a train's restart or key rotation, the blocks that it held then reach other trains no earlier than about 23 s later. The replicated state
  has one more section while a block is withheld. Both history checkers accept such a holder, without checking the duration.
- **Follow-up:** A model's review found that the control room showed a closure over a withheld block as in force. The page now counts the block as reserved,
  and `audit holder` names its train. The case checks both, and `crates/history/tests/checker/takeovers.rs` that the checker excuses no other holder.
