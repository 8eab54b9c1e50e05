# On-sight movement ended inside the block

**Found by** model testers, on running clusters. A train that had entered an undetected block by a permit was allowed line speed inside
it after a second permit, after `withdraw-on-sight`, or when the sensor recovered to `Occupied`. `begin-removal` followed by
`reinstate` did the same.

**Cause.** The specification. A new permit replaced the old one, a withdrawal emptied it, and rule 9 applied it only while the block was
`Unknown`. Rule 12 lets a train move in any block that it stands on.

**Fix.** As for passages, withdrawing a permit keeps its held blocks, and a block in the permit has a ceiling of 40 km/h while it is
`Occupied`. The four implementations, the model, the monitor and both checkers changed. Stored batches keep the earlier rules. The first
fix kept such a block on sight, which [let trains enter it](bug-permit-admits-to-occupied-block.md).

That left a train inside a block that recovers to `Occupied` at 40 km/h, but not on sight. Only the train knows whether it is inside, so both
clients now set `is_on_sight` on a block that it stands on and that has the ceiling. Entering still needs the reply's own flag. An ordinary
limit of up to 40 km/h looks like the ceiling. The client tells them apart by the block's last state, and without one it chooses on sight.

| Considered | Why it was not taken |
|---|---|
| A second flag in the reply | Every existing train would reject it. |
| Memory in the client alone | It is lost at a restart. Now memory only relaxes the rule. |
| `is_stopped` on the block | A sensor that recovers before the train arrives would strand it inside. |
| `is_on_sight` for the path's first block | It misses the time until the rear has entered, and a reversal could enter on it. |

**Tests.** The vectors `held_block_stays_on_sight_until_its_release` (it runs each trigger under both versions of the rules) and
`permit_limit_includes_held_blocks`, seeded violations for both checkers, `train_stays_on_sight_in_a_permitted_block_that_becomes_occupied` for
both clients, and `tests/cases/recovered_sensor_ends_on_sight_inside_block.py`.

**Cost.** `withdraw-on-sight` no longer stops a train before a permitted block that it already holds; `stop-train` does. Held blocks count
toward a permit's 64. A train that registers or restarts inside a limit of up to 40 km/h runs on sight to the end of those blocks. A client of
8392d80 gets only the ceiling.
