# The control room drew a train where it was not

- **Found by** a model tester.
- **Symptom:** With a failed sensor under its middle, a running train was shown as waiting in its rear block, and a cycle disappeared. An obstacle right ahead of a train was drawn as the train. Revoked keys or an unconfirmed block ended the displayed authority at once.
- **Cause:** The front was the end of the first occupied run, and certain unless a failed sensor lay behind it.
- **Fix:** The run continues through failed sensors, and one under or right ahead of the train makes the position unknown. No input tells a front from an obstacle in the next block, so a permitted train that has not advanced for 60 s says so, and its position is unknown. The last reply outlasts a revocation, and an unconfirmed block counts as permitted.
- **Test:** `test_a_failed_sensor_under_a_train_hides_neither_its_front_nor_its_cycle`, `test_a_stop_ahead_is_a_stop_order_and_revoked_keys_end_no_authority`, and the tests of `find_front` and `confirm_blocks`.
- **Cost:** A train that asks for no further track gets that note too.
