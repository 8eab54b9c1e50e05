# A handover could take a fourth round

- **Found by:** A simulator test, which was then weakened.
- **Symptom:** 391 ms instead of at most 339 on four sites.
- **Cause:** A periodic request superseded the repetition that got the grant. Liars could also make a sensor repeat its report with too low a height.
- **Fix:** [Both clients](../notified-events.md#the-fourth-round-of-a-handover) adopt that reply, and correct that height once.
- **Test:** `handover_takes_3_rounds_beside_2_liars`, restored; `reply_to_a_repetition_is_adopted_*` and `low_height_from_liars_*` in both clients.
- **Cost:** Beside liars, up to two reports per notification.
