# An obstacle in a withheld block raised no alarm

- **Found by:** A model tester.
- **Symptom:** For about 125 s after a train's restart, the control room ignored an occupancy of a block that the train had released.
- **Cause:** The alarm took a withholding for a holder.
- **Fix:** Only a holder or a handover's reservation explains an occupancy.
- **Test:** `test_an_occupancy_of_a_withheld_block_is_an_alarm`.
- **Cost:** None.
