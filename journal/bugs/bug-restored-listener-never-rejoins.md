# A moved replica with `listen.peer` never rejoined from an earlier backup

- **Found by:** A model tester, in 2 of 2 runs.
- **Symptom:** Restored as the manual said, the replica exited at every start, until an operator deleted `last-move.toml`.
- **Cause:** The backup lacked the move. The first process therefore recorded a start before the move, which is what the old machine's disk shows.
- **Fix:** [The procedure copies the current `changes.bin`](bug-backup-predates-all-moves.md). Fetching the links at the first start was rejected:
  a backup on the old machine would then start too, and two processes would vote with one key.
- **Test:** The case `restored_listener_never_rejoins`, adapted from the tester's script, follows the manual. It fails with the earlier manual, and its control holds.
- **Cost:** None beyond that copy. Without it the replica still refuses to start, and names the file to delete.
