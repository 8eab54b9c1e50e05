# On a slow uplink, an area stop never executed

- **Found by:** A model tester.
- **Symptom:** At 256 kbit/s, all 7 replicas received a stop of 4,096 blocks, but seconds apart, and the console timed out after 30 s.
- **Cause:** [An owner listed an unmatched input](bug-unequal-delays-starve-device.md) too briefly for 3 listings to meet.
- **Fix:** An unmatched command is listed again for 30 s, or for 255 periods if ticks are shorter than 2 ms.
- **Test:** `unmatched_input_is_listed_until_it_has_reached_the_most_distant_owner` in `consensus/src/pool/tests.rs`.
- **Cost:** A command that reaches under 3 replicas takes up to 20 KB of their sets in each period of those 30 s.

The clients had [a cause of their own](bug-slow-link-starves-long-frames.md).
