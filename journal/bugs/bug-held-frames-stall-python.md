# Held frames of two faulty replicas delayed a Python train

- **Found by:** A model tester. 4 of 5 requests took 1.0 to 1.6 s.
- **Cause:** Up to 1 MiB of answers under old seals was held, and one recent seal had all their signatures verified in one poll.
- **Fix:** Only the newest 4 frames per input are held, which is as many votes as a replica has.
- **Test:** `test_held_answers_to_one_input_cost_few_verifications` in `python/tests/test_seals.py`.
- **Cost:** None.
