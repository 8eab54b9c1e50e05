# Beside 2 liars, synchronized reports were shed although the replicas had time

- **Found by:** A model tester.
- **Symptom:** Bursts of 128,000 reports every 2 s waited up to 7.3 s.
- **Cause:** The listing window took the liars' timeouts for a queue, and forgot its rate between bursts. One set held at most 4,096 inputs. A slow replica's late echo also excluded all correct sets.
- **Fix:** The window [remembers its rate and discounts those timeouts](../starved-replicas.md), a burst gets larger sets, and a tick waits for that echo.
- **Test:** `repeated_bursts_beside_2_liars_wait_under_400_ms` and `synchronized_load_keeps_the_deadline_beside_2_liars_and_a_quarter_of_a_core` in `simulator/tests/schedules/throttled_replicas.rs`.
- **Cost:** Requests wait longer at the start of an overload. A liar can delay a tick that has under 4 notarized sets by 250 ms.
