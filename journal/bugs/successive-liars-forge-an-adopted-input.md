# Successive liars forged an input through its adoption

- **Found by:** A model tester, on processes, in 4 of 4 runs. The adoption of inputs from excluded sets was new since 0.4.0.
- **Symptom:** Two liars listed a forged request, and one was repaired. A third then sent a lagging correct replica its own sets for those old ticks. That replica counted 3 listings,
  listed the request itself, and it executed. A grant was lost, and two trains were permitted one block.
- **Cause:** Only the included sets of a tick are confirmed. An excluded set has no date.
- **Fix:** Excluded sets count only while 5 replicas state that they have not signed a window beyond the period's first tick. All liars about that period then still count as faulty.
- **Test:** `listings_of_successive_liars_do_not_add_up_to_an_adoption`, which failed without the fix.
- **Cost:** A replica that is over about 30 ticks behind adopts nothing late in a period. The current ones still do.
