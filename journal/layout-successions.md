# A layout change states its successors

**Problem.** Replicas inferred from positions which new blocks replace retired ones. They could ask nobody, so they passed a restriction to every
connected new block, and needed two work budgets. A change of 5,000 connected blocks was refused, no block could be added while removed track was
restricted, and a connected line over unrestricted track was accepted (`connected_line_duplicates_track.py` shows that on b7aab04).

**Decision.** The change lists `retired block -> successors, is_complete`, also for blocks whose track an earlier change removed. Replicas check
totality and topology. For a change that adds blocks, totality includes [each removed block that a restriction covers](bugs/bug-returning-track-loses-restrictions.md).
`prepare` proposes the list from positions and curves, and refuses what they leave unclear until `--successors` states it.

| Question | Options | Result |
|---|---|---|
| A new import names unchanged track differently | Retire it; rename it in place; keep the cluster's name | The last. The first closes track for nothing, and the second moves names to other track. Only the last was built. |
| A new imported block has the name of other track | Ask; add a suffix unless both share a boundary; add one unless they share track | Cologne, cut at 300 m instead of 500 m, had 888, 132 and 3 unclear blocks. |
| What `--origin-from` must match | Most boundaries (released); all; two of every block | A majority can be the moved part. Requiring all refused Cologne's own source, because the importer now derives a junction differently. The origin is fitted, and recorded. A source in which the whole network has moved alike stays undetectable, and then every block keeps its name and sensor. |
| A released group of n retired and m added blocks | n x m entries; one retired block as a proxy | A proxy above 1,024 pairs. 4,992 x 4,992 entries would take 100 MB. |
| Track without a usable geometry | Let the user state it; mark its boundaries as nominal | Nominal, so it is never compared. |

A link's `layout_digest` does not cover the successions, so each difference in `changes.bin` has a checksum.
Curves took 63 bytes per block on Cologne, which is near the former limit of 4 MiB at 60,000 blocks. The limit is now 16 MiB.

## Measurements

Optimized debug build, 7 replicas without load on a shared machine. `prepare` ran 3 times, and each change once. The pause is the processor time
of each replica's execution thread during the whole second `confirm`, so it is an upper bound of the work. The released program was not timed beside it.

| Change | `prepare` | Size | Pause |
|---|---|---|---|
| 1 of 60,000 blocks renamed | 0.63 to 0.82 s | 1.6 kB | 43 to 75 ms |
| All 60,000 renamed | 1.75 to 2.08 s | 3.8 MB | 210 to 306 ms |
| Cologne as b7aab04 imported it (7,738 blocks), to a new import | 0.40 to 0.52 s | 488 kB | 33 to 55 ms |

The last retires the 45 junctions that lose guessed slips, and 3 of them need a statement. OSRD's small and tiny networks, shuffled and imported
by each of the three releases, take a new import without retiring a block.
