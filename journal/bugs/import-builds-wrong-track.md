# The importers built wrong track without a message

## Buffer stops

One on a through line divided it, and one at the connected end of a terminal track discarded that track. Ignoring such a buffer stop would
permit trains through a real one, and obeying it loses track, so RailJSON with one is refused. Refusing OpenStreetMap files as well would refuse Cologne,
which has 2 on through lines. There the buffer stop counts, which is the restrictive reading, and a warning names it.

## Turns in OpenStreetMap

The first guess was `railway=railway_crossing`, but Cologne's 50 with four legs were right. The guessed turns there were at slips:

- A single slip took its "straighter" side. Both slips turn by the crossing's angle, so mapping error chose the side. Cologne has 28.
- A `railway=switch` with four legs and no type became a double slip. Cologne has 19.

Synthetic maps showed more: a crossing of three tracks got 9 links instead of 3, and one with five legs got 6. Two tracks that an extract cuts at
their crossing became one. Two branches of a switch without a toe became a hairpin if a second node lay at the switch.

A turn now needs evidence: a tag, the shape of a turnout, opposite legs, or a way that passes along it. Keeping the guesses with a warning was rejected,
because a missing turn only lengthens a route, whereas a false one permits a path that does not exist. Cologne loses 58 of 11,021 links, in 45 blocks,
and some of those turns are real. Its names and block numbers are unchanged, and `train_capacity` goes from 2,142 to 2,173.
