# Violations that the history checkers missed

**Found by:** a model tester, from the checkers' own lists of limits. Each test below failed before its fix.

| Missed | Cause | Fix | Test |
|---|---|---|---|
| Shared or falling serials under switch control, in both checkers | Switch commands take numbers too, so only a lower bound was checked. | Shown numbers must rise in the order of creation. | `shared_or_falling_serial_of_restrictions_breaks_durability`; "shared serial of restrictions" and "falling serial of restrictions" in `test_switches.py` |
| Overtaking, or a limit of 20 km/h, in a block that was once clamped, in the second checker | A clamp never ended. | An answered removal ends it. | "overtaking after a removed clamp", "speed limit of a removed clamp" |
| A false holder of a block that was released just before a key rotation, in the first checker | The restart of the session numbers counted as a lost open. | The history must have an open that may be the lost one. | `a_key_rotation_explains_a_holder_only_after_an_open_without_an_answer` |

## Still open

- Acknowledgements have no signatures, so no checker can count them itself. That needs a signature per report.
- A history does not show how many numbers the switch commands took, so a gap in the serials is no violation.
- In the second checker, a clamp that a report or a recovery has deleted still exempts its block from fairness.
- The one altered reply in 1,000 that the first checker misses under switch control was not traced.
