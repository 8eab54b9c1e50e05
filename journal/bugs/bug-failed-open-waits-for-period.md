# A device that missed the answer to a failed open waited for the end of the period

- **Found by:** Simulated seed 36006255, traced by a model.
- **Symptom:** A sensor waited 1,285 ms while ticks were regular.
- **Cause:** Its open failed while it was cut off from some replicas. A failed open leaves no state to answer from, and ordering matches an input
  only once per period. So its resends got no answer for up to 64 ticks.
- **Fix:** The executor keeps the last failed open of each device until the period ends. It sends that result to each connection on which the open is new,
  and to those that waited while answers were disabled. An open has a nonce, so no other open gets it.
- **Test:** `failed_open_is_answered_again_on_a_new_connection` and `failed_open_is_answered_once_replies_are_enabled` in
  `execution/tests/replica/routing.rs`, and the seed in `simulator/tests/seeds.rs`. It now waits 380 ms.
- **Cost:** At most one result per device, for one period.
