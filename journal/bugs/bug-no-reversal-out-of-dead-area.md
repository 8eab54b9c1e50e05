# A train could not reverse out of a dead area

- **Found by:** The fix for line speeds after a reversal, which recorded it as its cost.
- **Symptom:** The train had no permission until that area returned, although only its rear was there.
- **Cause:** A reply states a block's limit for one direction.
- **Fix:** Behind the front, the limit is the lower of the last known one and the layout's line speed in the new direction. That needs the layout of the area's newest known configuration, so a train with an older one still waits.
- **Test:** `train_reverses_out_of_a_dead_area`, the permission model, and `test_train_reverses_out_of_a_dead_area_with_the_line_speed_of_a_current_layout`.
- **Cost:** None.
