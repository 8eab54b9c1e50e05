# A raised hop bound outlasted its cause

- **Found by:** A model tester, on processes (the first two), and by tracing the simulator's missed deadlines.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After one link between correct replicas had been down for 50 s, requests waited 2.3 s for 7 s. | Only a replica that saw a voter return reset its bound, and 3 saw none. | Heartbeats state whose echoes arrive, so all see any link return. A complete window lowers the bound to at most 112 ms. | `hop_bound_that_liars_raised_ends_with_the_fault_of_one_link` |
| After one pause, liars kept the bound at 256 ms for good. | Its floor followed the echoes that had arrived by a tick's decision, and liars could delay a correct one. | Every echo of the last second counts. | `liars_cannot_keep_the_hop_bound_raised_after_an_outage` |
| The ticks of an outage raised the bound to 112 ms after its end. | Their exclusions counted as late sets. | A tick that far outlasts its timeouts resets the bound. | `tick_that_spans_an_outage_undoes_the_rise_and_the_next_must_take_twice_as_long` |
| The measured bound stayed at 256 ms for 0.5 s after a delay. | Heartbeats had slowed to 40 ms with the ticks, and 13 had to pass. | They stay frequent, and 4 far lower samples replace the rest. | `hop_bound_falls_soon_after_a_delay_of_the_links` |

The three schedules failed without the fixes. The unit test needs a new field, so its evidence is [the comparison of seeds](../deadline-after-outages.md).

- **Cost:** One byte per heartbeat. Beside a correct replica that needs over 112 ms, liars now have 13 resets instead of 2, but the bound regains its level 8 times faster after each.
