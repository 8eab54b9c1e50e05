# A backup from before the moves of all 7 replicas never rejoined

- **Found by:** A model tester, by reading. A model then reproduced it on 7 processes.
- **Symptom:** Restored as the manual said, the replica never became ready. It rejoined if only its 6 peers had moved, because they dial it, also when 3 of them had new keys.
- **Cause:** No address in the backup was still in use, and its peers dialled an address that it did not know. The procedure did not give it the later links.
- **Fix:** The procedure copies the current `changes.bin`. Only the manual changed, since the replica has nobody to ask.
- **Test:** The case `backup_predates_all_moves`, which follows the manual.
- **Cost:** One more file to copy.
