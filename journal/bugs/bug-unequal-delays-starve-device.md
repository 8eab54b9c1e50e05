# A device that reached 3 replicas over unequal links waited for seconds

- **Found by:** A model tester.
- **Symptom:** With one link of 250 ms each way, an `Occupied` took up to 3.9 s.
- **Cause:** An owner listed an unmatched input in 2 periods, which is as little as 128 ms, so the near and the distant listings never met.
- **Fix:** It lists it again for 500 ms, the longest delay of a link that can meet the deadline.
- **Test:** `unmatched_input_is_listed_until_it_has_reached_the_most_distant_owner` in `consensus/src/pool/tests.rs`.
- **Cost:** At ticks of 2 ms, an input that reaches under 3 replicas is listed 5 times instead of 2. From 8 ms on nothing changes.
