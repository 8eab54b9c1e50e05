# An open that matched together with another waited for the end of the period

- **Found by:** Simulation seed 1034001323, traced by a model.
- **Symptom:** A sensor restarted twice during an outage. Its first report was answered 1.74 s after the outage, and all other devices' within 0.5 s.
- **Cause:** A batch holds one input per slot. The opens of both processes got their third listing in one tick, and the live one was dropped. It still
  counted as matched, so no owner listed it again, and no listing could match it again, until its period ended. That takes up to 2 s.
- **Fix:** An input that is displaced, and not superseded within its session, loses its listings, and its owners list it again at once. Ticks of version 2 form the same batches as before.
- **Tests:** `displaced_open_matches_again_in_its_period_unless_the_tick_is_of_version_2` in `ledger/tests.rs`, and the seed in `tests/seeds.rs`, whose longest wait is now 455 ms.
- **Cost:** None measured.
