# Slow execution left one batch for each tick

- **Found by:** Simulated seed 36008159, traced by a model.
- **Symptom:** All replicas took 250 ms per batch for 4 s. After that had ended, a sensor waited 1,441 ms.
- **Cause:** The tick interval followed only the latency of agreement. Ticks of 4 ms queued about 700 small batches, each of which cost 2 ms.
  With a cost per batch above the interval, the queue never drained.
- **Fix:** The batches that wait for execution count as latency, so the interval rises while over 10 wait. The interval is ranked among the
  replicas, so 2 slow or faulty ones cannot raise it.
- **Test:** `ticks_slow_down_while_all_replicas_execute_slowly` in `schedules/slow_replicas.rs`, and the seed in `simulator/tests/seeds.rs`. It now waits 321 ms.
- **Cost:** While 3 or more replicas have such a queue, ticks are up to 32 ms apart.
