# On-sight movement ended inside the block

**Found by** model testers, on running clusters. A train that had entered an undetected block by a permit was allowed line speed inside
it after a second permit, after `withdraw-on-sight`, or when the sensor recovered to `Occupied`. `begin-removal` followed by
`reinstate` did the same.

**Cause.** The specification. A new permit replaced the old one, a withdrawal emptied it, and rule 9 applied it only while the block was
`Unknown`. Rule 12 lets a train move in any block that it stands on.

**Fix.** As for passages, withdrawing a permit keeps its held blocks, and a block in the permit has a ceiling of 40 km/h while it is
`Occupied`. The four implementations, the model, the monitor and both checkers changed. Stored batches keep the earlier rules. The first
fix kept such a block on sight, which [let trains enter it](bug-permit-admits-to-occupied-block.md).

**Still open.** A train inside a block that recovers to `Occupied` is limited to 40 km/h, but is not told to run on sight, although a
vehicle may be ahead of it in that block.

A second flag in the reply ("on sight if inside, but do not enter") would be exact, but every existing train would reject it. Memory in
the client alone is lost at its restart.

**Tests.** The vectors `held_block_stays_on_sight_until_its_release` (it runs each trigger under both versions of the rules) and
`permit_limit_includes_held_blocks`, and seeded violations for both checkers.

**Cost.** `withdraw-on-sight` no longer stops a train before a permitted block that it already holds; `stop-train` does. Held blocks count
toward a permit's 64.
