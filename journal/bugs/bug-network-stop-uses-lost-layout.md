# A network console sent no stop after a recovery had lost its layout

- **Found by:** A model tester.
- **Symptom:** A recovery lost a change that added B3, and the dispatchers repeated it. The first `stop B1 B3` of an idle console called B3 unknown, and stopped nothing.
- **Cause:** A stop skips the download if the stored layout has its names. The console decided that before it adopted the epoch, which replaced that layout.
- **Fix:** After an adoption it matches the selectors again, and downloads the layout if the result differs.
- **Test:** The end of `machines_continue_after_a_recovery_has_lost_their_layout`.
- **Cost:** None.
