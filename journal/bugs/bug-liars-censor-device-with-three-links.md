# Two liars censored a device that reached 3 replicas, beside a distant replica

- **Found by:** A model, while it wrote the argument for progress.
- **Symptom:** In simulation, the device got no answer for as long as the liars echoed the set of one of its 3 replicas as absent.
- **Cause:** That set needed the distant replica's late echo. The other sets were included, so the hop bound did not rise, and each input kept 2 listings.
- **Fix:** A replica also lists an input that 3 owners have listed in included or excluded sets.
- **Test:** `device_that_reaches_3_replicas_is_served_while_liars_exclude_their_sets` in `simulator/tests/schedules/progress.rs`.
- **Cost:** Up to 2 excluded sets per tick are unpacked and looked up, as included ones are.
