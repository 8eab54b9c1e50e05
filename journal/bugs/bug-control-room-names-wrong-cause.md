# The control room named the wrong cause of a wait

- **Found by** a model tester.
- **Symptom:** It blamed a passing train for a wait before a clamp or a dead area, called a stop a closure, listed a kept block as the foremost, hid a train's new name, and drew a clamp on the other leg.
- **Cause:** It repeated the reply, which names only the first obstacle.
- **Fix:** The train's ticket shows an opposed clamp, and the border up to which it queues. The panels name the stop, list detached blocks apart, and show every area's name. The ring is on the set link.
- **Test:** `test_a_network_shows_the_switch_beyond_a_border`, `test_shows_a_dead_area_as_dead_and_keeps_the_other_live`, tests/dashboard/test_network_join.py.
- **Cost:** None.
